package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/harborlight/tidemark/lab/pager"
	"github.com/harborlight/tidemark/lab/panel"
)

// auditRecords compares what some recording rules have written with the fleet's own arithmetic.
func (r *run) auditRecords(ctx context.Context) {
	const most = 200
	records := r.pager.Records()
	if r.dialect {
		return
	}
	rand.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
	measured := r.phases[len(r.phases)-1].to.Sub(r.phases[0].to)
	// Each audit notes its own failure.
	_ = forEach(ctx, records[:min(len(records), most)], func(ctx context.Context, record pager.Record) error {
		// The first window comes within an interval or two of the rules' loading.
		const firstWindow = 3 * pager.Interval
		at := time.Now().Add(-rand.N(max(1, measured-firstWindow)))
		began := time.Now()
		result, err := r.auditRecord(ctx, record, at.UnixMilli())
		if errors.Is(err, errNotRecorded) && r.warmup+r.duration < firstWindow {
			return nil
		}
		r.audits.add(event{at: began.UnixNano(), took: time.Since(began), outcome: result},
			fmt.Sprintf("audit of %s: %s, of %s: %v", record.Panel.Tenant.ID, record.Selector, record.Panel.Query(), err))
		return nil
	})
}

var errNotRecorded = errors.New("it has written nothing in five minutes")

// auditRecord checks the last window that a rule had recorded by some time.
func (r *run) auditRecord(ctx context.Context, record pager.Record, at int64) (outcome, error) {
	t := record.Panel.Tenant
	steps := panel.Range{Start: at, End: at, Step: 1000}
	answer, _, err := r.system.query(ctx, t, "max(timestamp("+record.Selector+"))", steps, time.Minute)
	if result, err := judge(answer, err, func() error { return nil }); err != nil {
		return result, err
	}
	seconds, ok := answer.Last()
	if !ok {
		return failed, errNotRecorded
	}
	steps.Start = int64(math.Round(seconds * 1000))
	steps.End = steps.Start
	answer, _, err = r.system.query(ctx, t, record.Query, steps, time.Minute)
	return judge(answer, err, func() error { return record.Panel.Check(answer, steps, r.expectation(t)) })
}
