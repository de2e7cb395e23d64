package scheduler_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOthersRunBetweenAnyTwoPiecesOfWholeWork(t *testing.T) {
	withCores(t, 1, func(n node) {
		const pieces = 50
		n.queued.Store(int64(time.Millisecond))
		var all sync.WaitGroup
		var starts sync.Map
		began := time.Now()
		for range pieces {
			all.Go(func() {
				assert.NoError(t, n.RunWhole(n.ctx, "a", func() {
					_, together := starts.LoadOrStore(time.Since(began), true)
					assert.False(t, together)
				}))
			})
		}
		all.Wait()
		assert.Equal(t, pieces*time.Millisecond, time.Since(began), "and for no longer than they need")
	})
}
