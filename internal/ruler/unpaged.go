package ruler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/tenant"
)

const methodUnpaged rpc.Method = "alert.unpaged"

// unpaged is what one node, or all, have kept from paging a tenant.
type unpaged struct {
	// Withheld are the rules that wait for senders which may be dead.
	Withheld []rules.Unpaged `json:"withheld,omitempty"`
	// owner is the partition of one of their groups.
	owner model.Partition
}

func (u *unpaged) add(more unpaged) {
	u.Withheld, u.owner = append(u.Withheld, more.Withheld...), more.owner
}

// An unpagedBook has what this node's jobs have kept from paging, by tenant and job. It is empty in good health.
type unpagedBook struct {
	mu      sync.Mutex
	entries map[string]map[uint64]unpaged
}

func (b *unpagedBook) set(tenant string, job uint64, u unpaged) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(u.Withheld) == 0 {
		if delete(b.entries[tenant], job); len(b.entries[tenant]) == 0 {
			delete(b.entries, tenant)
		}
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

// owners returns the tenants that have entries, each with the partition of one of its groups.
func (b *unpagedBook) owners() map[string]model.Partition {
	b.mu.Lock()
	defer b.mu.Unlock()
	owners := make(map[string]model.Partition, len(b.entries))
	for tenant, jobs := range b.entries {
		var last uint64
		for job := range jobs {
			last = max(last, job)
		}
		owners[tenant] = jobs[last].owner
	}
	return owners
}

// of returns a tenant's entries as one.
func (b *unpagedBook) of(tenant string) (sum unpaged, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	jobs := b.entries[tenant]
	for _, job := range slices.Sorted(maps.Keys(jobs)) {
		sum.add(jobs[job])
	}
	return sum, len(jobs) > 0
}

// noteWithheld is called while senders are awaited. If no rule is withheld, an entry without a name has the wait
// noticed.
func (s *step) noteWithheld(withheld []rules.Unpaged) {
	if len(withheld) == 0 {
		withheld = []rules.Unpaged{{}}
	}
	s.unpaged.set(s.tenantID, s.lane, unpaged{withheld, s.owner.ID()})
}

func (s *Scheduler) withholdNothing(j *job) {
	s.unpaged.set(j.queue.tenant, j.lane, unpaged{})
}

func (s *Scheduler) serveUnpaged(_ context.Context, _ rpc.NodeID, tenants []string) (map[string]unpaged, error) {
	answer := map[string]unpaged{}
	for _, id := range tenants {
		if u, ok := s.unpaged.of(id); ok {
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
