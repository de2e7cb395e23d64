package heartbeat

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

const (
	// maxLeap is the longest stretch of time that is taken to have passed without the node having run through it.
	maxLeap = 15 * minute
	// probation is how long a node must have run after a longer leap before it destroys anything by the new date.
	probation = 6 * 60 * minute
)

var (
	errUncompared = errors.New("this node has yet to compare its clock with the others'")
	errDisputed   = errors.New("the nodes' clocks disagree, and too few are up to tell which is right; set the wrong one right")
	errSetBack    = errors.New("this node's clock is behind what its logs have recorded, and no sender agrees with it; set it right")
)

// NodeTime is the one time that a node trusts. It is the node's own steady time, which a step of the wall clock does not
// move, unless the cluster's is far from that. The node's Sender and Proposer keep it, and everything else reads it.
// It is safe for concurrent use.
type NodeTime struct {
	machine clock.Clock
	// own is the node's steady time less monotonic time. cluster is the same for the cluster's time, or zero if the
	// node has heard nothing of that.
	own, cluster atomic.Int64
	// objection is what other nodes have against own, if anything, and answered says that they have had the chance.
	objection atomic.Pointer[objection]
	answered  atomic.Bool
	// proven is the time as far as the node has run through it, in the same form.
	proven atomic.Int64
	doubt  atomic.Pointer[error]
	// hasIntake says that a Sender keeps own. Otherwise the Proposer does.
	hasIntake atomic.Bool

	// leap is how far the time is from the proven one, and leapt since when in monotonic time. Only the Proposer uses them.
	leap, leapt int64
}

// An objection is the time that other nodes hold against that of a node's intake, less monotonic time.
type objection struct {
	offset int64
	// outvotes says that they have shown the intake's to be wrong.
	outvotes bool
}

// NewNodeTime returns a time that begins at the machine's. proven is what Proven last returned before the node was started, or zero.
func NewNodeTime(machine clock.Clock, proven int64) *NodeTime {
	t := &NodeTime{machine: machine}
	wall := machine.Now().UnixMilli()
	t.own.Store(wall - t.mono())
	t.proven.Store(cmp.Or(proven, wall) - t.mono())
	t.doubt.Store(&errUncompared)
	return t
}

// Mono is the machine's monotonic time.
func (t *NodeTime) Mono() time.Duration { return t.machine.Mono() }

func (t *NodeTime) mono() int64 { return t.machine.Mono().Milliseconds() }

// Now is the node's best knowledge of the time.
func (t *NodeTime) Now() time.Time { return time.UnixMilli(t.mono() + t.offset()) }

func (t *NodeTime) offset() int64 {
	own := t.own.Load()
	if cluster := t.cluster.Load(); cluster != 0 && abs(cluster-own) > tolerance {
		return cluster
	}
	return own
}

// Earliest is a time that has surely come, and so the one by which anything is destroyed or refused for good. It is Now,
// except in the hours after a leap forwards: a start with a wrong date looks just like one after a long stop.
func (t *NodeTime) Earliest() time.Time {
	offset := t.offset()
	if proven := t.proven.Load(); offset-proven > maxLeap {
		offset = proven
	}
	return time.UnixMilli(t.mono() + offset)
}

// Proven returns the time to keep for the node's next start, in Unix milliseconds.
func (t *NodeTime) Proven() int64 { return t.mono() + t.proven.Load() }

// Doubt returns why Now may be too late, or far too early. It is nil if it is neither. Work that goes by the
// time must wait meanwhile. A dispute is no such reason, because the earlier of the times is taken.
func (t *NodeTime) Doubt() error {
	if err := *t.doubt.Load(); !errors.Is(err, errDisputed) {
		return err
	}
	return nil
}

// prove lets the proven time follow. witnessed says that another node has kept the same time for a whole probation.
func (t *NodeTime) prove(witnessed bool) {
	mono, offset := t.mono(), t.offset()
	leap := offset - t.proven.Load()
	if abs(leap-t.leap) > maxLeap || t.leap == 0 {
		t.leap, t.leapt = leap, mono
	}
	if abs(leap) <= maxLeap || witnessed || mono-t.leapt >= probation {
		t.proven.Store(offset)
		t.leap = 0
	}
}
