package pager

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

const (
	// recollectEvery is how often a pager asks each partition whose alerts fire whether a recovery has lost them.
	recollectEvery = time.Minute
	// maxForgottenPerEntry keeps an entry small.
	maxForgottenPerEntry = 100
)

// resolveForgotten runs until ctx ends. No notification waits for its questions.
func (r *runner) resolveForgotten(ctx context.Context) {
	for clock.Sleep(ctx, recollectEvery) {
		// The Guard reports a crash. After any failure, the next round tries again.
		_ = r.cfg.Guard.Run(ctx, crashguard.Work{Kind: "pager", Tenant: r.tenant, Name: "forgotten spells"}, r.resolveForgottenOnce)
	}
}

func (r *runner) resolveForgottenOnce(ctx context.Context) error {
	var state *pagerstate.Tenant
	read := func() *pagerstate.Tenant {
		state = r.store.read(r.tenant)
		return state
	}
	resolutions := plan.Forgotten(read, r.Now(), func(p model.Partition, since int64) plan.Recollection {
		return r.cfg.Recollect(ctx, r.tenant, p, since)
	})
	for some := range slices.Chunk(resolutions, maxForgottenPerEntry) {
		err := r.store.commit(ctx, &pagerstate.Change{Tenant: r.tenant, Epoch: state.Epoch, Alerts: some, MaxBytes: r.room(r.tenant)})
		if err != nil {
			return err
		}
		r.wakeUp()
	}
	return nil
}
