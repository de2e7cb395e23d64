// Package quorum decides, without a leader or a clock, how far a replica must
// have applied its log before a read from it holds every acknowledged write.
//
// The log acknowledges a write only once a majority of the voters know that it
// is committed. Any other majority overlaps that one, so the highest commit
// index that it reports is at or past the write. A reader therefore asks the
// nodes for their positions, adds the answers to a [Tally], and reads from a
// replica that has applied as far as the tally's [Need].
//
// Membership may change meanwhile. Each position names the voters as of its
// commit index, and a tally counts against the newest membership that it has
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

	"github.com/harborlight/tidemark/internal/peer"
)

// Position is what one replica knows of its group's log.
type Position struct {
	Group   uint32
	Commit  uint64    // the replica knows that the log is committed this far
	Applied uint64    // and could serve a read of this much at once
	Config  uint64    // the index at which the membership last changed, as of Commit
	Voters  []peer.ID // that membership; shared, and never modified
}

// Need is what a replica must have applied to serve a read.
type Need struct {
	Index uint64
}

// Tally gathers the positions for one read, or for several that all began
// before it asked. It is not safe for concurrent use.
type Tally struct {
	groups  []uint32
	ballots map[uint32]*ballot
	open    int
}

type ballot struct {
	answers []answer
	config  uint64
	voters  []peer.ID
	need    Need
	decided bool
}

type answer struct {
	node            peer.ID
	commit, applied uint64
}

// NewTally starts a tally for the given groups.
func NewTally(groups []uint32) *Tally {
	const usualReplicas = 3
	t := &Tally{groups: groups, ballots: make(map[uint32]*ballot, len(groups))}
	ballots, answers := make([]ballot, len(groups)), make([]answer, usualReplicas*len(groups))
	for i, g := range groups {
		ballots[i].answers = answers[i*usualReplicas:][:0:usualReplicas]
		t.ballots[g] = &ballots[i]
	}
	t.open = len(t.ballots)
	return t
}

// Add counts a node's answer. It ignores positions of other groups, and a
// node's second position for a group.
func (t *Tally) Add(node peer.ID, positions ...Position) {
	for _, p := range positions {
		b := t.ballots[p.Group]
		if b == nil || b.answerOf(node) != nil {
			continue
		}
		b.answers = append(b.answers, answer{node, p.Commit, p.Applied})
		if b.voters == nil || p.Config > b.config {
			b.config, b.voters = p.Config, p.Voters
		}
		need, ok := b.count()
		switch {
		case ok && !b.decided:
			b.need, b.decided = need, true
			t.open--
		case ok:
			b.need.Index = min(b.need.Index, need.Index)
		}
	}
}

// count finds the least index that covers some majority of the voters.
func (b *ballot) count() (Need, bool) {
	commits := make([]uint64, 0, 8)
	for _, a := range b.answers {
		if slices.Contains(b.voters, a.node) {
			commits = append(commits, a.commit)
		}
	}
	majority := len(b.voters)/2 + 1
	if len(commits) < majority {
		return Need{}, false
	}
	slices.Sort(commits)
	return Need{Index: max(commits[majority-1], b.config)}, true
}

func (b *ballot) answerOf(node peer.ID) *answer {
	for i := range b.answers {
		if b.answers[i].node == node {
			return &b.answers[i]
		}
	}
	return nil
}

// Done reports whether every group has its Need.
func (t *Tally) Done() bool { return t.open == 0 }

// Open counts the groups that have no Need yet.
func (t *Tally) Open() int { return t.open }

// Heard reports whether a node's position for a group has been counted.
func (t *Tally) Heard(node peer.ID, group uint32) bool { return t.ballots[group].answerOf(node) != nil }

// Need returns what a read of the group needs, once a majority has answered.
// Later answers can only lower it. It holds at any replica, even one that has
// not answered.
func (t *Tally) Need(group uint32) (Need, bool) {
	if b := t.ballots[group]; b != nil && b.decided {
		return b.need, true
	}
	return Need{}, false
}

// Missing returns the groups that have no Need yet.
func (t *Tally) Missing() []uint32 {
	var missing []uint32
	for _, g := range t.groups {
		if !t.ballots[g].decided {
			missing = append(missing, g)
		}
	}
	return missing
}

// Voters returns the newest membership heard of. A caller whose placement is
// out of date finds here the nodes that it has yet to ask.
func (t *Tally) Voters(group uint32) []peer.ID {
	if b := t.ballots[group]; b != nil {
		return b.voters
	}
	return nil
}

// Servers appends to dst the nodes that answered for a group with a Need, the
// furthest applied first. The first ready of those could serve it at once.
func (t *Tally) Servers(dst []peer.ID, group uint32) (nodes []peer.ID, ready int) {
	b := t.ballots[group]
	if b == nil || !b.decided {
		return dst, 0
	}
	slices.SortStableFunc(b.answers, func(x, y answer) int { return cmp.Compare(y.applied, x.applied) })
	for _, a := range b.answers {
		dst = append(dst, a.node)
		if a.applied >= b.need.Index {
			ready++
		}
	}
	return dst, ready
}
