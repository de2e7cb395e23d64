package watermark

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/watermark/watermarkpb"
)

// This file says since when all of a tenant's writes have been on time.
//
// A lost node holds every tenant, though few of their points turn out to be late. So rules read each window when it
// would have been due, and keep the result until the watermark has passed it (rules.ReadAhead).
//
// Invariant: if an outlook IsOnTimeSince the Limit of an earlier one, no live sender's point up to that Limit has been
// stored between the two.

// leastWatchedLateness spares most writes a look at their tenant's terms. One with less is never known to be on time.
const leastWatchedLateness = 4 * second

// lateWrites has only the tenants that have had one.
type lateWrites struct {
	// at is when each had its last, and knownSince when the partition began to note them, or zero.
	at         map[string]int64
	knownSince int64
	// passed has those that the watermark had passed. See late_writes.go.
	passed map[string]LateWrites
}

func newLateWrites() lateWrites {
	return lateWrites{at: map[string]int64{}, passed: map[string]LateWrites{}}
}

func (l lateWrites) toProto() []*watermarkpb.Release { return codec.ConvertMap(l.at, releaseToProto) }

// NoteOldest takes the oldest timestamp of a batch that has come through an intake, and whether the watermark has Passed it.
// Like Apply, it is for the log's entries.
func (s *State) NoteOldest(tenant string, oldest int64, isPassed bool) {
	age := s.Heard() - oldest
	if age < leastWatchedLateness && !isPassed {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.teams[tenant]
	if age >= leastWatchedLateness && (t == nil || age >= t.Lateness) {
		s.noteLate(tenant)
	}
	if isPassed || t == nil { // Passed knows nothing of a tenant that has long been silent here.
		s.notePassed(tenant, oldest)
	}
}

func (s *State) noteLate(tenant string) {
	if s.late.knownSince != 0 {
		s.late.at[tenant] = s.Heard()
	}
}

// watchLateWrites ends a tick.
func (s *State) watchLateWrites(expire bool) {
	switch {
	case s.version < versionReadingAhead:
	case s.late.knownSince == 0:
		s.late.knownSince = s.Heard()
	case expire:
		s.forgetPassed()
		s.late.knownSince = max(s.late.knownSince, s.Heard()-retention)
		maps.DeleteFunc(s.late.at, func(_ string, at int64) bool { return at <= s.late.knownSince })
	}
}

// onTimeSince is zero while a request may have been stored that has no answer yet, since a query need not see its points.
func (s *State) onTimeSince(terms Terms) int64 {
	t := s.teams[terms.Tenant]
	if s.late.knownSince == 0 || terms.Lateness < leastWatchedLateness || (t != nil && t.Lateness > terms.Lateness) {
		return 0
	}
	mayBeUnanswered := func(t *trouble) bool { return t.kind == InFlight || t.kind == Refused }
	if s.Heard() > s.Clock() || slices.ContainsFunc(s.troubles[terms.Tenant], mayBeUnanswered) { // A crowd's may be unreported.
		return 0
	}
	for r := range s.roughHolding(terms) {
		if r.cause == mostRefused { // It stands for such requests too.
			return 0
		}
	}
	return max(s.late.at[terms.Tenant], s.late.knownSince)
}

// IsOnTimeSince reports whether all of the tenant's writes are known to have come within its lateness since a time.
func (o *Outlook) IsOnTimeSince(at int64) bool { return o.OnTimeSince != 0 && o.OnTimeSince < at }
