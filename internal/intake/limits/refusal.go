// Package limits applies the limits that an operator has set for a tenant: on its series, and on its rates.
//
// Every decision is made before an entry is proposed, so nothing is ever acknowledged and then dropped. Each intake
// has a [Limiter], and the limiters agree through one [QuotaOwner] for each tenant. What a quota owner knows is soft:
// another can take its place at any moment, at the price of one more burst.
//
// Sharing a node between tenants, with or without limits, is the work of packages scheduler and budget.
//
// docs/limits.md states what users can rely on.
package limits

import (
	"fmt"
	"strconv"
	"time"

	"github.com/harborlight/tidemark/internal/watermark"
)

// The reasons for a refusal. A tenant's limit goes by the name of its setting.
const (
	MaxSeries          = "max_series"
	MaxSeriesPerMetric = "max_series_per_metric"
	SeriesBudgets      = "series_budgets"
	MaxNewSeries       = "max_new_series_per_second"
	MaxStoredBytes     = "max_stored_bytes"
	MaxPoints          = "max_points_per_second"
	Rejected           = "rejected_metrics"
	ConflictingValues  = "conflicting_values"
	ConflictingDeltas  = "conflicting_deltas"
	ConflictingSenders = "conflicting_senders"
	ClockAhead         = "clock_ahead"
	Overload           = "overload"
	Memory             = "memory"
	Unavailable        = "unavailable"
	Uncompared         = watermark.HoldUncompared
)

// A Refusal says why a write was not taken, or not all of it.
type Refusal struct {
	Reason string
	Detail string
	// RetryAfter is when it is worth sending the write again.
	RetryAfter time.Duration
	// Final says that the sender must not try again.
	Final bool
	// Estimate is what a final refusal takes to be full. See Limiter.Confirm.
	Estimate Estimate
}

func (r *Refusal) Error() string { return r.Reason + ": " + r.Detail }

// Refuse returns a Refusal that may be retried after the given time.
func Refuse(reason string, retryAfter time.Duration, format string, args ...any) *Refusal {
	return &Refusal{Reason: reason, RetryAfter: retryAfter, Detail: fmt.Sprintf(format, args...)}
}

func number(v float64) string { return strconv.FormatFloat(v, 'f', -1, 64) }
