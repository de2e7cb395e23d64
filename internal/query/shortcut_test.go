package query_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestOneSideOfAnAndIsReadOnlyIfTheOtherLeavesSomething(t *testing.T) {
	simulate(t, func(w world) {
		rule := prepareAll(t, []string{"left > 0 and right > 0"})[0]
		at := int64(epoch)
		// next returns how many times all the hosts' series were read.
		next := func(left, right float64) int64 {
			at += 30_000
			w.writeAll("left", at, left)
			w.writeAll("right", at, right)
			a, err := w.Nodes[0].Evaluate(w.Context(), "t", rule, time.UnixMilli(at), query.Options{Background: true, Group: 1})
			require.NoError(w, err)
			require.Equal(w, left*right*hosts, sumOf(a))
			return a.Stats.Series / hosts
		}
		require.EqualValues(w, 2, next(0, 0), "the first time")
		require.EqualValues(w, 1, next(0, 1))
		require.EqualValues(w, 2, next(1, 0))
		require.EqualValues(w, 1, next(1, 0), "the other side has taken over")
		for range 10 {
			require.EqualValues(w, 2, next(1, 1))
		}
		at += 10 * 60_000
		require.EqualValues(w, 1, next(0, 0))
	})
}

func TestASideThatIsLeftOutStillFailsItsRuleOnceItIsOverALimit(t *testing.T) {
	simulateWith(t, 0, func(s *tenant.Settings) { s.MaxQuerySeries = hosts }, func(w world) {
		rule := prepareAll(t, []string{"left > 0 and right > 0"})[0]
		var failures []bool
		for at := int64(epoch); at < epoch+100*60_000; at += 4 * 60_000 {
			w.Write("t", model.Series{Labels: model.FromStrings("__name__", "left"), Points: []model.Point{{T: at}}})
			if at > epoch {
				w.writeAll("right", at, 1)
			}
			now, o := time.UnixMilli(at), query.Options{Background: true, Group: 1}
			var err error
			if w.Nodes[0].EvaluateBatch(w.Context(), "t", []query.Request{{Expr: rule, Start: now, End: now}}, o)[0] == nil {
				_, err = w.Nodes[0].Evaluate(w.Context(), "t", rule, now, o)
			}
			if len(failures) == 0 || failures[len(failures)-1] != (err != nil) {
				failures = append(failures, err != nil)
			}
		}
		require.Equal(w, []bool{false, true}, failures)
	})
}
