package scheduler

import (
	"context"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/harborlight/tidemark/internal/clock"
)

// This file measures how much of its processors' time a node really gets. A timer is late either because the process was
// busy, and then it has used processor time meanwhile, or because it was not let run: by a hypervisor, a cgroup's quota or
// other programs. So the lateness that its processor time does not explain has been withheld. That misses a hypervisor
// which takes some processors and leaves others, so the kernel's count of stolen time is read too.

const (
	// Once a second, timers are set for sampleLength, one after another, each for sampleTimer.
	sampleLength, sampleTimer = 100 * time.Millisecond, time.Millisecond
	// The speed and the lasting delay are the medians of so many samples, so that a pause or a burst changes neither.
	samplesKept = 9
	// The headroom goes by an average over about so many samples, and is never under leastHeadroom.
	pressuresAveraged, leastHeadroom = 10, 0.25
)

// A history is the latest samples of a figure, and their median.
type history struct {
	samples [samplesKept]float64
	median  atomic.Uint64 // the bits of a float64
}

func (h *history) add(sample float64) {
	copy(h.samples[1:], h.samples[:])
	h.samples[0] = sample
	sorted := h.samples
	slices.Sort(sorted[:])
	h.median.Store(math.Float64bits(sorted[samplesKept/2]))
}

func (h *history) get() float64 { return math.Float64frombits(h.median.Load()) }

// Speed is the fraction of its processors' time that the process has lately been able to get, while RunSpeed runs.
func (p *Process) Speed() float64 { return 1 - p.withheld.get() }

// Overloaded reports whether dashboards have had only their guarantee for most of the last seconds.
func (p *Process) Overloaded() bool { return p.delays.get() >= Dashboard.terms().patience.Seconds() }

// Headroom is how much of its share of the clients' requests the node should ask for. It is 1 until work has to wait for a
// processor half of the time, and then falls with the time in which none has to.
//
// It needs no comparison with other nodes, since a load balancer goes by the ratios of the weights. Speed does, and a node
// knows only the few that share its partitions.
func (p *Process) Headroom() float64 {
	return min(max(2*(1-p.LastingPressure()), leastHeadroom), 1)
}

// LastingPressure is the average of the pressure over about ten seconds.
func (p *Process) LastingPressure() float64 { return math.Float64frombits(p.lastingPressure.Load()) }

// notePressure takes a sample. The average is slow beside a load balancer's checks, so that requests do not swing between nodes.
func (p *Process) notePressure(sample float64) {
	before := p.LastingPressure()
	p.lastingPressure.Store(math.Float64bits(before + (sample-before)/pressuresAveraged))
}

// RunSpeed measures the speed until ctx ends. It spends nothing on a second in which no probe has had to wait.
func (p *Process) RunSpeed(ctx context.Context) error {
	var stolen stealMeter
	for clock.Sleep(ctx, time.Second-sampleLength) {
		withheld := 0.0
		if p.waited.Swap(false) {
			withheld = max(sampleWithheld(runtime.GOMAXPROCS(0), timeOneTimer), stolen.sample())
		}
		p.withheld.add(withheld)
		p.delays.add(p.Delay().Seconds())
		p.notePressure(p.LastPressure())
	}
	return nil
}

// timeOneTimer returns how long a timer took, and how much processor time the process used meanwhile.
func timeOneTimer() (took, used time.Duration) {
	began, before := time.Now(), processorTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	time.Sleep(sampleTimer)
	used = processorTime(unix.CLOCK_PROCESS_CPUTIME_ID) - before
	return time.Since(began), used
}

// sampleWithheld returns the fraction of some time in which a process with so many processors could not run.
func sampleWithheld(processors int, timer func() (took, used time.Duration)) float64 {
	var all, withheld time.Duration
	for all < sampleLength {
		took, used := timer()
		all += took
		// The kernel counts other threads' time in steps, so a term may be negative, and makes up for another.
		if took > sampleTimer+timerSlack {
			withheld += took - max(sampleTimer, used/time.Duration(processors))
		}
	}
	return max(0, withheld.Seconds()/all.Seconds())
}

// A stealMeter has the kernel's counts for the whole machine, in seconds, as of the last sample.
type stealMeter struct{ stolen, busy float64 }

// sample returns the fraction of the time that the machine has wanted since the last sample, and its host has withheld.
func (m *stealMeter) sample() float64 {
	const leastWanted = 0.2 // The kernel counts in hundredths of a second.
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, err := proc.Stat()
	c, before := stat.CPUTotal, *m
	now := stealMeter{c.Steal, c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ}
	wanted := now.stolen + now.busy - before.stolen - before.busy
	if err != nil || wanted < leastWanted {
		return 0
	}
	*m = now
	return (now.stolen - before.stolen) / wanted
}
