package rules

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/watermark"
)

// givenUpAnnotation tells whoever is paged that the alert was judged without some data which had been awaited.
const givenUpAnnotation = "tidemark_given_up"

// givenUpNote returns the text of that annotation for an alert that has just fired, which is empty for most.
func givenUpNote(givenUp []watermark.Wait, a rulestate.Alert) string {
	var notes []string
	for _, w := range givenUp {
		if w.Trouble.From <= a.FiredAt && a.ActiveAt <= w.Until {
			notes = append(notes, fmt.Sprintf("Tidemark waited because %v. That data was given up at %s.",
				w.ForTenant(), time.UnixMilli(w.Until).UTC().Format(time.RFC3339)))
		}
	}
	if len(notes) == 0 {
		return ""
	}
	return strings.Join(notes, " ") + " This alert was judged without it."
}

func withGivenUpNote(annotations model.Labels, note string) model.Labels {
	if note == "" {
		return annotations
	}
	return model.FromPrometheus(labels.NewBuilder(annotations.Prometheus()).Set(givenUpAnnotation, note).Labels())
}

// noteGivenUp annotates the breaches that start to fire in this window. An alert that has paged keeps the note that it
// had.
func (w *Window) noteGivenUp(r *Rule, breaches map[string]rulestate.Alert, before rulestate.Rule) {
	for key, a := range breaches {
		old := before.Alerts[key]
		fired := rulestate.Alert{ActiveAt: cmp.Or(old.ActiveAt, a.ActiveAt), FiredAt: w.state.Next}
		var note string
		switch early, pagedEarly := before.Early[key]; {
		case pagedEarly:
			note = string(early.Annotations.Get(givenUpAnnotation))
		case old.Firing():
			note = string(old.Annotations.Get(givenUpAnnotation))
		case fired.FiredAt-fired.ActiveAt >= r.For.Milliseconds():
			note = givenUpNote(w.GivenUp, fired)
		}
		a.Annotations = withGivenUpNote(a.Annotations, note)
		breaches[key] = a
	}
}
