package remote

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// CallPatiently is Call, but an attempt that takes longer than AttemptTimeout is left to go on beside the next.
// So it succeeds if a replica answers before ctx ends, even if every answer is that slow.
func (c Client) CallPatiently(ctx context.Context, t *tenant.Tenant, class rpc.Class, m rpc.Method, request, answer proto.Message) error {
	c.patient = true
	return c.Call(ctx, t, class, m, request, answer)
}

// overlap begins an attempt every AttemptTimeout, until one has succeeded or none is left. Each must end with its context.
func overlap(ctx context.Context, attempt func(context.Context) ([]byte, error)) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		answer []byte
		err    error
	}
	outcomes := make(chan outcome)
	try := func() {
		answer, err := attempt(ctx)
		select {
		case outcomes <- outcome{answer, err}:
		case <-ctx.Done():
		}
	}
	again := time.NewTicker(AttemptTimeout)
	defer again.Stop()
	go try()
	for pending := 1; ; {
		select {
		case o := <-outcomes:
			if pending--; o.err == nil || pending == 0 {
				return o.answer, o.err
			}
		case <-again.C:
			pending++
			go try()
		case <-ctx.Done():
			return nil, ErrNoAnswer
		}
	}
}
