// Package convoy runs many short functions one after another on one thread, although each waits in the middle.
//
// The simple way is a goroutine for each. But when hundreds of goroutines become ready together, Go wakes a thread on
// every idle core for them. Each finds its caches cold, and they queue for the same locks. That costs several times
// what an agent's write does. So a [Task] is a coroutine instead. Whoever makes tasks ready gathers them in a [Convoy],
// which switches from one to the next without Go's scheduler.
//
// A task is ordinary code, and may compute or block for as long as it likes. Invariants:
//   - No task waits for the others of its convoy longer than patience. After that each has a goroutine of its own.
//   - A wake-up is never lost, and never blocks. A task may be woken without a reason.
package convoy

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// tasksPerDriver is one or two milliseconds of work, beside which waking another thread costs little.
	tasksPerDriver = 64
	patience       = 5 * time.Millisecond
	// A task that waits in its convoy is woken after nap at the latest, and only from then on watches its context. So
	// there is one timer for a convoy, where each task would need its own.
	nap = 500 * time.Millisecond
	// maxIdle bounds the coroutines that a Pool keeps for their grown stacks.
	maxIdle = 4096
)

// The states of a Task.
const (
	running int32 = iota
	woken         // while it was running
	waiting
)

// A Task is one call of a function. Only that function may call Wait and StepAside, and not from another goroutine.
type Task struct {
	pool  *Pool
	work  func(*Task)
	state atomic.Int32
	// trip has the tasks that wait for this one to pause. It is nil if they do not.
	trip *trip
	// napping is the trip that will wake the task if nothing else does.
	napping atomic.Pointer[trip]

	resume    func() (finished, _ bool)
	yield     func(finished bool) bool
	stop      func()
	wakeAlone func()
}

// Wait pauses the task until it is woken, or until soon after ctx ends. It reports false, without pausing, if ctx has
// ended already.
func (t *Task) Wait(ctx context.Context) bool {
	if ctx.Err() != nil {
		return false
	}
	r := t.trip
	if r != nil {
		r.pending.Add(1)
		defer r.settle()
	}
	t.napping.Store(r)
	if r == nil || r.napOver.Load() {
		defer context.AfterFunc(ctx, t.wakeAlone)()
	}
	t.yield(false)
	t.napping.Store(nil)
	return true
}

// Wake adds the task to c if it is waiting. Otherwise its next Wait returns at once.
func (t *Task) Wake(c *Convoy) {
	if t.state.Swap(woken) == waiting {
		c.tasks = append(c.tasks, t)
	}
}

// StepAside lets the rest of the convoy go on, before the task blocks. A nil Task does nothing.
func (t *Task) StepAside() {
	if t != nil && t.trip != nil {
		go t.trip.drive()
		t.trip = nil
	}
}

// advance runs the task until it waits or ends, and reports whether it has stepped aside.
func (t *Task) advance(on *trip) (steppedAside bool) {
	t.trip = on
	for {
		t.state.Store(running)
		finished, _ := t.resume()
		steppedAside = t.trip == nil
		if finished {
			t.pool.put(t)
			return steppedAside
		}
		// Only now, that it has paused, may another goroutine resume it.
		if t.state.CompareAndSwap(running, waiting) {
			return steppedAside
		}
	}
}

// A Convoy gathers tasks that are ready. The zero value is empty. It is not safe for concurrent use.
type Convoy struct{ tasks []*Task }

// Start runs the tasks in the background, and empties the Convoy.
func (c *Convoy) Start() { c.start(patience) }

func (c *Convoy) start(patience time.Duration) {
	if len(c.tasks) == 0 {
		return
	}
	r := &trip{tasks: c.tasks}
	c.tasks = nil
	r.pending.Store(int64(len(r.tasks)))
	r.alarm = time.AfterFunc(nap, r.endNap)
	r.overdue = time.AfterFunc(patience, r.scatter) // It may fire at once, so it comes last.
	for range (len(r.tasks) + tasksPerDriver - 1) / tasksPerDriver {
		go r.drive()
	}
}

// A trip is a convoy that has started.
type trip struct {
	tasks   []*Task
	taken   atomic.Int64
	overdue *time.Timer
	// alarm ends the nap. It is needed while tasks are pending: those that nap, and those that have yet to pause.
	alarm   *time.Timer
	pending atomic.Int64
	napOver atomic.Bool
}

func (r *trip) next() *Task {
	if i := int(r.taken.Add(1)) - 1; i < len(r.tasks) {
		return r.tasks[i]
	}
	return nil
}

func (r *trip) drive() {
	for t := r.next(); t != nil; t = r.next() {
		steppedAside := t.advance(r)
		if r.settle(); steppedAside {
			return
		}
	}
	r.overdue.Stop()
}

func (r *trip) scatter() {
	for t := r.next(); t != nil; t = r.next() {
		go t.advance(nil)
		r.settle()
	}
}

func (r *trip) settle() {
	if r.pending.Add(-1) == 0 {
		r.alarm.Stop()
	}
}

func (r *trip) endNap() {
	r.napOver.Store(true)
	for _, t := range r.tasks {
		if t.napping.Load() == r {
			go t.wakeAlone()
		}
	}
}

// A Pool makes tasks, and reuses their coroutines. The zero value is ready, and is safe for concurrent use.
type Pool struct {
	mu     sync.Mutex
	idle   []*Task
	closed bool
}

// Add adds to c a task that calls work. A panic in work ends the program, as in a goroutine.
func (p *Pool) Add(c *Convoy, work func(*Task)) {
	t := p.get()
	t.work = work
	c.tasks = append(c.tasks, t)
}

func (p *Pool) get() *Task {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		t := p.idle[last]
		p.idle = p.idle[:last]
		return t
	}
	t := &Task{pool: p}
	t.resume, t.stop = iter.Pull(func(yield func(bool) bool) {
		t.yield = yield
		for more := true; more; more = yield(true) {
			t.work(t)
		}
	})
	t.wakeAlone = func() {
		if t.state.Swap(woken) == waiting {
			t.advance(nil)
		}
	}
	return t
}

func (p *Pool) put(t *Task) {
	t.work, t.trip = nil, nil
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || len(p.idle) >= maxIdle {
		t.stop()
		return
	}
	p.idle = append(p.idle, t)
}

// Close ends the idle coroutines, and the others when their tasks end.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, t := range p.idle {
		t.stop()
	}
	p.idle, p.closed = nil, true
}
