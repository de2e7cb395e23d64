package budget

import (
	"encoding/json"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Trial chooses between the ways of keeping large queries out of the way, so that one
// run can compare them. It is read from the file that $TIDEMARK_TRIAL names.
type Trial struct {
	Unpaced bool // no pacing
	Follow  bool // the number of cores follows GOMAXPROCS
	Yield   int  // times in a turn that a large job offers its processor to other threads
	Rest    int  // a turn that lost time so is followed by a rest so many times as long
	Idle    bool // large turns run on threads of the kernel's idle class
	Credit  int  // milliseconds by which a tenant that has been quiet goes ahead
	Gate    int  // large queries of one tenant and size that a node runs at once
	Procs   int  // GOMAXPROCS
	Cores   int
}

var trial atomic.Pointer[Trial]

// Trying returns the present Trial.
func Trying() *Trial { return trial.Load() }

func init() {
	trial.Store(&Trial{})
	if path := os.Getenv("TIDEMARK_TRIAL"); path != "" {
		go func() {
			for range time.Tick(250 * time.Millisecond) {
				t := &Trial{}
				if text, _ := os.ReadFile(path); json.Unmarshal(text, t) == nil && *t != *Trying() {
					if trial.Store(t); t.Procs > 0 {
						runtime.GOMAXPROCS(t.Procs)
					} else {
						runtime.SetDefaultGOMAXPROCS()
					}
				}
			}
		}()
	}
}

// GiveWay offers the processor to any other thread that wants it, and says for how long one took it.
func GiveWay() time.Duration {
	began := time.Now()
	_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	if lost := time.Since(began); lost > 20*time.Microsecond {
		return lost
	}
	return 0
}

var idleThreads = sync.OnceValue(func() chan func() {
	work := make(chan func())
	for range runtime.NumCPU() {
		go func() {
			runtime.LockOSThread()
			_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
			for f := range work {
				f()
			}
		}()
	}
	return work
})

// Idly runs f on a thread that the kernel runs only when it has nothing else.
func Idly(f func()) {
	done := make(chan struct{})
	idleThreads() <- func() {
		defer close(done)
		f()
	}
	<-done
}
