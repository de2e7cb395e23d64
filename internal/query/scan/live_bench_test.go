package scan

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs"
)

const (
	liveStart, liveInterval, liveScrapes = 1_800_000_000_000, 15_000, 270
	liveEnd                              = liveStart + liveScrapes*liveInterval
	livePods, liveNamespaces             = 1800, 24
)

// liveSeries returns a pod's series of some metrics. Each metric has three.
func liveSeries(pod int, half string, metrics ...string) (all []model.Series) {
	for i := range 3 * len(metrics) {
		l := model.FromStrings(
			"__name__", metrics[i/3], "cluster", "production-eu-west-1", "container", fmt.Sprint("container-", i%3),
			"id", fmt.Sprintf("/kubepods/burstable/pod%032x/%064x", pod, 3*pod+i%3), "image", fmt.Sprintf("images.example/service-%d@%064x", pod/9, pod/9),
			"instance", fmt.Sprint("10.0.0.", pod%60), "job", "kubelet", "namespace", fmt.Sprint("team-", pod%liveNamespaces),
			"node", fmt.Sprint("node-", pod%60), "pod", fmt.Sprintf("service-%d-%08x", pod/9, pod),
		)
		if half != "" {
			l = model.AppendLabel(l, model.HalfLabel, half)
		}
		all = append(all, model.Series{ID: model.NewHasher(0, "t").ID(l), Labels: l, Points: []model.Point{{V: 1e7}}})
	}
	return all
}

// liveNode has been scraped for over an hour, with a snapshot every five minutes. So its points lie in short chunks, as
// those of a running node do, and as those of one that has been loaded in a hurry do not.
func liveNode(b *testing.B) *Server {
	store, random := shard.New(shard.Config{KeptBytes: 64 << 20}), rand.New(rand.NewPCG(1, 1))
	sh, err := store.Open(0, vfs.OS(b.TempDir()), nil)
	require.NoError(b, err)
	b.Cleanup(sh.Close)
	var pods [livePods][6][]model.Series
	for pod := range pods {
		pods[pod] = [...][]model.Series{
			liveSeries(pod, "", "uneven", "throttled", "periods", "memory"), liveSeries(pod, "a", "uneven_pair"), liveSeries(pod, "b", "uneven_pair"),
			liveSeries(pod, "", "even", "errors"), liveSeries(pod, "a", "even_pair"), liveSeries(pod, "b", "even_pair"),
		}
	}
	// Each of two servers has met its targets in an order of its own, as after a start.
	var mixed [2 * livePods][]model.Series
	for i, n := range random.Perm(len(mixed)) {
		mixed[i] = liveSeries(n/2, "ab"[n%2:][:1], "mixed_pair")
	}
	for scrape := range int64(liveScrapes) {
		now := liveStart + scrape*liveInterval
		for n, batch := range mixed {
			for _, s := range batch {
				s.Points[0] = model.Point{T: now + int64(n*7)%liveInterval, V: s.Points[0].V + float64(random.IntN(300))}
			}
			sh.Append("t", shard.Origin{At: now}, batch)
		}
		for pod, targets := range pods {
			stamp := now + random.Int64N(10_000)
			for n, batch := range targets {
				if n >= 3 {
					stamp = now + int64(pod*7+n*3000)%liveInterval + random.Int64N(20)/19*random.Int64N(20)
				}
				for _, s := range batch {
					s.Points[0] = model.Point{T: stamp, V: s.Points[0].V + float64(random.IntN(300))}
				}
				sh.Append("t", shard.Origin{At: now}, batch)
			}
		}
		if scrape%20 == 19 {
			_, _, err := sh.Capture()()
			require.NoError(b, err)
		}
	}
	return serverOf(store, 1)
}

func serverOf(store *shard.Store, cores int) *Server {
	only := &replica{}
	return NewServer(Config{
		Clock: clock.System(), Logger: slog.Default(), Store: store, Scheduler: scheduler.New(clock.System(), scheduler.Idle(cores), nil),
		Memory:  budget.New(clock.System(), 4<<30, func() int64 { return 4 << 30 }).Queries,
		Tenant:  func(context.Context, string) *tenant.Tenant { return &tenant.Tenant{} },
		Replica: func(model.Partition) (Replica, bool) { return only, true },
	})
}

func sumOfRates(metric string, steps int, by []string, more ...*labels.Matcher) Task {
	t := Task{Kind: Pipeline, Matchers: append(more, labels.MustNewMatcher(labels.MatchEqual, "__name__", metric))}
	t.Pipeline = &pipeline.Pipeline{
		Grid:   kernel.Grid{Start: liveEnd - int64(steps-1)*liveInterval, Step: liveInterval, Count: steps},
		Window: kernel.Window{Func: "rate", Range: 300_000}, Aggregation: kernel.Aggregation{Op: "sum", Grouping: kernel.Grouping{Labels: by}},
	}
	t.MinT, t.MaxT = t.Pipeline.Span(t.Pipeline.Grid)
	return t
}

// BenchmarkLiveNode times a node's part of panels and of rules, on one core. A rule selects 450 series.
func BenchmarkLiveNode(b *testing.B) {
	node := liveNode(b)
	run := func(name string, tasks func(namespace *labels.Matcher) []Task) {
		var requests [liveNamespaces][]byte
		for n := range requests {
			namespace := labels.MustNewMatcher(labels.MatchEqual, "namespace", fmt.Sprint("team-", n))
			requests[n] = must((&Request{Tenant: "t", Sources: []Source{{}}, Tasks: tasks(namespace)}).Encode())
		}
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			var series int64
			for n := 0; b.Loop(); n++ {
				reply, err := DecodeReply(must(node.Serve(b.Context(), 0, requests[n%liveNamespaces])))
				require.NoError(b, err)
				require.NoError(b, reply.Err)
				series += reply.Work.Series
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(series), "ns/series")
		})
	}
	named := labels.MustNewMatcher(labels.MatchNotEqual, "container", "")
	for _, metric := range []string{"even", "uneven", "even_pair", "uneven_pair", "mixed_pair"} {
		run("panel/"+metric, func(*labels.Matcher) []Task { return []Task{sumOfRates(metric, 241, []string{"namespace"})} })
		run("refresh/"+metric, func(*labels.Matcher) []Task { return []Task{sumOfRates(metric, 7, []string{"namespace"})} })
	}
	run("refresh/gauge", func(*labels.Matcher) []Task {
		t := sumOfRates("memory", 7, []string{"namespace"})
		t.Pipeline.Window.Func = kernel.Latest
		return []Task{t}
	})
	for _, metrics := range [][2]string{{"throttled", "periods"}, {"uneven_pair", "even_pair"}} {
		run("rule/"+metrics[0], func(namespace *labels.Matcher) []Task {
			by := []string{"container", "namespace", "pod"}
			return []Task{sumOfRates(metrics[0], 1, by, namespace, named), sumOfRates(metrics[1], 1, by, namespace, named)}
		})
	}
}
