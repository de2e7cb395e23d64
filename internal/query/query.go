// Package query answers PromQL, series and label queries from a cluster.
//
// The simple way to read from Raft groups is to ask each partition's leader. But a tenant has many partitions, so
// every election and every stalled node would then hold up most queries. A query therefore uses no leader. It
// works in four stages:
//   - It asks a majority of each partition's replicas for their commit indexes (package probe). The highest is
//     the partition's read index.
//   - It picks nodes that together hold every partition once, and replaces those that fail or stall (package
//     fanout).
//   - Each of those nodes waits until its replicas have applied their read indexes, and evaluates as much of
//     the expression as it can on its own series (packages scan and kernel).
//   - The node that was asked, called the coordinator, merges the results and evaluates the rest (packages
//     plan and promengine).
//
// A small panel does the first three at once, and checks afterwards that its replicas had come far enough. See ahead.go.
//
// Invariants:
//   - An answer marked complete reflects every point that was acknowledged before the query began, and each of
//     them once.
//   - A partition is reported missing only if no majority of its replicas answers, or none of them can serve
//     it for ten seconds. Slow work is never a reason.
//   - No answer is silently truncated: a query over a limit fails, and the error names the limit.
package query

import (
	"errors"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/fanout"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Kinds of failure, to be told apart with errors.Is. A query whose caller has
// gone fails with its context's error.
var (
	// ErrBadQuery: the query can't be parsed, or its arguments make no sense.
	ErrBadQuery = errors.New("bad query")
	// ErrExecution: PromQL has no answer for this data, as with a many-to-many match.
	ErrExecution = errors.New("query cannot be evaluated")
	// ErrLimit: the query is over the limit that the error's text names.
	ErrLimit = budget.ErrExceeded
	// ErrTooCostly comes with ErrLimit or ErrExecution: the query took all the memory or time
	// that it could have, or crashed the process that it ran in. Asking again would cost as much.
	ErrTooCostly = errors.New("query too costly")
	// ErrNotOnAll comes with ErrBug: some replica has not panicked, and may serve the query once it has caught up or is back.
	ErrNotOnAll = errors.New("a replica has yet to try the query")
	// ErrBug comes with ErrExecution: the query panicked.
	ErrBug = errors.New("query met a bug")
	// ErrUnavailable: the cluster can't take the query now; it may later.
	ErrUnavailable = errors.New("query unavailable")
)

// failure makes an error match one of the kinds above, without changing its text.
type failure struct{ kind, cause error }

func (f failure) Error() string   { return f.cause.Error() }
func (f failure) Unwrap() []error { return []error{f.kind, f.cause} }

// Options adjust one query. The zero value suits a dashboard.
type Options struct {
	// Background work, such as rules, yields to dashboards. It is not counted against the tenant's concurrent
	// queries, so its caller must bound it. It fails on a limit only if it would do so on an idle cluster too, so
	// time spent waiting does not count against it.
	Background bool
	// Upkeep is the cluster's own work, to which the tenant's max_query_series does not apply. Its memory is still bounded.
	Upkeep bool
	// View, if set, saves the query its own probe. The answer then holds
	// everything acknowledged before Engine.View was called.
	View *View
	// Timeout, if set, shortens the tenant's limit on a dashboard's time.
	Timeout time.Duration
	// Lookback, if set, replaces the five minutes for which a point stays current.
	Lookback time.Duration
	// RecordInterval, if set, has Instant and Range take deltas as a recording rule of that interval does.
	RecordInterval time.Duration
	// Filter narrows every selection.
	Filter Filter
	// Raw forbids reading downsampled points. Background work never reads them.
	Raw bool
	// Estimate allows answers that downsampled points give only roughly. The tenant's settings may allow that too.
	Estimate bool
	// NoCache has every step computed, and the answer not kept for the next refresh.
	NoCache bool
	// HoldMemory counts the answer's memory against the tenant until the query's context ends. It is for a caller
	// that may be slow to pass the answer on.
	HoldMemory bool
	// Outlook, if set, has every selected series checked against it, which gives Coverage.Lagging.
	Outlook *watermark.Outlook
	// CompleteBeyond, if set with an Outlook, asks for an answer without the series whose watermarks are not beyond
	// that time. The caller must check that each of those is listed as Omitted.
	CompleteBeyond int64
	// Asker, if set, names background work that is repeated. If that work has crashed most replicas of a partition, it fails with ErrBug.
	Asker string
	// Group, unless it is 0, tells the tenant's rule groups apart. The nodes then keep its long windows for its next evaluation.
	Group uint64

	spent      time.Duration // on parsing, which counts towards the timeout
	looksSmall bool          // so that it may read ahead
	wasQuick   bool          // see Prepared
}

// Coverage says how far an answer can be trusted.
type Coverage struct {
	// Complete is true only if the answer reflects every point acknowledged
	// before the query began.
	Complete bool
	// Missing are the partitions for which that could not be established, in
	// order. It is empty in an incomplete answer if the tenant's partitions
	// could not be learned from the catalog.
	Missing []model.Partition
	// Unreadable are those of them that have a majority, but no replica that could serve the read.
	Unreadable []model.Partition
	// Lost says that for one of those, every replica has found the points damaged or missing from the bucket.
	Lost bool
	// Recovered are those of them that were read, but of which a recovery may have lost points. Background work has none.
	Recovered []model.Partition
	// RecoveredAt is the time of the latest of those recoveries.
	RecoveredAt int64
	// Uncopied, unless it is empty, is the warning that the tenant may lack points which another cluster has taken.
	Uncopied string
	// Behind is the part of the Notice which says that of an answer that is otherwise complete.
	Behind string
	// LatestRecovery is RecoveredAt, but is also set for background work, and once the loss has been accepted.
	LatestRecovery int64
	// AwaitsRestore says that background work has read a time of which a restore may still bring points.
	AwaitsRestore bool
	// Watermark is the time before which no more data was on its way when the
	// query began, or 0 if that is not known. It is the tenant's, or later if the selected series were checked against an outlook.
	Watermark int64
	// Lagging has the selected series that are not complete up to the limit of Options.Outlook. One may be listed twice.
	Lagging []LaggingSeries
	// Downsampled says that some series were read at the resolution of an hour, so that the values of a long range may be estimates.
	Downsampled bool
	// Estimated says that this was for windows that do not lie on whole hours, whose values are estimates.
	Estimated bool
	// ExpiredUntil, unless it is 0, says that the read reached back beyond this time, before which points have expired.
	ExpiredUntil int64
	// Rejection, if set, says that series which the read could have selected may have been rejected.
	Rejection *tenant.Rejection
	// Notice, unless it is empty, warns that another choice of the tenant's may have cut the answer short.
	Notice string
	// ByTenant takes the place of Rejection, Notice and Answer.Late in a read of several tenants.
	ByTenant map[string]TenantWarnings
	// DisputedLabel is the tenant's replica label, if series that differ only in it had different values for one time, and
	// targets may use that name too. They have been read as one, but may not be the halves of a pair.
	DisputedLabel string
	// SecondWriters, unless it is empty, is the warning that the answer has one writer's points of a series that had several.
	// Background work has none, since a rule would otherwise stop for as long as both write.
	SecondWriters string
	// MayOverlap says that a pair's series began or ended among too many to find out which replaced which.
	MayOverlap bool
}

// LacksOnlySecondWriters reports whether an answer is incomplete for no other reason than SecondWriters.
func (c *Coverage) LacksOnlySecondWriters() bool {
	return c.SecondWriters != "" && len(c.Missing) == 0 && c.Uncopied == "" && c.RecoveredAt == 0
}

// A LaggingSeries is a series and its watermark.
type LaggingSeries = scan.LaggingSeries

// Answer is the result of a PromQL query. The caller owns all of it.
type Answer struct {
	Coverage
	Value    parser.Value
	Warnings annotations.Annotations
	Stats    Stats
	// Late, unless it is empty, warns that selected series are waiting in a sender that was turned away.
	Late string
}

// Path is how a query was evaluated.
type Path string

// The paths, fastest first.
const (
	Fused    Path = "fused"    // by the nodes that hold the series, so that the coordinator combined only groups
	Gathered Path = "gathered" // without Prometheus's engine, but single series or very many groups were combined on the coordinator
	Mixed    Path = "mixed"    // in part like those, and the rest by Prometheus's engine
	Raw      Path = "raw"      // by Prometheus's engine, from all the points
)

// Stats say where a query's time went.
type Stats struct {
	Path Path
	// Probe, Queue and Fetch are the waits for majorities, for admission
	// and for the nodes. The rest of Total is evaluation here.
	Probe, Queue, Fetch, Total time.Duration
	Series, Points             int64
	// KeptPoints did not have to be read, since a rule's kept windows stood for them.
	KeptPoints int64
	// ReusedSteps were taken from an earlier answer. Nothing else here includes them.
	ReusedSteps int
	Calls       []CallStats
}

// CallStats describe one call to one node.
type CallStats struct {
	Node       rpc.NodeID
	Partitions int
	Why        fanout.Why
	// Start is counted from the start of the query.
	Start, Took time.Duration
	Outcome     string
	Bytes       int
	scan.Work
}
