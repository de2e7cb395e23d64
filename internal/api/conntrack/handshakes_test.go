package conntrack

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// A slowKey takes its time over each signature, without using a processor.
type slowKey struct {
	crypto.Signer
	takes  time.Duration
	signed atomic.Int64
}

func (k *slowKey) Sign(random io.Reader, digest []byte, opts crypto.SignerOpts) ([]byte, error) {
	time.Sleep(k.takes)
	k.signed.Add(1)
	return k.Signer.Sign(random, digest, opts)
}

// serveFleet serves as a node does, with TLS unless key is nil. A request for /stuck is never answered.
func serveFleet(t *testing.T, limits Limits, key *slowKey, stuck chan<- context.Context) *Listener {
	in := listenWithin(t, limits)
	serveFleetOn(t, in, key, stuck)
	return in
}

func serveFleetOn(t *testing.T, in *Listener, key *slowKey, stuck chan<- context.Context) {
	server := &http.Server{ReadHeaderTimeout: 10 * time.Second, ErrorLog: log.New(io.Discard, "", 0)}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		Identify(w, r, r.Host)
		MarkSeen(r.Context())
		if r.URL.Path == "/stuck" {
			stuck <- r.Context()
			<-r.Context().Done()
		}
	})
	ConfigureServer(server)
	var listener net.Listener = in
	if key != nil {
		var err error
		key.Signer, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(t, err)
		template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}
		cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key.Signer)
		require.NoError(t, err)
		listener = tls.NewListener(in, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: key}}})
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
}

// overBudget has more agents than the budget has room for come one after another, while a write is under way.
func overBudget(t *testing.T, key *slowKey) {
	stuck := make(chan context.Context, 1)
	in := serveFleet(t, limitsOf(10_000, 100*connectionBytes), key, stuck)
	dial := func() net.Conn {
		if key == nil {
			return send(t, in, "")
		}
		return tls.Client(send(t, in, ""), &tls.Config{InsecureSkipVerify: true})
	}
	_, err := io.WriteString(dial(), get("fleet", "/stuck"))
	require.NoError(t, err)
	write := <-stuck
	askedToClose := 0
	for range 150 {
		c := dial()
		if !keptAlive(t, c, "fleet") {
			askedToClose++
			_ = c.Close()
		}
	}
	require.NoError(t, write.Err(), "the write was evicted, and %d of 150 agents were asked to take turns", askedToClose)
	require.NotZero(t, askedToClose)
}

func TestAgentsWithTLSTakeTurnsBeforeAWriteIsEvicted(t *testing.T) { overBudget(t, &slowKey{}) }

func TestAgentsWithoutTLSTakeTurnsBeforeAWriteIsEvicted(t *testing.T) { overBudget(t, nil) }

// orderOfTurns has some handshakes wait for the only turn, and returns the order in which they get it. Each is named by its
// address, a letter, and then by a digit. Those with a capital letter have begun.
func orderOfTurns(t *testing.T, arrivals ...string) []string {
	return orderWithShortLine(t, 0, arrivals...)
}

func orderWithShortLine(t *testing.T, short int, arrivals ...string) (order []string) {
	bubble.Test(t, func(t *testing.T) {
		turns := newTurns(1, short)
		require.True(t, turns.take("", false, nil))
		for _, name := range arrivals {
			go func() {
				turns.take(strings.ToLower(name[:1]), name[0] < 'a', nil)
				order = append(order, name)
				turns.give()
			}()
			synctest.Wait()
		}
		turns.give()
		synctest.Wait()
	})
	return order
}

func TestHandshakesThatHaveBegunGoFirstAndThenTheNewest(t *testing.T) {
	require.Equal(t, []string{"A2", "A4", "a3", "a1"}, orderOfTurns(t, "a1", "A2", "a3", "A4"))
	require.Equal(t, []string{"B1", "D1", "c1", "a1"}, orderOfTurns(t, "a1", "B1", "c1", "D1"))
}

func TestAShortLineOfHandshakesIsServedInOrder(t *testing.T) {
	require.Equal(t, []string{"a5", "a4", "a1", "a2", "a3"}, orderWithShortLine(t, 3, "a1", "a2", "a3", "a4", "a5"))
}

func TestAFloodOfHandshakesDelaysOnlyItsOwnAddress(t *testing.T) {
	require.Equal(t, []string{"f3", "a1", "f2", "f1"}, orderOfTurns(t, "a1", "f1", "f2", "f3"))
	require.Equal(t, []string{"F1", "A1", "F2", "F3"}, orderOfTurns(t, "F1", "F2", "F3", "A1"))
	order := orderOfTurns(t, append(slices.Repeat([]string{"F1"}, 100), "a1")...)
	require.Equal(t, begunPerFresh, slices.Index(order, "a1"))
}

func TestNoHandshakeIsSignedForAClientThatHasGone(t *testing.T) {
	key := &slowKey{}
	in := serveFleet(t, limitsOf(1000, 1<<30), key, nil)
	takeAllTurns(in)
	client := send(t, in, "")
	go func() { _ = tls.Client(client, &tls.Config{InsecureSkipVerify: true}).Handshake() }() // It fails when the connection closes.
	awaitHandshakes(t, in, 1)
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return in.openConns()[0].hungUp() }, time.Minute, time.Millisecond)
	in.turns.give()
	require.Eventually(t, func() bool { return in.open.Load() == 0 }, time.Minute, time.Millisecond)
	require.Zero(t, key.signed.Load())
}

func takeAllTurns(in *Listener) {
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		in.turns.take("", true, nil)
	}
}

// awaitHandshakes waits until so many addresses have a handshake that waits for its turn.
func awaitHandshakes(t *testing.T, in *Listener, addresses int) {
	require.Eventually(t, func() bool { return in.turns.waiting() == addresses }, time.Minute, time.Millisecond)
}

// longestWaitOfRepeaters has some clients keep coming straight back to a node that signs 500 handshakes a second and is
// paused once, at the start. It returns the longest wait that began after the first few seconds, and whether the line counts as long.
func longestWaitOfRepeaters(t *testing.T, clients int, pause time.Duration) (longest time.Duration, crowded bool) {
	bubble.Test(t, func(t *testing.T) {
		turns := newTurns(1, 100)
		require.True(t, turns.take("", false, nil))
		settled := time.Now().Add(pause + 2*time.Second)
		end := settled.Add(20 * time.Second)
		waits := make([]time.Duration, clients)
		var all sync.WaitGroup
		for i := range clients {
			all.Go(func() {
				for came := time.Now(); came.Before(end); came = time.Now() {
					granted := turns.take("flood", false, time.After(longestHandshakeWait))
					if came.After(settled) {
						waits[i] = max(waits[i], time.Since(came))
					}
					if granted {
						time.Sleep(2 * time.Millisecond)
						turns.give()
					}
				}
			})
			time.Sleep(pause / time.Duration(clients))
		}
		turns.give()
		time.Sleep(10 * time.Second)
		crowded = turns.crowded()
		all.Wait()
		longest = slices.Max(waits)
	})
	return longest, crowded
}

// Such a line is over the length that is short at any pace. A pause makes it long for a moment, and that must not last.
func TestALineThatTheNodeSignsWithinASecondKeepsNobodyWaitingLonger(t *testing.T) {
	for _, pause := range []time.Duration{0, 3 * time.Second} {
		longest, crowded := longestWaitOfRepeaters(t, 400, pause)
		require.Less(t, longest, handshakePatience, "after a pause of %v", pause)
		require.False(t, crowded, "a throttle would turn some away, which holds every tenant")
	}
	_, crowded := longestWaitOfRepeaters(t, 600, 0)
	require.True(t, crowded, "a line that takes over a second is not long")
}

// Each of a stranger's handshakes comes from a new address, while a load balancer opens a connection every few seconds.
func TestEverNewAddressesDoNotShutOutOneThatComesAgain(t *testing.T) {
	for clients, longest := range map[int]time.Duration{50: handshakePatience, 400: handshakePatience, 1000: longestHandshakeWait} {
		bubble.Test(t, func(t *testing.T) {
			turns := newTurns(1, 100)
			shake := func(address string) (granted bool) {
				if granted = turns.take(address, false, time.After(longestHandshakeWait)); granted {
					time.Sleep(2 * time.Millisecond)
					turns.give()
				}
				return granted
			}
			end := time.Now().Add(30 * time.Second)
			var all sync.WaitGroup
			defer all.Wait()
			for i := range clients {
				all.Go(func() {
					for n := 0; time.Now().Before(end); n++ {
						shake(fmt.Sprint(i, "/", n))
					}
				})
			}
			for time.Sleep(3 * time.Second); time.Now().Before(end); time.Sleep(1001 * time.Millisecond) {
				came := time.Now()
				require.True(t, shake("balancer"), "it was shut out by %d clients", clients)
				require.Less(t, time.Since(came), longest, "with %d clients", clients)
			}
		})
	}
}

// A hundred addresses keep the line long. Senders, each from an address of its own, need two in five of the node's 500 turns a second.
func TestAFloodFromTheSameAddressesDelaysNoOther(t *testing.T) {
	const turn = 2 * time.Millisecond
	var l line
	for i := range 2000 {
		l.add(&waiter{address: fmt.Sprint("flood ", i%100)})
	}
	random, came := mathrand.New(mathrand.NewPCG(1, 2)), map[*waiter]time.Duration{}
	for now := time.Duration(0); now < 2*time.Minute; now += turn {
		for i := range 10 {
			if random.IntN(25) == 0 {
				w := &waiter{address: fmt.Sprint("sender ", now, i)}
				came[w] = now
				l.add(w)
			}
		}
		w := l.next(true)
		if _, isSender := came[w]; !isSender {
			l.add(&waiter{address: w.address})
		}
		delete(came, w)
		for _, at := range came {
			require.Less(t, now-at, handshakePatience, "a sender waited behind the flood")
		}
	}
}
