package rules

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/tenant"
)

// Warning says why the rule's window at some time, or a later one, may be short although it is complete.
// It is empty if there is no such reason.
func (r *Rule) Warning(t *tenant.Tenant, at int64) string {
	const lookback = 5 * time.Minute
	for _, s := range r.reads {
		if found := t.Rejections.Affecting(s.name, at-(s.reach+lookback).Milliseconds(), math.MaxInt64); found != nil {
			return found.Warning()
		}
	}
	if slices.ContainsFunc(r.reads, func(s selector) bool { return s.reach > t.Settings.Retention() }) {
		return fmt.Sprintf("expired: the rule looks back further than the tenant's retention_days, which is %v",
			t.Settings.RetentionDays)
	}
	return ""
}

// RecordedFrom returns the metrics that some groups may record from the given ones, also by way of each other.
// A flow does not say which of its rules reads what, so those are all the metrics of a group that reads any.
func RecordedFrom(flows []Flow, metrics []string) (recorded []string) {
	readers := map[string][]int{}
	for i, f := range flows {
		for _, s := range f.reads {
			readers[s.name] = append(readers[s.name], i)
		}
	}
	reached := make([]bool, len(flows))
	// A selector without a name may read any metric.
	for pending := append([]string{""}, metrics...); len(pending) > 0; pending = pending[1:] {
		for _, i := range readers[pending[0]] {
			if !reached[i] {
				reached[i] = true
				pending, recorded = append(pending, flows[i].records...), append(recorded, flows[i].records...)
			}
		}
	}
	return recorded
}
