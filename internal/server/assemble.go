package server

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/harborlight/tidemark/internal/api"
	"github.com/harborlight/tidemark/internal/api/access"
	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/api/backupapi"
	"github.com/harborlight/tidemark/internal/api/promapi"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/api/rulesapi"
	"github.com/harborlight/tidemark/internal/api/ui"
	"github.com/harborlight/tidemark/internal/api/watermarkapi"
	"github.com/harborlight/tidemark/internal/api/writeapi"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/balancer"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/metadata"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler"
	"github.com/harborlight/tidemark/internal/ruler/notify"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs"
)

// assemble makes the parts, from the disk up.
func (l *life) assemble() error {
	l.metrics = prometheus.NewRegistry()
	l.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	store, err := l.assembleStorage()
	if err != nil {
		return err
	}
	marks := l.assembleWatermarks()
	clerk := l.assembleGlossary()
	writer := l.assembleWrites(clerk)
	l.assembleAlerts(marks, l.assembleQueries(store, marks, clerk), writer)
	l.assembleUpkeep(marks)
	l.guard = access.NewAuthorizer(l.cfg.AdminToken, l.catalog, l.machine.clock)
	l.guard.TurnedAway = l.holdFor
	l.inbox.Overflowed = l.overflowed
	l.routes = append(l.routes, l.guard.Routes()...)
	l.guard.MayHaveForgotten = l.mayHaveForgotten
	return nil
}

func (l *life) assembleStorage() (*shard.Store, error) {
	store := shard.New(shard.Config{
		Logger: l.cfg.Logger, Metrics: l.metrics, Clock: l.machine.clock,
		Retention: func(id string) time.Duration {
			if t, ok := l.catalog.Tenant(id); ok {
				return t.Settings.Retention()
			}
			return 0
		},
		Damaged: func(p model.Partition, _ error) {
			// An only copy has nothing to be repaired from, and serves what is still whole.
			if len(l.catalog.Replicas(p)) != 1 {
				l.host.Repair(multiraft.Group(p))
			}
		},
	})
	l.replicas = partition.NewSet(partition.Config{Store: store, Logger: l.cfg.Logger})
	catalogReplica := catalog.NewReplica(l.catalog.InitialCluster())
	logs, err := l.dir.Logs()
	if err != nil {
		return nil, err
	}
	l.host, err = multiraft.Open(multiraft.Config{
		Self: l.self.ID, FS: logs, Clock: l.machine.clock, Network: l.network, Logger: l.cfg.Logger, Metrics: l.metrics,
		Gone: func(id rpc.NodeID) bool {
			m, _ := l.catalog.Member(id)
			return m.State.Gone() || slices.Contains(l.lost, id)
		},
		Limits:   multiraft.LimitsWithin(l.cfg.MemoryBytes),
		Critical: func(g multiraft.Group) bool { return g == catalog.Group },
		Open: func(g multiraft.Group, dir vfs.FS, from multiraft.Snapshot) (multiraft.StateMachine, error) {
			if g == catalog.Group {
				return catalogReplica.Open(g, dir, from)
			}
			return l.replicas.Open(g, dir, from)
		},
	})
	if err != nil {
		return nil, err
	}
	l.replicas.Attach(l.host)
	catalogReplica.Serve(l.network, l.host)
	l.tasks = append(l.tasks, l.host.Run, l.catalog.Run, l.announce, l.announceLost)
	return store, nil
}

func (l *life) assembleWatermarks() *heartbeat.Watermarks {
	local := heartbeat.Local(l.replicas)
	recorder := heartbeat.NewProposer(heartbeat.ProposerConfig{
		Replicas: local, Intakes: l.intakes, Network: l.network, Clock: l.machine.clock, Logger: l.cfg.Logger, Metrics: l.metrics,
	})
	marks := heartbeat.NewWatermarks(heartbeat.WatermarksConfig{
		Replicas: local, Placement: l.catalog, Network: l.network, Clock: l.machine.clock,
	})
	l.tasks = append(l.tasks, recorder.Run)
	l.routes = append(l.routes, watermarkapi.Routes(watermarkapi.Config{Marks: marks, Tenants: l.catalog, Metrics: l.metrics})...)
	return marks
}

func (l *life) intakes() (ids []rpc.NodeID) {
	for _, m := range l.catalog.Members() {
		if m.Has(catalog.Intake) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func (l *life) assembleGlossary() *metadata.Service {
	clerk := metadata.NewService(metadata.Config{
		Catalog: l.catalog, Network: l.network,
		Replica: func(p model.Partition) (metadata.Replica, bool) { return l.replicas.Get(p) },
		CatchUp: func(ctx context.Context, p model.Partition) error {
			_, err := l.host.Barrier(ctx, multiraft.Group(p))
			return err
		},
	})
	l.tasks = append(l.tasks, clerk.Run)
	return clerk
}

func (l *life) assembleWrites(clerk *metadata.Service) *intake.Writer {
	cluster := l.catalog.Cluster()
	service := intake.New(intake.Config{
		Seed: cluster.Seed, Catalog: l.catalog, Leaders: catalog.NewLeaders(cluster.Partitions, l.catalog.Replicas),
		Network: l.network, Replicas: l.replicas, Memory: l.cfg.MemoryBytes, MemoryUsed: l.memory.Measure,
		Clock: l.machine.clock, Metrics: l.metrics,
	})
	l.tasks = append(l.tasks, service.Run)
	var accept writeapi.Intake
	if l.self.Has(catalog.Intake) {
		l.beacon = heartbeat.NewSender(heartbeat.SenderConfig{
			Name: l.self.URL, Partitions: cluster.Partitions, Placement: l.catalog,
			Template: l.catalog.Template, CatchUp: l.inbox.CatchUp,
			Network: l.network, Clock: l.machine.clock, Logger: l.cfg.Logger, Metrics: l.metrics,
		})
		l.tasks = append(l.tasks, l.beacon.Run)
		rpc.HandleJSON(l.network, methodRefused, l.serveRefused)
		accept = service.NewIntake(l.beacon, clerk)
	}
	l.serveAs(catalog.Intake, writeapi.Routes(accept))
	return service.Writer()
}

func (l *life) assembleQueries(store *shard.Store, marks *heartbeat.Watermarks, clerk *metadata.Service) *query.Engine {
	engine := query.New(query.Config{
		Clock: l.machine.clock, Logger: l.cfg.Logger, Metrics: l.metrics, Network: l.network,
		Catalog: l.catalog, Log: l.host, Store: store, Memory: l.cfg.MemoryBytes / 4, Free: l.memory.Free,
		Replica:         func(p model.Partition) (query.Replica, bool) { return l.replicas.Get(p) },
		AccountChildren: l.memory.AccountChildren,
	})
	l.tasks = append(l.tasks, engine.Run)
	l.serveAs(catalog.Query, promapi.Routes(promapi.Config{
		Engine: engine, Metadata: clerk, Clock: l.machine.clock, Version: l.cfg.Release, Watermark: l.watermarkBy(marks),
	}))
	return engine
}

// watermarkBy returns a function that gives a tenant's watermark, or 0.
func (l *life) watermarkBy(marks *heartbeat.Watermarks) func(context.Context, string) int64 {
	return func(ctx context.Context, id string) int64 {
		if t, ok := l.catalog.Tenant(id); ok {
			return marks.Of(ctx, []*tenant.Tenant{t})[0]
		}
		return 0
	}
}

func (l *life) assembleAlerts(marks *heartbeat.Watermarks, engine *query.Engine, writer *intake.Writer) {
	notifier := notify.NewClient(notify.Config{
		URLs: l.cfg.Alertmanagers, Link: l.self.URL, Metrics: l.metrics,
		TenantURLs: func(id string) []string {
			if t, ok := l.catalog.Tenant(id); ok {
				return t.Settings.AlertmanagerURLs
			}
			return nil
		},
	})
	external, _ := url.Parse(l.self.URL) // Made from a listener's address.
	scheduler := ruler.NewScheduler(ruler.Config{
		Catalog: l.catalog, Replicas: ruler.ReplicasOf(l.replicas), Marks: marks, Engine: engine, Writer: writer,
		Network: l.network, Notifier: notifier, ExternalURL: *external,
		Clock: steadyClock{l.machine.clock, l.beacon}, Logger: l.cfg.Logger, Metrics: l.metrics,
	})
	l.tasks = append(l.tasks, scheduler.Run)
	l.routes = append(l.routes, rulesapi.Routes(l.catalog, scheduler, l.watermarkBy(marks), l.cfg.MemoryBytes)...)
}

// A steadyClock goes by the intake's time, if the node has that role, because a step of the wall clock does not move it.
type steadyClock struct {
	clock.Clock
	beacon *heartbeat.Sender
}

func (c steadyClock) Now() time.Time {
	if c.beacon == nil {
		return c.Clock.Now()
	}
	return c.beacon.Now()
}

func (l *life) assembleUpkeep(marks *heartbeat.Watermarks) {
	l.exportGauges()
	statuspoll.Serve(l.network, l.report)
	catalog.ServeFences(l.network, func(ctx context.Context, f catalog.Fence) (tenant.Span, error) {
		r, ok := l.replicas.Get(f.Partition)
		if !ok {
			return tenant.Span{}, fmt.Errorf("partition %d: %w", f.Partition, multiraft.ErrNoReplica)
		}
		return r.Fence(ctx, f.Tenant, f.OldShardSize, f.ShardSize, f.NotBefore)
	})
	upkeep := balancer.New(balancer.Config{
		Catalog: l.catalog, Network: l.network, DeadAfter: l.cfg.DeadAfter, CaughtUp: marks.CaughtUp,
		Clock: l.machine.clock, Logger: l.cfg.Logger, Metrics: l.metrics,
		Leading: func() bool {
			status, _ := l.host.Status(catalog.Group)
			return status.Leading
		},
	})
	l.tasks = append(l.tasks, upkeep.Run)
	l.routes = append(l.routes, adminapi.Routes(l.catalog, l.network)...)
	l.routes = append(l.routes, ui.Routes()...)
	l.routes = append(l.routes, backupapi.Routes(l.catalog, l.host)...)
	l.routes = append(l.routes, api.Diagnostics(l.metrics)...)
	l.routes = append(l.routes, l.machine.routes(l)...)
}

// serveAs serves routes that need a role, or says where to go instead.
func (l *life) serveAs(role catalog.Role, routes []rest.Route) {
	if !l.self.Has(role) {
		routes = api.Elsewhere(routes, string(role))
		if role == catalog.Intake {
			l.relayRefusals(routes)
		}
	}
	l.routes = append(l.routes, routes...)
}
