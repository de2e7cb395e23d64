package rules

import (
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// maxRoutes bounds the sets of labels under which one rule is reported, if its labels are templates.
const maxRoutes = 16

// An Unpaged is an alerting rule that may have a page to send, and does not send it.
type Unpaged struct {
	Alert string `json:"alert"`
	// Labels are those that the rule gives its alert, by which a page would be routed.
	Labels model.Labels `json:"labels,omitempty"`
	// Due says that the alert fires by the points that have come, or that it cannot be judged by them.
	Due bool `json:"due,omitempty"`
	// Fires says that it is the first of those.
	Fires bool `json:"fires,omitempty"`
}

// Withheld returns the group's alerting rules that awaited series could change, as of the pass's last run.
func (e *EarlyPass) Withheld(progress *EarlyProgress) (all []Unpaged) {
	for _, r := range e.Group.Rules {
		if r.Recording || !r.In(e.State.Members) {
			continue
		}
		if p := progress.rules[r.Key]; p != nil && p.status.Through != 0 {
			all = append(all, p.withheld...)
		} else {
			all = append(all, Unpaged{Alert: r.Name, Labels: r.RouteOf(nil), Due: true})
		}
	}
	return all
}

// withheld returns what the replay has kept back, given the transitions that it has committed.
func (e *replay) withheld(committed []rulestate.Transition) (all []Unpaged) {
	if !e.ForNotice {
		return nil
	}
	paged := e.pagedBefore()
	for _, t := range committed {
		paged[string(t.Labels)] = t.Firing()
	}
	routes := map[string]bool{}
	lasting := e.lastingMarks()
	for key, window := range e.lingering {
		if !paged[key] && window+e.Wait >= lasting.of(model.Labels(key)) {
			routes[string(e.rule.RouteOf(model.Labels(key)))] = true
		}
	}
	for _, route := range slices.Sorted(maps.Keys(routes))[:min(len(routes), maxRoutes)] {
		all = append(all, Unpaged{Alert: e.rule.Name, Labels: model.Labels(route), Due: true, Fires: true})
	}
	if len(all) == 0 && lasting.least() < e.outlook.Limit {
		// Nothing shows what an awaited series would have been recorded as.
		return []Unpaged{{Alert: e.rule.Name, Labels: e.rule.RouteOf(nil), Due: e.outlook.Recorded != 0}}
	}
	return all
}

// lastingMarks returns the outputs' watermarks without the doubts that pass by themselves within a retry horizon.
func (e *replay) lastingMarks() outputWatermarks {
	o := *e.marks.outlook
	passes := func(d query.LaggingSeries) bool {
		if o.Recorded != 0 {
			// A recorder may be a window behind its reader, but one that is held falls further back.
			return d.Watermark >= o.Limit-o.Horizon/2
		}
		return !d.Awaited && d.Watermark > e.marks.strangers.ofAny
	}
	series := slices.Clone(e.marks.series)
	for i, d := range series {
		if passes(d) {
			series[i].Watermark = o.Limit
		}
	}
	o.Unseen = o.Limit
	marks := e.rule.analysis.watermarks(&o, series)
	marks.strangers = e.marks.strangers
	return marks
}

// pagedBefore says which of the rule's alerts were firing as the replay began.
func (e *replay) pagedBefore() map[string]bool {
	paged := map[string]bool{}
	for key, a := range e.State.Rule(e.rule.Key).Current() {
		paged[key] = a.Firing()
	}
	return paged
}

// RouteOf returns the labels that the rule has given an alert, or with nil those that it gives every alert.
// A label that changes with the value is left out.
func (r *Rule) RouteOf(alert model.Labels) (route model.Labels) {
	for _, f := range r.labels {
		value := r.Labels.Get(f.name)
		if strings.Contains(value, "{{") {
			value = string(alert.Get(f.name))
		}
		if value != "" && !f.printsValue {
			route = model.AppendLabel(route, f.name, value)
		}
	}
	return route
}
