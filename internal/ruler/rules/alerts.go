package rules

import (
	"bytes"
	"context"
	"math"
	"slices"

	prommodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// breaches turns an alerting rule's result into alerts that know nothing of the past.
func (r *Rule) breaches(ctx context.Context, vector promql.Vector, e *expander) (map[string]rulestate.Alert, error) {
	if len(vector) == 0 {
		return nil, nil
	}
	alerts := make(map[string]rulestate.Alert, len(vector))
	builder := labels.NewBuilder(labels.EmptyLabels())
	total := 0
	for _, s := range vector {
		builder.Reset(s.Metric)
		builder.Del(prommodel.MetricNameLabel)
		for _, f := range r.labels {
			text := e.expandLabel(ctx, f, s)
			total += len(text)
			if total > maxResultBytes {
				return nil, tooLarge()
			}
			builder.Set(f.name, text)
		}
		builder.Set(prommodel.AlertNameLabel, r.Name)
		a := rulestate.Alert{Labels: model.FromPrometheus(builder.Labels()), Value: s.F, ActiveAt: e.at}
		for _, f := range r.annotations {
			if text := e.expandAnnotation(ctx, f, s); text != "" && len(a.Annotations) <= maxResultBytes {
				a.Annotations = model.AppendLabel(a.Annotations, f.name, text)
			}
		}
		total += itemBytes + len(a.Labels) + len(a.Annotations)
		switch _, twice := alerts[string(a.Labels)]; {
		case e.wait != nil:
			return nil, e.wait
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case twice:
			return nil, faultf("vector contains metrics with the same labelset after applying alert labels")
		case total > maxResultBytes:
			return nil, tooLarge()
		}
		alerts[string(a.Labels)] = a
	}
	return alerts, nil
}

// transition moves a rule's alerts on by one window, and writes their ALERTS series.
func (r *Rule) transition(breaches map[string]rulestate.Alert, before rulestate.Rule, out *output) rulestate.Change {
	c := rulestate.Change{Rule: r.Key}
	for key, a := range breaches {
		old, known := before.Alerts[key]
		if known {
			a.ActiveAt = old.ActiveAt
			a.FiredAt = old.FiredAt
		}
		if !a.Firing() && out.at-a.ActiveAt >= r.For.Milliseconds() {
			a.FiredAt = out.at
			if known {
				out.stale(stateSeries(old))
			}
		}
		if !known || differ(old, a) {
			c.Put = append(c.Put, a)
		}
		out.alert(a)
	}
	for _, key := range missing(before.Alerts, breaches) {
		a := before.Alerts[string(key)]
		if a.KeptSince == 0 {
			a.KeptSince = out.at
		}
		if !a.Firing() || out.at-a.KeptSince >= r.KeepFiringFor.Milliseconds() {
			c.Drop = append(c.Drop, key)
			out.ended(a)
			continue
		}
		if a.KeptSince == out.at {
			c.Put = append(c.Put, a)
		}
		out.alert(a)
	}
	slices.SortFunc(c.Put, func(a, b rulestate.Alert) int { return bytes.Compare(a.Labels, b.Labels) })
	return c
}

func differ(a, b rulestate.Alert) bool {
	return a.FiredAt != b.FiredAt || a.KeptSince != b.KeptSince || a.Hole != b.Hole ||
		math.Float64bits(a.Value) != math.Float64bits(b.Value) || !bytes.Equal(a.Annotations, b.Annotations)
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
