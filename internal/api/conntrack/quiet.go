package conntrack

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A QuietSet holds connections whose requests wake no thread, and are found by asking. Its owner must wait for them
// or ask every few milliseconds, and read them, since CatchUp waits for them as for any other. It is safe for concurrent use.
type QuietSet struct {
	mu      sync.Mutex
	poller  poller
	bell    bell
	members map[int32]*handle // by descriptor; nil once the set is closed

	// hangUps watches the same sockets, and hungUp is what it has reported lately.
	hangUps poller
	hungUp  atomic.Pointer[hungUp]

	// listener is that of its members. nextOverdraft is by that one's time: see rousing.go.
	listener      atomic.Pointer[Listener]
	nextOverdraft time.Duration
}

// A write asks twice whether its sender has hung up, and a sweep's writes ask one after another. So one answer of the
// kernel's serves them all for hangUpsLast, as if a hang-up had taken that much longer to arrive.
const hangUpsLast = 250 * time.Microsecond

type hungUp struct {
	asked time.Time
	fds   []int32 // sorted
}

// A Member is what the owner of a QuietSet knows a connection by.
type Member interface {
	// BeforeWaiting is called when the connection leaves the set, by LeaveSet or by a read or write that must wait.
	BeforeWaiting()
	// Closed is called when it has been closed while in the set, and its context has ended.
	Closed()
}

// NewQuietSet returns an empty set. Its error is errors.ErrUnsupported on any system but Linux.
func NewQuietSet() (*QuietSet, error) {
	q := &QuietSet{members: map[int32]*handle{}}
	if err := q.poller.open(bytesOrHangUp); err != nil {
		return nil, err
	}
	if err := q.hangUps.open(hangUp); err != nil {
		q.poller.close()
		return nil, err
	}
	if err := q.bell.open(&q.poller); err != nil {
		q.Close()
		return nil, err
	}
	return q, nil
}

// Add adds a connection of a Listener, unless it is in the set already. No read or write may be under way. It is charged
// for no buffer until it is next read. A Listener may have its connections in one set only.
func (q *QuietSet) Add(accepted net.Conn, m Member) error {
	c := unwrap(accepted)
	if c.listener.quiet.Load() != q {
		q.listener.Store(c.listener)
		c.listener.quiet.Store(q)
	}
	return c.quieten(q, m)
}

// LeaveSet takes a connection out of its QuietSet, if it is in one.
func LeaveSet(accepted net.Conn) {
	c := unwrap(accepted)
	c.stir()
	c.toWaitOn()
}

// Readable appends to dst the members that have something to read, or whose clients have hung up. It does not wait.
func (q *QuietSet) Readable(dst []Member) []Member {
	q.visitReadable(func(_ *conn, m Member) { dst = append(dst, m) }) // If it fails, the next call finds the same.
	return dst
}

// visitReadable reports false if it cannot tell.
func (q *QuietSet) visitReadable(visit func(*conn, Member)) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.members != nil && q.poller.ready(func(fd int32) { visit(q.members[fd].conn, q.members[fd].member) })
}

// Await returns once a member is readable or ctx has ended, or after so long. The set must not be closed meanwhile.
func (q *QuietSet) Await(ctx context.Context, longest time.Duration) {
	q.bell.await(ctx, &q.poller, longest)
}

// mayHaveHungUp reports false only if the client of a socket in the set has not.
func (q *QuietSet) mayHaveHungUp(fd int32) bool {
	known := q.hungUp.Load()
	if known == nil || time.Since(known.asked) > hangUpsLast {
		q.mu.Lock()
		defer q.mu.Unlock()
		known = &hungUp{asked: time.Now()}
		if q.members == nil || !q.hangUps.ready(func(fd int32) { known.fds = append(known.fds, fd) }) {
			return true
		}
		slices.Sort(known.fds)
		q.hungUp.Store(known)
	}
	_, found := slices.BinarySearch(known.fds, fd)
	return found
}

// Close ends the set. Its connections stay open.
func (q *QuietSet) Close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.members = nil
	q.bell.close()
	q.poller.close()
	q.hangUps.close()
}

func (q *QuietSet) watch(h *handle) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.members == nil {
		return net.ErrClosed
	}
	if err := q.poller.add(h.fd); err != nil {
		return err
	}
	if err := q.hangUps.add(h.fd); err != nil {
		q.poller.remove(h.fd)
		return err
	}
	q.members[h.fd] = h
	q.hungUp.Store(nil)
	return nil
}

func (q *QuietSet) forget(h *handle) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.members != nil {
		q.poller.remove(h.fd)
		q.hangUps.remove(h.fd)
		delete(q.members, h.fd)
	}
}

// A Reach says how far a read goes for bytes. One that finds none there fails with os.ErrDeadlineExceeded, after which
// TLS can go on.
type Reach int

const (
	// ToClient waits for the client, as usual.
	ToClient Reach = iota
	// ToKernel takes what has arrived.
	ToKernel
	// ToBuffers takes nothing. A read that gets this far shows that the buffers above the connection, such as that of
	// TLS, hold no request. So the caller must have dealt with all that it read before.
	ToBuffers
)

// SetReach applies to the following reads of a connection of a Listener. Only its reader may call it.
func SetReach(accepted net.Conn, r Reach) { unwrap(accepted).reach = r }
