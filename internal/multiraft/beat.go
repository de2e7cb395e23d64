package multiraft

import "time"

const (
	// A node is busy once it has flushed busyProposals in a loadWindow.
	loadWindow    = 100 * time.Millisecond
	busyProposals = 64
	// So is one that leads too few groups for that, for companyLasts after busyOverlaps have come in a
	// window while their group had others under way. Each intake's would otherwise get a round to itself.
	busyOverlaps = 2
	companyLasts = time.Second
	// burstProposals mark the arrival of an intake's batch. The other intakes'
	// are due at the same moment, and get burstLinger to join it.
	burstProposals = 32
	burstLinger    = 3 * time.Millisecond
	// strayLinger is how long a few proposals wait for a burst to carry them.
	strayLinger = 20 * time.Millisecond
)

// beat decides when queued proposals are flushed. A round costs much the same
// whatever it carries, so a busy node gathers proposals, and an idle one doesn't.
type beat struct {
	windowEnd    time.Duration
	load, before int // proposals flushed in this window, and in the last
	overlaps     int // flushed in this window
	companyUntil time.Duration
	gatherUntil  time.Duration
	deadline     time.Duration
	waiting      bool
}

// hurry brings the flush of the queued proposals forward.
func (b *beat) hurry(now, within time.Duration) {
	b.begin(now)
	b.deadline = min(b.deadline, now+within)
}

// gather has bursts wait like strays for a while, since dozens of them belong together.
func (b *beat) gather(now time.Duration) { b.gatherUntil = now + companyLasts }

// begin sets a deadline, unless there is one.
func (b *beat) begin(now time.Duration) {
	if now >= b.windowEnd {
		b.before = b.load
		if now >= b.windowEnd+loadWindow {
			b.before = 0
		}
		b.load = 0
		b.overlaps = 0
		b.windowEnd = now + loadWindow
	}
	if !b.waiting {
		b.waiting = true
		b.deadline = now
		if max(b.load, b.before) >= busyProposals || now < b.companyUntil {
			b.deadline += strayLinger
		}
	}
}

// wait returns how much longer the queued proposals should wait. If that is
// zero, it takes them to have been flushed.
func (b *beat) wait(now time.Duration, queued, overlaps int) time.Duration {
	b.begin(now)
	if queued >= burstProposals && now >= b.gatherUntil {
		b.hurry(now, burstLinger)
	}
	if now < b.deadline {
		return b.deadline - now
	}
	b.load = b.load + queued
	b.waiting = false
	b.overlaps += overlaps
	if b.overlaps >= busyOverlaps {
		b.companyUntil = now + companyLasts
	}
	return 0
}
