// Package replay runs rules over a past range: to see what would have paged, or to fill in what they would have recorded.
//
// It runs in the client, so it has no rights and no limits but those of the queries and writes that it makes.
//
// Invariants:
//   - Each window is judged by the ruler's own code, on a complete answer, behind the watermark. Of a series with several
//     writers it sees one at a time, as the ruler does.
//   - An alerting rule writes nothing. A recording rule adds no point where its series has one within the interval, so
//     it stops short of what the live rule has recorded, and can be run again.
//   - Nothing is recorded from input that has expired, or that the replay has left out.
package replay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
)

// windowsPerQuery is halved for as long as a query is over the tenant's limits.
const windowsPerQuery = 1024

// A Group is a rule group, and when its windows are.
type Group struct {
	*rules.Group
	Namespace string
	// Live is the latest window of the running group of this name, or 0. The replay's windows are in step with it.
	Live int64
}

// A Replay is one range of one tenant.
type Replay struct {
	Cluster  client.Cluster
	External rules.External
	// ExternalLabels are the tenant's setting of that name.
	ExternalLabels map[string]string
	// Namesakes has the names that several rules have, of the files and of the other running groups.
	Namesakes map[string]bool
	// From and To are both included.
	From, To int64
	// Watermark and Lateness are the tenant's. No window is replayed that the ruler would still wait with.
	Watermark int64
	Lateness  time.Duration
	// Imported says that what a former retention had deleted has been imported since.
	Imported bool
	// Warnings has the first of each kind that answers came with.
	Warnings []string
}

// A grid is some consecutive windows.
type grid struct{ first, last, step int64 }

func (r *Replay) grid(g Group, from int64) grid {
	step := g.Interval.Milliseconds()
	return grid{first: from + ((g.Live-from)%step+step)%step, last: min(r.To, r.Watermark-g.Wait(r.Lateness)-1), step: step}
}

// inParts calls do for one part of a grid after another. A part that was too large is tried again as a smaller one.
func inParts(whole grid, rule *rules.Rule, do func(part grid) error) error {
	windows := int64(windowsPerQuery)
	if rule.NeedsInstantQueries() {
		windows = 1
	}
	for part := whole; part.first <= whole.last; {
		windows = min(windows, (whole.last-part.first)/part.step+1)
		part.last = part.first + (windows-1)*part.step
		switch err := do(part); {
		case errors.Is(err, errNotCarriedOut) && windows > 1:
			windows /= 2
		case err != nil:
			return fmt.Errorf("rule %s, from %s: %w", rule.Name, date(part.first), err)
		default:
			part.first = part.last + part.step
		}
	}
	return nil
}

// A Spell is one time that an alert would have fired.
type Spell struct {
	Labels      map[string]string `json:"labels"`
	Annotations map[string]string `json:"annotations"`
	// FiredAt is the start of the range if the alert was firing already.
	FiredAt       time.Time `json:"fired_at"`
	AlreadyFiring bool      `json:"already_firing,omitempty"`
	// ResolvedAt is left out if it was still firing at the end.
	ResolvedAt time.Time `json:"resolved_at,omitzero"`
}

// tried is one window of an alerting rule's trial, in one part of the windows.
type tried struct {
	trial *rules.Trial
	part  grid
	at    int64
	fired []rulestate.Alert
	ended []model.Labels
}

// try takes an alerting rule through its windows, from early enough before the range.
func (r *Replay) try(ctx context.Context, g Group, rule *rules.Rule, visit func(tried) error) error {
	from, err := r.beginning(ctx, g, rule)
	if err != nil {
		return err
	}
	trial := g.NewTrial(rule)
	return inParts(r.grid(g, from), rule, func(part grid) error {
		results, err := r.evaluate(ctx, rule.Expr.String(), part)
		for at := part.first; at <= part.last && err == nil; at += part.step {
			fired, ended, err := trial.Alert(ctx, r, r.External, at, results[at])
			if err == nil {
				err = visit(tried{trial, part, at, fired, ended})
			}
			if err != nil {
				return errors.New(err.Error()) // The trial has moved on, so the part must not be tried again.
			}
		}
		return err
	})
}

// Alerts returns the spells of an alerting rule, in the order of their starts.
func (r *Replay) Alerts(ctx context.Context, g Group, rule *rules.Rule) ([]Spell, error) {
	var all []*Spell
	open := map[string]*Spell{}
	err := r.try(ctx, g, rule, func(w tried) error {
		for _, a := range w.fired {
			s := &Spell{
				Labels: a.Labels.Prometheus().Map(), Annotations: a.Annotations.Prometheus().Map(),
				FiredAt: time.UnixMilli(max(w.at, r.From)).UTC(), AlreadyFiring: w.at < r.From,
			}
			all, open[string(a.Labels)] = append(all, s), s
		}
		for _, ls := range w.ended {
			if s := open[string(ls)]; s != nil {
				s.ResolvedAt = time.UnixMilli(w.at).UTC()
				delete(open, string(ls))
			}
		}
		return nil
	})
	var spells []Spell
	for _, s := range all {
		if s.ResolvedAt.IsZero() || s.ResolvedAt.UnixMilli() > r.From {
			spells = append(spells, *s)
		}
	}
	return spells, err
}

// results has an expression's, by window.
type results map[int64]promql.Vector
