package shard

import (
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/lab/fleet"
)

// BenchmarkSweep sweeps a node's shards every 3 s between real scrapes, so that the caches are as cold as in service.
func BenchmarkSweep(b *testing.B) {
	n := newNode(b, Config{}, fleet.New(fleet.StandIn(*benchScale)), int(512**benchScale), unsynced{vfs.OS(b.TempDir())})
	n.create()
	var sweeps []*Sweep
	series := 0
	for _, sh := range n.shards {
		if sh != nil {
			sweeps, series = append(sweeps, sh.NewSweep(func(string) int64 { return 15_000 })), series+sh.table.Len()
		}
	}
	var running int
	sweepAll := func() (spent float64) {
		for range 5 {
			n.run(3 * time.Second)
			began := cpuTime()
			running = 0
			for _, s := range sweeps {
				for _, c := range s.Run(n.now.Load()) {
					running += c.Running
				}
			}
			spent += cpuTime() - began
		}
		return spent
	}
	for range 3 {
		sweepAll()
	}
	var spent float64
	for b.Loop() {
		spent += sweepAll()
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(spent/float64(5*b.N*series), "cpu-ns/series")
	b.ReportMetric(float64(running), "running")
}
