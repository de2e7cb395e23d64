package watermark

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// maxPins bounds one tenant's pins. Beyond it, pins are merged into stricter ones.
const maxPins = 16

// A pin is a hold that a partition has taken up. A tenant has at most one for
// refusals. Of its others, none is both lower and longer than another.
type pin struct {
	ceiling
	kind                   Kind
	since, until           int64
	intake                 rpc.NodeID
	sender, reason, detail string
}

// Needs reports whether a hold would change anything. A leader leaves the others out of the log.
func (s *State) Needs(h Hold) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, ok := s.pinFor(h)
	return ok || s.teaches(&h, s.ceiling(h.Terms).watermark(h.Terms))
}

// LastRelease returns the time of the latest release of any tenant, or zero.
func (s *State) LastRelease() (at int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, t := range s.releases {
		at = max(at, t)
	}
	return at
}

func (s *State) pinFor(h Hold) (pin, bool) {
	if h.Until <= s.Clock() || h.Seen <= s.releases[h.Tenant] {
		return pin{}, false
	}
	pins := s.pins[h.Tenant]
	p := pin{ceiling: s.ceiling(h.Terms), kind: h.Kind, since: h.Seen, until: h.Until, sender: h.Sender, reason: h.Reason, detail: h.Detail}
	if h.Kind == Refused {
		return p, !slices.ContainsFunc(pins, func(q pin) bool { return q.kind == Refused && q.until >= p.until })
	}
	mark := p.watermark(h.Terms)
	if h.To <= mark || s.excused(&h, mark) {
		return pin{}, false // It is too late for these points, and a slow clock must not stop alerts.
	}
	p.ceiling = markCeiling(max(h.From, mark+1) - 1)
	return p, !slices.ContainsFunc(pins, func(q pin) bool { return q.covers(p) })
}

func (p pin) covers(q pin) bool {
	return p.kind != Refused && q.kind != Refused && p.mark <= q.mark && p.until >= q.until
}

func (s *State) place(h Hold, intake rpc.NodeID) {
	s.learn(&h, s.ceiling(h.Terms).watermark(h.Terms))
	p, ok := s.pinFor(h)
	if !ok {
		return
	}
	p.intake = intake
	pins := s.pins[h.Tenant]
	for _, q := range pins {
		if q.kind == p.kind {
			p.since = min(p.since, q.since)
			if q.reason == p.reason {
				p.detail = cmp.Or(p.detail, q.detail)
			}
		}
	}
	pins = slices.DeleteFunc(pins, func(q pin) bool { return p.covers(q) || (p.kind == Refused && q.kind == Refused) })
	pins = append(pins, p)
	slices.SortStableFunc(pins, func(a, b pin) int {
		return cmp.Or(cmp.Compare(min(a.kind, InFlight), min(b.kind, InFlight)), cmp.Compare(a.until, b.until))
	})
	if n := len(pins); n > maxPins {
		pins[n-2].until = pins[n-1].until
		pins = pins[:n-1]
	}
	s.pins[h.Tenant] = pins
}
