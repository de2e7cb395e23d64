package watermark

import (
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// This file has what an intake says in the place of thousands of holds. All of it needs cluster version 11.
//
//   - AllRefused says that it refuses most tenants. That is shut rough time, like any outage.
//   - AllBehind says that any tenant's writes may be waiting in a queue. It is a brake on the partition's clock.
//   - Heartbeat.Through says that some holds did not fit and will follow. The clock stops there meanwhile.
//
// Invariant: each keeps every watermark at least as far back, for at least as long, as the holds that it stands for.
// Stopping the clock does that without a look at any tenant, since no trouble, rough span or doubt ends while the clock stands.
// Only an outlook's Limit goes on meanwhile, for the series that lack nothing.

// A brake keeps the clock from passing a time, until every intake has reported its holds up to another.
type brake struct {
	clock, until int64
	intake       rpc.NodeID
	detail       string
}

func (b brake) covers(other brake) bool { return b.clock <= other.clock && b.until >= other.until }

// Heard returns the time up to which every intake has been heard. The clock is behind it only while a crowd holds it.
// A shard dates its writes by this time.
func (s *State) Heard() int64 { return max(s.heard.Load(), s.Clock()) }

func (s *State) needsCrowdHold(h *Hold) bool {
	if h.Kind == AllRefused {
		return true
	}
	return h.Until > s.Clock() && !slices.ContainsFunc(s.brakes, func(b brake) bool { return b.covers(brakeOf(h, 0)) })
}

func brakeOf(h *Hold, intake rpc.NodeID) brake {
	return brake{clock: h.From, until: h.Until, intake: intake, detail: h.Detail}
}

func (s *State) addCrowdHold(h *Hold, intake rpc.NodeID) {
	switch {
	case h.Kind == AllRefused:
		s.noteRough(mostRefused, nil, true)
	case s.needsCrowdHold(h):
		added := brakeOf(h, intake)
		s.brakes = append(slices.DeleteFunc(s.brakes, added.covers), added)
	}
}

// brakedClock returns how far the clock may go once the intakes have been heard up to a time, and drops the brakes
// that have ended by then.
func (s *State) brakedClock(heard int64) int64 {
	reported := heard
	for i := range s.intakes {
		if in := &s.intakes[i]; !in.Away && in.Through != 0 {
			reported = min(reported, in.Through)
		}
	}
	s.brakes = slices.DeleteFunc(s.brakes, func(b brake) bool { return b.until <= reported })
	next := reported
	for _, b := range s.brakes {
		next = min(next, b.clock)
	}
	return max(next, s.Clock())
}

// addCrowds lets an outlook's Limit go on while a crowd holds the clock. Any sender may be in trouble from there on, as in
// rough time. So a series that lacks no point is complete, and its alerts need not wait.
func (s *State) addCrowds(o Outlook) Outlook {
	if lag := s.Heard() - s.Clock(); lag > 0 {
		o.Troubles = mergeTroubles(o.Troubles, []Trouble{{Span: Span{From: o.Limit + 1, To: s.Heard() + loadBalancerDelay}}})
		o.Limit += lag
	}
	return o
}

// explainCrowds names the brake and the intake that keep the clock furthest back.
func (s *State) explainCrowds(t Terms) (causes []Cause) {
	behind := func(intake rpc.NodeID, clock int64, what string) {
		if clock = max(clock, s.Clock()); s.Heard()-clock <= overdue || (len(causes) > 0 && causes[0].Since <= clock) {
			return
		}
		name := ""
		if i, ok := s.find(intake); ok {
			name = s.intakes[i].Name
		}
		detail := fmt.Sprintf("%s holds all tenants %s back: %s", describe(intake, name), span(s.Heard()-clock), what)
		causes = []Cause{{Reason: ReasonIntakeBehind, Since: clock, Detail: detail, Intake: intake, Ceiling: clock - t.Lateness}}
	}
	for _, b := range s.brakes {
		behind(b.intake, b.clock, b.detail)
	}
	for _, in := range s.intakes {
		if !in.Away && in.Through != 0 {
			behind(in.ID, in.Through, "it has more late or failed writes to report than one heartbeat carries")
		}
	}
	return causes
}
