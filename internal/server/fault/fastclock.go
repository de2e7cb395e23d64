package fault

import (
	"os"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

// fastClockPoll is how soon a FastClock notices that its file has changed.
const fastClockPoll = 10 * time.Millisecond

// A FastClock begins in the past and is moved towards the present from outside, so that a benchmark can take a
// cluster through weeks in minutes. All nodes read one file, which says how far behind the true time they are,
// such as "720h". When that shrinks, wall time and monotonic time both leap, as if the machine had been asleep.
type FastClock struct {
	real    clock.Clock
	initial time.Duration
	behind  atomic.Int64
}

// OpenFastClock returns a clock that follows a file for as long as the process runs. It reports false if there is no such file.
func OpenFastClock(real clock.Clock, path string) (*FastClock, bool) {
	initial, err := readDuration(path)
	if err != nil {
		return nil, false
	}
	c := &FastClock{real: real, initial: initial}
	c.behind.Store(int64(initial))
	go func() {
		for range time.Tick(fastClockPoll) {
			if behind, err := readDuration(path); err == nil {
				c.behind.Store(min(c.behind.Load(), int64(behind)))
			}
		}
	}()
	return c, true
}

func readDuration(path string) (time.Duration, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	return time.ParseDuration(string(text))
}

// Now implements clock.Clock.
func (c *FastClock) Now() time.Time { return c.real.Now().Add(-time.Duration(c.behind.Load())) }

// Mono implements clock.Clock.
func (c *FastClock) Mono() time.Duration {
	return c.real.Mono() + c.initial - time.Duration(c.behind.Load())
}
