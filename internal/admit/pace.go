package admit

import (
	"math"
	"time"
)

const (
	// From this wait for a processor, a tenant that outweighs all others together is slowed for their sake.
	busyLag   = 3 * time.Millisecond
	busyFloor = 2 << 20
	// From this one all the heaviest tenants are, before the log's own work suffers.
	swampedLag   = 25 * time.Millisecond
	swampedFloor = 8 << 20

	// A tenant has company for this many calls of Pace after another has written.
	companyTurns = 150
)

// A pace is how much one tenant may hold, given how busy the processors are.
type pace struct {
	dominant, heavy window
	peak            int // the most that one tenant has held since the last turn
	last            shareKey
	company         int
}

func newPace() pace {
	return pace{dominant: window{size: math.MaxInt32}, heavy: window{size: math.MaxInt32}}
}

// allows returns the most that a tenant may hold while all others hold so much.
func (p *pace) allows(others int) int { return min(p.heavy.size, max(p.dominant.size, others)) }

func (p *pace) note(who shareKey, held int) {
	if who.backfill {
		who.tenant = ""
	}
	if who != p.last && p.last != (shareKey{}) {
		p.company = companyTurns
	}
	p.last, p.peak = who, max(p.peak, held)
}

// Pace tells g how long work now waits for a processor. It is to be called about ten times a second.
//
// While that wait is short, any tenant may use all the processors. As it grows,
// what the heaviest tenants may hold shrinks, down to one request at a time.
// The others, whose requests are few or small, never reach that bound.
func (g *Gate) Pace(lag time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	p := &g.pace
	p.company = max(0, p.company-1)
	p.dominant.adjust(lag > busyLag && p.company > 0, p.peak, busyFloor)
	p.heavy.adjust(lag > swampedLag, p.peak, swampedFloor)
	p.peak = 0
	g.serveTurns(g.turns.Len())
}

// A window closes quickly, from what is really in use, and opens again by degrees.
type window struct{ size int }

func (w *window) adjust(congested bool, peak, floor int) {
	if congested {
		w.size = max(floor, min(w.size, peak)/3*2)
	} else {
		w.size += min(w.size/10, math.MaxInt32-w.size)
	}
}
