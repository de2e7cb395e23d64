// Package leadercall takes a request to whichever replica leads a log.
package leadercall

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/rpc"
)

const retryAfter = 200 * time.Millisecond

var errNotLeader = errors.New("it has no leader that answers")

// A Reply says whether it is the leader's.
type Reply interface{ IsLeaders() bool }

// Call asks all of a log's replicas at once, so that a silent one delays nothing. It repeats the request until one answers as the
// leader, or ctx ends.
func Call[R Reply](ctx context.Context, network *rpc.Network, replicas []rpc.NodeID, method rpc.Method, request any) (none R, _ error) {
	type outcome struct {
		reply R
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(replicas))
	for _, node := range replicas {
		go func() {
			reply, err := ask[R](ctx, network, node, method, request)
			outcomes <- outcome{reply, err}
		}()
	}
	failure := errNotLeader
	for range replicas {
		o := <-outcomes
		if o.err == nil {
			return o.reply, nil
		}
		if o.err != errNotLeader {
			failure = o.err
		}
	}
	return none, failure
}

func ask[R Reply](ctx context.Context, network *rpc.Network, node rpc.NodeID, method rpc.Method, request any) (none R, _ error) {
	failure := errNotLeader
	for {
		reply, err := rpc.CallJSON[R](ctx, network, node, rpc.Bulk, method, request)
		if reply.IsLeaders() {
			return reply, nil
		}
		if err != nil && ctx.Err() == nil {
			failure = err
		}
		if !clock.Sleep(ctx, retryAfter) {
			return none, failure
		}
	}
}
