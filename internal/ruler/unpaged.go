package ruler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler/rules"
	"github.com/harborlight/tidemark/internal/tenant"
)

const methodUnpaged rpc.Method = "alert.unpaged"

// unpaged is what one node, or all, have kept from paging a tenant.
type unpaged struct {
	// Withheld are the rules that wait for senders which may be dead.
	Withheld []rules.Unpaged `json:"withheld,omitempty"`
	// Excused are the alerts that would have started in a gap which Tidemark's own outage left.
	Excused []rules.Unpaged `json:"excused,omitempty"`
	// owner is the partition of one of their groups.
	owner model.Partition
	// excusedAt is when the last was excused.
	excusedAt time.Duration
}

func (u *unpaged) isEmpty() bool { return len(u.Withheld)+len(u.Excused) == 0 }

func (u *unpaged) add(more unpaged) {
	u.Withheld, u.Excused = append(u.Withheld, more.Withheld...), append(u.Excused, more.Excused...)
	u.owner = more.owner
}

// excusedFor is how long an alert stays listed after it was excused. That outlasts an Alertmanager's group_interval.
const excusedFor = 15 * time.Minute

// An unpagedBook has what this node's jobs have kept from paging, by tenant and job. It is empty in good health.
type unpagedBook struct {
	mu      sync.Mutex
	entries map[string]map[uint64]unpaged
}

func (b *unpagedBook) change(tenant string, job uint64, edit func(*unpaged)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	u := b.entries[tenant][job]
	if edit(&u); u.isEmpty() {
		delete(b.entries[tenant], job)
		return
	}
	if b.entries == nil {
		b.entries = map[string]map[uint64]unpaged{}
	}
	if b.entries[tenant] == nil {
		b.entries[tenant] = map[uint64]unpaged{}
	}
	b.entries[tenant][job] = u
}

// byTenant returns each tenant's entries as one, and forgets what was excused long ago.
func (b *unpagedBook) byTenant(mono time.Duration) map[string]unpaged {
	b.mu.Lock()
	defer b.mu.Unlock()
	all := map[string]unpaged{}
	for tenant, jobs := range b.entries {
		var sum unpaged
		for _, job := range slices.Sorted(maps.Keys(jobs)) {
			u := jobs[job]
			if mono-u.excusedAt > excusedFor {
				u.Excused = nil
				jobs[job] = u
			}
			sum.add(u)
		}
		if sum.isEmpty() {
			delete(b.entries, tenant)
		} else {
			all[tenant] = sum
		}
	}
	return all
}

// noteWithheld is called while senders are awaited. If no rule is withheld, an entry without a name has the wait
// noticed.
func (s *step) noteWithheld(withheld []rules.Unpaged) {
	if len(withheld) == 0 {
		withheld = []rules.Unpaged{{}}
	}
	s.unpaged.change(s.tenantID, s.lane, func(u *unpaged) { u.Withheld, u.owner = withheld, s.owner.ID() })
}

func (s *Scheduler) withholdNothing(j *job) {
	s.unpaged.change(j.queue.tenant, j.lane, func(u *unpaged) { u.Withheld = nil })
}

func (s *step) noteExcused(alerts []rules.Unpaged) {
	if len(alerts) == 0 {
		return
	}
	s.unpaged.change(s.tenantID, s.lane, func(u *unpaged) {
		u.Excused = rules.Distinct(slices.Concat(u.Excused, alerts))
		u.owner, u.excusedAt = s.owner.ID(), s.cfg.Clock.Mono()
	})
}

func (s *Scheduler) serveUnpaged(_ context.Context, _ rpc.NodeID, tenants []string) (map[string]unpaged, error) {
	all := s.unpaged.byTenant(s.cfg.Clock.Mono())
	answer := map[string]unpaged{}
	for _, id := range tenants {
		if u, ok := all[id]; ok {
			answer[id] = u
		}
	}
	return answer, nil
}

// An unpagedReport is what all the nodes that answered have kept from paging a tenant.
type unpagedReport struct {
	unpaged
	// speaker is the first of the nodes that have kept anything, or 0. It sends the tenant's notices.
	speaker rpc.NodeID
}

// gatherUnpaged makes one call to each node that may lead a group of some of the tenants.
func (s *Scheduler) gatherUnpaged(ctx context.Context, tenants []*tenant.Tenant) map[string]unpagedReport {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	questions := map[rpc.NodeID][]string{}
	for _, t := range tenants {
		for _, source := range s.cfg.Catalog.RuleRevisions(t.ID) {
			for _, node := range s.cfg.Catalog.Replicas(source.Owner) {
				if asked := questions[node]; len(asked) == 0 || asked[len(asked)-1] != t.ID {
					questions[node] = append(asked, t.ID)
				}
			}
		}
	}
	nodes := slices.Sorted(maps.Keys(questions))
	answers := make([]map[string]unpaged, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asked := questions[node]
		asking.Go(func() {
			// The groups of a node that does not answer get another leader, who will have them next time.
			answers[i], _ = rpc.CallJSON[map[string]unpaged](ctx, s.cfg.Network, node, rpc.Read, methodUnpaged, asked)
		})
	}
	asking.Wait()
	reports := map[string]unpagedReport{}
	for i, answer := range answers {
		for id, u := range answer {
			report := reports[id]
			report.add(u)
			report.speaker = cmp.Or(report.speaker, nodes[i])
			reports[id] = report
		}
	}
	return reports
}
