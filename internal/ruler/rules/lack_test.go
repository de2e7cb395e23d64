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

	"github.com/harborlight/tidemark/internal/model"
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

// runAfterOutage runs a pass in which nothing is awaited any more, and an outage explains that gap.
func (h *heldTenant) runAfterOutage() {
	h.pass.Outlook = watermark.Outlook{
		Tenant: heldAt, Unseen: windowAt(12) + 1, Limit: windowAt(12) + 1,
		Outages: []watermark.Span{{From: windowAt(2), To: windowAt(9)}},
	}
	h.pass.State = h.state.Group(1)
	require.NoError(h.t, h.pass.Run(h.t.Context(), h, &h.progress))
}

func TestOnlyAnAlertThatFiresForLackOfPointsIsListedInsteadOfPaged(t *testing.T) {
	for expr, listed := range map[string]bool{
		`absent_over_time(g[20s])`:                            true,
		`absent_over_time(g[20s]) == 1`:                       true,
		`max_over_time(g[10m]) unless max_over_time(g[20s])`:  true,
		`(count(present_over_time(g[20s])) or vector(0)) < 1`: true,
		`time() - max(timestamp(g)) > 20`:                     true,
		`g > 1`:                                               false,
		`g < 3`:                                               false,
		`max(g) > 1`:                                          false,
		`sum(g) < 3`:                                          false,
		`count(g) > 0`:                                        false,
		`count(g > 1) < 2`:                                    false,
		`absent(g == 1)`:                                      false,
		`sum(g) / count(g) > 1`:                               false,
	} {
		h := newHeldTenant(t, "{alert: A, for: 30s, labels: {team: a}, expr: '"+expr+"'}",
			withGap(0, func() float64 { return 2 }))
		h.runAfterOutage()
		assert.Equal(t, listed, len(h.paged) == 0, expr)
		if assert.Equal(t, listed, len(h.pass.Excused) > 0, expr) && listed {
			assert.Equal(t, Unpaged{Alert: "A", Labels: model.FromStrings("team", "a")}, h.pass.Excused[0])
		}
	}
}

// One selector of a random expression reads series with a gap. Each spell that Prometheus finds in the stored points
// must page at its start. Or else it is listed, and is in breach then whatever values those series have.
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
		truth, ok := h.firingByPrometheus(draw(), 12)
		if !ok {
			continue
		}
		h.runAfterOutage()
		for key, windows := range truth {
			for _, at := range windows {
				pages := func(p rulestate.Transition) bool { return string(p.Labels) == key && p.FiredAt == at }
				if slices.Contains(windows, at-scrapeEvery) || slices.ContainsFunc(h.paged, pages) {
					continue
				}
				listed++
				require.NotEmpty(t, h.pass.Excused, "seed %d: %s is neither paged nor listed", seed, expr)
				require.Contains(t, otherwise[key], at, "seed %d: the values prove %s", seed, expr)
			}
		}
	}
	t.Log("spells that were listed:", listed)
	require.Positive(t, listed)
}
