package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/tenant"
)

// report answers a status poll.
func (n *node) report(q statuspoll.Request) statuspoll.Report {
	n.shares.Note(q)
	if len(q.Arrivals) > 0 {
		n.awaited.Note(q, n.activeSeries, n.env.clock.Mono())
		n.chargeOwed()
	}
	report := statuspoll.Report{Ready: n.ready() == nil, Release: release.Name(), PlacementVersion: n.placementVersion.Load()}
	report.LacksExternalURL, report.LacksAlertmanager = n.lacksExternalURL(), n.lacksAlertmanager()
	report.MemoryBytes, report.Fullness, report.Waits = n.budget.Limit(), n.budget.Fullness(), n.balancer.Waits()
	report.ShortOfMemory = report.Fullness >= budget.Tight
	if report.Overloaded = n.overloaded(); n.weight() < 1 {
		report.SlowAt = max(0.01, n.machine.Speed())
	}
	report.Detours = n.detours()
	report.Awaits = n.host.DiskCheck().Awaited
	report.DiskFreeBytes, _ = n.env.disk.Free()
	typical := &tenant.Tenant{ID: tenant.Template, Settings: n.catalog.Template()}
	forecasts := n.forecasts(q)
	for _, g := range n.requestedGroups(q) {
		s, ok := n.host.Status(g)
		if !ok {
			continue
		}
		r := statuspoll.Replica{
			Group: g, Leading: s.Leading, Term: s.Term, Applied: s.Applied,
			ConfigIndex: s.ConfigIndex, Voters: s.Voters, Learners: s.Learners, Bytes: s.Bytes, Halted: s.HaltedAt != 0,
			Unannounced: s.Unannounced,
		}
		if replica, ok := n.replicas.Get(model.Partition(g)); ok {
			r.Watermark, r.RecoveredAt = replica.Mark(typical), replica.RecoveredAt()
			if s.Leading && (q.AllTenants || q.Tenant != "") {
				r.Usage, r.DeletedAt = tenantsIn(replica, q)
				r.SeriesBySpan = n.seriesBySpan(model.Partition(g), replica, r.Usage)
			}
			if s.Leading && len(forecasts) > 0 {
				r.Forecasts = forecastsIn(replica, forecasts)
			}
		}
		report.Replicas = append(report.Replicas, r)
	}
	return report
}

// requestedGroups returns the groups that a status poll asks about.
func (n *node) requestedGroups(q statuspoll.Request) (groups []multiraft.Group) {
	t, ok := n.catalog.Tenant(q.Tenant)
	if !ok {
		return n.host.Groups()
	}
	for _, p := range t.Layout.Partitions() {
		groups = append(groups, multiraft.Group(p))
	}
	return groups
}

func tenantsIn(r *partition.Replica, q statuspoll.Request) (asked map[string]statuspoll.Usage, deletedAt map[string]uint64) {
	asked, deletedAt = map[string]statuspoll.Usage{}, map[string]uint64{}
	for id, u := range r.Shard().Usage() {
		if q.Wants(id) {
			asked[id] = statuspoll.Usage{Series: u.Series, Points: u.Points, Bytes: u.Bytes}
			if version := r.DeletedAt(id); version > 0 {
				deletedAt[id] = version
			}
		}
	}
	return asked, deletedAt
}

// exportGauges exports what only the node as a whole knows.
func (n *node) exportGauges() {
	gauge := func(name, help string, value func() int64) {
		opts := prometheus.GaugeOpts{Name: name, Help: help}
		promauto.With(n.metrics).NewGaugeFunc(opts, func() float64 { return float64(value()) })
	}
	gauge("tidemark_cluster_version", "The cluster version whose formats this node writes.", func() int64 {
		return int64(n.catalog.Versions().Current)
	})
	gauge("tidemark_newest_supported_version", "The newest cluster version that this node's release supports.", func() int64 {
		return int64(n.self.Supports.Newest)
	})
	gauge("tidemark_memory_limit_bytes", "This node's --memory.", func() int64 { return n.cfg.MemoryBytes })
	gauge("tidemark_memory_used_bytes", "Memory that this node cannot do without: not garbage, nor cached files.", n.memory.Used)
	gauge("tidemark_relayed_nodes", "Nodes that this node reaches only through another.", func() int64 { return int64(len(n.network.Relays())) })
	gauge("tidemark_relayed_alertmanagers", "Alertmanagers that this node reaches only through another.", func() int64 {
		return int64(len(n.notifier.Detours()))
	})
	gauge("tidemark_certificate_expiry_timestamp_seconds", "When the certificate of --tls-cert expires, or 0.", func() int64 {
		if expiry, ok := n.credentials.CertificateExpiry(); ok {
			return expiry.Unix()
		}
		return 0
	})
	gauge("tidemark_tokens_expiring", "Tokens that will expire within a week.", func() int64 {
		now := n.time.Now()
		soon := now.AddDate(0, 0, 7)
		return int64(len(n.catalog.TokensThat(func(t catalog.Token) bool { return !t.ExpiredAt(now) && t.ExpiredAt(soon) })))
	})
	gauge("tidemark_external_url_missing", "1 if this node needs an --external-url.", func() int64 {
		if n.lacksExternalURL() {
			return 1
		}
		return 0
	})
	gauge("tidemark_overloaded", "1 if this node has had more work than it can do for some seconds.", func() int64 {
		if n.overloaded() {
			return 1
		}
		return 0
	})
	promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_weight", Help: "How much of a node's usual work this one asks for. It is under 1 only if the node is slow beside its peers.",
	}, n.weight)
	gauge("tidemark_kept_disks", "Old disks in kept/, which only the operator deletes.", func() int64 {
		return int64(n.dir.Kept())
	})
	gauge("tidemark_disk_free_bytes", "Free space in the data folder.", func() int64 {
		free, _ := n.env.disk.Free()
		return free
	})
}
