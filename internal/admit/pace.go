package admit

import (
	"math"
	"time"
)

const (
	// Once any work waits this long for a processor, a tenant that outweighs all others together is slowed for their sake.
	busyLag   = 3 * time.Millisecond
	busyFloor = 2 << 20
	// Once most work waits this long, all the heaviest tenants are, before the log's own work suffers.
	swampedLag   = 25 * time.Millisecond
	swampedFloor = 8 << 20

	unbounded = math.MaxInt32

	// A tenant has company for this many calls of Pace after another has written.
	companyTurns = 150
)

// A pace is how much one tenant may hold, given how busy the processors are.
type pace struct {
	dominant, heavy int
	peak            int // the most that a tenant has been seen to hold since the last turn
	last            shareKey
	company         int
}

func newPace() pace {
	return pace{dominant: unbounded, heavy: unbounded}
}

// allows returns the most that a tenant may hold while all others hold so much.
func (p *pace) allows(others int) int { return min(p.heavy, max(p.dominant, others)) }

func (p *pace) note(who shareKey, held int) {
	if who.backfill {
		who.tenant = ""
	}
	if who != p.last && p.last != (shareKey{}) {
		p.company = companyTurns
	}
	p.last, p.peak = who, max(p.peak, held)
}

// Pace tells g how long work has lately waited for a processor, usually and at
// worst. It is to be called about ten times a second.
//
// While those waits are short, any tenant may use all the processors. As they grow,
// what the heaviest tenants may hold shrinks, down to one request at a time.
// The others, whose requests are few or small, never reach that bound.
func (g *Gate) Pace(usual, worst time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	p := &g.pace
	p.heavy = p.adjust(p.heavy, usual > swampedLag, swampedFloor)
	if p.company = max(0, p.company-1); p.company > 0 {
		// The window stays near what is in use, so a flood starts slowly and not with a shock.
		p.dominant = min(p.adjust(p.dominant, worst > busyLag, busyFloor), max(busyFloor, 2*p.peak))
	} else {
		p.dominant = unbounded
	}
	p.peak = 0
	g.serveTurns(g.turns.Len())
}

// adjust closes a window quickly, from what is really in use, and opens it by degrees.
func (p *pace) adjust(window int, congested bool, floor int) int {
	if congested {
		return max(floor, min(window, p.peak)/3*2)
	}
	return window + min(window/8, unbounded-window)
}
