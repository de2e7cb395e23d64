package ruler

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/ruler/rules"
)

// writeAsV8 is Write while a series that is left out makes a gap, in which a page can be lost. So series that a rule
// reads have room of their own, and are waited for if only memory is short.
func (s *step) writeAsV8(
	ctx context.Context, batch []model.Series, priority func(model.Labels) rules.Priority,
) ([]model.Labels, error) {
	limit := s.tenant.Settings.MaxSeries
	leftOut, err := s.cfg.Writer.Write(ctx, s.tenant, batch, func(ls model.Labels) int {
		switch p := priority(ls); p {
		case rules.Input:
			return max(limit/10, 1000)
		case rules.Recorded:
			return 0
		default:
			return p.Headroom(limit)
		}
	})
	// No page waits for its own ALERTS.
	needed := func(ls model.Labels) bool { return priority(ls) == rules.Input && !rules.IsAlertSeries(ls) }
	if err != nil && (len(leftOut) == 0 || slices.ContainsFunc(leftOut, needed)) {
		return nil, waitf(WaitWrite, "%v", err)
	}
	return leftOut, nil
}
