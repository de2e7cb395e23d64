package ruler

import (
	"maps"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/link"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
)

// external returns what the templates of the step's tenant know of their surroundings.
func (s *step) external() rules.External {
	labels := map[string]string{}
	maps.Copy(labels, s.tenant.Settings.ExternalLabels)
	labels["tenant"] = s.tenantID
	return rules.External{Site: link.Site{URL: s.cfg.ExternalURL.String(), Tenant: s.tenantID}, Labels: labels}
}

// exprOf returns the expression of the rule that opened a page, or "" if the rule has been deleted.
func (s *Scheduler) exprOf(h *ownerPartition, rule rulestate.RuleID) string {
	if r := s.ruleOf(h, rule); r != nil {
		return r.Expr.String()
	}
	return ""
}

// routeOf returns the labels that a page has from its rule. If that has been deleted, they are taken to be all.
func (s *Scheduler) routeOf(h *ownerPartition, page *rulestate.Page) model.Labels {
	if r := s.ruleOf(h, page.Rule); r != nil {
		return r.RouteOf(page.Labels)
	}
	return page.Labels
}

func (s *Scheduler) readsNoSeries(h *ownerPartition, rule rulestate.RuleID) bool {
	r := s.ruleOf(h, rule)
	return r != nil && r.ReadsNoSeries()
}

func (s *Scheduler) waitOf(h *ownerPartition, group uint64, lateness time.Duration) (_ int64, known bool) {
	if g := s.parsedGroupOf(h, group); g != nil {
		return g.Wait(lateness), true
	}
	return 0, false
}

func (s *Scheduler) ruleOf(h *ownerPartition, rule rulestate.RuleID) *rules.Rule {
	for _, r := range s.rulesOf(h, rule.Group) {
		if r.Key == rule.Key {
			return r
		}
	}
	return nil
}

func (s *Scheduler) rulesOf(h *ownerPartition, group uint64) []*rules.Rule {
	if g := s.parsedGroupOf(h, group); g != nil {
		return g.Rules
	}
	return nil
}

func (s *Scheduler) parsedGroupOf(h *ownerPartition, group uint64) *rules.Group {
	if g, ok := h.parsed.Load(group); ok {
		return g.(parsedGroup).Group
	}
	// A new leader may have pages to send before it has evaluated their group.
	for _, source := range s.cfg.Catalog.RuleGroupsAt(h.ID()) {
		if source.Created != group {
			continue
		}
		if g, err := h.parse(s.cfg.Processors, group, source); err == nil {
			h.parsed.LoadOrStore(group, parsedGroup{g, source})
			return g
		}
	}
	return nil
}
