package replay

import (
	"context"
	"fmt"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rules"
)

// maxDoublings bounds how far back beginning looks, since a rule on time() may come and go for ever.
const maxDoublings = 10

// beginning returns a time from which a trial brings each alert into its true state by the start of the range.
//
// With both for and keep_firing_for, a series that comes and goes quickly neither begins to fire nor stops. So its state
// may depend on any earlier time.
func (r *Replay) beginning(ctx context.Context, g Group, rule *rules.Rule) (from int64, _ error) {
	lead := (rule.For + rule.KeepFiringFor + 2*g.Interval).Milliseconds()
	if rule.For == 0 || rule.KeepFiringFor == 0 {
		return r.From - lead, nil
	}
	for doublings := range maxDoublings + 1 {
		from = r.From - lead<<doublings
		before := r.grid(g, from)
		before.last = r.grid(g, r.From).first - before.step
		if decided, err := r.decides(ctx, before, rule, g.NewTrial(rule)); decided || err != nil {
			return from, err
		}
	}
	r.Warnings = append(r.Warnings, fmt.Sprintf("incomplete: some alerts of %s may have been firing since before %s; give an earlier --from",
		rule.Name, time.UnixMilli(from).UTC().Format(time.RFC3339)))
	return from, nil
}

// decides reports whether, in some windows, each alert breaches for long enough to fire, or stops for long enough to
// resolve. Several series may take turns at making one alert.
func (r *Replay) decides(ctx context.Context, windows grid, rule *rules.Rule, trial *rules.Trial) (bool, error) {
	// A run is the latest consecutive windows in which an alert breaches.
	type run struct {
		first, last int64
		decided     bool
	}
	resolvesBefore := func(s *run, at int64) bool { return at-s.last-2*windows.step >= rule.KeepFiringFor.Milliseconds() }
	runs := map[string]*run{}
	err := inParts(windows, rule, func(part grid) error {
		results, err := r.evaluate(ctx, rule.Expr.String(), part)
		for at := part.first; at <= part.last && err == nil; at += part.step {
			var alerts []model.Labels
			alerts, err = trial.Breaching(ctx, r, r.External, at, results[at])
			for _, ls := range alerts {
				key := string(ls)
				if runs[key] == nil {
					runs[key] = &run{first: at, last: windows.first - windows.step}
				}
				s := runs[key]
				if at > s.last+windows.step {
					s.first = at
				}
				s.decided = s.decided || resolvesBefore(s, at) || at-s.first >= rule.For.Milliseconds()
				s.last = at
			}
		}
		return err
	})
	for _, s := range runs {
		if !s.decided && !resolvesBefore(s, windows.last+windows.step) {
			return false, err
		}
	}
	return true, err
}
