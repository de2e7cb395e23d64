package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/harborlight/tidemark/internal/query/hosttags"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A tenant has no rules until its points are in, and a partition's file mixes its tenants. So the files are read in two
// rounds. The first puts off each tenant that needs more than one request for a partition, or meets a node without
// memory. The others then get their rules, and do not wait for hours.

var errPutOff = errors.New("the tenant's points are left to the second round")

// loadPoints replays the partitions, and finishes the tenants that are whole after the first round.
func (r *restore) loadPoints(ctx context.Context, partitions int, progress Progress) error {
	r.announced = map[string]map[string]hosttags.Announcement{}
	r.putOff, r.isFirstRound = map[string]bool{}, len(r.tenants) > 1
	if err := r.replayAll(ctx, partitions, progress); err != nil || len(r.putOff) == 0 {
		return err
	}
	if err := r.finishDue(ctx); err != nil {
		return err
	}
	r.isFirstRound = false
	for id := range r.putOff {
		delete(r.points, id)
		delete(r.tooOld, id)
	}
	return r.replayAll(ctx, partitions, progress)
}

// isDue reports whether a tenant's turn is in this round.
func (r *restore) isDue(t *tenant.Tenant) (due bool) {
	r.note(func() { due = len(r.putOff) == 0 || r.putOff[t.ID] != r.isFirstRound })
	return due
}

// dueOf returns those of some tenants whose turn is in this round.
func (r *restore) dueOf(tenants []*tenant.Tenant) []*tenant.Tenant {
	return slices.DeleteFunc(slices.Clone(tenants), func(t *tenant.Tenant) bool { return !r.isDue(t) })
}

// finishDue gives the tenants of this round their pagers and rules.
func (r *restore) finishDue(ctx context.Context) error {
	// The points may have taken hours, in which people have gone on editing.
	if err := r.readTarget(ctx); err != nil {
		return err
	} else if err := r.describeSources(ctx); err != nil {
		return err
	}
	err := r.eachTenant(ctx, func(ctx context.Context, t *tenant.Tenant) error {
		if !r.isDue(t) {
			return nil
		}
		return r.finish(ctx, t)
	})
	if err != nil {
		return err
	}
	return r.noteLoaded(ctx)
}
