package rules

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/query"
)

// A Tenure is the time for which one revision of a group records a metric.
type Tenure struct {
	Group uint64
	Flow  *Flow
	// From is when the revision was made, and Until when it was superseded, or 0.
	From, Until int64
	// Definitions may have to parse the group.
	Definitions func() Definitions
}

// Definitions are those of some recording rules, by their metric.
type Definitions map[string][]definition

type definition struct {
	// labels and expr are hashes.
	labels, expr uint64
	fixed        fixedLabels
}

// Definitions returns those of the group's recording rules.
func (g *Group) Definitions() Definitions {
	all := Definitions{}
	for _, r := range g.Rules {
		if r.Recording {
			all[r.Name] = append(all[r.Name], r.definition())
		}
	}
	return all
}

func (r *Rule) definition() definition {
	return definition{labels: r.Labels.Hash(), expr: xxh3.HashString(r.plainExpr()), fixed: r.fixedLabels()}
}

func (all Definitions) has(metric string, d definition) bool {
	return slices.ContainsFunc(all[metric], func(other definition) bool { return other.labels == d.labels && other.expr == d.expr })
}

// isApartFrom reports whether two rules compute different things, and can have no series in common.
func (d definition) isApartFrom(other definition) bool {
	return d.expr != other.expr && slices.ContainsFunc(d.fixed, func(a labels.Label) bool {
		return slices.ContainsFunc(other.fixed, func(b labels.Label) bool { return a.Name == b.Name && a.Value != b.Value })
	})
}

// plainExpr returns the expression without its author's spaces and comments.
func (r *Rule) plainExpr() string {
	expr, _ := query.Parse(r.Expr.String()) // It was parsed with its group.
	return expr.String()
}

// lastBefore returns the tenure's last window before a time, or 0.
func (t Tenure) lastBefore(at int64) int64 {
	last := (&Group{Interval: t.Flow.Interval}).WindowFrom(t.Group, min(at, cmp.Or(t.Until, at))) - t.Flow.Interval.Milliseconds()
	if last < t.From {
		return 0
	}
	return last
}

// Seams tell a group of the others that record its metrics. The zero value knows of none.
type Seams struct {
	// Tenures are those of each metric that several groups record. A group's lie together, oldest first.
	Tenures map[string][]Tenure
	// Lateness is the tenant's. Changes that are no further apart count as one.
	Lateness int64
}

// IsNeighbour reports whether another group has no part in a change, at some time, to how a group records a metric. Its own
// rules for that are apart from the old ones, and it was not changed along with them. So it takes over none of their series.
// Its revisions count if they were made by the latest time.
func (s Seams) IsNeighbour(other, group uint64, metric string, changedAt, latest int64) bool {
	tenures := s.Tenures[metric]
	old := slices.IndexFunc(tenures, func(t Tenure) bool { return t.Group == group && t.Until == changedAt })
	mayInherit := func(d definition) bool {
		return slices.ContainsFunc(tenures[old].Definitions()[metric], func(o definition) bool { return !d.isApartFrom(o) })
	}
	wasThere := func(t Tenure) bool { return t.Group == other && t.From < changedAt-s.Lateness }
	return old >= 0 && slices.ContainsFunc(tenures, wasThere) && !slices.ContainsFunc(tenures, func(t Tenure) bool {
		if t.Group != other || t.From > latest || (t.Until != 0 && t.Until <= changedAt) {
			return false
		}
		return t.From >= changedAt-s.Lateness || slices.ContainsFunc(t.Definitions()[metric], mayInherit)
	})
}
