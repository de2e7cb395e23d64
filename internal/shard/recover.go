package shard

import "github.com/harborlight/tidemark/internal/shard/seriestable"

// Recover begins a new life of the log, at least the given one, and goes on from the head that the bucket had, if there
// is one. It calls repeatDeletions for those that the log has missed and that the head knows of, at a moment when they
// cannot hit points that came after them. Like Append, it follows the log.
//
// A head that cannot be taken without losing a point of this log is left alone, and the leader sets it aside.
func (sh *Shard) Recover(life uint64, head *SavedList, repeatDeletions func()) {
	var hasCut, isCovered bool
	sh.changing(func() {
		hasCut, isCovered = sh.standsTo(head)
		sh.life = max(life, sh.life+1)
		if hasCut || isCovered {
			sh.recoveredFrom = head.nonce
		}
	})

	repeatDeletions()
	if hasCut {
		sh.takeListOf(head)
	} else if isCovered {
		sh.reopenFrom(head)
	}
}

// IsOfAFork reports whether a head was written by a log that differs from what another has committed, as when old disks
// have gone on without that one. Recover must not be given such a head. The two may part after their last common cut,
// and the head would then seem to have all the points of a log that ends there.
// So a head counts as a fork's unless the epochs show that it is none. That loses nothing, since it is then set aside.
// The terms still tell for the empty entry with which a term begins.
func (l *SavedList) IsOfAFork(commit uint64, terms []TermStart, epochs Epochs) bool {
	if commit == 0 {
		return false // The other log has nothing to lose.
	}
	var own, others uint64
	index := min(commit, l.Index)
	for i, term := range l.header.Terms {
		if i < len(l.header.TermStarts) && l.header.TermStarts[i] <= index {
			own = term
		}
	}
	for _, start := range terms {
		if start.Index <= index {
			others = start.Term
		}
	}
	return !epochs.agreeAt(l.header.Epochs, index) || (own != 0 && others != 0 && own != others)
}

// standsTo reports whether the log has the cut up to which a head is sealed, or else whether it ends before that cut,
// so that the head has all its points. It needs the lock.
func (sh *Shard) standsTo(head *SavedList) (hasCut, isCovered bool) {
	if head == nil {
		return false, false
	}
	if follows := head.Blocks.Follows(sh.logged) || (head.FollowsEmptyList && sh.logged.Version == 0); sh.serial > 0 && !follows {
		return false, false
	}
	// A later life may have gone on from a replica that lacked some of this log's points and deletions.
	if head.Life > sh.life {
		return false, false
	}
	// A log that has run since the head was written may have points of its own, which came after the head's deletions.
	ranSince := sh.life > head.Life || sh.clock.Load() > head.Clock
	if ranSince && !sh.cuts.shares(head.cuts, head.cuts.last) {
		return false, false
	}
	return sh.cuts.shares(head.cuts, head.Blocks.Sealed), sh.period.number <= head.Blocks.Sealed
}

// takeListOf logs a head's list, and repeats the head's deletions that the log lacks.
func (sh *Shard) takeListOf(head *SavedList) {
	shared := head.Blocks.Sealed
	sh.changing(func() {
		for sh.cuts.shares(head.cuts, shared+1) {
			shared++
		}
		if head.Blocks.Version > sh.logged.Version {
			// The later periods will have other deletions in this log, of which those blocks are not purged.
			sh.logged = head.Blocks.PurgedAtMost(shared)
		}
	})
	for _, stone := range head.tombstones.after(shared) {
		sh.delete(stone.Deletion, func(seriestable.Key) bool { return stone.isOfWholeTenant() })
	}
}

// reopenFrom replaces all of the shard's series and points by those of a head. The log's last entries may never have
// been committed, so none of its numbers of series and tenants can be kept.
func (sh *Shard) reopenFrom(head *SavedList) {
	sh.compacting.Lock()
	defer sh.compacting.Unlock()
	sh.writing.Lock()
	defer sh.writing.Unlock()
	sh.lastWritten = sh.captures + 1 // A snapshot that has been captured is not written.
	served := sh.acquire(head.Blocks)
	sh.dropAll(func() {
		sh.tenants, sh.table = map[string]*tenant{}, seriestable.New(&sh.store.pool)
		for _, t := range head.header.Tenants {
			sh.addTenant(string(t.Name), t.Newest).sealedMaxT = t.Newest
		}
		sh.serial = head.header.Serial
		sh.growth = growth{older: sh.serial, newer: sh.serial}
		sh.advance(head.Clock)
		sh.restoredAt = head.Clock
		// The periods that are not sealed are empty here, so no other log must take them for its own.
		sh.period, sh.cuts = period{number: head.cuts.last + 1}, head.cuts.partingAfter(head.Blocks.Sealed, sh.life)
		sh.unsaved, sh.unsavedInOldHeads = 0, 0
		sh.newHead()
		sh.setFiles(&files{})
		sh.deleted.Store(new(head.tombstones))
		sh.logged, sh.served = head.Blocks, served
	})
}
