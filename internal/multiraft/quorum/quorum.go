// Package quorum decides, without a leader or a clock, how far a replica must
// have applied its log before a read from it holds every acknowledged write.
//
// The log acknowledges a write only once a majority of the voters know that it
// is committed. Any other majority overlaps that one, so the highest commit
// index that it reports is at or past the write. A reader therefore asks the
// nodes for their positions, adds the answers to a [Tracker], and reads from a
// replica that has applied as far as its [ReadIndex].
//
// Membership may change meanwhile. Each position names the voters as of its
// commit index, and a Tracker counts against the newest membership that it has
// heard of. That is enough because voters change one at a time, so majorities
// of neighbouring memberships overlap, and because the log begins no change
// before a majority knows of the last. A majority of an outdated membership
// thus always includes a replica that says it is outdated.
//
// The caller has one duty: every position must have been asked for after the
// read began.
package quorum

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// Position is what one replica knows of its group's log.
type Position struct {
	Group   uint32
	Commit  uint64       // the replica knows that the log is committed this far
	Applied uint64       // and could serve a read of this much at once
	Config  uint64       // the index at which the membership last changed, as of Commit
	Voters  []rpc.NodeID // that membership; shared, and never modified
}

// ReadIndex is what a replica must have applied to serve a read.
type ReadIndex struct {
	Index uint64
}

// Tracker gathers the positions for one read, or for several that all began
// before it asked. It is not safe for concurrent use.
type Tracker struct {
	groups []uint32
	states map[uint32]*groupState
	open   int
}

// groupState is what a Tracker has heard about one group.
type groupState struct {
	answers   []answer
	config    uint64
	voters    []rpc.NodeID
	readIndex ReadIndex
	decided   bool
}

type answer struct {
	node            rpc.NodeID
	commit, applied uint64
}

// NewTracker starts a Tracker for the given groups.
func NewTracker(groups []uint32) *Tracker {
	const usualReplicas = 3
	t := &Tracker{groups: groups, states: make(map[uint32]*groupState, len(groups))}
	states := make([]groupState, len(groups))
	answers := make([]answer, usualReplicas*len(groups))
	for i, g := range groups {
		states[i].answers = answers[i*usualReplicas:][:0:usualReplicas]
		t.states[g] = &states[i]
	}
	t.open = len(t.states)
	return t
}

// Add counts a node's answer. It ignores positions of other groups, and a
// node's second position for a group.
func (t *Tracker) Add(node rpc.NodeID, positions ...Position) {
	for _, p := range positions {
		b := t.states[p.Group]
		if b == nil || b.answerOf(node) != nil {
			continue
		}
		b.answers = append(b.answers, answer{node, p.Commit, p.Applied})
		if b.voters == nil || p.Config > b.config {
			b.config = p.Config
			b.voters = p.Voters
		}
		index, ok := b.count()
		switch {
		case ok && !b.decided:
			b.readIndex = index
			b.decided = true
			t.open--
		case ok:
			b.readIndex.Index = min(b.readIndex.Index, index.Index)
		}
	}
}

// count finds the least index that covers some majority of the voters.
func (b *groupState) count() (ReadIndex, bool) {
	commits := make([]uint64, 0, 8)
	for _, a := range b.answers {
		if slices.Contains(b.voters, a.node) {
			commits = append(commits, a.commit)
		}
	}
	majority := len(b.voters)/2 + 1
	if len(commits) < majority {
		return ReadIndex{}, false
	}
	slices.Sort(commits)
	return ReadIndex{Index: max(commits[majority-1], b.config)}, true
}

func (b *groupState) answerOf(node rpc.NodeID) *answer {
	for i := range b.answers {
		if b.answers[i].node == node {
			return &b.answers[i]
		}
	}
	return nil
}

// Done reports whether every group has its ReadIndex.
func (t *Tracker) Done() bool { return t.open == 0 }

// Open counts the groups that have no ReadIndex yet.
func (t *Tracker) Open() int { return t.open }

// Heard reports whether a node's position for a group has been counted.
func (t *Tracker) Heard(node rpc.NodeID, group uint32) bool {
	return t.states[group].answerOf(node) != nil
}

// ReadIndex returns what a read of the group needs, once a majority has answered.
// Later answers can only lower it. It holds at any replica, even one that has
// not answered.
func (t *Tracker) ReadIndex(group uint32) (ReadIndex, bool) {
	if b := t.states[group]; b != nil && b.decided {
		return b.readIndex, true
	}
	return ReadIndex{}, false
}

// Missing returns the groups that have no ReadIndex yet.
func (t *Tracker) Missing() []uint32 {
	var missing []uint32
	for _, g := range t.groups {
		if !t.states[g].decided {
			missing = append(missing, g)
		}
	}
	return missing
}

// Voters returns the newest membership heard of. A caller whose placement is
// out of date finds here the nodes that it has yet to ask.
func (t *Tracker) Voters(group uint32) []rpc.NodeID {
	if b := t.states[group]; b != nil {
		return b.voters
	}
	return nil
}

// Servers appends to dst the nodes that answered for a group with a ReadIndex, the
// furthest applied first. The first ready of those could serve it at once.
func (t *Tracker) Servers(dst []rpc.NodeID, group uint32) (nodes []rpc.NodeID, ready int) {
	b := t.states[group]
	if b == nil || !b.decided {
		return dst, 0
	}
	slices.SortStableFunc(b.answers, func(x, y answer) int { return cmp.Compare(y.applied, x.applied) })
	for _, a := range b.answers {
		dst = append(dst, a.node)
		if a.applied >= b.readIndex.Index {
			ready++
		}
	}
	return dst, ready
}
