package rules

import (
	"encoding/binary"
	"regexp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

const (
	flowVersion = 2
	// anyLabel stands, in a list of label names, for all those that a rule's text does not show.
	anyLabel = ""
)

// A Flow is what a group reads and writes: all that other groups need to know of it.
type Flow struct {
	Interval time.Duration
	// Anchor is the group's. It is not encoded.
	Anchor          int64
	records, alerts []string
	// labels has, for each rule in records, the names of the labels that its series may have.
	labels [][]string
	// keys are those of the rules in records, and then in alerts.
	keys []rulestate.RuleKey
	// reads say which rules' output the group can see, but not for what times.
	reads []selector
	// until has the end of each recording rule that only a superseded revision has. It is not encoded. See With.
	until map[rulestate.RuleKey]int64
}

// Flow sums up the group.
func (g *Group) Flow() Flow {
	f := Flow{Interval: g.Interval, Anchor: g.Anchor}
	named := map[string]bool{}
	var alertKeys []rulestate.RuleKey
	for _, r := range g.Rules {
		if r.Recording {
			f.records = append(f.records, r.Name)
			f.labels = append(f.labels, r.recordedLabels)
			f.keys = append(f.keys, r.Key)
		} else {
			f.alerts = append(f.alerts, r.Name)
			alertKeys = append(alertKeys, r.Key)
		}
		for _, s := range r.reads {
			s = selector{name: s.name, matchers: s.matchers}
			if len(s.matchers) > 0 {
				f.reads = append(f.reads, s)
			} else if !named[s.name] {
				f.reads = append(f.reads, s)
				named[s.name] = true
			}
		}
	}
	f.keys = append(f.keys, alertKeys...)
	return f
}

// windowFrom is Group.WindowFrom.
func (f Flow) windowFrom(id uint64, t int64) int64 {
	return (&Group{Interval: f.Interval, Anchor: f.Anchor}).WindowFrom(id, t)
}

// ReadsSeries reports whether the group has any selector.
func (f Flow) ReadsSeries() bool { return len(f.reads) > 0 }

// ReadsAnyMetric reports whether one of the group's selectors names no metric.
func (f Flow) ReadsAnyMetric() bool {
	return slices.ContainsFunc(f.reads, func(s selector) bool { return s.name == "" })
}

// RecordedMetrics returns the metrics that the group records.
func (f Flow) RecordedMetrics() []string { return f.records }

// Recorders yields the key and the metric of each recording rule.
func (f Flow) Recorders(yield func(rulestate.RuleKey, string) bool) {
	for i, metric := range f.records {
		if !yield(f.keys[i], metric) {
			return
		}
	}
}

// AlertNames returns those of the group's alerting rules.
func (f Flow) AlertNames() []string { return f.alerts }

// HasAlert reports whether the group has an alerting rule of a name.
func (f Flow) HasAlert(name string) bool { return slices.Contains(f.alerts, name) }

// NameOf returns the name of one of the group's rules, for a message.
func (f Flow) NameOf(key rulestate.RuleKey) string {
	if i := slices.Index(f.keys, key); i >= 0 {
		return slices.Concat(f.records, f.alerts)[i]
	}
	return "a rule that has since been changed"
}

// recordedLabels returns the names of the labels that the series of a recording rule may have.
func recordedLabels(r *Rule, expr parser.Expr) []string {
	names := appendResultLabels(nil, expr)
	if slices.Contains(names, anyLabel) {
		return []string{anyLabel}
	}
	r.Labels.Range(func(l labels.Label) { names = append(names, l.Name) })
	slices.Sort(names)
	return slices.Compact(names)
}

// appendResultLabels errs towards anyLabel. Only an aggregate that groups by some labels, and adds none, rules out others.
func appendResultLabels(names []string, node parser.Node) []string {
	switch n := node.(type) {
	case *parser.VectorSelector:
		return append(names, anyLabel)
	case *parser.AggregateExpr:
		// The operators with a parameter pick whole series or add a label, all but quantile.
		if n.Without || (n.Param != nil && n.Op != parser.QUANTILE) {
			return append(names, anyLabel)
		}
		return append(names, n.Grouping...)
	case *parser.Call:
		if slices.Contains([]string{"label_replace", "label_join", "histogram_quantiles", "info"}, n.Func.Name) {
			return append(names, anyLabel)
		}
	}
	for child := range parser.ChildrenIter(node) {
		names = appendResultLabels(names, child)
	}
	return names
}

// Encode returns the flow as the catalog keeps it. docs/formats/data-folder.md describes the bytes.
func (f Flow) Encode() []byte {
	b := binary.AppendVarint([]byte{flowVersion}, int64(f.Interval))
	b = codec.AppendList(b, f.records, codec.AppendString)
	for _, names := range f.labels {
		b = codec.AppendList(b, names, codec.AppendString)
	}
	b = codec.AppendList(b, f.alerts, codec.AppendString)
	for _, key := range f.keys {
		b = binary.LittleEndian.AppendUint64(b, uint64(key))
	}
	return codec.AppendList(b, f.reads, func(b []byte, s selector) []byte {
		return codec.AppendList(codec.AppendString(b, s.name), s.matchers, appendMatcher)
	})
}

func appendMatcher(b []byte, m *labels.Matcher) []byte {
	return codec.AppendString(codec.AppendString(append(b, byte(m.Type)), m.Name), m.Value)
}

// callsInfo matches the YAML of a group that may call info. A comment or an escaped space may come before the parenthesis.
var callsInfo = regexp.MustCompile(`info\s*[(#\\]`)

// StoredFlow returns the flow that the catalog keeps beside a group's text, unless the text must be parsed for it.
// Releases before 0.4 left out what info reads, and their flows look like any other.
func StoredFlow(encoded, text []byte) (_ Flow, ok bool) {
	flow, err := DecodeFlow(encoded)
	return flow, err == nil && !callsInfo.Match(text)
}

// FlowOf is StoredFlow, but parses the text where that is needed.
func FlowOf(encoded, text []byte) (Flow, error) {
	if flow, ok := StoredFlow(encoded, text); ok {
		return flow, nil
	}
	g, err := Parse(text)
	if err != nil {
		return Flow{}, err
	}
	return g.Flow(), nil
}

// DecodeFlow reads what Encode wrote.
func DecodeFlow(b []byte) (Flow, error) {
	r := codec.NewReader(b)
	r.Version(flowVersion)
	f := Flow{Interval: time.Duration(r.Varint())}
	f.records = codec.ReadList(r, (*codec.Reader).Text)
	for range f.records {
		f.labels = append(f.labels, codec.ReadList(r, (*codec.Reader).Text))
	}
	f.alerts = codec.ReadList(r, (*codec.Reader).Text)
	for range len(f.records) + len(f.alerts) {
		f.keys = append(f.keys, rulestate.RuleKey(r.Uint64()))
	}
	f.reads = codec.ReadList(r, func(r *codec.Reader) selector {
		return selector{name: r.Text(), matchers: codec.ReadList(r, readMatcher)}
	})
	return f, r.Finish()
}

func readMatcher(r *codec.Reader) *labels.Matcher {
	kind := labels.MatchType(r.Byte())
	name := r.Text()
	m, err := labels.NewMatcher(kind, name, r.Text())
	if err != nil || kind > labels.MatchNotRegexp {
		r.Fail("a matcher is not valid")
	}
	return m
}
