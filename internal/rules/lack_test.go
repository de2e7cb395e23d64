package rules

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/watermark"
)

// withGap returns a series of the metric g from an SDK, which lacks its points of the windows 3 to 8.
func withGap(host int, value func() float64) promql.Series {
	s := promql.Series{Metric: labels.FromStrings(
		"__name__", "g", "host", fmt.Sprint(host), "otel_scope_name", "s", "zone", fmt.Sprint(host/2))}
	for at := int64(firstScrape); at <= windowAt(12); at += scrapeEvery {
		if at < windowAt(3) || at > windowAt(8) {
			s.Floats = append(s.Floats, promql.FPoint{T: at, F: value()})
		}
	}
	return s
}

// withGapsFilled gives the last two series the values in turn, wherever withGap has left one out.
func withGapsFilled(all promql.Matrix, values []float64) promql.Matrix {
	all = slices.Clone(all)
	for i := len(all) - 2; i < len(all); i++ {
		points := slices.Clone(all[i].Floats)
		for n := 3; n <= 8; n++ {
			points = append(points, promql.FPoint{T: windowAt(n), F: values[(n-3)%len(values)]})
		}
		slices.SortFunc(points, func(a, b promql.FPoint) int { return int(a.T - b.T) })
		all[i].Floats = points
	}
	return all
}

// runAfterOutage runs a pass in which nothing is awaited any more, and an outage explains that gap.
func (h *heldTenant) runAfterOutage() {
	h.pass.Outlook = watermark.Outlook{Tenant: heldAt, Unseen: windowAt(12) + 1, Limit: windowAt(12) + 1}
	h.pass.Holes = Holes{
		Outages: []watermark.Span{{From: windowAt(2), To: windowAt(9)}}, LostUntil: func() int64 { return 0 },
		Dependences: &Dependences{Graph: h.pass.Graph},
	}
	h.pass.State = h.state.Group(1)
	require.NoError(h.t, h.pass.Run(h.t.Context(), h, &h.progress))
}

func TestOnlyAnAlertThatFiresForLackOfPointsIsHeld(t *testing.T) {
	for expr, held := range map[string]bool{
		`absent_over_time(g[20s])`:                                    true,
		`absent_over_time(g[20s]) == 1`:                               true,
		`max_over_time(g[10m]) unless max_over_time(g[20s])`:          true,
		`(count(present_over_time(g[20s])) or vector(0)) < 1`:         true,
		`time() - max(timestamp(g)) > 20`:                             true,
		`count_over_time(g[1m]) / 6 < 0.9`:                            true,
		`sum_over_time(g[1m]) < 0.7 * sum_over_time(g[1m] offset 1m)`: true,
		`sum_over_time(g[1m]) / count_over_time(g[1m]) > 1`:           false,
		`sum_over_time(g[1m]) > 1.5 * count_over_time(g[1m])`:         false,
		`avg_over_time(g[1m]) < 3`:                                    true,
		`g > 1`:                                                       false,
		`g < 3`:                                                       false,
		`max(g) > 1`:                                                  false,
		`sum(g) < 3`:                                                  false,
		`count(g) > 0`:                                                false,
		`count(g > 1) < 2`:                                            false,
		`absent(g == 1)`:                                              false,
		`sum(g) / count(g) > 1`:                                       false,
	} {
		h := newHeldTenant(t, "{alert: A, for: 30s, labels: {team: a}, expr: '"+expr+"'}",
			withGap(0, func() float64 { return 2 }))
		h.runAfterOutage()
		if assert.NotEmpty(t, h.paged, expr) {
			assert.Equal(t, held, h.paged[0].Hole.Until != 0, expr)
		}
	}
}

// One selector of a random expression reads series with a gap. Each spell that Prometheus finds in the stored points
// must have paged by its start. Or else it is held, and the stored values do not prove it: it is in breach then with
// other values too, or filling the gap can undo it.
func TestWhateverTheStoredValuesProvePagesDespiteAGap(t *testing.T) {
	t.Parallel()
	selector, listed := regexp.MustCompile(`\b[xy]\b`), 0
	for seed := range *expressions {
		r := rand.New(rand.NewPCG(seed, 1))
		expr := randomVector(r, r.IntN(3))
		place := oneOf(r, selector.FindAllStringIndex(expr, -1)...)
		expr = expr[:place[0]] + "g" + expr[place[1]:]
		expr = fmt.Sprintf(oneOf(r, "%s", "(%s) > 2", "(%s) < 2", "absent(%s)", "count(%s) < 3", "x unless on (host) (%s)"), expr)
		h := newHeldTenant(t, "{alert: A, expr: '"+expr+"', for: "+oneOf(r, "0s", "30s")+"}")
		others, _ := randomHistory(r, 12, false)
		draw := func() promql.Matrix {
			value := func() float64 { return float64(r.IntN(10) - 3) }
			return append(slices.Clone(others), withGap(0, value), withGap(2, value))
		}
		otherwise, _ := h.firingByPrometheus(draw(), 12)
		// hangsOnGap reports whether some values breach in a window with the gap, and not once it is filled.
		hangsOnGap := func(stored promql.Matrix, key string, at int64) bool {
			for try := range 60 {
				if try >= 6 {
					stored = draw()
				}
				values := [][]float64{{-1000}, {0}, {1000}, {1000, -1000}, {-1000, 1000}, {1, 2, 3, 4, 5, 6}}[try%6]
				with, _ := h.firingByPrometheus(stored, 12)
				without, _ := h.firingByPrometheus(withGapsFilled(stored, values), 12)
				if slices.Contains(with[key], at) && !slices.Contains(without[key], at) {
					return true
				}
			}
			return false
		}
		stored := draw()
		truth, ok := h.firingByPrometheus(stored, 12)
		if !ok {
			continue
		}
		h.runAfterOutage()
		for key, windows := range truth {
			for _, at := range windows {
				var last rulestate.Transition
				for _, p := range h.paged {
					if string(p.Labels) == key && p.Window <= at {
						last = p
					}
				}
				require.True(t, last.Firing(), "seed %d: %s is neither paged nor held", seed, expr)
				if slices.Contains(windows, at-scrapeEvery) || last.Hole.Until == 0 {
					continue
				}
				listed++
				require.True(t, slices.Contains(otherwise[key], at) || hangsOnGap(stored, key, at),
					"seed %d: the values prove %s at %d: %s", seed, expr, at, h.story())
			}
		}
	}
	t.Log("spells that were held:", listed)
	require.Positive(t, listed)
}
