// Package pager gives each tenant an Alertmanager of its own, without a process or a goroutine for those that are idle.
//
// A tenant's configuration is in the catalog. Its alerts, silences and notification log are in the log of its first partition,
// as package pagerstate keeps them. That partition's leader has package plan work out from the two whom to notify, has package
// receiver do it, and commits the outcome. Any node reads and changes the state on behalf of the API and the ruler.
//
// Invariants:
//   - A change is acknowledged only once it is committed, and a read sees every change that was acknowledged before it.
//   - A notification is sent only just after the log has confirmed that this node leads.
//   - It is recorded only after the receiver has taken it. So none is lost, and one is repeated only if its
//     outcome is unknown: the attempt timed out, or the node failed before it could record it.
//   - Nothing is sent or committed while the node's time is in doubt, except by a pager that runs without a log.
//   - An attempt that waits for a receiver holds nothing that another tenant needs, beyond its share of memory.
package pager

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/notify/pager/receiver"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/history"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/partition/remote"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/scheduler"
)

// tick is how soon a change of leader or of configuration is noticed.
const tick = 250 * time.Millisecond

// Catalog is this node's copy of the catalog.
type Catalog interface {
	remote.Catalog
	Pager(tenant string) *catalog.Pager
	Version() uint64
	Confirm(ctx context.Context) bool
}

// Clock is the node's time.
type Clock interface {
	clock.Clock
	// Ago returns the latest time that is surely so old.
	Ago(time.Duration) int64
	// Doubt returns why the time is not to be gone by, or nil.
	Doubt() error
}

// Config is what a Service needs.
type Config struct {
	Catalog  Catalog
	Replicas *partition.Set
	// CatchUp returns once this node's replica has all that was committed before the call.
	CatchUp   func(context.Context, model.Partition) error
	Network   rpc.Caller
	Sandbox   *receiver.Sandbox
	Scheduler *scheduler.Scheduler
	// Memory is for the notifications under way. Those that have failed before have RetryMemory instead, so that they cannot crowd
	// out those that work.
	Memory, RetryMemory *budget.Pool
	// StateBytes bounds the state of all pagers in this node's replicas.
	StateBytes int64
	// ExternalURL returns the address to which the links in a tenant's notifications lead.
	ExternalURL func(tenant string) string
	Guard       *crashguard.Guard
	// FiresUntil asks the rules until what time of the data each of some spells is known to fire.
	FiresUntil func(ctx context.Context, tenant string, spells []*pagerstate.Spell) []int64
	// Recollect asks a partition what it knows of a tenant's pages, if it was recovered since some time.
	Recollect func(ctx context.Context, tenant string, p model.Partition, since int64) plan.Recollection
	// History, if set, is told of silences, of muted alerts and of notifications.
	History *history.Recorder
	// ClusterVersion, if set, says which records may be written.
	ClusterVersion func() release.Version

	Clock   Clock
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// A Service runs the pagers whose partitions this node leads, and reaches all others.
type Service struct {
	cfg          Config
	client       remote.Client
	sent, failed *prometheus.CounterVec
	refused      prometheus.Counter
	active       prometheus.Gauge
	tasks        sync.WaitGroup
	gate         gate
	// unloggedOrder keeps late calls from the pagers that run from memory.
	unloggedOrder *rpc.Order
	// led is used only by Run.
	led map[model.Partition]*leadership
	// inMemory is the state of the pagers that run without a log.
	inMemory pagerstate.State
	// outageAlerts has a *placement for each placementKey that this node has raised, and has not yet resolved.
	outageAlerts sync.Map

	mu      sync.Mutex
	runners map[runnerKey]*runner
}

// A runnerKey names a tenant's pager, or the one that stands in for it without a log.
type runnerKey struct {
	tenant   string
	unlogged bool
}

// New returns a Service, which answers other nodes at once. It notifies only while Run is running.
func New(cfg Config) *Service {
	auto := promauto.With(cfg.Metrics)
	s := &Service{
		unloggedOrder: rpc.NewOrder(func() uint64 { return 0 }),
		client:        remote.Client{Catalog: cfg.Catalog, Network: cfg.Network, DeletedAt: cfg.Replicas.DeletedAt},
		cfg:           cfg, runners: map[runnerKey]*runner{}, gate: gate{underWay: map[string]int{}},
		sent: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_pager_notifications_total", Help: "Notifications that tenants' receivers have taken.",
		}, []string{"integration"}),
		failed: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_pager_notification_failures_total", Help: "Attempts that a tenant's receiver did not take. They are made again.",
		}, []string{"integration"}),
		refused: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_pager_refused_alerts_total", Help: "Alerts for which their tenant's pager had no room.",
		}),
		active: auto.NewGauge(prometheus.GaugeOpts{
			Name: "tidemark_pagers_active", Help: "Tenants whose pager has alerts or silences, on the partitions that this node leads.",
		}),
	}
	remote.Handle(s.client, methodRead, s.serveRead)
	remote.Handle(s.client, methodChange, s.serveChange)
	remote.Handle(s.client, methodPutUnlogged, s.servePutUnlogged)
	rpc.HandleJSON(cfg.Network, methodUnderWay, s.serveUnderWay)
	return s
}

// Now is the time by which pagers go.
func (s *Service) Now() int64 { return s.cfg.Clock.Now().UnixMilli() }

// AwaitTime must precede a client's request that stores a time or is answered by one. It waits while Now is in doubt,
// as it is just after a start, and returns the reason if that lasts.
func (s *Service) AwaitTime(ctx context.Context) error {
	const poll = 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		if err := s.cfg.Clock.Doubt(); err == nil || !clock.Sleep(ctx, poll) {
			return err
		}
	}
}

// Run works until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	defer s.cfg.Sandbox.Close()
	defer s.tasks.Wait()
	for clock.Sleep(ctx, tick) {
		s.followLeadership(ctx)
		s.followState(ctx)
	}
	return nil
}

func (s *Service) followLeadership(ctx context.Context) {
	led := make(map[model.Partition]*leadership, len(s.led))
	for _, r := range s.cfg.Replicas.All() {
		status := r.Status()
		if !status.Leading {
			continue
		}
		l := s.led[r.ID()]
		if l == nil || l.replica != r || l.term != status.Term {
			l = &leadership{Service: s, replica: r, term: status.Term, since: s.cfg.Clock.Mono()}
			s.tasks.Go(func() { l.awaitOldLeader(ctx, status.HandedBy) })
		}
		led[r.ID()] = l
	}
	s.led = led
}

// followState keeps a runner for each tenant that has state in a partition which this node leads. A runner that is no longer
// needed is not replaced until its notifications are over.
func (s *Service) followState(ctx context.Context) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.led {
		for _, id := range l.replica.Pagers().Tenants() {
			if l.mayStart(id) {
				s.ensureRunner(ctx, runnerKey{tenant: id}, l)
			}
		}
	}
	for _, id := range s.inMemory.Tenants() {
		s.ensureRunner(ctx, runnerKey{tenant: id, unlogged: true}, unlogged{s})
	}
	for key, r := range s.runners {
		l, logged := r.store.(*leadership)
		if (logged && s.led[l.replica.ID()] != l) || s.cfg.Catalog.Pager(key.tenant) != r.source.Load() || s.isStandby(key.tenant) {
			r.wakeUp()
		}
	}
	s.active.Set(float64(len(s.runners)))
}

func (s *Service) isStandby(id string) bool {
	t, ok := s.cfg.Catalog.Tenant(id)
	return ok && t.Region.Standby
}

// ensureRunner is called with the lock held.
func (s *Service) ensureRunner(ctx context.Context, key runnerKey, store store) {
	if s.runners[key] != nil || s.isStandby(key.tenant) {
		return
	}
	r := newRunner(s, store, key.tenant)
	s.runners[key] = r
	s.tasks.Go(func() {
		r.run(ctx)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.runners, key)
	})
}

func (s *Service) wake(key runnerKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := s.runners[key]; r != nil {
		r.wakeUp()
	}
}

// AdmitAlerts waits until a tenant may post so many bytes of alerts.
func (s *Service) AdmitAlerts(ctx context.Context, tenant string, bytes int64) error {
	return s.cfg.Scheduler.AdmitAlerts(ctx, tenant, bytes)
}

// Parsing runs work that parses a tenant's configuration, which cannot be paused, when the tenant may have a processor for that.
func (s *Service) Parsing(ctx context.Context, tenant string, background bool, work func() error) error {
	end, err := s.cfg.Scheduler.BeginParsing(ctx, tenant, background)
	if err != nil {
		return err
	}
	defer end()
	return work()
}

// InTurns runs work that matches a tenant's alerts, taking turns for a processor with everyone else's work. The work must call
// its context's Err method often, and must not wait for anything.
func (s *Service) InTurns(ctx context.Context, tenant string, background bool, work func(context.Context) error) error {
	turn, err := s.cfg.Scheduler.NewJob(tenant, background).Begin(ctx)
	defer turn.End()
	if err != nil {
		return err
	}
	return work(&turnContext{Context: ctx, turn: turn})
}

// A turnContext gives up the processor in Err when its turn is over. Once Err has failed, it always does.
type turnContext struct {
	context.Context
	turn *scheduler.Turn
	err  error
}

func (c *turnContext) Err() error {
	if c.err == nil {
		c.err = c.turn.Pause()
	}
	return c.err
}
