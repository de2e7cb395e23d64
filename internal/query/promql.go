package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/plan"
	"github.com/harborlight/tidemark/internal/query/promengine"
	"github.com/harborlight/tidemark/internal/query/scan"
)

const (
	defaultLookback = 5 * time.Minute
	// maxSteps is Prometheus's bound on the points of one series in an answer.
	maxSteps = 11_000
	// maxSeconds keeps times within what the engine's nanoseconds can hold.
	maxSeconds = 9e9
)

// span is the times at which a query is evaluated. An instant has no step.
type span struct {
	start, end     time.Time
	step, lookback time.Duration
}

func (s span) grid() kernel.Grid {
	return promengine.Request{Start: s.start, End: s.end, Step: s.step}.Grid()
}

// Instant evaluates expr at one time.
func (e *Engine) Instant(ctx context.Context, tenant, expr string, at time.Time, o Options) (*Answer, error) {
	p, err := e.prepare(ctx, tenant, expr, &o)
	if err != nil {
		return nil, err
	}
	return e.Evaluate(ctx, tenant, p, at, o)
}

func (e *Engine) prepare(ctx context.Context, tenant, expr string, o *Options) (p *Prepared, err error) {
	if o.RecordInterval > 0 {
		err = e.Parsing(ctx, tenant, o, []string{expr}, func() error {
			parsed, err := Parse(expr)
			if err == nil {
				p = PrepareRecorded(expr, parsed, o.RecordInterval)
			}
			return err
		})
		return p, err
	}
	if o.Background {
		return Prepare(expr)
	}
	if p := e.recent.get(tenant, expr); p != nil {
		return p, nil
	}
	err = e.Parsing(ctx, tenant, o, []string{expr}, func() (err error) {
		if p, err = Prepare(strings.Clone(expr)); err == nil { // The text may be a small part of a large request.
			e.recent.put(tenant, p)
		}
		return err
	})
	return p, err
}

// Evaluate is Instant for a prepared expression.
func (e *Engine) Evaluate(ctx context.Context, tenant string, p *Prepared, at time.Time, o Options) (*Answer, error) {
	return e.evaluate(ctx, tenant, p, span{start: at, end: at}, o)
}

// Range evaluates expr at every step from start to end.
func (e *Engine) Range(ctx context.Context, tenant, expr string, start, end time.Time, step time.Duration, o Options) (*Answer, error) {
	switch {
	case end.Before(start):
		return nil, failure{ErrBadQuery, errors.New("end timestamp must not be before start time")}
	case step < time.Millisecond:
		return nil, failure{ErrBadQuery, errors.New("the step must be at least a millisecond")}
	case end.Sub(start)/step.Truncate(time.Millisecond) > maxSteps:
		return nil, failure{ErrBadQuery, errors.New("exceeded maximum resolution of 11,000 points per timeseries; use a longer step")}
	}
	p, err := e.prepare(ctx, tenant, expr, &o)
	if err != nil {
		return nil, err
	}
	return e.EvaluateRange(ctx, tenant, p, start, end, step, o)
}

// EvaluateRange is Range for a prepared expression. The caller must bound the number of steps.
func (e *Engine) EvaluateRange(ctx context.Context, tenant string, p *Prepared, start, end time.Time, step time.Duration, o Options) (*Answer, error) {
	return e.evaluate(ctx, tenant, p, span{start: start, end: end, step: step}, o)
}

func (e *Engine) evaluate(ctx context.Context, tenant string, p *Prepared, s span, o Options) (*Answer, error) {
	if s.start.Unix() < -maxSeconds || s.end.Unix() > maxSeconds {
		return nil, failure{ErrBadQuery, fmt.Errorf("times must be within %.0f seconds of 1970; are these milliseconds?", maxSeconds)}
	}
	s.start, s.end = time.UnixMilli(s.start.UnixMilli()), time.UnixMilli(s.end.UnixMilli())
	s.lookback = cmp.Or(max(0, o.Lookback), defaultLookback)
	a := &Answer{}
	o.wasQuick = p.wasQuick.Load()
	o.looksSmall = !o.Background && p.plan != nil && p.plan.Fits(s.grid()) && e.isSmall(tenant, tasksOf(p.plan, s.grid(), s.lookback))
	var hold scan.Hold
	var err error
	a.Coverage, a.Stats, err = e.run(ctx, tenant, o, func(ctx context.Context, r *read) (err error) {
		began := r.elapsed()
		r.refines, r.hold = !o.Background && o.Outlook == nil, scan.NoHold()
		defer func() {
			hold = r.finalHold()
			p.wasQuick.Store(err == nil && r.elapsed()-began < scan.FastLaneLimit)
		}()
		if err := r.noteNames(ctx, p); err != nil {
			return err
		}
		if err := r.refuseRatesOfSamples(ctx, p, s); err != nil {
			return err
		}
		if p.recording != nil {
			return r.evaluateRecorded(ctx, p, s, a)
		}
		return r.evaluatePrepared(ctx, p, s, a)
	})
	if err != nil {
		return nil, err
	}
	a.refine(hold)
	return a, nil
}

// evaluatePrepared sets an answer's value and warnings, by the fastest path that its expression allows.
func (r *read) evaluatePrepared(ctx context.Context, p *Prepared, s span, a *Answer) (err error) {
	if p.hasCounterSubquery {
		if p, err = r.addingUpDeltas(ctx, p, s); err != nil {
			return err
		}
	}
	if p.isAtStartOrEnd {
		if p, err = r.fixingTimes(ctx, p, s); err != nil {
			return err
		}
	}
	if p.plan != nil && p.plan.Fits(s.grid()) {
		err = r.evaluatePlan(ctx, p, s, a)
	} else {
		a.Value, a.Warnings, err = r.evaluateWithEngine(ctx, p.text, s, promengine.AllPlans)
	}
	if r.needsEngine(err) {
		a.Value, a.Warnings, err = r.fallBack(ctx, p.text, s)
	}
	return err
}

// atStartOrEnd returns the selectors that have @ start() or @ end().
func atStartOrEnd(expr parser.Expr) (found []*parser.VectorSelector) {
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		if selector, ok := n.(*parser.VectorSelector); ok && selector.StartOrEnd != 0 {
			found = append(found, selector)
		}
		return nil
	})
	return found
}

// fixingTimes plans an expression for one span, whose times take the places of @ start() and @ end().
func (r *read) fixingTimes(ctx context.Context, p *Prepared, s span) (*Prepared, error) {
	r.options.NoCache = true // The same text means something else at the next refresh.
	fixed := &Prepared{text: p.text}
	return fixed, r.reparsing(ctx, p.text, func(context.Context) error {
		expr, err := promQL.ParseExpr(p.text)
		if err != nil {
			return failure{ErrBadQuery, err}
		}
		for _, selector := range atStartOrEnd(expr) {
			selector.Timestamp = new(s.end.UnixMilli())
			if selector.StartOrEnd == parser.START {
				selector.Timestamp = new(s.start.UnixMilli())
			}
		}
		fixed.plan = plan.New(expr)
		return nil
	})
}
