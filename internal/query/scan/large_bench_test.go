package scan

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/vfs"
)

// largeShard has a million series of 50 metrics in one partition. Their last eight points are in the head.
func largeShard(b *testing.B) (*shard.Store, *shard.Shard, [][]model.Series) {
	const hosts, metrics, scrapes = 20_000, 50, 48
	store, random := shard.New(shard.Config{KeptBytes: 256 << 20}), rand.New(rand.NewPCG(1, 1))
	sh, err := store.Open(0, vfs.OS(b.TempDir()), nil)
	require.NoError(b, err)
	b.Cleanup(sh.Close)
	batches, hasher := make([][]model.Series, hosts), model.NewHasher(0, "t")
	for host := range batches {
		for metric := range metrics {
			l := model.FromStrings("__name__", fmt.Sprint("metric_", metric), "host", fmt.Sprint("host-", host), "region", fmt.Sprint("region-", host%5))
			batches[host] = append(batches[host], model.Series{ID: hasher.ID(l), Labels: l, Points: []model.Point{{V: 1e7}}})
		}
	}
	for scrape := range int64(scrapes) {
		now := liveEnd - (scrapes-scrape)*liveInterval
		for host, batch := range batches {
			stamp := now + int64(host*7)%liveInterval + random.Int64N(20)
			for _, s := range batch {
				s.Points[0] = model.Point{T: stamp, V: s.Points[0].V + float64(random.IntN(300))}
			}
			sh.Append("t", shard.Origin{At: now}, batch)
		}
		if scrape%20 == 19 {
			_, _, err := sh.Capture()()
			require.NoError(b, err)
		}
	}
	return store, sh, batches
}

// keepWriting appends a thousand scrapes a second, in flushes, to series that no query selects.
func keepWriting(ctx context.Context, sh *shard.Shard, batches [][]model.Series) {
	const scrapesPerFlush = 20
	for n := 0; ctx.Err() == nil; n++ {
		if n%scrapesPerFlush == 0 {
			time.Sleep(scrapesPerFlush * time.Millisecond)
		}
		batch := batches[n%1000]
		for _, s := range batch {
			s.Points[0].T += liveInterval
		}
		sh.Append("other", shard.Origin{At: liveEnd}, batch)
	}
}

// BenchmarkLargeScan times the newest steps of a million series in one partition, on all cores and beside a writer.
func BenchmarkLargeScan(b *testing.B) {
	store, sh, batches := largeShard(b)
	node := serverOf(store, runtime.GOMAXPROCS(0))
	ctx, stop := context.WithCancel(b.Context())
	var writer sync.WaitGroup
	writer.Go(func() { keepWriting(ctx, sh, batches) })
	defer writer.Wait()
	defer stop()
	for _, c := range []struct{ name, function string }{{"head", kernel.Latest}, {"files", "rate"}} {
		t := sumOfRates("", 7, []string{"region"})
		t.Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "region", "")}
		t.Pipeline.Window.Func = c.function
		request := must((&Request{Tenant: "t", Sources: []Source{{}}, Tasks: []Task{t}}).Encode())
		ask := func(b *testing.B) {
			reply, err := DecodeReply(must(node.Serve(b.Context(), 0, request)))
			require.NoError(b, err)
			require.NoError(b, reply.Err)
			require.EqualValues(b, 1_000_000, reply.Work.Series)
		}
		ask(b)
		ask(b) // The second has the selection kept.
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				ask(b)
			}
		})
	}
}
