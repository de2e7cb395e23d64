package rpc_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

// An orderedLog is a node that records the bodies of the calls that its Order admits.
type orderedLog struct {
	order *rpc.Order
	term  atomic.Uint64
	// far's link to the node can be held up, and near's cannot.
	far, near *rpc.Network
	// passing is how many more reads get through from far. One more is then held up, for as long as it stays negative.
	passing atomic.Int64
	// distance is added to each of those reads.
	distance atomic.Int64

	mu      sync.Mutex
	entries []string
}

type heldConn struct {
	net.Conn
	log *orderedLog
}

// Read is also slow, so that no two events fall on the same instant of the bubble's clock.
func (c heldConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	time.Sleep(time.Duration(c.log.distance.Load()))
	c.log.passing.Add(-1)
	for time.Sleep(time.Millisecond); c.log.passing.Load() < 0; {
		time.Sleep(time.Millisecond)
	}
	return n, err
}

const freely = 1 << 40

func newOrderedLog(t *testing.T) *orderedLog {
	l := &orderedLog{}
	l.order = rpc.NewOrder(l.term.Load)
	l.passing.Store(freely)
	var wires rpctest.Network
	server := wires.Start(t, rpc.Config{Self: 1, Wrap: func(conn net.Conn, from rpc.NodeID) net.Conn {
		if from == 2 {
			return heldConn{conn, l}
		}
		return conn
	}})
	l.far, l.near = wires.Start(t, rpc.Config{Self: 2}), wires.Start(t, rpc.Config{Self: 3})
	for _, n := range []*rpc.Network{server, l.far, l.near} {
		n.Join(1)
	}
	for m, admit := range map[rpc.Method]func(context.Context, func()) error{"change": l.order.Change, "follow": l.order.Follow} {
		server.Handle(m, func(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
			return nil, admit(ctx, func() {
				l.mu.Lock()
				defer l.mu.Unlock()
				l.entries = append(l.entries, string(body))
			})
		})
	}
	t.Cleanup(func() { l.passing.Store(freely) })
	require.NoError(t, send(t, l.far, "follow", "first"))
	return l
}

func send(t *testing.T, from *rpc.Network, m rpc.Method, body string) error {
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := from.Call(ctx, 1, rpc.Write, m, []byte(body))
	return err
}

func (l *orderedLog) heal() []string {
	l.passing.Store(freely)
	time.Sleep(100 * time.Millisecond)
	synctest.Wait()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.entries
}

func TestACallThatWasGivenUpFollowsNoLaterChange(t *testing.T) {
	for name, c := range map[string]struct {
		method  rpc.Method
		passing int64
	}{
		"a change is held up":         {"change", 0},
		"its confirmation is held up": {"change", 1},
		"a write is held up":          {"follow", 0},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				l := newOrderedLog(t)
				l.passing.Store(c.passing)
				require.Error(t, send(t, l.far, c.method, "late"))
				require.NoError(t, send(t, l.near, "change", "later"))
				require.Equal(t, []string{"first", "later"}, l.heal())
			})
		})
	}
}

func TestACallThatWasGivenUpFollowsNoOtherLeadersChange(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newOrderedLog(t)
		l.passing.Store(0)
		require.Error(t, send(t, l.far, "follow", "late"))
		l.term.Add(2)
		require.Equal(t, []string{"first"}, l.heal())
	})
}

func TestASlowCallThatIsStillAwaitedIsAdmitted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newOrderedLog(t)
		l.passing.Store(0)
		slow := make(chan error)
		go func() { slow <- send(t, l.far, "follow", "slow") }()
		time.Sleep(10 * time.Millisecond)
		require.NoError(t, send(t, l.near, "change", "quick"))
		require.Equal(t, []string{"first", "quick", "slow"}, l.heal())
		require.NoError(t, <-slow)

		// The connection has answered since the change, so one read is all that the next call takes.
		l.passing.Store(1)
		require.NoError(t, send(t, l.far, "follow", "next"))
	})
}

func TestAStreamOfNearChangesShutsOutNoFarCaller(t *testing.T) {
	for _, method := range []rpc.Method{"change", "follow"} {
		t.Run(string(method), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				l := newOrderedLog(t)
				l.distance.Store(int64(300 * time.Millisecond))
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				var near sync.WaitGroup
				defer near.Wait()
				defer cancel()
				near.Go(func() {
					for ctx.Err() == nil {
						_, _ = l.near.Call(ctx, 1, rpc.Write, "change", nil)
						time.Sleep(20 * time.Millisecond)
					}
				})
				_, err := l.far.Call(ctx, 1, rpc.Write, method, []byte("far"))
				l.distance.Store(0)
				require.NoError(t, err)
			})
		})
	}
}

func TestAStreamOfNearChangesShutsOutNoCallerThatIsOverASecondAway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newOrderedLog(t)
		l.distance.Store(int64(1200 * time.Millisecond))
		defer time.Sleep(2 * time.Second) // The last slow read ends.
		defer l.distance.Store(0)
		change := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			_, err := l.far.Call(ctx, 1, rpc.Write, "change", []byte("far"))
			return err
		}
		require.NoError(t, change(), "the link is good enough while nobody else makes changes")

		ctx, cancel := context.WithCancel(t.Context())
		var near sync.WaitGroup
		defer near.Wait()
		defer cancel()
		near.Go(func() {
			for ctx.Err() == nil {
				_, _ = l.near.Call(ctx, 1, rpc.Write, "change", nil)
				time.Sleep(20 * time.Millisecond)
			}
		})
		require.NoError(t, change(), "the far caller was shut out")
	})
}

// Each attempt has time for one question, and not for two.
func TestAFarCallerThatIsOvertakenOnceGoesFirstAtItsNextAttempt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newOrderedLog(t)
		l.distance.Store(int64(1200 * time.Millisecond))
		defer time.Sleep(2 * time.Second) // The last slow read ends.
		defer l.distance.Store(0)
		ctx, cancel := context.WithCancel(t.Context())
		var near sync.WaitGroup
		defer near.Wait()
		defer cancel()
		near.Go(func() {
			for ctx.Err() == nil {
				_, _ = l.near.Call(ctx, 1, rpc.Write, "change", nil)
				time.Sleep(20 * time.Millisecond)
			}
		})
		attempt := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			_, err := l.far.Call(ctx, 1, rpc.Write, "change", []byte("far"))
			return err
		}
		require.Error(t, attempt(), "nothing has shown yet that the caller is far")
		time.Sleep(3 * time.Second)
		require.NoError(t, attempt())
	})
}

func TestACallerThatIsCutOffHoldsUpOtherChangesForTwoOfItsRoundTripsAtMost(t *testing.T) {
	for roundTrip, most := range map[time.Duration]time.Duration{0: 10 * time.Millisecond, time.Second: 2100 * time.Millisecond, time.Minute: 5100 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				l := newOrderedLog(t)
				l.distance.Store(int64(roundTrip))
				_, err := l.far.Call(t.Context(), 1, rpc.Write, "change", []byte("far"))
				require.NoError(t, err)
				l.distance.Store(0)
				l.passing.Store(1)
				require.Error(t, send(t, l.far, "change", "late"))

				began := time.Now()
				_, err = l.near.Call(t.Context(), 1, rpc.Write, "change", []byte("near"))
				require.NoError(t, err)
				require.Less(t, time.Since(began), most)
				require.NoError(t, send(t, l.near, "change", "next"))
				require.Equal(t, []string{"first", "far", "near", "next"}, l.heal())
			})
		})
	}
}
