package budget

import (
	"context"
	"time"
)

const (
	turnLength = time.Millisecond
	// slice is how long a turn that gives way runs before it does.
	slice = turnLength / 8
	// From longLevel, which is 32 turns, a modest tenant's job gives way too.
	longLevel = 3
)

// Turn is one goroutine's claim to a core, for one turn after another.
type Turn struct {
	ctx     context.Context
	job     *Job
	granted chan struct{}

	// Guarded by the Cores' lock while the turn is in a queue:
	level   int // rises each time the job's size has quadrupled; 0 is small
	usage   int
	allowed time.Duration // what is left of the job's limit
	index   int           // in its account's queue; -1 once out of it

	holding       bool
	began, paused time.Duration
	given         time.Duration        // to other threads, since it began
	offProcessor  func() time.Duration // nil for a small turn
	alarm         *time.Timer          // nil without a limit
}

// Begin waits for a core. End must follow, and does nothing if Begin has failed.
func (j *Job) Begin(ctx context.Context) (*Turn, error) {
	t := &Turn{ctx: ctx, job: j, granted: make(chan struct{}, 1)}
	return t, t.renew()
}

// Pause is to be called every few microseconds, with no lock held. It gives way
// when that is due, and when the turn is over waits for the next. It fails if the context has ended.
func (t *Turn) Pause() error {
	c := t.job.cores
	switch now := c.clock.Mono(); {
	case !t.holding || now-t.began-t.given >= turnLength:
		return t.renew()
	case t.givesWay() && now-t.paused >= slice && t.given < turnLength<<t.usage:
		t.given += c.machine.GiveWay()
		t.paused = c.clock.Mono()
	}
	return nil
}

func (t *Turn) givesWay() bool { return t.level >= longLevel || (t.level > 0 && t.usage > 0) }

// End gives the core back.
func (t *Turn) End() { t.swap(false) }

// measure says for how long the turn has worked, and for how long others wanted its core.
func (t *Turn) measure() (served, wanted time.Duration) {
	c := t.job.cores
	if t.alarm != nil {
		t.alarm.Stop()
	}
	if t.offProcessor == nil {
		return c.clock.Mono() - t.began, 0
	}
	off := max(t.offProcessor(), t.given)
	t.offProcessor = nil
	// Time that was taken counts for less than time that was given: some is taken even on an idle machine.
	wanted = t.given + max(0, off-t.given-slice)/4
	if t.usage > 0 && c.machine.Crowded() {
		wanted += turnLength
	}
	return max(0, c.clock.Mono()-t.began-off), wanted
}

// swap gives back the core, if the turn has one, and may ask for another. Doing
// both at once lets a job keep its core for as long as nobody has a better claim.
func (t *Turn) swap(again bool) (now time.Duration) {
	var served, wanted time.Duration
	if t.holding {
		served, wanted = t.measure()
	}
	c := t.job.cores
	now = c.clock.Mono()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forget(now)
	if t.holding {
		c.release(t, served, wanted)
	}
	t.holding = false
	if again {
		c.enqueue(t)
	}
	c.dispatch()
	return now
}

func (t *Turn) renew() error {
	if t.ctx.Err() != nil {
		t.End()
		return context.Cause(t.ctx)
	}
	c := t.job.cores
	asked := t.swap(true)
	select {
	case <-t.granted:
	case <-t.ctx.Done():
		t.withdraw()
		return context.Cause(t.ctx)
	}
	now := c.clock.Mono()
	if t.level > 0 {
		t.offProcessor = c.machine.Watch()
	}
	if t.job.limit > 0 {
		t.alarm = time.AfterFunc(t.allowed, t.job.overLimit)
	}
	t.holding = true
	t.began = now
	t.paused = now
	t.given = 0
	t.job.waited.Add(int64(now - asked))
	return nil
}

// withdraw leaves the queue, or gives back a core that has come meanwhile.
func (t *Turn) withdraw() {
	c := t.job.cores
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.index >= 0 {
		t.dequeue()
	} else {
		<-t.granted
		c.release(t, 0, 0)
	}
	c.dispatch()
}
