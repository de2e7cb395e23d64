package intake

import (
	"slices"

	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
)

// A series that a change of settings has renamed is new to its partition, but it is running, and no limit may refuse it.

// noteFormerIDs pairs the series of a request with those that a former naming makes of it. Both are in the request's order.
// A naming may add or merge a few, such as target_info, and a series is then paired with a neighbour of its former self.
func (r *request) noteFormerIDs(ids, former []model.SeriesID) {
	if r.formerIDs == nil {
		r.formerIDs = map[model.SeriesID][]model.SeriesID{}
	}
	for i := 0; i < len(ids) && len(former) > 0; i++ {
		if was := former[i*len(former)/len(ids)]; was != ids[i] && !slices.Contains(r.formerIDs[ids[i]], was) {
			r.formerIDs[ids[i]] = append(r.formerIDs[ids[i]], was)
		}
	}
}

func (in *Intake) limiterOf(r *request) seriesLimiter {
	if len(r.formerIDs) == 0 {
		return in.limiter
	}
	return limits.Renamed{Limiter: in.limiter, Former: r.formerIDs}
}
