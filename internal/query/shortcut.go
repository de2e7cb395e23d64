package query

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/query/plan"
)

const (
	// A side that is left out may have grown beyond a limit, which its owner must not first learn when the rule should page.
	// So the whole is evaluated the first time, about once in wholeEvery, and for as long as it fails.
	wholeEvery = time.Hour
	// Guards that have not been empty are tried again after guardsRest.
	guardsRest = 10 * time.Minute
)

// A shortcut decides when a rule is answered by one of plan.Guards. Its methods are safe for concurrent use, and if it is nil.
type shortcut struct {
	// guards are made when a rule first needs them. Most expressions are not those of a rule that this node evaluates.
	guards func() []*plan.Plan
	// period is wholeEvery, give or take a third, so that rules which began together do not stay together.
	period time.Duration

	mu sync.Mutex
	// The whole has been evaluated at wholeAt, unless that is zero. Since then so many guards have been found not to be empty.
	wholeAt, missedAt time.Time
	missed            int
}

func newShortcut(text string, parsed parser.Expr) *shortcut {
	e, ok := withoutParens(parsed).(*parser.BinaryExpr)
	if !ok || (e.Op != parser.LAND && e.Op != parser.LOR) || !isSmall(text) {
		return nil
	}
	guards := sync.OnceValue(func() []*plan.Plan {
		parsed, _ := promQL.ParseExpr(text) // It has been parsed before.
		return plan.Guards(parsed)
	})
	return &shortcut{guards: guards, period: wholeEvery*2/3 + time.Duration(xxh3.HashString(text)%uint64(wholeEvery*2/3))}
}

// next returns the guard to try for a window, if any. isDue says that the whole must be evaluated, and may read much more than usual.
func (c *shortcut) next(o *Options, at time.Time) (guard *plan.Plan, isDue bool) {
	// Whoever gives an outlook must hear of every lagging series that the expression selects.
	if c == nil || o.Group == 0 || o.Outlook != nil || len(c.guards()) == 0 {
		return nil, false
	}
	guards := c.guards()
	c.mu.Lock()
	defer c.mu.Unlock()
	if at.Sub(c.wholeAt).Abs() > c.period {
		return nil, true
	}
	if c.missed == len(guards) && at.Sub(c.missedAt).Abs() > guardsRest {
		c.missed = 0
	}
	if c.missed == len(guards) {
		return nil, false
	}
	return guards[c.missed], false
}

// noteMiss is for a guard that was not empty, or failed.
func (c *shortcut) noteMiss(guard *plan.Plan, at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if guards := c.guards(); c.missed < len(guards) && guards[c.missed] == guard {
		c.missed, c.missedAt = c.missed+1, at
	}
}

// noteWhole takes the outcome of an evaluation of the whole expression.
func (c *shortcut) noteWhole(at time.Time, err error) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wholeAt = at; err != nil {
		c.wholeAt = time.Time{}
	}
}

// evaluateGuard reports whether a guard has shown that the answer is empty. It has then set that.
func (r *read) evaluateGuard(ctx context.Context, p *Prepared, s span, a *Answer) (isEmpty bool) {
	guard, _ := p.shortcut.next(&r.options, s.end)
	if guard == nil {
		return false
	}
	err := r.runPlan(ctx, guard.PushedDown(), s, func(ctx context.Context, out plan.Output) error {
		if isEmpty = len(out.Rows) == 0; !isEmpty {
			return nil
		}
		return r.setAnswer(ctx, s, out, a)
	})
	if err == nil && isEmpty {
		return true
	}
	p.shortcut.noteMiss(guard, s.end)
	r.forgetCounts()
	return false
}
