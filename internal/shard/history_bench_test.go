package shard

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/downsample"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/lab/fleet"
)

var benchBucket = flag.Bool("bucket", false, "whether BenchmarkHistory keeps its blocks in a bucket, which is 30 ms away when it is queried")

// BenchmarkHistory lives through -days of scrapes of -hosts on a fast clock, with a snapshot
// every five minutes, and then measures what has become of them. It has two shards.
func BenchmarkHistory(b *testing.B) {
	root := &vfs.Counted{FS: unsynced{vfs.OS(b.TempDir())}}
	remote := &buckettest.Faulty{Bucket: bucket.InFolder(unsynced{vfs.OS(b.TempDir())})}
	cfg := Config{Retention: func(string) time.Duration { return *churnKeep }}
	if *benchBucket {
		cfg.Blocks, _ = newBlockStore(b, root, remote)
	}
	n := newNode(b, cfg, fleet.New(fleet.Config{Seed: 1, Tenants: 1, Hosts: *churnHosts}), 4, root)
	for day := 1; day <= *churnDays; day++ {
		n.run(24 * time.Hour)
		n.eachShard(func(_ int, sh *nodeShard) { collectNow(b, sh.Shard) })
		if day&(day-1) == 0 || day == *churnDays {
			st := n.store.Stats()
			b.Logf("day %3d: %d series, %d blocks of %d kB, %d kB on the disk, %d open files, %d kB of memory, %d bytes of state",
				day, st.Series, st.Blocks, st.BlockBytes>>10, (st.PointBytes+st.LabelBytes+st.LocalBlockBytes)>>10, root.OpenFiles(),
				(st.SeriesTableBytes+st.HeadBytes+st.IndexBytes)>>10, len(n.shards[0].state))
		}
	}
	b.Run("size", func(b *testing.B) {
		st := n.store.Stats()
		kept := float64(st.BlockBytes + st.PointBytes + st.LabelBytes)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(kept/float64(st.DiskPoints), "kept-B/point")
		for _, kind := range []string{"chunks", "index", "labels", "block"} {
			b.ReportMetric(testutil.ToFloat64(n.store.metrics.writtenBytes.WithLabelValues(kind))/kept, kind+"-written/kept")
		}
		b.ReportMetric(float64(remote.Puts.Load())/float64(2**churnDays), "puts/partition-day")
	})
	b.Run("away-1h", n.benchmarkAbsence)
	remote.Set(buckettest.Fault{Delay: 30 * time.Millisecond})
	for _, span := range []time.Duration{time.Hour, 24 * time.Hour, time.Duration(*churnDays) * 24 * time.Hour} {
		sel := n.selection(n.fleet.Tenants[0], span, "__name__", "http_requests_total")
		b.Run("cold-"+span.String(), func(b *testing.B) { n.benchmarkScan(b, sel, true) })
		b.Run("warm-"+span.String(), func(b *testing.B) { n.benchmarkScan(b, sel, false) })
		sel.Downsampled = downsample.Resets
		b.Run("cold-downsampled-"+span.String(), func(b *testing.B) { n.benchmarkScan(b, sel, true) })
		b.Run("warm-downsampled-"+span.String(), func(b *testing.B) { n.benchmarkScan(b, sel, false) })
	}
	b.Run("restart", n.benchmarkRestart)
}

func collectNow(t testing.TB, sh *Shard) {
	garbage, err := sh.Garbage(t.Context())
	require.NoError(t, err)
	for _, name := range garbage {
		require.NoError(t, sh.DeleteGarbage(t.Context(), name))
	}
}

// benchmarkAbsence compares what a replica that was away for an hour would be sent with the
// chunk files that it would have written meanwhile. It keeps only the blocks that it had.
func (n *node) benchmarkAbsence(b *testing.B) {
	sh := n.shards[0]
	written := func() float64 {
		return testutil.ToFloat64(n.store.metrics.writtenBytes.WithLabelValues("chunks")) / 2
	}
	var ratios []float64
	for range 24 {
		n.run(5 * time.Minute)
		before, had := written(), sh.served.Blocks
		n.run(time.Hour)
		moved := int64(len(sh.state))
		for _, f := range sh.files.all() {
			moved += f.Size()
		}
		for _, sealed := range sh.served.blocks {
			if sealed.bytes.IsLocal() && !containsBlock(had, sealed.Name) {
				moved += sealed.Size
			}
		}
		ratios = append(ratios, float64(moved)/(written()-before))
	}
	slices.Sort(ratios)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(ratios[len(ratios)/2], "median-moved/missed")
	b.ReportMetric(ratios[len(ratios)-2], "second-most")
	b.ReportMetric(ratios[len(ratios)-1], "most")
}

// benchmarkScan reads a selection on all cores, as a query does.
func (n *node) benchmarkScan(b *testing.B, sel Selection, cold bool) {
	var series int
	var points atomic.Int64
	began := cpuTime()
	for b.Loop() {
		if cold {
			n.eachShard(func(_ int, sh *nodeShard) {
				for _, sealed := range sh.served.blocks {
					sealed.bytes.DropPieces()
					sealed.footer.Store(nil)
				}
			})
		}
		set, err := n.store.Select(b.Context(), sel, bounded)
		require.NoError(b, err)
		series = set.Len()
		points.Store(0)
		const run = 16
		inParallel(int(math.Ceil(float64(series)/run)), func(i int) {
			var samples Samples
			for j := i * run; j < min(series, (i+1)*run); j++ {
				if err := set.Read(b.Context(), j, &samples); err != nil {
					b.Error(err)
				}
				points.Add(int64(len(samples.T)))
			}
		})
		set.Close()
	}
	b.ReportMetric((cpuTime()-began)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(series), "series")
	b.ReportMetric(float64(points.Load()), "points")
}

func containsBlock(list []*block.Meta, name string) bool {
	return slices.ContainsFunc(list, func(m *block.Meta) bool { return m.Name == name })
}

// BenchmarkSealManySeries seals one partition of a very large tenant.
func BenchmarkSealManySeries(b *testing.B) {
	const hosts, seriesPerHost = 20_000, 30
	blocks, dir := newBlockStore(b, unsynced{vfs.OS(b.TempDir())}, nil)
	sh := openShard(b, New(Config{Blocks: blocks}), 0, dir, nil)
	now := int64(start)
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		now += 15_000
		for h := range hosts {
			host := fmt.Sprintf("checkout-%d-%d", h/20, h)
			var batch []model.Series
			for i := range seriesPerHost {
				batch = append(batch, point("a", now, 1, "__name__", fmt.Sprint("node_network_receive_bytes_total", i/3), "device", fmt.Sprint("eth", i%3),
					"host", host, "instance", host+":9100", "job", "agent", "region", "us-east-1", "service", fmt.Sprint("checkout-", h/20), "zone", "us-east-1a"))
			}
			sh.Append("a", Origin{}, batch)
		}
		period, _ := sh.CutDue(now)
		sh.Cut(period)
		b.StartTimer()
		settleBlocks(b, sh, now)
	}
}
