package budget

import (
	"time"

	"golang.org/x/sys/unix"
)

// Fair turns protect other queries, but not writes or the log, which take no
// turns, nor other programs on the machine. So the large jobs of tenants that
// flood are also held to a pace, which slows whenever processors are short.
const (
	// A tenant floods once it has used more than an eighth of the cores by what
	// all of them do in a sprint, and until its jobs have not queued for a while;
	// but only while more than a few are large. A query by itself gets every
	// core, until it has had them all for as long as a marathon.
	few         = 3
	sustainable = 8
	sprint      = 150 * time.Millisecond
	marathon    = 300 * time.Millisecond
	forgiven    = 2 * time.Second
	// lately is for how long after another tenant's query a node counts as shared.
	lately = 30 * time.Second
	// sample is the work after which a pace is adjusted.
	sample = 20 * time.Millisecond
	// maxPause bounds what one long turn can cost those after it.
	maxPause = 5 * time.Second
)

// debt follows one account's use of the cores.
type debt struct {
	large      int           // open jobs
	paidUntil  time.Duration // when its share will have covered what it has used
	floodUntil time.Duration
}

func (d *debt) floods(now time.Duration) bool { return d.large > few && now < d.floodUntil }

func (d *debt) add(served time.Duration, queued bool, cores int, now time.Duration) {
	const credit = sprint * sustainable
	d.paidUntil = min(max(d.paidUntil, now)+served*sustainable/time.Duration(cores), now+2*credit)
	if d.paidUntil > now+credit || now < d.floodUntil && queued {
		d.floodUntil = now + forgiven
	}
}

// pace is the number of cores, perhaps a fraction of one, that some kind of work may
// keep busy. It falls while that work is kept off its processors for more than one
// part of its time in tolerance, and rises otherwise.
type pace struct {
	cores, least, most float64
	tolerance          time.Duration

	running     int
	next        time.Duration // no turn begins before this
	wall, onCPU time.Duration // of the sample so far
}

// floodPace is for all floods together, which are to use only what nobody else wants.
func floodPace(cores int) pace {
	n := float64(cores)
	return pace{cores: max(n/sustainable, 0.2), least: max(n/64, 0.2), most: max(n/2, 1), tolerance: 16}
}

// largePace is for all large jobs. Where the node shares its processors, more
// threads than it gets finish no sooner, and make everything else wait.
func largePace(cores int) pace {
	n := float64(cores)
	return pace{cores: n, least: max(n/5, 1), most: n, tolerance: 4}
}

func (p *pace) hasRoom() bool { return float64(p.running) < p.cores }

func (p *pace) record(wall, onCPU, now time.Duration) {
	p.running--
	if p.cores < 1 {
		p.next = now + min(maxPause, time.Duration(float64(wall)*(1/p.cores-1)))
	}
	if p.wall, p.onCPU = p.wall+wall, p.onCPU+onCPU; p.wall < sample {
		return
	}
	if p.wall-p.onCPU > p.wall/p.tolerance {
		p.cores = max(p.least, p.cores*0.7)
	} else {
		p.cores = min(p.most, p.cores*1.05)
	}
	p.wall, p.onCPU = 0, 0
}

// threadTime is for how long the calling thread has run.
func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Without it, floods get the least pace.
	return time.Duration(t.Nano())
}
