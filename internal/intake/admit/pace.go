package admit

import "time"

// TurnLength is how often [Gate.Turn] and [Gate.Pace] are to be called.
const TurnLength = 100 * time.Millisecond

const (
	// What a tenant was given counts this much less with each turn, so "lately" is about two seconds.
	fading = 0.95
	// A tenant's usual rate follows its recent one in about 20 s. A noisy one takes 5 minutes to prove it lasting.
	learning, doubting = 1.0 / 200, 1.0 / 3000
	// A wait, or being swamped, is remembered for this many turns.
	memoryTurns = 100

	// The window is never narrower, or half as narrow for a noisy tenant. Any one request fits while it is not full.
	narrowest = 2 << 20
	// So much may be sent lately by a tenant that writes too seldom to have a usual rate.
	seldom = 128 << 10
	// Refusing a small request costs nearly as much as storing it, and it comes back.
	// So the first bytes of each request take little of the window, unless its tenant is noisy.
	smallBytes, smallDiscount = 64 << 10, 6

	// Work that waits this long for a processor makes neighbours slower.
	busyLag = 3 * time.Millisecond
	// A write is slow if it is still under way after so many turns, and later stuck.
	slowTurns, stuckTurns = 3, 10
)

// A pace keeps what is under way down to what the cluster gets done promptly.
//
// A tenant's usual traffic, and as much again, passes freely. All the rest is
// surge, and shares one window, which opens while writes are quick and closes
// while they are not. So an overload waits outside, undecoded, where it costs
// nothing, and falls on those who brought it.
type pace struct {
	window float64
	// leash is the window for a noisy tenant.
	leash float64
	peak  int // the most surge under way in this turn
	// trust is the part of their usual traffic that tenants are granted. It falls only if that alone is too much.
	trust float64

	turn    int
	cohorts [stuckTurns + 1]cohort // by turn
	// surge is the bytes in the cohorts. Older requests don't count, or a stalled partition could fill the window.
	surge   int
	swamped int // turns for which that is still remembered
}

// A cohort is the requests that entered in one turn.
type cohort struct{ entered, open, surge int }

// A stamp says when a request entered, and as what.
type stamp struct {
	turn         int
	surge, noisy bool
}

// weigh returns how much of the window a request of so many bytes takes.
func (s stamp) weigh(bytes int) int {
	if s.noisy {
		return bytes
	}
	return min(bytes, smallBytes)/smallDiscount + max(0, bytes-smallBytes)
}

// A flow is what one tenant is given, in bytes that fade.
type flow struct {
	recent, usual float64
	waited        int // turns for which that is still remembered
	// leashed outlasts noisy for as long as the tenant has to wait.
	noisy, leashed bool
}

func newPace() *pace { return &pace{window: narrowest, leash: narrowest, trust: 1, turn: stuckTurns} }

func (p *pace) isSurge(s *share, bytes int) bool {
	return s.backfill || s.recent+float64(bytes) > p.trust*(2*s.usual+seldom)
}

func (p *pace) allows(s *share, bytes int) bool {
	window := p.window
	if s.noisy {
		window = p.leash
	}
	return float64(p.surge) < window || !p.isSurge(s, bytes)
}

func (p *pace) cohort(turn int) *cohort { return &p.cohorts[turn%len(p.cohorts)] }

func (p *pace) started(s *share, bytes int) stamp {
	c := p.cohort(p.turn)
	c.entered, c.open = c.entered+1, c.open+1
	return stamp{p.turn, p.isSurge(s, bytes), s.noisy}
}

func (p *pace) resized(s stamp, from, to int) {
	if s.surge && p.turn-s.turn <= stuckTurns {
		bytes := s.weigh(to) - s.weigh(from)
		p.cohort(s.turn).surge += bytes
		p.surge += bytes
		p.peak = max(p.peak, p.surge)
	}
}

func (p *pace) ended(s stamp) {
	if p.turn-s.turn <= stuckTurns {
		p.cohort(s.turn).open--
	}
}

// lingers reports whether most of the requests that entered so many turns ago are still under way.
func (p *pace) lingers(turns int) bool {
	c := p.cohort(p.turn - turns)
	return 2*c.open > c.entered
}

// Pace tells a paced Gate how long work has waited for a processor in this turn, usually and at worst,
// and how long writes are at present made to idle on their way, which makes them not slow but many.
//
// The window closes when writes are stuck, or when they are slow and the processors
// are the reason. A surge of many tenants may thus fill the machine. One tenant's
// may not: it gives way as soon as its neighbours would notice.
func (g *Gate) Pace(usual, worst, idling time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	p := g.pace
	idle := int((idling + TurnLength/2) / TurnLength)
	floor := float64(narrowest * (1 + idle))
	stuck, slow, busy := p.lingers(stuckTurns), p.lingers(min(slowTurns+idle, stuckTurns)), usual > busyLag
	if p.swamped = max(0, p.swamped-1); stuck || slow && busy {
		p.swamped = memoryTurns
	}
	if stuck && busy && p.window <= floor {
		p.trust = max(0.01, p.trust*0.85)
	} else if !slow || !busy {
		p.trust = min(1, p.trust*1.1)
	}
	inUse := min(p.window, float64(p.peak))
	switch {
	case p.swamped == memoryTurns:
		p.window = inUse * 0.85
	case p.window > 2*inUse:
		// It stays near what is in use, so that a surge starts slowly and not with a shock.
		p.window *= 0.98
	case slow || p.swamped > memoryTurns-2*stuckTurns:
		p.window *= 1.05
	default:
		p.window *= 1.25
	}
	if p.leash *= 1.05; worst > busyLag {
		p.leash = min(p.leash, inUse) * 0.8
	}
	p.window = max(p.window, floor)
	p.leash = min(max(p.leash, floor/2), p.window)

	p.turn++
	p.surge -= p.cohort(p.turn).surge
	p.peak, *p.cohort(p.turn) = p.surge, cohort{}
	g.learn()
	g.findNoisy()
	g.serve()
}

// learn updates the tenants' usual rates. What swamps the node never becomes usual.
func (g *Gate) learn() {
	for _, s := range g.shares {
		if s.waited = max(0, s.waited-1); s.waiters.Len() > 0 {
			s.waited = memoryTurns
		}
		s.leashed = s.noisy || s.leashed && s.waited > 0
		switch {
		case s.backfill, s.waited > 0 && g.pace.swamped > 0:
		case s.waited > 0 && s.leashed:
			s.usual += (s.recent - s.usual) * doubting
		default:
			s.usual += (s.recent - s.usual) * learning
		}
	}
}

// findNoisy marks the tenant that sends over a third of everything and twice as much as any other, with all
// backfill as one. Its neighbours must have settled in: after a start, every tenant has time to show what is usual.
func (g *Gate) findNoisy() {
	var all, backfill, first flow
	var second float64
	rank := func(f flow) {
		if second = max(second, min(first.recent, f.recent)); f.recent > first.recent {
			first = f
		}
	}
	for _, s := range g.shares {
		if all.recent, all.usual = all.recent+s.recent, all.usual+s.usual; s.backfill {
			backfill.recent += s.recent
		} else {
			rank(s.flow)
		}
	}
	rank(backfill)
	others := all.recent - first.recent
	noisy := first.recent > max(all.recent/3, 2*second) && others >= 1 && all.usual-first.usual >= others/2
	for _, s := range g.shares {
		s.noisy = noisy && (s.recent == first.recent || s.backfill && backfill.recent == first.recent)
	}
}
