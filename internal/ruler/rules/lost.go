package rules

import (
	"context"
	"errors"

	"github.com/prometheus/prometheus/promql"
)

// A lost block may be put back or given up, so a window waits for it if a page may depend on that. The group's other
// alerts are evaluated early meanwhile. But no window waits for a recording rule that no rule reads, nor for an
// expression that has since been taken out or changed: that is how a tenant frees its group.

// ErrLost says that a query needs points of which no replica has a good copy.
var ErrLost = errors.New("it needs a block that is lost; put that back or give it up, or take the rule out or shorten its range")

// SetSuccession tells the window what has become of its rules, if the group has been edited or deleted since.
func (w *Window) SetSuccession(s Succession) { w.succession = s }

// queryAlone queries a rule by itself. A recording rule that needs a lost block goes by its new expression if it has one, since a
// hole in what it records could page. An alert does not, because its new threshold must not judge the past.
// Nor may the old thresholds of the rule's readers judge the new values, so those are held for just these windows.
func (w *Window) queryAlone(ctx context.Context, store Store, r *Rule) (promql.Vector, error) {
	vector, err := instant(ctx, store, r.Expr, w.state.Next)
	if expr := w.succession.Replaced[r.Key]; errors.Is(err, ErrLost) && r.Recording && expr != nil {
		if vector, err = instant(ctx, store, expr, w.state.Next); err == nil {
			w.noteGap(r, w.state.Next-longestHold.Milliseconds())
		}
	}
	return vector, err
}

// lostError returns the fault of a rule that needs a lost block, or ErrLost if the window must wait for that.
func (w *Window) lostError(r *Rule) error {
	expr, replaced := w.succession.Replaced[r.Key]
	switch {
	case !r.Recording && replaced:
	case r.Recording && !w.out.graph.isRead(r), replaced && expr == nil:
		// Its readers, even those yet to be made, must neither take the hole for an absence nor go on by its last points.
		w.noteGap(r, w.state.Next-1)
	default:
		return ErrLost
	}
	return fault{ErrLost}
}
