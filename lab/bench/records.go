package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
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

// A rule must have finished a window within so long before any time.
const recordedWithin = 5 * time.Minute

var errNotRecorded = errors.New("it has finished no window in five minutes")

// evaluatedThrough returns the newest window that a record's group has finished. Of a later one, an early evaluation may have
// written only the series that were complete.
func (r *run) evaluatedThrough(ctx context.Context, record pager.Record) (int64, error) {
	body, err := r.system.operate(ctx, http.MethodGet, "/api/v1/rules?rule_group[]="+url.QueryEscape(record.Group), record.Panel.Tenant.ID, "")
	if err != nil {
		return 0, err
	}
	var listing struct {
		Data struct {
			Groups []struct {
				Tidemark struct {
					Through float64 `json:"evaluated_through"`
				}
			}
		}
	}
	if err := json.Unmarshal(body, &listing); err != nil {
		return 0, err
	}
	if len(listing.Data.Groups) != 1 || listing.Data.Groups[0].Tidemark.Through <= 0 {
		return 0, errNotRecorded
	}
	return int64(math.Round(listing.Data.Groups[0].Tidemark.Through * 1000)), nil
}

// auditRecord checks the last window that a rule had finished by some time.
func (r *run) auditRecord(ctx context.Context, record pager.Record, at int64) (outcome, error) {
	t, oldest := record.Panel.Tenant, at-recordedWithin.Milliseconds()
	if r.system.tidemark {
		finished, err := r.evaluatedThrough(ctx, record)
		if err != nil {
			return failed, err
		}
		at = min(at, finished)
	}
	steps := panel.Range{Start: at, End: at, Step: 1000}
	answer, _, err := r.system.query(ctx, t, "max(timestamp("+record.Selector+"))", steps, time.Minute)
	if result, err := judge(answer, err, func() error { return nil }); err != nil {
		return result, err
	}
	seconds, ok := answer.Last()
	if steps.Start = int64(math.Round(seconds * 1000)); !ok || steps.Start <= oldest {
		return failed, errNotRecorded
	}
	steps.End = steps.Start
	answer, _, err = r.system.query(ctx, t, record.Query, steps, time.Minute)
	return judge(answer, err, func() error { return record.Panel.Check(answer, steps, r.expectation(t)) })
}
