package limits

import "time"

// TickInterval is how often [Semaphore.Turn] and [Semaphore.Pace] are to be called.
const TickInterval = 100 * time.Millisecond

const (
	// Work that waits this long for a processor makes neighbours slower.
	busyLag = 3 * time.Millisecond
	// A write is slow if it is still under way after so many ticks, and later stuck.
	slowTicks, stuckTicks = 3, 10
)

// A rank says how soon a request must give way. See [habits.rank].
type rank int

const (
	usual rank = iota
	surge
	noise
	ranks
)

// A pacer keeps what is under way down to what the cluster gets done promptly. So an
// overload waits outside, undecoded, where it costs nothing, and falls on those who brought it.
//
// Each rank has a window, which holds its requests and those of the ranks after it. The
// windows differ in what closes them: see [Semaphore.Pace]. Any one request fits while none of its windows is full.
type pacer struct {
	windows [ranks]window
	baselines

	tick int
	// Requests older than the cohorts are in no window, or a stalled partition could fill them all.
	cohorts [stuckTicks + 1]cohort // by tick
}

// A window bounds the bytes under way.
type window struct {
	// In each tick its size is multiplied by one of these. The later their effect shows, the nearer they are to 1.
	closing, opening float64
	narrowest        float64
	// A slowStart window stays near what is in use, so that a flood starts slowly and not with a shock.
	slowStart bool

	size       float64
	used, peak int // the peak is this tick's
}

// A cohort is the requests that entered in one tick.
type cohort struct {
	entered, open int
	bytes         [ranks]int // by window
}

// A stamp says when a request entered, and as what.
type stamp struct {
	tick int
	rank rank
}

func newPacer() *pacer {
	return &pacer{tick: stuckTicks, windows: [ranks]window{
		usual: {closing: 0.96, opening: 1.03, narrowest: 12 << 20, size: maxCapacity},
		surge: {closing: 0.85, opening: 1.1, narrowest: 2 << 20, slowStart: true, size: 2 << 20},
		noise: {closing: 0.8, opening: 1.05, narrowest: 1 << 20, slowStart: true, size: 1 << 20},
	}}
}

// Pace tells a paced Semaphore how long work has waited for a processor in this tick, mostly and at worst,
// and how long writes are at present made to idle on their way, which makes them not slow but many.
//
// Noise gives way as soon as its neighbours could notice it. A surge may fill the machine, until writes are slow
// and the processors are the reason, or until they are stuck. Usual traffic gives way only when both are so.
func (g *Semaphore) Pace(mostly, worst, idling time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	p := g.pacer
	idle := int((idling + TickInterval/2) / TickInterval)
	stuck := p.lingers(stuckTicks)
	slow := p.lingers(min(slowTicks+idle, stuckTicks))
	busy := mostly > busyLag
	closing := [ranks]bool{usual: stuck && busy, surge: stuck || (slow && busy), noise: worst > busyLag}

	p.tick++
	oldest := p.cohort(p.tick)
	for r := range ranks {
		w := &p.windows[r]
		w.adjust(closing[r], 1+idle)
		w.used -= oldest.bytes[r]
		w.peak = w.used
	}
	*oldest = cohort{}
	p.learn(g.shares, closing[surge])
}

// adjust ends a tick. The window's floor is so many times its narrowest.
func (w *window) adjust(closing bool, floors int) {
	switch inUse := min(w.size, float64(w.peak)); {
	case closing:
		w.size = inUse * w.closing
	case w.slowStart && w.size > 2*inUse:
		w.size *= 0.98
	default:
		w.size *= w.opening
	}
	w.size = max(min(w.size, 2*maxCapacity), w.narrowest*float64(floors))
}

func (p *pacer) allows(s *share, bytes int) bool {
	for r := range p.rank(s, bytes) + 1 {
		if w := &p.windows[r]; float64(w.used) >= w.size {
			return false
		}
	}
	return true
}

func (p *pacer) cohort(tick int) *cohort { return &p.cohorts[tick%len(p.cohorts)] }

// lingers reports whether most of the requests that entered so many ticks ago are still under way.
func (p *pacer) lingers(ticks int) bool {
	c := p.cohort(p.tick - ticks)
	return 2*c.open > c.entered
}

func (p *pacer) started(s *share, bytes int) stamp {
	c := p.cohort(p.tick)
	c.entered++
	c.open++
	return stamp{p.tick, p.rank(s, bytes)}
}

// resized follows a request's bytes. They begin at 0, and it has ended when they are 0 again.
func (p *pacer) resized(s stamp, from, to int) {
	if p.tick-s.tick > stuckTicks {
		return
	}
	c := p.cohort(s.tick)
	more := to - from
	if to == 0 {
		c.open--
	}
	for r := range s.rank + 1 {
		w := &p.windows[r]
		c.bytes[r] += more
		w.used += more
		w.peak = max(w.peak, w.used)
	}
}
