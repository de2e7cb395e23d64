package rules

import (
	"context"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A promoted tenant's rules go on from the last evaluation that was copied, and mostly lack no point: the senders bring what they have
// kept, and the old cluster the rest. So a takeover is judged like an outage. An alert neither starts nor ends for a gap that its own
// series really have, and otherwise goes by its points.

// A Takeover is zero unless the tenant was promoted and its first senders have come over.
type Takeover struct {
	// Span runs from the copy's watermark until the senders have all had a try.
	watermark.Span
	PromotedAt int64
	// AwaitedUntil is the end of the gap of a series that has not come over.
	AwaitedUntil int64
	// FilledAt, unless it is 0, is when the old cluster filled in its points, after rules had recorded without them. The series then show
	// no gap, but their records are still short.
	FilledAt int64
	// CannotAsk, before cluster version 12, has every series lack the whole Span.
	CannotAsk bool
}

// ofTakeover returns a judge whose only outage is the takeover, or nil if a window is too far from that.
func (j *holeJudge) ofTakeover(window int64) *holeJudge {
	o := j.Takeover
	if o.To == 0 || window < o.From || window > max(o.AwaitedUntil, o.FilledAt)+mostHeld {
		return nil
	}
	if j.takeover == nil {
		j.takeover = &holeJudge{Holes: j.Holes, store: j.store, rule: j.rule, at: j.at, early: j.early, isOfTakeover: true}
		j.takeover.Outages = []watermark.Span{{From: o.From, To: max(o.AwaitedUntil, o.FilledAt)}}
	}
	return j.takeover
}

// readsUncopiedUntil returns the last window in which a takeover's gap may start an alert that it may start now, or 0.
func (j *holeJudge) readsUncopiedUntil(ctx context.Context, window int64, alert model.Labels) (int64, error) {
	taken := j.ofTakeover(window)
	if taken == nil {
		return 0, nil
	}
	return taken.readsGapUntil(ctx, window, alert, present, heededAfter)
}

// dropStartsInTakeover keeps a gap from even making an alert pending, until the senders have had their try. After that its page is held.
func (j *holeJudge) dropStartsInTakeover(ctx context.Context, window int64, breaches, before map[string]rulestate.Alert) error {
	if window > j.Takeover.To {
		return nil
	}
	for key, a := range breaches {
		if before[key].ActiveAt != 0 || j.early[key].Firing() {
			continue
		}
		if until, err := j.readsUncopiedUntil(ctx, window, a.Labels); err != nil {
			return err
		} else if until != 0 {
			delete(breaches, key)
		}
	}
	return nil
}
