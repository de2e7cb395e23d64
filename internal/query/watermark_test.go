package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// heldWorld's tenant has been held for a minute. The host "whole" has all its points, and "late" stopped 20 s into that.
type heldWorld struct {
	world
	held, stopped, limit int64
}

func simulateHeld(t *testing.T, adjust func(*tenant.Settings), test func(heldWorld)) {
	simulateWith(t, 0, adjust, func(w world) {
		limit := time.Now().UnixMilli() - 20_000
		h := heldWorld{w, limit - 60_000, limit - 40_000, limit}
		h.write("load", "whole", h.limit)
		h.write("load", "late", h.stopped)
		h.hold(func(model.Partition, *watermark.Outlook) {})
		test(h)
	})
}

func (w heldWorld) write(metric, host string, until int64) {
	s := model.Series{Labels: model.FromStrings("__name__", metric, "host", host)}
	for at := w.held - 100_000; at <= until; at += 4000 {
		s.Points = append(s.Points, model.Point{T: at, V: 1})
	}
	w.Write("t", s)
}

func (w heldWorld) hold(adjust func(model.Partition, *watermark.Outlook)) {
	for p := range model.Partition(partitions) {
		o := watermark.Outlook{Tenant: w.held, Unseen: w.held, Limit: w.limit, Troubles: []watermark.Trouble{{Span: watermark.Span{From: w.held + 1, To: w.limit}}}}
		adjust(p, &o)
		w.SetOutlook(p, o)
	}
}

func (w heldWorld) ask(expr string) *query.Answer {
	a, err := w.Nodes[0].Instant(w.Context(), "t", expr, time.Now(), query.Options{})
	require.NoError(w, err, expr)
	require.True(w, a.Complete, expr)
	return a
}

func TestOneHostsPanelGetsItsOwnWatermarkInOneRun(t *testing.T) {
	for _, fault := range []querytest.Fault{querytest.Healthy, querytest.Killed, querytest.Paused} {
		simulateHeld(t, func(*tenant.Settings) {}, func(w heldWorld) {
			w.Nodes[3].Set(fault)
			for expr, want := range map[string]int64{
				`load{host="whole"}`:                      w.limit,
				`load{host="whole"}[5m]`:                  w.limit,
				`load{host="late"}`:                       w.stopped + 2999,
				`load{host="unseen"}`:                     w.held,
				`sum(load)`:                               w.held,
				`load{host="whole"} or other{host="new"}`: w.held,
			} {
				a := w.ask(expr)
				require.Equal(w, want, a.Watermark, expr)
				require.Empty(w, a.Late, expr)
				require.Zero(w, a.Stats.Total, expr)
				read := 0
				for _, c := range a.Stats.Calls {
					read += c.Partitions
				}
				require.Equal(w, partitions, read, expr)
			}
		})
	}
}

func TestOneHostsWatermarkWaitsForEveryPartitionsClock(t *testing.T) {
	simulateHeld(t, func(*tenant.Settings) {}, func(w heldWorld) {
		for slow := range model.Partition(partitions) {
			for _, clock := range []int64{0, w.held, w.held + 30_000} {
				w.hold(func(p model.Partition, o *watermark.Outlook) {
					if p == slow {
						o.Tenant, o.Unseen, o.Limit = min(w.held, clock), min(w.held, clock), clock
					}
				})
				require.Equal(w, clock, w.ask(`load{host="whole"}`).Watermark)
			}
		}
	})
}

func TestAnAnswerWarnsOfSeriesThatARefusedSenderHas(t *testing.T) {
	simulateHeld(t, func(*tenant.Settings) {}, func(w heldWorld) {
		for i := range 4400 {
			w.Write("t", model.Series{Labels: model.FromStrings("__name__", "wide", "host", "a", "id", fmt.Sprint(i)), Points: []model.Point{{T: w.held}}})
		}
		w.hold(func(_ model.Partition, o *watermark.Outlook) {
			o.Refusal = "agent (max_series)"
			o.Refused = []watermark.Refusal{{Pattern: model.FromStrings("__name__", "burst"), Watermark: w.held}}
		})
		for expr, want := range map[string]string{
			`load{host="whole"}`:  `^$`,
			`load{host="late"}`:   `^late: selected series .*max_series`,
			`sum(load)`:           `^late: selected series `,
			`burst{host="whole"}`: `^late: selected series `,
			`count(wide)`:         `^late: some of the selected series `,
		} {
			a := w.ask(expr)
			require.Regexp(w, want, a.Late, expr)
			require.Equal(w, a.Late == "", a.Watermark == w.limit, expr)
		}
		require.EqualValues(w, 4400, sumOf(w.ask(`count(wide)`)))
	})
}

func TestAPanelThatFitsItsLimitsStillDoesWhileItsTenantIsHeld(t *testing.T) {
	simulateHeld(t, func(s *tenant.Settings) { s.MaxQuerySeries, s.MaxQueryPoints = 1, 10 }, func(w heldWorld) {
		require.EqualValues(w, 3, sumOf(w.ask(`count_over_time(load{host="whole"}[30s])`)))
	})
}

func TestNodesCheckOnlySoManySeriesASecond(t *testing.T) {
	simulateHeld(t, func(*tenant.Settings) {}, func(w heldWorld) {
		for i := range 1900 {
			w.write(fmt.Sprint("wide", i), "a", w.limit)
		}
		checked := 0
		for ; w.ask(`count({host="a"})`).Watermark == w.limit; checked++ {
			require.Less(w, checked, 1000)
		}
		require.Greater(w, checked, 100)
		time.Sleep(time.Second)
		require.Equal(w, w.limit, w.ask(`count({host="a"})`).Watermark)
	})
}
