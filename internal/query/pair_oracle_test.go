package query_test

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/tenant"
)

var pairSeeds = flag.Int("pair.seeds", 1, "how many histories of a pair to compare with the oracle, in each setting")

// A witness is one half of a pair, as a Prometheus of its own. It knows which scrapes it has missed.
type witness struct {
	floats, histograms promql.Series
	missed             []int64
	interval           int64
	rank               uint64
}

func (w *witness) isWhole(minT, maxT int64) bool {
	return !slices.ContainsFunc(w.missed, func(t int64) bool { return minT <= t && t <= maxT })
}

// hasNoChangeOfHalf reports whether a whole half was running just before a window, and no more preferred one has a point
// in it. TestARateMissesNoRiseAndStretchesNoneFurtherThanOneServer has the other windows.
func hasNoChangeOfHalf(witnesses []*witness, whole *witness, minT, maxT int64) bool {
	isIn := func(p promql.FPoint) bool { return minT <= p.T && p.T <= maxT }
	outranks := func(w *witness) bool { return w.rank < whole.rank && slices.ContainsFunc(w.floats.Floats, isIn) }
	return whole.isWhole(minT-whole.interval, maxT) && !slices.ContainsFunc(witnesses, outranks)
}

func (w *witness) selected(matchers []*labels.Matcher) (found promql.Matrix) {
	for _, s := range []promql.Series{w.floats, w.histograms} {
		if matchers[0].Matches(s.Metric.Get("__name__")) {
			found = append(found, s)
		}
	}
	return found
}

// sendWitnesses has some halves scrape an uneven counter 100 times, by wrong clocks. Each has an outage, and misses
// a few other scrapes. The counter is reset once, and is sent both as a float and as a native histogram.
func (p pairedNode) sendWitnesses(r *rand.Rand, interval int64) (witnesses []*witness) {
	resetAt := float64(20 + r.IntN(60))
	for _, half := range []string{"a", "b", "c"}[:2+r.IntN(2)] {
		w := &witness{}
		w.floats.Metric, w.histograms.Metric = labels.FromStrings("__name__", "n"), labels.FromStrings("__name__", "h")
		floats := model.Series{Labels: model.FromStrings("__name__", "n", model.HalfLabel, half)}
		histograms := model.Series{Labels: model.FromStrings("__name__", "h", model.HalfLabel, half)}
		offset, skew, goes, awayFor := r.Int64N(interval), r.Float64()/2, 10+r.IntN(70), 1+r.IntN(15)
		for i := range 100 {
			t := epoch + offset + int64(i)*interval
			if (i >= goes && i < goes+awayFor) || r.IntN(40) == 0 {
				w.missed = append(w.missed, t)
				continue
			}
			age := math.Mod(float64(t-epoch)/float64(interval)+skew+100-resetAt, 100)
			v := math.Round(100*age + 30*math.Sin(3*age))
			h := &histogram.FloatHistogram{Count: v, PositiveSpans: []histogram.Span{{Length: 1}},
				PositiveBuckets: []float64{v}}
			w.floats.Floats = append(w.floats.Floats, promql.FPoint{T: t, F: v})
			w.histograms.Histograms = append(w.histograms.Histograms, promql.HPoint{T: t, H: h})
			floats.Points = append(floats.Points, model.Point{T: t, V: v})
			histograms.Histograms = append(histograms.Histograms,
				model.Histogram{T: t, Data: model.AppendHistogram(nil, h)})
		}
		p.Write("t", floats, histograms)
		witnesses = append(witnesses, w)
		w.interval, w.rank = interval, model.NewHasher(1, "t").ID(floats.Labels).Rank()
	}
	return witnesses
}

// everyRangeFunction returns a call of each, on a selector with its range.
func everyRangeFunction(matrix string) (calls []string) {
	for name, f := range parser.Functions {
		if at := slices.Index(f.ArgTypes, parser.ValueTypeMatrix); at >= 0 {
			args := slices.Repeat([]string{"0.5"}, len(f.ArgTypes)-max(0, f.Variadic))
			args[at] = matrix
			calls = append(calls, name+"("+strings.Join(args, ", ")+")")
		}
	}
	slices.Sort(calls)
	return calls
}

// valuesByTime returns those of the answer's series that has no host.
func valuesByTime(t *testing.T, v parser.Value, err error) map[int64]float64 {
	require.NoError(t, err)
	values := map[int64]float64{}
	for _, s := range v.(promql.Matrix) {
		for _, p := range s.Floats {
			if !s.Metric.Has("host") {
				values[p.T] = p.F
			}
		}
	}
	return values
}

// requireAWholeHalfsAnswer checks each step of a graph whose windows have some width, and counts those that it could.
func (p pairedNode) requireAWholeHalfsAnswer(
	witnesses []*witness, q question, width int64, o query.Options,
) (checked int) {
	a, err := p.Nodes[0].Range(p.t.Context(), "t", q.expr, q.start, q.end, q.step, o)
	require.NoError(p.t, err, q)
	got := valuesByTime(p.t, a.Value, nil)
	isOfSteps := regexp.MustCompile(`\b(i?rate|increase|i?delta|changes|resets)\(`).MatchString(q.expr)
	alone := make([]map[int64]float64, len(witnesses))
	for i, w := range witnesses {
		result := q.askPrometheus(p.t.Context(), defaultEngine(), querytest.Queryable(w.selected))
		alone[i] = valuesByTime(p.t, result.Value, result.Err)
	}
	for at := q.start.UnixMilli(); at <= q.end.UnixMilli(); at += q.step.Milliseconds() {
		describe := func(values map[int64]float64) string {
			v, ok := values[at]
			return fmt.Sprint(v, ok)
		}
		var allowed []string
		for i, w := range witnesses {
			if w.isWhole(at-width+1, at) && (!isOfSteps || hasNoChangeOfHalf(witnesses, w, at-width+1, at)) {
				allowed = append(allowed, describe(alone[i]))
			}
		}
		if len(allowed) > 0 {
			checked++
			require.Contains(p.t, allowed, describe(got), "%v, at %d", q, at)
		}
	}
	return checked
}

// requireAWholeHalfsPoints checks a range selector that is the whole query, and the read behind remote read.
func (p pairedNode) requireAWholeHalfsPoints(witnesses []*witness, at, width int64) {
	var allowed [][]promql.FPoint
	for _, w := range witnesses {
		if w.isWhole(at-width+1, at) {
			isOutside := func(p promql.FPoint) bool { return p.T <= at-width || p.T > at }
			allowed = append(allowed, slices.DeleteFunc(slices.Clone(w.floats.Floats), isOutside))
		}
	}
	if len(allowed) == 0 {
		return
	}
	a, err := p.Nodes[0].Instant(p.t.Context(), "t", fmt.Sprintf("n[%dms]", width), time.UnixMilli(at), query.Options{})
	require.NoError(p.t, err)
	require.Contains(p.t, allowed, a.Value.(promql.Matrix)[0].Floats)

	matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "n")}
	selections := []query.Selection{{Matchers: matchers, MinT: at - width + 1, MaxT: at}}
	var read []promql.FPoint
	consume := func(_ context.Context, selected [][]storage.Series, _ func(int64) error) error {
		for it := selected[0][0].Iterator(nil); it.Next() == chunkenc.ValFloat; {
			t, v := it.At()
			read = append(read, promql.FPoint{T: t, F: v})
		}
		return nil
	}
	_, err = p.Nodes[0].Points(p.t.Context(), "t", selections, query.Options{}, consume)
	require.NoError(p.t, err)
	require.Contains(p.t, allowed, read)
}

func TestAPairAnswersAsAHalfThatMissedNothingWouldAlone(t *testing.T) {
	settings := []struct {
		name      string
		version   release.Version
		resharded bool
		options   query.Options
	}{
		{name: "a graph"}, {name: "a rule", options: asRule}, {name: "resharded", resharded: true},
		{name: "during an upgrade", version: release.V11},
		{name: "resharded during an upgrade", version: release.V11, resharded: true},
	}
	for seed := range *pairSeeds * len(settings) {
		setting := settings[seed%len(settings)]
		t.Run(fmt.Sprint(setting.name, " ", seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(21, uint64(seed)))
			interval := []int64{1000, 15_000, 60_000, 300_000, 7_200_000}[r.IntN(5)]
			cluster := querytest.New(t, querytest.Config{Nodes: 1, Partitions: 16, Version: setting.version})
			p := pairedNode{Cluster: cluster, t: t}
			p.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 2 })
			if setting.resharded {
				p.Reshard("t", tenant.Span{From: epoch + 50*interval, ShardSize: 16})
			}
			witnesses := p.sendWitnesses(r, interval)
			// A selector that also meets this native histogram is left to Prometheus's engine.
			p.sendHistograms("wait", "other", "", float64(30*interval/1000))
			step := time.Duration(interval*7/10) * time.Millisecond
			q := question{start: time.UnixMilli(epoch + 20*interval), end: time.UnixMilli(epoch + 99*interval),
				step: step}
			checked := 0
			for _, expr := range slices.Concat(
				everyRangeFunction("n[%dms]"), everyRangeFunction(`{__name__=~"n|wait"}[%dms]`),
				[]string{"histogram_count(sum(rate(h[%dms])))", "histogram_count(increase(h[%dms]))",
					"resets(h[%dms])"},
			) {
				width := 2*interval + r.Int64N(interval*[]int64{2, 16}[r.IntN(2)])
				q.expr = fmt.Sprintf(expr, width)
				checked += p.requireAWholeHalfsAnswer(witnesses, q, width, setting.options)
				p.requireAWholeHalfsPoints(witnesses, epoch+20*interval+r.Int64N(79*interval), width)
			}
			require.Greater(t, checked, 2000)
		})
	}
}

// predict_linear is evaluated at each step, though its window stays where the @ has put it.
func TestTheEngineChoosesAHalfForTheWindowThatAnAtFixes(t *testing.T) {
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, risingCounter, scrapeTimes(15, 0, 300)...)
	p.send("n", "h", p.other, risingCounter, scrapeTimes(15, 4, 400)...)
	p.send("alone", "h", p.other, risingCounter, scrapeTimes(15, 4, 400)...)
	graph := func(metric string) map[string]uint64 {
		return p.graph(fmt.Sprintf("predict_linear(%s[1m] @ %d offset 10s, 60)", metric, afterEpoch(350)/1000), 0, 900,
			100)
	}
	require.Len(t, graph("n"), 10)
	require.Equal(t, graph("alone"), graph("n"))
}

func TestAPairsDeltasAreAddedUpOnce(t *testing.T) {
	p := newPairedNode(t)
	for half, times := range map[string][]float64{p.preferred: scrapeTimes(15, 0, 300),
		p.other: scrapeTimes(15, 244, 900)} {
		s := model.Series{Labels: model.FromStrings("__name__", "n", model.TemporalityLabel, model.Delta,
			model.HalfLabel, half)}
		for _, at := range times {
			s.Points = append(s.Points, model.Point{T: afterEpoch(at), V: 1})
		}
		p.Write("t", s)
	}
	for _, expr := range []string{"increase(n[5m])", "increase(n[5m] @ end())", "rate(n[5m] @ end()) * 300"} {
		require.InDelta(t, 20, p.only(expr, 440), 1e-9, expr)
		require.InDelta(t, 20, p.only("+sort("+expr+")", 440), 1e-9, "%s, by the engine", expr)
	}
}
