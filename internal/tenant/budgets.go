package tenant

import (
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

const (
	maxBudgets, maxBudgetValues = 4, 100
	maxBudgetNameBytes          = 256
)

// A SeriesBudget caps the active series of each value of one label. A series without the label is outside it.
type SeriesBudget struct {
	Label string `json:"label"`
	// MaxSeries is for each value that Values does not name. In both, 0 means no limit.
	MaxSeries int            `json:"max_series"`
	Values    map[string]int `json:"values,omitempty"`
	// DryRun has the budget reported, and nothing rejected.
	DryRun bool `json:"dry_run,omitempty"`
}

// Limit returns that of one value, or 0 if it has none.
func (b *SeriesBudget) Limit(value []byte) int {
	if limit, ok := b.Values[string(value)]; ok || len(value) == 0 {
		return limit
	}
	return b.MaxSeries
}

// Check returns an error that says what is wrong with a budget, if anything is.
func (b *SeriesBudget) Check() error {
	switch {
	case b.Label == "" || len(b.Label) > maxBudgetNameBytes:
		return fmt.Errorf("label must name a label, such as job, in up to %d bytes", maxBudgetNameBytes)
	case b.Label == model.MetricName:
		return fmt.Errorf("max_series_per_metric is the budget for %s", model.MetricName)
	case b.MaxSeries < 0:
		return fmt.Errorf("max_series of %s must not be negative", b.Label)
	case len(b.Values) > maxBudgetValues:
		return fmt.Errorf("values of %s may name %d at most", b.Label, maxBudgetValues)
	}
	for value, limit := range b.Values {
		if value == "" || len(value) > maxBudgetNameBytes || limit < 0 {
			return fmt.Errorf("each of the values of %s needs 1 to %d bytes, and a limit that is not negative", b.Label, maxBudgetNameBytes)
		}
	}
	return nil
}

// SeriesBudgets is the setting series_budgets.
type SeriesBudgets []SeriesBudget

// UnmarshalJSON implements json.Unmarshaler.
func (all *SeriesBudgets) UnmarshalJSON(data []byte) error {
	if err := decodeStrictly(data, (*[]SeriesBudget)(all)); err != nil {
		return fmt.Errorf(`give a list like [{"label": "job", "max_series": 50000, "values": {"kubelet": 200000}, "dry_run": true}]: %w`, err)
	}
	if len(*all) > maxBudgets {
		return fmt.Errorf("give %d budgets at most", maxBudgets)
	}
	for i, b := range *all {
		if err := b.Check(); err != nil {
			return fmt.Errorf("budget %d: %w", i+1, err)
		}
		if b.MaxSeries == 0 && len(b.Values) == 0 {
			return fmt.Errorf("budget %d: give %s a max_series, or values", i+1, b.Label)
		}
		if slices.ContainsFunc((*all)[:i], func(other SeriesBudget) bool { return other.Label == b.Label }) {
			return fmt.Errorf("budget %d: %s has a budget already; put its exceptions in values", i+1, b.Label)
		}
	}
	return nil
}

// AnyEnforced reports whether some budget is no dry run.
func (all SeriesBudgets) AnyEnforced() bool {
	return slices.ContainsFunc(all, func(b SeriesBudget) bool { return !b.DryRun })
}
