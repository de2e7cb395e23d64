package multiraft

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/tidemark/internal/multiraft/core"
)

type metrics struct {
	events  *prometheus.CounterVec
	flushed prometheus.Histogram
	writes  prometheus.Histogram
	stats   atomic.Pointer[core.Stats]
	all     []prometheus.Collector
}

func newMetrics() *metrics {
	m := &metrics{
		events: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_raft_events_total", Help: "Elections, snapshots, changes of membership and other uncommon events.",
		}, []string{"event"}),
		flushed: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "tidemark_raft_flush_proposals", Help: "Proposals that shared a group commit.",
			Buckets: prometheus.ExponentialBuckets(1, 4, 7),
		}),
		writes: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "tidemark_raft_wal_write_seconds", Help: "Time to write and sync a group commit.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
		}),
	}
	for _, e := range core.Events() {
		m.events.WithLabelValues(string(e))
	}
	m.stats.Store(&core.Stats{})
	m.all = []prometheus.Collector{m.events, m.flushed, m.writes}
	gauge := func(name, help string, value func(*core.Stats) float64) {
		m.all = append(m.all, prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_raft_" + name, Help: help},
			func() float64 { return value(m.stats.Load()) }))
	}
	gauge("replicas", "Replicas on this node.", func(s *core.Stats) float64 { return float64(s.Replicas) })
	gauge("leading_replicas", "Replicas that lead their group.", func(s *core.Stats) float64 { return float64(s.Leading) })
	gauge("leaderless_replicas", "Replicas that know of no leader.", func(s *core.Stats) float64 { return float64(s.Leaderless) })
	gauge("damaged_replicas", "Replicas that wait to be repaired.", func(s *core.Stats) float64 { return float64(s.Damaged) })
	gauge("halted_replicas", "Replicas that cannot apply a committed entry or have forked, and do not serve.", func(s *core.Stats) float64 {
		return float64(s.Halted)
	})
	gauge("awaited_nodes", "Silent nodes without whose word this one cannot tell whether its disk is old.", func(s *core.Stats) float64 {
		return float64(len(s.Awaited))
	})
	gauge("incoming_snapshots", "Snapshots being received from other nodes.", func(s *core.Stats) float64 {
		return float64(s.ReceivingSnapshots)
	})
	gauge("wal_bytes", "Size of the write-ahead log.", func(s *core.Stats) float64 { return float64(s.WALBytes) })
	gauge("memory_bytes", "Size of the entries in memory.", func(s *core.Stats) float64 { return float64(s.MemoryBytes) })
	gauge("pending_bytes", "Size of the proposals in progress.", func(s *core.Stats) float64 { return float64(s.PendingBytes) })
	gauge("unapplied_entries", "Entries committed but not yet applied here.", func(s *core.Stats) float64 {
		return float64(s.Unapplied)
	})
	gauge("disk_full", "1 while proposals are refused for lack of space.", func(s *core.Stats) float64 { return boolToFloat(s.DiskFull) })
	gauge("disk_stalled", "1 while a write to the log hangs.", func(s *core.Stats) float64 { return boolToFloat(s.DiskStalled) })
	return m
}

func boolToFloat(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func (m *metrics) observe(e core.Event) { m.events.WithLabelValues(string(e)).Inc() }

func (m *metrics) Describe(ch chan<- *prometheus.Desc) {
	for _, c := range m.all {
		c.Describe(ch)
	}
}

func (m *metrics) Collect(ch chan<- prometheus.Metric) {
	for _, c := range m.all {
		c.Collect(ch)
	}
}
