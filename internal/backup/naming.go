package backup

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A naming is a change of the settings that name a tenant's series.
type naming struct {
	now     tenant.Settings
	changed []string
	// from is the time of the oldest point that may be misnamed.
	from int64
}

func newNaming(before, now tenant.Settings, from int64) naming {
	changed := slices.DeleteFunc(tenant.SettingNames(), func(name string) bool { return !namesSeries(name) || !before.Copy(name, &now) })
	return naming{now, changed, from}
}

// undo takes off what the default settings add to a series and these do not. It returns a label that this has taken off, or "".
func (n naming) undo(ls model.Labels) (_ model.Labels, telltale string) {
	return decode.Rename(ls, decode.Rules{
		ReplicaLabel: n.now.HAReplicaLabel, ScopeLabels: n.now.OTLPScopeLabels, BucketLabel: n.now.InfluxBucketLabel,
		Translation: decode.Translation{OldLabels: !n.now.OTLPExactLabels && slices.Contains(n.changed, "otlp_exact_labels")},
	})
}

// A shape is a metric and the names of a series' labels. It is encoded as model.Labels, with no other value.
type shape string

func shapeOf(ls model.Labels) shape {
	var encoded model.Labels
	for name, value := range ls.All() {
		if string(name) != model.MetricName {
			value = []byte("*")
		}
		encoded = model.AppendLabel(encoded, name, value)
	}
	return shape(encoded)
}

func (s shape) has(label string) bool { return model.Labels(s).Get(label) != nil }

// fit returns the labels of a series that a shape has, under the name that it has them, which may be OTLP's escaped one.
// It also returns a label that the shape lacks, or "".
func (s shape) fit(ls model.Labels) (_ model.Labels, telltale string) {
	var pairs []string
	for given, value := range ls.All() {
		name := string(given)
		if !s.has(name) {
			telltale = cmp.Or(telltale, name)
			name, _ = (&otlptranslator.LabelNamer{}).Build(name) // No shape has a name that cannot be escaped.
		}
		if s.has(name) {
			pairs = append(pairs, name, string(value))
		}
	}
	return model.FromStrings(pairs...), telltale
}

// A family is the series of a metric that have some label. One selector deletes them, so they are moved together.
type family struct{ metric, label string }

func (f family) selector() string {
	return fmt.Sprintf(`{%s=%q, %q!=""}`, model.MetricName, f.metric, f.label)
}

// isOpaque reports whether a series may be misnamed although its labels do not show it.
func (n naming) isOpaque() bool {
	return slices.ContainsFunc(n.changed, func(name string) bool {
		if name == "otlp_exact_labels" {
			return n.now.OTLPExactLabels || n.now.OTLPTranslationStrategy != tenant.NoTranslation ||
				!slices.Contains(n.now.OTLPPromoteResourceAttributes, tenant.AllAttributes)
		}
		return name != "ha_replica_label" && (name != "otlp_scope_labels" || n.now.OTLPScopeLabels) &&
			(name != "influx_bucket_label" || n.now.InfluxBucketLabel)
	})
}

// resources has the instance that OTLP's resources were given in place of the attributes that are not promoted. It is by the
// shape and then the labels of all their attributes.
type resources map[shape]map[string]string

// add takes a series of target_info.
func (r resources) add(info model.Labels) {
	attributes := model.FromPrometheus(labels.NewBuilder(info.Prometheus()).Del(model.MetricName, "instance").Labels())
	s := shapeOf(attributes)
	if r[s] == nil {
		r[s] = map[string]string{}
	}
	r[s][string(attributes)] = string(info.Get("instance"))
}

// withInstance adds its resource's instance to a series that has all the attributes, if a shape wants one.
func (r resources) withInstance(ls model.Labels, wanted shape) model.Labels {
	if ls.Get("instance") != nil || ls.Get(model.HalfLabel) != nil || !wanted.has("instance") {
		return ls
	}
	var best shape
	var instance string
	for s, instances := range r {
		if attributes, _ := s.fit(ls); instances[string(attributes)] != "" && len(s) > len(best) {
			best, instance = s, instances[string(attributes)]
		}
	}
	return model.FromPrometheus(labels.NewBuilder(ls.Prometheus()).Set("instance", instance).Labels())
}
