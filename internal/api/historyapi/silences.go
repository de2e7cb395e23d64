package historyapi

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/partition/history"
	"github.com/harborlight/tidemark/internal/query"
)

// withoutOthersSilences takes out the silences that match none of the alerts in a search for one name. A label that an
// alert lacks may be added on its way to the pager, so it rules out no silence.
func (s search) withoutOthersSilences(events []Event) []Event {
	if s.alertname == "" {
		return events
	}
	var alerts []map[string]string
	for _, e := range events {
		if e.Type != history.Silence {
			alerts = append(alerts, e.Alerts...)
		}
	}
	if len(alerts) == 0 || slices.ContainsFunc(events, func(e Event) bool { return e.MoreAlerts > 0 }) {
		alerts = []map[string]string{{labels.AlertName: s.alertname}}
	}
	return slices.DeleteFunc(events, func(e Event) bool {
		if e.Type != history.Silence {
			return false
		}
		matchers := matchersOf(e.Detail)
		return !slices.ContainsFunc(alerts, func(alert map[string]string) bool {
			return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return alert[m.Name] != "" && !m.Matches(alert[m.Name]) })
		})
	})
}

// matchersOf returns those that a silence's event has whole.
func matchersOf(detail string) []*labels.Matcher {
	_, rest, _ := strings.Cut(detail, "{")
	text, _, _ := strings.Cut(rest, "}, made by ")
	selectors, err := query.ParseSelectors([]string{"{" + text + "}"})
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(selectors[0], func(m *labels.Matcher) bool { return utf8.RuneCountInString(m.Value) >= history.LongestMatcher })
}
