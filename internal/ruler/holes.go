package ruler

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// maxOutages is how many a tenant's jobs remember.
	maxOutages = 16
	// outageSeam, in milliseconds, joins two spans. A node that has just started turns senders away for a few seconds
	// more.
	outageSeam = 5000
	// logOutagesEvery bounds what an outage that goes on adds to the logs of idle lanes.
	logOutagesEvery = 30 * time.Second
)

// knownOutages are the latest spans in which Tidemark may have failed a tenant's requests, in order. An outlook shows
// one only while it holds the tenant, so the partitions of its groups keep them in their logs.
type knownOutages []watermark.Span

// with returns the outages with some more. It changes nothing in place.
func (known knownOutages) with(more []watermark.Span) knownOutages {
	if len(more) == 0 {
		return known
	}
	var joined knownOutages
	byStart := func(a, b watermark.Span) int { return cmp.Compare(a.From, b.From) }
	for _, s := range slices.SortedFunc(slices.Values(slices.Concat(more, known)), byStart) {
		if last := len(joined) - 1; last >= 0 && s.From-outageSeam <= joined[last].To {
			joined[last].To = max(joined[last].To, s.To)
		} else {
			joined = append(joined, s)
		}
	}
	return joined[max(len(joined)-maxOutages, 0):]
}

// mayMissOutage reports whether to ask for an outlook although no window is due. A hold may fit between two windows.
func (l *tenantQueue) mayMissOutage(owner Replica, t *tenant.Tenant) bool {
	clock, every := owner.Clock(), t.Settings.RetryHorizon().Milliseconds()/3
	if l.checkedAt <= clock && clock < l.checkedAt+every {
		return false
	}
	l.checkedAt = clock
	return owner.Outlook(t).Tenant < clock-t.Settings.Lateness().Milliseconds()-every/2
}

// wakeToLogOutages starts a step for the jobs that have no window to take one for.
func (l *tenantQueue) wakeToLogOutages(now time.Duration) {
	if slices.Equal(l.outages, l.logged) || (l.logged != nil && now-l.loggedAt < logOutagesEvery) {
		return
	}
	l.logged, l.loggedAt = l.outages, now
	for _, j := range slices.Clone(l.waiting) {
		if j.due > l.outlook.Limit+logOutagesEvery.Milliseconds() && j.due != never {
			l.remove(j)
			l.enqueue(j, immediately)
		}
	}
}

// holes returns what the lane's rules need to know of its tenant's holes.
func (s *step) holes() rules.Holes {
	state := s.state()
	if state == nil {
		return rules.Holes{}
	}
	return rules.Holes{
		Outages: s.outages.with(s.owner.Rules().Outages(s.tenantID)), Dependences: s.dependences(),
		Restored: s.restoredGap(), Takeover: s.takeover(), Unrecorded: append(s.unrecorded(), s.unrecordedSinceBackup()...),
		LostUntil: func() int64 {
			if until := max(s.doubtedUntil(), state.DoubtedUntil); !s.hasWrongDate(until - longestDoubt.Milliseconds()) {
				return until
			}
			return 0
		},
	}
}

func (s *step) dependences() *rules.Dependences {
	if groups, d := s.tenantGroups, s.work.dependences; d == nil || d.Graph != groups.graph() {
		processors := s.cfg.Processors
		s.work.dependences = &rules.Dependences{
			Graph: groups.graph(),
			Group: func(id uint64) *rules.Group {
				g, _ := parse(processors, groups.entries[id].source) // One that is not valid writes nothing.
				return g
			},
			PlainSince: func(id uint64) int64 {
				// An entry outlasts a skip, and so may not know of it.
				i := slices.IndexFunc(groups.sources, func(g *catalog.RuleGroup) bool { return g.Revision == groups.entries[id].source.Revision })
				return max(groups.changedAt(id), groups.sources[i].SkippedUntil, groups.sources[i].RestoredUntil)
			},
			IsDeleted: func(id uint64) bool { return groups.entries[id].source.Superseded() },
		}
	}
	s.work.dependences.MaySkip = s.tenant.Settings.SkipOwedWindows
	return s.work.dependences
}

// logOutages follows each step, so that the lane's next leader knows of the outages that this one has seen.
func (s *step) logOutages(ctx context.Context) error {
	if len(s.outages) == 0 || s.state() == nil {
		return nil
	}
	logged := s.owner.Rules().Outages(s.tenantID)
	if all := s.outages.with(logged); !slices.Equal(all, logged) {
		return s.commit(ctx, rulestate.Outages{Group: s.lane, Spans: all})
	}
	return nil
}
