package budget

import (
	"encoding/json"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Trial chooses between the ways of keeping large queries out of the way, so that one
// run can compare them. It is read from the file that $TIDEMARK_TRIAL names.
type Trial struct {
	Yield, Rest, Door, Steal, Procs int
	Always                          bool
}

var trial atomic.Pointer[Trial]

// Trying returns the present Trial.
func Trying() *Trial { return trial.Load() }

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}

func init() {
	trial.Store(&Trial{Yield: 2, Rest: 16})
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
