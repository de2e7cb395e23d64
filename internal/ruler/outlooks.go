package ruler

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/tenant"
)

// A tenant's outlook costs a reading of each of its partitions, most of them on other nodes. But it is never further
// on than that of any one partition. So the scheduler asks for it only once the owner partition's own shows that some
// job may have work, and a hold of all tenants costs at most one local reading for each of them a second.

// outlookEvery is how old the outlook of a tenant whose windows are overdue may get all the same. It is far less than
// a retry horizon, so that no trouble goes unseen.
func outlookEvery(t *tenant.Tenant) time.Duration {
	return min(max(t.Settings.RetryHorizon()/3, 10*time.Second), 30*time.Second)
}

// longestUnseen, in milliseconds, is how long a tenant with no window due goes without a look. Its lateness may be lowered.
const longestUnseen = 5000

// readingsPerSecond is how many held tenants are looked at each second. More take turns, each within longestUnseen.
const readingsPerSecond = 1500

// repeatsPerSecond bounds the outlooks of tenants whose last one was held and had not moved. Each still has one in outlookEvery,
// which is about what it takes in health, and one as soon as its owner partition lets it go.
const repeatsPerSecond = 250

// mayRepeat reports whether there is room to ask for a tenant's outlook, and takes it.
func (s *Scheduler) mayRepeat(l *tenantQueue, now time.Duration) bool {
	if !l.stands {
		return true
	}
	if second := now.Truncate(time.Second); second != s.repeatsAt {
		s.repeatsAt, s.repeats = second, 0
	}
	s.repeats++
	return s.repeats <= repeatsPerSecond
}

// followWatermarks asks for the outlooks that may make a job ready.
func (s *Scheduler) followWatermarks(ctx context.Context) {
	// A tenant with a partition that doesn't answer must not keep the others' answer waiting.
	var healthy, unreachable []*tenantQueue
	now := s.cfg.Clock.Mono()
	overloaded := s.cfg.Processors.Overloaded()
	if overloaded && now < s.followedAt+overloadedTick {
		return
	}
	// In an overload no replica is recent, so each outlook asks them all. For thousands of tenants that feeds the overload.
	sparing := overloaded && len(s.tenants) > readingsPerSecond
	s.followedAt = now
	for id, l := range s.tenants {
		if l.restsBy != nil && l.restsBy.Clock() <= l.restsUntil {
			continue
		}
		if l.jobs == 0 && l.running == [tiers]int{} {
			delete(s.tenants, id)
			continue
		}
		l.endBackoffs(now)
		s.markRunnable(l)
		if (sparing && l.wasJustFoundHeld(now)) || !s.needsOutlook(l, now) {
			continue
		}
		l.asking, l.askedAt = true, now
		if l.unreachable {
			unreachable = append(unreachable, l)
		} else {
			healthy = append(healthy, l)
		}
	}
	s.fetchOutlooks(ctx, healthy)
	s.fetchOutlooks(ctx, unreachable)
}

func (l *tenantQueue) wasJustFoundHeld(now time.Duration) bool {
	return (l.unreachable || l.outlook.Held()) && l.known != nil && now-l.askedAt < outlookEvery(l.known)
}

func first(jobs jobHeap) *job {
	if len(jobs) == 0 {
		return nil
	}
	return jobs[0]
}

// needsOutlook decides that once each time that the owner's clock moves. While a tenant's other partitions are only
// a moment behind that one, it says so at every tick.
func (s *Scheduler) needsOutlook(l *tenantQueue, now time.Duration) bool {
	catchingUp := l.catchingUp
	l.catchingUp = nil
	j := first(l.waiting)
	if passing := first(l.ready[early]); passing != nil && (j == nil || passing.Before(j)) {
		j = passing
	}
	behind := first(l.ready[old])
	j = cmp.Or(catchingUp, j, behind)
	if j == nil || l.asking {
		return false
	}
	clock := j.owner.Clock()
	moved := clock != l.lookedAt
	if !moved && (clock <= j.due || l.outlook.Held()) {
		return false
	}
	t, ok := s.cfg.Catalog.Tenant(l.tenant)
	if !ok {
		return false
	}
	l.known, l.lookedAt = t, clock
	switch limit := clock - t.Settings.Lateness().Milliseconds(); {
	case len(l.ready[early])+len(l.ready[old]) > 0 && moved && limit > l.nextTurn:
		return true
	case limit <= j.due:
		l.rest(j.owner, min(j.due-limit, longestUnseen))
		return l.mayMissOutage(j.owner, t)
	case now-l.askedAt >= outlookEvery(t):
		return true
	case j == catchingUp:
		return moved
	case j == behind:
		return false
	}
	own := j.owner.Outlook(t)
	l.outages = l.outages.with(own.OwnFailures())
	mayPass := func(j *job) bool { return j.due < own.Limit && j.work.early.mayBeDue(&own, now) }
	isLetGo := own.Tenant > j.due && !l.passedOwner
	l.passedOwner = own.Tenant > j.due
	if isLetGo || ((l.passedOwner || (moved && slices.ContainsFunc(l.waiting, mayPass))) && s.mayRepeat(l, now)) {
		return true
	}
	if (own.Held() || l.stands) && len(s.tenants) > readingsPerSecond {
		// The tenants that one failure holds must not all be looked at in the same second. Their dues are spread evenly.
		round := min(int64(len(s.tenants))*1000/readingsPerSecond, longestUnseen)
		l.rest(j.owner, round-(clock-j.due)%round)
	}
	return false
}

// rest has ticks pass over a tenant for so long by a partition's clock, if all its jobs are waiting. The rest ends
// for an early pass, and is far shorter than a retry horizon, so that no outage goes unseen.
func (l *tenantQueue) rest(by *ownerPartition, length int64) {
	if len(l.waiting) < l.jobs {
		return
	}
	until := l.lookedAt + min(length, l.known.Settings.RetryHorizon().Milliseconds()/12)
	l.restsBy, l.restsUntil = by.Replica, until
	if due := l.waiting[0].work.early.limitDue; due > l.waiting[0].due {
		l.restsUntil = min(until, due+l.known.Settings.Lateness().Milliseconds())
	}
}

func (s *Scheduler) fetchOutlooks(ctx context.Context, queues []*tenantQueue) {
	for queues := range slices.Chunk(queues, outlooksAtOnce) {
		tenants := make([]*tenant.Tenant, len(queues))
		for i, l := range queues {
			tenants[i] = l.known
		}
		clockResets := s.clockResets
		s.background(ctx, func() func() {
			ctx, cancel := context.WithTimeout(ctx, markTimeout)
			defer cancel()
			outlooks := s.cfg.Marks.Outlooks(ctx, tenants)
			return func() {
				for i, l := range queues {
					l.asking = false
					l.unreachable = outlooks[i].Tenant == 0
					if clockResets == s.clockResets {
						l.setOutlook(outlooks[i], s.cfg.Clock.Mono())
					}
					s.markRunnable(l)
				}
			}
		})
	}
}
