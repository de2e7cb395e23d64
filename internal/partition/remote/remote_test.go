package remote

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

// twoReplicas fail every call, and count them.
type twoReplicas struct {
	Catalog
	rpc.Caller
	calls atomic.Int64
}

func (*twoReplicas) Replicas(model.Partition) []rpc.NodeID { return []rpc.NodeID{1, 2} }

func (r *twoReplicas) Call(context.Context, rpc.NodeID, rpc.Class, rpc.Method, []byte) ([]byte, error) {
	r.calls.Add(1)
	return nil, errNoReplica
}

// The sender hangs up during the first call. A leader would take the second for a fresh one, and not ask.
func TestNoCallIsSentForASenderThatHasHungUp(t *testing.T) {
	replicas := new(twoReplicas)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ctx = rpc.WhenAsked(ctx, func() {
		if replicas.calls.Load() > 0 {
			cancel()
		}
	})
	_, err := Client{Catalog: replicas, Network: replicas}.AskPartition(ctx, 0, rpc.Write, "store", new(emptypb.Empty))
	require.ErrorIs(t, err, ErrNoAnswer)
	require.EqualValues(t, 1, replicas.calls.Load())
}
