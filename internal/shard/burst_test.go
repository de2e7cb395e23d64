package shard

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs"
)

type stopwatch []time.Duration

func (s *stopwatch) time(f func()) {
	began := time.Now()
	f()
	*s = append(*s, time.Since(began))
}

func (s stopwatch) report(b *testing.B, name string) {
	slices.Sort(s)
	b.ReportMetric(float64(s[len(s)*99/100].Microseconds()), name+"-p99-µs")
	b.ReportMetric(float64(s[len(s)-1].Microseconds()), name+"-max-µs")
}

// BenchmarkBurst gives one node its half of three million new series in four partitions,
// while their tenant searches them all, and then forgets them. It times whatever would
// hold up a neighbour: each entry of those partitions' logs, and the neighbour's reads.
func BenchmarkBurst(b *testing.B) {
	const partitions, total, perEntry = 4, 1_500_000, 250
	for b.Loop() {
		store := New(Config{})
		var shards []*Shard
		noisy, quiet := everything("noisy"), everything("quiet", "id", "7")
		noisy.Matchers = append(noisy.Matchers, labels.MustNewMatcher(labels.MatchRegexp, "request", ".*77"))
		for p := range model.Partition(partitions) {
			shards = append(shards, openShard(b, store, p, unsynced{vfs.OS(b.TempDir())}, nil))
			write(shards[p], "quiet", "up", 0, 10_000, start+2*hour)
		}
		empty := residentBytes()
		var entries, captures, reads stopwatch
		var stop atomic.Bool
		var readers sync.WaitGroup
		readers.Go(func() {
			for ; !stop.Load(); time.Sleep(100 * time.Microsecond) {
				reads.time(func() { _, _ = query(b, store, quiet) })
			}
		})
		readers.Go(func() {
			for ; !stop.Load(); time.Sleep(time.Millisecond) {
				if set, err := store.Select(b.Context(), noisy, bounded); err == nil {
					set.Close()
				}
			}
		})
		snapshotAll := func() {
			for _, sh := range shards {
				var write func() ([]byte, []string, error)
				captures.time(func() { write = sh.Capture() })
				_, _, err := write()
				require.NoError(b, err)
			}
		}

		batch := make([]model.Series, perEntry)
		for n := range total / perEntry {
			for i := range batch {
				batch[i] = point("noisy", start, 1, "__name__", "requests", "request", strconv.Itoa(n*perEntry+i), "host", fmt.Sprint("host-", i), "job", "api")
			}
			entries.time(func() { shards[n%partitions].Append("noisy", Origin{At: start}, batch) })
		}
		snapshotAll()
		b.ReportMetric((residentBytes()-empty)/(1<<20), "full-MiB")
		for _, sh := range shards {
			captures.time(func() { sh.Forget(start + hour) })
		}
		snapshotAll()
		stop.Store(true)
		readers.Wait()
		b.ReportMetric((residentBytes()-empty)/(1<<20), "idle-MiB")
		entries.report(b, "append")
		captures.report(b, "capture")
		reads.report(b, "read")
	}
}
