// Package rules is what a rule group means: how it is written, which groups
// feed which, and what one window does to its state.
//
// The semantics are Prometheus's. The package has no clock and starts nothing:
// a Window is given the committed state and a Store to query and write, and
// returns the operation that the partition's log is to record.
package rules

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/zeebo/xxh3"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

const (
	// MaxBytes bounds the YAML of one group.
	MaxBytes = 1 << 20
	// DefaultInterval applies to a group that names none.
	DefaultInterval = 30 * time.Second

	minInterval   = 100 * time.Millisecond
	maxNameBytes  = 1024
	maxFieldBytes = 8 << 20
	maxTemplates  = 15_000
	// A group may have the regular expressions of so many of the largest queries: about 1,000 classes such as [^/].
	queriesOfPatterns = 5

	maxParseErrorBytes = 2048
)

// A Group is a parsed rule group. It is immutable.
type Group struct {
	Name                  string
	Interval, QueryOffset time.Duration
	Limit                 int
	Rules                 []*Rule
	// ExternalLabels are those of the Prometheus server that the group comes from.
	ExternalLabels labels.Labels
	// Ahead is how far past a window the rules read, by negative offsets and smoothed.
	Ahead time.Duration
	// Pinned is the latest fixed time that they read, by @, or 0.
	Pinned int64
	// Anchor is the time of one of its windows, or 0 if its ID sets them. It comes from the catalog: see AnchorBeside.
	Anchor int64
	// Bytes is an estimate, on the high side, of the memory that the group takes on the node that evaluates it.
	Bytes int
}

// A Rule is a recording or an alerting rule.
type Rule struct {
	// Key stays the same while the rule keeps its kind, name and labels.
	Key                rulestate.RuleKey
	Name               string
	Recording          bool
	Expr               *query.Prepared
	For, KeepFiringFor time.Duration
	// Labels include the group's, and its external labels. They and Annotations are as written.
	Labels, Annotations labels.Labels
	// Written is the expression as its author wrote it. Expr is another if the group has external labels.
	Written string

	external            labels.Labels
	labels, annotations []field
	reads               []selector
	recordedLabels      []string
	analysis            analysis
	pinned              int64
	line                int // of the expression
}

// Parse reads one group in Prometheus's YAML. An error names the line at fault.
// The memory and the work that it takes are bounded, whatever the text.
func Parse(text []byte) (*Group, error) {
	g, err := parseGroup(text)
	if err != nil {
		// An error may quote any amount of the text.
		return nil, errors.New(clipTo(err.Error(), maxParseErrorBytes))
	}
	return g, nil
}

func parseGroup(text []byte) (*Group, error) {
	if len(text) > MaxBytes {
		return nil, fmt.Errorf("a rule group may have %d bytes at most: split it", MaxBytes)
	}
	head, nodes, err := decodeYAML(text)
	if err != nil {
		return nil, err
	}
	g := &Group{Name: head.Name, Interval: cmp.Or(time.Duration(head.Interval), DefaultInterval), Limit: head.Limit}
	// A node has the text in its copy of the catalog, and perhaps in a replica of it.
	g.Bytes = groupOverhead + 2*len(text)
	if offset := cmp.Or(head.QueryOffset, head.EvaluationDelay, head.EvalDelay); offset != nil {
		g.QueryOffset = time.Duration(*offset)
	}
	switch {
	case g.Name == "" || len(g.Name) > maxNameBytes:
		return nil, fmt.Errorf("line %d: the group needs a name of 1 to %d bytes", max(1, nodes.Name.Line), maxNameBytes)
	case g.Interval < minInterval:
		return nil, fmt.Errorf("line %d: interval must be at least %v", nodes.Interval.Line, minInterval)
	case g.Limit < 0:
		return nil, fmt.Errorf("line %d: limit must not be negative", nodes.Limit.Line)
	case head.Type != nil && *head.Type != "prometheus":
		return nil, fmt.Errorf("line %d: group %q has the type %q, but rules must be in PromQL",
			nodes.Name.Line, g.Name, *head.Type)
	case len(head.SourceTenants) > 0:
		return nil, fmt.Errorf("line %d: group %q has source_tenants, but a rule can read only its own tenant", nodes.Name.Line, g.Name)
	}
	if err := checkLabels(head.Labels); err != nil {
		return nil, fmt.Errorf("line %d: %w", nodes.Labels.Line, err)
	}
	if g.ExternalLabels, err = parseExternalLabels(head.ExternalLabels); err != nil {
		return nil, fmt.Errorf("line %d: external_labels: %w", nodes.ExternalLabels.Line, err)
	}
	groupLabels := g.ExternalLabels.Map()
	maps.Copy(groupLabels, head.Labels)
	head.Labels = groupLabels
	if err := weighTogether(head.RuleGroup); err != nil {
		return nil, fmt.Errorf("line %d: group %q: %w", nodes.Name.Line, g.Name, err)
	}
	twins := map[rulestate.RuleKey]int{}
	compiled, shared := fieldCache{}, newSharedParts()
	for i := range nodes.Rules {
		if err := g.add(&nodes.Rules[i], head.Labels, twins, compiled, shared); err != nil {
			return nil, err
		}
		if g.Bytes > maxGroupBytes {
			return nil, fmt.Errorf("line %d: once parsed, the rules up to here take over %d bytes of memory: split the group", nodes.Rules[i].Line, maxGroupBytes)
		}
	}
	g.Bytes = max(g.Bytes, textCopies*len(text))
	return g, nil
}

func checkLabels(ls map[string]string) error {
	for name, value := range ls {
		if !model.UTF8Validation.IsValidLabelName(name) || name == model.MetricNameLabel || !model.LabelValue(value).IsValid() {
			return fmt.Errorf("invalid label %s=%q", name, value)
		}
	}
	return nil
}

// weighTogether bounds what a group becomes in memory. That can be thousands of times its text,
// since every rule gets the group's labels, and YAML's aliases can repeat anything.
func weighTogether(g rulefmt.RuleGroup) error {
	size := func(fields map[string]string) (bytes int) {
		const overhead = 32
		for name, value := range fields {
			bytes += len(name) + len(value) + overhead
		}
		return bytes
	}
	bytes := len(g.Rules) * size(g.Labels)
	templates := len(g.Rules) * countTemplates(g.Labels)
	for _, r := range g.Rules {
		bytes += size(r.Labels) + size(r.Annotations)
		templates += countTemplates(r.Labels) + countTemplates(r.Annotations)
	}
	if templates > maxTemplates {
		return fmt.Errorf("written out for each rule, it has over %d templates: split it", maxTemplates)
	}
	if bytes > maxFieldBytes {
		return fmt.Errorf("written out for each rule, its labels and annotations have over %d bytes: split it", maxFieldBytes)
	}
	return query.CheckSize(queriesOfPatterns, expressionsOf(g)...)
}

func expressionsOf(g rulefmt.RuleGroup) (texts []string) {
	for _, r := range g.Rules {
		texts = append(texts, r.Expr)
	}
	return texts
}

func countTemplates(fields map[string]string) (n int) {
	for _, text := range fields {
		if strings.Contains(text, "{{") {
			n++
		}
	}
	return n
}

// add parses the group's next rule. twins counts the rules so far that share a kind, name and labels.
func (g *Group) add(
	node *yaml.Node, groupLabels map[string]string, twins map[rulestate.RuleKey]int, compiled fieldCache, shared sharedParts,
) error {
	var written rulefmt.Rule
	var places rulefmt.RuleNode
	if err := errors.Join(node.Decode(&written), node.Decode(&places)); err != nil {
		return err
	}
	r := &Rule{
		Name: cmp.Or(written.Record, written.Alert), Recording: written.Record != "",
		For: time.Duration(written.For), KeepFiringFor: time.Duration(written.KeepFiringFor),
		Annotations: labels.FromMap(written.Annotations), Written: written.Expr, external: g.ExternalLabels,
	}
	fail := func(line int, err error) error {
		return fmt.Errorf("line %d: rule %d (%s): %w", cmp.Or(line, node.Line), len(g.Rules)+1, r.Name, err)
	}
	if len(r.Name) > maxNameBytes {
		return fmt.Errorf("line %d: rule %d: its name is longer than %d bytes", node.Line, len(g.Rules)+1, maxNameBytes)
	}
	expr, err := query.Parse(written.Expr)
	if err != nil && written.Expr != "" {
		return fail(places.Expr.Line, fmt.Errorf("could not parse expression: %w", err))
	}
	if err := r.setLabels(written, groupLabels, compiled); err != nil {
		return fail(0, err)
	}
	if err := cmp.Or(r.validate(written, places, compiled), r.checkRecordedLabels()); err != nil {
		return fail(0, err)
	}
	if !r.external.IsEmpty() {
		if written.Expr, expr, err = withExternalLabels(expr, r.external); err != nil {
			return fail(places.Expr.Line, err)
		}
	}
	if shared.shareMatchers(expr); !r.Recording {
		r.Labels, r.labels = shared.shareFields(r.Labels, r.labels)
		r.Annotations, r.annotations = shared.shareFields(r.Annotations, r.annotations)
	}
	if r.Recording {
		r.recordedLabels = recordedLabels(r, expr)
	}
	if r.Recording && !r.setsTemporality() {
		r.Expr = query.PrepareRecorded(written.Expr, expr, g.Interval)
	} else {
		r.Expr = query.PrepareParsed(written.Expr, expr)
	}
	r.analysis = analyse(r, expr)
	patternBytes := patternCharge(expr)
	resolveDurations(expr)
	var ahead time.Duration
	r.reads, ahead = inspect(expr)
	r.pinned = pinned(expr)
	r.line = places.Expr.Line
	g.Ahead = max(g.Ahead, ahead)
	g.Pinned = max(g.Pinned, r.pinned)

	identity := fmt.Sprintf("%t %q %s ", r.Recording, r.Name, r.Labels)
	kin := rulestate.RuleKey(xxh3.HashString(identity))
	r.Key = rulestate.RuleKey(xxh3.HashString(identity + strconv.Itoa(twins[kin])))
	twins[kin]++
	g.Rules = append(g.Rules, r)
	g.Bytes += ruleOverhead + heapBytes(r) + patternBytes + alternativeBytes*strings.Count(written.Expr, "|")
	return nil
}

// setLabels gives the rule its own labels and the group's, and compiles the templates of an alerting rule.
func (r *Rule) setLabels(written rulefmt.Rule, groupLabels map[string]string, compiled fieldCache) (err error) {
	if err := checkLabels(written.Labels); err != nil {
		return err
	}
	merged := map[string]string{}
	maps.Copy(merged, groupLabels)
	maps.Copy(merged, written.Labels)
	r.Labels = labels.FromMap(merged)
	if r.Recording {
		return nil
	}
	r.labels, err = compiled.compile(r.Labels)
	if err != nil {
		return fmt.Errorf("label %w", err)
	}
	r.annotations, err = compiled.compile(r.Annotations)
	if err != nil {
		return fmt.Errorf("annotation %w", err)
	}
	return nil
}

// validate runs Prometheus's checks. They would parse the expression again, and set up a template
// engine for each label and annotation, so they are not shown what is already known to be valid.
func (r *Rule) validate(written rulefmt.Rule, places rulefmt.RuleNode, compiled fieldCache) error {
	if written.Expr != "" {
		written.Expr = "0"
	}
	if !r.Recording {
		compiled.dropValidated(written.Labels)
		compiled.dropValidated(written.Annotations)
	}
	if errs := written.Validate(places, model.UTF8Validation, query.Parser()); len(errs) > 0 {
		return errs[0].Unwrap()
	}
	return nil
}

// CheckPinned refuses a group that reads a fixed time later than now.
func (g *Group) CheckPinned(now int64) error {
	for i, r := range g.Rules {
		if r.pinned > now {
			return fmt.Errorf("line %d: rule %d (%s): its @ modifier reads up to %s, which is in the future; all the group's windows would have to wait for that",
				r.line, i+1, r.Name, time.UnixMilli(r.pinned).UTC().Format(time.RFC3339))
		}
	}
	return nil
}

// WindowFrom returns the first window at or after t of the group with the given
// ID. Unless the group has an Anchor, the ID sets its phase, which spreads groups over their interval.
func (g *Group) WindowFrom(id uint64, t int64) int64 {
	interval := g.Interval.Milliseconds()
	phase := cmp.Or(g.Anchor, int64(xxh3.Hash(binary.LittleEndian.AppendUint64(nil, id))%uint64(interval)))
	return t + ((phase-t)%interval+interval)%interval
}

// Keys returns the keys of the group's rules.
func (g *Group) Keys() []rulestate.RuleKey {
	keys := make([]rulestate.RuleKey, len(g.Rules))
	for i, r := range g.Rules {
		keys[i] = r.Key
	}
	return keys
}

// Wait is how far beyond a window the watermark must be. It is zero unless the rules read ahead of
// the window, or the group's query_offset asks for more time than the tenant's lateness gives anyway.
func (g *Group) Wait(lateness time.Duration) int64 {
	return max(g.Ahead, g.QueryOffset-lateness).Milliseconds()
}
