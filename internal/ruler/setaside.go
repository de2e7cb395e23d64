package ruler

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/ruler/notify"
)

// A rule that takes all the memory or time that a query may have would take it again in
// every window, and its group would fall ever further behind. Such a rule is set aside: for a while
// it fails without being evaluated. Like any rule that fails, it keeps its alerts as they were.

const (
	setAsideAlert = "TidemarkRuleSetAside"
	// setAsidePrefix begins the rule's error, by which every replica of its group knows it.
	setAsidePrefix = "set aside: "
	// The pause doubles each time that the rule is tried again and fails.
	firstPause, longestPause = 5 * time.Minute, time.Hour
	// Outside a sandbox, a node that was paused seems to have worked all that time. So a limit must be hit so often in a row.
	failuresOutsideSandbox = 3
)

// costlyQueries are the expressions of one revision of a group that have lately been too
// costly, by their text. Only the group's leader knows them, so a new leader tries each once more.
type costlyQueries map[string]*costlyQuery

type costlyQuery struct {
	failures     int
	pause, until time.Duration
	err          error
}

// setAside is the error of a rule that is set aside. It is the rule's own fault, and is not worth another try.
type setAside struct{ cause string }

func (s setAside) Unwrap() error { return query.ErrExecution }
func (s setAside) Error() string {
	return setAsidePrefix + s.cause + "; the rule is tried again after 5 minutes, then less often, and at once when its group is changed"
}

// evaluateUnlessSetAside is Engine.Evaluate for a group's queries.
func (s *step) evaluateUnlessSetAside(ctx context.Context, expr *query.Prepared, at int64) (*query.Answer, error) {
	costly := s.work.costly[expr.String()]
	if costly != nil && s.cfg.Clock.Mono() < costly.until {
		return nil, costly.err
	}
	options, err := s.options(ctx, nil)
	if err != nil {
		return nil, err
	}
	answer, err := s.cfg.Engine.Evaluate(ctx, s.tenantID, expr, time.UnixMilli(at), options)
	if err == nil {
		delete(s.work.costly, expr.String())
		return answer, nil
	}
	certain := errors.Is(err, query.ErrTooCostly)
	excess, overLimit := errors.AsType[*budget.Excess](err)
	if certain || (overLimit && (excess.Limit == budget.QueryMemory || excess.Limit == "max_query_seconds")) {
		err = s.noteTooCostly(expr.String(), err, certain)
	}
	return nil, err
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
		return cause
	}
	costly.pause = min(max(firstPause, 2*costly.pause), longestPause)
	costly.until = now + costly.pause
	costly.err = setAside{cause.Error()}
	s.metrics.setAside.WithLabelValues(s.tenantID).Inc()
	s.cfg.Logger.Warn("a rule was set aside", "tenant", s.tenantID, "namespace", s.source.Namespace, "group", s.source.Name,
		"query", fmt.Sprintf("%.200s", text), "for", costly.pause, "error", cause)
	return costly.err
}

// setAsideNotice is a TidemarkRuleSetAside alert that this node has raised for a group. Like
// TidemarkAlertsDelayed it is not in the log. The leader repeats it, and it lapses if nobody does.
type setAsideNotice struct {
	tenant string
	owner  model.Partition
	alert  notify.Alert
	sentAt time.Duration
}

// announceSetAside raises an alert for each group that this node leads and that has a rule set aside, and resolves the others.
func (w *watchdog) announceSetAside(ctx context.Context) {
	now := w.time.now()
	mono := w.cfg.Clock.Mono()
	before := w.notices
	w.notices = map[uint64]*setAsideNotice{}
	var posts errgroup.Group
	posts.SetLimit(maxChecks)
	send := func(n *setAsideNotice, a notify.Alert) {
		posts.Go(func() error {
			w.post(ctx, n.tenant, a) // If it is lost, it is repeated or lapses.
			return nil
		})
	}
	held := *w.replicas.Load()
	for owner, r := range held {
		leading := r.Status().Leading
		for _, source := range w.cfg.Catalog.RuleGroupsAt(owner) {
			n := before[source.Created]
			if !leading && n == nil {
				continue
			}
			alert, ok := setAsideAlertOf(source, r.Rules().Group(source.Created))
			if !ok {
				continue
			}
			delete(before, source.Created)
			if !leading {
				continue // The new leader repeats it.
			}
			if n == nil {
				n = &setAsideNotice{tenant: source.Tenant, owner: source.Owner, alert: notify.Alert{StartsAt: now}, sentAt: mono - delayedRepeat}
			}
			w.notices[source.Created] = n
			if mono-n.sentAt >= delayedRepeat {
				alert.StartsAt = n.alert.StartsAt
				alert.EndsAt = now + delayedLifetime.Milliseconds()
				n.alert, n.sentAt = alert, mono
				send(n, alert)
			}
		}
	}
	for _, n := range before {
		if held[n.owner] == nil {
			continue // The replica has moved, so only the new leader can tell.
		}
		send(n, n.alert.Resolved(max(now-slack.Milliseconds(), n.alert.StartsAt+1), now))
	}
	_ = posts.Wait() // none fails
}

func setAsideAlertOf(source *catalog.RuleGroup, state *rulestate.Group) (_ notify.Alert, ok bool) {
	if state == nil {
		return notify.Alert{}, false
	}
	for _, r := range state.Rules {
		if cause, ok := strings.CutPrefix(r.Error, setAsidePrefix); ok && !r.Retired {
			return notify.Alert{
				Labels: model.FromStrings("alertname", setAsideAlert, "severity", "critical", "rule_namespace", source.Namespace, "rule_group", source.Name),
				Annotations: model.FromStrings(
					"summary", fmt.Sprintf("A rule of %s/%s is too costly and is not being evaluated. /api/v1/rules shows which.", source.Namespace, source.Name),
					"cause", cause,
				),
			}, true
		}
	}
	return notify.Alert{}, false
}
