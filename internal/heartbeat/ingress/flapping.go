package ingress

import "time"

const (
	// recurWithin is the longest time between two failed probes of one run.
	recurWithin = 10 * time.Second
	// dropDelay is how long a load balancer may go on sending its share of the probes to a node that has died.
	dropDelay = 8 * time.Second
)

// flapping follows one observer's probes, to notice a load balancer that keeps crashing. Such a one answers
// too often to be taken for down, but senders back off further with every failure, and keep missing it.
type flapping struct {
	// first and last are the times of the first and the latest failure of a run, or zero.
	first, last time.Duration
	// failures and successes count the probes since first, and succeeded is the time of the latest success.
	failures, successes int
	succeeded           time.Duration
	// recurred says that a probe of the run has failed after one had succeeded.
	recurred bool
}

// note takes the outcomes of the probes that ended in one interval.
func (f *flapping) note(now time.Duration, succeeded, failed bool) {
	if failed {
		if f.last == 0 || now-f.last > recurWithin {
			*f = flapping{first: now, succeeded: f.succeeded}
		}
		f.last = now
		f.failures++
		f.recurred = f.successes > 0
	}
	if succeeded {
		f.succeeded = now
		f.successes++
	}
}

// flaps reports whether probes both fail and succeed: either most of them fail, or some have for longer than one dead node explains.
// An observer whose probes all fail knows nothing of that, since the others' may all succeed.
func (f *flapping) flaps(now time.Duration) bool {
	if !f.recurred || now-f.last > probeOverdue || now-f.succeeded > recurWithin {
		return false
	}
	span := f.last - f.first
	return span > dropDelay || (span >= probeOverdue && f.failures > f.successes)
}
