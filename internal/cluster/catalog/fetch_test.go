package catalog

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/rpc"
)

func TestACopyGetsTheWholeCatalogHoweverLongThatTakes(t *testing.T) {
	for _, takes := range []time.Duration{20 * time.Second, 45 * time.Second, 10 * time.Minute} {
		bubble.Test(t, func(t *testing.T) {
			nodes, log := copies(t)
			require.NoError(t, nodes[0].Apply(t.Context(), configure("a", `{}`)))
			log.replica.recent = recentChanges{}
			var calls atomic.Int32
			nodes[1].cfg.Network.Handle(methodSnapshot, func(ctx context.Context, _ rpc.NodeID, _ []byte) ([]byte, error) {
				if calls.Add(1) == 1 {
					<-ctx.Done() // The first hangs, as on a stuck disk.
				}
				clock.Sleep(ctx, takes)
				return log.replica.encode()
			})
			// Callers that give up after seconds must not undo each other's work.
			for began := time.Now(); nodes[2].Sync(t.Context()) != nil; {
				require.Less(t, time.Since(began), time.Minute+4*takes)
			}
			require.Equal(t, nodes[0].Version(), nodes[2].Version())
		})
	}
}
