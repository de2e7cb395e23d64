//go:build slow

package conntrack

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// rush has so many senders connect at once, to a node that signs 50 handshakes a second. Each waits 30 s, as Prometheus
// does, and tries again a second after a failure. It returns how many had an answer in time, and the signatures made.
func rush(t *testing.T, senders int, within time.Duration) (served, signed int64) {
	key := &slowKey{takes: 20 * time.Millisecond * time.Duration(max(1, runtime.GOMAXPROCS(0)/2))}
	in := serveFleet(t, limitsOf(100_000, 1<<40), key, nil)
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	try := func() bool {
		ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		c, err := (&tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}).DialContext(ctx, "tcp", in.Addr().String())
		if err != nil {
			return false
		}
		defer c.Close()
		defer context.AfterFunc(ctx, func() { _ = c.Close() })()
		_, _ = io.WriteString(c, get("fleet", "/"))
		_, err = http.ReadResponse(bufio.NewReader(c), nil)
		return err == nil
	}
	var answered atomic.Int64
	var all sync.WaitGroup
	for range senders {
		all.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				if try() {
					answered.Add(1)
					return
				}
			}
		})
	}
	all.Wait()
	return answered.Load(), key.signed.Load()
}

// 2,500 handshakes are 50 s of work. In order of arrival, each is signed when it is too late to finish.
func TestARushOfHandshakesIsWorkedOff(t *testing.T) {
	t.Parallel()
	served, signed := rush(t, 2500, 3*time.Minute)
	require.Greater(t, served, signed*3/4, "senders served, for %d signatures", signed)
	require.EqualValues(t, 2500, served)
}

// A line that is worked off within the deadline turns nobody away, and wastes no signature.
func TestAShortLineOfHandshakesFailsNone(t *testing.T) {
	t.Parallel()
	served, signed := rush(t, 200, time.Minute)
	require.EqualValues(t, 200, served)
	require.EqualValues(t, 200, signed)
}
