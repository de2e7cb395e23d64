package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestNarrowedJoinsMatchPrometheus(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		compareRandomly(t, seed, 3, 4, int(seed%2)*8, 500, func(d dice) question {
			q := d.question()
			narrow := d.of("cpu.load", "odd", "requests_total") + d.of(`{host="h1"}`, `{host=~"h[2-4]"}`, `{Zone="z1"}`, `{host="h4",code="200"}`, `{code="500"}`)
			narrow = fmt.Sprintf(d.of("%s", "%s", "max_over_time(%s[3m])", "max by (host, code) (%s) * 2", "max without (code) (%s)", "topk by (Zone) (9, %s)", "min(max by (host) (%s))",
				`label_replace(%s, "host", "h0", "host", "h[14]")`, `count_values by (host) ("code", %s * 0 + 200)`, "(%s * on (Zone) max by (Zone) (odd))",
				`(%s * on (host) group_left (code) requests_total{code="200"})`), narrow)
			bare := d.of("cpu.load", "odd offset 2m", "odd @ end()", "requests_total", `requests_total{code!="500"}`, "typed", "native")
			on := d.of("on (host)", "on (host)", "on (host, code)", "on (host, Zone)", "on (Zone)", "ignoring (code)")
			op := fmt.Sprintf(d.of("* %s", "> %s", "- %s group_left ()", "/ %s group_right ()", "and %s", "unless %s", "or %s"), on)
			q.expr = fmt.Sprintf(d.of("%s %s %s", "%[3]s %[2]s %[1]s", "count_over_time((%s %s %s)[9m:1m])"), narrow, op, bare)
			return q
		})
	}
}

func TestAJoinReadsOnlyThePartnersThatCanMatchAndStillFailsOnAnyDuplicate(t *testing.T) {
	const expr = `up{host="7"} * on (host) group_left (node) info`
	simulate(t, func(w world) {
		w.writeAll("info", epoch, 3)
		a := w.ask(expr)
		require.EqualValues(w, 3, sumOf(a))
		require.EqualValues(w, 2, a.Stats.Points)

		w.Write("t", model.Series{Labels: model.FromStrings("__name__", "info", "host", "8", "pod", "other"), Points: []model.Point{{T: epoch, V: 1}}})
		_, err := w.Nodes[0].Instant(w.Context(), "t", expr, time.UnixMilli(epoch), query.Options{})
		require.ErrorContains(w, err, `found duplicate series for the match group {host="8"}`)
	})
	simulateWith(t, 0, func(s *tenant.Settings) { s.MaxQuerySeries = hosts + 1 }, func(w world) {
		w.writeAll("info", epoch, 3)
		require.EqualValues(w, 3, sumOf(w.ask(expr)), "a join at its limit")
	})
}
