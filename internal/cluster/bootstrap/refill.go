package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rpc"
)

// CheckRefill returns an error unless every group in which cfg.Self votes has a running majority without it. The node must
// have stopped, so that two nodes which ask at once do not count on each other. If its ID is 0, it is known by its address.
func CheckRefill(ctx context.Context, cfg Config) error {
	b := &Bootstrapper{cfg: cfg, inquiring: make(chan struct{}, 1)}
	newest, err := b.newestCatalog(ctx)
	if err != nil {
		return err
	}
	self := cfg.Self.ID
	if self == 0 {
		m, listed := newest.MemberAt(cfg.Self.Peer)
		if !listed {
			return fmt.Errorf("the catalog lists no member at %s", cfg.Self.Peer)
		}
		self = m.ID
	}
	var running sync.Map
	var calls sync.WaitGroup
	for id, m := range newest.Members {
		if id != self && !m.State.Gone() {
			calls.Go(func() { running.Store(id, RunsAt(ctx, cfg.Network, id, m.Peer)) })
		}
	}
	calls.Wait()
	for _, g := range slices.Sorted(maps.Keys(newest.Placements)) {
		p := newest.Placements[g]
		if p.Moving && slices.Contains(p.Holders(), self) {
			return errors.New("one of its groups is changing its voters, and may still need it")
		}
		voters := p.Voters
		absent := slices.DeleteFunc(slices.Clone(voters), func(id rpc.NodeID) bool {
			runs, _ := running.Load(id)
			return runs == true
		})
		if slices.Contains(voters, self) && 2*len(absent) >= len(voters) {
			return fmt.Errorf("of the voters %v of one of its groups, %v are down", voters, absent)
		}
	}
	return nil
}

// newestCatalog returns a peer's catalog if that is newer than the saved one, or if none is saved.
func (b *Bootstrapper) newestCatalog(ctx context.Context) (*catalog.Snapshot, error) {
	saved, addresses, q := b.cfg.Saved, b.cfg.Seeds, inquiry{Address: b.cfg.Self.Peer, JoinedBefore: anyTime}
	if saved != nil {
		addresses, q = b.knownAddresses(*saved), inquiry{Cluster: saved.InitialCluster.Cluster.ID, After: saved.Version}
	}
	f, errs := b.search(ctx, addresses, q, func(f inquiryResponse) bool { return f.Catalog != nil })
	switch {
	case f != nil:
		return f.Catalog, nil
	case saved != nil:
		return saved, nil
	}
	return nil, errors.Join(append(errs, errors.New("no node of --join has a catalog that lists this one"))...)
}
