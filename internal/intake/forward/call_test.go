package forward

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

type soleLeader rpc.NodeID

func (l soleLeader) Leader(model.Partition) rpc.NodeID            { return rpc.NodeID(l) }
func (soleLeader) Missed(model.Partition, rpc.NodeID, rpc.NodeID) {}

// The message is late by less than the forwarder's patience, so the call itself is still awaited.
func TestTheBatchOfARequestThatHasEndedFollowsNoDeletion(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes := rpctest.New(t, 2)
		deletions := rpc.NewOrder(func() uint64 { return 0 })
		stored := make(chan struct{}, 1)
		nodes[1].Handle(methodAppend, func(ctx context.Context, _ rpc.NodeID, _ []byte) ([]byte, error) {
			time.Sleep(silenceTimeout / 2)
			return nil, deletions.Follow(ctx, func() { stored <- struct{}{} })
		})
		fw := New(Config{Network: nodes[0], Leaders: soleLeader(2), Clock: clock.System(), Version: newest})
		go func() { _ = fw.Run(t.Context()) }()

		var r Request
		fw.Open(&r, Live)
		r.Send([]*Item{{Batch: []byte("points")}})
		time.Sleep(silenceTimeout / 4)
		r.Close()
		require.NoError(t, deletions.Change(t.Context(), func() {}))

		time.Sleep(time.Second)
		require.Empty(t, stored, "the deleted points are back")
		require.False(t, fw.Unresponsive(2))
	})
}

func TestABatchFollowsAnElectionClosely(t *testing.T) {
	for election, tc := range map[time.Duration]struct {
		delay time.Duration
		tries int
	}{
		25 * time.Millisecond: {quickRetry, 6},
		95 * time.Millisecond: {quickRetry, 16},
		5 * time.Second:       {maxBackoff + flushInterval, 50},
	} {
		bubble.Test(t, func(t *testing.T) {
			nodes, began, tries := rpctest.New(t, 2), time.Now(), 0
			nodes[1].Handle(methodAppend, func(_ context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
				var m message
				err := m.decode(body)
				tries++
				ack := Ack{Outcome: Stored}
				if time.Since(began) < election {
					ack.Outcome = notLeader
				}
				return appendAck(newResponse(m.id, 0), 0, ack), err
			})
			fw := New(Config{Network: nodes[0], Leaders: soleLeader(2), Clock: clock.System(), Version: newest})
			go func() { _ = fw.Run(t.Context()) }()

			var r Request
			fw.Open(&r, Live)
			r.Send([]*Item{{Batch: []byte("points")}})
			returned, err := r.Wait(t.Context())
			require.NoError(t, err)
			require.Empty(t, returned)
			require.LessOrEqual(t, time.Since(began), election+tc.delay)
			require.LessOrEqual(t, tries, tc.tries)
		})
	}
}

func newest() release.Version { return release.Supported().Newest }
