package intake

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/intake/succession"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A series that a change of settings or of its host's stamps has renamed is new to its partition, but it is running, and no limit may refuse it.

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

func (in *Intake) limiterOf(r *request) (limiter seriesLimiter) {
	if limiter = in.limiter; len(r.formerIDs) > 0 {
		limiter = limits.Renamed{Limiter: in.limiter, Former: r.formerIDs}
	}
	if len(r.flush.hosts) > 0 {
		return restampedLimiter{limiter, in, r}
	}
	return limiter
}

// A restampedLimiter also allows the series that their hosts' new stamps have renamed. A request does not say what a host's
// series were called, so those are read, but only once a limit has refused some.
type restampedLimiter struct {
	seriesLimiter
	intake  *Intake
	request *request
}

func (l restampedLimiter) Series(ctx context.Context, t *tenant.Tenant, fresh []model.Series) ([]byte, *limits.Refusal) {
	allowed, refusal := l.seriesLimiter.Series(ctx, t, fresh)
	if refusal == nil {
		return nil, nil
	}
	r, positions, metrics := l.request, map[string][]int{}, map[string]bool{}
	restamped := r.restamped(t)
	for i, s := range fresh {
		host := string(s.Labels.Get(model.HostLabel))
		if _, isRestamped := restamped[host]; isRestamped && allowed[i] == 0 {
			positions[host], metrics[string(s.Labels.Get(model.MetricName))] = append(positions[host], i), true
		}
	}
	if len(positions) == 0 {
		return allowed, refusal
	}
	from := r.flush.oldest - tenant.RenamingLasts.Milliseconds()
	stored, err := l.intake.readByHost(ctx, r, from, r.flush.newest, slices.Collect(maps.Keys(positions)), slices.Collect(maps.Keys(metrics)))
	if unread, ok := errors.AsType[*limits.Refusal](err); ok {
		return allowed, unread
	}
	rules := l.intake.rulesFor(r, nil)
	for host, refused := range positions {
		named := make([]model.Labels, len(refused))
		for n, i := range refused {
			named[n] = fresh[i].Labels.WithoutHalf()
		}
		for n, replaces := range succession.Successors(stored[host], periodsOf(restamped[host], &rules), named) {
			if replaces {
				allowed[refused[n]] = 1
			}
		}
	}
	if !slices.Contains(allowed, 0) {
		return nil, nil
	}
	return allowed, refusal
}
