// Package relabel reads a tenant's metric_relabel_configs, and finds the series that they drop.
//
// The format is Prometheus's, and a series is dropped exactly if Prometheus would drop it. The actions that change
// labels are refused. Each of them can give two series the same labels, and one's points would then be lost.
package relabel

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

const (
	maxRules          = 100
	maxSeparatorBytes = 16
	// maxNames bounds the different labels that all the rules read, and the source_labels of one.
	maxNames = 16
)

// Configs is a list of rules as compact JSON, or empty. As text it is small, immutable and quick to compare.
type Configs string

// A config is one rule. Modulus and Replacement have no effect, but Prometheus prints them for any action.
type config struct {
	SourceLabels []string `json:"source_labels,omitempty"`
	Separator    optional `json:"separator,omitzero"`
	Regex        optional `json:"regex,omitzero"`
	Modulus      uint64   `json:"modulus,omitempty"`
	TargetLabel  string   `json:"target_label,omitempty"`
	Replacement  *string  `json:"replacement,omitempty"`
	Action       string   `json:"action"`
}

// An optional is text that has a default if it is left out. As in Prometheus, null is the empty text and not the default,
// and a bare number or true is its own spelling.
type optional struct {
	text    string
	isGiven bool
}

func (o optional) or(otherwise string) string {
	if o.isGiven {
		return o.text
	}
	return otherwise
}

func (o optional) MarshalJSON() ([]byte, error) { return json.Marshal(o.text) }

func (o *optional) UnmarshalJSON(data []byte) error {
	if *o = (optional{isGiven: true}); bytes.ContainsAny(data[:1], `"[{n`) {
		return json.Unmarshal(data, &o.text)
	}
	o.text = string(data)
	return nil
}

// MarshalJSON implements json.Marshaler.
func (c Configs) MarshalJSON() ([]byte, error) { return []byte(cmp.Or(c, "[]")), nil }

// UnmarshalJSON checks all but the regular expressions, which cost too much to compile whenever settings are read.
func (c *Configs) UnmarshalJSON(data []byte) error {
	configs, err := parse(data)
	if *c = ""; err != nil || len(configs) == 0 {
		return err
	}
	compact, err := json.Marshal(configs)
	*c = Configs(compact)
	return err
}

// CheckLabels refuses rules that read Mimir's label for the tenant. No series has that here, so a keep would drop them all.
// Applying a change must not call it, since earlier releases took such rules.
func (c Configs) CheckLabels() error {
	const tenantLabel = "__meta_tenant_id"
	configs, err := parse([]byte(cmp.Or(c, "[]")))
	for i, rule := range configs {
		if slices.Contains(rule.SourceLabels, tenantLabel) || (rule.comparesLabels() && rule.TargetLabel == tenantLabel) {
			return fmt.Errorf("rule %d: series have no label %s here; give the rule, without it, to the tenants that it is for", i+1, tenantLabel)
		}
	}
	return err
}

// Labels lists the labels that the rules read.
func (c Configs) Labels() (names []string) {
	configs, _ := parse([]byte(cmp.Or(c, "[]"))) // They parsed when they were set.
	for _, rule := range configs {
		if names = append(names, rule.SourceLabels...); rule.comparesLabels() {
			names = append(names, rule.TargetLabel)
		}
	}
	return names
}

func parse(data []byte) ([]config, error) {
	var list []json.RawMessage
	if json.Unmarshal(data, &list) != nil || len(list) > maxRules {
		return nil, fmt.Errorf(`give a list of up to %d rules, like `+
			`[{"action": "drop", "source_labels": ["__name__"], "regex": "debug_.*"}]`, maxRules)
	}
	configs := make([]config, len(list))
	for i, text := range list {
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&configs[i])
		configs[i].Action = strings.ToLower(cmp.Or(configs[i].Action, "replace"))
		if err := cmp.Or(err, configs[i].check()); err != nil {
			return nil, fmt.Errorf("rule %d: %w", i+1, err)
		}
	}
	return configs, nil
}

func (c config) comparesLabels() bool { return c.Action == "dropequal" || c.Action == "keepequal" }

func (c config) check() error {
	changeLabels := []string{"replace", "labeldrop", "labelkeep", "labelmap", "hashmod", "lowercase", "uppercase"}
	switch {
	case slices.Contains(changeLabels, c.Action):
		return fmt.Errorf("the action %s could merge different series, and lose points; "+
			"use drop or keep, or change labels in the sender", c.Action)
	case c.Action != "drop" && c.Action != "keep" && !c.comparesLabels():
		return fmt.Errorf("action must be drop, keep, dropequal or keepequal, not %.50q", c.Action)
	case len(c.SourceLabels) == 0 || len(c.SourceLabels) > maxNames || slices.Contains(c.SourceLabels, ""):
		return fmt.Errorf("source_labels must name 1 to %d labels", maxNames)
	case len(c.Separator.text) > maxSeparatorBytes:
		return fmt.Errorf("separator may have %d bytes at most", maxSeparatorBytes)
	case c.comparesLabels() && c.TargetLabel == "":
		return fmt.Errorf("%s needs a target_label", c.Action)
	}
	return nil
}
