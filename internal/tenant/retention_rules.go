package tenant

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model/regex"
)

const maxRetentionRules, maxMatchBytes = 20, 1024

// A RetentionRule keeps the series that a selector matches for less time than the tenant's others.
type RetentionRule struct {
	Match string  `json:"match"`
	Hours float64 `json:"hours"`
}

// Retention is how long the rule's points are kept.
func (r RetentionRule) Retention() time.Duration { return seconds(r.Hours * 60 * 60) }

// A BoundRule is a rule as it was read for one deletion. What its selector takes depends on the tenant's TagKeys.
type BoundRule struct {
	RetentionRule
	// TagKeys is their Len, which only grows.
	TagKeys int `json:"tag_keys,omitempty"`
}

// HasRulesInForce reports whether the tenant has retention rules that are to be carried out now.
func (t *Tenant) HasRulesInForce() bool {
	return len(t.Settings.RetentionRules) > 0 && !t.Settings.Restoring && !t.Region.Standby
}

// Enforces reports whether the tenant still wants deleted all that a rule did.
func (t *Tenant) Enforces(rule BoundRule) bool {
	covers := func(r RetentionRule) bool { return r.Match == rule.Match && r.Hours <= rule.Hours }
	return t.HasRulesInForce() && t.TagKeys.Len() == rule.TagKeys && slices.ContainsFunc(t.Settings.RetentionRules, covers)
}

// ParseSelector parses a selector in which names may have dots.
func ParseSelector(text string) ([]*labels.Matcher, error) {
	return parser.NewParser(parser.Options{EnableUnquotedUTF8Names: true}).ParseMetricSelector(text)
}

// Selector parses Match.
func (r RetentionRule) Selector() ([]*labels.Matcher, error) {
	matchers, err := ParseSelector(r.Match)
	if err != nil {
		return nil, err
	}
	steps := 0
	for _, m := range matchers {
		if m.Type >= labels.MatchRegexp {
			steps += regex.MatcherSize(m.Value, regex.Small)
		}
	}
	switch {
	case steps > regex.Small:
		return nil, errors.New("its regular expressions are too large")
	case !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches("") }):
		return nil, errors.New("it needs a matcher that an empty value does not satisfy")
	}
	return matchers, nil
}

// RetentionRules is the setting retention_rules.
type RetentionRules []RetentionRule

// UnmarshalJSON implements json.Unmarshaler.
func (all *RetentionRules) UnmarshalJSON(data []byte) error {
	if err := decodeStrictly(data, (*[]RetentionRule)(all)); err != nil {
		return fmt.Errorf(`give a list like [{"match": "debug_total", "hours": 24}]: %w`, err)
	}
	for i, r := range *all {
		switch {
		case i == maxRetentionRules:
			return fmt.Errorf("give %d rules at most", maxRetentionRules)
		case r.Match == "" || len(r.Match) > maxMatchBytes:
			return fmt.Errorf("rule %d: match must be a selector of up to %d bytes", i+1, maxMatchBytes)
		case r.Hours <= 0 || r.Hours > 24*MaxRetentionDays:
			return fmt.Errorf("rule %d: hours must be above 0 and at most %d", i+1, 24*MaxRetentionDays)
		}
	}
	return nil
}

func (all RetentionRules) checkPatterns() error {
	for i, r := range all {
		if _, err := r.Selector(); err != nil {
			return fmt.Errorf("rule %d: match: %w", i+1, err)
		}
	}
	return nil
}

// CheckWithout returns an error if a rule spares a half of a pair by a label that is to be the replica label no longer.
// No half would then have that label, so the rule would take them all.
func (all RetentionRules) CheckWithout(replicaLabel string) error {
	sparesAHalf := func(m *labels.Matcher) bool { return m.Name == replicaLabel && m.Matches("") }
	for i, r := range all {
		if selector, _ := r.Selector(); slices.ContainsFunc(selector, sparesAHalf) {
			return fmt.Errorf("rule %d of retention_rules spares a half of a pair by the label %s, and would delete that half too; "+
				"change the rule first, or in the same request", i+1, replicaLabel)
		}
	}
	return nil
}

// A FormerRule is a retention rule, or a retention_days, that has been removed or lengthened. What it has deleted stays deleted.
type FormerRule struct {
	// Match is empty for any series.
	Match string `json:"match,omitempty"`
	// DeletedBefore is the time before which it may have deleted points.
	DeletedBefore int64 `json:"deleted_before"`
}

// FormerRetentionWarning begins the warning of a former rule for any series.
const FormerRetentionWarning = "expired: a former retention of the tenant may have deleted points before "

// mostFormerRules is how many a tenant keeps. Beyond that the oldest become one, for any series.
const mostFormerRules = 16

// FormerRules are in the order in which they ended.
type FormerRules []FormerRule

// After returns the former rules once a change at some time has replaced one list of rules by another.
func (all FormerRules) After(at int64, before, after RetentionRules) FormerRules {
	for _, rule := range before {
		if slices.ContainsFunc(after, func(r RetentionRule) bool { return r.Match == rule.Match && r.Hours <= rule.Hours }) {
			continue
		}
		all = all.With(FormerRule{rule.Match, at - rule.Retention().Milliseconds()})
	}
	return all
}

// With returns a copy that has one more.
func (all FormerRules) With(former FormerRule) FormerRules {
	all = slices.Clone(all)
	if i := slices.IndexFunc(all, func(f FormerRule) bool { return f.Match == former.Match }); i >= 0 {
		former.DeletedBefore = max(former.DeletedBefore, all[i].DeletedBefore)
		all = slices.Delete(all, i, i+1)
	}
	if all = append(all, former); len(all) > mostFormerRules {
		all = slices.Replace(all, 0, 2, FormerRule{DeletedBefore: max(all[0].DeletedBefore, all[1].DeletedBefore)})
	}
	return all
}
