package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// After a recovery the rules go on at once, since pages must not wait for an operator. So they evaluate the lost time
// without its points, and those first values would stay. A restore into that cluster therefore compares the rules' output
// with the backup's. From where the two part, it deletes that output, puts the backup's in its place, and has the later
// windows that read restored points recorded again. Rules can write their output again, and senders cannot. So it
// leaves alone any metric that has a point in that time which is in no rule's window.

// A Recorder knows the rules of the cluster that is restored into.
type Recorder interface {
	// Outputs returns the metrics that a tenant's rules write.
	Outputs(ctx context.Context, tenant string) (map[string]Output, error)
	// Record fills in the windows that some of those lack, each from the first to the second of two times.
	Record(ctx context.Context, tenant string, spans map[string][2]int64) error
}

// An Output is a metric that rules write.
type Output struct {
	Groups []Windows
	// Reach is how long after a sender's point its windows may still depend on that. It is 0 if Record cannot fill it in.
	Reach time.Duration
}

// Windows are those of one group: the latest that it has evaluated, and the time between them.
type Windows struct{ Latest, Step int64 }

func (o Output) isWindow(t int64) bool {
	return slices.ContainsFunc(o.Groups, func(w Windows) bool { return (t-w.Latest)%w.Step == 0 })
}

// settled is the time up to which no rule is about to read the metric's points as the present ones.
func (o Output) settled() int64 {
	settled := int64(math.MaxInt64)
	for _, w := range o.Groups {
		settled = min(settled, w.Latest-w.Step-1)
	}
	return settled
}

// records is what a restore knows of the output of one tenant's rules.
type records struct {
	// backup and here have the same metrics.
	backup, here map[string]*digest

	mu sync.Mutex
	// lastSent has the time of each metric's latest point that is in no window.
	lastSent map[string]int64
	// refused counts the points that the cluster did not take at first.
	refused client.Receipt

	// from is where the cluster parts from the backup, and replaced has the metrics that get the backup's from there.
	from     int64
	replaced map[string]bool
	// replacements is nil until the backup is read for those.
	replacements *spool
}

// watchRecords must precede the loading of points.
func (r *restore) watchRecords(ctx context.Context, t *tenant.Tenant) error {
	isAfterRecovery := r.mayHaveLostDocuments() || (r.isOfBucket() && r.here.recoveredAt != 0)
	if r.how.Recorder == nil || !r.lineages[t.ID].isSame || !isAfterRecovery || len(r.here.RuleGroups[t.ID]) == 0 {
		return nil
	}
	outputs, err := r.outputsOf(ctx, t.ID)
	if err != nil {
		// The points matter more, and their loading tells whether the cluster has stopped answering.
		r.leaveOut("the check of what the rules of tenant %s have recorded since the recovery: %v", t.ID, err)
		return nil
	}
	rec := &records{backup: map[string]*digest{}, here: map[string]*digest{}, lastSent: map[string]int64{}}
	for metric := range outputs {
		rec.backup[metric], rec.here[metric] = newDigest(), newDigest()
	}
	r.note(func() { r.records[t.ID] = rec })
	return nil
}

func (r *restore) isOfBucket() bool { return r.Archives == nil }

func (r *restore) outputsOf(ctx context.Context, id string) (outputs map[string]Output, _ error) {
	err := persist(ctx, "reading the rules of tenant "+id, func() (err error) {
		outputs, err = r.how.Recorder.Outputs(ctx, id)
		return err
	})
	return outputs, err
}

func (rec *records) has(ls model.Labels) bool { return rec != nil && rec.backup[metricOf(ls)] != nil }

func (rec *records) addTo(digests map[string]*digest, ls model.Labels, samples *shard.Samples, began time.Time) {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	digests[metricOf(ls)].add(ls, samples, began)
}

// mendRecords follows the loading of all points and rule groups.
func (r *restore) mendRecords(ctx context.Context, partitions int) error {
	if len(r.records) == 0 {
		return nil
	}
	defer func() {
		for id, rec := range r.records {
			rec.replacements.close()
			if err := rec.refused.Shortfall(); err != nil {
				r.leaveOut("some of what the rules of tenant %s had recorded: %v", id, err)
			}
		}
	}()
	if err := r.surveyRecords(ctx); err != nil {
		return err
	}
	var wrong []*tenant.Tenant
	for _, t := range r.tenants {
		if rec := r.records[t.ID]; rec != nil && r.chooseReplaced(t.ID, rec) {
			var err error
			if rec.replacements, err = newSpool(); err != nil {
				return err
			}
			wrong = append(wrong, t)
		}
	}
	// The replacements are at hand before anything is deleted, so that the series lack them only for moments.
	if err := r.replayAll(ctx, partitions, wrong, func(int) {}); err != nil {
		return err
	}
	if len(wrong) > 0 && r.isDamaged.Load() {
		return errors.New("some of the backup cannot be read, so nothing is deleted for its sake")
	}
	return r.eachTenant(ctx, func(ctx context.Context, t *tenant.Tenant) error {
		if !slices.Contains(wrong, t) {
			return nil
		}
		rec := r.records[t.ID]
		return r.goOn(r.replaceRecords(ctx, t.ID, rec), "some of what the rules of tenant %s should have recorded since %s, "+
			"which tidemark rules replay --record can fill in", t.ID, formatMillis(rec.from))
	})
}

func (r *restore) surveyRecords(ctx context.Context) error {
	outputs := map[string]map[string]Output{}
	for id := range r.records {
		var err error
		if outputs[id], err = r.outputsOf(ctx, id); err != nil {
			return err
		}
	}
	return r.eachPartitionHere(ctx, slices.Collect(maps.Keys(r.records)), func(id string, each eachSeries) error {
		rec := r.records[id]
		return each(func(ls model.Labels, samples *shard.Samples) error {
			if !rec.has(ls) {
				return nil
			}
			rec.addTo(rec.here, ls, samples, r.Began)
			metric := metricOf(ls)
			rec.mu.Lock()
			defer rec.mu.Unlock()
			for t := range values(samples) {
				if !outputs[id][metric].isWindow(t) {
					rec.lastSent[metric] = max(rec.lastSent[metric], t)
				}
			}
			return nil
		})
	})
}

// chooseReplaced reports whether there is anything to replace.
func (r *restore) chooseReplaced(id string, rec *records) bool {
	partsAt := map[string]int64{}
	rec.from, rec.replaced = math.MaxInt64, map[string]bool{}
	for metric, d := range rec.backup {
		partsAt[metric] = d.firstRefused(rec.here[metric], r.reaches[id].oldestNow())
		rec.from = min(rec.from, partsAt[metric])
	}
	for metric, here := range rec.here {
		if rec.lastSent[metric] < rec.from && rec.from <= max(here.last, rec.backup[metric].last) {
			rec.replaced[metric] = true
		} else if partsAt[metric] != math.MaxInt64 {
			r.leaveOut("the points of %q of tenant %s from %s for which the cluster has other values; since a sender may write that metric too, "+
				"delete that time yourself and restore again", metric, id, formatMillis(partsAt[metric]))
		}
	}
	return len(rec.replaced) > 0
}

func (r *restore) replaceRecords(ctx context.Context, id string, rec *records) error {
	outputs, err := r.awaitNewWindows(ctx, id)
	if err != nil {
		return err
	}
	var backedUp int64
	for _, d := range rec.backup {
		backedUp = max(backedUp, d.last)
	}
	// A tenant may have few deletions under way, so the metrics share theirs as far as they can.
	settled, selectors, missing := settledOf(outputs, backedUp), map[int64][]string{}, map[string][2]int64{}
	for metric := range rec.replaced {
		until := backedUp
		if o := outputs[metric]; o.Reach > 0 && !rec.here[metric].hasHistograms {
			until = max(backedUp, min(max(backedUp, r.Began.UnixMilli())+o.Reach.Milliseconds(), settled[metric]))
			missing[metric] = [2]int64{max(rec.from, min(rec.here[metric].first, rec.backup[metric].first)), until}
		}
		selectors[until] = append(selectors[until], fmt.Sprintf("{%s=%q}", model.MetricName, metric))
	}
	for until, some := range selectors {
		err = cmp.Or(err, r.deleteHere(ctx, id, some, rec.from, until))
	}
	s := r.newSender(id, math.MinInt64)
	if err := cmp.Or(rec.replacements.each(func(request []byte, points int64) error { return s.post(ctx, request, points) }), err); err != nil {
		return err
	}
	r.note(func() { r.done.Points += max(0, rec.refused.LeftOut-s.receipt.LeftOut) })
	rec.refused = s.receipt
	return r.how.Recorder.Record(ctx, id, missing)
}

// settledOf returns Output.settled of each metric, rounded down to the earliest of those within a minute of it.
func settledOf(outputs map[string]Output, atLeast int64) map[string]int64 {
	rounded, current := map[string]int64{}, int64(0)
	bySettled := func(a, b string) int { return cmp.Compare(outputs[a].settled(), outputs[b].settled()) }
	for _, metric := range slices.SortedFunc(maps.Keys(outputs), bySettled) {
		if settled := max(outputs[metric].settled(), atLeast); settled > current+time.Minute.Milliseconds() {
			current = settled
		}
		rounded[metric] = current
	}
	return rounded
}

// awaitNewWindows gives a tenant's groups the time for two windows with all points there, and then returns their outputs.
// Those two stay while the earlier ones are replaced, so that no alert finds a recorded series absent.
func (r *restore) awaitNewWindows(ctx context.Context, id string) (map[string]Output, error) {
	outputs, err := r.outputsOf(ctx, id)
	if err != nil {
		return nil, err
	}
	var step time.Duration
	for _, o := range outputs {
		for _, w := range o.Groups {
			if r.Began.Add(o.Reach).UnixMilli() > o.settled() {
				step = max(step, time.Duration(w.Step)*time.Millisecond)
			}
		}
	}
	clock.Sleep(ctx, 3*min(step, time.Minute))
	return r.outputsOf(ctx, id)
}
