package rules

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	prommodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// maxLabelWork bounds the text that one window expands for a rule's own labels, for the alerts that fit and the others.
const maxLabelWork = 8 * maxResultBytes

// breaches turns an alerting rule's result into alerts that know nothing of the past. It fails unless all of them fit.
func (r *Rule) breaches(ctx context.Context, vector promql.Vector, e *expander) (map[string]rulestate.Alert, error) {
	alerts, over, err := r.breachesThatFit(ctx, vector, nil, e)
	if err == nil && over.count > 0 {
		return nil, tooLarge()
	}
	return alerts, err
}

// breachesThatFit is breaches, but leaves out the new alerts that are beyond maxResultBytes. An alert that exists is never
// ended for lack of room, though it may keep its old annotations.
func (r *Rule) breachesThatFit(
	ctx context.Context, vector promql.Vector, existing map[string]rulestate.Alert, e *expander,
) (map[string]rulestate.Alert, overflow, error) {
	found, over, err := r.label(ctx, vector, existing, e)
	if len(found) == 0 || err != nil {
		return nil, over, err
	}
	// Annotations are expanded only while there is room, so the existing alerts are first charged as they were.
	room := maxResultBytes
	for _, b := range found {
		if b.exists {
			room -= itemBytes + len(b.labels) + len(existing[string(b.labels)].Annotations)
		}
	}
	alerts := make(map[string]rulestate.Alert, len(found))
	for _, b := range found {
		a := rulestate.Alert{Labels: b.labels, Annotations: existing[string(b.labels)].Annotations, Value: b.sample.F, ActiveAt: e.at}
		if !b.exists {
			room -= itemBytes + len(b.labels)
		}
		if room >= 0 {
			annotations := r.annotate(ctx, *b.sample, e)
			if room -= len(annotations) - len(a.Annotations); room >= 0 {
				a.Annotations = annotations
			}
		}
		if err := cmp.Or(e.wait, ctx.Err()); err != nil {
			return nil, over, err
		}
		if room >= 0 || b.exists {
			alerts[string(b.labels)] = a
		} else {
			over.add(b.labels)
		}
	}
	return alerts, over, nil
}

// A breach is a sample of an alerting rule's result, with the labels of its alert.
type breach struct {
	sample *promql.Sample
	labels model.Labels
	exists bool
}

// label returns the breaches of the existing alerts, and the new ones whose labels alone fit. They are in the order of
// their labels, so that every node keeps the same ones.
func (r *Rule) label(
	ctx context.Context, vector promql.Vector, existing map[string]rulestate.Alert, e *expander,
) (found []breach, over overflow, _ error) {
	builder := labels.NewBuilder(labels.EmptyLabels())
	room, work := ration(maxResultBytes), 0
	for i, s := range vector {
		builder.Reset(s.Metric)
		builder.Del(prommodel.MetricNameLabel)
		own, shown := 0, e.within(r, s)
		for _, f := range r.labels {
			text := cmp.Or(e.expandLabel(ctx, f, shown), r.external.Get(f.name))
			if own += len(text); own > maxResultBytes || work+own > maxLabelWork {
				return nil, over, tooLarge()
			}
			builder.Set(f.name, text)
		}
		if err := cmp.Or(e.wait, ctx.Err()); err != nil {
			return nil, over, err
		}
		work += own
		ls, err := storable(builder.Set(prommodel.AlertNameLabel, r.Name).Labels())
		if err != nil {
			return nil, over, err
		}
		if _, exists := existing[string(ls)]; exists || !room.lacks(ls, nil) {
			found = append(found, breach{&vector[i], ls, exists})
		} else {
			over.add(ls)
		}
	}
	slices.SortFunc(found, func(a, b breach) int { return bytes.Compare(a.labels, b.labels) })
	for i := 1; i < len(found); i++ {
		if bytes.Equal(found[i-1].labels, found[i].labels) {
			return nil, over, faultf("vector contains metrics with the same labelset after applying alert labels")
		}
	}
	return found, over, nil
}

func (r *Rule) annotate(ctx context.Context, s promql.Sample, e *expander) (annotations model.Labels) {
	s = e.within(r, s)
	for _, f := range r.annotations {
		if text := e.expandAnnotation(ctx, f, s); text != "" && len(annotations) <= maxResultBytes {
			annotations = model.AppendLabel(annotations, f.name, text)
		}
	}
	return annotations
}

// changeOf returns what the breaches of a window change in a rule's alerts.
func (r *Rule) changeOf(breaches map[string]rulestate.Alert, before rulestate.Rule, at int64) rulestate.Change {
	c := rulestate.Change{Rule: r.Key}
	for key, a := range breaches {
		old, known := before.Alerts[key]
		if known {
			a.ActiveAt = old.ActiveAt
			a.FiredAt = old.FiredAt
		}
		if !a.Firing() && at-a.ActiveAt >= r.For.Milliseconds() {
			a.FiredAt = at
		}
		if !known || differ(old, a) {
			c.Put = append(c.Put, a)
		}
	}
	for _, key := range missing(before.Alerts, breaches) {
		a := before.Alerts[string(key)]
		if a.KeptSince == 0 {
			a.KeptSince = at
		}
		if !a.Firing() || at-a.KeptSince >= r.KeepFiringFor.Milliseconds() {
			c.Drop = append(c.Drop, key)
			continue
		}
		if a.KeptSince == at {
			c.Put = append(c.Put, a)
		}
	}
	slices.SortFunc(c.Put, func(a, b rulestate.Alert) int { return bytes.Compare(a.Labels, b.Labels) })
	return c
}

func differ(a, b rulestate.Alert) bool {
	return differInState(a, b) || math.Float64bits(a.Value) != math.Float64bits(b.Value) || !bytes.Equal(a.Annotations, b.Annotations)
}

func differInState(a, b rulestate.Alert) bool {
	return a.FiredAt != b.FiredAt || a.KeptSince != b.KeptSince || a.Hole != b.Hole
}

// State is Prometheus's word for the state of an alert.
func State(a rulestate.Alert) string {
	if a.Firing() {
		return "firing"
	}
	return "pending"
}

func stateSeries(a rulestate.Alert) model.Labels {
	b := labels.NewBuilder(a.Labels.Prometheus())
	return model.FromPrometheus(b.Set(prommodel.MetricNameLabel, alertsMetric).Set("alertstate", State(a)).Labels())
}

func forStateSeries(a rulestate.Alert) model.Labels {
	return model.FromPrometheus(labels.NewBuilder(a.Labels.Prometheus()).Set(prommodel.MetricNameLabel, forStateMetric).Labels())
}

// IsAlertSeries reports whether a series is one of ALERTS or ALERTS_FOR_STATE.
func IsAlertSeries(ls model.Labels) bool {
	name := string(ls.Get(prommodel.MetricNameLabel))
	return name == alertsMetric || name == forStateMetric
}
