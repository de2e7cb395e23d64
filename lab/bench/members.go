package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/harborlight/tidemark/lab/agents"
)

const (
	// deadAfter stands in for the ten minutes that a cluster waits before it gives a node up.
	deadAfter    = 10 * time.Second
	settleWithin = 10 * time.Minute
)

// A member is an entry of /admin/nodes.
type member struct {
	ID, State, URL              string
	Replicas, Arriving, Leaving int
	DiskBytes                   float64 `json:"disk_bytes"`
}

func (m member) moving() bool { return m.Arriving+m.Leaving > 0 }

// lose kills a node for good, and times the rebuilding of its replicas from when it is given up.
func (a *scenarioRun) lose() error {
	if !a.running() {
		if err := a.servers.kill(a.victim, false); err != nil {
			return err
		}
	}
	a.system.avoid(a.victim)
	a.system.lost.Store(true)
	dead := func(m member) bool { return m.State == "dead" }
	givenUp, _, err := a.await(func(all []member) bool { return slices.ContainsFunc(all, dead) })
	if err != nil {
		return err
	}
	rebuilt, _, err := a.await(func(all []member) bool {
		return !slices.ContainsFunc(all, func(m member) bool { return m.moving() || (dead(m) && m.Replicas > 0) })
	})
	a.phase.Figures["rebuild_seconds"] = round(rebuilt.Sub(givenUp).Seconds())
	return err
}

// add starts one more node, and times how long it takes to be given its share.
func (a *scenarioRun) add() error {
	began := time.Now()
	before, err := a.members(a.ctx)
	if err == nil && !a.running() {
		err = a.servers.add(a.ctx)
	}
	if err != nil {
		return err
	}
	newcomer := func(m member) bool {
		return m.Replicas > 0 && !slices.ContainsFunc(before, func(old member) bool { return old.ID == m.ID })
	}
	filled, all, err := a.await(func(all []member) bool {
		return slices.ContainsFunc(all, newcomer) && !slices.ContainsFunc(all, member.moving)
	})
	if err != nil {
		return err
	}
	m := all[slices.IndexFunc(all, newcomer)]
	a.phase.Figures["rebalance_seconds"] = round(filled.Sub(began).Seconds())
	a.phase.Figures["replicas_moved"], a.phase.Figures["gib_moved"] = float64(m.Replicas), round(m.DiskBytes/(1<<30))
	return nil
}

func (r *run) members(ctx context.Context) (all []member, err error) {
	body, err := r.system.operate(ctx, http.MethodGet, "/admin/nodes", "", "")
	if err == nil {
		err = json.Unmarshal(body, &all)
	}
	return all, err
}

// await returns when the cluster came to be as wanted. It must stay so for a few seconds, since moves come in waves.
func (a *scenarioRun) await(wanted func([]member) bool) (since time.Time, all []member, err error) {
	const stable = 3 * time.Second
	ctx, cancel := context.WithTimeout(a.ctx, settleWithin)
	defer cancel()
	for agents.Sleep(ctx, time.Second/2) {
		all, err = a.members(ctx)
		switch {
		case err != nil:
			return since, all, err
		case !wanted(all):
			since = time.Time{}
		case since.IsZero():
			since = time.Now()
		case time.Since(since) >= stable:
			return since, all, nil
		}
	}
	return since, all, fmt.Errorf("the replicas have not settled after %v: see `tidemark status`", settleWithin)
}

// stall stops one of the largest tenant's partitions on all its replicas.
func (a *scenarioRun) stall() error {
	if a.part.number > 1 {
		return nil // The first part has that tenant.
	}
	partitions, err := a.system.partitionsOf(a.ctx, a.fleet.Tenants[0].ID)
	if err != nil {
		return err
	}
	body := fmt.Sprintf(`{"stall_partition": %d, "seconds": %v}`, partitions[0], a.length.Seconds())
	if _, err := a.system.operate(a.ctx, http.MethodPost, "/admin/faults", "", body); err != nil {
		return fmt.Errorf("%w; the nodes must be built with TAGS=faults", err)
	}
	return nil
}

// refuse gives every tenant a limit that even one host is over.
func (a *scenarioRun) refuse() error {
	if err := a.system.configure(a.ctx, "_default", settings{"max_points_per_second": 1}); err != nil {
		return err
	}
	<-a.during.Done()
	return a.system.configure(a.ctx, "_default", settings{"max_points_per_second": 0})
}
