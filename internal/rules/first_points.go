package rules

import (
	"context"
	"errors"
	"fmt"
	"time"

	prommodel "github.com/prometheus/common/model"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
)

// A series with only one point has no step of its own. An aggregate cannot take its next point for overdue at once, or each
// new pod would delay the pages of its whole job. So it goes by the step of the selector's other series.

const (
	// commonStep is Prometheus's default, and the longest that is taken.
	commonStep = time.Minute
	// The others' points are counted in two ranges. The short one is for a job that has only just begun.
	shortStepRange, longStepRange = 20 * time.Second, 3 * commonStep
)

// borrowedStep returns the step of the quickest series of an input that has the same job, or else of any. Without others it is 0.
func (c *confirmer) borrowedStep(ctx context.Context, found *gapFinding, series model.Labels) (int64, error) {
	if found.steps == nil {
		steps := map[string]int64{}
		for _, length := range []time.Duration{shortStepRange, longStepRange} {
			if err := c.countSteps(ctx, found.selector, length, steps); err != nil {
				return 0, err
			}
		}
		found.steps = steps
	}
	if step, known := found.steps[string(series.Get(prommodel.JobLabel))]; known {
		return step, nil
	}
	var least int64
	for _, step := range found.steps {
		if least == 0 || step < least {
			least = step
		}
	}
	return least, nil
}

// countSteps lowers the step of each job to what a range shows. If the query is over a limit, any point may be due at once.
func (c *confirmer) countSteps(ctx context.Context, selector string, length time.Duration, steps map[string]int64) error {
	expr, err := query.Prepare(fmt.Sprintf("max by (%s) (count_over_time(%s[%dms])) > 1", prommodel.JobLabel, selector, length.Milliseconds()))
	if err != nil {
		steps[""] = 1
		return nil
	}
	matrix, _, err := c.store.QueryRange(ctx, RangeQuery{Expr: expr, First: c.last, Last: c.last, Step: 1, Outlook: c.outlook, Confirms: c.rule.Name})
	if isFault(err) || errors.Is(err, ErrUnreadable) {
		steps[""] = 1
		return nil
	}
	for _, s := range byWindow(matrix, c.last, c.last, 1)[0] {
		job, step := s.Metric.Get(prommodel.JobLabel), max(min(length.Milliseconds()/int64(s.F), commonStep.Milliseconds()), 1)
		if known, ok := steps[job]; !ok || step < known {
			steps[job] = step
		}
	}
	return err
}
