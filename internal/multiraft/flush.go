package multiraft

import "time"

const (
	// A node is busy once it has flushed busyProposals in one loadWindow.
	loadWindow    = 100 * time.Millisecond
	busyProposals = 64
	// A node that leads few groups never flushes that many, yet each intake's proposal would get a group
	// commit to itself. So it is also busy for busyHold after busyOverlaps proposals in one window have
	// arrived while their group had another in progress.
	busyOverlaps = 2
	busyHold     = time.Second
	// So many queued proposals mean that one intake's batches have arrived. The other intakes send theirs at
	// the same moment, so the flush waits only burstLinger more for them.
	burstProposals = 32
	burstLinger    = 3 * time.Millisecond
	// busyLinger is the longest that a busy node lets proposals wait for others.
	busyLinger = 20 * time.Millisecond
)

// flushPolicy decides when queued proposals are flushed. Flushing each at once gives the lowest latency,
// but a group commit costs much the same whatever it carries. So an idle node flushes at once, and a busy
// one lets proposals linger, as a Kafka producer does.
type flushPolicy struct {
	windowEnd          time.Duration
	load, previousLoad int // proposals flushed in this window, and in the last
	overlaps           int // flushed in this window
	busyUntil          time.Duration
	extendedUntil      time.Duration
	deadline           time.Duration
	waiting            bool
}

// flushWithin brings the flush of the queued proposals forward.
func (b *flushPolicy) flushWithin(now, within time.Duration) {
	b.begin(now)
	b.deadline = min(b.deadline, now+within)
}

// extendLinger makes bursts wait the whole busyLinger for a while, because many of them belong in one
// group commit.
func (b *flushPolicy) extendLinger(now time.Duration) { b.extendedUntil = now + busyHold }

// begin sets a deadline, unless there is one.
func (b *flushPolicy) begin(now time.Duration) {
	if now >= b.windowEnd {
		b.previousLoad = b.load
		if now >= b.windowEnd+loadWindow {
			b.previousLoad = 0
		}
		b.load = 0
		b.overlaps = 0
		b.windowEnd = now + loadWindow
	}
	if !b.waiting {
		b.waiting = true
		b.deadline = now
		if max(b.load, b.previousLoad) >= busyProposals || now < b.busyUntil {
			b.deadline += busyLinger
		}
	}
}

// wait returns how much longer the queued proposals should wait. If that is
// zero, it takes them to have been flushed.
func (b *flushPolicy) wait(now time.Duration, queued, overlaps int) time.Duration {
	b.begin(now)
	if queued >= burstProposals && now >= b.extendedUntil {
		b.flushWithin(now, burstLinger)
	}
	if now < b.deadline {
		return b.deadline - now
	}
	b.load = b.load + queued
	b.waiting = false
	b.overlaps += overlaps
	if b.overlaps >= busyOverlaps {
		b.busyUntil = now + busyHold
	}
	return 0
}
