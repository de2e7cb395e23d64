package notify

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A late page that some routes have heard cannot be left firing for one that is muted: see muted.go. So before it is resolved, a
// copy goes into the log, which each outside Alertmanager is sent once a survey has found that mute to be over. The other
// routes then hear of the alert twice.
//
// A copy has a label of its own. So it is another alert, which neither ends nor stands in for a later page, and no page
// that was resolved is repeated as firing. A copy is not copied.

const (
	resentLabel = "tidemark_resent"
	// missedAnnotation has a time of the mute for which a copy waits.
	missedAnnotation = "tidemark_muted_at"
	// copiesPerEntry keeps an entry small.
	copiesPerEntry = 20
)

// missedAt returns that time of a copy, and 0 for any other page.
func missedAt(page *rulestate.Page) int64 {
	if page.Rule != (rulestate.RuleID{}) || len(page.Labels.Get(resentLabel)) == 0 {
		return 0
	}
	at, err := time.Parse(time.RFC3339Nano, string(page.Annotations.Get(missedAnnotation)))
	if err != nil {
		return 0
	}
	return at.UnixMilli()
}

func isUnsentCopy(page *rulestate.Page, to uint64) bool {
	_, taken := page.Delivery(to)
	return !taken && !page.Settled && missedAt(page) != 0
}

func withLabel(ls model.Labels, name, value string) model.Labels {
	return model.FromPrometheus(labels.NewBuilder(ls.Prometheus()).Set(name, value).Labels())
}

// copyMissed commits a copy of each alert that a muted route has missed, among some pages that are about to be resolved.
func (d *Dispatcher) copyMissed(ctx context.Context, r route, s *muteSurvey, resolved []*rulestate.Page) error {
	missed := slices.DeleteFunc(slices.Clone(resolved), func(page *rulestate.Page) bool { return s.missedAt[page.ID] == 0 })
	if len(missed) == 0 {
		return nil
	}
	// The Alertmanagers of one cluster find the same pages at the same time.
	d.copying.Lock()
	defer d.copying.Unlock()
	to, copied := d.Client.destinationID(r.destination), map[string]bool{}
	for _, page := range d.State.Pages(r.tenant) {
		if isUnsentCopy(page, to) {
			copied[string(page.Labels)] = true
		}
	}
	var ops []rulestate.Op
	for _, page := range missed {
		ls := withLabel(page.Labels, resentLabel, "true")
		if copied[string(ls)] {
			continue
		}
		copied[string(ls)] = true
		at := time.UnixMilli(s.missedAt[page.ID]).UTC().Format(time.RFC3339Nano)
		ops = append(ops, rulestate.Report{
			Tenant: r.tenant, Labels: ls, Annotations: withLabel(page.Annotations, missedAnnotation, at), StartsAt: page.StartsAt, EndsAt: page.EndsAt,
		})
	}
	for some := range slices.Chunk(ops, copiesPerEntry) {
		if err := d.Log.Commit(ctx, some...); err != nil {
			return err
		}
	}
	return nil
}
