package budget

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

const (
	// A query keeps its place at the admission queue for admissionHold, and for up to maxAdmissionHolds while the processors are short.
	admissionHold, maxAdmissionHolds = 5 * time.Millisecond, 8
	// large is the processor time from which a query stands in a queue for its size.
	large = 8 * time.Millisecond
)

// Admission holds queries back before they have cost the cluster anything, and
// refuses those that it can't get round to.
//
// Most of a small query's work is parsing, calls and encoding, which take no turns.
// So all queries come in through one queue, a few at a time.
//
// A large query uses all the cores that it can get, so more than a few at once only make each other
// late. Those stand in one more queue, behind only the same tenant's queries of about the same size.
type Admission struct {
	clock   clock.Clock
	machine Machine
	all     admissionQueue

	mu     sync.Mutex
	queues map[size]*tenantQueue
}

type size struct {
	tenant string
	class  int // 0 if the cost is not known, then one more for each factor of eight
}

// The classes of a tenant's queues for a sandbox, the reserve and the parser, which are apart from those for a size.
const (
	sandboxedQueries = -1
	sandboxedRules   = -2
	crowdedRules     = -3
	parsing          = -4
)

type tenantQueue struct {
	admissionQueue
	users int // guarded by the Admission's lock
}

// NewAdmission returns an Admission with nobody inside.
func NewAdmission(c clock.Clock, m Machine) *Admission {
	room := func() int { return max(2, m.Cores()/8) }
	return &Admission{clock: c, machine: m, all: admissionQueue{clock: c, room: room}, queues: map[size]*tenantQueue{}}
}

// Enter waits at the admission queue, and returns a function that makes room for the next query. That happens
// by itself if this one turns out to be waiting for something other than a processor.
func (a *Admission) Enter(ctx context.Context, tenant string) (pass func(), err error) {
	leave, err := a.all.enter(ctx, tenant, func() {})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(admissionHold, func() {
		defer leave()
		for i := 1; i < maxAdmissionHolds && (a.machine.Crowded() || a.machine.GiveWay() > 0) && clock.Sleep(ctx, admissionHold); i++ {
		}
	})
	return func() {
		timer.Stop()
		cancel()
		leave()
	}, nil
}

// Overloaded reports whether queries come faster than the admission queue lets them in.
func (a *Admission) Overloaded() bool { return a.all.overloaded() }

// Large reports whether a query of some expected cost, which is 0 if unknown, needs EnterLarge.
func Large(cost time.Duration) bool { return cost == 0 || cost >= large }

// EnterLarge waits until a large query may begin, and returns a function for when it has ended.
// It calls beforeWaiting if that is not at once.
func (a *Admission) EnterLarge(ctx context.Context, tenant string, cost time.Duration, beforeWaiting func()) (leave func(), err error) {
	key := size{tenant, (bits.Len64(uint64(cost/large)) + 2) / 3}
	return a.enterQueue(ctx, key, max(2, 8>>key.class), beforeWaiting)
}

// EnterSandbox waits until fewer than room of a tenant's queries, or of its rules, are in a
// sandbox, and returns a function for when this one has left. No tenant waits for another.
func (a *Admission) EnterSandbox(ctx context.Context, tenant string, background bool, room int) (leave func(), err error) {
	key := size{tenant, sandboxedQueries}
	if background {
		key.class = sandboxedRules
	}
	return a.enterQueue(ctx, key, room, func() {})
}

// EnterReserveQueue waits until none of a tenant's other rules is waiting for a Reserve.
func (a *Admission) EnterReserveQueue(ctx context.Context, tenant string) (leave func(), err error) {
	return a.enterQueue(ctx, size{tenant, crowdedRules}, 1, func() {})
}

// EnterParser waits until the tenant has few enough texts being parsed. Parsing comes before the admission queue and can take
// tens of milliseconds, so without this one tenant's connections could keep every other goroutine waiting for seconds.
func (a *Admission) EnterParser(ctx context.Context, tenant string) (leave func(), err error) {
	return a.enterQueue(ctx, size{tenant, parsing}, max(2, a.machine.Cores()/4), func() {})
}

func (a *Admission) enterQueue(ctx context.Context, key size, room int, beforeWaiting func()) (leave func(), err error) {
	l := a.use(key, room)
	leaveLine, err := l.enter(ctx, key.tenant, beforeWaiting)
	if err != nil {
		a.drop(key)
		return nil, err
	}
	return sync.OnceFunc(func() {
		leaveLine()
		a.drop(key)
	}), nil
}

func (a *Admission) use(key size, room int) *tenantQueue {
	a.mu.Lock()
	defer a.mu.Unlock()
	l := a.queues[key]
	if l == nil {
		l = &tenantQueue{admissionQueue: admissionQueue{clock: a.clock, room: func() int { return room }}}
		a.queues[key] = l
	}
	l.users++
	return l
}

func (a *Admission) drop(key size) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.queues[key].users--
	if a.queues[key].users == 0 {
		delete(a.queues, key)
	}
}
