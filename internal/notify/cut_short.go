package notify

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A late page is sometimes shown to an outside Alertmanager for less time than that may need:
//   - It is passed over, because later spells of its alert have queued up behind it.
//   - The Alertmanager has never shown its routes, which may wait longer than the default.
//
// To show it for longer would hold up the alert's next page, or outlast a silence. So a report lists such pages, and they are
// not resolved until that is in the log. It says only what is true whatever the routes are.

const (
	// longestCutShort bounds the wait for a group to catch up, after which one report has all its spells.
	longestCutShort = time.Minute
	// shownForAnnotation is for how long a report is left firing, if that is longer than a turn.
	shownForAnnotation = "tidemark_shown_for"
)

// A cutShort is a page that may not get its turn. needs is for how long its report must be shown, or 0 for one turn.
type cutShort struct {
	page  *rulestate.Page
	needs time.Duration
}

// reportedPages has, by tenant, the pages that this leader has listed as cut short. It is safe for concurrent use.
type reportedPages struct {
	mu    sync.Mutex
	pages map[uint64]string
}

func (r *reportedPages) has(page uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, ok := r.pages[page]
	return ok
}

// add also forgets the pages that have left the state.
func (r *reportedPages) add(state *rulestate.State, tenant string, cuts []cutShort) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.pages, func(page uint64, tenant string) bool { return state.Page(tenant, page) == nil })
	for _, c := range cuts {
		r.pages[c.page.ID] = tenant
	}
}

// needsReport reports whether nobody may have heard of a page that a destination does not get to pass on.
func (d *Dispatcher) needsReport(tenant string, to uint64, page *rulestate.Page) bool {
	tookItOnTime := func(other rulestate.Delivery) bool {
		return other.To != to && other.At-page.StartsAt < pagerstate.Lag(d.spellOf(tenant, page))+repeatEvery.Milliseconds()
	}
	return page.Rule != (rulestate.RuleID{}) && !page.Listed && !d.reported.has(page.ID) && !slices.ContainsFunc(page.Deliveries, tookItOnTime)
}

// noteCutShort adds a page to those that await a report, if it needs one, and reports whether it does.
func (h *shownTimer) noteCutShort(p *plan, page *rulestate.Page, needs time.Duration) bool {
	if h.needsReport == nil || !h.needsReport(page) {
		return false
	}
	p.cutShort = append(p.cutShort, cutShort{page, needs})
	return true
}

// hiddenTurn returns how long a page fired, if the destination's turn is not known and the page gets only the default turn, which is much less.
// Most pages are a little late, and a report for each would be a second page.
func (h *shownTimer) hiddenTurn(page *rulestate.Page, shown time.Duration) time.Duration {
	isHidden := h.shownTurn == 0 && h.longestTurn == 0 && (h.answered || h.failed)
	if fired := leastShown(page, lifetime); isHidden && shown < maxShown+2*unknownTurnGrace && shown < fired*2/3 {
		return fired
	}
	return 0
}

// shownFor is 0 unless a page is the report of a hidden turn.
func shownFor(page *rulestate.Page) time.Duration {
	if page.Rule != (rulestate.RuleID{}) {
		return 0
	}
	length, _ := time.ParseDuration(string(page.Annotations.Get(shownForAnnotation))) // Most reports have none.
	return length
}

// reportCutShort starts a task that commits the reports of some pages, if it is time for them. It reports whether it has.
func (d *Dispatcher) reportCutShort(ctx context.Context, tenant string, state *routeState, cuts map[uint64]cutShort) bool {
	t, all := &state.cutShortTimer, slices.Collect(maps.Values(cuts))
	if len(all) == 0 {
		return false
	}
	if _, known := cuts[t.unreported]; !known {
		*t = reportTimer{unreported: all[0].page.ID, unreportedSince: d.Clock.Mono()}
	}
	isCatchingUp := func(c cutShort) bool {
		g := d.State.Group(c.page.Rule.Group)
		return c.needs == 0 && g != nil && pagerstate.IsLate(d.spellOf(tenant, c.page), g.Next, d.latestTime())
	}
	routes, routesKnown := outsideRoutes(nil), true
	if slices.ContainsFunc(all, func(c cutShort) bool { return c.needs == 0 }) {
		routes, routesKnown = d.routesInBackground(ctx, tenant, t)
	}
	if (!routesKnown || slices.ContainsFunc(all, isCatchingUp)) && d.Clock.Mono()-t.unreportedSince < longestCutShort {
		return false
	}
	var pages []*rulestate.Page
	var needs time.Duration
	for _, id := range slices.Sorted(maps.Keys(cuts)) {
		pages, needs = append(pages, cuts[id].page), max(needs, cuts[id].needs)
	}
	d.start(ctx, route{tenant: tenant}, state, false, func() error {
		var ops []rulestate.Op
		for _, report := range d.reportsOf(ctx, tenant, routes, pages, func(*rulestate.Page) rulestate.Cause { return rulestate.Late }) {
			report.Pages, report.Labels = nil, withLabel(report.Labels, resentLabel, "true")
			if needs > 0 {
				report.Annotations = withLabel(report.Annotations, shownForAnnotation, needs.Round(time.Second).String())
			}
			ops = append(ops, report)
		}
		err := d.Log.Commit(ctx, ops...)
		if err == nil {
			d.reported.add(d.State, tenant, all)
		}
		return err
	})
	return true
}
