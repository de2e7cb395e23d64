package core

import "time"

const (
	// A node whose ticks are on average sluggishLateness late hands its groups to one
	// under tardyLateness. The gap keeps leaders put when all are short of CPU.
	tardyLateness    = 3 * time.Millisecond
	sluggishLateness = 15 * time.Millisecond
	latenessTicks    = 32 // that the average spans
)

// condition is what ails a node. Every envelope carries it.
type condition byte

const (
	stalled  condition = 1 << iota // its disk is not finishing a write
	full                           // its disk has no room beyond the headroom
	crowded                        // its write-ahead log is at its limit
	flooded                        // too much waits for its disk
	resigned                       // it is about to stop
	tardy                          // its ticks are often a little late
	sluggish                       // they are often very late

	burdened = full | crowded | flooded  // is better not sent entries
	unfit    = stalled | full | resigned // should not lead
	unwell   = burdened | unfit
)

// assess works out what ails this node.
func (n *Node) assess() {
	j := &n.journal
	limits := n.cfg.Limits
	c := n.condition & resigned
	if j.writing != nil && n.now-j.writeBegan >= stallTicks {
		c |= stalled
	}
	// The headroom grows with the log, as the checkpoints that replace it do.
	if j.outOfRoom || (j.free >= 0 && j.free < limits.Headroom+min(j.bytes(), limits.WALBytes/2)/4) {
		c |= full
	}
	if j.bytes() >= limits.WALBytes {
		c |= crowded
	}
	if j.unsynced() >= limits.PendingBytes/2 {
		c |= flooded
	}
	if n.lateness >= tardyLateness {
		c |= tardy
	}
	if n.lateness >= sluggishLateness {
		c |= sluggish
	}
	if c&^n.condition&(stalled|full) != 0 {
		n.cfg.Logger.Warn("the disk is in trouble; other nodes will lead where they can",
			"stalled", c&stalled != 0, "full", c&full != 0)
	}
	n.condition = c
}
