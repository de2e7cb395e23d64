package heartbeat

import (
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/timeline"
)

// ErrUncompared is the doubt with which every node starts.
var ErrUncompared = errors.New("this node has yet to compare its clock with the others'")

var (
	errDisputed      = errors.New("the nodes' clocks disagree, and too few are up to tell which is right; set the wrong one right")
	errSetBack       = errors.New("this node's clock is behind what its logs have recorded, and no sender agrees with it; set it right")
	errWasLater      = errors.New("this node's clock was set back within the last hour, so it may be the wrong one; check it and the sender's")
	errBeforeRelease = errors.New("this node's clock shows a date from before Tidemark was released; set it right")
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
	// recorded is the timeline of the node's partitions, or another node's if those have none. It is never nil.
	recorded atomic.Pointer[timeline.Timeline]
	// replicas are the node's, once it has a Proposer.
	replicas atomic.Pointer[Replicas]
	doubt    atomic.Pointer[error]
	// vouched says that senders agree with the cluster's time.
	vouched atomic.Bool
	// hasIntake says that a Sender keeps own. Otherwise the Proposer does.
	hasIntake atomic.Bool
	// steppedAt is that of the intake's clock while a step is on trial, and otherwise zero.
	steppedAt atomic.Int64
	// upheldAt is when another intake's senders were last known to keep to own, against such a step, in monotonic time.
	upheldAt atomic.Int64
	// overtaken is the newest timestamp that the intake has taken by a step forwards which it did not believe.
	overtaken atomic.Int64
	// furthest is the latest time that the partitions have shown in this run, and furthestAt when they last did, in monotonic time.
	furthest, furthestAt atomic.Int64
	// startedAt is what the machine's clock showed at the start. An earlier run may have taken points up to that time.
	startedAt int64
}

// An objection is the time that other nodes hold against that of a node's intake, less monotonic time.
type objection struct {
	offset int64
	// outvotes says that they have shown the intake's to be wrong.
	outvotes bool
}

// NewNodeTime returns a time that begins at the machine's.
func NewNodeTime(machine clock.Clock) *NodeTime {
	t := &NodeTime{machine: machine, startedAt: machine.Now().UnixMilli()}
	t.own.Store(t.startedAt - t.mono())
	t.recorded.Store(&timeline.Timeline{})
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

// Ago returns the latest time that is surely so old, or math.MinInt64 if the node cannot tell yet. Whatever is hidden,
// destroyed or refused for its age goes by this, which counts the time that the cluster has run, and not by Now.
func (t *NodeTime) Ago(age time.Duration) int64 {
	line := t.Timeline()
	if line.Now == 0 {
		return math.MinInt64
	}
	return min(line.Then(t.Now().UnixMilli()).Ago(age), t.Earliest().Add(-age).UnixMilli())
}

// Earliest is Now if senders agree with that, and otherwise the time without its leaps. Running alone cannot
// protect the points of the true time under a date that stays ahead, since they seem old as they arrive.
func (t *NodeTime) Earliest() time.Time {
	if t.vouched.Load() {
		return t.Now()
	}
	return time.UnixMilli(t.Timeline().Then(t.Now().UnixMilli()).Earliest())
}

// record takes the timeline of the node's partitions, or another node's.
func (t *NodeTime) record(line timeline.Timeline) {
	t.recorded.Store(&line)
	if line.Now >= t.furthest.Load() {
		t.furthest.Store(line.Now)
		t.furthestAt.Store(t.mono())
	}
}

// wasLater reports whether the partitions have lately been set far back. One agent on the node's own machine is enough
// to bring that about, so it does not show that senders which keep to the later date are wrong.
func (t *NodeTime) wasLater() bool {
	return t.furthest.Load()-t.Now().UnixMilli() > farBack && t.mono()-t.furthestAt.Load() < laterDateLasts
}

// LeaptOver is that of the cluster's timeline.
func (t *NodeTime) LeaptOver(at int64) bool { return t.Timeline().LeaptOver(at) }

// Timeline returns that of the node's partitions, or another node's if those have none.
func (t *NodeTime) Timeline() timeline.Timeline {
	if line := t.recorded.Load(); line.Now != 0 {
		return *line
	}
	return t.timelineOfReplicas() // A new node may be ready a round before its Proposer has seen the first tick.
}

func (t *NodeTime) timelineOfReplicas() timeline.Timeline {
	var lines []timeline.Timeline
	if replicas := t.replicas.Load(); replicas != nil {
		for _, replica := range (*replicas).All() {
			lines = append(lines, replica.Timeline())
		}
	}
	return timeline.Merge(lines)
}

// Latest is Now, unless that is in doubt for being behind what the logs have recorded.
func (t *NodeTime) Latest() time.Time {
	if errors.Is(t.Doubt(), errSetBack) {
		return time.UnixMilli(max(t.Now().UnixMilli(), t.Timeline().Now))
	}
	return t.Now()
}

// Checked returns the clock for queries: the later of Now and the machine's, unless the machine's is far off. Now follows a
// small correction only slowly. Meanwhile senders date points by the one and the intake by the other, and a query must find both.
func (t *NodeTime) Checked() clock.Clock { return checkedClock{t} }

type checkedClock struct{ *NodeTime }

func (c checkedClock) Now() time.Time {
	now := c.NodeTime.Now()
	if wall := c.machine.Now(); wall.After(now) && wall.Sub(now).Milliseconds() <= tolerance {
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

// IsWithinStep reports whether a time lies between Now and the machine's clock, and near neither. A client that names it
// may mean the past or the future, by which of the two it keeps to.
func (t *NodeTime) IsWithinStep(ms int64) bool {
	wall, now := t.machine.Now().UnixMilli(), t.Now().UnixMilli()
	return min(wall, now)+tolerance < ms && ms < max(wall, now)-tolerance
}

// Doubt returns why Now may be too late, or far too early. It is nil if it is neither. Work that goes by the
// time must wait meanwhile. A dispute is no such reason, because the earlier of the times is taken.
func (t *NodeTime) Doubt() error {
	if err := *t.doubt.Load(); !errors.Is(err, errDisputed) {
		return err
	}
	return nil
}
