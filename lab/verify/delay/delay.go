// Package delay says how late a page may be during each kind of fault, and judges measured delays against that.
// The fault test and the simulation of alerts share it, so that both are held to the same targets.
//
// A page's delay runs from the end of the first window in which its alert fires until Alertmanager first hears of it.
package delay

import (
	"fmt"
	"slices"
	"time"
)

// A fault's pages are those whose windows end from Before it begins until After it ends.
// These are the default lateness and retry horizon.
const (
	Before = 15 * time.Second
	After  = 90 * time.Second
)

// InHealth is what a page may take beyond its wait in good health. The targets hold as they stand for a tenant whose
// confirm_seconds is 0. Under the default, a page that misses its target must come that soon after its gap is confirmed.
const InHealth = 5 * time.Second

// Class says what a page had to wait for.
type Class string

const (
	// Arrived is an alert about one source that sends at a regular interval, and whose points up to the window's end
	// were all acknowledged within the lateness. So is any alert of a tenant that the fault does not touch.
	Arrived Class = "arrived"
	// Doubtful is any other alert: an aggregate, an alert about missing data, or one whose own series were late or irregular.
	Doubtful Class = "doubtful"
	// Blocked is an alert that reads a sender that is itself the fault, or a host that lost power together with a node. It has no target.
	Blocked Class = "blocked"
)

// Classes lists them.
func Classes() []Class { return []Class{Arrived, Doubtful, Blocked} }

// Summary describes the delays of some pages. As a target, its zero fields demand nothing.
type Summary struct {
	Pages         int `json:",omitempty"`
	P50, P99, Max time.Duration
}

// Summarize uses the nearest rank, so the 99th percentile of fewer than 100 pages is the slowest.
func Summarize(delays []time.Duration) Summary {
	if len(delays) == 0 {
		return Summary{}
	}
	sorted := slices.Sorted(slices.Values(delays))
	rank := func(percent int) time.Duration { return sorted[(len(sorted)*percent+99)/100-1] }
	return Summary{Pages: len(sorted), P50: rank(50), P99: rank(99), Max: rank(100)}
}

func (s Summary) String() string {
	return fmt.Sprintf("%.1f/%.1f/%.1f s of %d pages", s.P50.Seconds(), s.P99.Seconds(), s.Max.Seconds(), s.Pages)
}

// Target is how late the pages of each class may be.
type Target map[Class]Summary

// Misses describes each way in which the measured delays miss the target. A class without pages is a miss, since it proves nothing.
func (t Target) Misses(measured map[Class]Summary) (misses []string) {
	for _, class := range Classes() {
		limit, judged := t[class]
		got := measured[class]
		if judged && got.Pages == 0 {
			misses = append(misses, fmt.Sprintf("there was no %s page to measure", class))
		}
		compare := func(statistic string, got, limit time.Duration) {
			if limit != 0 && got > limit {
				misses = append(misses, fmt.Sprintf("%s pages took %.1f s %s, where %.0f s are allowed", class, got.Seconds(), statistic, limit.Seconds()))
			}
		}
		compare("at the median", got.P50, limit.P50)
		compare("at the 99th percentile", got.P99, limit.P99)
		compare("at most", got.Max, limit.Max)
	}
	return misses
}

// TargetOf returns the target of a scenario at true speed and default settings, or nil if it has none.
func TargetOf(scenario string) Target {
	const s = time.Second
	switch scenario {
	case "all-tenants-die", "both-tenants-die": // They are in doubt for the minute that they are dead.
		return Target{Blocked: {Max: (60 + 110) * s}}
	case "half-of-the-tenants-die":
		return Target{Arrived: {P99: 20 * s}, Doubtful: {P99: 20 * s}, Blocked: {Max: (60 + 110) * s}}
	case "churn":
		return Target{Arrived: {P99: 20 * s}, Doubtful: {P99: 20 * s}}
	case "abandoned-uploads", "abandoned-opaque-uploads":
		return Target{Arrived: {P99: 20 * s}, Doubtful: {P50: 20 * s, Max: 110 * s}}
	case "abandoning-sender", "bodiless-sender", "unknown-sender", "lagging-sender", "series-limit":
		return Target{Arrived: {P99: 20 * s}, Doubtful: {Max: 110 * s}}
	case "quick-restart", "short-pause":
		return Target{Arrived: {P99: 25 * s}, Doubtful: {P50: 60 * s, Max: 110 * s}}
	case "crash-loop":
		return Target{Arrived: {P99: 25 * s}, Doubtful: {P99: 120 * s}}
	case "node-and-hosts-lost", "rack-lost":
		return Target{Arrived: {P99: 25 * s}, Doubtful: {P99: 150 * s}}
	case "link-cut":
		return Target{Arrived: {P99: 25 * s}, Doubtful: {P99: 110 * s}}
	case "alertmanager-unreachable":
		return Target{Arrived: {P99: 40 * s}, Doubtful: {P99: 40 * s}}
	case "fault-storm": // A series that ends while one node after another fails is awaited until a horizon after the last.
		return Target{Arrived: {P99: 80 * s}, Doubtful: {P50: 360 * s, Max: (1200 + 110) * s}}
	}
	return nil
}
