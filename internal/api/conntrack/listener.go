// Package conntrack is the TCP listener for clients. It tracks their connections, for two purposes.
//
// The first is to know when the node has seen every request that has reached its machine. An intake's heartbeat
// promises that it has accounted for all writes that arrived before a certain time, and the watermark advances on that
// promise. Counting the requests in HTTP handlers is not enough: on a node that is short of processor time, a request
// may still be in the kernel's accept queue, in a socket, or in a goroutine that has read it and waits to run.
// [Listener.CatchUp] waits for all three, and handlers call [MarkSeen] once a request is accounted for.
//
// The second is to keep the connections within their [Limits]. Each is charged for the memory that its client can make
// it hold. It belongs to the tenant that last authenticated on it; until then it is anonymous, and its client is known
// by address. At the limit the node goes on accepting, and evicts connections of the client that holds the most.
//
// Invariants:
//   - A connection is not evicted while it may hold a write that has reached the machine and has not been marked as
//     seen. So an eviction need not hold any watermark.
//   - Anonymous clients cannot evict a tenant's connections, and tenants cannot keep new connections out.
//   - A connection is flagged before it takes bytes from the kernel. CatchUp waits for it until it comes back for more
//     and finds none, or has read more than a write's headers take, or its request is marked as seen.
//   - CatchUp waits for the node alone. No client can prolong it, by sending slowly, without pause, or without reading
//     its answers. Requests for which the budget has no room are read at a least rate: see rousing.go. Only after
//     the node has delayed a handshake does CatchUp wait for its client, and for half as long at most: see delays.go.
//   - A connection has one unseen request at a time. http2.go sees to that for HTTP/2.
package conntrack

import (
	"context"
	"errors"
	"maps"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/wakeup"
)

const (
	firstPause, longestPause = 500 * time.Microsecond, 20 * time.Millisecond
	// pollAtOnce is within every system's limit.
	pollAtOnce = 1024
)

// A Listener is a net.Listener that tracks how much memory its connections hold, and whether they have unseen
// requests.
type Listener struct {
	*net.TCPListener
	// Missed, if it is set before the first Accept, is told when senders may be failing unseen: the system has no
	// room for a connection, the accept queue stays full, or TLS handshakes are given up or turned away. See delays.go.
	Missed func(how string)
	// HungUp, if it is set before the first Accept, is told of each connection that ends after its client has sent something,
	// such as the start of a handshake, and before its first request. CatchUp waits for that.
	HungUp func()
	// Overflowed, if it is set, is told by CatchUp of a tenant that opens connections so fast that the kernel may be turning some away.
	Overflowed func(tenant string)
	// Pipelined, if it is set, is told by CatchUp of each request that lies unread behind a write, and of how long that has taken.
	Pipelined func(tenant, address string, waited time.Duration)

	fd      int32
	limits  Limits
	started time.Time
	hurry   wakeup.Signal
	// round counts the rounds of CatchUp, and drained is the last whose queued connections have all been accepted.
	round, drained  atomic.Uint64
	closing, closed atomic.Bool
	// backlogHigh says that the accept queue was still at least half full at the end of that round.
	backlogHigh atomic.Bool
	// draining is the round that Accept is working on, and ahead is how many connections it has yet to accept for it.
	draining uint64
	ahead    int
	// fullRounds counts the latest rounds in a row at whose end the accept queue was all but full.
	fullRounds int

	// open counts the connections, and identified those that have a tenant. charged is their memory beyond the fixed cost.
	open, identified, charged atomic.Int64
	// resting counts those that rest, in quiet.
	resting atomic.Int64
	quiet   atomic.Pointer[QuietSet]

	// queuedBytes is how much of other requests a connection may have before the headers of one.
	queuedBytes int
	// secure says that the connections use TLS.
	secure atomic.Bool
	turns  *turns
	// floodedUntil is the time until which wasteful addresses may be turned away.
	floodedUntil atomic.Int64
	// calmRounds is the constant of that name, except in tests.
	calmRounds int

	// listing keeps unlistResting out of the middle of unsettled.
	listing sync.Mutex

	evicting sync.Mutex
	nextScan time.Duration

	mu             sync.Mutex
	conns, stirred map[*conn]struct{}
	tenants        map[string]int // how many connections each has
	// accepted counts the connections since the last round began, and opened counts those of them that each tenant has used.
	accepted int
	opened   map[string]int
	// tenantsAt counts the tenants' connections from each address. wasteful is by address too, and is pruned at forgetAt.
	tenantsAt map[string]int
	wasteful  map[string]*wasteful
	forgetAt  time.Duration
}

// Listen opens a TCP port.
func Listen(address string, limits Limits) (*Listener, error) {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	in := &Listener{
		TCPListener: l.(*net.TCPListener), limits: limits, started: time.Now(), hurry: wakeup.New(),
		conns: map[*conn]struct{}{}, stirred: map[*conn]struct{}{}, tenants: map[string]int{}, opened: map[string]int{},
		tenantsAt: map[string]int{}, wasteful: map[string]*wasteful{},
		turns: newTurns(max(1, runtime.GOMAXPROCS(0)/2), limits.Handshakes), calmRounds: calmRounds,
	}
	_, in.fd = descriptor(in.TCPListener)
	return in, nil
}

func (in *Listener) now() time.Duration { return time.Since(in.started) }

// Accept must have one caller at a time. If no connection can be evicted, it waits until the
// node has read their requests or their grace has run out. Heartbeats wait with it.
func (in *Listener) Accept() (net.Conn, error) {
	for {
		in.noteProgress()
		in.makeRoom()
		if in.full() && !in.closed.Load() {
			time.Sleep(time.Millisecond)
			continue
		}
		tcp, err := in.AcceptTCP()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			_ = in.SetDeadline(time.Time{}) // If it is closed, the next call says so.
			continue
		}
		if err != nil {
			if in.Missed != nil && !errors.Is(err, net.ErrClosed) {
				in.Missed(err.Error())
			}
			return nil, err
		}
		c := newConn(in, tcp)
		in.ahead--
		in.open.Add(1)
		in.mu.Lock()
		in.conns[c] = struct{}{}
		in.list(c)
		in.accepted++
		in.mu.Unlock()
		return c, nil
	}
}

// noteProgress tells CatchUp once the connections that were queued when it began have been accepted.
// The queue need not be empty, or a steady stream of connections would stop the heartbeats.
func (in *Listener) noteProgress() {
	round := in.round.Load()
	if in.drained.Load() == round {
		return
	}
	length, capacity := backlog(in.fd)
	if in.draining != round {
		in.draining = round
		in.ahead = length
	}
	if length == 0 || (in.ahead <= 0 && capacity > 1) {
		in.backlogHigh.Store(length > 0 && length >= capacity/2)
		in.noteFullness(length, capacity)
		in.drained.Store(round)
	}
}

// noteFullness reports an accept queue that stays full, whoever fills it. The kernel then drops any sender's attempts
// to connect. A moment of that harms nobody, since they are repeated after one second, and again after three.
func (in *Listener) noteFullness(length, capacity int) {
	const lastingRounds = 3
	if length == 0 || length < capacity-capacity/8 {
		in.fullRounds = 0
		return
	}
	in.fullRounds++
	if in.fullRounds >= lastingRounds && in.Missed != nil {
		in.Missed("its accept queue stays full, so senders may be unable to connect")
	}
}

// count adds a connection to those of its tenant, or takes it away. The caller holds mu.
func (in *Listener) count(c *conn, change int) {
	tenant := c.tenant
	if tenant == "" {
		return
	}
	in.identified.Add(int64(change))
	in.countTenant(tenant, change)
	in.tenantsAt[c.address] += change
	if in.tenantsAt[c.address] == 0 {
		delete(in.tenantsAt, c.address)
	}
}

func (in *Listener) countTenant(tenant string, change int) {
	if in.tenants[tenant] += change; change < 0 && in.tenants[tenant] == 0 {
		delete(in.tenants, tenant)
	}
}

// DisableKeepAlives makes each answer from now on the last on its connection. A node does this before it stops.
// Closing idle connections instead would fail the requests that clients are just sending on them.
func (in *Listener) DisableKeepAlives() { in.closing.Store(true) }

// Close stops listening. Open connections are still kept track of.
func (in *Listener) Close() error {
	in.closed.Store(true)
	return in.TCPListener.Close()
}

// Hurry is signalled when CatchUp begins. The owner of a QuietSet then looks at it at once, so as not to delay a heartbeat.
func (in *Listener) Hurry() <-chan struct{} { return in.hurry }

// CatchUp waits until every request whose headers had reached the machine at the
// time of the call has been Seen or answered, or Missed has been told. It reports false if ctx ends first.
func (in *Listener) CatchUp(ctx context.Context) bool {
	in.hurry.Send()
	now, stirred := in.now(), in.stirredConns()
	for _, c := range stirred {
		c.reviewAnswers(now)
		c.reportPipelined(now)
	}
	in.unlistResting(stirred)
	if !in.secure.Load() || in.Missed == nil {
		return in.catchUpWithAll(ctx)
	}
	patient, cancel := in.patientWithHandshakes(ctx)
	defer cancel()
	if in.catchUpWithAll(patient) {
		return true
	}
	if in.turns.waiting() == 0 || ctx.Err() != nil {
		return in.catchUpWithAll(ctx) // Something else is slow.
	}
	in.reportFlood("TLS handshakes wait for processor time")
	round := in.round.Add(1)
	established := slices.DeleteFunc(in.unsettled(round), func(c *conn) bool { return c.handshaking.Load() })
	return in.awaitConns(ctx, established, round)
}

func (in *Listener) catchUpWithAll(ctx context.Context) bool {
	for in.readAll(ctx) {
		if !in.backlogHigh.Load() || in.closed.Load() || in.blameOverflow() {
			return true
		}
	}
	return false
}

// blameOverflow decides what an accept queue that is nearly full means. The kernel may be turning senders away,
// and nobody sees who they are. If anonymous clients and one tenant open most of the connections, that is their doing, and
// only that tenant's watermark is held. Otherwise the node is overloaded: it reports false, and sends no heartbeat.
func (in *Listener) blameOverflow() bool {
	in.mu.Lock()
	var largest string
	total := 0
	for tenant, n := range in.opened {
		total += n
		if n > in.opened[largest] {
			largest = tenant
		}
	}
	most := in.opened[largest]
	quarter := in.accepted / 4
	in.mu.Unlock()
	if most > quarter && in.Overflowed != nil {
		in.Overflowed(largest)
	}
	return total-most <= quarter
}

// readAll is one round of CatchUp.
func (in *Listener) readAll(ctx context.Context) bool {
	in.mu.Lock()
	in.accepted = 0
	clear(in.opened)
	in.mu.Unlock()
	round := in.round.Add(1)
	accepted := pollUntil(ctx, func() bool {
		if in.drained.Load() >= round || in.closed.Load() {
			return true
		}
		_ = in.SetDeadline(time.Unix(1, 0)) // Wakes Accept, which alone can tell that it has nothing in hand.
		return false
	})
	return accepted && in.awaitConns(ctx, in.unsettled(round), round)
}

func (in *Listener) openConns() []*conn {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.AppendSeq(make([]*conn, 0, len(in.conns)), maps.Keys(in.conns))
}

// awaitConns waits until none of the connections can have an unseen request from before a round.
func (in *Listener) awaitConns(ctx context.Context, conns []*conn, round uint64) bool {
	return pollUntil(ctx, func() bool {
		conns = behind(conns, round)
		return len(conns) == 0
	})
}

// pollUntil reports false if ctx ends before done is true.
func pollUntil(ctx context.Context, done func() bool) bool {
	for pause := firstPause; !done(); pause = min(2*pause, longestPause) {
		if !clock.Sleep(ctx, pause) {
			return false
		}
	}
	return true
}

// behind keeps the connections that may have an unseen request from before a round.
// The kernel is asked first: bytes that have left it by then have marked their connection.
func behind(conns []*conn, round uint64) []*conn {
	kept := conns[:0]
	fds := make([]unix.PollFd, 0, min(len(conns), pollAtOnce))
	handles := make([]*handle, 0, cap(fds))
	for some := range slices.Chunk(conns, pollAtOnce) {
		fds, handles = fds[:0], handles[:0]
		for _, c := range some {
			h := c.handle.Load()
			handles = append(handles, h)
			fds = append(fds, unix.PollFd{Fd: h.fd, Events: unix.POLLIN | unix.POLLOUT})
		}
		polled := poll(fds)
		for i, c := range some {
			unread := fds[i].Revents&^unix.POLLOUT != 0
			clogged := fds[i].Revents&unix.POLLOUT == 0
			// A descriptor that has been replaced meanwhile may have been closed, or be another file's.
			unsure := !polled || c.handle.Load() != handles[i]
			isReading := (unsure || (!clogged && (unread || c.hasRead.Load() || c.owesRequest()))) && !c.caughtUp(round)
			if isReading || c.hasUnseenStream(round) {
				kept = append(kept, c)
			} else if !unread && !c.hasRead.Load() {
				c.noteNoRequest(false)
			}
		}
	}
	return kept
}

// pollBacklog is backlog for a system that tells only whether the queue is empty. If it is not, it counts as full, with a capacity of one.
func pollBacklog(listener int32) (length, capacity int) {
	queue := []unix.PollFd{{Fd: listener, Events: unix.POLLIN}}
	if poll(queue) && queue[0].Revents == 0 {
		return 0, 1
	}
	return 1, 1
}

func poll(fds []unix.PollFd) bool {
	_, err := unix.Poll(fds, 0)
	return err == nil
}
