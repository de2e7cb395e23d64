// Package containment applies the settings by which a team contains a burst of its own: metric_relabel_configs, which
// drop series, and max_series_per_metric and series_budgets, which keep one pool of series, such as a metric or a job,
// from taking the room of all the others.
//
// Invariants:
//   - A tenant that has none of them costs a comparison, and no memory.
//   - All that is known here is soft, and comes from counting the shards' active series. While a count fails, the last
//     estimate stands. If there is none, series are let in, and max_series still holds.
//   - Room is given out by estimates, but only a count may say for good that a pool is full. It has a moved series once.
//   - A new series takes room in all its pools or in none. So what one pool turns away costs no other pool anything.
//   - A series that the rules drop takes up no room under any limit. Once its own room is needed, its shard
//     forgets it, so that it must ask for room again if the rule is lifted.
package containment

import (
	"context"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/tenant/relabel"
)

const (
	// filterTime is how long one request may spend on matching. Its retry finds the verdicts so far in the Memo.
	filterTime = time.Second
	// What has not been used for idleTime is forgotten.
	idleTime = time.Minute
)

// Catalog is what a Service needs of it.
type Catalog interface {
	limits.Placement
	Tenant(id string) (*tenant.Tenant, bool)
	HasLease() bool
}

// Config connects a Service to its node.
type Config struct {
	Catalog Catalog
	Network rpc.Caller
	Clock   clock.Clock
	// CountActive is shard.Store's.
	CountActive func(context.Context, shard.Selection, func(model.Labels) (bool, error)) (int, error)
	// ListActive is shard.Store's too. With Replicas, it lets shards forget dropped series. Both may be nil.
	ListActive func(context.Context, shard.Selection, func(model.Labels) (bool, error)) ([]model.SeriesID, error)
	Replicas   *partition.Set
	CatchUp    limits.CatchUp
	// Recorded returns the metrics that Tidemark itself writes for a tenant. No relabelling applies to them.
	Recorded func(tenant string) map[string]bool
	Guard    *crashguard.Guard // optional
}

// A Service is one node's part. It is safe for concurrent use.
type Service struct {
	cfg      Config
	memo     func() *relabel.Memo
	compiled recent[rulesKey, compiledRules]
	accounts recent[periodKey, account]
	scans    recent[scanKey, scan]
	// surveying has a lock for each tenant whose labels this node is counting, and surveyors bounds all of those.
	surveying recent[string, sync.Mutex]
	surveyors chan struct{}
}

// New returns a Service, which answers other nodes at once.
func New(cfg Config) *Service {
	s := &Service{cfg: cfg, memo: sync.OnceValue(func() *relabel.Memo { return new(relabel.Memo) })}
	rpc.HandleJSON(cfg.Network, methodCensus, s.serveCensus)
	s.surveyors = make(chan struct{}, maxSurveyors)
	rpc.HandleJSON(cfg.Network, methodAdmit, s.serveAdmit)
	rpc.HandleJSON(cfg.Network, methodAreFull, s.serveAreFull)
	rpc.HandleJSON(cfg.Network, methodSurvey, s.serveSurvey)
	return s
}

// Run forgets what is idle, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	for clock.Sleep(ctx, idleTime) {
		s.compiled.sweep()
		s.accounts.sweep()
		s.scans.sweep()
		s.surveying.sweep()
	}
	return nil
}

// A rulesKey names the owner of some rules. All tenants that take the template's share one compiled copy.
type rulesKey struct{ owner, replicaLabel string }

type compiledRules struct {
	mu    sync.Mutex
	from  relabel.Configs
	rules *relabel.Rules
}

// judge returns nil if the tenant drops nothing.
func (s *Service) judge(t *tenant.Tenant) *relabel.Judge {
	configs := t.Settings.MetricRelabelConfigs
	if configs == "" {
		return nil
	}
	key := rulesKey{t.ID, t.Settings.HAReplicaLabel}
	if t.Overrides["metric_relabel_configs"] == nil {
		key.owner = tenant.Template
	}
	c := s.compiled.get(key)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.from != configs {
		// They compiled when they were set. Should they ever cease to, keeping every series is the safe course.
		c.rules, _ = configs.Compile(key.replicaLabel)
		c.from = configs
	}
	if c.rules == nil {
		return nil
	}
	return &relabel.Judge{Rules: c.rules, Memo: s.memo()}
}

// Filter returns the filter for one request of a tenant, or nil if the tenant drops nothing.
func (s *Service) Filter(t *tenant.Tenant) relabel.Filter {
	if judge := s.judge(t); judge != nil {
		return &filter{judge, stopwatch{Context: context.Background(), clock: s.cfg.Clock}}
	}
	return nil
}

// IsCurrent reports whether series may be dropped by a tenant's rules without asking the catalog.
func (s *Service) IsCurrent(t *tenant.Tenant) bool {
	// The lease comes first, so that the tenant is read from a copy which is at least as new.
	hasLease := s.cfg.Catalog.HasLease()
	latest, ok := s.cfg.Catalog.Tenant(t.ID)
	return hasLease && ok && latest.Revision == t.Revision
}

type filter struct {
	*relabel.Judge
	watch stopwatch
}

func (f *filter) Drops(series model.Labels) (bool, error) { return f.Judge.Drops(&f.watch, series) }

// A stopwatch is a context that ends after filterTime of matching. It needs no timer, since matching calls Err every
// few milliseconds at most. A longer gap was spent on something else, such as storing an earlier part of the request.
type stopwatch struct {
	context.Context
	clock       clock.Clock
	last, spent time.Duration
}

func (w *stopwatch) Err() error {
	const longestGap = 10 * time.Millisecond
	now := w.clock.Mono()
	w.last, w.spent = now, w.spent+min(now-w.last, longestGap)
	if w.spent < filterTime {
		return nil
	}
	return limits.Refuse(limits.Overload, 5*time.Second,
		"the tenant's metric_relabel_configs take over %v for this request; simplify their patterns", filterTime)
}

// A recent is a map that makes a zero value for a new key, and forgets a key that is not used between two sweeps.
type recent[K comparable, V any] struct {
	mu           sync.Mutex
	newer, older map[K]*V
}

func (r *recent[K, V]) get(key K) *V {
	r.mu.Lock()
	defer r.mu.Unlock()
	v := r.newer[key]
	if v != nil {
		return v
	}
	if v = r.older[key]; v == nil {
		v = new(V)
	}
	if r.newer == nil {
		r.newer = map[K]*V{}
	}
	r.newer[key] = v
	return v
}

func (r *recent[K, V]) sweep() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.newer, r.older = nil, r.newer
}
