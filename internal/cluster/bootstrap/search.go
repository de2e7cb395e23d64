package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

// seedsFirst is how long a node that is no founder tries only its seeds. If they all stay silent, it then also tries any
// cluster that calls its address: the node has most likely lost its disk, and its seeds have left since it first joined.
const seedsFirst = 10 * time.Second

var errListening = errors.New("listening for a cluster that this node may belong to")

// A seeker is what a node has learnt so far in its search for a cluster.
type seeker struct {
	*Bootstrapper
	began time.Time
	// hints are the addresses to call besides the seeds.
	hints []string
	// claimant is the address of a member of a cluster that this node has belonged to, once one has called.
	claimant string
	// forgotten is Config.Forgotten, or what Config.ForgottenWith has returned. knowsSeeds says that all seeds have answered once.
	forgotten  func() map[string][]uint64
	knowsSeeds bool
}

// JoinOrBootstrap returns once the node is a member of a cluster, with that cluster's catalog.
func (b *Bootstrapper) JoinOrBootstrap(ctx context.Context) (catalog.Snapshot, error) {
	k := &seeker{Bootstrapper: b, began: time.Now(), forgotten: b.cfg.Forgotten}
	for nextWarning := k.began.Add(warnInterval); ; {
		responses, err := k.ask(ctx)
		var s catalog.Snapshot
		var tryErr error
		if i := slices.IndexFunc(responses, inCluster); i >= 0 {
			if err := responses[i].Versions.AdmitBeside(b.cfg.Self.Supports, responses[i].Member.Supports); err != nil {
				return catalog.Snapshot{}, fmt.Errorf("cannot join: %w; run the same release as %s", err, responses[i].Member.Peer)
			}
			s, tryErr = b.join(ctx, responses[i].Member.Peer)
		} else {
			s, tryErr = b.bootstrap(ctx, b.chooseCoordinator(responses))
		}
		if tryErr == nil {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.joined = true
			return s, nil
		}
		if time.Now().After(nextWarning) {
			b.cfg.Logger.Warn("still looking for the cluster", "why", errors.Join(tryErr, err))
			nextWarning = time.Now().Add(warnInterval)
		}
		k.hints = b.hints(responses)
		if !clock.Sleep(ctx, time.Duration(100+b.cfg.Expect)*time.Millisecond+min(time.Since(k.began)/10, time.Second)) {
			return catalog.Snapshot{}, ctx.Err()
		}
	}
}

func inCluster(x Introduction) bool { return x.InCluster }

// ask calls the seeds, and then any other node worth calling. It decides whether the node may help to create a cluster.
func (k *seeker) ask(ctx context.Context) ([]Introduction, error) {
	seeds, silent := k.discover(ctx, k.cfg.Seeds, false)
	others := slices.DeleteFunc(k.hints, func(address string) bool { return slices.Contains(k.cfg.Seeds, address) })
	switch {
	case slices.ContainsFunc(seeds, inCluster):
		others = nil
	case len(seeds) == 0 && time.Since(k.began) > seedsFirst && !k.namesItsCluster():
		if caller, ok := k.caller(); ok {
			others = append(others, caller)
		}
	case k.flags().Expect > 1:
		k.hearClaim(ctx, seeds)
	}
	if k.claimant != "" {
		others = append(others, k.claimant)
	}
	doubt := k.doubtAfter(seeds, silent)
	if silent == nil && !k.knowsSeeds && !slices.ContainsFunc(seeds, inCluster) {
		k.knowsSeeds = true
		k.recallWith(seeds)
	}
	if k.forgotten != nil && !slices.ContainsFunc(seeds, inCluster) {
		serving, awaited := k.askForgotten(ctx)
		others = append(others, serving...)
		doubt = cmp.Or(awaited, doubt)
		k.setAwaits(awaited != nil)
	}
	k.setDoubt(doubt)
	more, err := k.discover(ctx, others, false)
	return append(seeds, more...), errors.Join(silent, err)
}

// namesItsCluster reports whether the node's seeds are meant as founders, and not as a way into a cluster that exists.
func (k *seeker) namesItsCluster() bool {
	expect := k.flags().Expect
	return expect > 1 && (len(k.cfg.Seeds) >= expect-1 || slices.Contains(k.cfg.Seeds, k.cfg.Self.Peer))
}

func (k *seeker) caller() (address string, ok bool) {
	select {
	case address = <-k.cfg.Network.UnknownCallers():
		return address, true
	default:
		return "", false
	}
}

// hearClaim asks a caller, if there is one, whether its cluster has had this node's address, and may be its own.
func (k *seeker) hearClaim(ctx context.Context, seeds []Introduction) {
	caller, ok := k.caller()
	if !ok || k.claimant != "" {
		return
	}
	f, _ := k.inquire(ctx, caller, inquiry{Address: k.cfg.Self.Peer, JoinedBefore: anyTime}) // It will call again.
	if f.Catalog == nil {
		return
	}
	var had []string
	for _, m := range f.Catalog.Members {
		had = append(had, m.Peer)
	}
	if k.cfg.MayHaveFounded(f.Catalog.InitialCluster.Cluster, had, seeds) {
		k.claimant = caller
	}
}

// MayHaveFounded reports whether this node and its seeds may be members of a cluster that has had this node's address, and
// the others given. answered are the seeds' introductions so far, since --join may spell their addresses differently.
//
// One address is no proof, as a new cluster may have been given that of another's dead member. It takes another of the seeds.
// Even that is outweighed if the flags say twice that another cluster is meant: they ask for other numbers, and name a stranger.
func (cfg Config) MayHaveFounded(cluster catalog.Cluster, had []string, answered []Introduction) bool {
	shared := func(address string) bool { return address != cfg.Self.Peer && slices.Contains(had, address) }
	if !slices.ContainsFunc(cfg.Seeds, shared) {
		return slices.ContainsFunc(answered, func(x Introduction) bool { return shared(x.Member.Peer) })
	}
	otherNumbers := (cfg.PartitionsGiven && cfg.Partitions != cluster.Partitions) || (cfg.ReplicasGiven && cfg.Replicas != cluster.Replicas)
	stranger := func(address string) bool { return address != cfg.Self.Peer && !shared(address) }
	return !otherNumbers || !slices.ContainsFunc(cfg.Seeds, stranger)
}

// doubtAfter returns why the node may not help to create a cluster, or nil. A node that is to be alone is
// checked afterwards instead, by Verify.
func (k *seeker) doubtAfter(seeds []Introduction, silent error) error {
	former := slices.IndexFunc(seeds, func(x Introduction) bool { return x.Belonged || x.InCluster })
	waiting := slices.IndexFunc(seeds, func(x Introduction) bool { return x.Awaits })
	switch {
	case k.flags().Expect == 1:
		return nil
	case k.claimant != "":
		return fmt.Errorf("%s belongs to a cluster that has had this node's address, so this node creates no other; "+
			"if that cluster is given up, stop its nodes and restart this one", k.claimant)
	case former >= 0:
		return fmt.Errorf("%s belongs to a cluster already", seeds[former].Member.Peer)
	case waiting >= 0:
		return fmt.Errorf("%s has belonged to a cluster that may live on, so this node creates no other; see that node's log", seeds[waiting].Member.Peer)
	case silent != nil:
		return errors.New("no cluster is created until every node of --join has answered, as a silent one may belong to one already")
	case time.Since(k.began) < listenFor:
		return errListening
	}
	return nil
}

func (b *Bootstrapper) setDoubt(doubt error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.doubt = doubt
}

func (b *Bootstrapper) setAwaits(awaits bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.awaits = awaits
}

func (b *Bootstrapper) doubted() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.doubt
}
