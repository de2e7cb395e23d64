package query_test

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/hosttags"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// taggedHosts is a tenant whose hosts announce tags, and a model that gives each point its tags by itself.
type taggedHosts struct {
	*querytest.Cluster
	series    promql.Matrix
	announced map[string]map[int64]labels.Labels
}

func newTaggedHosts(t testing.TB, nodes int) *taggedHosts {
	w := &taggedHosts{Cluster: querytest.New(t, querytest.Config{Nodes: nodes, Partitions: 8}), announced: map[string]map[int64]labels.Labels{}}
	w.AddTenant("t", func(s *tenant.Settings) { s.Partitions, s.RetentionDays = 4, 3650 })
	w.SetTagKeys("t", tenant.TagKeys{OfHosts: []string{"env", "role", "version"}, Repeated: []string{"role"}})
	return w
}

func (w *taggedHosts) announce(host string, at int64, tags ...string) {
	if w.announced[host] == nil {
		w.announced[host] = map[int64]labels.Labels{}
	}
	w.announced[host][at] = labels.FromStrings(tags...)
	info := []string{model.MetricName, model.HostInfoMetric, model.HostInfoLabel, host}
	w.announced[host][at].Range(func(l labels.Label) { info = append(info, model.HostTagPrefix+l.Name, l.Value) })
	w.Write("t", model.Series{Labels: model.FromStrings(info...), Points: []model.Point{{T: at, V: 1}}})
}

// send writes a point every 15 s for 20 minutes from epoch.
func (w *taggedHosts) send(r *rand.Rand, pairs ...string) {
	s, stored := promql.Series{Metric: labels.FromStrings(pairs...)}, model.Series{Labels: model.FromStrings(pairs...)}
	for at := epoch + r.Int64N(15)*1000; at < epoch+1_200_000; at += 15_000 {
		v := float64(1 + r.IntN(1000))
		s.Floats, stored.Points = append(s.Floats, promql.FPoint{T: at, F: v}), append(stored.Points, model.Point{T: at, V: v})
	}
	w.series = append(w.series, s)
	w.Write("t", stored)
}

// tagsAt are those of the latest announcement within reach, or else those of the next.
func (w *taggedHosts) tagsAt(host string, t int64) labels.Labels {
	times := slices.Sorted(maps.Keys(w.announced[host]))
	next, _ := slices.BinarySearch(times, t+1)
	if next > 0 && t-times[next-1] < hosttags.Reach {
		return w.announced[host][times[next-1]]
	}
	if next < len(times) && times[next]-t <= hosttags.Reach {
		return w.announced[host][times[next]]
	}
	return labels.EmptyLabels()
}

// withTags returns the series as they would be if their senders had added the tags of some keys, and ended what they renamed.
func (w *taggedHosts) withTags(keys []string) (all promql.Matrix) {
	for _, s := range w.series {
		versions, last := map[string]*promql.Series{}, ""
		for _, p := range s.Floats {
			b := labels.NewBuilder(s.Metric)
			for _, key := range keys {
				if !s.Metric.Has(key) {
					b.Set(key, w.tagsAt(s.Metric.Get("host"), p.T).Get(key))
				}
			}
			name := b.Labels().String()
			if versions[name] == nil {
				versions[name] = &promql.Series{Metric: b.Labels()}
			}
			if last != "" && last != name {
				versions[last].Floats = append(versions[last].Floats, promql.FPoint{T: p.T, F: math.Float64frombits(value.StaleNaN)})
			}
			versions[name].Floats, last = append(versions[name].Floats, p), name
		}
		for _, v := range versions {
			all = append(all, *v)
		}
	}
	slices.SortFunc(all, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	return all
}

func (w *taggedHosts) selected(keys []string, selector []*labels.Matcher) promql.Matrix {
	return slices.DeleteFunc(w.withTags(keys), func(s promql.Series) bool {
		return slices.ContainsFunc(selector, func(m *labels.Matcher) bool {
			values := append(strings.Split(s.Metric.Get(m.Name), ","), s.Metric.Get(m.Name))
			if m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp {
				return !slices.ContainsFunc(values, m.Matches)
			}
			return slices.ContainsFunc(values, func(v string) bool { return !m.Matches(v) })
		})
	})
}

func keysIn(text string) []string {
	return slices.DeleteFunc([]string{"env", "role", "version"}, func(key string) bool { return !strings.Contains(text, key) })
}

func drawTaggedHosts(t *testing.T, r *rand.Rand) *taggedHosts {
	w := newTaggedHosts(t, 3)
	if r.IntN(2) == 0 {
		w.Reshard("t", tenant.Span{From: epoch + r.Int64N(1200)*1000, ShardSize: 8})
	}
	pick := func(values ...string) string { return values[r.IntN(len(values))] }
	for h := range 8 {
		host := fmt.Sprint("h", h)
		for repeat := range r.Int64N(2) * 60 {
			w.announce(host, epoch-repeat*1_800_000+1, "env", "prod")
		}
		for range r.IntN(5) {
			at := epoch + r.Int64N(1200)*1000 + []int64{0, 0, 0, -hosttags.Reach, hosttags.Reach}[r.IntN(5)]
			w.announce(host, at, "env", pick("prod", "test"), "role", pick("db", "web", "db,web"), "version", pick("1", "2"))
		}
		w.send(r, "__name__", "a", "host", host)
		w.send(r, "__name__", "b", "host", host)
		w.send(r, "__name__", "a", "host", host, "program", "p", pick("env", "role"), pick("prod", "db", "cache,db"))
	}
	w.send(r, "__name__", "a", "env", "prod")
	w.SetTagKeys("t", tenant.TagKeys{OfHosts: []string{"env", "role", "version"}, Repeated: []string{"env", "role"}})
	w.Advance(epoch + r.Int64N(2400)*1000) // The nodes keep the announcements that are ten minutes older.
	return w
}

// The oracle is Prometheus's engine on series that were sent with their hosts' tags.
func TestAQueryReadsSeriesAsIfTheyHadBeenSentWithTheTagsThatItNames(t *testing.T) {
	for seed := range uint64(12) {
		r := rand.New(rand.NewPCG(seed, 104))
		w := drawTaggedHosts(t, r)
		for _, expr := range []string{
			`a`, `a{env="prod"}`, `a{env!="prod"}`, `a{env=""}`, `a{version!=""}`, `a{role="db"}`, `a{role!="db"}`, `a{role="db,web"}`,
			`a{role=~"w.b|cache", version="1"}`, `a{role!~"^d.$"}`, `{env="test", __name__=~"a|b"} > 500`, `sum by (env, role) (a)`,
			`sum by (version) (sum_over_time(a[3m]))`, `a{env="prod"} / b`, `b{version="2"} * on (host, env) group_left sum by (host, env) (a)`,
			`absent(b{env="test", version="1", host="h1"})`, `topk by (env) (1, b)`, `label_replace(b, "x", "$1", "version", "(.*)")`,
			`count_values by (env) ("v", round(a, 500))`, `max_over_time(sum by (env) (a)[4m:1m])`, `a{version="1"} offset 5m`,
			`timestamp(b{version="2"})`, `sum by (env) (mad_over_time(a[2m]))`, `sum by (env) (sort_by_label(a, "version"))`,
		} {
			oracle := querytest.Queryable(func(selector []*labels.Matcher) promql.Matrix { return w.selected(keysIn(expr), selector) })
			at := time.UnixMilli(epoch + r.Int64N(1300)*1000)
			for _, q := range []question{{expr: expr, start: at}, {expr: expr, start: time.UnixMilli(epoch), end: at, step: 7 * time.Second}} {
				got, _ := q.askCluster(t, w.Nodes[r.IntN(3)], "t")
				require.Empty(t, difference(q.askPrometheus(t.Context(), defaultEngine(), oracle), got), "seed %d: %v", seed, q)
			}
		}
	}
}

func TestListingsAndRemoteReadsKnowTheHostsTags(t *testing.T) {
	for seed := range uint64(6) {
		w := drawTaggedHosts(t, rand.New(rand.NewPCG(seed, 1184)))
		for _, text := range []string{`a{env="prod"}`, `b{role!="db", version=~".+"}`, `b{host=~"h[12]"}`} {
			selectors, err := query.ParseSelectors([]string{text})
			require.NoError(t, err)
			search, n := query.Search{Selectors: selectors, MinT: epoch, MaxT: epoch + 1_200_000}, w.Nodes[0]
			var want, listed, read []string
			for _, s := range w.selected(keysIn(text), selectors[0]) {
				want = append(want, s.Metric.String())
			}
			series, err := n.Series(t.Context(), "t", search, query.Options{})
			require.NoError(t, err)
			for _, ls := range series.Items {
				listed = append(listed, ls.String())
			}
			require.ElementsMatch(t, want, listed, "seed %d: %s", seed, text)

			_, err = n.Points(t.Context(), "t", []query.Selection{{Matchers: selectors[0], MinT: search.MinT, MaxT: search.MaxT}}, query.Options{},
				func(_ context.Context, selected [][]storage.Series, _ func(int64) error) error {
					for _, s := range selected[0] {
						read = append(read, s.Labels().String())
					}
					return nil
				})
			require.NoError(t, err)
			require.Subset(t, read, want, "seed %d: %s", seed, text)

			var versions, names []string
			for _, s := range w.selected(keysIn("env role version"), selectors[0]) {
				if s.Metric.Has("version") {
					versions = append(versions, s.Metric.Get("version"))
				}
				s.Metric.Range(func(l labels.Label) { names = append(names, l.Name) })
			}
			values, err := n.LabelValues(t.Context(), "t", "version", search, query.Options{})
			require.NoError(t, err)
			require.ElementsMatch(t, slices.Compact(slices.Sorted(slices.Values(versions))), values.Items, "seed %d: %s", seed, text)
			all, err := n.LabelNames(t.Context(), "t", search, query.Options{})
			require.NoError(t, err)
			require.ElementsMatch(t, slices.Compact(slices.Sorted(slices.Values(names))), all.Items, "seed %d: %s", seed, text)
		}
	}
}

func (w *taggedHosts) vector(t testing.TB, id, expr string, at int64, o query.Options) (*query.Answer, map[string]float64) {
	a, err := w.Nodes[0].Instant(t.Context(), id, expr, time.UnixMilli(at), o)
	require.NoError(t, err, expr)
	values := map[string]float64{}
	for _, s := range a.Value.(promql.Vector) {
		values[s.Metric.String()] = s.F
	}
	return a, values
}

func (w *taggedHosts) point(at int64, v float64, pairs ...string) {
	w.Write("t", model.Series{Labels: model.FromStrings(pairs...), Points: []model.Point{{T: at, V: v}}})
}

func TestTwoSeriesThatDifferOnlyInTheirHostsTagStayApart(t *testing.T) {
	w := newTaggedHosts(t, 3)
	w.announce("h", epoch, "env", "prod")
	w.point(epoch, 900, "__name__", "queue", "host", "h", "env", "prod")
	w.point(epoch, 1, "__name__", "queue", "host", "h")
	for expr, want := range map[string]map[string]float64{
		`sum by (env) (queue)`:       {`{env="prod"}`: 901},
		`sum by (env) (sort(queue))`: {`{env="prod"}`: 901},
		`queue{env="prod"} * 1`:      {`{env="prod", host="h"}`: 900, `{__host_tags__="env", env="prod", host="h"}`: 1},
	} {
		_, got := w.vector(t, "t", expr, epoch, query.Options{})
		require.Equal(t, want, got, expr)
	}
}

func TestHistogramsAndSeveralTenantsGetTheirHostsTags(t *testing.T) {
	w := newTaggedHosts(t, 3)
	w.AddTenant("u", func(*tenant.Settings) {})
	w.announce("h", epoch, "version", "1")
	w.announce("h", epoch+10_000, "version", "2")
	s := model.Series{Labels: model.FromStrings("__name__", "latency", "host", "h")}
	for i := range 2 {
		h := &histogram.FloatHistogram{Count: float64(3 + i), ZeroCount: float64(3 + i)}
		s.Histograms = append(s.Histograms, model.Histogram{T: epoch + int64(i)*15_000, Data: model.AppendHistogram(nil, h)})
	}
	w.Write("t", s)
	for at, want := range map[int64]map[string]float64{epoch + 14_000: {`{version="1"}`: 3}, epoch + 15_000: {`{version="2"}`: 4}} {
		for _, id := range []string{"t", "t|u"} {
			_, got := w.vector(t, id, "histogram_count(sum by (version) (latency))", at, query.Options{})
			require.Equal(t, want, got, id)
		}
	}
}

func TestAHostsTagsWidenNoFilter(t *testing.T) {
	w := newTaggedHosts(t, 3)
	w.announce("inherits", epoch, "env", "prod")
	w.point(epoch, 1, "__name__", "m", "host", "inherits")
	w.point(epoch, 2, "__name__", "m", "host", "own", "env", "prod")
	w.point(epoch, 4, "__name__", "m", "host", "none")
	for selector, want := range map[string]float64{`{env="prod"}`: 2, `{env!="prod"}`: 4, `{job!="x"}`: 7} {
		selectors, err := query.ParseSelectors([]string{selector})
		require.NoError(t, err)
		filter, err := query.Filter{}.And(selectors)
		require.NoError(t, err)
		a, got := w.vector(t, "t", `sum({__name__=~".+"})`, epoch, query.Options{Filter: filter})
		require.Equal(t, map[string]float64{"{}": want}, got, selector)
		require.Equal(t, want != 7, strings.Contains(a.Notice, `"env"`), selector)
	}
}

// An early pass compares the labels of lagging series with the rule's matchers and with its outputs.
func TestALaggingSeriesHasTheTagsThatItsRuleNames(t *testing.T) {
	w := newTaggedHosts(t, 3)
	const held, limit = epoch + 600_000, epoch + 700_000
	for host, until := range map[string]int64{"late": held, "whole": limit, "other": held} {
		w.announce(host, epoch, "env", map[bool]string{false: "prod", true: "test"}[host == "other"])
		for at := int64(held - 100_000); at <= until; at += 10_000 {
			w.point(at, 1, "__name__", "m", "host", host)
		}
	}
	outlook := watermark.Outlook{Tenant: held, Unseen: held, Limit: limit, Troubles: []watermark.Trouble{{Span: watermark.Span{From: held + 1, To: limit}}}}
	for beyond, want := range map[int64]float64{0: 2, limit - 1: 1} {
		a, got := w.vector(t, "t", `count(m{env="prod"})`, limit, query.Options{Outlook: &outlook, Background: true, CompleteBeyond: beyond})
		require.Equal(t, map[string]float64{"{}": want}, got)
		require.Len(t, a.Lagging, 1)
		require.Equal(t, `{__name__="m", env="prod", host="late"}`, a.Lagging[0].Labels.String())
	}
	var batch []query.Request
	for _, expr := range []string{`count(m{env="prod"})`, `count(m)`} {
		p, err := query.Prepare(expr)
		require.NoError(t, err)
		batch = append(batch, query.Request{Expr: p, Start: time.UnixMilli(limit), End: time.UnixMilli(limit)})
	}
	answers := w.Nodes[0].EvaluateBatch(t.Context(), "t", batch, query.Options{Background: true})
	require.Nil(t, answers[0], "a batch knows no tags")
	require.NotNil(t, answers[1])
}

func TestKeptAnnouncementsGiveWayToBackfillsAndDeletions(t *testing.T) {
	w, now := newTaggedHosts(t, 1), int64(epoch)
	w.Advance(now - 1000)
	w.announce("h", epoch-7_200_000, "env", "prod")
	w.point(epoch, 1, "__name__", "m", "host", "h")
	ask := func(want string) (announcementsRead int) {
		now += 2000
		w.Advance(now)
		a, got := w.vector(t, "t", "sum by (env) (m)", epoch, query.Options{})
		require.Equal(t, map[string]float64{want: 1}, got)
		return int(a.Stats.Calls[0].Points)
	}
	require.Equal(t, 1, ask(`{env="prod"}`))
	require.Zero(t, ask(`{env="prod"}`), "the announcement has been read again")
	w.announce("h", epoch-3_600_000, "env", "restored")
	ask(`{env="restored"}`)
	ask(`{env="restored"}`)
	w.announce("h", epoch, "env", "live")
	ask(`{env="live"}`)
	selectors, err := query.ParseSelectors([]string{model.HostInfoMetric})
	require.NoError(t, err)
	w.Delete(shard.Deletion{Tenant: "t", Selectors: selectors, MinT: math.MinInt64, MaxT: math.MaxInt64})
	ask(`{}`)
}

func BenchmarkHostTags(b *testing.B) {
	const hosts = 2000
	w, r := newTaggedHosts(b, 3), rand.New(rand.NewPCG(1, 1))
	for at := int64(epoch - hosttags.Reach); at <= epoch; at += 1_800_000 {
		// Each series is idle, and so is forgotten, before its next point.
		w.Advance(at)
		w.Forget(at - 1_200_000)
		w.Snapshot()
		for h := range hosts {
			w.announce(fmt.Sprint("h", h), at, "env", fmt.Sprint("e", h%4))
		}
	}
	for h := range hosts {
		host, env := fmt.Sprint("h", h), fmt.Sprint("e", h%4)
		w.send(r, "__name__", "joined", "host", host)
		w.send(r, "__name__", "stored", "host", host, "stage", env)
	}
	w.Advance(epoch + 600_000)
	for _, expr := range []string{"sum by (stage) (stored)", "sum by (env) (joined)"} {
		b.Run(expr, func(b *testing.B) {
			for b.Loop() {
				w.vector(b, "t", expr, epoch+600_000, query.Options{})
			}
		})
	}
}
