package rules

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// An aggregate of recorded series cannot tell from those which are still to be written, so it has no early passes as a rule.
// But a lane that only waits for confirmation knows that of its own recorders: once one has had its turn in a pass, it has
// written all but the outputs that its young gaps can reach. So a later alerting rule of the same pass is *fed* those gaps, and
// awaits them as if they were its own. Without that, one pod that ends would delay the pages of every service.

// A feed is a recorder whose gaps can reach a later rule of the same pass.
type feed struct {
	recorder *replay
	// kept are the labels on which its outputs agree with every output of the later rule that they can change.
	kept labelFilter
	// indexes are the recorder's, by those labels alone.
	indexes map[*gapIndex]*gapIndex
}

// ownRecorders returns the rules of the lane whose series a selector can read.
func (e *EarlyPass) ownRecorders(s selector) []*Rule {
	return slices.DeleteFunc(slices.Clone(e.Group.Rules), func(r *Rule) bool {
		return !r.Recording || !r.In(e.State.Members) || !s.sees(r.Name, true)
	})
}

// isReadInLane reports whether a rule of the lane can read a recorder's series.
func (e *EarlyPass) isReadInLane(recorder *Rule) bool {
	return slices.ContainsFunc(e.Group.Rules, func(r *Rule) bool {
		return r.In(e.State.Members) && slices.ContainsFunc(r.reads, func(s selector) bool { return s.sees(recorder.Name, true) })
	})
}

// feedsOf returns an alerting rule's feeds, or nil unless all of its lane's recorders that it reads are among the earlier replays.
func (e *EarlyPass) feedsOf(r *Rule, earlier []*replay) (feeds []*feed) {
	if r.Recording || e.InputsWritten == 0 || e.Group.Ahead > 0 || e.EditedAt >= e.State.Last {
		return nil
	}
	for _, read := range r.Reads() {
		kept, _ := r.influenceOf(read)
		for _, recorder := range e.ownRecorders(read.selector()) {
			i := slices.IndexFunc(earlier, func(run *replay) bool { return run.rule == recorder })
			if i < 0 {
				return nil
			}
			feeds = append(feeds, &feed{recorder: earlier[i], kept: kept, indexes: map[*gapIndex]*gapIndex{}})
		}
	}
	return feeds
}

// isFed reports whether the replay's recorders have written all that no young gap can reach.
func (e *replay) isFed() bool {
	return !slices.ContainsFunc(e.feeds, func(f *feed) bool { return f.recorder.wholeThrough < e.InputsWritten })
}

// awaitFeeds is confirmer.await for the gaps that have kept the replay's recorders from writing, in any window up to a last.
func (e *replay) awaitFeeds(ctx context.Context, last int64, output model.Labels) (*Unconfirmed, error) {
	for _, f := range e.feeds {
		wait, err := f.recorder.confirmer.youngest(ctx, watermark.Span{From: e.State.Next, To: last}, func(x *gapIndex) []query.LaggingSeries {
			if f.indexes[x] == nil {
				f.indexes[x] = &gapIndex{gapFinding: x.gapFinding, kept: x.kept.and(f.kept)}
			}
			return f.indexes[x].reaching(output)
		})
		if wait != nil || err != nil {
			return wait, err
		}
	}
	return nil, nil
}
