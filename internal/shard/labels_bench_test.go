package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs"
)

// BenchmarkLabelsOfDeadSeries lists labels in a tenant with 10,000 live series, and a million that each lived for a
// while in the last 30 days. First those have just been backfilled, and are all in memory. Then they are only in blocks.
func BenchmarkLabelsOfDeadSeries(b *testing.B) {
	const partitions, metrics, livePods, deadPods = 8, 20, 500, 50_000
	month := 30 * 24 * time.Hour.Milliseconds()
	now := start
	root := unsynced{vfs.OS(b.TempDir())}
	blocks, _ := newBlockStore(b, root, nil)
	s := New(Config{Blocks: blocks})
	sel := Selection{Tenant: "a"}
	var shards []*Shard
	for p := range model.Partition(partitions) {
		require.NoError(b, root.MkdirAll(fmt.Sprint(p)))
		shards = append(shards, openShard(b, s, p, vfs.Sub(root, fmt.Sprint(p)), nil))
		sel.Partitions = append(sel.Partitions, p)
	}
	write := func(pod int, at int64, generation string) {
		for m := range metrics {
			one := point("a", at, 1, "__name__", fmt.Sprint(generation, "_metric_", m), "job", fmt.Sprint("job-", pod%40),
				"pod", fmt.Sprint(generation, "-pod-", pod), "region", fmt.Sprint("region-", pod%5), "zone", fmt.Sprint("zone-", pod%15))
			shards[one.ID.Hi%partitions].Append("a", Origin{At: now}, []model.Series{one})
		}
	}
	writeLive := func() {
		for pod := range livePods {
			write(pod, now, "live")
		}
	}
	list := func(state string) {
		for _, span := range []time.Duration{time.Hour, 30 * 24 * time.Hour} {
			sel.MinT, sel.MaxT = now-span.Milliseconds(), now
			for _, name := range []string{"", "__name__", "pod"} {
				b.Run(fmt.Sprintf("%s/%v/label=%s", state, span, name), func(b *testing.B) {
					var found []string
					var err error
					for b.Loop() {
						if name == "" {
							found, err = s.LabelNames(b.Context(), sel, bounded)
						} else {
							found, err = s.LabelValues(b.Context(), sel, bounded, name)
						}
						require.NoError(b, err)
					}
					b.ReportMetric(float64(len(found)), "found")
				})
			}
		}
	}
	writeLive()
	for pod := range deadPods {
		write(pod, now-month+int64(pod)*(month-2*time.Hour.Milliseconds())/deadPods, "dead")
	}
	list("memory")

	now += 4 * time.Hour.Milliseconds()
	writeLive()
	var blockBytes int64
	for _, sh := range shards {
		sh.Forget(now)
		for period := range uint64(2) {
			sh.Cut(period + 1)
			settleBlocks(b, sh, now)
			snapshotNow(b, sh)
		}
		blockBytes += sh.Usage()["a"].Bytes
	}
	require.Equal(b, livePods*metrics, s.Stats().Series)
	b.Logf("%d blocks, %d bytes", s.Stats().Blocks, blockBytes)
	list("blocks")
}
