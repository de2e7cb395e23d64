package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/timeseries"
	"github.com/harborlight/tidemark/internal/rules"
)

const requestBytes = 1 << 20

var errEnded = errors.New("a rule has ended their series in those very windows; delete the series for that time, and replay again")

// A Filling is what has become of one metric's points.
type Filling struct {
	client.Receipt
	// Unfilled, if set, says which windows were left without points, and why.
	Unfilled error
}

// Record fills in the series of the groups' recording rules, which must be given InOrder, and tells begin of each.
// It writes nothing before From.
//
// A series may pass from one rule to another of its name, and a value cannot take the place of a stored stale marker.
// So the markers wait until all values are written, or until a rule reads them.
func (r *Replay) Record(ctx context.Context, groups []Group, ordered []Member, begin func(i int)) (map[string]Filling, error) {
	starts := r.startsOf(ordered)
	holes, err := r.holesInAlerts(ctx, groups, ordered, starts)
	if err != nil {
		return nil, err
	}
	receipts := map[string]Filling{}
	markers := map[*rules.Rule][]model.Series{}
	writeMarkers := func(isDue func(*rules.Rule) bool) error {
		for rule, waiting := range markers {
			if !isDue(rule) {
				continue
			}
			// Whatever keeps a marker out has kept out the values of its series, and those are counted.
			if _, err := r.write(ctx, waiting); err != nil {
				return fmt.Errorf("rule %s: %w", rule.Name, err)
			}
			delete(markers, rule)
		}
		return nil
	}
	for i, rec := range ordered {
		begin(i)
		if err := writeMarkers(rec.mayRead); err != nil {
			return nil, err
		}
		total := receipts[rec.Rule.Name]
		whole := r.recordedGrid(rec.Group)
		if err := r.announce(ctx, rec, whole); err != nil {
			return nil, err
		}
		sound, cause := holes.after(rec, whole)
		first, err := r.findMissing(ctx, rec, sound, func(values, ends []model.Series) error {
			if err := checkOrder(ordered[:i+1], values); err != nil {
				return err
			}
			markers[rec.Rule] = append(markers[rec.Rule], ends...)
			receipt, err := r.write(ctx, values)
			total.Add(receipt)
			return err
		})
		if err != nil {
			return nil, err
		}
		if first > sound.first {
			cause = errExpired
		}
		last, err := r.lastUnrecorded(ctx, rec.Rule, rec.Rule.Selector(), grid{whole.first, min(whole.last, first-1), whole.step})
		if err == nil && last == 0 {
			cause = nil
			last, err = r.lastLacking(ctx, rec, holes, grid{starts[i], whole.first - whole.step, whole.step})
		}
		switch {
		case err != nil:
			return nil, err
		case cause != nil:
			total.Unfilled = fmt.Errorf("its windows up to %s are not filled in: %w", date(last), cause)
			holes[rec.Rule] = hole{end: rec.Group.SeenUntil(last), cause: fmt.Errorf("they read %s, which is left out too", rec.Rule.Name)}
		case last != 0:
			cause = fmt.Errorf("they read %s from before --from, where it is not recorded; if you need them, give an earlier --from", rec.Rule.Name)
			holes[rec.Rule] = hole{end: rec.Group.SeenUntil(last), cause: cause, isBeginning: true}
		}
		receipts[rec.Rule.Name] = total
	}
	return receipts, writeMarkers(func(*rules.Rule) bool { return true })
}

// startsOf returns the first window of each rule on which a point that is filled in may rest.
func (r *Replay) startsOf(ordered []Member) []int64 {
	starts := make([]int64, len(ordered))
	for i, writer := range slices.Backward(ordered) {
		starts[i] = r.firstRead(writer, ordered[i+1:], starts[i+1:])
	}
	return starts
}

// firstRead returns the first window of a rule that is replayed, or that some readers see from their starts on.
func (r *Replay) firstRead(writer Member, readers []Member, starts []int64) int64 {
	from := r.From
	for i, reader := range readers {
		for _, read := range reader.reads {
			if writer.Rule.MayBeSeenBy(read) {
				from = min(from, read.RangesFrom(starts[i])-writer.Group.Interval.Milliseconds()+1)
			}
		}
	}
	return r.grid(writer.Group, from).first
}

// recordedGrid returns the windows that a replay may fill in.
func (r *Replay) recordedGrid(g Group) grid {
	whole := r.grid(g, r.From)
	if g.Live != 0 {
		whole.last = min(whole.last, g.Live) // The live rule will write the later windows itself.
	}
	return whole
}

// findMissing yields the values and the stale markers that a rule's series lack, a part at a time. It begins with the first
// window that reads nothing expired, and returns that.
func (r *Replay) findMissing(ctx context.Context, rec Member, whole grid, yield func(values, markers []model.Series) error) (int64, error) {
	trial := rec.Group.NewTrial(rec.Rule)
	isFirst := true
	return r.inUnexpiredParts(ctx, rec, whole, func(part grid, results results) error {
		present, err := r.present(ctx, rec.Rule, part)
		var open []model.Labels
		if err == nil && isFirst {
			open, err = r.leftOpen(ctx, rec, part.first)
		}
		if err != nil {
			return err
		}
		isFirst = false
		values, markers := []model.Series(nil), endsOf(rec, open, part.first, results[part.first])
		for at := part.first; at <= part.last; at += part.step {
			batch, err := trial.Record(at, results[at])
			if err != nil {
				return err
			}
			for _, s := range batch {
				switch {
				case present[r.placeOf(s.Labels.Prometheus(), at)]:
				case len(s.Points) > 0 && value.IsStaleNaN(s.Points[0].V):
					markers = append(markers, s)
				default:
					values = append(values, s)
				}
			}
		}
		if values, err = r.joinSeams(ctx, rec, part, results, values); err != nil {
			return err
		}
		return yield(values, markers)
	})
}

// A place is one window of one of a metric's series.
type place struct {
	labels string
	at     int64
}

// present finds the windows in whose interval a rule's series have a point already.
func (r *Replay) present(ctx context.Context, rule *rules.Rule, part grid) (map[place]bool, error) {
	counts, err := r.stored(ctx, fmt.Sprintf("count_over_time(%s[%dms])", rule.Selector(), part.step), part)
	present := map[place]bool{}
	for at, vector := range counts {
		for _, s := range vector {
			present[r.placeOf(s.Metric, at)] = true
		}
	}
	return present, err
}

// placeOf takes a series that has the tenant's external labels for the same as one that lacks them. Prometheus adds them to
// what it has recorded as it sends that, so filling in those windows again would double each sum.
func (r *Replay) placeOf(series labels.Labels, at int64) place {
	b := labels.NewBuilder(series).Del(model.MetricName, "__type__", "__unit__") // A function drops all three.
	for name, value := range r.ExternalLabels {
		if series.Get(name) == value {
			b.Del(name)
		}
	}
	return place{string(model.FromPrometheus(b.Labels())), at}
}

// write sends series of one point each as backfill.
func (r *Replay) write(ctx context.Context, all []model.Series) (total client.Receipt, _ error) {
	slices.SortStableFunc(all, func(a, b model.Series) int { return slices.Compare(a.Labels, b.Labels) })
	var list timeseries.List
	begins := func(i int) bool { return i == 0 || !slices.Equal(all[i-1].Labels, all[i].Labels) }
	for i, s := range all {
		if len(s.Histograms) > 0 {
			return total, errors.New("it records native histograms, which a replay cannot write; leave it out of the file")
		}
		if begins(i) {
			list.Begin(s.Labels)
		}
		list.AddFloat(s.Points[0].T, s.Points[0].V)
		if i+1 < len(all) && (!begins(i+1) || list.Size() < requestBytes) {
			continue
		}
		points := list.Points()
		request := snappy.Encode(nil, list.Take())
		err := client.Retry(ctx, patience, nil, func() error {
			receipt, err := r.Cluster.Backfill(ctx, request, points, client.RuleOutputHeader, "true")
			total.Add(receipt)
			return err
		})
		if err != nil {
			return total, err
		}
	}
	// A stale marker is the one stored point that present cannot see.
	if total.Reason != nil && strings.HasPrefix(total.Reason.Error(), limits.ConflictingValues) {
		total.Reason = errEnded
	}
	return total, nil
}
