package block

import "slices"

// A Predecessor describes the last list that the log accepted under an earlier ID.
type Predecessor struct {
	ID, Version, Sealed, Purged uint64
	// Doubted says that the leader could not tell whether another log had gone on under the ID.
	Doubted bool
	// Serial is recorded only with a doubt.
	Serial uint64
}

// Lineage returns the Predecessors for a list that follows l in the log under another ID.
func (l *List) Lineage() []Predecessor {
	return append(slices.Clone(l.Predecessors), Predecessor{ID: l.ID, Version: l.Version, Sealed: l.Sealed, Purged: l.Purged})
}

// hasCaughtUp reports whether l has all that its predecessors had. Until then a replica that
// reads from one of those cannot adopt l, and may have dropped its own files for that one's blocks.
func (l *List) hasCaughtUp() bool {
	return !slices.ContainsFunc(l.Predecessors, func(p Predecessor) bool { return l.Sealed < p.Sealed || l.Purged < p.Purged })
}

// covers reports whether l has taken the place of the list that an object was made for. What was
// uploaded for the version after a predecessor's last was never accepted, and is covered too, unless another log may have accepted it.
func (l *List) covers(id, version uint64) bool {
	if id == l.ID {
		return version <= l.Version
	}
	return l.hasCaughtUp() && slices.ContainsFunc(l.Predecessors, func(p Predecessor) bool {
		return id == p.ID && (version <= p.Version || version == p.Version+1 && !p.Doubted)
	})
}

// isOvertaken reports whether the bucket's objects show that some other log has gone on under the ID.
func (p Predecessor) isOvertaken(objects []string) bool {
	return (&List{ID: p.ID, Version: p.Version + 1}).IsOvertaken(objects)
}

// RememberedPredecessors is how many of the latest predecessors a list keeps although nothing is left of them.
// A leader that was paused, or a request that the bucket carries out late, may still add an object under such an ID.
const RememberedPredecessors = 32

// UncollectedPredecessors leaves out the older ones of which nothing is left among the bucket's objects.
func (l *List) UncollectedPredecessors(objects []string) []Predecessor {
	if !l.hasCaughtUp() {
		return l.Predecessors
	}
	older := max(0, len(l.Predecessors)-RememberedPredecessors)
	uncollected := slices.DeleteFunc(slices.Clone(l.Predecessors[:older]), func(p Predecessor) bool {
		return !slices.ContainsFunc(objects, func(name string) bool { return hasID(name, p.ID) })
	})
	return append(uncollected, l.Predecessors[older:]...)
}

func hasID(name string, id uint64) bool {
	own, _, ok := parseName(name)
	return ok && own == id
}
