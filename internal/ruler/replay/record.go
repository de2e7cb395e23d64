package replay

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/timeseries"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/ruler/rules"
)

const requestBytes = 1 << 20

var errEnded = errors.New("a rule has ended their series in those very windows; delete the series for that time, and replay again")

// A Recording is a recording rule and its group.
type Recording struct {
	Group Group
	Rule  *rules.Rule
}

// InOrder returns the recording rules of some groups, each after all those whose output it reads.
func InOrder(groups []Group) (ordered []Recording, _ error) {
	var waiting []Recording
	selectors := map[*rules.Rule][][]*labels.Matcher{}
	for _, g := range groups {
		for _, rule := range g.Rules {
			if rule.Recording {
				waiting, selectors[rule] = append(waiting, Recording{g, rule}), selectorsOf(rule)
			}
		}
	}
	isReady := func(reader Recording) bool {
		return !slices.ContainsFunc(waiting, func(writer Recording) bool { return mayRead(selectors[reader.Rule], writer.Rule) })
	}
	for len(waiting) > 0 {
		i := slices.IndexFunc(waiting, isReady)
		if i < 0 {
			return nil, fmt.Errorf("rule %s depends on a rule that reads its own output, so it cannot be filled in; leave those out of the file",
				waiting[0].Rule.Name)
		}
		ordered = append(ordered, waiting[i])
		waiting = slices.Delete(waiting, i, i+1)
	}
	return ordered, nil
}

// mayRead reports whether any of some selectors asks for a rule's metric, and admits the labels that the rule sets.
func mayRead(selectors [][]*labels.Matcher, writer *rules.Rule) bool {
	isOnName := func(m *labels.Matcher) bool { return m.Name == model.MetricName }
	excludes := func(m *labels.Matcher) bool {
		if isOnName(m) {
			return !m.Matches(writer.Name)
		}
		return writer.Labels.Has(m.Name) && !m.Matches(writer.Labels.Get(m.Name))
	}
	return slices.ContainsFunc(selectors, func(s []*labels.Matcher) bool {
		return slices.ContainsFunc(s, isOnName) && !slices.ContainsFunc(s, excludes)
	})
}

// Record fills in the series of some rules, which must be InOrder, and tells begin of each. It returns what has become of
// each metric's points.
//
// A series may pass from one rule to another of its name, and a value cannot take the place of a stored stale marker.
// So the markers wait until all values are written, or until a rule reads them.
func (r *Replay) Record(ctx context.Context, ordered []Recording, begin func(i int)) (map[string]client.Receipt, error) {
	receipts := map[string]client.Receipt{}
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
		read := selectorsOf(rec.Rule)
		if err := writeMarkers(func(writer *rules.Rule) bool { return mayRead(read, writer) }); err != nil {
			return nil, err
		}
		total := receipts[rec.Rule.Name]
		err := r.findMissing(ctx, rec, func(values, ends []model.Series) error {
			markers[rec.Rule] = append(markers[rec.Rule], ends...)
			receipt, err := r.write(ctx, values)
			total.Add(receipt)
			return err
		})
		if err != nil {
			return nil, err
		}
		receipts[rec.Rule.Name] = total
	}
	return receipts, writeMarkers(func(*rules.Rule) bool { return true })
}

// findMissing yields the values and the stale markers that a rule's series lack, a part at a time.
func (r *Replay) findMissing(ctx context.Context, rec Recording, yield func(values, markers []model.Series) error) error {
	trial := rec.Group.NewTrial(rec.Rule)
	whole := r.grid(rec.Group, r.From)
	if rec.Group.Live != 0 {
		whole.last = min(whole.last, rec.Group.Live) // The live rule will write the later windows itself.
	}
	return inParts(whole, rec.Rule, func(part grid) error {
		results, err := r.evaluateWith(ctx, rec.Rule.Expr.String(), part, url.Values{"record_interval": {fmt.Sprint(rec.Group.Interval.Seconds())}})
		if err != nil {
			return err
		}
		present, err := r.present(ctx, rec.Rule, part)
		if err != nil {
			return err
		}
		var values, markers []model.Series
		for at := part.first; at <= part.last; at += part.step {
			batch, err := trial.Record(at, results[at])
			if err != nil {
				return err
			}
			for _, s := range batch {
				switch {
				case present[place{string(s.Labels), at}]:
				case len(s.Points) > 0 && value.IsStaleNaN(s.Points[0].V):
					markers = append(markers, s)
				default:
					values = append(values, s)
				}
			}
		}
		return yield(values, markers)
	})
}

// A place is one window of one series.
type place struct {
	labels string
	at     int64
}

// present finds the windows in whose interval a rule's series have a point already.
func (r *Replay) present(ctx context.Context, rule *rules.Rule, part grid) (map[place]bool, error) {
	selector := fmt.Sprintf("%s=%q", model.MetricName, rule.Name)
	rule.Labels.Range(func(l labels.Label) { selector += fmt.Sprintf(",%q=%q", l.Name, l.Value) })
	counts, err := r.evaluate(ctx, fmt.Sprintf("count_over_time({%s}[%dms])", selector, part.step), part)
	present := map[place]bool{}
	for at, vector := range counts {
		for _, s := range vector {
			named := labels.NewBuilder(s.Metric).Set(model.MetricName, rule.Name).Labels()
			present[place{string(model.FromPrometheus(named)), at}] = true
		}
	}
	return present, err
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

// Unrecorded returns a metric that the groups' alerts read, and that their recording rules would have had in some window
// where it is not stored. The alerts' replay is then short. It is empty if there is no such metric.
func (r *Replay) Unrecorded(ctx context.Context, groups []Group) (metric string, _ error) {
	var read [][]*labels.Matcher
	var recordings []Recording
	for _, g := range groups {
		for _, rule := range g.Rules {
			if rule.Recording {
				recordings = append(recordings, Recording{g, rule})
			} else {
				read = append(read, selectorsOf(rule)...)
			}
		}
	}
	for {
		i := slices.IndexFunc(recordings, func(rec Recording) bool { return mayRead(read, rec.Rule) })
		if i < 0 {
			return "", nil
		}
		rec := recordings[i]
		missing := 0
		err := r.findMissing(ctx, rec, func(values, _ []model.Series) error {
			missing += len(values)
			return nil
		})
		if missing > 0 || err != nil {
			return rec.Rule.Name, err
		}
		read, recordings = append(read, selectorsOf(rec.Rule)...), slices.Delete(recordings, i, i+1)
	}
}

func selectorsOf(rule *rules.Rule) [][]*labels.Matcher {
	expr, _ := query.Parse(rule.Expr.String()) // It was parsed with its group.
	return parser.ExtractSelectors(expr)
}
