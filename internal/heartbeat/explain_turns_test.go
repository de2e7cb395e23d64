package heartbeat

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestExplanationsWaitInABoundedQueueThatTheirCallersCanLeave(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		turns := explainTurns{place: make(chan struct{}, 1)}
		turns.place <- struct{}{}
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		var ended atomic.Int64
		const calls = 30_000
		for range calls {
			go func() {
				if turns.take(ctx, func() { t.Error("it was explained for nobody") }) != nil {
					ended.Add(1)
				}
			}()
		}
		synctest.Wait()
		require.EqualValues(t, calls-maxExplanationsWaiting, ended.Load())
		giveUp()
		synctest.Wait()
		require.EqualValues(t, calls, ended.Load())
		<-turns.place
		require.NoError(t, turns.take(t.Context(), func() {}))
	})
}
