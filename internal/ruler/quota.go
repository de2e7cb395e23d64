package ruler

import (
	"sync"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
)

// smallRuleBytes is the state that a rule may have for as long as its tenant has any room: some dozens of alerts.
const smallRuleBytes = 32 << 10

// stateQuota divides max_alert_state_bytes among the rules of each tenant on one partition. The zero value is ready.
//
// It remembers what it has granted to windows that are not in the rule state yet, so that
// groups which are evaluated at the same time are not each given the same room.
type stateQuota struct {
	mu      sync.Mutex
	tenants map[string]*tenantQuota
}

type tenantQuota struct {
	// usage is the rule state's. It is read again when a window first asks for room.
	usage rulestate.Usage
	// grants lapse once their window is no longer its group's next. granted is their sum.
	grants  map[windowID]map[rulestate.RuleKey]int
	granted int
}

type windowID struct {
	group, revision uint64
	at              int64
}

func nextWindow(g *rulestate.Group) windowID { return windowID{g.ID, g.Revision, g.Next} }

// reserve returns how many of the wanted bytes a rule may add to its state in its group's next window.
func (s *stateQuota) reserve(state *rulestate.State, group *rulestate.Group, r *rules.Rule, wanted, limit int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tenants == nil {
		s.tenants = map[string]*tenantQuota{}
	}
	t := s.tenants[group.Tenant]
	if t == nil {
		t = &tenantQuota{grants: map[windowID]map[rulestate.RuleKey]int{}}
		s.tenants[group.Tenant] = t
	}
	window := nextWindow(group)
	if t.grants[window] == nil {
		t.refresh(state, group.Tenant)
		t.grants[window] = map[rulestate.RuleKey]int{}
	}
	// A rule that is evaluated again for the same window gives back what it had.
	t.granted -= t.grants[window][r.Key]
	held := group.Rule(r.Key).Bytes() + t.usage.Resolved[r.Name]
	granted := min(wanted, shareOf(held, limit-t.usage.Total-t.granted, limit))
	t.grants[window][r.Key] = granted
	t.granted += granted
	return granted
}

// refresh drops grants before it reads the rule state, so that a window committed in between is counted twice rather than never.
func (t *tenantQuota) refresh(state *rulestate.State, tenant string) {
	for window, byRule := range t.grants {
		if g := state.Group(window.group); g != nil && nextWindow(g) == window {
			continue
		}
		for _, granted := range byRule {
			t.granted -= granted
		}
		delete(t.grants, window)
	}
	t.usage = state.Usage(tenant)
}

// shareOf returns by how much a rule that holds so many bytes may grow. It has its budget.Share,
// and the last quarter of the limit is kept for small rules. So rules that run away
// stop growing while the tenant's other rules still have room for their alerts.
func shareOf(held, free, limit int) int {
	asLarge := min(budget.Share(limit, limit-free-held)-held, free-limit/4)
	asSmall := min(smallRuleBytes-held, free)
	return max(0, asLarge, asSmall)
}

// Reserve implements rules.Store.
func (s *step) Reserve(group *rulestate.Group, r *rules.Rule, bytes int) int {
	if limit := s.tenant.Settings.MaxAlertStateBytes; limit > 0 {
		bytes = s.owner.quota.reserve(s.owner.Rules(), group, r, bytes, limit)
	}
	if s.cfg.StateBytes == 0 {
		return bytes
	}
	request := stateRequest{tenant: s.tenantID, held: group.Rule(r.Key).Bytes(), wanted: bytes}
	return s.nodeQuota.reserve(s.cfg.Clock.Mono(), *s.replicas.Load(), request, s.cfg.StateBytes)
}
