package tenant

import "slices"

// A DeletionLog keeps so many deletions that no standby has confirmed. The last stays, whatever its size.
const mostKeptDeletions, mostKeptBytes = 256, 64 << 10

// A DeletionLog lists a followed tenant's deletions of series, for its standbys to repeat. It is immutable.
type DeletionLog struct {
	End DeletionMark `json:"end,omitzero"`
	// Kept has the latest, in order.
	Kept []KeptDeletion `json:"kept,omitempty"`
}

// A DeletionMark is a place in a DeletionLog. A catalog that has gone back gives out the same counts again, but never the same
// IDs, so two logs that have one mark agree up to it.
type DeletionMark struct {
	// Count is -1 in the mark of a copy that has made deletions which its peer has not.
	Count int64 `json:"count,omitempty"`
	// ID is that of the deletion just before the place.
	ID uint64 `json:"id,omitempty"`
	// Forked says that the peer's log has been seen to go on from before this place.
	Forked bool `json:"forked,omitempty"`
	// Partial, from cluster version 12, says that a promoted tenant could repeat only a part of some deletion before this place.
	Partial bool `json:"partial,omitempty"`
}

// A KeptDeletion is an encoded shard.Deletion, and the ID of the deletion before it.
type KeptDeletion struct {
	After  uint64 `json:"after,omitempty"`
	Series []byte `json:"series"`
	// At is when it ended, from cluster version 12.
	At int64 `json:"at,omitempty"`
}

// Append returns the log with one more deletion.
func (l DeletionLog) Append(id uint64, series []byte) DeletionLog { return l.AppendAt(id, series, 0) }

// AppendAt is Append for a deletion whose time is known.
func (l DeletionLog) AppendAt(id uint64, series []byte, at int64) DeletionLog {
	kept := append(slices.Clip(l.Kept), KeptDeletion{After: l.End.ID, Series: series, At: at})
	first, bytes := len(kept)-1, len(series)
	for first > 0 && len(kept)-first < mostKeptDeletions && bytes+len(kept[first-1].Series) <= mostKeptBytes {
		first--
		bytes += len(kept[first].Series)
	}
	return DeletionLog{End: DeletionMark{Count: l.End.Count + 1, ID: id}, Kept: kept[first:]}
}

// After returns the deletions that follow a mark, or false if the mark is not in what is kept of the log.
func (l DeletionLog) After(m DeletionMark) ([]KeptDeletion, bool) {
	lacking := l.End.Count - m.Count
	if lacking <= 0 || lacking > int64(len(l.Kept)) {
		return nil, lacking == 0 && m.ID == l.End.ID
	}
	if rest := l.Kept[len(l.Kept)-int(lacking):]; rest[0].After == m.ID {
		return rest, true
	}
	return nil, false
}

// Next returns the place after the first of some deletions that After has returned.
func (l DeletionLog) Next(lacking []KeptDeletion) DeletionMark {
	if len(lacking) <= 1 {
		return l.End
	}
	return DeletionMark{Count: l.End.Count - int64(len(lacking)) + 1, ID: lacking[1].After}
}

// Predates reports whether a mark is from before all that is kept of a log, and so cannot be compared with it.
func (m DeletionMark) Predates(l DeletionLog) bool { return m.Count < l.End.Count-int64(len(l.Kept)) }

// Confirm returns the log without the deletions before a mark. A mark of another history takes nothing out.
func (l DeletionLog) Confirm(m DeletionMark) DeletionLog {
	if rest, ok := l.After(m); ok {
		l.Kept = rest
	}
	return l
}
