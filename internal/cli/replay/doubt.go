package replay

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rules"
)

// An alert is replayed on what is stored. That gives what would have fired only if the rules of the files that feed it
// would have stored the same.

// maxPhases bounds the sets of windows that are compared in one part. Each group that has recorded a metric has its own.
const maxPhases = 4

// Doubt says why the replay of the groups' alerts may be wrong. It is empty if there is no such reason.
func (r *Replay) Doubt(ctx context.Context, groups []Group) (string, error) {
	unchecked := membersOf(groups)
	// readers has the first window that counts of each rule on which the alerts depend.
	readers := map[*Member]int64{}
	for _, m := range unchecked {
		if !m.Rule.Recording {
			m.reads = slices.Concat(m.reads, slices.DeleteFunc(m.Rule.TemplateReads(), func(read rules.Read) bool { return !asksForName(read) }))
			readers[&m] = r.From - (m.Rule.For + m.Rule.KeepFiringFor).Milliseconds()
		}
	}
	for {
		i := slices.IndexFunc(unchecked, func(m Member) bool { return readFrom(readers, m.Rule) != math.MaxInt64 })
		if i < 0 {
			return "", nil
		}
		m := unchecked[i]
		from := readFrom(readers, m.Rule)
		if doubt, err := r.doubtOf(ctx, m, from); doubt != "" || err != nil {
			return doubt, err
		}
		readers[&m], unchecked = from, slices.Delete(unchecked, i, i+1)
	}
}

// readFrom returns the earliest time of a rule's output that some readers need, or math.MaxInt64.
func readFrom(readers map[*Member]int64, writer *rules.Rule) int64 {
	from := int64(math.MaxInt64)
	for reader, first := range readers {
		for _, read := range reader.reads {
			if (writer.Recording || asksForName(read)) && writer.MayBeSeenBy(read) {
				from = min(from, read.From(first))
			}
		}
	}
	return from
}

// doubtOf compares what a rule gives with what is stored. Before the range only wrong points count, and not missing
// ones, since every recorded series begins at some time.
func (r *Replay) doubtOf(ctx context.Context, m Member, from int64) (string, error) {
	windows := r.recordedGrid(m.Group)
	if !m.Rule.Recording {
		if last, err := r.lastWithOtherAlerts(ctx, m, windows); last == 0 || err != nil {
			return "", err
		}
		return fmt.Sprintf("some alerts read the ALERTS of %q, which are not stored as this replay gives them; put its expression in their place", m.Rule.Name), nil
	}
	missing := 0
	_, err := r.findMissing(ctx, m, windows, func(values, _ []model.Series) error {
		missing += len(values)
		return nil
	})
	if err != nil {
		return "", err
	}
	windows.first = r.grid(m.Group, min(from, r.From)).first
	switch differs, err := r.storedDiffers(ctx, m, windows); {
	case err != nil:
		return "", err
	case differs:
		return fmt.Sprintf("some alerts read %q, whose stored points are not what its rule gives now; "+
			"give the rule a new name, fill that in with --record, and replay again", m.Rule.Name), nil
	case missing > 0:
		return fmt.Sprintf("some alerts read %q, which is not recorded for all of this range; fill it in with --record, and replay again", m.Rule.Name), nil
	}
	return "", nil
}

// storedDiffers evaluates a recording rule at the times of its stored points, which need not be the replay's windows.
func (r *Replay) storedDiffers(ctx context.Context, rec Member, whole grid) (differs bool, _ error) {
	// These queries reach further back than the alerts', so their warnings are not the replay's.
	defer func(warnings []string) { r.Warnings = warnings }(r.Warnings)
	selector := rec.Rule.Selector()
	compare := func(part grid, given results) error {
		stored, err := r.stored(ctx, fmt.Sprintf("%s and timestamp(%[1]s) == time()", selector), part)
		for at, points := range stored {
			if err == nil && !differs && !r.gives(rec, at, given[at], points) {
				var excused bool
				excused, err = r.followsSeam(ctx, selector, grid{at, at, part.step}, points)
				differs = !excused
			}
		}
		return err
	}
	err := inParts(whole, rec.Rule, func(part grid) error {
		stamps, err := r.stored(ctx, fmt.Sprintf("max(timestamp(%s))", selector), part)
		lags := map[int64]bool{}
		for at := part.first; at <= part.last && len(lags) < maxPhases; at += part.step {
			for _, s := range stamps[at] {
				lags[(at-int64(math.Round(s.F*1000)))%part.step] = true
			}
		}
		for lag := range lags {
			if err == nil && !differs {
				_, err = r.inUnexpiredParts(ctx, rec, grid{part.first - lag, part.last - lag, part.step}, compare)
			}
		}
		return err
	})
	return differs, err
}

// followsSeam reports whether the points of one window are deltas that do not come an interval after those before them.
// The rule was then moved or given a new interval, and has rightly added up another span than its interval.
func (r *Replay) followsSeam(ctx context.Context, selector string, window grid, points promql.Vector) (bool, error) {
	if !slices.ContainsFunc(points, func(s promql.Sample) bool { return s.Metric.Has(model.TemporalityLabel) }) {
		return false, nil
	}
	stamps, err := r.stored(ctx, fmt.Sprintf("max(timestamp(%s offset 1ms))", selector), window)
	isOff := func(previous promql.Sample) bool {
		return window.first-int64(math.Round(previous.F*1000)) != window.step
	}
	return slices.ContainsFunc(stamps[window.first], isOff), err
}

// gives reports whether a recording rule's result accounts for the points that are stored at its time.
func (r *Replay) gives(rec Member, at int64, result, stored promql.Vector) bool {
	// Sums differ in their last digits with the order of their terms.
	const tolerance = 1e-9
	batch, err := rec.Group.NewTrial(rec.Rule).Record(at, result)
	given := map[place]model.Series{}
	for _, s := range batch {
		given[r.placeOf(s.Labels.Prometheus(), at)] = s
	}
	return err == nil && !slices.ContainsFunc(stored, func(point promql.Sample) bool {
		s, ok := given[r.placeOf(point.Metric, at)]
		if !ok || len(s.Points) == 0 {
			return !ok && !r.Namesakes[rec.Rule.Name]
		}
		v := s.Points[0].V
		return math.IsNaN(v) != math.IsNaN(point.F) || math.Abs(v-point.F) > tolerance*max(min(math.Abs(v), math.Abs(point.F)), 1e-3)
	})
}

// lastWithOtherAlerts returns the last of some windows in which the stored ALERTS of a rule are not those that it gives, or 0.
func (r *Replay) lastWithOtherAlerts(ctx context.Context, m Member, windows grid) (last int64, _ error) {
	var stored results
	err := r.try(ctx, m.Group, m.Rule, func(w tried) (err error) {
		if w.at == w.part.first {
			stored, err = r.stored(ctx, fmt.Sprintf("ALERTS{alertname=%q}", m.Rule.Name), w.part)
		}
		given, found := map[place]bool{}, map[place]bool{}
		for _, ls := range w.trial.AlertSeries() {
			given[r.placeOf(ls.Prometheus(), w.at)] = true
		}
		for _, s := range stored[w.at] {
			if p := r.placeOf(s.Metric, w.at); given[p] || !r.Namesakes[m.Rule.Name] {
				found[p] = true
			}
		}
		if windows.first <= w.at && w.at <= windows.last && !maps.Equal(given, found) {
			last = w.at
		}
		return err
	})
	return last, err
}
