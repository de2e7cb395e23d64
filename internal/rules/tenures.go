package rules

import (
	"cmp"
	"slices"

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
	return definition{labels: r.Labels.Hash(), expr: xxh3.HashString(r.plainExpr())}
}

func (all Definitions) has(metric string, d definition) bool {
	return slices.ContainsFunc(all[metric], func(other definition) bool { return other.labels == d.labels && other.expr == d.expr })
}

// plainExpr returns the expression without its author's spaces and comments.
func (r *Rule) plainExpr() string {
	expr, _ := query.Parse(r.Expr.String()) // It was parsed with its group.
	return expr.String()
}

// lastBefore returns the tenure's last window before a time, or 0.
func (t Tenure) lastBefore(at int64) int64 {
	last := t.Flow.windowFrom(t.Group, min(at, cmp.Or(t.Until, at))) - t.Flow.Interval.Milliseconds()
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
	// Resumes says that the group was restored with its records.
	Resumes bool
}
