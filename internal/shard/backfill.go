package shard

import (
	"math"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// A restore or an import brings every series of a whole retention, which can be many times the active ones. So a series
// that backfill has created with old points is *history*, until any other point comes.
//
// Invariants:
//   - History is not active. A write that would make it so must pass the limits, as for a new series.
//   - Which series are history follows from the log.
//   - History that is forgotten leaves memory with the next snapshot, and brings that on.
//
// The leader decides when to forget it, and how much to let in. See journal/history-is-not-active.md.

// HistoryAge is how old a point must be for that. A series that had no later one would be idle.
const HistoryAge = 20 * time.Minute

// WritesHistory reports whether points up to maxT leave a series as history, given their tag and the partition's clock.
func WritesHistory(sender model.SenderTag, maxT, now int64) bool {
	return sender == model.HistoryTag && maxT < now-HistoryAge.Milliseconds()
}

// NewestOf returns the time of a series' newest point in a batch.
func NewestOf(s *model.Series) int64 {
	_, maxT := bounds(s)
	return maxT
}

func (a *appender) writesHistory(s *model.Series) bool {
	return a.from.Via == 0 && WritesHistory(a.from.Sender, NewestOf(s), a.from.At)
}

func (sh *Shard) isHistory(slot uint32) bool {
	trail := sh.table.Trail(slot)
	return trail.IsHistory()
}

// setHistory is for a series that is not forgotten. It needs the lock.
func (sh *Shard) setHistory(t *tenant, slot uint32, is bool) {
	if sh.isHistory(slot) == is {
		return
	}
	change := -1
	if is {
		change = 1
	}
	sh.table.Edit(slot, func(trail *seriestable.Trail) { trail.SetHistory(is) })
	t.history += change
	sh.knownHistory.Add(int64(change))
}

// countForgotten must come just before a series is forgotten. It needs the lock.
func (sh *Shard) countForgotten(t *tenant, rec *seriestable.Trail) {
	t.known--
	if rec.IsHistory() {
		t.history--
		sh.knownHistory.Add(-1)
		sh.forgottenHistory.Add(1)
	}
}

// ForgetHistory is Forget for history alone.
func (sh *Shard) ForgetHistory(before int64) {
	sh.forgetWhere(seconds(before), func(_ *tenant, rec *seriestable.Record) bool { return rec.IsHistory() })
}

// KnownHistory counts the series that ForgetHistory could forget.
func (sh *Shard) KnownHistory() int { return int(sh.knownHistory.Load()) }

// unsavedHistory is what Unsaved counts for the forgotten history. That is four times its memory, so that a node takes
// snapshots well before it has all the history that it has room for.
func (sh *Shard) unsavedHistory() int64 {
	return 4 * budget.BytesPerSeries * sh.forgottenHistory.Load()
}

// HistoryInMemory counts the history of all the node's shards, forgotten or not.
func (s *Store) HistoryInMemory() (series int) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, sh := range s.shards {
		if sh != nil {
			series += int(sh.knownHistory.Load() + sh.forgottenHistory.Load())
		}
	}
	return series
}

// HistoryOnNode is HistoryInMemory of the shard's Store.
func (sh *Shard) HistoryOnNode() int { return sh.store.HistoryInMemory() }

// Began returns a time at or shortly before the first selected point of series i.
func (set *Set) Began(i int) int64 {
	began := int64(math.MaxInt64)
	for n := set.f.series[i]; n >= 0; n = set.f.incarnations[n].earlier {
		first, _ := set.f.incarnations[n].lifetime.Bounds()
		began = min(began, first)
	}
	return began
}
