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

// ErrUncompared is the doubt with which every node starts.
var ErrUncompared = errors.New("this node has yet to compare its clock with the others'")

var (
	errDisputed      = errors.New("the nodes' clocks disagree, and too few are up to tell which is right; set the wrong one right")
	errSetBack       = errors.New("this node's clock is behind what its logs have recorded, and no sender agrees with it; set it right")
	errRanLater      = errors.New("this node has run with a later date than its clock now shows; check the clock")
	errBeforeRelease = errors.New("this node's clock shows a date from before Tidemark was released; set it right")
	errMayHaveStood  = errors.New("most senders have been ahead of this node's clock since it was started; check the clock, and the senders' timestamps")
	errAllAhead      = errors.New("every sender is far ahead of this node's clock; check the clock, and the unit of the senders' timestamps")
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
	// unvouched says that the node hears intakes, and that the senders of none agree with the time.
	unvouched atomic.Bool
	// steppedAt is that of the intake's clock while a step is on trial, and otherwise zero.
	steppedAt atomic.Int64
	// overtaken is the newest timestamp that the intake has taken by a step forwards which it did not believe.
	overtaken atomic.Int64
	// restarted says that the node has run before.
	restarted bool
	// startedAt is what the machine's clock showed at the start. An earlier run may have taken points up to that time.
	startedAt int64

	// Only the Proposer uses the rest. leap is how far the time is from the proven one. leapt is since when, and
	// provedAt when that was last looked at, in monotonic time.
	leap, leapt, provedAt int64
	// assumed says that the node started without a proven time, and has yet to find one in its logs.
	assumed bool
}

// An objection is the time that other nodes hold against that of a node's intake, less monotonic time.
type objection struct {
	offset int64
	// outvotes says that they have shown the intake's to be wrong.
	outvotes bool
}

// NewNodeTime returns a time that begins at the machine's. proven is what Proven last returned before the node was started, or zero.
func NewNodeTime(machine clock.Clock, proven int64) *NodeTime {
	t := &NodeTime{machine: machine, assumed: proven == 0, restarted: proven != 0}
	t.provedAt = t.mono()
	wall := machine.Now().UnixMilli()
	t.startedAt = wall
	t.own.Store(wall - t.mono())
	t.proven.Store(cmp.Or(proven, wall) - t.mono())
	t.doubt.Store(&ErrUncompared)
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

// Span returns the times between which the true one lies, as far as the node can tell. They are Earliest and Now unless
// the time is in doubt.
func (t *NodeTime) Span() (earliest, latest time.Time) {
	switch doubt := t.Doubt(); {
	case errors.Is(doubt, ErrUncompared):
		return time.Time{}, t.Now()
	case errors.Is(doubt, errSetBack):
		return t.Earliest(), time.UnixMilli(t.mono() + max(t.offset(), t.proven.Load()))
	}
	return t.Earliest(), t.Now()
}

// Checked returns the machine's clock, except that it gives Now while it is far from that. Now follows a small correction
// only slowly, and a query by it would miss the points that have just been written.
func (t *NodeTime) Checked() clock.Clock { return checkedClock{t} }

type checkedClock struct{ *NodeTime }

func (c checkedClock) Now() time.Time {
	now := c.NodeTime.Now()
	if wall := c.machine.Now(); abs(wall.Sub(now).Milliseconds()) <= tolerance {
		return wall
	}
	return now
}

// SteppedTo reports whether the machine's clock has run ahead of Now, and shows the given time. A client that names
// that time shares the step, and so means the present.
func (t *NodeTime) SteppedTo(ms int64) bool {
	wall := t.machine.Now().UnixMilli()
	return wall-t.Now().UnixMilli() > tolerance && abs(wall-ms) <= tolerance
}

// Proven returns the time that the node has run through, in Unix milliseconds. It is to be kept for the next start.
func (t *NodeTime) Proven() int64 { return t.mono() + t.proven.Load() }

func (t *NodeTime) isProven() bool { return abs(t.offset()-t.proven.Load()) <= maxLeap }

// Doubt returns why Now may be too late, or far too early. It is nil if it is neither. Work that goes by the
// time must wait meanwhile. A dispute is no such reason, because the earlier of the times is taken.
func (t *NodeTime) Doubt() error {
	if err := *t.doubt.Load(); !errors.Is(err, errDisputed) {
		return err
	}
	return nil
}

// seed gives a node that started without a proven time a better one than its clock's: what its logs have recorded, or until
// they have, the time that it has just compared with the other nodes'.
func (t *NodeTime) seed(recorded int64, justCompared bool) {
	switch {
	case !t.assumed:
	case recorded != 0:
		t.proven.Store(recorded - t.mono())
		t.assumed = false
	case justCompared:
		t.proven.Store(t.offset())
	}
}

// prove lets the proven time follow. confirmed says that senders agree with the time, and witnessed that another node
// has kept it for a whole probation. Running alone proves nothing, since a wrong date may stay for a weekend.
func (t *NodeTime) prove(confirmed, witnessed bool) {
	mono, offset := t.mono(), t.offset()
	leap, passed := offset-t.proven.Load(), mono-t.provedAt
	t.provedAt = mono
	if abs(leap-t.leap) > maxLeap || t.leap == 0 {
		t.leap, t.leapt = leap, mono
	}
	switch {
	case abs(leap) <= maxLeap:
		// A small leap is made up by running for as long, so that many of them count as one.
		t.proven.Add(min(leap, passed))
		t.leap = 0
	case confirmed && (witnessed || mono-t.leapt >= probation):
		t.proven.Store(offset)
		t.leap = 0
	}
}
