// Package ruletest runs the unit tests of rules, in promtool's format, without a cluster.
//
// Alerts and recorded series come from the ruler's own code, and expressions are evaluated by Prometheus's engine with
// Tidemark's parser. A test's data is complete from the start, so nothing waits for a watermark or a confirmation.
package ruletest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	common "github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"
)

// A File is one file of tests.
type File struct {
	RuleFiles          []string        `yaml:"rule_files"`
	EvaluationInterval common.Duration `yaml:"evaluation_interval"`
	GroupEvalOrder     []string        `yaml:"group_eval_order"`
	// FuzzyCompare lets a value differ from the expected one in its last bit.
	FuzzyCompare bool `yaml:"fuzzy_compare"`
	Tests        []Test
}

// A Test is some series, and what the rules should make of them.
type Test struct {
	Name           string
	Interval       common.Duration
	Start          startTime                         `yaml:"start_timestamp"`
	Input          []struct{ Series, Values string } `yaml:"input_series"`
	Alerts         []alertCase                       `yaml:"alert_rule_test"`
	Expressions    []expressionCase                  `yaml:"promql_expr_test"`
	ExternalLabels map[string]string                 `yaml:"external_labels"`
	ExternalURL    string                            `yaml:"external_url"`
}

type alertCase struct {
	At       common.Duration `yaml:"eval_time"`
	Name     string          `yaml:"alertname"`
	Expected []struct {
		Labels      map[string]string `yaml:"exp_labels"`
		Annotations map[string]string `yaml:"exp_annotations"`
	} `yaml:"exp_alerts"`
}

type expressionCase struct {
	At       common.Duration `yaml:"eval_time"`
	Expr     string
	Expected []struct {
		Labels, Histogram string
		Value             float64
	} `yaml:"exp_samples"`
}

// A startTime is in Unix milliseconds.
type startTime int64

// UnmarshalYAML takes Unix seconds or RFC 3339.
func (s *startTime) UnmarshalYAML(n *yaml.Node) error {
	if seconds, err := strconv.ParseFloat(n.Value, 64); err == nil && seconds >= 0 {
		*s = startTime(seconds * 1000)
		return nil
	}
	t, err := time.Parse(time.RFC3339Nano, n.Value)
	if err != nil || t.Unix() < 0 {
		return fmt.Errorf("line %d: start_timestamp must be in Unix seconds or RFC 3339, from 1970 on", n.Line)
	}
	*s = startTime(t.UnixMilli())
	return nil
}

// Parse reads a file of tests. It refuses a field that it does not know, since a misspelt expectation would pass.
func Parse(text []byte) (*File, error) {
	f, decoder := &File{}, yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(f); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("expected promtool's rule_files and tests: %w", err)
	}
	var next any
	if err := decoder.Decode(&next); next != nil || (err != nil && !errors.Is(err, io.EOF)) {
		return nil, errors.New("it has a second YAML document; put that in a file of its own")
	}
	if len(f.Tests) == 0 {
		return nil, errors.New("it has no tests")
	}
	if f.EvaluationInterval == 0 {
		f.EvaluationInterval = common.Duration(time.Minute)
	}
	return f, nil
}

// IsTest reports whether some YAML is meant as a file of tests.
func IsTest(text []byte) bool {
	var fields map[string]yaml.Node
	_ = yaml.Unmarshal(text, &fields) // What cannot be read is no test.
	_, hasTests := fields["tests"]
	return hasTests
}
