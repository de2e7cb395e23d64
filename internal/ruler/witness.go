package ruler

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler/notify"
)

// A member that does not answer may be cut off, and would then take every group for delayed. So the leader of partition 0 checks
// all groups meanwhile, and leaves what it finds at the Alertmanagers. It vouches only for a tenant whose groups are so far on
// that they cannot have waited too long before the testimony ends. So no testimony hides a real delay.

const (
	// testifyAfter is longer than a restart takes, and well short of tooLong.
	testifyAfter = 2 * time.Minute
	// groupsAtOnce bounds one question about groups' progress.
	groupsAtOnce = 2000
)

// testifyWhileAbsent runs until ctx ends.
func (s *Scheduler) testifyWhileAbsent(ctx context.Context) {
	var absentSince map[rpc.NodeID]time.Duration
	for s.cfg.Members != nil && clock.Sleep(ctx, checkEvery) {
		if r := (*s.replicas.Load())[0]; r == nil || !r.Status().Leading {
			absentSince = nil
			continue
		}
		mono := s.cfg.Clock.Mono()
		before, due := absentSince, false
		absentSince = map[rpc.NodeID]time.Duration{}
		for _, id := range s.absentMembers(ctx) {
			since, known := before[id]
			if !known {
				since = mono
			}
			absentSince[id] = since
			due = due || mono-since >= testifyAfter
		}
		if due {
			s.testify(ctx)
		}
	}
}

func (s *Scheduler) absentMembers(ctx context.Context) (absent []rpc.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, id := range s.cfg.Members() {
		asking.Go(func() {
			if _, err := rpc.CallJSON[[]progress](ctx, s.cfg.Network, id, rpc.Read, methodProgress, progressRequest{}); err != nil {
				mu.Lock()
				defer mu.Unlock()
				absent = append(absent, id)
			}
		})
	}
	asking.Wait()
	return absent
}

func (s *Scheduler) testify(ctx context.Context) {
	testimony := notify.Testimony{RulesVersion: s.cfg.Catalog.RulesVersion(), At: s.cfg.Clock.Now()}
	// Each Alertmanager is called once, in the name of the first of its tenants that is on time.
	callers := map[string]string{}
	for tenant, late := range s.lateTenants(ctx) {
		if late {
			testimony.Late = append(testimony.Late, tenant)
			continue
		}
		for _, destination := range s.cfg.Notifier.OutageDestinations(tenant) {
			if first, ok := callers[destination]; !notify.IsPager(destination) && (!ok || tenant < first) {
				callers[destination] = tenant
			}
		}
	}
	var calls errgroup.Group
	calls.SetLimit(maxChecks)
	for destination, tenant := range callers {
		calls.Go(func() error {
			return s.cfg.Notifier.Testify(ctx, destination, tenant, "Tidemark node "+s.cfg.Network.Self().String(), testimony)
		})
	}
	if err := calls.Wait(); err != nil {
		s.cfg.Logger.Debug("an Alertmanager took no testimony, so a node that is cut off may report a delay to it", "error", err)
	}
}

// lateTenants says of each tenant with rules whether one of its groups could have waited too long within a testimony's lifetime.
func (s *Scheduler) lateTenants(ctx context.Context) map[string]bool {
	var sources []*catalog.RuleGroup
	for p := range model.Partition(s.cfg.Partitions) {
		sources = append(sources, s.cfg.Catalog.RuleGroupsAt(p)...)
	}
	late := map[string]bool{}
	for some := range slices.Chunk(sources, groupsAtOnce) {
		answers, now := s.gather(ctx, some, false), s.present()
		for _, source := range some {
			p, answered := answers[source.Created]
			t, known := s.cfg.Catalog.Tenant(source.Tenant)
			onTime := answered && known && behind(source, p, now) <= t.Settings.Lateness()+tooLong-notify.TestimonyLifetime
			late[source.Tenant] = late[source.Tenant] || !onTime
		}
	}
	return late
}
