package server

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// A node whose catalog keeps changing rests so many times as long as each save took,
	// within bounds. Moves wait for the save, so they cut the rest short.
	restFactor, movingRestFactor = 200, 5
	minRest, maxRest             = 200 * time.Millisecond, time.Minute
	// Every node saves every change, so the least rest grows with their number.
	restPerMember  = 20 * time.Millisecond
	retrySaveAfter = 5 * time.Second
)

// place gives the host its replicas. It comes before the host runs, which must know from the first whom to wait for.
func (l *life) place(saved catalog.Snapshot) error {
	for g, voters := range saved.InitialCluster.Voters {
		if slices.Contains(voters, l.self.ID) {
			if err := l.host.Bootstrap(g, voters); err != nil {
				return err
			}
		}
	}
	l.steer(catalog.Snapshot{}, saved)
	return nil
}

// followCatalog keeps the catalog on the disk, and the host's replicas where the catalog says.
//
// A placement is on the disk before the host hears of it. Otherwise a node could
// start from an older one, and drop a replica that it has since been given.
func (l *life) followCatalog(ctx context.Context, saved catalog.Snapshot) error {
	for ctx.Err() == nil {
		if changed := l.catalog.Changed(); l.catalog.Version() == saved.Version {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		l.awaitTurnToSave(ctx, saved)
		began := time.Now()
		arranged := l.catalog.TopologyVersion()
		now := l.catalog.Snapshot()
		if err := l.saveCatalog(now); err != nil {
			l.cfg.Logger.Warn("cannot save the catalog, so no replica moves to or from this node", "error", err)
			clock.Sleep(ctx, retrySaveAfter)
			continue
		}
		l.steer(saved, now)
		saved = now
		l.restAfterSave(ctx, time.Since(began), arranged)
	}
	if l.catalog.Version() != saved.Version {
		_ = l.saveCatalog(l.catalog.Snapshot()) // Only saves the next start some catching up.
	}
	return nil
}

// savedCatalog keeps concurrent saves from replacing a catalog by an older one.
type savedCatalog struct {
	mu sync.Mutex
	// next is the lowest version that is not on the disk yet.
	next uint64
}

// saveCatalog returns once s, or a newer catalog, is on the disk.
func (l *life) saveCatalog(s catalog.Snapshot) error {
	l.saved.mu.Lock()
	defer l.saved.mu.Unlock()
	if s.Version < l.saved.next {
		return nil
	}
	if err := l.dir.SaveCatalog(s); err != nil {
		return err
	}
	l.saved.next = s.Version + 1
	return nil
}

// awaitTurnToSave keeps a large cluster from saving one change on all its nodes at the
// same moment, which every wide query would feel. A node whose own replicas move does not wait.
func (l *life) awaitTurnToSave(ctx context.Context, saved catalog.Snapshot) {
	ctx, cancel := context.WithTimeout(ctx, rand.N(time.Duration(len(saved.Members))*restPerMember))
	defer cancel()
	for seen := uint64(0); ctx.Err() == nil; clock.Sleep(ctx, minRest) {
		if arranged := l.catalog.TopologyVersion(); arranged != seen {
			seen = arranged
			if l.concerned(saved.Placements, l.catalog.Placements()) {
				return
			}
		}
	}
}

// concerned reports whether the placement of a replica that this node had, or is to have, has changed.
func (l *life) concerned(before, now map[multiraft.Group]catalog.Placement) bool {
	holds := func(p catalog.Placement) bool { return slices.Contains(p.Holders(), l.self.ID) }
	for g, p := range now {
		if (holds(p) || holds(before[g])) && !reflect.DeepEqual(p, before[g]) {
			return true
		}
	}
	return false
}

// restAfterSave lets changes gather for the next save. One that moves replicas ends the rest early.
func (l *life) restAfterSave(ctx context.Context, took time.Duration, arranged uint64) {
	least := max(minRest, time.Duration(len(l.catalog.Members()))*restPerMember)
	ctx, cancel := context.WithTimeout(ctx, min(max(restFactor*took, least), maxRest))
	defer cancel()
	for clock.Sleep(ctx, min(max(movingRestFactor*took, minRest), retrySaveAfter)) && l.catalog.TopologyVersion() == arranged {
	}
}

// steer tells the host what has changed between two versions of the catalog.
func (l *life) steer(before, s catalog.Snapshot) {
	settled := true
	for g, p := range s.Placements {
		settled = settled && !p.Moving
		switch {
		case reflect.DeepEqual(p, before.Placements[g]):
		case slices.Contains(p.Holders(), l.self.ID):
			l.host.SetTargetVoters(g, p.Voters)
		default:
			l.host.Drop(g)
		}
	}
	l.steered.Store(s.Version)
	if settled && !s.Members[l.self.ID].State.Gone() {
		if err := l.dir.Purge(func(id rpc.NodeID) bool { return holdsReplica(s, id) }); err != nil {
			l.cfg.Logger.Warn("cannot delete the discarded logs", "error", err)
		}
	}
}

func holdsReplica(s catalog.Snapshot, id rpc.NodeID) bool {
	for _, p := range s.Placements {
		if slices.Contains(p.Holders(), id) {
			return true
		}
	}
	return false
}

// announce tells the catalog if the node has restarted with other addresses, another zone or other roles.
func (l *life) announce(ctx context.Context) error {
	for {
		listed, _ := l.catalog.Member(l.self.ID)
		self := l.self
		self.State = listed.State
		self.Joined = listed.Joined
		if reflect.DeepEqual(self, listed) || listed.State.Gone() {
			return nil
		}
		if l.catalog.Apply(ctx, catalog.Change{Join: &self}) == nil || !clock.Sleep(ctx, time.Second) {
			return nil
		}
	}
}
