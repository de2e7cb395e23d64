package rulestate

import (
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
)

// A revived catalog may have a deleted group that the partition does not know. Either it has finished and removed that, or it has never
// run it and owes its windows. To tell which, the state lists its latest removals. No operation reads that list, so replicas may differ in it.

// maxRemovals is exceeded only while a deleted group awaits its first definition, or a node's catalog is behind.
const maxRemovals = 4096

type removal struct{ group, catalog uint64 }

// MayHaveRemoved reports whether a group may have been removed on the word of a catalog version that is at least the given one.
func (s *State) MayHaveRemoved(group, since uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.unlistedAt >= since || slices.ContainsFunc(s.removals, func(r removal) bool { return r.group == group && r.catalog >= since })
}

func (s *State) remove(group, catalog uint64) {
	for _, lane := range s.lanes(group) {
		s.dropLane(lane)
	}
	s.removals = append(s.removals, removal{group, catalog})
}

// ForgetRemovals shortens the list towards maxRemovals, but keeps those on the word of a catalog version from needed
// on.
func (s *State) ForgetRemovals(needed uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.removals) > maxRemovals && s.removals[0].catalog < needed {
		s.unlistedAt = max(s.unlistedAt, s.removals[0].catalog)
		s.removals = s.removals[1:]
	}
}

// SnapshotWithRemovals is Snapshot with that list.
func (s *State) SnapshotWithRemovals() []byte { return s.Capture()() }

// Capture is quick. The function that it returns gives what SnapshotWithRemovals would now.
func (s *State) Capture() (encode func() []byte) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	m := s.toProto()
	m.Removals = &rulestatepb.Removals{UnlistedAt: s.unlistedAt, Listed: codec.Convert(s.removals, func(r removal) *rulestatepb.Removal {
		return &rulestatepb.Removal{Group: r.group, Catalog: r.catalog}
	})}
	return s.capture(m)
}

func (s *State) restoreRemovals(m *rulestatepb.Removals) {
	if m == nil {
		s.unlistedAt = s.removedAt
		return
	}
	s.unlistedAt = m.UnlistedAt
	s.removals = codec.Convert(m.Listed, func(r *rulestatepb.Removal) removal { return removal{r.Group, r.Catalog} })
}
