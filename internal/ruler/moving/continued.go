package moving

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/ruler/rules"
)

// A Continued metric is recorded with an external label that its rule does not give, since its series were stored so before the rule came.
type Continued struct {
	Metric string `json:"metric"`
	Label  string `json:"label"`
	Value  string `json:"value"`
}

// An Origin is what a stored group was made from.
type Origin struct {
	Written   []byte      `json:"written"`
	Continued []Continued `json:"continued,omitempty"`
}

// originPrefix begins the comment that ends an adapted group. Being in the YAML, it goes wherever the group does, as into a backup.
const originPrefix = "\n# adapted from: "

// OriginOf takes the YAML of any stored group.
func OriginOf(stored []byte) (o Origin) {
	if i := bytes.LastIndexByte(stored, '\n'); i >= 0 && bytes.HasPrefix(stored[i:], []byte(originPrefix)) {
		data, err := base64.StdEncoding.AppendDecode(nil, stored[i+len(originPrefix):])
		if err == nil && json.Unmarshal(data, &o) == nil {
			return o
		}
	}
	return Origin{Written: stored}
}

// A Tenant is what a group meets when it is loaded.
type Tenant struct {
	ExternalLabels map[string]string
	// Continued are the metrics that its running groups continue.
	Continued []Continued
	// IsRecorded reports whether a running rule records a metric, which then keeps the labels that its rules give.
	IsRecorded func(metric string) bool
	// Stored returns at least those of some metrics of which a stored series matches, and none of which none does.
	Stored func(metrics []string, m *labels.Matcher) ([]string, error)
}

// Adapt returns a valid group as it is to run. Its recording rules go on with the series that Prometheus sent, and wherever
// the label of a continued metric would keep a rule's sides from matching, or would rename another metric, it is taken off.
func (t Tenant) Adapt(written []byte) ([]byte, error) {
	pairs := labels.FromMap(t.ExternalLabels)
	var external []labels.Label
	for _, c := range t.Continued {
		if l := (labels.Label{Name: c.Label, Value: c.Value}); !slices.Contains(external, l) && pairs.Get(l.Name) != l.Value {
			external = append(external, l)
		}
	}
	pairs.Range(func(l labels.Label) { external = append(external, l) })
	if len(external) == 0 {
		return written, nil
	}
	definition, all, err := ParseGroup(written)
	if err != nil {
		return nil, err
	}
	g := &adaptation{Tenant: t, definition: definition, rules: all, origin: Origin{Written: written}}
	for _, l := range external {
		if err := g.adaptTo(l); err != nil {
			return nil, err
		}
	}
	if !g.changed {
		return written, nil
	}
	text, err := rules.EncodeYAML(g.definition)
	if err != nil {
		return nil, err
	}
	origin, err := json.Marshal(g.origin)
	return base64.StdEncoding.AppendEncode(append(text, originPrefix[1:]...), origin), err
}

// ParseGroup takes the YAML of a valid group.
func ParseGroup(text []byte) (d rules.Definition, all []*Rule, _ error) {
	if err := yaml.Unmarshal(text, &d); err != nil {
		return d, nil, err
	}
	for _, written := range d.Rules {
		expr, err := query.Parse(written.Expr)
		if err != nil {
			return d, nil, err
		}
		r := &Rule{Name: written.Record + written.Alert, Recording: written.Record != "", Expr: expr, Labels: map[string]string{}, LacksInterval: d.Interval == 0}
		maps.Copy(r.Labels, d.Labels)
		maps.Copy(r.Labels, written.Labels)
		all = append(all, r)
	}
	return d, all, nil
}

// An adaptation is one group on its way. Its rules are those of its definition, and both are changed together.
type adaptation struct {
	Tenant
	definition rules.Definition
	rules      []*Rule
	origin     Origin
	changed    bool
}

func (g *adaptation) adaptTo(l labels.Label) error {
	continued := map[string]bool{}
	for _, c := range g.Continued {
		if c.Label == l.Name && c.Value == l.Value {
			continued[c.Metric] = true
		}
	}
	arriving, err := g.arriving(l, continued)
	if err != nil {
		return err
	}
	var inputs []string
	isConcerned := len(arriving) > 0
	for _, r := range g.rules {
		inputs, isConcerned = append(inputs, metricsIn(r.Expr)...), isConcerned || continued[r.Name]
	}
	if !isConcerned && !slices.ContainsFunc(inputs, func(metric string) bool { return continued[metric] }) {
		return nil
	}
	sent, err := g.storedWith(labels.MatchEqual, l, slices.DeleteFunc(inputs, func(metric string) bool { return continued[metric] }))
	if err != nil {
		return err
	}
	asWritten := newTracer(l.Name, g.rules, sent)
	for metric := range continued {
		if asWritten.recorders[metric] == nil {
			asWritten.byMetric[metric] = lacking
		}
	}
	own := map[*Rule]bool{}
	for _, r := range g.rules {
		own[r] = r.Recording && (continued[r.Name] || arriving[r.Name]) && !r.sets(l.Name) && asWritten.ofRule(r) == lacking
	}
	// The group has the last word on the metrics that it records.
	for metric, recorders := range asWritten.recorders {
		continued[metric] = slices.ContainsFunc(recorders, func(r *Rule) bool { return own[r] })
	}
	g.rewrite(newHider(l, asWritten, continued), own)
	return nil
}

// rewrite takes the rules that are to continue their metrics.
func (g *adaptation) rewrite(h *hider, continuing map[*Rule]bool) {
	l := h.label
	for i, r := range g.rules {
		written := &g.definition.Rules[i]
		if h.hideIn(r, r.Recording && !continuing[r] && !r.sets(l.Name)) {
			written.Expr, g.changed = r.Expr.String(), true
		}
		if continuing[r] {
			r.Labels[l.Name], g.changed = l.Value, true
			written.Labels = r.Labels
			g.origin.Continued = append(g.origin.Continued, Continued{r.Name, l.Name, l.Value})
		}
	}
}

// arriving returns the metrics that the group is the first to record, and of which every stored series has an external label.
// It leaves out one whose rules name that label or read the metric itself, since those say what they want.
func (g *adaptation) arriving(l labels.Label, continued map[string]bool) (map[string]bool, error) {
	isFit := map[string]bool{}
	for _, r := range g.rules {
		if fit, seen := isFit[r.Name]; r.Recording && (fit || !seen) && g.ExternalLabels[l.Name] == l.Value {
			isFit[r.Name] = !continued[r.Name] && !r.sets(l.Name) && !slices.Contains(metricsIn(r.Expr), r.Name) && !g.IsRecorded(r.Name)
		}
	}
	maps.DeleteFunc(isFit, func(_ string, fit bool) bool { return !fit })
	with, err := g.storedWith(labels.MatchEqual, l, slices.Collect(maps.Keys(isFit)))
	if err != nil {
		return nil, err
	}
	without, err := g.storedWith(labels.MatchNotEqual, l, with)
	arriving := map[string]bool{}
	for _, metric := range with {
		if _, found := slices.BinarySearch(without, metric); !found {
			arriving[metric] = true
		}
	}
	return arriving, err
}

// storedWith returns, in order, those of some metrics that have a series with a label, or without it.
func (t Tenant) storedWith(match labels.MatchType, l labels.Label, metrics []string) ([]string, error) {
	if len(metrics) == 0 {
		return nil, nil
	}
	metrics = slices.Compact(slices.Sorted(slices.Values(metrics)))
	found, err := t.Stored(metrics, labels.MustNewMatcher(match, l.Name, l.Value))
	found = slices.Sorted(slices.Values(found))
	return slices.DeleteFunc(metrics, func(metric string) bool {
		_, isFound := slices.BinarySearch(found, metric)
		return !isFound
	}), err
}

func (r *Rule) sets(label string) bool {
	_, isSet := r.Labels[label]
	return isSet
}
