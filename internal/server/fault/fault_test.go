package fault

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/multiraft"
)

func TestALateOrderStallsOnlyUntilItsEnd(t *testing.T) {
	const s = time.Second
	for delay, want := range map[time.Duration]time.Duration{0: 30 * s, orderTimeout: 30 * s, 20 * s: 10*s + orderTimeout, 40 * s: 0} {
		bubble.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			var began, ended time.Time
			suspend := func(_ multiraft.Group, on bool) {
				mu.Lock()
				defer mu.Unlock()
				if on {
					began = time.Now()
				} else {
					ended = time.Now()
				}
			}
			order := newStallOrder(request{StallPartition: new(multiraft.Group(1)), Seconds: 30})
			time.Sleep(delay)
			New(clock.System(), nil).stall(Cluster{Suspend: suspend}, order)
			time.Sleep(time.Minute)
			mu.Lock()
			defer mu.Unlock()
			require.Equal(t, want, ended.Sub(began), "delayed by %s", delay)
		})
	}
}
