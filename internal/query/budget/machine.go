package budget

import (
	"runtime"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

// Machine is what the scheduling of queries knows of the processors.
type Machine interface {
	// Cores is how many of them queries may use. That may change.
	Cores() int
	// GiveWay offers the caller's processor to other threads, and says for how long they took it.
	GiveWay() time.Duration
	// Watch returns a function, for the same goroutine to call once, that says for how long it has been off its processor.
	Watch() func() time.Duration
	// Crowded reports whether this process has more to do than it has processors.
	Crowded() bool
}

// Spare is a Machine with so many processors, which nobody else wants.
type Spare int

func (s Spare) Cores() int                { return int(s) }
func (Spare) GiveWay() time.Duration      { return 0 }
func (Spare) Watch() func() time.Duration { return func() time.Duration { return 0 } }
func (Spare) Crowded() bool               { return false }

// Process is the Machine that this program runs on.
type Process struct{}

// Cores leaves one processor for the network and the log, which Go would otherwise
// get to only every ten milliseconds during a large query.
func (Process) Cores() int { return max(1, runtime.GOMAXPROCS(0)-1) }

// GiveWay is better than a low priority, with which a thread could be kept waiting
// while it holds a lock, or while the garbage collector waits for it.
func (Process) GiveWay() time.Duration {
	const untaken = 20 * time.Microsecond // the most that an offer takes which nobody wants
	began := time.Now()
	yieldThread()
	if given := time.Since(began); given > untaken {
		return given
	}
	return 0
}

// Watch also sees threads that did not wait to be offered the processor, and a host that took it away.
func (Process) Watch() func() time.Duration {
	runtime.LockOSThread()
	began := time.Now()
	ran := threadTime()
	return func() time.Duration {
		defer runtime.UnlockOSThread()
		return time.Since(began) - (threadTime() - ran)
	}
}

// threadTime is for how long the calling thread has run.
func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Without it, the greedy always rest.
	return time.Duration(t.Nano())
}

// Crowded sees the goroutines that wait for Go's scheduler, of which the kernel knows nothing.
func (Process) Crowded() bool {
	s := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(s)
	return s[0].Value.Uint64()+s[1].Value.Uint64() > s[2].Value.Uint64()
}
