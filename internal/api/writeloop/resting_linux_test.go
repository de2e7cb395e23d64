package writeloop

import (
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/conntrack"
)

// calmAndBrief makes a node that is not crowded, and whose connections hardly linger.
func calmAndBrief(c *crowd) {
	c.calm.Store(true)
	c.linger, c.manyLoops = time.Millisecond, 0
}

func TestAConnectionThatWaitsHasNoGoroutineAndNoBuffer(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		const conns = 200
		c := startCrowd(t, secure, time.Hour, whoServes, calmAndBrief)
		before := runtime.NumGoroutine()
		var agents []client
		for range conns {
			agents = append(agents, c.dial())
		}
		for range 2 {
			for _, agent := range agents {
				require.Equal(t, "200 goroutine hi", agent.send(smallWrite).answer())
			}
			c.awaitParked(conns)
			c.await(func() bool { return runtime.NumGoroutine() < before+conns/10 })
		}
		c.mu.Lock()
		for l := range c.loops {
			require.True(t, l.state.CompareAndSwap(parked, serving) && l.desk == nil && l.conn.unread == nil)
			l.state.Store(parked)
		}
		c.mu.Unlock()
		require.Equal(t, "200 goroutine", agents[0].send(query).answer())
		agents[1].send(strings.TrimSuffix(smallWrite, "i"))
		c.awaitParked(conns - 2)
		require.Equal(t, "200 goroutine ho", agents[1].send("o").answer())
	})
}

// The budget has room for 32 connections with goroutines.
func TestConnectionsThatWaitAreChargedLittle(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		c := startCrowd(t, secure, time.Hour, whoServes, calmAndBrief)
		if c.memory.Store(1 << 20); secure {
			c.memory.Store(2 << 20)
		}
		var agents []client
		for n := range 80 {
			agents = append(agents, c.dial().send(smallWrite))
			agents[n].answer()
			c.awaitParked(n + 1)
		}
		for _, agent := range agents {
			require.Equal(t, "200 goroutine hi", agent.send(smallWrite).answer())
			c.awaitParked(len(agents))
		}
		c.memory.Store(256 << 10)
		c.dial() // The listener makes room as it accepts.
		c.await(func() bool { loops, _ := c.count(); return loops < len(agents) })
	})
}

func TestCatchUpFindsARequestOnAConnectionThatHasLongRested(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		read, free := make(chan struct{}), make(chan struct{})
		c := startCrowd(t, secure, time.Hour, func(_ http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Slow") != "" {
				close(read)
				<-free
			}
			conntrack.MarkSeen(r.Context())
		})
		agent := c.parkedClient()
		for range 3 {
			require.True(t, c.listener.CatchUp(t.Context()))
		}
		agent.send(withHeader("Slow: yes"))
		<-read
		require.False(t, c.catchesUpSoon(), "the request has left the kernel, and has not been seen")
		close(free)
		require.True(t, c.listener.CatchUp(t.Context()))
	})
}
