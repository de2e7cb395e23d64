package notify

import (
	"context"
	"maps"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A round is one look at all that a Dispatcher may have to do.
type round struct {
	*Dispatcher
	now  int64
	mono time.Duration
	// next is when to look again.
	next     time.Duration
	toRepeat map[audience]map[string]bool
}

// dispatch starts the tasks that are due, and returns when to look again.
func (d *Dispatcher) dispatch(ctx context.Context) time.Duration {
	w := &round{Dispatcher: d, now: d.Now(), mono: d.Clock.Mono(), next: maxBackoff, toRepeat: d.stragglers.takeRepeats()}
	for _, tenant := range d.State.Paging() {
		if deleting := d.Client.cfg.Deleting; (deleting != nil && deleting(tenant)) || d.Client.isStandby(tenant) {
			continue
		}
		// The Guard reports a crash, and the next round tries again.
		_ = d.Guard.Run(ctx, crashguard.Work{Kind: "delivery", Tenant: tenant, Name: "plan"}, func(context.Context) error {
			w.dispatchFor(ctx, tenant)
			return nil
		})
	}
	for r, state := range d.routes {
		if !state.inUse && !state.busy {
			delete(d.routes, r)
		}
		state.inUse = false
	}
	return w.next
}

// idle returns a route's state, and whether a task may start there.
func (w *round) idle(r route) (*routeState, bool) {
	state := w.routes[r]
	if state == nil {
		state = &routeState{repeatAt: w.mono + time.Duration(xxh3.HashString(r.tenant+r.destination)%uint64(repeatEvery))}
		state.toRepeat = map[string]bool{}
		if d, to := w.Dispatcher, w.Client.destinationID(r.destination); !IsPager(r.destination) {
			state.needsReport = func(page *rulestate.Page) bool { return d.needsReport(r.tenant, to, page) }
		}
		w.routes[r] = state
	}
	state.inUse = true
	if state.retryAt > w.mono {
		w.next = min(w.next, state.retryAt-w.mono)
	}
	return state, !state.busy && state.retryAt <= w.mono
}

func (w *round) dispatchFor(ctx context.Context, tenant string) {
	all := w.State.Pages(tenant)
	pages, spent := w.sortOut(all)
	destinations := w.Client.Destinations(tenant)
	stillRepeated := w.stillRepeated(pages, w.now, w.mono)
	cuts := map[uint64]cutShort{}
	for _, destination := range destinations {
		for _, c := range w.dispatchTo(ctx, route{tenant, destination}, pages, stillRepeated).cutShort {
			cuts[c.page.ID] = c
		}
	}
	state, ok := w.idle(route{tenant: tenant})
	if !ok || w.reportCutShort(ctx, tenant, state, cuts) {
		return
	}
	isNeeded := func(page *rulestate.Page) bool { return stillRepeated(page) || w.mayStraggle(tenant, page) }
	op, lost := w.Client.discardable(pages, destinations, w.now, isNeeded)
	op.Pages = append(op.Pages, spent...)
	if reports := w.dueReports(ctx, tenant, &state.reportTimer, all); len(reports) > 0 {
		w.start(ctx, route{tenant: tenant}, state, false, func() error { return w.Log.Commit(ctx, reports...) })
	} else if len(op.Pages)+len(op.Settled) > 0 {
		w.start(ctx, route{tenant: tenant}, state, false, func() error { return w.discard(ctx, tenant, op, lost) })
	}
}

// dispatchTo returns the route's plan, which is empty unless the route was idle.
func (w *round) dispatchTo(ctx context.Context, r route, pages []*rulestate.Page, stillRepeated func(*rulestate.Page) bool) plan {
	state, ok := w.idle(r)
	to := w.Client.destinationID(r.destination)
	maps.Copy(state.toRepeat, w.toRepeat[audience{r.tenant, to}])
	if !ok {
		return plan{}
	}
	turn, uncommitted := w.followTurn(r, state)
	w.next = min(w.next, w.followMutes(ctx, r, &state.muteSurvey, pages))
	p := state.planFor(pages, to, w.now, w.mono)
	state.hastenRepeats(p)
	w.next = min(w.next, w.poll(ctx, r, state, p))
	repeat := state.repeatAt <= w.mono && len(state.dueRepeats(r.destination, p, stillRepeated, w.mono)) > 0
	for _, at := range state.askAgainAt {
		if at > w.mono {
			w.next = min(w.next, at-w.mono)
		}
	}
	if uncommitted {
		w.start(ctx, r, state, false, func() error { return w.Log.Commit(ctx, turn) })
	} else if repeat || len(p.dropped)+len(p.withdrawn) > 0 || len(state.batchesToTry(w.news(r, state, p), w.mono)) > 0 {
		w.start(ctx, r, state, repeat, func() error { return w.deliver(ctx, r, state, repeat) })
	} else if p.wait > 0 {
		w.next = min(w.next, p.wait)
	}
	return p
}
