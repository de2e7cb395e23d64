package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"

	common "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/util/almost"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// windowsPerMend is how many windows of a metric are compared and replaced at a time.
	windowsPerMend = 256
	// roundingError is the share by which two evaluations may differ, since they add up in any order.
	roundingError = 1e-9
)

var (
	errHistograms   = errors.New("it has native histograms")
	errNotOnlyRules = errors.New("it also has points that its rules do not give, which may be a sender's")
	errEdited       = errors.New("its rules have just been changed; restore again")
)

// points are the values of one metric.
type points map[place]float64

// Mend makes a metric's provisional records what a backup has, and elsewhere what its rules give now, as far as proof.go
// allows. It deletes a span only if that differs, and with the replacement at hand. Any other difference is an error.
func (m *Mending) Mend(ctx context.Context, metric string, backedUp []model.Series) (replaced bool, _ error) {
	p := m.spans[metric]
	end, err := m.awaitDue(ctx, p)
	if err != nil {
		return false, err
	}
	if slices.ContainsFunc(p.rules, func(rec Member) bool { return m.provisionalFrom(rec) > p.from }) {
		return false, errEdited
	}
	var failure error
	for s := range m.stretches(ctx, metric, end) {
		s.follows = replaced
		changed, err := s.mend(ctx, backedUp)
		if errors.Is(err, errHistograms) {
			break // The API does not give those as they are stored, so nothing shows that they are wrong.
		}
		replaced, failure = replaced || changed, cmp.Or(failure, err)
	}
	return replaced, cmp.Or(failure, ctx.Err())
}

// stretches cuts up a metric's span as far as some time.
func (m *Mending) stretches(ctx context.Context, metric string, end int64) iter.Seq[*stretch] {
	p, shortest := m.spans[metric], int64(math.MaxInt64)
	for i, rec := range p.rules {
		p.rules[i].Group.Live, shortest = int64(m.progressOf(rec).Last), min(shortest, rec.Group.Interval.Milliseconds())
	}
	return func(yield func(*stretch) bool) {
		for from := p.from; from <= end && ctx.Err() == nil; from += windowsPerMend * shortest {
			if !yield(&stretch{Mending: m, metric: metric, p: p, from: from, to: min(end, from+windowsPerMend*shortest-1)}) {
				return
			}
		}
	}
}

// A stretch is the part of a metric's span that is mended at once.
type stretch struct {
	*Mending
	metric   string
	p        *provisional
	from, to int64
	// follows says that an earlier stretch was replaced, and so may have series that end in this one.
	follows bool
	// stored also has each rule's window before the stretch.
	stored, wanted points
	// backup has the part of what is wanted that a backup has.
	backup points
	// ruled has the series that the rules give in the stretch, or in the window before.
	ruled map[string]bool
}

// read finds what is stored, and takes what the rules give now for what is wanted.
func (s *stretch) read(ctx context.Context) error {
	s.stored, s.wanted, s.ruled = points{}, points{}, map[string]bool{}
	if err := s.readStored(ctx); err != nil {
		return err
	}
	for _, rec := range s.p.rules {
		if err := s.evaluate(ctx, rec); err != nil {
			return err
		}
	}
	return nil
}

func (s *stretch) mend(ctx context.Context, backedUp []model.Series) (replaced bool, _ error) {
	if err := s.read(ctx); err != nil {
		return false, err
	}
	s.backup = points{}
	for _, series := range backedUp {
		for _, point := range series.Points {
			if s.from <= point.T && point.T <= s.to && s.isWindow(point.T) && !value.IsStaleNaN(point.V) {
				s.backup[place{string(series.Labels), point.T}] = point.V
			}
		}
	}
	if s.p.distrust == nil && len(s.differing()) > 0 {
		s.p.distrust = s.checkInputs(ctx)
	}
	doubt := s.wantOnlyProven()
	replaced, err := s.store(ctx)
	return replaced, cmp.Or(err, doubt)
}

// store makes the stretch what is wanted.
func (s *stretch) store(ctx context.Context) (replaced bool, _ error) {
	first, last := s.difference()
	if first > last {
		if !s.follows {
			return false, nil
		}
		_, err := s.replay.write(ctx, s.markers().within(s.from, s.to))
		return false, err
	}
	// No rule may find the metric absent because its newest point is being replaced.
	if err := s.await(ctx, s.p, func(Group) int64 { return last }); err != nil {
		return false, err
	}
	// A sender may have made up its backlog meanwhile, and one that has any point near may be about to.
	if err := s.readStored(ctx); err != nil {
		return false, err
	}
	for p := range s.stored {
		_, isBackedUp := s.backup[p]
		if !s.isWindow(p.at) || (first <= p.at && p.at <= last && !isBackedUp && !s.isOfRules(p.labels)) {
			return false, errNotOnlyRules
		}
	}
	return true, s.replace(ctx, first, last)
}

func (s *stretch) windowsOf(g Group) grid {
	windows := s.replay.grid(g, s.from)
	windows.last = s.to
	return windows
}

func (s *stretch) isWindow(t int64) bool {
	return slices.ContainsFunc(s.p.rules, func(rec Member) bool { return (t-rec.Group.Live)%rec.Group.Interval.Milliseconds() == 0 })
}

func (s *stretch) selector() string { return fmt.Sprintf("{%s=%q}", model.MetricName, s.metric) }

func (s *stretch) readStored(ctx context.Context) error {
	var step int64
	for _, rec := range s.p.rules {
		step = max(step, rec.Group.Interval.Milliseconds())
	}
	whole := grid{first: s.to - ((s.to-s.from)/step+1)*step, last: s.to, step: step}
	return inParts(whole, s.p.rules[0].Rule, func(part grid) error {
		raw := fmt.Sprintf("%s[%dms]", s.selector(), part.last-part.first+step)
		found, err := s.replay.stored(ctx, raw, grid{first: part.last, last: part.last})
		for at, vector := range found {
			for _, sample := range vector {
				if sample.H != nil {
					return errHistograms
				}
				s.stored[place{string(model.FromPrometheus(sample.Metric)), at}] = sample.F
			}
		}
		return err
	})
}

// evaluate adds a rule's results to what is wanted. A window in which the rule fails keeps what it has.
func (s *stretch) evaluate(ctx context.Context, rec Member) error {
	trial := rec.Group.NewTrial(rec.Rule)
	failed := map[int64]bool{}
	whole := s.windowsOf(rec.Group)
	whole.first -= whole.step // A trial records a series that is new to it even in a pause.
	err := inParts(whole, rec.Rule, func(part grid) error {
		results, err := s.replay.evaluateRecorded(ctx, rec, part)
		if err != nil && (part.first < part.last || !errors.Is(err, errNotCarriedOut)) {
			return err
		}
		for at := part.first; at <= part.last; at += part.step {
			batch, fault := trial.Record(at, results[at])
			for _, series := range batch {
				s.ruled[string(series.Labels)] = true
			}
			if failed[at] = err != nil || fault != nil; failed[at] || at < s.from {
				continue
			}
			for _, series := range batch {
				if len(series.Histograms) > 0 {
					return errHistograms
				}
				if v := series.Points[0].V; !value.IsStaleNaN(v) {
					s.wanted[place{string(series.Labels), at}] = v
				}
			}
		}
		return nil
	})
	for p, v := range s.stored {
		if failed[p.at] || p.at < s.from {
			s.wanted[p] = v
		}
	}
	return err
}

// difference returns the first and the last window in which what is stored is not what is wanted. Between the two, all
// is written again. Elsewhere a value that differs from a rule's only by rounding stays.
func (s *stretch) difference() (first, last int64) {
	first, last = math.MaxInt64, math.MinInt64
	for p := range s.differing() {
		first, last = min(first, p.at), max(last, p.at)
	}
	return first, last
}

func (s *stretch) differing() map[place]bool {
	places := map[place]bool{}
	for _, pair := range [][2]points{{s.stored, s.wanted}, {s.wanted, s.stored}} {
		for p, v := range pair[0] {
			other, ok := pair[1][p]
			isAlike := ok && almost.Equal(v, other, roundingError)
			if _, isBackedUp := s.backup[p]; isBackedUp {
				isAlike = ok && cmp.Compare(v, other) == 0
			}
			if s.isWindow(p.at) && !isAlike {
				places[p] = true
			}
		}
	}
	return places
}

// markers returns the stale markers that end the wanted series of the rules.
func (s *stretch) markers() points {
	markers := points{}
	for p := range s.wanted {
		for _, rec := range s.p.rules {
			step := rec.Group.Interval.Milliseconds()
			next := place{p.labels, p.at + step}
			if _, goesOn := s.wanted[next]; !goesOn && s.isOfRules(p.labels) && (p.at-rec.Group.Live)%step == 0 {
				markers[next] = math.Float64frombits(value.StaleNaN)
			}
		}
	}
	return markers
}

// replace deletes some windows and writes them again. An interrupt does not part the two, and neither does a deletion
// that fails, since some partitions may have carried it out.
func (s *stretch) replace(ctx context.Context, first, last int64) error {
	span := url.Values{"match[]": {s.selector()}, "start": {common.Time(first).String()}, "end": {common.Time(last).String()}}
	all := append(s.wanted.within(first, last), s.markers().within(s.from, s.to)...)
	slices.SortStableFunc(all, func(a, b model.Series) int { return cmp.Compare(a.Points[0].T, b.Points[0].T) })
	var receipt client.Receipt
	err := client.Retry(ctx, patience, nil, func() (err error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*patience)
		defer cancel()
		_, deleting := s.replay.Cluster.Send(ctx, http.MethodPost, "/api/v1/admin/tsdb/delete_series?"+span.Encode(), nil, client.Verbatim()...)
		if deleting == nil {
			s.deletionSteps += tenant.StepsPerDeletion
		}
		receipt, err = s.replay.write(ctx, all)
		return cmp.Or(err, deleting)
	})
	return cmp.Or(err, receipt.Shortfall())
}

// within returns a series of one point for each of the points in a span, in the order of time.
func (all points) within(first, last int64) (series []model.Series) {
	for _, p := range slices.SortedFunc(maps.Keys(all), func(a, b place) int { return cmp.Compare(a.at, b.at) }) {
		if first <= p.at && p.at <= last {
			series = append(series, model.Series{Labels: model.Labels(p.labels), Points: []model.Point{{T: p.at, V: all[p]}}})
		}
	}
	return series
}
