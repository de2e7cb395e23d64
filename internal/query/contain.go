package query

import (
	"context"
	"fmt"

	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/fanout"
	"github.com/harborlight/tidemark/internal/query/scan"
)

// metBug logs a panic, and returns the error with which it ends the read.
func (r *read) metBug(cause any, stack []byte) error {
	r.cfg.Logger.Error("a query met a bug; please report it", "tenant", r.id, "panic", cause, "stack", string(stack))
	return failure{ErrExecution, failure{ErrBug, fmt.Errorf("unexpected error: %v", cause)}}
}

// callContained is call for the goroutines of a fan-out, whose panics the read's own goroutine cannot recover.
func (r *read) callContained(ctx context.Context, c fanout.Call, q *scan.Request) (reply *scan.Reply, refused []model.Partition, _ error) {
	err := crashguard.Catch(func() (err error) {
		reply, refused, err = r.call(ctx, c, q)
		return err
	})
	if bug, panicked := err.(*crashguard.Panic); panicked {
		err = r.metBug(bug.Cause, bug.Stack)
	}
	return reply, refused, err
}
