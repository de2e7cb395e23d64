// Package convoy runs many short pieces of work one after another on one thread, although each waits in the middle.
//
// The simple way is a goroutine for each. But when hundreds of goroutines become ready together, Go wakes a thread on
// every idle core for them. Each finds its caches and its stack cold, and they queue for the same locks. That costs several
// times what an agent's write does. So a [Task] is a series of steps, and has no stack between them. Whoever makes tasks
// ready gathers them in a [Convoy], which takes all of them through one step before any takes the next.
//
// A step is ordinary code, and may compute or block for as long as it likes. Invariants:
//   - No task waits for one step of another's longer than patience, or for its convoy longer than longestTrip. After
//     that each has a goroutine of its own.
//   - A wake-up is never lost, and never blocks. A task may be woken without a reason, and is after nap at the latest.
package convoy

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/prefetch"
)

const (
	// tasksPerTrip is one or two milliseconds of work, beside which waking another thread costs little.
	tasksPerTrip = 32
	// Scattering a trip that is only slow, as on a busy machine, would make more work just when there is too much.
	patience, longestTrip = 5 * time.Millisecond, 20 * time.Millisecond
	// stackBytes is about what a write needs.
	stackBytes = 8 << 10
	// A task that has paused is woken after nap, and can then watch its own deadline. So there is one timer for a
	// trip, where each task would need its own.
	nap = 500 * time.Millisecond
)

// Work is what a Task does.
type Work interface {
	// Step does the next part of it. A panic ends the program, as in a goroutine.
	Step(*Task) Next
}

// A Prefetcher is Work whose steps would begin by waiting for memory. Before a trip takes any, it has all its tasks fetch
// theirs together.
type Prefetcher interface {
	// Prefetch is called for each depth up to prefetchDepth. What it fetched at one can be read at the next without waiting.
	Prefetch(depth int)
}

// prefetchDepth counts from the Work itself, which is at depth 0 and is fetched for it.
const prefetchDepth = 2

// Next says when a task's next step is due.
type Next int

const (
	// Done says that there is none.
	Done Next = iota
	// Yield lets the rest of the convoy take a step first.
	Yield
	// Pause waits until the task is woken.
	Pause
)

// The states of a Task.
const (
	running int32 = iota
	woken         // since its step began, or since it last waited
	paused
	blocked // in Wait
)

// A Task takes some Work through its steps. Only a step may call Wait and StepAside, and not from another goroutine.
type Task struct {
	work  Work
	state atomic.Int32
	// trip has the tasks that wait for this one's step. It is nil if none do.
	trip *trip
	// napping is the trip that will wake the task if nothing else does.
	napping atomic.Pointer[trip]
	// signal is made before the task is first blocked.
	signal chan struct{}
}

// Wait blocks a step until its task is woken. It reports false if ctx ends first.
func (t *Task) Wait(ctx context.Context) bool {
	if ctx.Err() != nil {
		return false
	}
	if t.signal == nil {
		t.signal = make(chan struct{}, 1)
	}
	defer t.state.Store(running)
	if !t.state.CompareAndSwap(running, blocked) {
		return true
	}
	t.StepAside()
	select {
	case <-t.signal:
		return true
	case <-ctx.Done():
		return false
	}
}

// Wake adds the task to c if it has paused. If its step is under way, that step's Wait or Pause ends at once.
func (t *Task) Wake(c *Convoy) {
	switch t.state.Swap(woken) {
	case paused:
		c.tasks = append(c.tasks, t)
	case blocked:
		select {
		case t.signal <- struct{}{}:
		default:
		}
	}
}

// StepAside lets the rest of the convoy go on, before the step blocks. A nil Task does nothing.
func (t *Task) StepAside() {
	if t != nil && t.trip != nil {
		go t.trip.drive()
		t.trip.settle()
		t.trip = nil
	}
}

// advance takes steps until the task ends, or waits for its turn or to be woken. It reports whether it has stepped aside.
func (t *Task) advance(on *trip) (steppedAside bool) {
	if last := t.napping.Swap(nil); last != nil {
		last.settle()
	}
	for t.trip = on; ; {
		t.state.Store(running)
		next := t.work.Step(t)
		switch {
		case t.trip == nil: // It has a goroutine, in which its next step can wait.
			if next == Done {
				return true
			}
		case next == Done:
			on.settle()
			return false
		case next == Yield && on.requeue(t), next == Pause && t.pause(on):
			return false
		}
	}
}

// pause reports false if the task is to go on at once. Otherwise another goroutine may have it already.
func (t *Task) pause(on *trip) bool {
	t.napping.Store(on)
	if !on.napOver.Load() && t.state.CompareAndSwap(running, paused) {
		return true
	}
	t.napping.Store(nil)
	return false
}

// A Convoy gathers tasks that are ready. The zero value is empty. It is not safe for concurrent use.
type Convoy struct{ tasks []*Task }

// Add adds a new task.
func (c *Convoy) Add(work Work) { c.tasks = append(c.tasks, &Task{work: work}) }

// Start runs the tasks in the background, and empties the Convoy.
func (c *Convoy) Start() { c.start(patience) }

func (c *Convoy) start(patience time.Duration) {
	if len(c.tasks) == 0 {
		return
	}
	trips := (len(c.tasks) + tasksPerTrip - 1) / tasksPerTrip
	for tasks := range slices.Chunk(c.tasks, (len(c.tasks)+trips-1)/trips) {
		go travel(tasks, patience)
	}
	c.tasks = nil
}

// travel takes some tasks on a trip.
func travel(tasks []*Task, patience time.Duration) {
	prefetchFor(tasks)
	r := &trip{tasks: tasks, ready: slices.Clone(tasks), waiting: len(tasks), began: time.Now()}
	r.pending.Store(int64(len(tasks)))
	r.mu.Lock() // A timer may fire at once.
	r.alarm, r.overdue = time.AfterFunc(nap, r.endNap), time.AfterFunc(patience, r.scatter)
	r.mu.Unlock()
	r.drive()
}

func prefetchFor(tasks []*Task) {
	for _, t := range tasks {
		prefetch.Pointee(t.work)
	}
	for depth := 1; depth <= prefetchDepth; depth++ {
		for _, t := range tasks {
			if work, ok := t.work.(Prefetcher); ok {
				work.Prefetch(depth)
			}
		}
	}
}

// A trip is a part of a convoy that has started.
type trip struct {
	tasks   []*Task
	began   time.Time
	overdue *time.Timer
	// alarm ends the nap. It is needed while tasks are pending: those that nap, and those that may yet.
	alarm   *time.Timer
	pending atomic.Int64
	napOver atomic.Bool

	mu sync.Mutex
	// ready is a ring, in which so many tasks are waiting for their turn, from the first on.
	ready          []*Task
	first, waiting int
	// moved is how long after it began a task last had its turn.
	moved     time.Duration
	scattered bool
}

func (r *trip) next() *Task {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting == 0 {
		return nil
	}
	t := r.ready[r.first]
	r.moved = time.Since(r.began)
	r.first, r.waiting = (r.first+1)%len(r.ready), r.waiting-1
	return t
}

// requeue reports false if the task is to go on at once.
func (r *trip) requeue(t *Task) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.scattered {
		return false
	}
	r.ready[(r.first+r.waiting)%len(r.ready)] = t
	r.waiting++
	return true
}

// GrowStack has Go grow the stack of a new goroutine that is to serve a write, while there is little on it to copy.
func GrowStack() { useStack(0) }

//go:noinline
func useStack(i int) byte {
	var frame [stackBytes]byte
	return frame[i]
}

func (r *trip) drive() {
	GrowStack()
	for t := r.next(); t != nil; t = r.next() {
		if t.advance(r) {
			return
		}
	}
	r.overdue.Stop()
}

// scatter gives each task that waits for its turn a driver, unless the trip is moving and still has time.
func (r *trip) scatter() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if left := min(r.moved+patience, longestTrip) - time.Since(r.began); left > 0 {
		r.overdue.Reset(left)
		return
	}
	r.scattered = true
	for range r.waiting {
		go r.drive()
	}
}

func (r *trip) settle() {
	if r.pending.Add(-1) == 0 {
		r.alarm.Stop()
	}
}

func (r *trip) endNap() {
	r.napOver.Store(true)
	var late Convoy
	for _, t := range r.tasks {
		if t.napping.Load() == r {
			t.Wake(&late)
		}
	}
	late.Start()
}
