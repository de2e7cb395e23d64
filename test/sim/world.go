// Package sim is what Tidemark's deterministic simulations share: a clock, an
// agenda of events and one source of chance, all decided by a seed.
//
// Package logs simulates the replicated log and its reads, and package alerts
// all that lies between an agent and a page. Each takes the same flags:
//
//	go test ./test/sim/logs -v -seeds 10000    # and report the rare paths reached
//	go test ./test/sim/logs -v -seed 1234      # replay one, with its story
package sim

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/zeebo/xxh3"
)

// A World is one run. Only one goroutine may use it.
type World struct {
	Rand *rand.Rand
	Now  time.Duration
	// Reached counts the rare paths.
	Reached map[string]int
	// Sleep, if set, lets other goroutines run until a time. If they have scheduled
	// something meanwhile, it sets Now to that moment and returns false.
	Sleep func(until time.Duration) bool

	seed   uint64
	agenda agenda
	events uint64
	story  func(line string)
	digest uint64
	err    error
}

func newWorld(seed uint64, story func(string)) *World {
	return &World{Rand: rand.New(rand.NewPCG(seed, 0x71de)), Reached: map[string]int{}, story: story, seed: seed}
}

// Again plays a variant of the story with the same seed, unless the story has failed. It fails if the variant does.
func (w *World) Again(variant string, play func(*World)) {
	if w.err != nil {
		return
	}
	w.Tell("again, %s", variant)
	again := newWorld(w.seed, w.story)
	play(again)
	if w.digest ^= again.digest << 1; again.err != nil {
		w.err = fmt.Errorf("%w\n(%s)", again.err, variant)
	}
}

type event struct {
	at  time.Duration
	seq uint64
	run func()
}

type agenda []event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || (a[i].at == a[j].at && a[i].seq < a[j].seq)
}
func (a *agenda) Push(e any) { *a = append(*a, e.(event)) }
func (a *agenda) Pop() any {
	e := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return e
}

// After schedules an event. Those of one moment run in the order in which they were scheduled.
func (w *World) After(d time.Duration, run func()) {
	w.events++
	heap.Push(&w.agenda, event{w.Now + d, w.events, run})
}

// Every repeats an event at random gaps of the given mean.
func (w *World) Every(mean time.Duration, run func()) {
	w.After(w.UpTo(2*mean), func() {
		run()
		w.Every(mean, run)
	})
}

// Pass lets time pass, and runs the events that fall in it.
func (w *World) Pass(d time.Duration) {
	for end := w.Now + d; ; {
		next := end
		due := len(w.agenda) > 0 && w.agenda[0].at <= end
		if due {
			next = w.agenda[0].at
		}
		if w.Sleep != nil && !w.Sleep(next) {
			continue
		}
		w.Now = next
		if !due {
			return
		}
		heap.Pop(&w.agenda).(event).run()
	}
}

// UpTo returns a random duration from 0 to d.
func (w *World) UpTo(d time.Duration) time.Duration {
	return time.Duration(w.Rand.Int64N(int64(d) + 1))
}

// OneIn is true once in n times.
func (w *World) OneIn(n int) bool { return w.Rand.IntN(n) == 0 }

// Pick returns one of its arguments at random.
func Pick[T any](w interface{ intN(int) int }, from ...T) T { return from[w.intN(len(from))] }

func (w *World) intN(n int) int { return w.Rand.IntN(n) }

// Tell adds a line to the story of a seed that is being replayed.
func (w *World) Tell(format string, args ...any) {
	if w.story != nil {
		w.story(fmt.Sprintf("%9.4f ", w.Now.Seconds()) + fmt.Sprintf(format, args...))
	}
}

// Trace notes something that a replay must do too, at the same nanosecond.
func (w *World) Trace(what []byte) { w.digest = xxh3.HashSeed(what, w.digest^uint64(w.Now)) }

type violation string

// Require ends the run if an invariant is broken. The message begins with the check's name and a colon.
func (w *World) Require(holds bool, format string, args ...any) {
	if !holds {
		panic(violation(fmt.Sprintf(format, args...) + fmt.Sprintf(" (at %v)", w.Now)))
	}
}

// Play runs a script until it ends or breaks an invariant. describe adds to the report of that.
func (w *World) Play(script func(), describe func() string) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case violation:
			w.err = fmt.Errorf("%s\n%s", p, describe())
		default:
			w.err = fmt.Errorf("panic: %v\n%s", p, debug.Stack())
		}
	}()
	script()
}
