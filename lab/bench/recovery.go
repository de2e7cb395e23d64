package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/tidemark/lab/pager"
)

// This file says how soon after a scenario's phase things were as in the steady phase, and stayed so to the end of the
// phases that follow it.

const (
	// Requests are judged in stretches of this length. One is bad if over a fiftieth of its requests, and more than
	// one, failed or were slow. Slow is twice the steady p99, and at least slowDashboard.
	judgedStretch = 10 * time.Second
	// slack is how overdue a window may be, and how much older than in the steady phase a backlog.
	slack = 10 * time.Second
)

// A recovery is what one scenario did to the system.
type recovery struct {
	Scenario string             `json:"scenario"`
	Figures  map[string]float64 `json:"figures"`
}

// recoveryFrom judges a scenario's phase, and what followed until a time.
func (r *run) recoveryFrom(p *phase, until time.Time) recovery {
	steady := r.phases[1]
	writes, queries := r.writes.during(p.from, until), r.queries.during(p.from, until)
	windows := r.pager.Windows(p.from.Add(-windowDue), until.Add(-windowDue))
	lastBad := map[string]time.Time{
		"writes": later(lastBadStretch(writes, p.from, steady.Latencies[allWrites]),
			r.meter.lastBacklogOver(milliseconds(1000*steady.PeakBacklog)+slack, until)),
		"dashboards": lastBadStretch(queries, p.from, steady.Latencies[allQueries]),
		"windows":    lastLateWindow(windows, windowDue+slack),
	}
	figures := map[string]float64{
		"recovered":       1,
		"query_p99":       p.Latencies[allQueries].P99,
		"write_p99":       p.Latencies[allWrites].P99,
		"after_query_p99": summarize(r.queries.during(p.to, until)).P99,
		"after_write_p99": summarize(r.writes.during(p.to, until)).P99,
		"oldest_window_s": round(spread(delaysOf(windows)).Max / 1000),
	}
	for what, at := range lastBad {
		figures[what+"_s"] = round(max(0, min(at.Sub(p.to), until.Sub(p.to))).Seconds())
		if at.After(until.Add(-judgedStretch)) {
			figures["recovered"] = 0
		}
	}
	if len(p.Course) >= stretch {
		worst, best := extremes(p.Course)
		figures["worst_30_s_points"], figures["best_30_s_points"] = worst, best
		figures["worst_of_best"] = round(worst / max(1, best))
	}
	all := slices.Concat(writes, r.noise.during(p.from, until))
	figures["writes_refused"], figures["writes_unanswered"] = float64(summarize(all).Refused), float64(summarize(all).Failed)
	figures["writes_not_retryable"] = float64(len(filter(all, func(e event) bool { return e.final })))
	figures["queries_refused"], figures["queries_failed"] = float64(summarize(queries).Refused), float64(summarize(queries).Failed)
	return recovery{p.Name, figures}
}

func milliseconds(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// lastBadStretch returns when the last slow or failed request of the last bad stretch began, or the zero time.
func lastBadStretch(events []event, from time.Time, usual latency) (last time.Time) {
	type tally struct {
		all, bad int
		lastBad  int64
	}
	slow := max(slowDashboard, 2*milliseconds(usual.P99))
	stretches := map[time.Duration]tally{}
	for _, e := range events {
		i := time.Unix(0, e.at).Sub(from) / judgedStretch
		t := stretches[i]
		t.all++
		if e.outcome != good || e.took > slow {
			t.bad++
			t.lastBad = max(t.lastBad, e.at)
		}
		stretches[i] = t
	}
	for _, t := range stretches {
		if t.bad > max(1, t.all/50) {
			last = later(last, time.Unix(0, t.lastBad))
		}
	}
	return last
}

// lastLateWindow returns when the last window that took over a limit was heard of, or the zero time.
func lastLateWindow(windows []pager.Window, limit time.Duration) (last time.Time) {
	for _, w := range windows {
		if w.Heard.Sub(w.End) > limit {
			last = later(last, w.Heard)
		}
	}
	return last
}

func delaysOf(windows []pager.Window) (delays []time.Duration) {
	for _, w := range windows {
		delays = append(delays, w.Heard.Sub(w.End))
	}
	return delays
}

// String gives the figures on one line.
func (r recovery) String() string {
	words := []string{r.Scenario + ":"}
	for _, name := range slices.Sorted(maps.Keys(r.Figures)) {
		words = append(words, fmt.Sprintf("%s=%.10g", name, r.Figures[name]))
	}
	return strings.Join(words, " ")
}
