package writeloop

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/conntrack"
)

// The budget has room for the connections while they rest, and for under half of them while they are served.
func TestASweepRousesNoMoreConnectionsThanTheBudgetHolds(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		const conns = 120
		c := startCrowd(t, secure, time.Hour, func(_ http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Stuck") != "" {
				<-t.Context().Done()
			}
			conntrack.MarkSeen(r.Context())
		})
		var agents []client
		for range conns {
			agents = append(agents, c.parkedClient())
		}
		if c.memory.Store(2 << 20); secure {
			c.memory.Store(4 << 20)
		}
		c.held.Lock() // The test sweeps in the sweeper's place.
		defer c.held.Unlock()
		c.await(func() bool { return c.asking.Load() > 0 })
		w := c.sweeper.Load()
		for _, agent := range agents {
			agent.send(withHeader("Stuck: yes"))
		}
		c.await(func() bool { return len(w.set.Readable(nil)) == conns })
		w.sweep()
		_, left := c.count()
		require.Greater(t, left, conns/2)
		require.Less(t, left, conns)

		// Requests that never end do not keep the others unread.
		c.await(func() bool { w.sweep(); _, left := c.count(); return left == 0 })
	})
}
