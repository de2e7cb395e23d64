package account

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// This file says when each machine was done with a phase, and why the last ones were last.

// backlogLimit is how many seconds senders may be behind, and count as caught up.
const backlogLimit = 10

// A goal is a state that every node should reach, and then keep to the end of a phase.
type goal struct {
	name string
	// missed judges one stretch of a node's samples, given those of the whole phase.
	missed func(stretch, phase machine) bool
}

func goalsOf(p Phase) []goal {
	if p.Name == "fill" {
		return []goal{{"nodes: have 99% of their series", func(m, phase machine) bool {
			// A node that hands a replica on has fewer afterwards.
			soFar := slices.DeleteFunc(slices.Clone(phase), func(s sample) bool { return len(m) == 0 || s.At.After(m[len(m)-1].At) })
			return rank(soFar.gauge(nodeSeries), 100) < 0.99*rank(phase.gauge(nodeSeries), 100)
		}}}
	}
	silent := func(m machine) bool { return len(m.answered()) < 2 }
	return []goal{
		{"nodes: ready, and every replica led", func(m, _ machine) bool {
			return silent(m) || slices.Contains(m.gauge(ready), 0) || rank(m.gauge("tidemark_raft_leaderless_replicas"), 100) > 0
		}},
		{"nodes: under 10,000 entries to apply", func(m, _ machine) bool {
			return silent(m) || rank(m.gauge("tidemark_raft_unapplied_entries"), 100) >= 10_000
		}},
		{"nodes: 99% of writes within 500 ms", func(m, _ machine) bool { return silent(m) || m.over(writeSeconds, "", "0.5") }},
		{"nodes: 99% of dashboards within 200 ms", func(m, _ machine) bool {
			return silent(m) || m.over("tidemark_query_duration_seconds", `class="dashboard",`, "0.2")
		}},
		{"nodes: 99% of windows within 30 s", func(m, _ machine) bool {
			// A node whose tenants are all held evaluates nothing, and so counts no late window either.
			due := rank(m.gauge("tidemark_rule_groups"), 50) / ruleInterval
			return silent(m) || m.over(windowSeconds, "", "30") || (due >= 1 && m.rate(windowSeconds+"_count") < due/3)
		}},
	}
}

// reached returns the second of a phase at which the last stretch that missed a goal ended. It is infinite if that was the
// phase's last.
func reached(p Span, missed func(from, to time.Time) bool) (second float64) {
	for from := p.From; from.Before(p.To); {
		to := from.Add(StretchLength)
		last := p.To.Sub(to) < StretchLength/2
		if last {
			to = p.To
		}
		if missed(from, to) {
			if second = to.Sub(p.From).Seconds(); last {
				return math.Inf(1)
			}
		}
		from = to
	}
	return second
}

// caughtUp returns the second of a phase from which a part's senders were within backlogLimit.
func (part Part) caughtUp(p Span) float64 {
	return reached(p, func(from, to time.Time) bool {
		return slices.ContainsFunc(part.Stretches, func(s Span) bool {
			middle := s.From.Add(StretchLength / 2)
			return !middle.Before(from) && middle.Before(to) && s.Backlog > backlogLimit
		})
	})
}

// A finish is when one machine reached a goal.
type finish struct {
	second float64
	who    func() string
}

// tail gives a row of a table: when half, 90% and all had finished, and who the last two were.
func tail(name string, all []finish) []any {
	slices.SortStableFunc(all, func(a, b finish) int { return cmp.Compare(b.second, a.second) })
	var seconds []float64
	var last []string
	for i, f := range all {
		seconds = append(seconds, f.second)
		if i < 2 && f.second > all[len(all)/2].second {
			last = append(last, f.who())
		}
	}
	row := []any{name}
	for _, percent := range []int{50, 90, 100} {
		row = append(row, strings.Replace(fmt.Sprintf("%.0f", rank(seconds, percent)), "+Inf", "never", 1))
	}
	return append(row, strings.Join(last, "; "))
}

// whyLast compares a node with the median one. What neither a fault, its machine nor its work explains is put down to waiting.
func whyLast(p Phase, node int, uses []use) string {
	median := func(of func(use) float64) float64 {
		values := make([]float64, len(uses))
		for i, u := range uses {
			values[i] = of(u)
		}
		return rank(values, 50)
	}
	u := uses[node]
	withheld, yardstick := median(func(u use) float64 { return u.withheld }), median(func(u use) float64 { return u.yardstickMs })
	cores, leads := median(func(u use) float64 { return u.node }), median(func(u use) float64 { return u.leads })
	var reasons []string
	for _, r := range []struct {
		holds bool
		text  string
	}{
		{slices.Contains(p.Returned, node), "the fault's victim"},
		{u.withheld > withheld+u.cores()/10, fmt.Sprintf("%.1f cores withheld against %.1f", u.withheld, withheld)},
		{u.yardstickMs > 1.25*yardstick, fmt.Sprintf("processor %.1f times slower", u.yardstickMs/yardstick)},
		{u.leads > 1.25*leads, fmt.Sprintf("leads %.0f against %.0f", u.leads, leads)},
		{u.node > 1.25*cores, fmt.Sprintf("uses %.1f cores against %.1f", u.node, cores)},
	} {
		if r.holds {
			reasons = append(reasons, r.text)
		}
	}
	return fmt.Sprintf("node %d: %s", node, cmp.Or(strings.Join(reasons, ", "), "like the others, so it waited for them"))
}
