package fanout_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/fanout"
	"github.com/harborlight/tidemark/internal/rpc"
)

func TestARuleStaysOnABusyNodeAndLeavesOneThatHangs(t *testing.T) {
	for ownTakes, leaves := range map[time.Duration]bool{1500 * time.Millisecond: false, time.Hour: true} {
		bubble.Test(t, func(t *testing.T) {
			stuck := false
			f := fanout.New(fanout.Config{
				Self: 1, Clock: clock.System(), Silence: alive, LostToHedge: func(rpc.NodeID) {}, Stuck: func(rpc.NodeID) { stuck = true },
			})
			began := time.Now()
			result := fanout.Run(t.Context(), f, fanout.Job[rpc.NodeID]{
				Replicas: ring(3), Cost: time.Millisecond, Background: true,
				Placement: func(model.Partition) []rpc.NodeID { return []rpc.NodeID{1, 2, 3} },
				Do: func(ctx context.Context, c fanout.Call) (rpc.NodeID, []model.Partition, error) {
					if c.Node == 1 {
						wait(ctx, ownTakes)
					}
					return c.Node, nil, nil
				},
			}, upTo(1))
			require.Equal(t, leaves, result.Replies[0] != 1)
			require.Equal(t, leaves, stuck)
			require.Less(t, time.Since(began), 2100*time.Millisecond)
		})
	}
}

// The scans of early passes wait for their allowance. A node that was blamed for that would lose its rule groups' reads.
func TestAPacedCallIsHedgedOnlyAfterAMinuteAndItsNodeIsNotBlamed(t *testing.T) {
	for ownTakes, hedged := range map[time.Duration]bool{50 * time.Second: false, time.Hour: true} {
		bubble.Test(t, func(t *testing.T) {
			blame := func(rpc.NodeID) { t.Error("the node was blamed") }
			f := fanout.New(fanout.Config{Self: 1, Clock: clock.System(), Silence: alive, LostToHedge: blame, Stuck: blame})
			result := fanout.Run(t.Context(), f, fanout.Job[rpc.NodeID]{
				Replicas: ring(3), Cost: time.Millisecond, Background: true, Paced: true,
				Placement: func(model.Partition) []rpc.NodeID { return []rpc.NodeID{1, 2, 3} },
				Do: func(ctx context.Context, c fanout.Call) (rpc.NodeID, []model.Partition, error) {
					if c.Node == 1 {
						wait(ctx, ownTakes)
					}
					return c.Node, nil, nil
				},
			}, upTo(1))
			require.Equal(t, hedged, result.Replies[0] != 1)
		})
	}
}
