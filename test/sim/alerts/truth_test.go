package alerts

import (
	"cmp"
	"slices"
	"sort"

	"github.com/harborlight/tidemark/internal/model"
)

// An alertOn names an alert by its rule and by its host or, if it has none, its service.
type alertOn struct{ alert, subject string }

// A spell is the windows at which an alert should start and stop firing. end is 0 if it has not stopped.
type spell struct{ start, end int64 }

// A truth works out an alert's history from what its hosts really measured, whatever became of the points.
type truth struct {
	alertOn
	group *group
	holds func(window int64) bool
	// reads returns the agents whose series the alert reads.
	reads func() []*agent
	// single says that the alert is about the values of one source, and not about missing data or an aggregate.
	single bool
	// aboutMissingData says that a gap can start it.
	aboutMissingData bool
	// isSum says that the missing points of a member could undo it, since they might be negative.
	isSum bool

	first, next int64 // the windows that have been worked out
	known       []spell
}

func (t *team) expect(a *truth) {
	t.truths = append(t.truths, a)
	t.w.pager.truths[a.alertOn] = a
}

// spells returns the alert's history for the windows that ended before now.
func (a *truth) spells(now int64) []spell {
	if first := cmp.Or(a.group.state.First, a.group.state.Next); first != a.first {
		a.first, a.next = first, first
		a.known = nil
	}
	for ; a.next != 0 && a.next < now; a.next += interval {
		switch holds := a.holds(a.next); {
		case holds == a.firing():
		case holds:
			a.known = append(a.known, spell{start: a.next})
		default:
			a.known[len(a.known)-1].end = a.next
		}
	}
	return a.known
}

func (a *truth) firing() bool { return len(a.known) > 0 && a.known[len(a.known)-1].end == 0 }

// upTo counts the scrapes with timestamps up to the given one.
func (a *agent) upTo(t int64) int {
	return sort.Search(len(a.scraped), func(i int) bool { return a.scraped[i].T > t })
}

// measured reports whether the host had at least some load in the range that ends at the window. A stale marker has none.
func (a *agent) measured(least float64, length, window int64) bool {
	points := a.scraped[a.upTo(window-length):a.upTo(window)]
	return slices.ContainsFunc(points, func(p model.Point) bool { return p.V >= least })
}

func (a *agent) alone() []*agent { return []*agent{a} }

// expectBasicAlerts gives the truth of hostRules and peakRules.
func (a *agent) expectBasicAlerts() {
	busy := func(window int64) bool {
		recorded := window - (window-cmp.Or(a.hosts.state.First, a.hosts.state.Next))%interval
		return a.measured(1, interval, recorded)
	}
	a.expect(&truth{alertOn: alertOn{"Silent", a.host}, group: a.hosts, reads: a.alone, aboutMissingData: true, holds: func(window int64) bool {
		return a.measured(0, 90_000, window) && !a.measured(0, 7_000, window)
	}})
	a.expect(&truth{alertOn: alertOn{"Busy", a.host}, group: a.peaks, reads: a.alone, holds: func(window int64) bool {
		return busy(window) && busy(window-interval)
	}})
}
