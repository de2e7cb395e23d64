package budget

import (
	"runtime"
	"runtime/metrics"
	"time"
)

// Process is the Machine that this program runs on.
type Process struct {
	// Part is into how many parts its processors are divided, of which queries get one.
	Part int
}

// Cores leaves one processor for the network and the log, which Go would otherwise
// get to only every ten milliseconds during a large query.
func (p Process) Cores() int { return max(1, (runtime.GOMAXPROCS(0)-1)/p.Part) }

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

// Crowded sees the goroutines that wait for Go's scheduler, of which the kernel knows nothing.
func (Process) Crowded() bool {
	s := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(s)
	return s[0].Value.Uint64()+s[1].Value.Uint64() > s[2].Value.Uint64()
}
