package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/cluster/survey"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/replog"
	"github.com/harborlight/tidemark/internal/series"
	"github.com/harborlight/tidemark/internal/tenant"
)

// report answers a survey.
func (l *life) report(q survey.Question) survey.Report {
	report := survey.Report{Ready: l.ready() == nil, Release: l.cfg.Release, Steered: l.steered.Load()}
	report.DiskFreeBytes, _ = l.machine.disk.Free()
	typical := &tenant.Tenant{ID: tenant.Template, Settings: l.catalog.Template()}
	for _, g := range l.surveyed(q) {
		s, ok := l.host.Status(g)
		if !ok {
			continue
		}
		r := survey.Replica{
			Group: g, Leading: s.Leading, Term: s.Term, Applied: s.Applied,
			ConfigIndex: s.ConfigIndex, Voters: s.Voters, Learners: s.Learners, Bytes: s.Bytes, Halted: s.HaltedAt != 0,
		}
		if replica, ok := l.replicas.Get(series.Partition(g)); ok {
			r.Watermark = replica.Mark(typical)
			if s.Leading && q != (survey.Question{}) {
				r.Usage = usage(replica, q)
			}
		}
		report.Replicas = append(report.Replicas, r)
	}
	return report
}

// surveyed returns the groups that a question is about.
func (l *life) surveyed(q survey.Question) (groups []replog.Group) {
	t, ok := l.catalog.Tenant(q.Tenant)
	if !ok {
		return l.host.Groups()
	}
	for _, p := range t.Layout.Partitions() {
		groups = append(groups, replog.Group(p))
	}
	return groups
}

func usage(r *partition.Replica, q survey.Question) map[string]survey.Usage {
	asked := map[string]survey.Usage{}
	for id, u := range r.Shard().Usage() {
		if q.AllTenants || id == q.Tenant {
			asked[id] = survey.Usage{Series: u.Series, Points: u.Points, Bytes: u.Bytes}
		}
	}
	return asked
}

// exportGauges exports what only the node as a whole knows.
func (l *life) exportGauges() {
	gauge := func(name, help string, value func() int64) {
		opts := prometheus.GaugeOpts{Name: name, Help: help}
		promauto.With(l.metrics).NewGaugeFunc(opts, func() float64 { return float64(value()) })
	}
	gauge("tidemark_memory_limit_bytes", "This node's --memory.", func() int64 { return l.cfg.MemoryBytes })
	gauge("tidemark_memory_used_bytes", "Memory that this node cannot do without: not garbage, nor cached files.", l.memory.Used)
	gauge("tidemark_disk_free_bytes", "Free space in the data folder.", func() int64 {
		free, _ := l.machine.disk.Free()
		return free
	})
}
