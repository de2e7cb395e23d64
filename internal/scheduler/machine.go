package scheduler

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborlight/tidemark/internal/wakeup"
)

const (
	// probeEvery does not divide the flush interval of writes, so that the probes fall on all parts of it.
	probeEvery = 11 * time.Millisecond
	// The pressure is an average over about so many probes.
	probesAveraged = 16
	// A probe has had to wait if its timer was this late, or if yielding the processor took this long.
	lateTimer, slowYield = 3 * time.Millisecond, 100 * time.Microsecond
	// The delay is a geometric mean over about delayAveraged, of waits that count as between leastDelay and mostDelay. An
	// arithmetic mean would keep the windows shut through the idle time that follows each burst.
	delayAveraged, leastDelay, mostDelay = 66 * time.Millisecond, 250 * time.Microsecond, time.Second
	// timerSlack is how late a timer may be on an idle machine.
	timerSlack = 1500 * time.Microsecond
)

// A Machine is what a Scheduler knows of the processors.
type Machine interface {
	// Cores is how many of them queries may use. That may change.
	Cores() int
	// Pressure is the fraction of the time, lately, in which runnable work had to wait for a processor.
	Pressure() float64
	// Delay is how long runnable work has lately had to wait. Unlike the pressure, it tells a full machine from an overloaded one.
	Delay() time.Duration
	// Had is how many processors the node has lately kept busy. On a machine that it shares, it may never get all its Cores.
	Had() float64
	// Yield offers the caller's processor to other threads.
	Yield()
	// StandBack lets the goroutines go first that are waiting for a processor or for news from the network.
	StandBack()
	// Stopwatch returns a function, for the same goroutine to call once, that says how long it has run since.
	Stopwatch() func() time.Duration
}

// Idle is a Machine with so many processors, which nobody else wants.
type Idle int

func (n Idle) Cores() int         { return int(n) }
func (Idle) Pressure() float64    { return 0 }
func (Idle) Delay() time.Duration { return 0 }
func (n Idle) Had() float64       { return float64(n) }
func (Idle) Yield()               {}
func (Idle) StandBack()           {}

func (Idle) Stopwatch() func() time.Duration {
	began := time.Now()
	return func() time.Duration { return time.Since(began) }
}

// A Process is the Machine that this program runs on. It measures the pressure while Run runs.
type Process struct {
	cores    atomic.Int64
	pressure atomic.Uint64 // the bits of a float64
	delay    atomic.Int64
	had      atomic.Uint64 // likewise
	// asked says whether Pressure has been called since Run last looked, and wake tells a Run that is waiting for that.
	asked atomic.Bool
	wake  wakeup.Signal
	inUse atomic.Bool
	// waited says that a probe has been late since RunSpeed last looked. The histories are RunSpeed's.
	waited           atomic.Bool
	withheld, delays history
	lastingPressure  atomic.Uint64 // the bits of a float64
}

// NewProcess returns a Process.
func NewProcess() *Process {
	p := &Process{wake: wakeup.New()}
	p.countCores()
	return p
}

// countCores leaves one processor for the network and the log, which Go would otherwise get to only every ten
// milliseconds during a large query.
func (p *Process) countCores() { p.cores.Store(int64(max(1, runtime.GOMAXPROCS(0)-1))) }

func (p *Process) Cores() int { return int(p.cores.Load()) }

func (p *Process) Pressure() float64 {
	if !p.asked.Load() && !p.asked.Swap(true) {
		p.wake.Send()
	}
	return p.LastPressure()
}

func (p *Process) Delay() time.Duration { return time.Duration(p.delay.Load()) }

func (p *Process) Had() float64 { return math.Float64frombits(p.had.Load()) }

// LastPressure is Pressure for an observer. It does not make an idle node measure.
func (p *Process) LastPressure() float64 { return math.Float64frombits(p.pressure.Load()) }

// InUse reports whether any work has been scheduled in the last second or two.
func (p *Process) InUse() bool { return p.inUse.Load() }

// Yield is better than a low priority, with which a thread could be kept waiting while it holds a lock, or while the
// garbage collector waits for it.
func (*Process) Yield() { yieldThread() }

// StandBack sleeps, because Go polls the network only when it has nothing to run, or else every 10 ms. Then it joins the
// global run queue, because what that poll wakes waits there, and gets one turn in 61 while a processor has work of its own.
func (*Process) StandBack() {
	time.Sleep(slowYield)
	runtime.Gosched()
}

// Stopwatch counts only the time on a processor. By the wall clock, a busy machine would make every job look large.
func (*Process) Stopwatch() func() time.Duration {
	runtime.LockOSThread()
	began := processorTime(unix.CLOCK_THREAD_CPUTIME_ID)
	return func() time.Duration {
		defer runtime.UnlockOSThread()
		return processorTime(unix.CLOCK_THREAD_CPUTIME_ID) - began
	}
}

// Used is the processor time that the process has used in all.
func (*Process) Used() time.Duration { return processorTime(unix.CLOCK_PROCESS_CPUTIME_ID) }

func processorTime(clock int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(clock, &t) // Every supported system has these clocks.
	return time.Duration(t.Nano())
}

// Run measures the pressure until ctx ends. It pauses after each second in which nobody has asked for it.
func (p *Process) Run(ctx context.Context) error {
	for {
		select {
		case <-p.wake:
		case <-ctx.Done():
			return nil
		}
		p.inUse.Store(true)
		for p.asked.Swap(false) && ctx.Err() == nil {
			p.countCores()
			began, used := time.Now(), processorTime(unix.CLOCK_PROCESS_CPUTIME_ID)
			for time.Since(began) < time.Second && ctx.Err() == nil {
				p.probe()
			}
			p.had.Store(math.Float64bits(float64(processorTime(unix.CLOCK_PROCESS_CPUTIME_ID)-used) / float64(time.Since(began))))
		}
		p.inUse.Store(false)
		p.pressure.Store(0)
		p.delay.Store(0)
	}
}

// probe goes to the back of Go's run queue, and then of the kernel's, and notes whether anyone was in either. So it
// sees other programs too, which may be other nodes.
func (p *Process) probe() {
	began := time.Now()
	time.Sleep(probeEvery)
	woke := time.Now()
	runtime.Gosched()
	yieldThread()
	p.noteDelay(max(0, woke.Sub(began)-probeEvery-timerSlack)+time.Since(woke), time.Since(began))
	if time.Since(began) > probeEvery+lateTimer {
		p.waited.Store(true)
	}
	waited := 0.0
	if woke.Sub(began) > probeEvery+lateTimer || time.Since(woke) > slowYield {
		waited = 1
	}
	// A probe that was kept waiting stands for all those that would have been made meanwhile.
	weight := min(1, float64(time.Since(began))/float64(probesAveraged*probeEvery))
	before := p.LastPressure()
	p.pressure.Store(math.Float64bits(before + weight*(waited-before)))
}

// noteDelay takes the wait of a probe that took so long in all.
func (p *Process) noteDelay(wait, took time.Duration) {
	before := float64(max(p.Delay(), leastDelay))
	weight := 1 - math.Exp(-float64(took)/float64(delayAveraged))
	p.delay.Store(int64(before * math.Pow(float64(min(max(wait, leastDelay), mostDelay))/before, weight)))
}
