package budget

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/query/trial"
)

const (
	turnLength = time.Millisecond
	// slice is how long a large job runs before it gives way.
	slice = turnLength / 8
)

// Turn is one goroutine's claim to a core, for one turn after another.
type Turn struct {
	ctx     context.Context
	job     *Job
	granted chan struct{}

	// Guarded by the Cores' lock while the turn is in a queue:
	level int // rises each time the job's size has quadrupled; 0 is small
	greed int
	index int // in its account's queue; -1 once out of it

	holding       bool
	allowed       time.Duration // what is left of the job's limit
	alarm         *time.Timer
	began, paused time.Duration
	given         time.Duration        // to other threads, since it began
	offProcessor  func() time.Duration // nil unless the turn may be followed by a rest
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
	case t.level > 0 && !trial.On(trial.NoYield) && (t.greed > 0 || t.level > 2 || !trial.On(trial.OnlyGreedyGiveWay)) && now-t.paused >= slice && t.given < turnLength<<t.greed:
		t.given += c.machine.GiveWay()
		t.paused = c.clock.Mono()
	}
	return nil
}

// End gives the core back.
func (t *Turn) End() { t.swap(false) }

// swap gives back the core, if the turn has one, and may ask for another. Doing
// both at once lets a job keep its core for as long as nobody has a better claim.
func (t *Turn) swap(again bool) (now time.Duration) {
	c, wanted := t.job.cores, t.given
	var taken time.Duration
	if t.offProcessor != nil {
		taken = max(0, t.offProcessor()-t.given)
		// Time that was taken counts for less than time that was given: some is taken even on an idle machine.
		wanted += max(0, taken-slice) / 4
		if trial.On(trial.NoYield) {
			wanted *= 4
		}
		t.offProcessor = nil
	}
	if t.holding && t.level > 0 && c.machine.Crowded() {
		wanted += turnLength
	}
	if t.alarm != nil {
		t.alarm.Stop()
	}
	if !trial.On(trial.ProcessorTime) {
		taken = 0
	}
	now = c.clock.Mono()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forget(now)
	if t.holding {
		c.release(t, max(0, now-t.began-t.given-taken), wanted)
	}
	if t.holding = false; again {
		c.enqueue(t)
	}
	t.allowed = t.job.limit - t.job.served
	c.dispatch()
	return now
}

func (t *Turn) renew() error {
	if t.ctx.Err() != nil {
		t.End()
		return context.Cause(t.ctx)
	}
	c, asked := t.job.cores, t.swap(true)
	select {
	case <-t.granted:
	case <-t.ctx.Done():
		t.withdraw()
		return context.Cause(t.ctx)
	}
	if t.level > 0 && (t.greed > 0 || trial.On(trial.ProcessorTime)) {
		t.offProcessor = c.machine.Watch()
	}
	if t.job.limit > 0 {
		t.alarm = time.AfterFunc(t.allowed, t.job.overLimit)
	}
	now := c.clock.Mono()
	t.holding, t.began, t.paused, t.given = true, now, now, 0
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
