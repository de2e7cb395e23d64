package agents

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

// A Style is how one kind of sender batches and retries.
type Style struct {
	Name     string
	Timeout  time.Duration // of one attempt
	Batch    int           // the most points in a request
	Parallel int           // requests under way at once; above 1, a backlog arrives out of order
	Merges   bool          // a backlog is sent in full batches, not as the requests it would have been
	// In an irregular fleet, a relay that Shards divides its series among queues, and a sender that Shuffles has a
	// target's series in a new order each time.
	Shards, Shuffles bool

	MinBackoff, MaxBackoff time.Duration
	Growth                 float64 // of the backoff, with each failure
	Spread                 float64 // a wait is off by up to this fraction, either way
	// Impatient senders let Retry-After shorten a wait. The others only let it lengthen one.
	Impatient bool

	// Retries reports whether a status is worth another try. If not, the batch is dropped.
	Retries func(status int) bool
}

// Prometheus retries in order and eagerly, and drops on anything but a 5xx.
func Prometheus() Style {
	return Style{
		Name: "prometheus", Timeout: 30 * time.Second, Batch: 2000, Parallel: 1, Merges: true, Shards: true,
		MinBackoff: 30 * time.Millisecond, MaxBackoff: 5 * time.Second, Growth: 2, Impatient: true,
		Retries: func(status int) bool { return status >= 500 },
	}
}

// VMAgent retries in order and patiently.
func VMAgent() Style {
	return Style{
		Name: "vmagent", Timeout: time.Minute, Batch: 10000, Parallel: 1, Merges: true,
		MinBackoff: time.Second, MaxBackoff: time.Minute, Growth: 2, Spread: 0.1, Impatient: true,
		Retries: func(status int) bool { return !slices.Contains([]int{400, 409, 415}, status) },
	}
}

// Collector is the OpenTelemetry Collector, whose ten consumers retry each on its own.
func Collector() Style {
	return Style{
		Name: "otelcol", Timeout: 30 * time.Second, Batch: 8192, Parallel: 10, Shuffles: true,
		MinBackoff: 5 * time.Second, MaxBackoff: 30 * time.Second, Growth: 1.5, Spread: 0.5,
		Retries: func(status int) bool { return slices.Contains([]int{429, 502, 503, 504}, status) },
	}
}

// Telegraf gives up on an attempt quickly, and tries again at its next flush or later.
func Telegraf() Style {
	return Style{
		Name: "telegraf", Timeout: 5 * time.Second, Batch: 1000, Parallel: 1, Merges: true, Shuffles: true,
		MinBackoff: 10 * time.Second, MaxBackoff: time.Minute, Growth: 1.1,
		Retries: func(status int) bool {
			return status >= 500 || status == http.StatusTooManyRequests ||
				status == http.StatusUnauthorized || status == http.StatusForbidden
		},
	}
}

// Styles returns all four.
func Styles() []Style { return []Style{Prometheus(), VMAgent(), Collector(), Telegraf()} }

// Wait is the pause after a batch's nth failed attempt.
func (s Style) Wait(failures int, retryAfter time.Duration) time.Duration {
	backoff := float64(s.MinBackoff)
	for ; failures > 1 && backoff < float64(s.MaxBackoff); failures-- {
		backoff *= s.Growth
	}
	backoff = min(backoff, float64(s.MaxBackoff)) * (1 + s.Spread*(2*rand.Float64()-1))
	if s.Impatient && retryAfter > 0 {
		return retryAfter
	}
	return max(time.Duration(backoff), retryAfter)
}
