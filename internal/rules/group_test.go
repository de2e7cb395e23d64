package rules

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

func TestParse(t *testing.T) {
	datadriven.RunTest(t, "testdata/parse", func(t *testing.T, d *datadriven.TestData) string {
		g, err := Parse([]byte(d.Input))
		if err != nil {
			return err.Error()
		}
		return fmt.Sprintf("%d rules every %v, reading %v ahead", len(g.Rules), g.Interval, g.Ahead)
	})
}

func FuzzParse(f *testing.F) {
	f.Add("name: g\ninterval: 1s\nlabels: {a: b}\nrules:\n- {alert: A, expr: up, for: 1m, annotations: {s: '{{ if $value }}x{{ end }}'}}\n- {record: r, expr: 'a.b[1m:] offset -1m'}")
	f.Fuzz(func(t *testing.T, text string) {
		if g, err := Parse([]byte(text)); err == nil {
			require.GreaterOrEqual(t, g.WindowFrom(1, 1000), int64(1000))
			NewGraph(map[uint64]Flow{1: g.Flow(), 2: g.Flow()}).Waits(1, 5, 5, 2, 5)
		}
	})
}

func mustParse(t testing.TB, rules string) *Group {
	g, err := Parse([]byte("{name: g, rules: [" + rules + "]}"))
	require.NoError(t, err)
	return g
}

func TestAGroupWaitsForAnOffsetThatIsAnExpression(t *testing.T) {
	for _, expr := range []string{`x offset (-2m)`, `x offset -(1m * 2)`, `max_over_time(x[5m:] offset (1m - 3m))`} {
		assert.Equal(t, 2*time.Minute, mustParse(t, "{alert: A, expr: '"+expr+"'}").Ahead, expr)
	}
	assert.EqualValues(t, 220_000, mustParse(t, "{alert: A, expr: 'x @ 100 offset (-2m)'}").Pinned)
	assert.Zero(t, mustParse(t, "{alert: A, expr: 'x @ end() offset (-2m)'}").Pinned)
}

func TestASubquerysOffsetDoesNotShortenTheWaitForWhatIsReadAtTheEnd(t *testing.T) {
	const at = 3_600_000
	data := promql.Matrix{{Metric: labels.FromStrings("__name__", "x")}}
	for when := int64(0); when <= 2*at; when += 10_000 {
		data[0].Floats = append(data[0].Floats, promql.FPoint{T: when, F: float64(when)})
	}
	for _, expr := range []string{
		`max_over_time((x @ end() offset -5m)[5m:1m] offset 10m)`,
		`max_over_time((x @ start() offset -5m)[5m:1m] offset 2m)`,
		`max_over_time(max_over_time(x[1m] @ end() offset -5m)[5m:1m] offset 10m)`,
		`max_over_time(max_over_time((x offset -2m)[5m:1m] @ end() offset -3m)[5m:1m] offset 10m)`,
		`max_over_time((x offset -5m)[5m:1m] @ end() offset 2m)`,
	} {
		latestRead := evaluateOn(t, expr, at, data)[0].F
		assert.EqualValues(t, latestRead-at, mustParse(t, "{alert: A, expr: '"+expr+"'}").Ahead.Milliseconds(), expr)
	}
}

func TestAGroupCannotOutgrowItsText(t *testing.T) {
	long := strings.Repeat("a", 15_000)
	for _, c := range []struct{ head, more, says string }{
		{"rules:\n" + `- {alert: A, expr: &e 'up{host=~"` + strings.Repeat("a{1000}", 90) + `"}'}`, "expr: *e", "regex_size"},
		{"rules:\n" + `- {alert: A, expr: &e 'up{host="` + long + `"}'}`, "expr: *e", "query_length"},
		{"rules:\n- {alert: A, expr: up, annotations: &a {text: " + long + "}}", "expr: up, annotations: *a", "labels and annotations"},
		{"labels: {all: " + long + "}\nrules:\n- {alert: A, expr: up}", "expr: up", "labels and annotations"},
	} {
		one := "name: g\n" + c.head + "\n"
		_, err := Parse([]byte(one))
		require.NoError(t, err)
		_, err = Parse([]byte(one + strings.Repeat("- {alert: B, "+c.more+"}\n", 600)))
		require.ErrorContains(t, err, c.says)
	}
}

func TestAPatternTooSlowToTryIsTakenToMatch(t *testing.T) {
	flows := map[uint64]Flow{
		1: mustParse(t, "{record: "+strings.Repeat("a", 1000)+", expr: up}").Flow(),
		9: mustParse(t, `{alert: Reader, expr: '{__name__=~"`+strings.Repeat("(?:a?[ab]?){1000}", 30)+`[cd]"}'}`).Flow(),
	}
	require.Equal(t, []Dependency{{ID: 1}}, NewGraph(flows).Dependencies(9))
}

func TestDependencies(t *testing.T) {
	writers := map[uint64]Flow{
		1: mustParse(t, "{record: job.total, expr: up}").Flow(),
		2: mustParse(t, "{alert: Down, expr: up}").Flow(),
		3: mustParse(t, "{alert: Slow, expr: up}").Flow(),
	}
	for expr, want := range map[string][]Dependency{
		`up`:                                     nil,
		`rate(job.total[5m])`:                    {{ID: 1, Named: true}},
		`{"job.total"}`:                          {{ID: 1, Named: true}},
		`{__name__=~"job.*"}`:                    {{ID: 1}},
		`ALERTS`:                                 {{ID: 2}, {ID: 3}},
		`up unless ALERTS{alertname="Slow"}`:     {{ID: 3}},
		`ALERTS_FOR_STATE{alertname!~"Slow|Up"}`: {{ID: 2}},
		`{host="a"}`:                             {{ID: 1}, {ID: 2}, {ID: 3}},
	} {
		writers[9] = mustParse(t, "{alert: Reader, expr: '"+expr+"'}").Flow()
		require.Equal(t, want, NewGraph(writers).Dependencies(9), expr)
	}
}

func TestGroupsWithTheSameWindowWaitOneWay(t *testing.T) {
	g := NewGraph(map[uint64]Flow{
		1: mustParse(t, "{record: d, expr: a}").Flow(),
		2: mustParse(t, "{record: a, expr: b}").Flow(),
		3: mustParse(t, "{record: b, expr: c}").Flow(),
		4: mustParse(t, "{record: c, expr: a}").Flow(),
	})
	require.True(t, g.Waits(1, 100, 100, 2, 100), "outside the circle the reader waits")
	require.False(t, g.Waits(2, 100, 100, 3, 100), "inside it the oldest group goes first")
	require.True(t, g.Waits(4, 100, 100, 2, 100))
	require.True(t, g.Waits(1, 100, 160, 2, 130), "a reader that looks ahead waits for later windows")
	require.False(t, g.Waits(4, 100, 160, 2, 130), "unless they would wait for it")
}

// A cannedStore gives every query the same vector, after failing with each of errs.
type cannedStore struct {
	Store   // What it does not override is not called.
	vector  promql.Vector
	errs    []error
	queries int
	written []model.Series
}

func (s *cannedStore) Query(context.Context, *query.Prepared, int64) (parser.Value, error) {
	s.queries++
	if len(s.errs) > 0 {
		err := s.errs[0]
		s.errs = s.errs[1:]
		if err != nil {
			return nil, err
		}
	}
	return s.vector, nil
}

func (s *cannedStore) QueryBatch(_ context.Context, requests []query.Request, _ *watermark.Outlook) ([]*query.Answer, error) {
	return make([]*query.Answer, len(requests)), nil
}

func (s *cannedStore) Write(_ context.Context, batch []model.Series, _ func(model.Labels) Priority) ([]model.Labels, error) {
	s.written = append(s.written, batch...)
	return nil, nil
}

func (s *cannedStore) Reserve(_ *rulestate.Group, _ *Rule, bytes int) int { return bytes }

func (s *cannedStore) Guard(ctx context.Context, _ *Rule, evaluate func(context.Context) error) error {
	return evaluate(ctx)
}

func hosts(n int) (v promql.Vector) {
	for i := range n {
		v = append(v, promql.Sample{Metric: labels.FromStrings("__name__", "load", "host", fmt.Sprint("h", i)), F: 1.5})
	}
	return v
}

func changesOf(o Outcome) []rulestate.Change { return o.Ops[0].(rulestate.Advance).Changes }

func firstWindow(g *Group) *Window {
	return NewWindow(g, &rulestate.Group{Next: 1000}, NewGraph(nil), External{}, Owe)
}

func TestAWindowGoesOnWhereItHadToWait(t *testing.T) {
	w := firstWindow(mustParse(t, `{alert: A, expr: load}, {alert: B, expr: load, annotations: {n: '{{ query "load" | len }}'}}`))
	store := &cannedStore{vector: hosts(1), errs: []error{nil, nil, query.ErrUnavailable}}
	_, err := w.Run(t.Context(), store, NewBatch(1000))
	require.ErrorIs(t, err, query.ErrUnavailable, "a template's query is waited for like the rule's")

	op, err := w.Run(t.Context(), store, NewBatch(1000))
	require.NoError(t, err)
	require.Equal(t, 5, store.queries)
	require.Len(t, changesOf(op), 2)
	require.Equal(t, "1", string(changesOf(op)[1].Put[0].Annotations.Get("n")))
}

// Of two points at one time the first stays, so a stale marker that is written too soon hides the series for a window.
func TestASeriesThatAnotherRuleTakesOverDoesNotEnd(t *testing.T) {
	g := mustParse(t, `{record: a, expr: load}, {alert: A, expr: a}, {record: b, expr: load}, {alert: B, expr: absent(b)}`)
	kept := model.FromStrings("__name__", "b", "host", "h0")
	ended := model.FromStrings("__name__", "b", "host", "gone")
	retired := rulestate.Rule{Key: 1, Retired: true, Outputs: map[string]struct{}{string(kept): {}, string(ended): {}}}
	store := &cannedStore{vector: hosts(1)}
	_, err := NewWindow(g, &rulestate.Group{Next: 1000, Rules: []rulestate.Rule{retired}}, NewGraph(nil), External{}, Owe).Run(t.Context(), store, NewBatch(1000))
	require.NoError(t, err)
	first := func(ls model.Labels) int {
		return slices.IndexFunc(store.written, func(s model.Series) bool { return bytes.Equal(s.Labels, ls) })
	}
	require.Equal(t, 1.5, store.written[first(kept)].Points[0].V)
	require.True(t, value.IsStaleNaN(store.written[first(ended)].Points[0].V))
	alert := model.FromStrings("__name__", "ALERTS", "alertname", "B", "alertstate", "firing", "host", "h0")
	require.Less(t, first(ended), first(alert), "the marker comes before the rule that reads it")
}

func TestALimitIsTheRulesFaultOnlyIfItLasts(t *testing.T) {
	for failures, want := range map[int]string{limitStrikes - 1: "", limitStrikes: "over a limit: " + query.ErrLimit.Error()} {
		w, store := firstWindow(mustParse(t, "{alert: A, expr: load}")), &cannedStore{vector: hosts(1)}
		for range failures {
			store.errs = append(store.errs, query.ErrLimit)
		}
		op, err := w.Run(t.Context(), store, NewBatch(1000))
		for err != nil {
			op, err = w.Run(t.Context(), store, NewBatch(1000))
		}
		require.Equal(t, want, changesOf(op)[0].Error)
	}
}

func TestAResultThatIsTooLargeIsCutShortOrOwed(t *testing.T) {
	long := strings.Repeat("x", 10_000)
	store := &cannedStore{vector: hosts(1000)}
	op, err := firstWindow(mustParse(t, "{alert: A, expr: load, annotations: {s: "+long+"}}")).Run(t.Context(), store, NewBatch(1000))
	require.NoError(t, err)
	change := changesOf(op)[0]
	require.Contains(t, change.Error, fmt.Sprintf("%d new ones were not started", 1000-len(change.Put)))
	require.LessOrEqual(t, size(change), maxResultBytes)
	require.Greater(t, size(change), maxResultBytes-2*len(long))
	inAlerts := slices.DeleteFunc(store.written, func(s model.Series) bool { return string(s.Labels.Get(model.MetricName)) != "ALERTS" })
	require.Len(t, inAlerts, len(change.Put))

	store = &cannedStore{vector: hosts(1000)}
	w := firstWindow(mustParse(t, "{record: a, expr: load, labels: {s: "+long+"}}"))
	w.state.Rules = []rulestate.Rule{{Key: w.group.Rules[0].Key}}
	op, err = w.Run(t.Context(), store, NewBatch(1000))
	require.NoError(t, err)
	require.Contains(t, op.Ops[0].(rulestate.Owe).Debts[0].Error, "aggregate it")
	require.Empty(t, store.written)
}

func TestAResultThatCannotBeKeptFailsItsRule(t *testing.T) {
	for rules, want := range map[string]string{
		"{alert: A, expr: load, labels: {host: one}}":  "same labelset",
		"{record: a, expr: load, labels: {host: one}}": "same labelset",
	} {
		store := &cannedStore{vector: hosts(1000)}
		op, err := firstWindow(mustParse(t, rules)).Run(t.Context(), store, NewBatch(1000))
		require.NoError(t, err)
		require.Contains(t, changesOf(op)[0].Error, want)
		require.Empty(t, store.written)
	}
}

func TestHistogramsAreRecorded(t *testing.T) {
	h := &histogram.FloatHistogram{Count: 2, Sum: 3, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{2}}
	store := &cannedStore{vector: promql.Vector{{Metric: labels.EmptyLabels(), H: h}}}
	_, err := firstWindow(mustParse(t, "{record: a, expr: load}")).Run(t.Context(), store, NewBatch(1000))
	require.NoError(t, err)
	require.Equal(t, []model.Histogram{{T: 1000, Data: model.AppendHistogram(nil, h)}}, store.written[0].Histograms)
}

func BenchmarkWindow(b *testing.B) {
	for _, c := range []struct {
		name, summary string
		alerts        int
	}{{"quiet", "x", 0}, {"plain", "{{ $labels.host }} is at {{ $value }}", 10}, {"interpreted", "{{ .Labels.host }} is at {{ .Value }}", 10}} {
		b.Run(c.name, func(b *testing.B) {
			g, vector := mustParse(b, "{alert: A, expr: load, annotations: {summary: '"+c.summary+"'}}"), hosts(c.alerts)
			b.ReportAllocs()
			for b.Loop() {
				_, _ = firstWindow(g).Run(b.Context(), &cannedStore{vector: vector}, NewBatch(1000))
			}
		})
	}
}
