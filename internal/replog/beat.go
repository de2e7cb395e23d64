package replog

import "time"

const (
	// A node is busy once it has flushed busyProposals in a loadWindow.
	loadWindow    = 100 * time.Millisecond
	busyProposals = 64
	// So is one that leads too few groups for that, once busyOverlaps have come while their
	// group had others under way. Each intake's would otherwise get a round to itself.
	busyOverlaps = 3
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
	load, before load // flushed in this window, and in the last
	deadline     time.Duration
	waiting      bool
}

type load struct{ proposals, overlaps int }

func (l load) busy() bool { return l.proposals >= busyProposals || l.overlaps >= busyOverlaps }

// wait returns how much longer the queued proposals should wait. If that is
// zero, it takes them to have been flushed.
func (b *beat) wait(now time.Duration, queued, overlaps int) time.Duration {
	if now >= b.windowEnd {
		if b.before = b.load; now >= b.windowEnd+loadWindow {
			b.before = load{}
		}
		b.load, b.windowEnd = load{}, now+loadWindow
	}
	if !b.waiting {
		b.waiting, b.deadline = true, now
		if b.load.busy() || b.before.busy() {
			b.deadline += strayLinger
		}
	}
	if queued >= burstProposals {
		b.deadline = min(b.deadline, now+burstLinger)
	}
	if now < b.deadline {
		return b.deadline - now
	}
	b.load, b.waiting = load{b.load.proposals + queued, b.load.overlaps + overlaps}, false
	return 0
}
