// Package absentee foresees how full a node that is away will be once it has caught up.
//
// A follower must apply whatever was committed, so only its leaders can refuse series for it. One that is silent cannot
// say how full it is, and one that has just returned has yet to find out. But its partitions' other replicas know what
// those take, and the catalog has its memory. So the nodes that miss it add that up, over all leaders.
//
// The figure leaves out work under way, so it errs low. Beside equal nodes that hold the same partitions it changes nothing.
package absentee

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	methodSizes rpc.Method = "absentee.sizes"

	pollEvery, pollTimeout = 500 * time.Millisecond, time.Second
	// catchUpTime is how long after its return a node's own figure may still be too low.
	catchUpTime = 5 * time.Minute
	// emptyBytes is what a node takes with no series and no tenants.
	emptyBytes = 32 << 20
)

// Sizes has the memory that each partition's series take on one node.
type Sizes = map[model.Partition]int64

// Catalog is the part of catalog.Catalog that a Forecaster uses.
type Catalog interface {
	Member(rpc.NodeID) (catalog.Member, bool)
	Placements() map[multiraft.Group]catalog.Placement
	TenantCount() int
}

// Config is what a Forecaster needs.
type Config struct {
	Self    rpc.NodeID
	Catalog Catalog
	Network rpc.Caller
	Clock   clock.Clock
	// Sizes returns those of this node's replicas.
	Sizes func() Sizes
}

// A Forecaster is safe for concurrent use. It does nothing while no peer is missed.
type Forecaster struct {
	cfg Config

	mu     sync.Mutex
	missed map[rpc.NodeID]*absence

	// Many nodes ask at about the same time.
	ownMu    sync.Mutex
	own      Sizes
	ownUntil time.Duration
}

type absence struct {
	lastSilent time.Duration
	fullness   budget.Fullness
}

// New returns a Forecaster that answers its peers.
func New(cfg Config) *Forecaster {
	f := &Forecaster{cfg: cfg, missed: map[rpc.NodeID]*absence{}}
	rpc.HandleJSON(cfg.Network, methodSizes, func(context.Context, rpc.NodeID, struct{}) (Sizes, error) { return f.ownSizes(), nil })
	return f
}

// Foresee is multiraft.Config's.
func (f *Forecaster) Foresee(id rpc.NodeID, isSilent bool) budget.Fullness {
	f.mu.Lock()
	defer f.mu.Unlock()
	a := f.missed[id]
	if a == nil && !isSilent {
		return 0
	}
	if a == nil {
		a = &absence{}
		f.missed[id] = a
	}
	if isSilent {
		a.lastSilent = f.cfg.Clock.Mono()
	}
	return a.fullness
}

// Run keeps the figures up to date until ctx ends.
func (f *Forecaster) Run(ctx context.Context) error {
	var remote Sizes
	for clock.Poll(ctx, pollEvery) {
		if missed := f.stillMissed(); len(missed) > 0 {
			remote = f.update(ctx, missed, remote)
		} else {
			remote = nil
		}
	}
	return nil
}

func (f *Forecaster) stillMissed() (members []catalog.Member) {
	var ids []rpc.NodeID
	f.mu.Lock()
	for id, a := range f.missed {
		if f.cfg.Clock.Mono()-a.lastSilent > catchUpTime {
			delete(f.missed, id)
		} else {
			ids = append(ids, id)
		}
	}
	f.mu.Unlock()
	for _, id := range ids {
		if m, ok := f.cfg.Catalog.Member(id); ok && m.Memory > 0 {
			members = append(members, m)
		}
	}
	return members
}

// update takes and returns the sizes that other nodes have told. A partition keeps its last one while nobody answers for it.
func (f *Forecaster) update(ctx context.Context, missed []catalog.Member, earlier Sizes) Sizes {
	held := map[rpc.NodeID][]model.Partition{}
	informants := map[rpc.NodeID]bool{}
	own := f.ownSizes()
	for g, placement := range f.cfg.Catalog.Placements() {
		p, holders := model.Partition(g), placement.Holders()
		for _, m := range missed {
			if g == catalog.Group || m.State.Gone() || !slices.Contains(holders, m.ID) {
				continue
			}
			held[m.ID] = append(held[m.ID], p)
			if _, isHere := own[p]; !isHere {
				for _, id := range holders {
					informants[id] = informants[id] || (id != f.cfg.Self && !f.isSilent(id))
				}
			}
		}
	}
	remote := f.ask(ctx, informants)
	besideSeries := emptyBytes + budget.BytesPerTenant*int64(f.cfg.Catalog.TenantCount())
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range missed {
		bytes := besideSeries
		for _, p := range held[m.ID] {
			size, isHere := own[p]
			if _, isTold := remote[p]; !isTold && !isHere {
				remote[p] = earlier[p]
			}
			bytes += max(size, remote[p])
		}
		f.missed[m.ID].fullness = float64(bytes) / float64(m.Memory)
	}
	return remote
}

func (f *Forecaster) isSilent(id rpc.NodeID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.missed[id] != nil && f.cfg.Clock.Mono()-f.missed[id].lastSilent < pollEvery
}

// ask returns each partition's largest size, since a replica may be behind.
func (f *Forecaster) ask(ctx context.Context, informants map[rpc.NodeID]bool) Sizes {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	largest := Sizes{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for id, isWanted := range informants {
		if !isWanted {
			continue
		}
		wg.Go(func() {
			told, _ := rpc.CallJSON[Sizes](ctx, f.cfg.Network, id, rpc.Control, methodSizes, struct{}{}) // Another holder may answer.
			mu.Lock()
			defer mu.Unlock()
			for p, bytes := range told {
				largest[p] = max(largest[p], bytes)
			}
		})
	}
	wg.Wait()
	return largest
}

func (f *Forecaster) ownSizes() Sizes {
	f.ownMu.Lock()
	defer f.ownMu.Unlock()
	if now := f.cfg.Clock.Mono(); now >= f.ownUntil {
		f.own, f.ownUntil = f.cfg.Sizes(), now+pollEvery/2
	}
	return f.own
}
