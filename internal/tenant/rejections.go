package tenant

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	// A tenant keeps maxRejections, and each has names of up to maxRejectionBytes. Beyond those they become vaguer.
	maxRejections     = 8
	maxRejectionBytes = 4 << 10
)

// Causes is a set of reasons for which points are missing.
type Causes uint8

// The causes of a Rejection. Only Chosen is noted before cluster version 11.
const (
	// Chosen says that the tenant's settings reject new series.
	Chosen Causes = 1 << iota
	// ConflictingSenders says that series had several writers, of which all but one were stored apart.
	ConflictingSenders
	// RepeatedDeltas says that deltas were taken for retries, although no request is known to have failed.
	RepeatedDeltas
	// DoubledDeltas, from cluster version 12, says that equal deltas of one request were added up, although one may be a retry.
	DoubledDeltas
)

// A Rejection says that some of a tenant's points may have been turned away for good, so that they are lost.
type Rejection struct {
	// Causes is 0 for Chosen alone.
	Causes Causes `json:"causes,omitempty"`
	// From and Until bound the times of those points.
	From  int64 `json:"from"`
	Until int64 `json:"until"`
	// Metrics are those of the series. If there are none, they may be of any metric.
	Metrics []string `json:"metrics,omitempty"`
	// Recorded are the metrics that rules may have made of them.
	Recorded []string `json:"recorded,omitempty"`
	// Scope bounds the labels of the series, but not of what rules have made of them. It is empty before cluster version 11.
	Scope Scope `json:"scope,omitempty"`
}

// For returns a copy that has other causes.
func (r Rejection) For(causes Causes) Rejection {
	if r.Causes = causes; causes == Chosen {
		r.Causes = 0
	}
	return r
}

// Why returns its causes.
func (r Rejection) Why() Causes { return cmp.Or(r.Causes, Chosen) }

// OfAnyMetric reports whether the rejection no longer knows its metrics.
func (r Rejection) OfAnyMetric() bool { return len(r.Metrics) == 0 }

// Covers reports whether the rejection has all the causes, times and rejected metrics of another.
func (r Rejection) Covers(other Rejection) bool {
	isNew := func(metric string) bool { return !slices.Contains(r.Metrics, metric) }
	hasMetrics := r.OfAnyMetric() || (!other.OfAnyMetric() && !slices.ContainsFunc(other.Metrics, isNew))
	return hasMetrics && r.Scope.Covers(other.Scope) && other.Why()&^r.Why() == 0 && r.From <= other.From && other.Until <= r.Until
}

// Union returns a rejection that covers both.
func (r Rejection) Union(other Rejection) Rejection {
	union := func(a, b []string) []string { return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b)))) }
	vague := Rejection{From: min(r.From, other.From), Until: max(r.Until, other.Until)}.For(r.Why() | other.Why())
	vague.Scope = r.Scope.Union(other.Scope)
	both := vague
	both.Metrics, both.Recorded = union(r.Metrics, other.Metrics), union(r.Recorded, other.Recorded)
	if r.OfAnyMetric() || other.OfAnyMetric() || both.NameBytes()-both.Scope.bytes() > maxRejectionBytes {
		return vague
	}
	return both
}

// NameBytes is the size of the names, with one more byte for each.
func (r Rejection) NameBytes() (bytes int) {
	for _, name := range slices.Concat(r.Metrics, r.Recorded) {
		bytes += len(name) + 1
	}
	return bytes + r.Scope.bytes()
}

// Series names the rejected series, for a message.
func (r Rejection) Series() string {
	return "new series of " + r.metrics() + r.Scope.String()
}

func (r Rejection) metrics() string {
	if r.OfAnyMetric() {
		return "many metrics"
	}
	return strings.Join(r.Metrics, ", ")
}

func (r Rejection) caps() string {
	if len(r.Scope) > 0 {
		return "limit in series_budgets or max_series_per_metric"
	}
	return "max_series_per_metric"
}

// Warning is for an answer or a rule that the rejection could have changed.
func (r Rejection) Warning() string {
	date := func(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
	span := fmt.Sprintf("from %s until %s", date(r.From), date(r.Until))
	var texts []string
	if r.Why()&Chosen != 0 {
		texts = append(texts, fmt.Sprintf("%s may be missing %s, because the tenant has chosen to reject them; "+
			"tidemark tenant allow, or a higher %s, ends that", r.Series(), span, r.caps()))
	}
	if r.Why()&ConflictingSenders != 0 {
		texts = append(texts, fmt.Sprintf("points of %s may be missing or mixed up %s, because several senders write one series; "+
			"the warning conflicting_senders in the answers to their writes says how to keep them apart", r.metrics(), span))
	}
	if r.Why()&RepeatedDeltas != 0 {
		texts = append(texts, fmt.Sprintf("counts of %s may be too low %s, because equal deltas of one time were taken for retries; "+
			"if they are of several senders, give each a label of its own", r.metrics(), span))
	}
	if r.Why()&DoubledDeltas != 0 {
		texts = append(texts, fmt.Sprintf("counts of %s may be too high %s, because one request had equal resources, which may be an export and its retry; "+
			"give each sender an attribute of its own, or set ignore_host: true in the Collector's statsd receiver", r.metrics(), span))
	}
	return "rejected: " + strings.Join(texts, ". Also, ")
}

// Rejections cover every point that has been turned away for one of the Causes. The latest is last.
type Rejections []Rejection

// With returns a copy that also covers r. It decides what applying a change of the catalog does, so it must not change.
func (all Rejections) With(r Rejection) Rejections {
	all, r = slices.Clone(all), r.Union(r)
	last := len(all) - 1
	if last >= 0 && all[last].Causes == r.Causes && slices.Equal(all[last].Metrics, r.Metrics) && all[last].overlaps(r.From, r.Until) {
		all[last] = all[last].Union(r)
		return all
	}
	if len(all) == maxRejections {
		all = slices.Replace(all, 0, 2, all[0].Union(all[1]))
	}
	return append(all, r)
}

// Cover reports whether each of some rejections is covered by one of these.
func (all Rejections) Cover(some ...Rejection) bool {
	return !slices.ContainsFunc(some, func(r Rejection) bool {
		return !slices.ContainsFunc(all, func(noted Rejection) bool { return noted.Covers(r) })
	})
}

func (r Rejection) overlaps(minT, maxT int64) bool { return r.From <= maxT && minT <= r.Until }

// Latest returns the latest that has one of some causes and covers a time, or nil.
func (all Rejections) Latest(causes Causes, at int64) *Rejection {
	for i, r := range slices.Backward(all) {
		if r.Why()&causes != 0 && r.overlaps(at, at) {
			return &all[i]
		}
	}
	return nil
}

// AffectingRecords returns the latest on which a metric's records between two times may rest, or nil. reach says how far back its
// rules read, and is called only if that matters.
func (all Rejections) AffectingRecords(metric string, minT, maxT int64, reach func() time.Duration) *Rejection {
	for i, r := range slices.Backward(all) {
		if metric != "" && (r.OfAnyMetric() || slices.Contains(r.Recorded, metric)) && r.overlaps(minT-reach().Milliseconds(), maxT) {
			return &all[i]
		}
	}
	return nil
}

// Affecting returns the latest that could have changed a metric between two times, or nil. An empty name is any metric.
// The matchers, which are optional, are those of the selector that reads it. They must be compiled.
func (all Rejections) Affecting(metric string, minT, maxT int64, matchers ...*labels.Matcher) *Rejection {
	for i, r := range slices.Backward(all) {
		// A rule may give its output any labels, and a rejection that has lost its metrics has lost the recorded ones too.
		mayBeRecorded := r.OfAnyMetric() || slices.Contains(r.Recorded, metric) || (metric == "" && len(r.Recorded) > 0)
		mayBeSent := (metric == "" || slices.Contains(r.Metrics, metric)) && !r.Scope.Excludes(matchers)
		if (mayBeRecorded || mayBeSent) && r.overlaps(minT, maxT) {
			return &all[i]
		}
	}
	return nil
}
