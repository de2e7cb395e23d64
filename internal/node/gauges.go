package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// exportGauges exports what only the node as a whole knows.
func (l *life) exportGauges() {
	gauge := func(name, help string, value func() int64) {
		promauto.With(l.metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("tidemark_memory_limit_bytes", "This node's --memory.", func() int64 { return l.cfg.MemoryBytes })
	gauge("tidemark_memory_used_bytes", "Memory that this node cannot do without: not garbage, nor cached files.", l.memory.Used)
	gauge("tidemark_disk_free_bytes", "Free space in the data folder.", func() int64 {
		free, _ := l.machine.disk.Free()
		return free
	})
}
