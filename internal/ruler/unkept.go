package ruler

import (
	"bytes"
	"slices"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// Before release.SupersededRevisions the catalog keeps no superseded revision. The group's leader still has it in memory, and can finish
// its windows by it. No other node knows of that, so it does so only if they need not: the group records nothing, and the edit has changed
// neither what it reads nor which alerts it has. Readers of its ALERTS wait until the newest revision has taken over, so it must not wait for them.

// maxRecalled bounds the revisions of a group that a leader keeps in this way. Later ones give way to the newest.
// Those that are finished count until the newest has taken over, or endless edits would keep the readers waiting.
const maxRecalled = 4

// withRecalled returns the revisions that a group has not left behind, with those that only its job remembers.
func (s *step) withRecalled(state *rulestate.Group) revisions {
	seen, newest := s.work.seen, s.listed.newest()
	s.work.seen = s.listed[len(s.listed)-1:]
	if state == nil || state.Revision >= newest.Revision || len(seen) == 0 || len(s.listed) > 1 || newest.Superseded() {
		return s.listed.from(state)
	}
	if last := seen.newest(); last.Revision < newest.Revision {
		flow := flowOf(s.cfg.Processors, last)
		if flow.Records() || !bytes.Equal(flow.Encode(), flowOf(s.cfg.Processors, newest).Encode()) {
			return s.listed
		}
		ended := *last
		ended.EndedBy, ended.EndedAt = newest.Revision, newest.UpdatedAt
		seen = slices.Concat(seen[:len(seen)-1], revisions{&ended})
		seen = append(seen[:min(len(seen), maxRecalled)], newest)
	}
	if len(s.tenantGroups.graph().Cycle(s.id)) > 1 {
		return s.listed
	}
	s.work.seen = seen
	return seen.from(state)
}
