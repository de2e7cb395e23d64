package pager

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/partition/history"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// noteAttempt adds the outcome of a notification to the tenant's history.
func (r *runner) noteAttempt(n *plan.Notification, err error) {
	whom := fmt.Sprintf("receiver %s (%s)", n.Group.Route.Receiver.Name, n.Integration.Name)
	note := func(state string, alerts []*plan.Alert) {
		var named []model.Labels
		for _, a := range alerts {
			named = append(named, a.Labels)
		}
		if len(named) > 0 && err != nil {
			r.cfg.History.Note(r.tenant, history.Failure, fmt.Sprintf("%s did not take them as %s: %v", whom, state, err), named...)
		} else if len(named) > 0 {
			r.cfg.History.Note(r.tenant, history.Notification, whom+" was notified of them as "+state, named...)
		}
	}
	note("firing", n.Firing)
	note("resolved", n.Resolved)
}

func (r *runner) noteMuted(p plan.Plan) {
	for reason, alerts := range p.Muted {
		r.cfg.History.Note(r.tenant, history.Muted, reason, alerts...)
	}
}

// noteSilences adds those of a committed change to the tenant's history.
func (s *Service) noteSilences(c *pagerstate.Change) {
	date := func(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
	operators := map[[2]bool]string{{false, false}: "=", {true, false}: "!=", {false, true}: "=~", {true, true}: "!~"}
	for _, silence := range c.Silences {
		var matchers []string
		var named []model.Labels // A search for another alert passes the silence over.
		for _, m := range silence.Matchers {
			matchers = append(matchers, fmt.Sprintf("%s%s%.*q", m.Name, operators[[2]bool{m.Negated, m.Regex}], history.LongestMatcher, m.Value))
			if string(m.Name) == labels.AlertName && !m.Negated && !m.Regex {
				named = append(named, model.FromStrings(labels.AlertName, string(m.Value)))
			}
		}
		span := fmt.Sprintf("lasts from %s until %s", date(silence.StartsAt), date(silence.EndsAt))
		if silence.EndsAt <= silence.UpdatedAt {
			span = "was expired"
		}
		s.cfg.History.Note(c.Tenant, history.Silence, fmt.Sprintf("silence %s %s: {%s}, made by %q: %s",
			silence.Id, span, strings.Join(matchers, ", "), silence.CreatedBy, silence.Comment), named...)
	}
}
