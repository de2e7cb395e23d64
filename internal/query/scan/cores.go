package scan

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/shard"
)

// UninterruptedTurns is what to expect of work that cannot pause. It makes
// the job count as large, and small jobs do not wait for large ones.
const UninterruptedTurns = 8

// OnCore runs the coordinator's own work for a query, in turns with all other queries. It expects
// so many turns, or a small job if that is 0. Calling Err of f's context gives up the core when that is due.
func (s *Server) OnCore(ctx context.Context, q Request, turns int, f func(context.Context) error) error {
	ctx, x := s.begin(ctx, &q, nil, nil)
	defer x.end()
	if turns > 0 {
		x.job.Expect(turns)
	}
	return x.turn(ctx, f)
}

// ErrPanic begins the error of work that has panicked, or has surely crashed the node. Other nodes know it by its text, so that must not change.
var ErrPanic = errors.New("unexpected error")

// turn runs f on a core, with a yieldingContext. A bug that it meets fails the query and not the node.
func (x *execution) turn(ctx context.Context, f func(context.Context) error) (err error) {
	turn, err := x.job.Begin(ctx)
	if err != nil {
		return err
	}
	defer x.cfg.survive(x.Request, &err)
	defer turn.End()
	return f(&yieldingContext{ctx, x, turn})
}

// survive, if it is deferred, turns a panic into an ErrPanic.
func (c *Config) survive(q *Request, err *error) {
	if bug := recover(); bug != nil {
		c.Logger.Error("a query met a bug; please report it", "tenant", q.Tenant, "panic", bug, "stack", string(debug.Stack()))
		*err = fmt.Errorf("%w: %v", ErrPanic, bug)
	}
}

// yieldingContext gives up the core when a turn is over. The store and the kernels call Err every few
// microseconds, with no lock held, so Err is where that happens. It is for one goroutine.
type yieldingContext struct {
	context.Context
	x    *execution
	turn *scheduler.Turn
}

func (c *yieldingContext) Err() error { return c.turn.Pause() }

// Yield implements shard.Yielder. The next Err waits for a core again.
func (c *yieldingContext) Yield() { c.turn.End() }

var _ shard.Yielder = (*yieldingContext)(nil)

// OffCore gives up the core while f waits for something else, and then waits for a core again.
// The context must be one that OnCore made.
func OffCore(ctx context.Context, f func(context.Context) error) error {
	c := ctx.(*yieldingContext)
	c.Yield()
	if err := f(c.Context); err != nil {
		return err
	}
	return c.Err()
}

// Workers returns between how many cores to divide work of so many turns. The context must be one that OnCore made.
func Workers(ctx context.Context, turns int) int {
	// Each worker has an aggregator to fill and merge, so n of them take about n + turns/n.
	return max(1, min(ctx.(*yieldingContext).x.cfg.Scheduler.Parallelism(), int(math.Sqrt(float64(turns)))))
}

// Parallel calls f for each of some workers, which need so many turns between them, on a core of its own.
// The context must be one that OnCore made, and its core is free meanwhile.
func Parallel(ctx context.Context, workers, turns int, f func(ctx context.Context, worker int) error) error {
	x := ctx.(*yieldingContext).x
	x.job.Expect(turns)
	return OffCore(ctx, func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		for worker := range workers {
			group.Go(func() error {
				return x.turn(ctx, func(ctx context.Context) error { return f(ctx, worker) })
			})
		}
		return group.Wait()
	})
}

// spread is shard.Selection's, for pieces of work of which a few make a turn.
func spread(ctx context.Context, pieces int, f func(ctx context.Context, i int) error) error {
	const piecesPerTurn = 2
	var next atomic.Int64
	turns := pieces / piecesPerTurn
	return Parallel(ctx, Workers(ctx, turns), turns, func(ctx context.Context, _ int) error {
		for i := int(next.Add(1)) - 1; i < pieces; i = int(next.Add(1)) - 1 {
			if err := f(ctx, i); err != nil {
				return err
			}
		}
		return nil
	})
}
