package rules

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"go.yaml.in/yaml/v3"
)

// Limits on the YAML of a group, with its aliases written out. The library has few of its own: it makes a
// node of 150 bytes from one byte of text, compares every key of a mapping with every other, and
// words an error for each pair that is equal.
const (
	maxYAMLNodes = 250_000
	maxYAMLBytes = 10 << 20
	maxYAMLDepth = 16
	maxYAMLKeys  = 256
)

var errTooManyNodes = fmt.Errorf("the group's YAML has over %d keys and values: split it", maxYAMLNodes)

// A Definition is a rule group as it is written: Prometheus's fields, and those that other rulers add.
type Definition struct {
	rulefmt.RuleGroup `yaml:",inline"`
	// ExternalLabels are those of the Prometheus server that the group comes from. See external_labels.go.
	ExternalLabels map[string]string `yaml:"external_labels,omitempty"`
	// EvaluationDelay is Mimir's older name for QueryOffset.
	EvaluationDelay *model.Duration `yaml:"evaluation_delay,omitempty"`
	// Aligned changes nothing, since a group's windows are evenly spaced in any case.
	Aligned bool `yaml:"align_evaluation_time_on_interval,omitempty"`
	// SourceTenants is known only so that it can be refused with a reason.
	SourceTenants []string `yaml:"source_tenants,omitempty"`
	ForeignFields `yaml:",inline"`
}

// ForeignFields are the fields of Thanos and vmalert that Tidemark can follow, or that change no result here.
// The others, such as params and eval_offset, are refused as unknown.
type ForeignFields struct {
	// PartialResponseStrategy changes nothing, since no rule is evaluated on a partial answer.
	PartialResponseStrategy *string `yaml:"partial_response_strategy,omitempty"`
	// Type is the language of the expressions.
	Type *string `yaml:"type,omitempty"`
	// EvalDelay is vmalert's name for QueryOffset.
	EvalDelay     *model.Duration `yaml:"eval_delay,omitempty"`
	EvalAlignment *bool           `yaml:"eval_alignment,omitempty"`
	Concurrency   *int            `yaml:"concurrency,omitempty"`
	Debug         *bool           `yaml:"debug,omitempty"`
}

// idleField matches the error for those of vmalert's fields of a rule that change only its logs and pages of status.
var idleField = regexp.MustCompile(`^line \d+: field (debug|update_entries_limit) not found in type rulefmt.Rule$`)

// WithoutIdleFields returns the error of a strict decoder, or nil if that has only met fields that change no result.
func WithoutIdleFields(err error) error {
	if wrong, ok := errors.AsType[*yaml.TypeError](err); ok {
		if wrong.Errors = slices.DeleteFunc(wrong.Errors, idleField.MatchString); len(wrong.Errors) == 0 {
			return nil
		}
	}
	return err
}

// groupNodes are the parts of a group, with their line numbers.
type groupNodes struct {
	Name, Interval, Limit, Labels yaml.Node
	ExternalLabels                yaml.Node `yaml:"external_labels"`
	Rules                         []yaml.Node
}

// decodeYAML reads the one group of a text, and refuses fields that a Definition does not have.
func decodeYAML(text []byte) (group Definition, nodes groupNodes, _ error) {
	if countIndicators(text) > maxYAMLNodes {
		return group, nodes, errTooManyNodes
	}
	var root, extra yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	if err := decoder.Decode(&root); errors.Is(err, io.EOF) {
		return group, nodes, nil
	} else if err != nil {
		return group, nodes, err
	}
	if err := decoder.Decode(&extra); err == nil {
		return group, nodes, fmt.Errorf("line %d: send one rule group at a time", extra.Line)
	} else if !errors.Is(err, io.EOF) {
		return group, nodes, err
	}
	if err := new(yamlSize).add(&root, 0); err != nil {
		return group, nodes, err
	}

	// Only a Decoder can refuse unknown fields, and it does not take a tree. Most groups need not be scanned again for that.
	nodesErr := root.Decode(&nodes)
	if nodesErr == nil && nodes.areUsual(root.Content[0]) && root.Decode(&group) == nil {
		return group, nodes, nil
	}
	group = Definition{}
	strict := yaml.NewDecoder(bytes.NewReader(text))
	strict.KnownFields(true)
	if err := WithoutIdleFields(strict.Decode(&group)); err != nil {
		// The library reports a bad duration without its line.
		if node := badDuration(&root); node != nil {
			err = fmt.Errorf("line %d: %w", node.Line, err)
		}
		return group, nodes, err
	}
	return group, nodes, nodesErr
}

// areUsual reports whether a group and its rules have only Prometheus's fields.
func (n *groupNodes) areUsual(group *yaml.Node) bool {
	for i := range n.Rules {
		if !hasOnlyKeys(&n.Rules[i], "alert", "record", "expr", "for", "keep_firing_for", "labels", "annotations") {
			return false
		}
	}
	return hasOnlyKeys(group, "name", "interval", "query_offset", "limit", "labels", "rules")
}

func hasOnlyKeys(n *yaml.Node, keys ...string) bool {
	for i := 0; i < len(n.Content); i += 2 {
		if key := n.Content[i]; key.Kind != yaml.ScalarNode || key.Tag != "!!str" || !slices.Contains(keys, key.Value) {
			return false
		}
	}
	return n.Kind == yaml.MappingNode
}

// ParsingBytes estimates the memory that Parse takes for the YAML of a group, whether or not that is valid.
func ParsingBytes(text []byte) int64 {
	const bytesPerEntry = 400
	return bytesPerEntry * int64(min(countIndicators(text), maxYAMLNodes))
}

// countIndicators counts the characters that may begin an entry of a list or a mapping. An entry is three nodes at most.
func countIndicators(text []byte) (n int) {
	for i, c := range text {
		switch c {
		case ',', '[', '{':
			n++
		case '-', ':', '?':
			if i+1 == len(text) || text[i+1] <= ' ' || text[i+1] >= utf8.RuneSelf {
				n++
			}
		}
	}
	return n
}

// A yamlSize adds up a tree as it is with its aliases written out.
type yamlSize struct{ nodes, bytes int }

func (s *yamlSize) add(n *yaml.Node, depth int) error {
	s.nodes++
	s.bytes += len(n.Value) + len(n.Tag)
	switch {
	case s.nodes > maxYAMLNodes:
		return errTooManyNodes
	case s.bytes > maxYAMLBytes:
		return fmt.Errorf("line %d: with its aliases written out, the group has over %d bytes: split it", n.Line, maxYAMLBytes)
	case depth > maxYAMLDepth:
		return fmt.Errorf("line %d: lists, mappings and aliases are nested more than %d deep", n.Line, maxYAMLDepth)
	case n.Kind == yaml.AliasNode:
		return s.add(n.Alias, depth+1)
	case n.Kind == yaml.MappingNode:
		if err := checkKeys(n); err != nil {
			return err
		}
	}
	for _, child := range n.Content {
		if err := s.add(child, depth+1); err != nil {
			return err
		}
	}
	return nil
}

func checkKeys(mapping *yaml.Node) error {
	lines := map[string]int{}
	for i := 0; i < len(mapping.Content); i += 2 {
		key := mapping.Content[i]
		if line, twice := lines[key.Value]; twice {
			return fmt.Errorf("line %d: mapping key %q already defined at line %d", key.Line, key.Value, line)
		}
		if len(lines) == maxYAMLKeys {
			return fmt.Errorf("line %d: a mapping may have %d keys at most", key.Line, maxYAMLKeys)
		}
		lines[key.Value] = key.Line
	}
	return nil
}

func badDuration(n *yaml.Node) *yaml.Node {
	for i, child := range n.Content {
		if n.Kind == yaml.MappingNode && i%2 == 1 {
			switch n.Content[i-1].Value {
			case "labels", "annotations", "external_labels":
				continue
			case "interval", "query_offset", "evaluation_delay", "eval_delay", "for", "keep_firing_for":
				if child.Decode(new(model.Duration)) != nil {
					return child
				}
			}
		}
		if bad := badDuration(child); bad != nil {
			return bad
		}
	}
	return nil
}
