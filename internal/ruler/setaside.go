package ruler

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/ruler/announce"
	"github.com/harborlight/tidemark/internal/rules"
)

// A rule that takes all the memory or time that a query may have would take it again in
// every window, and its group would fall ever further behind. Such a rule is set aside: for a while
// it is not evaluated. An alerting rule fails meanwhile, and keeps its alerts as they were. A recording rule owes its
// window.

const (
	setAsideAlert = "TidemarkRuleSetAside"
	// setAsidePrefix begins the rule's error, by which every replica of its group knows it.
	setAsidePrefix = "set aside: "
	// The pause doubles each time that the rule is tried again and fails.
	firstPause, longestPause = 5 * time.Minute, time.Hour
	// Outside a sandbox, a node that was paused seems to have worked all that time. So a limit must be hit so often in a row.
	failuresOutsideSandbox = 3
)

// costlyQueries are the expressions of one lane that have lately been too
// costly, by their text. Only the group's leader knows them, so a new leader tries each once more.
type costlyQueries map[string]*costlyQuery

type costlyQuery struct {
	failures     int
	pause, until time.Duration
	err          error
	hadLastTry   bool
}

// setAside is the error of a rule that is set aside. It is the rule's own fault, and is not worth another try.
type setAside struct{ cause string }

func (s setAside) Unwrap() []error { return []error{query.ErrExecution, rules.ErrSetAside} }
func (s setAside) Error() string {
	return setAsidePrefix + s.cause + "; the rule is tried again after 5 minutes, then less often, and at once when its group is changed"
}

// evaluateUnlessSetAside is Engine.Evaluate for a group's queries.
func (s *step) evaluateUnlessSetAside(ctx context.Context, expr *query.Prepared, at int64) (*query.Answer, error) {
	costly := s.work.costly[expr.String()]
	if costly != nil && s.cfg.Clock.Mono() < costly.until {
		return nil, costly.err
	}
	options, err := s.options(ctx, "window of "+expr.String(), nil)
	if err != nil {
		return nil, err
	}
	answer, err := s.cfg.Engine.Evaluate(ctx, s.tenantID, expr, time.UnixMilli(at), options)
	if err == nil {
		delete(s.work.costly, expr.String())
		return answer, nil
	}
	if errors.Is(err, query.ErrBug) {
		return nil, crashed{"this rule has met a bug in Tidemark and will be tried again; please report it: " + err.Error(), errors.Is(err, query.ErrNotOnAll)}
	}
	certain := errors.Is(err, query.ErrTooCostly)
	excess, overLimit := errors.AsType[*budget.Excess](err)
	if certain || (overLimit && (excess.Limit == budget.QueryMemory || excess.Limit == "max_query_seconds")) {
		err = s.noteTooCostly(expr.String(), err, certain)
	}
	return nil, err
}

// GiveLastTry implements rules.Corrector.
func (s *step) GiveLastTry(r *rules.Rule) bool {
	costly := s.work.costly[r.Expr.String()]
	if costly == nil || costly.hadLastTry {
		return false
	}
	costly.hadLastTry, costly.until = true, s.cfg.Clock.Mono()
	return true
}

// noteTooCostly returns the error that the rule gets for this failure.
func (s *step) noteTooCostly(text string, cause error, certain bool) error {
	now := s.cfg.Clock.Mono()
	if s.work.costly == nil {
		s.work.costly = costlyQueries{}
	}
	costly := s.work.costly[text]
	if costly == nil {
		// Templates can ask something new in every window.
		maps.DeleteFunc(s.work.costly, func(_ string, c *costlyQuery) bool { return now > c.until+longestPause })
		costly = &costlyQuery{until: now}
		s.work.costly[text] = costly
	}
	costly.failures++
	if !certain && costly.failures < failuresOutsideSandbox {
		return fmt.Errorf("%w; if that goes on, %w", cause, rules.ErrSetAside)
	}
	costly.pause = min(max(firstPause, 2*costly.pause), longestPause)
	costly.until = now + costly.pause
	costly.err = setAside{cause.Error()}
	s.metrics.setAside.WithLabelValues(s.tenantID).Inc()
	s.cfg.Logger.Warn("a rule was set aside", "tenant", s.tenantID, "namespace", s.source.Namespace, "group", s.source.Name,
		"query", fmt.Sprintf("%.200s", text), "for", costly.pause, "error", cause)
	return costly.err
}

// watchGroups raises the notices of one kind that alertsOf returns for each group, until ctx ends.
func (s *Scheduler) watchGroups(ctx context.Context, name string, alertsOf func(*catalog.RuleGroup, *rulestate.Group) []notify.Alert) {
	var held map[model.Partition]Replica
	announcer := announce.New(s.cfg.Notifier, s.cfg.Clock, func(n announce.Notice) announce.Role {
		if r := held[n.Partition]; r != nil {
			return announce.RoleOfReplica(r.Status().Leading)
		}
		return announce.Blind
	})
	announce.KeepInLogs(announcer, name, func() []Replica { return slices.Collect(maps.Values(held)) })
	for clock.Sleep(ctx, announce.Every) {
		held = *s.replicas.Load()
		now := s.time.now()
		var notices []announce.Notice
		for owner, r := range held {
			for _, source := range s.cfg.Catalog.RuleGroupsAt(owner) {
				state := rulestate.Whole(r.Rules().Lanes(source.Created))
				if state == nil {
					continue
				}
				for _, alert := range alertsOf(source, state) {
					alert.StartsAt = now
					notices = append(notices, announce.Notice{Tenant: source.Tenant, Partition: owner, Alert: alert})
				}
			}
		}
		announcer.Announce(ctx, now, notices)
	}
}

func setAsideAlertsOf(source *catalog.RuleGroup, state *rulestate.Group) []notify.Alert {
	for _, r := range state.Rules {
		if cause, ok := strings.CutPrefix(r.Error, setAsidePrefix); ok && !r.Retired {
			summary := fmt.Sprintf("A rule of %s/%s is too costly or has met a bug, and is not being evaluated. /api/v1/rules shows which.", source.Namespace, source.Name)
			return []notify.Alert{groupNotice(setAsideAlert, source, summary, cause)}
		}
	}
	return nil
}

func groupNotice(name string, source *catalog.RuleGroup, summary, cause string) notify.Alert {
	return notify.Alert{
		Labels:      model.FromStrings("alertname", name, "severity", "critical", "rule_namespace", source.Namespace, "rule_group", source.Name),
		Annotations: model.FromStrings("summary", summary, "cause", cause),
	}
}
