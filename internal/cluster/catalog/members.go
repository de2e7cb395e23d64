package catalog

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
)

func (s *state) join(m Member) error {
	known, returning := s.Members[m.ID]
	if m.ID == 0 || known.State.Gone() {
		return invalid("node %s was %s; start it with an empty --data to join as a new node", m.ID, known.State)
	}
	if err := s.Versions.Admit(m.Supports); err != nil {
		return invalid("%v", err)
	}
	m.State = cmp.Or(known.State, Active)
	if returning {
		m.Joined = known.Joined
		m.Confirmed = max(m.Confirmed, known.Confirmed)
	} else {
		// A newcomer saves the catalog that admits it before it does anything else.
		m.Confirmed = s.Versions.Target
	}
	if !returning {
		s.takeAddress(m)
	}
	s.Members[m.ID] = m
	s.indexMembers()
	s.advanceVersion()
	return nil
}

// takeAddress gives a node the replicas of the member at its address, which is thereby Replaced.
func (s *state) takeAddress(m Member) {
	for _, old := range s.members {
		if old.Peer == m.Peer {
			old.State = Replaced
			s.Members[old.ID] = old
			s.replaceVoter(old.ID, m.ID)
		}
	}
}

// HoldsReplica reports whether any group's placement lists a node.
func (s Snapshot) HoldsReplica(id rpc.NodeID) bool {
	for _, p := range s.Placements {
		if slices.Contains(p.Holders(), id) {
			return true
		}
	}
	return false
}

func (s *state) reinstate(id rpc.NodeID) error {
	if s.Members[id].State != Replaced || !s.HoldsReplica(id) {
		return invalid("node %s has not been replaced, or no group needs it any more", id)
	}
	m := s.Members[id]
	m.State = Active
	s.takeAddress(m)
	s.Members[id] = m
	s.indexMembers()
	s.advanceVersion()
	return nil
}

// replaceVoter gives one node's place among the voters of each group to another.
func (s *state) replaceVoter(from, to rpc.NodeID) {
	for g, p := range s.Placements {
		if i := slices.Index(p.Voters, from); i >= 0 && !slices.Contains(p.Voters, to) {
			s.place(g, slices.Replace(slices.Clone(p.Voters), i, i+1, to))
		}
	}
}

func (s *state) setState(c SetState) error {
	m, ok := s.Members[c.ID]
	switch {
	case !ok || (m.State.Gone() && m.State != c.To):
		return invalid("node %s is not a member of this cluster", c.ID)
	case s.storageBesides(c.ID) < c.Keep:
		return invalid("each partition needs %d nodes, and only %d would be left; add a node first", c.Keep, s.storageBesides(c.ID))
	case c.From == "" || c.From == m.State:
		m.State = c.To
		s.Members[c.ID] = m
		s.indexMembers()
		s.advanceVersion()
	}
	return nil
}

// storageBesides counts the other members that can be given replicas.
func (s *state) storageBesides(id rpc.NodeID) (others int) {
	for _, m := range s.members {
		if m.ID != id && m.State == Active && m.Has(Storage) {
			others++
		}
	}
	return others
}

const recoveryLeap = 64 * keptChanges

// removeLost removes the members that a forced recovery has given up. Some nodes' copies may hold changes that were
// lost from the log with those members. The version therefore jumps by more than the number of changes that a
// replica keeps, which makes every copy fetch a whole snapshot.
func (s *state) removeLost(ids []rpc.NodeID) {
	for _, id := range ids {
		_ = s.setState(SetState{ID: id, To: Removed}) // It may have gone already.
	}
	s.Version += recoveryLeap
	s.RulesVersion = s.Version
}

// Restarted returns the catalog with which a node starts the catalog's log anew, as its only voter. The nodes' copies and
// the partitions may have seen changes that s lacks. So the version leaps, and each rule group gets a new revision,
// since its partition would otherwise wait for the one that it last saw. Its superseded revisions keep their numbers, by which the
// partition knows whether it has finished them.
func (s Snapshot) Restarted(on rpc.NodeID) Snapshot {
	restarted := state{Snapshot: s.clone()}
	restarted.Version += recoveryLeap
	restarted.RulesVersion = restarted.Version
	restarted.Superseded = s.supersededAfterRestart()
	restarted.UnconfirmedRetentions = true
	restarted.doubtTokens()
	restarted.Baselines = s.baselinesAtRestart(restarted.Version)
	restarted.GapsAwaited = s.gapsAwaitedAfterRestart()
	restarted.place(Group, []rpc.NodeID{on})
	for id, groups := range s.RuleGroups {
		groups = slices.Clone(groups)
		for i, g := range groups {
			groups[i] = new(*g)
			groups[i].Revision = restarted.Version
		}
		restarted.RuleGroups[id] = groups
	}
	return restarted.Snapshot
}

func (s *state) move(moves []Move) {
	s.topologyVersion = s.Version
	for _, m := range moves {
		switch p, ok := s.Placements[m.Group]; {
		case !ok || p.Version != m.Version:
		case len(m.Voters) == 0:
			s.Placements[m.Group] = Placement{Voters: p.Voters, Version: p.Version}
		default:
			s.place(m.Group, m.Voters)
		}
	}
}

func (s *state) place(g multiraft.Group, voters []rpc.NodeID) {
	old := s.Placements[g]
	leaving := slices.DeleteFunc(slices.Clone(old.Holders()), func(id rpc.NodeID) bool { return slices.Contains(voters, id) })
	moving := old.Moving || len(leaving) > 0 || len(voters) != len(old.Voters)
	s.Placements[g] = Placement{Voters: voters, Leaving: leaving, Moving: moving, Version: s.Version}
}
