package bootstrap

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rpc"
)

// The pause between two attempts to join grows with the time already waited, within these bounds.
const minPause, maxPause = 100 * time.Millisecond, time.Second

// Join returns once the node is a member of a cluster, with that cluster's catalog, which it has saved. The node either
// joins through a seed, or becomes a founder by a call of Found.
func (b *Bootstrapper) Join(ctx context.Context) (catalog.Snapshot, error) {
	if b.cfg.FoundsItself {
		if refusal := b.create([]catalog.Member{b.cfg.Self}, false).Refusal; refusal != nil {
			return catalog.Snapshot{}, errors.New(refusal.Reason)
		}
		return <-b.joined, nil
	}
	began, addresses := time.Now(), b.cfg.Seeds
	warn := time.Tick(warnInterval)
	for {
		answers, err := b.discover(ctx, addresses)
		if i := slices.IndexFunc(answers, b.mayJoin); i >= 0 {
			through := answers[i].Member.Peer
			if err := answers[i].Versions.AdmitBeside(b.cfg.Self.Supports, answers[i].Member.Supports); err != nil {
				return catalog.Snapshot{}, fmt.Errorf("cannot join: %w; run the same release as %s", err, through)
			}
			err = b.joinThrough(ctx, through)
		} else if i := slices.IndexFunc(answers, func(x Introduction) bool { return x.InCluster }); i >= 0 {
			err = fmt.Errorf("%s belongs to cluster %016x, but this node's --cluster-id or disk names %016x",
				answers[i].Member.Peer, answers[i].Cluster, b.ownCluster())
		} else if err == nil {
			err = errors.New("no node of --join serves a cluster")
		}
		select {
		case s := <-b.joined:
			return s, nil
		case <-ctx.Done():
			return catalog.Snapshot{}, ctx.Err()
		case <-warn:
			b.cfg.Logger.Warn("still looking for the cluster; start a member that --join names, or give --cluster-id, "+
				"or run tidemark init if there is no cluster yet", "why", err)
		case <-time.After(min(minPause+time.Since(began)/10, maxPause)):
		}
		// Only the ID tells the node's own cluster from another that once had a member at this address.
		if callers := b.cfg.Network.UnknownCallers(); b.ownCluster() != 0 && len(callers) > 0 {
			addresses = append([]string{<-callers}, b.cfg.Seeds...)
		}
	}
}

// ownCluster returns the ID of the only cluster that the node may belong to, or 0 if it has none.
func (b *Bootstrapper) ownCluster() uint64 {
	if saved := b.saved.Load(); saved != nil {
		return saved.InitialCluster.Cluster.ID
	}
	return b.cfg.ClusterID
}

func (b *Bootstrapper) mayJoin(through Introduction) bool {
	own := b.ownCluster()
	return through.InCluster && (own == 0 || through.Cluster == own)
}

func (b *Bootstrapper) joinThrough(ctx context.Context, address string) error {
	b.joining.Lock()
	defer b.joining.Unlock()
	if len(b.joined) > 0 {
		return nil // The node has just founded a cluster.
	}
	var s catalog.Snapshot
	err := b.patience.Try(ctx, func(ctx context.Context) (err error) {
		s, err = rpc.CallAddressJSON[catalog.Snapshot](ctx, b.cfg.Network, address, methodJoin, b.cfg.Self)
		return err
	})
	if err != nil {
		return err
	}
	if own := b.ownCluster(); own != 0 && s.InitialCluster.Cluster.ID != own {
		return fmt.Errorf("a node of another cluster answers at %s", address)
	}
	return b.becomeMember(s)
}

// becomeMember saves the node's first catalog, and has Join return it. It must succeed only once.
func (b *Bootstrapper) becomeMember(s catalog.Snapshot) error {
	if err := b.cfg.Save(s); err != nil {
		return err
	}
	b.saved.Store(&s)
	b.joined <- s
	return nil
}

// serveJoin adds a node to the catalog unless it is listed already, and returns the catalog.
func (b *Bootstrapper) serveJoin(ctx context.Context, _ rpc.NodeID, request []byte) ([]byte, error) {
	var newcomer catalog.Member
	if err := json.Unmarshal(request, &newcomer); err != nil {
		return nil, err
	}
	c := b.served()
	if c == nil {
		return nil, errors.New("this node has not joined a cluster yet")
	}
	if _, listed := c.Member(newcomer.ID); !listed {
		// The caller may have more patience, but that is for the catalog's way back.
		ctx, cancel := context.WithTimeout(ctx, joinTimeout/2)
		defer cancel()
		select {
		case <-b.verified:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if err := b.checkNewcomer(ctx, c, newcomer); err != nil {
			return nil, err
		}
		newcomer.Joined = time.Now().UnixMilli()
		if err := c.Apply(ctx, catalog.Change{Join: &newcomer}); err != nil {
			return nil, err
		}
	}
	// The catalog is saved before it is sent. If this node restarted without the new member on its disk, it would
	// take that member's call as proof that its own disk is an old copy.
	if err := b.cfg.Save(c.Snapshot()); err != nil {
		return nil, err
	}
	return c.JSON(ctx)
}

// checkNewcomer returns why a node may not join.
func (b *Bootstrapper) checkNewcomer(ctx context.Context, c *catalog.Catalog, newcomer catalog.Member) error {
	if len(c.Members()) == 1 && b.staysAlone(ctx) {
		return fmt.Errorf("%s runs alone, and lets no node join; "+
			"restart it with a --join that names this node, and without --expect", b.cfg.Self.Peer)
	}
	// It would replace the member at its address, so its own word for that address is not enough.
	there, err := WhoIsAt(ctx, b.cfg.Network, newcomer.Peer)
	if err != nil {
		return fmt.Errorf("%s cannot call this node back at %s; check --advertise: %w",
			b.cfg.Self.Peer, newcomer.Peer, err)
	}
	if there.Member.ID != newcomer.ID {
		return fmt.Errorf("node %s answers at %s; give this node an --advertise of its own",
			there.Member.ID, newcomer.Peer)
	}
	return nil
}

// staysAlone reports whether the node must let nobody join while it is its cluster's only member. A copy of its disk
// from that time would call itself the whole cluster, and only flags that name another node make it ask first.
func (b *Bootstrapper) staysAlone(ctx context.Context) bool {
	others, err := b.discover(ctx, b.cfg.Seeds) // A seed may be this node under another spelling.
	return b.cfg.ExpectsNobody || (len(others) == 0 && err == nil)
}
