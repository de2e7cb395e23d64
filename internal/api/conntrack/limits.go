package conntrack

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborlight/tidemark/internal/budget"
)

// What a connection is charged, in bytes of memory.
const (
	// connectionBytes is the measured resident memory of an idle connection, and tlsBytes allows for the buffers of TLS.
	connectionBytes = 32 << 10
	tlsBytes        = 32 << 10
	// restingBytes and restingTLSBytes take their places for one that rests. TLS also keeps a buffer for its largest record.
	restingBytes, restingTLSBytes = 4 << 10, 6 << 10
	// headerFactor is charged for each byte of unfinished headers. A short line takes many times its length once it is in a map.
	headerFactor = 16
	// headerLineBytes is charged for each line of finished headers, besides its text.
	headerLineBytes = 128
	// formFactor is charged for each byte of a query's parameters, which are read into a growing buffer and then unescaped.
	formFactor = 4
	// stalledBytes is charged while a client does not take its answer. It allows for a compressor and the answer's buffers.
	stalledBytes = 1 << 20
)

const (
	// A connection that has read this much without reaching the end of its headers is not an agent's.
	// TLS also reads the handshake, and whole records.
	largestWriteHeader    = 8 << 10
	largestTLSWriteHeader = 48 << 10
	// maxKeptAnonymous is enough for the health checks of load balancers. When there are more, each gets one answer
	// and must connect again, so that together they cannot ask faster than one goroutine accepts.
	maxKeptAnonymous = 32
	// oversizedPause follows each read of longer headers than those from one of many anonymous clients, since parsing them
	// would take all the processors. The longest headers that are allowed still arrive before their deadline.
	oversizedPause = 100 * time.Millisecond
	// rescanAfter is the pause after a search that found too little to evict.
	rescanAfter = 5 * time.Millisecond
)

// Limits bounds the clients' connections, so that they leave the node the files and memory that it needs.
type Limits struct {
	// Connections returns how many may be open now, and Bytes how much memory they may take. Both must be cheap.
	Connections func() int
	Bytes       func() int64
	// Grace is how long a new connection has to send its request before it may be evicted.
	Grace time.Duration
	// Handshakes is how many TLS handshakes may always wait without their line being long, and how many a second an address
	// gets while it is, once it has wasted too many. With 0 every line is long, and no address is limited.
	Handshakes int
}

// LimitsFor gives clients what the node's open files leave of three quarters of its file descriptors,
// and as much memory as is free, up to a third of the node's.
func LimitsFor(memory int64, free func() int64, files func() int) Limits {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // If there is no telling, there is no bound.
	descriptors := int(min(limit.Cur, math.MaxInt32) / 4 * 3)
	return Limits{
		Connections: func() int { return max(descriptors-files(), descriptors/6) },
		Bytes:       func() int64 { return min(max(free(), memory/32), budget.Connections.Of(memory)) },
		Grace:       250 * time.Millisecond,
		// A handshake and the longest headers take a few milliseconds, so this is a fraction of the processors.
		Handshakes: 50 * runtime.GOMAXPROCS(0),
	}
}

// An allowance puts both limits in one unit. Where descriptors are scarcer than memory,
// a connection's fixed cost is raised until the two run out together.
type allowance struct{ bytes, perConnection, perResting int64 }

func (l Limits) allowance() allowance {
	bytes := l.Bytes()
	perDescriptor := bytes / int64(l.Connections())
	return allowance{bytes, max(connectionBytes, perDescriptor), max(restingBytes, perDescriptor)}
}

// keptAlive is the part of the budget beyond which answers begin to close their connections.
func (b allowance) keptAlive() int64 { return b.bytes / 5 * 4 }

// forTenants is the part that anonymous clients cannot take from tenants. The rest keeps a way in for new connections.
func (b allowance) forTenants() int64 { return b.bytes / 8 * 7 }

// afterEviction is a little under the budget, so that one search makes room for many connections.
func (b allowance) afterEviction() int64 { return b.bytes / 32 * 31 }

// full reports whether the connections, including those that are still being closed, exceed the budget.
func (in *Listener) full() bool {
	b := in.limits.allowance()
	return in.used(b) > b.bytes
}

func (in *Listener) used(b allowance) int64 {
	return in.open.Load()*b.perConnection - in.resting.Load()*(b.perConnection-b.perResting) + in.charged.Load()
}

func (in *Listener) manyAnonymous() bool {
	return in.open.Load()-in.identified.Load() > maxKeptAnonymous
}

// mayKeepAlive reports whether a connection may stay open after its answer.
// Near the limit, tenants that have the average number or more take turns instead.
func (in *Listener) mayKeepAlive(tenant string) bool {
	if in.closing.Load() {
		return false
	}
	if tenant == "" {
		return !in.manyAnonymous()
	}
	b := in.limits.allowance()
	idleBytes, saved := b.perConnection, b.perConnection-b.perResting
	if in.secure.Load() {
		idleBytes, saved = idleBytes+tlsBytes, saved+tlsBytes-2*restingTLSBytes
	}
	if in.identified.Load()*idleBytes-in.resting.Load()*saved <= b.keptAlive() {
		return true
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	return int64(in.tenants[tenant]*len(in.tenants)) < in.identified.Load()
}

// makeRoom evicts connections if there are too many. It may find too few that can be evicted just now.
func (in *Listener) makeRoom() {
	if !in.full() {
		return
	}
	in.evicting.Lock()
	defer in.evicting.Unlock()
	if !in.full() || in.now() < in.nextScan {
		return
	}
	b := in.limits.allowance()
	tenants, anonymous := in.usage(b)
	excess := tenants.total + anonymous.total - b.afterEviction()
	excess -= tenants.evict(min(excess, tenants.total-b.forTenants()))
	excess -= anonymous.evict(min(excess, anonymous.total-(b.afterEviction()-b.forTenants())))
	if in.full() {
		in.nextScan = in.now() + rescanAfter
	}
}

// A usage is what one class of clients holds: the tenants, by name, or the anonymous clients, by address.
type usage struct {
	total      int64
	byClient   map[string]int64
	candidates []candidate
}

// A candidate is a connection that may be evicted.
type candidate struct {
	conn   *conn
	client string
	cost   int64
	// waste is its cost times how long it is since the node accepted it or wrote to it.
	waste float64
	// clientCost is what its client still holds once all its more wasteful connections are gone.
	clientCost int64
}

func (in *Listener) usage(b allowance) (tenants, anonymous *usage) {
	tenants = &usage{byClient: map[string]int64{}}
	anonymous = &usage{byClient: map[string]int64{}}
	now := in.now()
	grace := in.limits.Grace
	// A connection that the kernel turns away is seen by nobody, so the queue must not be left to fill.
	if length, capacity := backlog(in.fd); length > capacity/4 {
		grace = 0
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for c := range in.conns {
		if c.closing.Load() {
			continue
		}
		u := tenants
		if c.tenant == "" {
			u = anonymous
		}
		client := cmp.Or(c.tenant, c.address)
		cost := b.perConnection + c.charged.Load()
		if c.rests() {
			cost -= b.perConnection - b.perResting
		}
		age := now - time.Duration(c.since.Load())
		u.total += cost
		u.byClient[client] += cost
		if c.carriesNoWrite() || (!c.hasRead.Load() && (c.tenant != "" || age >= grace)) {
			u.candidates = append(u.candidates, candidate{conn: c, client: client, cost: cost, waste: float64(cost) * float64(age)})
		}
	}
	return tenants, anonymous
}

// evict frees so many bytes if it can, and returns how many it freed. It takes from whichever
// client holds the most, and never from one that holds less than an equal share of what is to remain.
func (u *usage) evict(bytes int64) (freed int64) {
	if bytes <= 0 {
		return 0
	}
	slices.SortFunc(u.candidates, func(a, b candidate) int { return cmp.Compare(b.waste, a.waste) })
	for i, c := range u.candidates {
		u.candidates[i].clientCost = u.byClient[c.client]
		u.byClient[c.client] -= c.cost
	}
	slices.SortFunc(u.candidates, func(a, b candidate) int { return cmp.Compare(b.clientCost, a.clientCost) })
	share := (u.total - bytes) / int64(len(u.byClient))
	for _, c := range u.candidates {
		if freed >= bytes || c.clientCost <= share {
			break
		}
		if (c.conn.carriesNoWrite() || c.conn.waitsForClient()) && c.conn.unseen.Load() == nil {
			c.conn.evict()
			freed += c.cost
		}
	}
	return freed
}

// carriesNoWrite reports whether c cannot hold a write that heartbeats have yet to learn of, whatever it has left to read.
func (c *conn) carriesNoWrite() bool {
	return c.seen.Load() || c.readDone.Load() || c.stalled.Load() || c.oversized.Load()
}

// waitsForClient reports whether c has dealt with all that has reached the machine.
// The kernel is asked first: bytes that have left it by then have marked their connection.
func (c *conn) waitsForClient() bool {
	h := c.handle.Load()
	socket := []unix.PollFd{{Fd: h.fd, Events: unix.POLLIN}}
	polled := poll(socket) && c.handle.Load() == h
	return polled && socket[0].Revents == 0 && !c.hasRead.Load()
}
