package writeloop

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/harborlight/tidemark/internal/api/conntrack"
)

// A crowd is a server that sweeps.
type crowd struct {
	*Server
	t        *testing.T
	listener *conntrack.Listener
	secure   *tls.Config
	memory   *atomic.Int64 // for connections
	// calm says that the node is not crowded. No sweep follows the next while held is locked.
	calm      atomic.Bool
	held      sync.Mutex
	asking    atomic.Int32
	endSweeps func()
}

func withAndWithoutTLS(t *testing.T, test func(t *testing.T, secure bool)) {
	t.Run("plain", func(t *testing.T) { test(t, false) })
	t.Run("TLS", func(t *testing.T) { test(t, true) })
}

func startCrowd(t *testing.T, secure bool, idleTimeout time.Duration, handler http.HandlerFunc, changes ...func(*crowd)) *crowd {
	memory := new(atomic.Int64)
	memory.Store(1 << 30)
	listener, err := conntrack.Listen("127.0.0.1:0", conntrack.Limits{
		Connections: func() int { return 10_000 }, Bytes: memory.Load, Handshakes: 1000,
	})
	require.NoError(t, err)
	test := &httptest.Server{Listener: listener, Config: &http.Server{
		ReadTimeout: time.Hour, WriteTimeout: time.Hour, IdleTimeout: idleTimeout, ErrorLog: log.New(io.Discard, "", 0),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			conntrack.Identify(w, r, "shop")
			handler(w, r)
		}),
	}}
	conntrack.ConfigureServer(test.Config)
	c := &crowd{Server: New(test.Config, func(path string) bool { return path == "/write" }), t: t, listener: listener, memory: memory}
	c.linger = time.Hour
	for _, change := range changes {
		change(c)
	}
	if secure {
		test.StartTLS()
		c.secure = test.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		c.secure.ServerName, c.secure.DynamicRecordSizingDisabled = "127.0.0.1", true
	} else {
		test.Start()
	}
	ctx, cancel := context.WithCancel(context.Background())
	var sweeping sync.WaitGroup
	sweeping.Go(func() { assert.NoError(t, c.Sweep(ctx, c.pace, listener.Hurry())) })
	c.endSweeps = func() { cancel(); sweeping.Wait() }
	t.Cleanup(func() { _ = c.Close(); c.endSweeps() })
	c.await(func() bool { w := c.sweeper.Load(); return w != nil && w.crowded.Load() != c.calm.Load() })
	return c
}

func (c *crowd) pace() (time.Duration, bool) {
	if !c.held.TryLock() {
		c.asking.Add(1)
		c.held.Lock()
	}
	defer c.held.Unlock()
	return time.Millisecond, !c.calm.Load()
}

func (c *crowd) await(condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, 2*time.Minute, time.Millisecond)
}

func (c *crowd) catchesUpSoon() bool {
	brief, cancel := context.WithTimeout(c.t.Context(), 100*time.Millisecond)
	defer cancel()
	return c.listener.CatchUp(brief)
}

func (c *crowd) count() (loops, parkedLoops int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for l := range c.loops {
		if l.state.Load() == parked {
			parkedLoops++
		}
	}
	return len(c.loops), parkedLoops
}

func (c *crowd) awaitParked(n int) {
	c.t.Helper()
	c.await(func() bool { _, have := c.count(); return have == n })
}

func (c *crowd) dial() client {
	agent := dial(c.t, c.listener.Addr().String())
	if c.secure != nil {
		agent.stream = tls.Client(agent.stream, c.secure)
		agent.answers = bufio.NewReader(agent.stream)
	}
	return agent
}

// parkedClient may be called only while all other connections are parked.
func (c *crowd) parkedClient() client {
	before, _ := c.count()
	agent := c.dial().send(strings.Repeat(smallWrite, writesToPark))
	for range writesToPark {
		agent.answer()
	}
	c.awaitParked(before + 1)
	return agent
}

// whoServes answers with how a request was served, and with its body.
func whoServes(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Panic") != "" {
		panic("a bug")
	}
	by := "goroutine"
	if TaskOf(r.Context()) != nil {
		by = "task"
	}
	body, _ := io.ReadAll(r.Body)
	fmt.Fprintf(w, "%s %s", by, body)
}

func writeOf(body string) string {
	return fmt.Sprintf("POST /write HTTP/1.1\r\nHost: tidemark\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

func TestOnlyTheSmallWritesOfACrowdedNodeAreSwept(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		c := startCrowd(t, secure, time.Hour, whoServes)
		agent := c.parkedClient()
		require.Equal(t, "200 task hi", agent.send(smallWrite).answer())
		c.awaitParked(1)
		backfill := withHeader("X-Tidemark-Backfill: true")
		agent.send(backfill).answer()
		require.Equal(t, "200 goroutine hi", agent.send(backfill).answer())
		for range writesToPark {
			agent.send(smallWrite).answer()
		}
		c.awaitParked(1)
		require.Equal(t, "200 goroutine", agent.send(query).answer())
		for range mixedWritesToPark {
			require.Equal(t, "200 goroutine hi", agent.send(smallWrite).answer())
		}
		c.awaitParked(1)
		c.calm.Store(true)
		c.await(func() bool { return !c.sweeper.Load().crowded.Load() })
		require.Equal(t, "200 goroutine hi", agent.send(smallWrite).answer())
	})
}

func TestSweptConnectionsLoseNothingHoweverRequestsAreCut(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		c := startCrowd(t, secure, time.Hour, whoServes)
		random := rand.New(rand.NewPCG(1, 2))
		agent := c.parkedClient()
		for round := range 60 {
			var text string
			var bodies []string
			for i := range random.IntN(3) {
				body := strings.Repeat(fmt.Sprint(round, i, ","), 1<<random.IntN(15))
				text, bodies = text+writeOf(body)+[]string{"", "", "\r\n"}[random.IntN(3)], append(bodies, body)
			}
			text, bodies = text+smallWrite, append(bodies, "hi")
			cut := random.IntN(min(len(text), 1<<random.IntN(16)))
			go func() {
				_, _ = io.WriteString(agent, text[:cut])
				time.Sleep(3 * time.Millisecond)
				_, _ = io.WriteString(agent, text[cut:])
			}()
			for _, body := range bodies {
				require.Contains(t, []string{"200 task " + body, "200 goroutine " + body}, agent.answer())
			}
			agent.send(smallWrite).answer()
			c.awaitParked(1)
		}
	})
}

func TestCatchUpWaitsForARequestThatNoSweepHasFound(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		c := startCrowd(t, secure, time.Hour, whoServes)
		agent := c.parkedClient()
		func() {
			c.held.Lock()
			defer c.held.Unlock()
			c.await(func() bool { return c.asking.Load() > 0 })
			require.True(t, c.listener.CatchUp(t.Context()), "an idle connection delays no heartbeat")
			agent.send(smallWrite)
			c.await(func() bool { return len(c.sweeper.Load().set.Readable(nil)) == 1 })
			require.False(t, c.catchesUpSoon())
		}()
		require.True(t, c.listener.CatchUp(t.Context()))
		require.Equal(t, "200 task hi", agent.answer())
	})
}

// segmentsFrom returns a function that counts the segments which the server's kernel has had from a client.
func segmentsFrom(agent client) func() uint32 {
	agent.send(smallWrite).answer()
	for fd := range 1 << 16 {
		peer, _ := unix.Getpeername(fd)
		if address, ok := peer.(*unix.SockaddrInet4); ok && address.Port == agent.LocalAddr().(*net.TCPAddr).Port {
			copied, err := unix.Dup(fd)
			require.NoError(agent.t, err)
			agent.t.Cleanup(func() { _ = unix.Close(copied) })
			return func() uint32 {
				info, err := unix.GetsockoptTCPInfo(copied, unix.IPPROTO_TCP, unix.TCP_INFO)
				assert.NoError(agent.t, err)
				return info.Data_segs_in
			}
		}
	}
	require.FailNow(agent.t, "the server has no such connection")
	return nil
}

// The kernel is the oracle for which requests have reached the machine.
func TestCatchUpPassesNoRequestWhileConnectionsComeAndGo(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		const agents, requests = 8, 150
		var arrived, seen [agents]atomic.Int64
		c := startCrowd(t, secure, time.Hour, func(w http.ResponseWriter, r *http.Request) {
			if n, err := strconv.Atoi(r.Header.Get("Agent")); err == nil {
				time.Sleep(rand.N(2 * time.Millisecond))
				seen[n].Add(1)
			}
			conntrack.MarkSeen(r.Context())
		})
		var finished atomic.Int64
		for n := range agents {
			agent := c.dial()
			segments := segmentsFrom(agent)
			go func() {
				defer finished.Add(1)
				for i := range requests {
					before := segments()
					agent.send(withHeader(fmt.Sprint("Agent: ", n)))
					if segments() > before {
						arrived[n].Store(int64(i + 1))
					}
					agent.answer()
					if i%(n+3) == 0 {
						agent.send(withHeader("Pragma: for net/http")).answer()
					}
				}
			}()
		}
		for finished.Load() < agents {
			var before [agents]int64
			for n := range agents {
				before[n] = arrived[n].Load()
			}
			assert.True(t, c.listener.CatchUp(t.Context()))
			for n := range agents {
				assert.GreaterOrEqual(t, seen[n].Load(), before[n])
			}
		}
	})
}

// The first request fills the loop's buffer exactly, which leaves the second in the kernel, or in the buffer of TLS.
func TestARequestInABufferIsNotLeftBehind(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		first := withHeader("Padding: " + strings.Repeat("x", 4096-len(withHeader("Padding: "))))
		agent := startCrowd(t, secure, time.Hour, whoServes).parkedClient().send(first + writeOf("ho"))
		require.Equal(t, "200 task hi", agent.answer())
		require.Contains(t, agent.answer(), " ho")
	})
}

func TestAClientThatStallsHoldsUpNoOther(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		c := startCrowd(t, secure, time.Hour, whoServes)
		slow, prompt := c.parkedClient(), c.parkedClient()
		slow.send(strings.TrimSuffix(smallWrite, "i"))
		c.awaitParked(1)
		require.Equal(t, "200 task hi", prompt.send(smallWrite).answer())
		require.True(t, c.listener.CatchUp(t.Context()))
		require.Equal(t, "200 task ho", slow.send("o").answer())
	})
}

func TestAParkedConnectionEnds(t *testing.T) {
	for why, end := range map[string]func(*crowd, client){
		"its client hangs up": func(_ *crowd, agent client) { _ = agent.CloseWrite() },
		"its handler panics":  func(_ *crowd, agent client) { agent.send(withHeader("Panic: yes")) },
		"the server shuts down": func(c *crowd, _ client) {
			require.NoError(c.t, c.Shutdown(c.t.Context()))
		},
		"the server closes after its last sweep": func(c *crowd, _ client) {
			c.endSweeps()
			_ = c.Close()
		},
		"it is evicted": func(c *crowd, _ client) {
			c.mu.Lock()
			defer c.mu.Unlock()
			for l := range c.loops {
				_ = l.conn.Close()
			}
		},
	} {
		t.Run(why, func(t *testing.T) {
			withAndWithoutTLS(t, func(t *testing.T, secure bool) {
				c := startCrowd(t, secure, time.Hour, whoServes)
				agent := c.parkedClient()
				end(c, agent)
				agent.requireClosed()
				c.await(func() bool { loops, _ := c.count(); return loops == 0 })
			})
		})
	}
	t.Run("it is idle for too long", func(t *testing.T) {
		agent := startCrowd(t, false, time.Second, whoServes).dial().send(strings.Repeat(smallWrite, writesToPark))
		for range writesToPark {
			agent.answer()
		}
		agent.requireClosed()
	})
}
