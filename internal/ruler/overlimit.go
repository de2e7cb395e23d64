package ruler

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
)

const (
	overLimitAlert = "TidemarkRuleOverLimit"
	// overLimitLingers is how long that notice outlasts its cause. A group that is catching up may be through the windows
	// in a moment, and Alertmanager drops an alert that resolves before its group's next turn.
	overLimitLingers = 6 * time.Minute
	// maxRulesOverLimit bounds the rules whose causes one notice gives.
	maxRulesOverLimit = 10
)

// recentExcesses are the notices of the groups in which this node has lately found a rule over a limit. The zero value is ready.
type recentExcesses struct {
	mu      sync.Mutex
	byGroup map[uint64]excess
}

type excess struct {
	alert notify.Alert
	until time.Duration
}

// noteOverLimit remembers the rules that a window has left over a limit.
func (s *step) noteOverLimit(after *rulestate.Group) {
	alert, ok := s.describeExcess(s.source, after)
	if !ok {
		return
	}
	s.noteSummaries(s.source, after)
	recent, now := &s.excesses, s.cfg.Clock.Mono()
	recent.mu.Lock()
	defer recent.mu.Unlock()
	if recent.byGroup == nil {
		recent.byGroup = map[uint64]excess{}
	}
	maps.DeleteFunc(recent.byGroup, func(_ uint64, e excess) bool { return now >= e.until })
	recent.byGroup[s.id] = excess{alert, now + overLimitLingers}
}

// overLimitAlertOf returns TidemarkRuleOverLimit for a group that has a rule over a limit, or has lately had one.
func (s *Scheduler) overLimitAlertOf(source *catalog.RuleGroup, state *rulestate.Group) (_ notify.Alert, ok bool) {
	if alert, ok := s.describeExcess(source, state); ok {
		return alert, true
	}
	s.excesses.mu.Lock()
	defer s.excesses.mu.Unlock()
	last, ok := s.excesses.byGroup[source.Created]
	return last.alert, ok && s.cfg.Clock.Mono() < last.until
}

func (s *Scheduler) describeExcess(source *catalog.RuleGroup, state *rulestate.Group) (_ notify.Alert, ok bool) {
	var causes []string
	var flow *rules.Flow
	for _, r := range state.Rules {
		cause, over := rules.OverLimit(r.Error)
		if !over || r.Retired || len(causes) == maxRulesOverLimit {
			continue
		}
		if flow == nil {
			flow = new(flowOf(s.cfg.Processors, source))
		}
		causes = append(causes, flow.NameOf(r.Key)+": "+cause)
	}
	if causes == nil {
		return notify.Alert{}, false
	}
	summary := fmt.Sprintf("A rule of %s/%s is over a limit, so some of its pages or series are missing.", source.Namespace, source.Name)
	return groupNotice(overLimitAlert, source, summary, strings.Join(causes, "\n")), true
}
