package alerts

import (
	"slices"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/ruler"
)

// A shortRead is a rule's window that was read ahead while one of its tenant's points was still to come.
type shortRead struct {
	expr   string
	window int64
}

// notesReadAhead takes a query that lists no lagging series, and reports whether it reads ahead of the watermark. If that
// has missed a point, the window must be read again by a query that judgeQuery passes.
func (t *team) notesReadAhead(o query.Options, expr *query.Prepared, first, last time.Time) bool {
	isAhead := strings.HasSuffix(o.Asker, ruler.PurposeAhead)
	t.w.Require(last.UnixMilli() <= t.w.clock(), "early window: %d is in the future", last.UnixMilli())
	for window := first.UnixMilli(); window <= last.UnixMilli(); window += interval {
		lacksAPoint := func(a *agent) bool { return !a.failsUnseen && len(a.unsent()) > 0 && a.unsent()[0].T <= window }
		t.shortReads = slices.DeleteFunc(t.shortReads, func(r shortRead) bool { return r == shortRead{expr.String(), window} })
		if isAhead && slices.ContainsFunc(t.agents, lacksAPoint) {
			t.w.Reached["short_read_ahead"]++
			t.shortReads = append(t.shortReads, shortRead{expr.String(), window})
		}
		t.w.count("window_read_ahead", isAhead)
	}
	return isAhead
}

// requireNoShortReadCounts follows each change of a group, since many stories end without an audit.
func (t *team) requireNoShortReadCounts() {
	for _, r := range t.shortReads {
		isPassed := !slices.ContainsFunc(t.groups, func(g *group) bool {
			return len(g.lanes) == 0 || rulestate.Whole(g.lanes).Next <= r.window
		})
		t.w.Require(!isPassed, "early window: %v of %s was read while a point was still to come, and never again", t.w.when(r.window), r.expr)
	}
}
