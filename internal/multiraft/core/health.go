package core

import (
	"slices"
	"time"
)

const (
	// A shortage of CPU is measured by how late ticks run on average. A leader whose ticks are cpuStarvedDelay
	// late transfers its groups to a node whose ticks are less than cpuBusyDelay late. The gap between the two
	// keeps leaders in place when all nodes are short of CPU.
	cpuBusyDelay    = 3 * time.Millisecond
	cpuStarvedDelay = 15 * time.Millisecond
	// tickDelayWindow is the number of ticks that the average spans.
	tickDelayWindow = 32
)

// health is a set of problems that a node has, so zero means healthy. Every message batch carries its
// sender's.
type health byte

const (
	diskStalled   health = 1 << iota // its disk is not finishing a write
	diskFull                         // its disk has no room beyond the headroom
	walFull                          // its write-ahead log is at its limit
	walBacklogged                    // too much waits for its disk
	shuttingDown                     // it is about to stop
	cpuBusy                          // its ticks are often a little late
	cpuStarved                       // they are often very late
	catchingUp                       // some of its replicas are, after an absence

	cannotAppend = diskFull | walFull | walBacklogged // should not be sent entries
	cannotLead   = diskFull | shuttingDown            // should not lead, however the others fare
	unhealthy    = cannotAppend | cannotLead | diskStalled
)

// updateHealth recomputes this node's health from the state of its WAL and the delay of its ticks.
func (n *Node) updateHealth() {
	w := &n.wal
	limits := n.cfg.Limits
	c := n.health & shuttingDown
	if w.writing != nil && n.now-w.writeBegan >= stallTicks {
		c |= diskStalled
	}
	if w.outOfSpace || (w.free >= 0 && w.free < n.headroom()) {
		c |= diskFull
	}
	if w.bytes() >= n.walLimit() {
		c |= walFull
	}
	if w.unsynced() >= limits.PendingBytes/2 {
		c |= walBacklogged
	}
	if n.tickDelay >= cpuBusyDelay {
		c |= cpuBusy
	}
	if n.tickDelay >= cpuStarvedDelay {
		c |= cpuStarved
	}
	if slices.ContainsFunc(n.replicaList, (*replica).isCatchingUp) {
		c |= catchingUp
	}
	if c&^n.health&(diskStalled|diskFull) != 0 {
		n.cfg.Logger.Warn("the disk is in trouble; other nodes will lead where they can",
			"stalled", c&diskStalled != 0, "full", c&diskFull != 0)
	}
	n.health = c
}

// headroom is the free space below which the disk counts as full. It grows with the log, as the snapshots that replace that do.
func (n *Node) headroom() int64 { return n.cfg.Limits.Headroom + min(n.wal.bytes(), n.walLimit()/2)/4 }
