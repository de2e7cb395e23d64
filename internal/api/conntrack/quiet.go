package conntrack

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A QuietSet holds connections whose requests wake no thread, and are found by asking. Its owner must ask every few
// milliseconds and read them, since CatchUp waits for them as for any other. It is safe for concurrent use.
type QuietSet struct {
	mu      sync.Mutex
	poller  poller
	members map[int32]Member // by descriptor; nil once the set is closed

	// hangUps watches the same sockets, and hungUp is what it has reported lately.
	hangUps poller
	hungUp  atomic.Pointer[hungUp]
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
	// BeforeWaiting is called when the connection leaves the set, by Remove or by a read or write that must wait.
	BeforeWaiting()
}

// NewQuietSet returns an empty set. Its error is errors.ErrUnsupported on any system but Linux.
func NewQuietSet() (*QuietSet, error) {
	q := &QuietSet{members: map[int32]Member{}}
	if err := q.poller.open(bytesOrHangUp); err != nil {
		return nil, err
	}
	if err := q.hangUps.open(hangUp); err != nil {
		q.poller.close()
		return nil, err
	}
	return q, nil
}

// Add adds a connection of a Listener, unless it is in the set already. No read or write may be under way.
func (q *QuietSet) Add(accepted net.Conn, m Member) error { return unwrap(accepted).quieten(q, m) }

// Remove takes a connection out, if it is in the set.
func (q *QuietSet) Remove(accepted net.Conn) { unwrap(accepted).toWaitOn() }

// Readable appends to dst the members that have something to read, or whose clients have hung up. It does not wait.
func (q *QuietSet) Readable(dst []Member) []Member {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.members) > 0 {
		q.poller.ready(func(fd int32) { dst = append(dst, q.members[fd]) }) // If it fails, the next call finds the same.
	}
	return dst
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
	q.members[h.fd] = h.member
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
