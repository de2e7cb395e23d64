package query_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

func TestTheNodesLearnThatARecordedSeriesIsIrreplaceable(t *testing.T) {
	simulateWith(t, 0, func(*tenant.Settings) {}, func(w world) {
		const held, limit = epoch + 600_000, epoch + 700_000
		s := model.Series{Labels: model.FromStrings("__name__", "recorded")}
		for at := int64(held); at <= limit; at += 10_000 {
			s.Points = append(s.Points, model.Point{T: at, V: 1})
		}
		s.Points[3].V = math.Float64frombits(value.StaleNaN)
		w.Write("t", s)
		for irreplaceable, lagging := range map[bool]int{false: 1, true: 0} {
			outlook := watermark.Outlook{Tenant: held, Unseen: held, Limit: limit, Recorded: held, Irreplaceable: irreplaceable}
			a, err := w.Nodes[0].Range(w.Context(), "t", "recorded", time.UnixMilli(held), time.UnixMilli(limit), 10*time.Second, query.Options{Outlook: &outlook})
			require.NoError(w, err)
			require.Len(w, a.Lagging, lagging)
		}
	})
}

func TestTheNodesLearnThePaceOfARecordedSeries(t *testing.T) {
	simulateWith(t, 0, func(*tenant.Settings) {}, func(w world) {
		const last, limit = epoch + 600_000, epoch + 700_000
		s := model.Series{Labels: model.FromStrings("__name__", "recorded")}
		for at := int64(epoch); at <= last; at += 60_000 {
			s.Points = append(s.Points, model.Point{T: at, V: 1})
		}
		w.Write("t", s)
		for pace, spacing := range map[watermark.Pace]int64{{}: 45_000, {Since: last, Interval: 10_000}: 10_000, {Since: last + 1, Interval: 10_000}: 1} {
			outlook := watermark.Outlook{Tenant: last, Unseen: last, Limit: limit, Recorded: last, Pace: pace}
			a, err := w.Nodes[0].Range(w.Context(), "t", "recorded", time.UnixMilli(last), time.UnixMilli(limit), 10*time.Second, query.Options{Outlook: &outlook})
			require.NoError(w, err)
			require.Len(w, a.Lagging, 1)
			require.Equal(w, last+spacing-1, a.Lagging[0].Watermark)
		}
	})
}

func TestAnAnswerNamesTheSelectedSeriesThatLag(t *testing.T) {
	simulateWith(t, 0, func(*tenant.Settings) {}, func(w world) {
		const second, held, limit = 1000, epoch + 3_600_000, epoch + 3_660_000
		write := func(metric, host string, from, to int64) {
			s := model.Series{Labels: model.FromStrings("__name__", metric, "host", host)}
			for at := from; at <= to; at += 4 * second {
				s.Points = append(s.Points, model.Point{T: at, V: 1})
			}
			w.Write("t", s)
		}
		write("load", "whole", held-100*second, limit)
		write("load", "late", held-100*second, held+20*second)
		write("load", "gone", epoch, epoch+100*second)
		write("other", "late", held-100*second, held+20*second)
		outlook := watermark.Outlook{Tenant: held, Unseen: held, Limit: limit, Troubles: []watermark.Trouble{{Span: watermark.Span{From: held + 1, To: limit}}}}

		late := map[string]int64{"late": held + 23*second - 1}
		hostsOf := func(a *query.Answer) map[string]int64 {
			hosts := map[string]int64{}
			for _, d := range a.Lagging {
				hosts[string(d.Labels.Get("host"))] = d.Watermark
			}
			return hosts
		}
		var batch []query.Request
		var alone []*query.Answer
		for expr, want := range map[string]map[string]int64{
			`max(load)`:                            late,
			`sum(load) / 2`:                        late,
			`load{host!~"l.*"}`:                    {},
			`sum(load{host="whole"}) / sum(other)`: late,
			`sum(load)`:                            late,
			`sum(load) or vector(0)`:               late,
			`sum({__name__=~"lo.+"})`:              late,
			`load{host!~"l.*"} or vector(0)`:       {},
			`sum(sort(load)) or vector(0)`:         late,
			`load{host="whole"}`:                   {},
			`sum(count_over_time(load[2h]))`:       {"late": late["late"], "gone": held},
		} {
			a, err := w.Nodes[0].Range(w.Context(), "t", expr, time.UnixMilli(held), time.UnixMilli(limit), 30*time.Second, query.Options{Outlook: &outlook})
			require.NoError(w, err)
			require.True(w, a.Complete, expr)
			require.Equal(w, want, hostsOf(a), expr)
			if !strings.Contains(expr, "vector") {
				p, err := query.Prepare(expr)
				require.NoError(w, err)
				batch = append(batch, query.Request{Expr: p, Start: time.UnixMilli(held), End: time.UnixMilli(limit), Step: 30 * time.Second})
				alone = append(alone, a)
			}
		}

		for i, a := range w.Nodes[0].EvaluateBatch(w.Context(), "t", batch, query.Options{Outlook: &outlook, Background: true}) {
			require.NotNil(w, a, batch[i].Expr)
			require.Equal(w, alone[i].Value, a.Value, batch[i].Expr)
			require.Equal(w, hostsOf(alone[i]), hostsOf(a), "%s has its own lagging series in a batch, and no others", batch[i].Expr)
		}
	})
}

func TestAnAnswerCanOmitTheSeriesThatLag(t *testing.T) {
	simulateWith(t, 0, func(*tenant.Settings) {}, func(w world) {
		const held, limit = epoch + 600_000, epoch + 700_000
		for v, through := range []int64{limit, held + 60_000, held} {
			s := model.Series{Labels: model.FromStrings("__name__", "load", "host", fmt.Sprint(v))}
			for at := int64(held - 100_000); at <= through; at += 10_000 {
				s.Points = append(s.Points, model.Point{T: at, V: float64(v)})
			}
			w.Write("t", s)
		}
		outlook := watermark.Outlook{Tenant: held, Unseen: held, Limit: limit}
		at := time.UnixMilli(held + 50_000)
		for _, expr := range []string{`max(load)`, `count(load) - 1`, `max(max_over_time(load[1m:10s]))`} {
			for omitted, beyond := range []int64{0, held + 50_000, held + 90_000} {
				options := query.Options{Outlook: &outlook, CompleteBeyond: beyond, Background: true}
				a, err := w.Nodes[0].Range(w.Context(), "t", expr, at, at, time.Second, options)
				require.NoError(w, err)
				require.EqualValues(w, 2-omitted, a.Value.(promql.Matrix)[0].Floats[0].F, expr)
				require.Len(w, a.Lagging, 2, expr)
				for _, d := range a.Lagging {
					require.Equal(w, d.Watermark <= beyond, d.Omitted, expr)
				}
			}
		}
	})
}
