package writeloop

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/convoy"
)

// An echoWrite pauses once, and answers with its body. It calls arrive before it is seen, and resume after the pause.
type echoWrite struct {
	ctx            context.Context
	head           rest.Head
	arrive, resume func(*echoWrite)
	body           []byte
}

func (w *echoWrite) Prefetch()                     {}
func (w *echoWrite) Tenant() string                { return "shop" }
func (w *echoWrite) Answer(to http.ResponseWriter) { fmt.Fprintf(to, "lane %s", w.body) }

func (w *echoWrite) Store(body io.Reader, t *convoy.Task) (paused bool) {
	if w.body != nil {
		w.resume(w)
		return false
	}
	w.arrive(w)
	conntrack.MarkSeen(w.ctx)
	w.body, _ = io.ReadAll(body)
	time.AfterFunc(rand.N(2*time.Millisecond), func() {
		var c convoy.Convoy
		t.Wake(&c)
		c.Start()
	})
	return true
}

// openLane takes all that is offered but the tenant "odd". It must precede the first client.
func (c *crowd) openLane(arrive, resume func(*echoWrite)) *crowd {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Lane = func(ctx conntrack.Context, head *rest.Head) Write {
		if head.Tenant == "odd" {
			return nil
		}
		return &echoWrite{ctx: &ctx, head: *head, arrive: arrive, resume: resume}
	}
	return c
}

func nothing(*echoWrite) {}

func TestTheHandlerGetsWhatTheLaneDoesNotTakeWithAllItsBytes(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		c := startCrowd(t, secure, time.Hour, whoServes).openLane(nothing, nothing)
		agent, long := c.parkedClient(), strings.Repeat("0123456", maxBodyBytes/7)
		for request, want := range map[string]string{
			smallWrite:                                   "200 lane hi",
			writeOf(long):                                "200 lane " + long,
			withHeader("x-request-id: 7"):                "200 lane hi",
			withHeader("x-scope-orgid: odd"):             "200 task hi",
			withHeader("Origin: https://example.com"):    "200 task hi",
			withHeader("User-Agent: a\r\nUser-Agent: b"): "200 goroutine hi",
			withHeader("Content-Length: 2"):              "200 goroutine hi",
			writeOf(long + "........"):                   "200 goroutine " + long + "........",
		} {
			require.Equal(t, want, agent.send(request).answer())
			for range writesToPark {
				agent.send(smallWrite).answer()
			}
			c.awaitParked(1)
		}
		agent.send(smallWrite + writeOf("ho"))
		require.Equal(t, "200 lane hi", agent.answer())
		require.Contains(t, agent.answer(), " ho")
	})
}

// The kernel is the oracle for which requests have reached the machine.
func TestCatchUpPassesNoRequestOnEitherPath(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		const agents, requests = 8, 150
		var arrived, seen [agents]atomic.Int64
		var finished, inLane atomic.Int64
		see := func(agent string) {
			if n, err := strconv.Atoi(agent); err == nil {
				time.Sleep(rand.N(2 * time.Millisecond))
				seen[n].Add(1)
			}
		}
		c := startCrowd(t, secure, time.Hour, func(_ http.ResponseWriter, r *http.Request) {
			see(r.UserAgent())
			conntrack.MarkSeen(r.Context())
		}).openLane(func(w *echoWrite) { see(w.head.UserAgent) }, func(*echoWrite) { inLane.Add(1) })
		for n := range agents {
			agent := c.dial()
			segments := segmentsFrom(agent)
			go func() {
				defer finished.Add(1)
				for i := range requests {
					before := segments()
					tenant := []string{"plain", "plain", "odd"}[i%3]
					agent.send(withHeader(fmt.Sprint("User-Agent: ", n, "\r\nX-Scope-OrgID: ", tenant)))
					if segments() > before {
						arrived[n].Store(int64(i + 1))
					}
					agent.answer()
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
		require.Positive(t, inLane.Load())
	})
}

func TestAWriteInTheLaneLearnsThatItsSenderHasGone(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		asked, gone := make(chan bool), make(chan struct{})
		c := startCrowd(t, secure, time.Hour, whoServes).openLane(nothing, func(w *echoWrite) {
			conntrack.CancelIfGone(w.ctx)
			asked <- w.ctx.Err() == nil
			for w.ctx.Err() == nil {
				time.Sleep(time.Millisecond)
				conntrack.CancelIfGone(w.ctx)
			}
			close(gone)
		})
		agent := c.parkedClient().send(smallWrite)
		require.True(t, <-asked)
		require.NoError(t, agent.Close())
		<-gone
		c.await(func() bool { loops, _ := c.count(); return loops == 0 })
	})
}

func TestAWriteInTheLaneKnowsHowLongItHasLainUnread(t *testing.T) {
	const lies = 100 * time.Millisecond
	ages := make(chan time.Duration, 1)
	c := startCrowd(t, false, time.Hour, whoServes).openLane(func(w *echoWrite) { ages <- conntrack.Age(w.ctx) }, nothing)
	agent := c.parkedClient()
	c.held.Lock()
	c.await(func() bool { return c.asking.Load() > 0 })
	agent.send(smallWrite)
	c.await(func() bool { return len(c.sweeper.Load().set.Readable(nil)) == 1 })
	time.Sleep(lies)
	c.held.Unlock()
	require.Greater(t, <-ages, lies/2)
}

func TestAPanicInTheLaneEndsOnlyItsConnection(t *testing.T) {
	c := startCrowd(t, false, time.Hour, whoServes).openLane(nothing, func(w *echoWrite) {
		if w.head.Tenant == "bug" {
			panic("a bug")
		}
	})
	unlucky, other := c.parkedClient(), c.parkedClient()
	unlucky.send(withHeader("X-Scope-OrgID: bug"))
	require.Equal(t, "200 lane hi", other.send(smallWrite).answer())
	unlucky.requireClosed()
}
