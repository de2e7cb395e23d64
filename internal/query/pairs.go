package query

import (
	"context"
	"errors"
	"slices"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/tenant"
)

// errLateHalf has a read start again, without what the late halves of pairs have sent since they fell behind.
var errLateHalf = errors.New("a half of a pair is late")

// noteLateHalves fails if the replies name a late half that the read has not passed over.
func (r *read) noteLateHalves(replies []*scan.Reply) (err error) {
	for _, reply := range replies {
		for _, rank := range reply.Work.LateHalves {
			if after := max(reply.Work.LateAfter, r.options.Outlook.Tenant); len(r.lateHalves) == 0 || after < r.lateAfter {
				r.lateAfter, err = after, errLateHalf
			}
			if !slices.Contains(r.lateHalves, rank) {
				r.lateHalves, err = append(slices.Clip(r.lateHalves), rank), errLateHalf
			}
		}
	}
	return err
}

// fetchWitnesses is scan.Config.Fetch. Its read is part of a query that has been admitted, so it waits in no queue.
func (e *Engine) fetchWitnesses(
	ctx context.Context, t *tenant.Tenant, q *scan.Request, lease *budget.Lease, partitions []model.Partition,
) (results [][]byte, missing []model.Partition, err error) {
	r := &read{
		Engine: e, id: t.ID, tenant: t, options: Options{Background: q.Background}, began: e.cfg.Clock.Mono(), lease: lease,
		retention: q.Retention, sureTime: q.SureTime, maxSeries: q.MaxSeries,
	}
	if q.Slice.To != 0 {
		r.slice = &q.Slice
	}
	if r.readIndexes, err = e.prober.Probe(ctx, partitions); err != nil {
		return nil, nil, err
	}
	replies, err := r.gatherAdmitted(ctx, q.Tasks, partitions, func() {})
	for _, reply := range replies {
		results = append(results, reply.Results...)
	}
	return results, r.coverage.Missing, err
}

// noteUnwitnessed marks an answer in which pairs may have chosen their halves without their witnesses. A
// rule goes on, since it would otherwise stop for a lost block that it does not select.
func (r *read) noteUnwitnessed(u scan.Unwitnessed) {
	r.coverage.MayOverlap = r.coverage.MayOverlap || u.TooMany
	for _, p := range u.Partitions {
		if !r.options.Background && !slices.Contains(r.coverage.Missing, p) {
			r.markMissing(p)
			r.coverage.Unreadable = append(r.coverage.Unreadable, p)
			slices.Sort(r.coverage.Unreadable)
		}
	}
}
