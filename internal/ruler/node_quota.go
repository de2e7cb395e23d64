package ruler

import (
	"maps"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
)

// Counting a node's rule state takes time in proportion to its size. So it is counted again
// after staleCount, or after freshCount if a sixty-fourth of the limit has been granted since.
const freshCount, staleCount = time.Second, 10 * time.Second

// A nodeQuota divides Config.StateBytes between tenants, as max_alert_state_bytes is divided between the rules of one.
// It counts all the node's replicas, so it also sees what other leaders have granted. The zero value is ready.
type nodeQuota struct {
	mu        sync.Mutex
	countedAt time.Duration
	// held is each tenant's state with its recent grants, and total is their sum.
	held  map[string]int
	total int
	// recent are the grants since the last count. The next count includes them, since they may not be committed yet.
	recent      map[string]int
	recentTotal int
}

// A stateRequest is a rule's request for more state.
type stateRequest struct {
	tenant       string
	held, wanted int
}

// reserve returns how many of the wanted bytes the rule may add.
func (q *nodeQuota) reserve(now time.Duration, replicas map[model.Partition]Replica, c stateRequest, limit int) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	if age := now - q.countedAt; q.held == nil || age >= staleCount || (age >= freshCount && q.recentTotal > limit/64) {
		q.count(now, replicas)
	}
	// The tenant has its share of the node, and that is then shared between its rules.
	tenantHeld := q.held[c.tenant]
	tenantFree := budget.Share(limit, q.total-tenantHeld) - tenantHeld
	// Several leaders may have granted the same room. That must not silence a tenant which holds little.
	tenantFree = max(tenantFree, limit/(2*len(q.held)+2)-tenantHeld)
	granted := min(c.wanted, shareOf(c.held, tenantFree, tenantHeld+tenantFree))
	q.held[c.tenant] += granted
	q.total += granted
	q.recent[c.tenant] += granted
	q.recentTotal += granted
	return granted
}

func (q *nodeQuota) count(now time.Duration, replicas map[model.Partition]Replica) {
	q.held = map[string]int{}
	if now-q.countedAt < staleCount {
		maps.Copy(q.held, q.recent)
	}
	for _, r := range replicas {
		r.Rules().AddUsage(q.held)
	}
	q.total = 0
	for _, bytes := range q.held {
		q.total += bytes
	}
	q.countedAt = now
	q.recent = map[string]int{}
	q.recentTotal = 0
}
