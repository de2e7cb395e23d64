package shard

import (
	"fmt"
	"testing"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// BenchmarkAdmission times what a leader asks of its shard for a batch in health, with far more series than the
// processor's caches hold. Remote write takes the first two steps, and OTLP and line protocol all three.
func BenchmarkAdmission(b *testing.B) {
	const senders, perSender = 20_000, 50
	sh := openShard(b, New(Config{}), 0, vfstest.NewMemory(), nil)
	batches := make([][]model.Series, senders)
	for i := range batches {
		for n := range perSender {
			batches[i] = append(batches[i], point("t", start, 1, "__name__", fmt.Sprint("m", n), "host", fmt.Sprint(i)))
		}
		sh.Append("t", Origin{At: start}, batches[i])
	}
	writers := make([]uint32, perSender)
	for i := range writers {
		writers[i] = 7
	}
	for steps, name := range []string{"identify", "and-old-points", "and-writers"} {
		b.Run(name, func(b *testing.B) {
			var serials []uint64
			for i := 0; b.Loop(); i++ {
				batch := batches[i*7919%senders]
				serials, _ = sh.Identify("t", batch, serials[:0])
				if steps > 0 {
					sh.OldPoints("t", batch, serials, start)
				}
				if steps > 1 {
					sh.SwapWriters("t", serials, writers, func(WriterChange) uint32 { return 7 })
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*perSender), "ns/series")
		})
	}
}
