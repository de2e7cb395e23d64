package ruler

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
)

// A partition that is reset has lost its rule state, and evaluates its groups' windows again. So that it need not page for them again too,
// its leader now and then tells the catalog how far the pages have been delivered. A note may say too little, but never too much.

const (
	notePagedEvery = 5 * time.Minute
	// pagedMargin keeps a note so far behind the present that it need not name the groups which are on time.
	pagedMargin = 2 * time.Minute
	// maxBehind bounds the groups that a note names, and notesPerChange the size of a change of the catalog.
	maxBehind, notesPerChange = 256, 32
)

// notePaged makes the notes of the partitions that this node leads, until ctx ends.
func (s *Scheduler) notePaged(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(untilNote(s.cfg.Clock.Now())):
		case <-s.clockSetBack: // The last notes speak of windows that will now be evaluated again.
		}
		if !s.cfg.allows(release.NotedPages) {
			continue
		}
		led := slices.DeleteFunc(slices.Collect(maps.Values(*s.replicas.Load())), func(r Replica) bool {
			return !r.Status().Leading || r.Clock() == 0 || len(s.cfg.Catalog.RuleRevisionsAt(r.ID())) == 0
		})
		for some := range slices.Chunk(led, notesPerChange) {
			notes := map[model.Partition]catalog.Paged{}
			for _, r := range some {
				notes[r.ID()] = s.pagedOf(r)
			}
			if s.cfg.Catalog.NotePaged(ctx, notes) != nil {
				break // The next round tries again.
			}
		}
	}
}

// untilNote has all nodes make their notes at the same moments, so that each saves its copy of the catalog once for many.
func untilNote(now time.Time) time.Duration {
	return now.Add(notePagedEvery).Round(notePagedEvery).Sub(now)
}

func (s *Scheduler) pagedOf(r Replica) catalog.Paged {
	// The version is read before the groups, and those before their pages, so that whatever happens in between is not vouched for.
	note := catalog.Paged{Catalog: s.cfg.Catalog.RulesVersion(), Until: r.Clock() - pagedMargin.Milliseconds(), Behind: map[uint64]int64{}}
	for id, listed := range byGroup(s.cfg.Catalog.RuleRevisionsAt(r.ID())) {
		if state := r.Rules().Group(id); state != nil {
			note.Behind[id] = max(state.Next, state.PagedUntil)
		} else {
			note.Behind[id] = max(listed[0].CreatedAt, s.pagedUntil(r.ID(), id))
		}
	}
	// A page that still fires at the noted time is sent again, so it does not matter whether it has been taken.
	for id, end := range s.cfg.Notifier.Unresolved(r.Rules()) {
		if until, listed := note.Behind[id]; listed {
			note.Behind[id] = min(until, end-1)
		}
	}
	if times := slices.Sorted(maps.Values(note.Behind)); len(times) > maxBehind {
		note.Until = min(note.Until, times[maxBehind])
	}
	maps.DeleteFunc(note.Behind, func(_ uint64, until int64) bool { return until >= note.Until })
	return note
}

// pagedUntil returns the time by which a page must have ended to be known as delivered, for a group that its partition does not have.
func (s *Scheduler) pagedUntil(owner model.Partition, group uint64) int64 {
	until := s.cfg.Catalog.Paged(owner).Of(group)
	if s.isOfWrongDate(until) {
		return 0
	}
	return until
}
