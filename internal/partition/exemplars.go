package partition

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/exemplars/exemplarspb"
	"github.com/harborlight/tidemark/internal/rpc"
)

var errOvertaken = errors.New("some of the exemplars were deleted while their request was held up; send it again if they are to be kept")

// AddExemplars proposes an entry that adds exemplars, and waits until it is applied. Unless mostAge is 0, their request
// had been at its intake for no longer than that when the call was made, and they are refused if a deletion has overtaken them.
func (r *Replica) AddExemplars(ctx context.Context, e *exemplarspb.Entry, mostAge time.Duration) error {
	entry, err := encodeEntry(kindExemplars, e)
	if err != nil {
		return err
	}
	minT, maxT := int64(math.MaxInt64), int64(math.MinInt64)
	for _, x := range e.Exemplars {
		minT, maxT = min(minT, x.Time), max(maxT, x.Time)
	}
	admit := func(ctx context.Context, propose func()) error {
		if mostAge <= 0 {
			return r.followUnbarred(ctx, string(e.Tenant), minT, propose)
		}
		return r.followUnlessOvertaken(ctx, e, minT, maxT, rpc.MadeAfter(ctx).Add(-mostAge), propose)
	}
	_, err = r.proposeInOrder(ctx, admit, entry)
	return err
}

func (r *Replica) followUnlessOvertaken(ctx context.Context, e *exemplarspb.Entry, minT, maxT int64, reachedAfter time.Time, propose func()) error {
	for asked := false; ; asked = true {
		var overtakers Overtakers
		err := r.followUnbarred(ctx, string(e.Tenant), minT, func() {
			if overtakers = r.Overtakers(string(e.Tenant), minT, maxT, reachedAfter); len(overtakers) == 0 {
				propose()
			}
		})
		if err != nil || len(overtakers) == 0 {
			return err
		}
		if !asked {
			if began := rpc.BeganAfter(ctx); began.After(reachedAfter) {
				reachedAfter = began
			}
			continue
		}
		series := make([]model.Series, len(e.Exemplars))
		for i, x := range e.Exemplars {
			series[i] = model.Series{Labels: x.Series, Points: []model.Point{{T: x.Time}}}
		}
		if named, err := r.WouldDelete(ctx, overtakers, series); err != nil {
			return err
		} else if named {
			r.NoteOvertaken(string(e.Tenant), minT, time.Since(reachedAfter))
			return errOvertaken
		}
		reachedAfter = overtakers.CalledBy()
	}
}
