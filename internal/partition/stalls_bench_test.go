package partition

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/metadata/metadatapb"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/vfs"
)

func addSeries(s *solo, tenant string, count int, at int64) {
	hasher := model.NewHasher(1, tenant)
	for i := range count {
		l := model.FromStrings("__name__", fmt.Sprint("m", i%30), "host", fmt.Sprint(i/30))
		s.shard.Append(tenant, shard.Origin{At: at}, []model.Series{{ID: hasher.ID(l), Labels: l, Points: []model.Point{{T: at}}}})
	}
}

// crowded returns a partition as full as one of Harborlight's: 60 tenants with 300,000 series, 60,000 descriptions, and 200
// recording rules of 100 series each.
func crowded(b *testing.B, at int64) *solo {
	s, err := open(b, vfs.OS(b.TempDir()), multiraft.Snapshot{})
	require.NoError(b, err)
	for n := range 60 {
		entry := &metadatapb.Entry{Tenant: fmt.Append(nil, "team", n)}
		for i := range 1000 {
			entry.Descriptions = append(entry.Descriptions, &metadatapb.Description{Type: 1, Metric: fmt.Append(nil, "m", i), Help: make([]byte, 60)})
		}
		require.NoError(b, s.metadata.Apply(codec.AppendProto(nil, entry)))
		addSeries(s, string(entry.Tenant), 5000, at)
	}
	var outputs []model.Labels
	for i := range 100 {
		outputs = append(outputs, model.FromStrings("__name__", "recorded", "service", fmt.Sprint(i)))
	}
	for id := uint64(1); id <= 200; id++ {
		require.Equal(b, []bool{true, true}, s.rules.Apply(rulestate.Entry(
			rulestate.Define{Group: id, Tenant: "team0", Catalog: id, Revision: id, Next: 100, Rules: []rulestate.RuleKey{1}},
			rulestate.Advance{Group: id, Revision: id, Window: 100, Next: 130, Changes: []rulestate.Change{{Rule: 1, Appeared: outputs}}})))
	}
	return s
}

// BenchmarkStalls gives how long a snapshot holds up the log, and the longest that a reader waits for the shard's lock while a
// burst's series are forgotten and evicted.
func BenchmarkStalls(b *testing.B) {
	const now = 1_800_000_000_000
	s := crowded(b, now)
	var capturing, waiting time.Duration
	for b.Loop() {
		began := time.Now()
		write := s.Capture()
		capturing += time.Since(began)
		_, err := write()
		require.NoError(b, err)

		addSeries(s, "burst", 400_000, now-time.Hour.Milliseconds())
		var done atomic.Bool
		var reader sync.WaitGroup
		reader.Go(func() {
			var longest time.Duration
			for ; !done.Load(); time.Sleep(50 * time.Microsecond) {
				began := time.Now()
				s.shard.Active("team0")
				longest = max(longest, time.Since(began))
			}
			waiting += longest
		})
		s.shard.Forget(now)
		_, err = s.Capture()()
		done.Store(true)
		reader.Wait()
		require.NoError(b, err)
		require.Equal(b, 300_000, s.shard.SeriesInMemory())
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(capturing.Seconds()*1000/float64(b.N), "capture-ms")
	b.ReportMetric(waiting.Seconds()*1000/float64(b.N), "longest-wait-ms")
}
