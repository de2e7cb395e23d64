// Package ruler evaluates rule groups behind the watermark.
//
// Each node's Scheduler works for the groups whose owner partition the node leads.
// It remembers nothing that matters: every step starts from the partition's
// rule state and ends as an entry in its log, so a new leader simply carries on.
//
// A window is evaluated only when
//   - all earlier windows of its group are committed,
//   - the watermark of every partition of its tenant has passed it,
//   - the groups that feed it have written what it may read, and
//   - each query, begun after all that was seen, is answered in full.
//
// Until then it waits, for as long as it takes, and says why. While it waits for the watermark, an early
// pass (early.go) pages for those of the group's alerts whose own series are complete. Any replica of the
// owner partition raises TidemarkAlertsDelayed when a wait grows long. Afterwards the group reads the windows
// that it has missed in one query, and commits them one by one.
//
// An alert that would start or end for lack of points first waits for them to be confirmed missing. See confirm.go.
//
// A rule that cannot finish a window owes it, and stays behind with its readers while the others go on. See lanes.go.
package ruler

import (
	"context"
	"log/slog"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/history"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Config is what a Scheduler needs.
type Config struct {
	Catalog Catalog
	// Inherited, if set, is catalog.Catalog.Inherited. A partition's groups wait for it.
	Inherited func(model.Partition, multiraft.Status) bool
	// Replicas lists this node's replicas. See ReplicasOf.
	Replicas   func() []Replica
	Marks      Watermarks
	Engine     Engine
	Processors Processors
	Writer     Writer
	Network    rpc.Caller
	Notifier   *notify.Client
	// Samplings, if set, is asked about the recording rules that may sample deltas.
	Samplings SamplingNotary
	// NoteShortRecords, if set, is catalog.Catalog.NoteShortRecords.
	NoteShortRecords func(context.Context, *tenant.Tenant, tenant.ShortRecords) error
	// History, if set, is told of windows that leave out series of ALERTS.
	History *history.Recorder
	// SilentFor, if set, is rpc.Network.SilentFor. Only the lists of rules and alerts go by it.
	SilentFor func(rpc.NodeID) time.Duration
	// Members, if set, lists the nodes that have not left for good. Without it, this node takes itself to reach a
	// majority.
	Members func() []rpc.NodeID
	// Partitions is how many the cluster has.
	Partitions int
	// ExternalURL is what templates know as $externalURL.
	ExternalURL url.URL
	// StateBytes bounds the alerts and recorded series of all tenants in this node's replicas. 0 is no limit.
	StateBytes int
	// ClusterVersion says which formats may be written. Without it, all may.
	ClusterVersion func() release.Version
	// LeaptOver is that of the cluster's timeline. Without it, the clock has made no leaps.
	LeaptOver func(at int64) bool
	Guard     *crashguard.Guard

	Clock   clock.Clock
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Catalog is this node's copy of the catalog.
type Catalog interface {
	Tenant(id string) (*tenant.Tenant, bool)
	Replicas(p model.Partition) []rpc.NodeID
	RuleGroups(tenant string) []*catalog.RuleGroup
	RuleGroupsAt(p model.Partition) []*catalog.RuleGroup
	RuleRevisions(tenant string) []*catalog.RuleGroup
	RuleRevisionsAt(p model.Partition) []*catalog.RuleGroup
	FinishRuleRevisions(ctx context.Context, finish catalog.FinishRevisions) error
	DroppedGaps(tenant string) []catalog.DroppedGap
	GapsAwaited() []model.Partition
	RulesVersion() uint64
}

// Watermarks finds tenants' watermarks across the cluster. One that is not known is 0.
type Watermarks interface {
	Outlooks(ctx context.Context, tenants []*tenant.Tenant) []watermark.Outlook
	Explain(ctx context.Context, t *tenant.Tenant) (int64, []heartbeat.Cause)
}

// Engine answers PromQL.
type Engine interface {
	AdmitRules(ctx context.Context, tenant string, class scheduler.Class) (leave func(), err error)
	View(ctx context.Context, tenant string) (*query.View, error)
	EvaluateBatch(ctx context.Context, tenant string, requests []query.Request, o query.Options) []*query.Answer
	Evaluate(ctx context.Context, tenant string, p *query.Prepared, at time.Time, o query.Options) (*query.Answer, error)
	EvaluateRange(ctx context.Context, tenant string, p *query.Prepared, start, end time.Time, step time.Duration, o query.Options) (*query.Answer, error)
}

// Processors are the node's. See scheduler.Scheduler.
type Processors interface {
	RunWhole(ctx context.Context, tenant string, work func()) error
	Overloaded() bool
	ChargeEarlyPass(tenant string, took time.Duration)
}

// Writer stores the output of rules. It leaves out, and returns, each new series that would take
// the tenant over max_series by more than its headroom, or that a node has no memory for. All the rest is then acknowledged.
// An error beside such series says that memory was short, and that one of them has headroom.
type Writer interface {
	Write(ctx context.Context, t *tenant.Tenant, batch []model.Series, headroom func(model.Labels) int) ([]model.Labels, error)
}

// A Replica is this node's copy of a partition.
type Replica interface {
	ID() model.Partition
	Status() multiraft.Status
	Rules() *rulestate.State
	ProposeRules(entry []byte, done func(result any, err error))
	// Outlook is the tenant's in this partition, and Clock the partition's clock.
	Outlook(t *tenant.Tenant) watermark.Outlook
	Clock() int64
	// Timeline has the leaps of that clock.
	Timeline() timeline.Timeline
	// RecoveredAt is the time of the partition's latest recovery, or 0.
	RecoveredAt() int64
}

// ReplicasOf returns Config.Replicas for a node's partitions.
func ReplicasOf(set *partition.Set) func() []Replica {
	return func() []Replica {
		all := set.All()
		replicas := make([]Replica, len(all))
		for i, r := range all {
			replicas[i] = replica{r}
		}
		return replicas
	}
}

type replica struct{ *partition.Replica }

func (r replica) Clock() int64 { return r.Watermark().Heard() }

func (r replica) Outlook(t *tenant.Tenant) watermark.Outlook {
	return r.Watermark().Outlook(watermark.TermsOf(t)).AwaitingRestored(t)
}

type metrics struct {
	delay, duration                 prometheus.Histogram
	evaluations, failures           prometheus.Counter
	earlyEvaluations, earlyFailures prometheus.Counter
	earlyPutOff                     prometheus.Counter
	gapChecks, readAhead            prometheus.Counter
	setAside                        *prometheus.CounterVec
	waits                           *prometheus.CounterVec
	groups, behind, pages           prometheus.Gauge
	delayed                         *prometheus.GaugeVec
}

func newMetrics(r prometheus.Registerer) *metrics {
	auto := promauto.With(r)
	gauge := func(name, help string) prometheus.Gauge {
		return auto.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	return &metrics{
		delay: auto.NewHistogram(prometheus.HistogramOpts{
			Name:    "tidemark_rule_evaluation_delay_seconds",
			Help:    "Time from the end of a window, less the group's query_offset, until its evaluation was committed.",
			Buckets: []float64{1, 2, 5, 10, 15, 16, 17, 18, 19, 20, 25, 30, 45, 60, 90, 120, 180, 300, 600, 1800},
		}),
		duration: auto.NewHistogram(prometheus.HistogramOpts{
			Name:    "tidemark_rule_group_duration_seconds",
			Help:    "Time that a group's queries and writes took for one window.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
		}),
		evaluations: auto.NewCounter(prometheus.CounterOpts{Name: "tidemark_rule_evaluations_total", Help: "Rules evaluated."}),
		failures: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_rule_evaluation_failures_total", Help: "Evaluations that failed by the rule's own fault.",
		}),
		earlyEvaluations: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_rule_early_evaluations_total", Help: "Rules evaluated ahead of their tenant's watermark, for the alerts whose series are complete.",
		}),
		earlyPutOff: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_rule_early_passes_put_off_total", Help: "Early passes that kept to the rules which were about to fire, for lack of processor time.",
		}),
		readAhead: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_rule_reads_ahead_total", Help: "Rules read on time while their tenant's watermark was held. One without a result needs no early evaluation.",
		}),
		earlyFailures: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_rule_early_failures_total", Help: "Early passes in which a rule failed. Its alerts wait for another, or for the tenant's watermark.",
		}),
		gapChecks: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_rule_gap_checks_total", Help: "Queries for the gaps in an alert's series, made because it would start or end.",
		}),
		setAside: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_rules_set_aside_total", Help: "Times that a rule was set aside for taking too much memory or time.",
		}, []string{"tenant"}),
		waits: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_rule_waits_total", Help: "Times that a window behind the watermark had to be tried again.",
		}, []string{"reason"}),
		groups: gauge("tidemark_rule_groups", "Rule groups that this node evaluates."),
		behind: gauge("tidemark_rule_oldest_window_age_seconds", "Age of the oldest window not yet evaluated, among the groups that this node leads."),
		pages:  gauge("tidemark_notifications_waiting", "Firing and resolved alerts that no Alertmanager has taken yet, on the partitions that this node leads."),
		delayed: auto.NewGaugeVec(prometheus.GaugeOpts{
			Name: "tidemark_alerts_delayed", Help: "1 for each tenant for which this node raises TidemarkAlertsDelayed.",
		}, []string{"tenant"}),
	}
}
