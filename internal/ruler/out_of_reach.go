package ruler

import (
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
)

// A query for a block that is out of reach waits for a dead replica's word. A window leaves such a rule behind in a lane, but
// a held group has no windows. So its early passes leave the rule out for a while, or each would delay the group's other pages.

const (
	outOfReachFor = 3 * time.Minute
	// leastBlockAge spares the rules that read no block. Their partitions are soon served again.
	leastBlockAge = time.Hour
)

// noteOutOfReach takes an expression whose early answer has lacked an unreadable partition.
func (s *step) noteOutOfReach(expr *query.Prepared) {
	isOld := func(read rules.Read) bool {
		return read.RangesFrom(s.outlook.Limit) < s.outlook.Limit-leastBlockAge.Milliseconds()
	}
	if !slices.ContainsFunc(s.work.group.Rules, func(r *rules.Rule) bool { return r.Expr == expr && slices.ContainsFunc(r.Reads(), isOld) }) {
		return
	}
	if s.work.early.outOfReach == nil {
		s.work.early.outOfReach = map[*query.Prepared]time.Duration{}
	}
	s.work.early.outOfReach[expr] = s.cfg.Clock.Mono() + outOfReachFor
	s.metOutOfReach = true
}

func (s *step) isOutOfReach(expr *query.Prepared) bool {
	until, ok := s.work.early.outOfReach[expr]
	return ok && s.cfg.Clock.Mono() < until
}
