// Package bubble runs tests on the fake time of testing/synctest, in a way that the
// race detector survives.
//
// All timers of a bubble share one context in the race detector, and a timer that is
// already due is fired by whichever goroutine waits for it. Two doing so at once corrupt
// that context and crash the test program (golang/go#78156). So under the race detector,
// the program keeps to one core while any bubble exists. Races are still found, since
// the detector looks for missing order, not for accesses that overlap.
package bubble

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// The number of cores belongs to the whole program, so this count must too.
var open struct {
	sync.Mutex
	bubbles, cores int
}

// Test is synctest.Test.
func Test(t *testing.T, f func(*testing.T)) {
	if raceDetector {
		enter()
		defer leave()
	}
	synctest.Test(t, f)
}

func enter() {
	open.Lock()
	defer open.Unlock()
	open.bubbles++
	if open.bubbles == 1 {
		open.cores = runtime.GOMAXPROCS(1)
	}
}

func leave() {
	open.Lock()
	defer open.Unlock()
	open.bubbles--
	if open.bubbles == 0 {
		runtime.GOMAXPROCS(open.cores)
	}
}
