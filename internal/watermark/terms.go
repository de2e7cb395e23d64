package watermark

import (
	"math"

	"github.com/harborlight/tidemark/internal/tenant"
)

// Times and durations in this package are milliseconds.
const (
	second = 1000
	minute = 60 * second
	// never stands for a time that is not known yet.
	never = math.MaxInt64
)

// Terms are all that a watermark depends on of a tenant. They are not kept in
// the State, so a change of settings takes effect at once, and a tenant that a
// partition has never heard of has a watermark too.
type Terms struct {
	Tenant            string
	Lateness, Horizon int64
}

// TermsOf returns a tenant's terms.
func TermsOf(t *tenant.Tenant) Terms {
	return Terms{t.ID, t.Settings.Lateness().Milliseconds(), t.Settings.RetryHorizon().Milliseconds()}
}

// A ceiling is how far a watermark may go: no further than mark, nor than it
// could have gone when the partition's clock read clock.
type ceiling struct{ mark, clock int64 }

func unlimited() ceiling               { return ceiling{math.MaxInt64, math.MaxInt64} }
func clockCeiling(clock int64) ceiling { return ceiling{math.MaxInt64, clock} }
func markCeiling(mark int64) ceiling   { return ceiling{mark, math.MaxInt64} }

func (c ceiling) lower(d ceiling) ceiling { return ceiling{min(c.mark, d.mark), min(c.clock, d.clock)} }

func (c ceiling) notBefore(t int64) ceiling { return ceiling{max(c.mark, t), max(c.clock, t)} }

func (c ceiling) watermark(t Terms) int64 { return min(c.mark, c.clock-t.Lateness) }
