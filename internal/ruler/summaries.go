package ruler

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/ruler/announce"
	"github.com/harborlight/tidemark/internal/rules"
)

// A rule whose alerts would fire, but find no room in the rule state, sends one summary. That has the rule's name and
// labels, so it takes their route. It is a notice, and so needs no room.

// summaries are those of the groups that have lately withheld pages. The zero value is ready.
type summaries struct {
	mu      sync.Mutex
	byGroup map[uint64]map[rulestate.RuleKey]summary
}

type summary struct {
	labels model.Labels
	cause  string
	until  time.Duration
}

// noteSummaries remembers the rules of a group that withhold pages.
func (s *Scheduler) noteSummaries(source *catalog.RuleGroup, state *rulestate.Group) {
	parsed := sync.OnceValues(func() (*rules.Group, error) { return parse(s.cfg.Processors, source) })
	for _, r := range state.Rules {
		if r.Retired || !rules.WithholdsPages(r.Error) {
			continue
		}
		s.summaries.mu.Lock()
		noted := s.summaries.byGroup[source.Created][r.Key]
		s.summaries.mu.Unlock()
		if noted.labels == nil {
			if g, err := parsed(); err == nil {
				noted.labels = summaryLabels(source, g.Rules, r.Key)
			}
		}
		if noted.labels != nil {
			noted.cause, _ = rules.OverLimit(r.Error)
			s.summaries.keep(source.Created, r.Key, noted, s.cfg.Clock.Mono())
		}
	}
}

func (all *summaries) keep(group uint64, rule rulestate.RuleKey, s summary, mono time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byGroup == nil {
		all.byGroup = map[uint64]map[rulestate.RuleKey]summary{}
	}
	if all.byGroup[group] == nil {
		for other := range all.byGroup {
			all.dropEnded(other, mono)
		}
		all.byGroup[group] = map[rulestate.RuleKey]summary{}
	}
	s.until = mono + overLimitLingers
	all.byGroup[group][rule] = s
}

// dropEnded is called with the lock held.
func (all *summaries) dropEnded(group uint64, mono time.Duration) {
	maps.DeleteFunc(all.byGroup[group], func(_ rulestate.RuleKey, s summary) bool { return mono >= s.until })
	if len(all.byGroup[group]) == 0 {
		delete(all.byGroup, group)
	}
}

// summaryLabels returns nil if the rule is no longer defined.
func summaryLabels(source *catalog.RuleGroup, parsed []*rules.Rule, key rulestate.RuleKey) model.Labels {
	for _, r := range parsed {
		if r.Key == key {
			b := labels.NewBuilder(r.RouteOf(nil).Prometheus()).Set(labels.AlertName, r.Name).Set(announce.KindLabel, overLimitAlert)
			return model.FromPrometheus(b.Set("rule_namespace", source.Namespace).Set("rule_group", source.Name).Labels())
		}
	}
	return nil
}

// overLimitAlertsOf returns a group's summaries and its TidemarkRuleOverLimit.
func (s *Scheduler) overLimitAlertsOf(source *catalog.RuleGroup, state *rulestate.Group) (alerts []notify.Alert) {
	if alert, ok := s.overLimitAlertOf(source, state); ok {
		alerts = append(alerts, alert)
	}
	s.noteSummaries(source, state)
	s.summaries.mu.Lock()
	defer s.summaries.mu.Unlock()
	s.summaries.dropEnded(source.Created, s.cfg.Clock.Mono())
	for _, noted := range s.summaries.byGroup[source.Created] {
		text := fmt.Sprintf("%s fires for series for whose alerts there is no room. Run its expression to see which.", noted.labels.Get(labels.AlertName))
		alerts = append(alerts, notify.Alert{Labels: noted.labels, Annotations: model.FromStrings("summary", text, "cause", noted.cause)})
	}
	return alerts
}
