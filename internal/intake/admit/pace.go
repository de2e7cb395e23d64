package admit

import (
	"math"
	"time"
)

const (
	// Once any work waits this long for a processor, a tenant that dominates the node is slowed for the others' sake.
	busyLag   = 3 * time.Millisecond
	busyFloor = 2 << 20
	// Once most work waits this long, all the heaviest tenants are, before the log's own work suffers.
	swampedLag   = 25 * time.Millisecond
	swampedFloor = 8 << 20

	unbounded = math.MaxInt32

	// A tenant has company for this many turns after another has written. A turn is a call of Pace.
	companyTurns = 150
	// What a tenant has sent counts this much less with each turn.
	fading = 0.97
)

// A pace is how much one tenant may hold, given how busy the processors are.
type pace struct {
	dominant, heavy int // the windows

	turn    int
	sent    float64 // by everyone, fading
	peak    int     // the most that a tenant has been seen to hold in this turn
	last    *flow
	company int
}

// A flow is the requests that are paced together: one tenant's live ones, or all backfill.
type flow struct {
	held int
	sent float64 // fading, as of turn
	turn int
}

func newPace() pace { return pace{dominant: unbounded, heavy: unbounded} }

// allows reports whether f may start another request while all flows together hold so much.
func (p *pace) allows(f *flow, used int) bool {
	p.see(f)
	if f.sent > p.sent/3 && f.held >= max(p.dominant, used-f.held) {
		return false
	}
	return f.held < p.heavy
}

func (p *pace) started(f *flow, bytes int) {
	p.see(f)
	f.sent, p.sent = f.sent+float64(bytes), p.sent+float64(bytes)
	if f != p.last && p.last != nil {
		p.company = companyTurns
	}
	p.last = f
}

func (p *pace) see(f *flow) {
	if f.turn != p.turn {
		f.sent, f.turn = f.sent*math.Pow(fading, float64(p.turn-f.turn)), p.turn
	}
	p.peak = max(p.peak, f.held)
}

// Pace tells g how long work has lately waited for a processor, usually and at
// worst. It is to be called about ten times a second.
//
// While those waits are short, any tenant may use all the processors. As they
// grow, what the heaviest tenants may hold shrinks, down to one request at a time.
// The first to be slowed is one that has sent over a third of everything lately,
// but never to less than all the others hold together.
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
	p.turn, p.sent, p.peak = p.turn+1, p.sent*fading, 0
	g.serveTurns(g.turns.Len())
}

// adjust closes a window quickly, from what is really in use, and opens it by degrees.
func (p *pace) adjust(window int, congested bool, floor int) int {
	if congested {
		return max(floor, min(window, p.peak)/3*2)
	}
	return window + min(window/8, unbounded-window)
}
