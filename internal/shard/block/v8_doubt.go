package block

import "slices"

// LeftInDoubt returns the doubted predecessors, without their blocks, from whose successors l may take points.
// That ends once l has purged a deletion of its own, since those may still have the deleted points.
func (l *List) LeftInDoubt() (lists []*List) {
	for _, p := range l.Predecessors {
		if p.Doubted && p.Purged == l.Purged && slices.ContainsFunc(l.Blocks, func(m *Meta) bool { return !l.HasBuilt(m) }) {
			lists = append(lists, &List{ID: p.ID, Version: p.Version, Sealed: p.Sealed, Purged: p.Purged, Serial: p.Serial})
		}
	}
	return lists
}

// HasBuilt reports whether a block was built under l's own ID.
func (l *List) HasBuilt(m *Meta) bool { return hasID(m.Name, l.ID) }
