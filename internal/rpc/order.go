package rpc

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/codec"
)

// maxYield bounds how long a change lets another call go first, whose caller may have been cut off. A call and its question
// take two round trips, and callers wait for 10 s at most, so a longer one would serve nobody.
const maxYield = 5 * time.Second

// An Order keeps a call that its caller has given up from taking effect after a change that was sent later.
//
// A call can wait for seconds in a cut link, or in the socket of a paused node, while its caller succeeds by another
// way and goes on to the next change. Nothing in the late call shows that. So the Order notes when its last change
// arrived, and admits a call only if the caller is known to have still been waiting after that moment. When in doubt, it
// asks the caller. All times are this node's monotonic ones, so no clocks are compared and nothing is assumed of delays.
//
// A call from the node itself needs no asking, since its context ends as the caller gives up.
type Order struct {
	term func() uint64

	mu       sync.Mutex
	lastTerm uint64
	changed  time.Time
	// turns has one for each call whose caller is being asked. New changes wait for those to end, since they would make
	// the answers out of date. Otherwise a stream of changes from near callers would shut out a far one for good.
	turns []context.Context
}

// NewOrder returns an Order for the changes that this node proposes to a log. term gives the log's term. When that
// changes, other leaders may have admitted changes that the Order has not seen.
func NewOrder(term func() uint64) *Order {
	return &Order{term: term, changed: time.Now()}
}

// Change runs propose, unless the call that ctx belongs to has been given up. From then on, the Order admits no call that
// was given up before this one arrived. propose must not block.
func (o *Order) Change(ctx context.Context, propose func()) error {
	arrived := time.Now()
	if call := servedCallOf(ctx); call != nil {
		arrived = call.arrived
	}
	o.mu.Lock()
	turns := slices.Clone(o.turns)
	o.mu.Unlock()
	for _, turn := range turns {
		select {
		case <-turn.Done():
		case <-ctx.Done():
		}
	}
	return o.admit(ctx, arrived, func() {
		o.changed = later(o.changed, arrived)
		propose()
	})
}

// Follow is Change for a call that must not come late after a change, but that others may come after, as writes do after
// one another. It asks nothing if the caller's connection has answered since the last change.
func (o *Order) Follow(ctx context.Context, propose func()) error {
	return o.admit(ctx, time.Time{}, propose)
}

// TryFollow is Follow if that need not ask, and reports whether it ran propose.
func (o *Order) TryFollow(ctx context.Context, propose func()) bool {
	return o.try(ctx, time.Time{}, propose)
}

func (o *Order) admit(ctx context.Context, notBefore time.Time, propose func()) error {
	for admitted := o.try(ctx, notBefore, propose); !admitted; {
		if err := ctx.Err(); err != nil {
			return err
		}
		call := servedCallOf(ctx)
		end := o.beginTurn(min(2*call.conn.lastRoundTrip(), maxYield))
		call.ask(ctx)
		admitted = o.try(ctx, notBefore, propose)
		end()
	}
	return nil
}

// beginTurn keeps new changes waiting until end is called, or some time has passed.
func (o *Order) beginTurn(most time.Duration) (end func()) {
	turn, end := context.WithTimeout(context.Background(), most)
	o.mu.Lock()
	defer o.mu.Unlock()
	// Thousands of writes may ask at once, so the list is swept only when it would have to grow.
	if len(o.turns) == cap(o.turns) {
		o.turns = slices.DeleteFunc(o.turns, func(turn context.Context) bool { return turn.Err() != nil })
	}
	o.turns = append(o.turns, turn)
	return end
}

func (o *Order) try(ctx context.Context, notBefore time.Time, propose func()) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if term := o.term(); term != o.lastTerm {
		o.lastTerm, o.changed = term, time.Now()
	}
	// The context comes second. A call that was given up is cancelled before its confirmation is read.
	if call := servedCallOf(ctx); (call != nil && !call.awaitedSince(later(o.changed, notBefore))) || ctx.Err() != nil {
		return false
	}
	propose()
	return true
}

func later(a, b time.Time) time.Time {
	if a.Before(b) {
		return b
	}
	return a
}

type whenAskedKey struct{}

// WhenAsked returns a context for a call that is made on behalf of several others. If the callee asks whether the call is
// still awaited, review runs first, and may end the context because one of those has given up. It must not block.
func WhenAsked(ctx context.Context, review func()) context.Context {
	return context.WithValue(ctx, whenAskedKey{}, review)
}

// Review runs what WhenAsked has put into ctx, if anything, and returns the context's error. It comes before a call is sent
// again, since the callee need not ask about one that has only just been made.
func Review(ctx context.Context) error {
	if review, ok := ctx.Value(whenAskedKey{}).(func()); ok {
		review()
	}
	return ctx.Err()
}

// MadeAfter returns a time that had passed when the call that ctx belongs to was made. That is when the last question was
// asked which its connection had answered before the call came, so it may be long ago. For a call that needs no asking it is now.
func MadeAfter(ctx context.Context) time.Time {
	if call := servedCallOf(ctx); call != nil {
		return call.madeAfter
	}
	return time.Now()
}

// Ask asks the caller a question and waits for the answer, which brings MadeAfter up to date for its later calls.
func Ask(ctx context.Context) {
	if call := servedCallOf(ctx); call != nil {
		call.ask(ctx)
	}
}

type beganKey struct{}

// WithBeginning returns a context for calls that are made on behalf of a request which began at some time. See BeganAfter.
func WithBeginning(ctx context.Context, began time.Time) context.Context {
	return context.WithValue(ctx, beganKey{}, began)
}

// Beginning returns what WithBeginning has put into ctx.
func Beginning(ctx context.Context) (began time.Time, ok bool) {
	began, ok = ctx.Value(beganKey{}).(time.Time)
	return began, ok
}

// BeganAfter asks the caller how long ago its request began, and returns a time of this node's that had passed by then.
// That is early by as long as the question took to arrive. It is zero if the caller does not say.
func BeganAfter(ctx context.Context) time.Time {
	call := servedCallOf(ctx)
	if call == nil {
		began, _ := Beginning(ctx)
		return began
	}
	call.ask(ctx)
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	return call.beganAfter
}

// A servedCall is another node's call that is being answered.
type servedCall struct {
	conn      *serverConn
	number    uint64
	arrived   time.Time
	madeAfter time.Time
	cancel    context.CancelFunc

	// These are guarded by the connection's lock. The caller was still waiting at awaitedAt, or later.
	awaitedAt time.Time
	// beganAfter is for BeganAfter.
	beganAfter time.Time
	// answered is closed by the answer to the question that is open, and is nil if none is.
	answered chan struct{}
}

type servedCallKey struct{}

func servedCallOf(ctx context.Context) *servedCall {
	call, _ := ctx.Value(servedCallKey{}).(*servedCall)
	return call
}

func (s *servedCall) awaitedSince(t time.Time) bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return !s.awaitedAt.Before(t)
}

// ask returns once the caller has answered a question, or ctx has ended. The question carries its own time.
func (s *servedCall) ask(ctx context.Context) {
	c := s.conn
	c.mu.Lock()
	if s.answered == nil {
		s.answered = make(chan struct{})
		c.out.put(frame{kind: kindAsk, call: s.number, body: binary.AppendUvarint(nil, uint64(time.Since(c.opened)))})
	}
	answered := s.answered
	c.mu.Unlock()
	select {
	case <-answered:
	case <-ctx.Done():
	}
}

func (c *serverConn) lastRoundTrip() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.roundTrip
}

func (c *serverConn) confirmed(f frame) {
	body := codec.NewReader(f.body)
	askedAt := c.opened.Add(time.Duration(body.Uvarint()))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.askedAt, c.roundTrip = later(c.askedAt, askedAt), time.Since(askedAt)
	if call := c.calls[f.call]; call != nil && call.answered != nil {
		call.awaitedAt = askedAt
		if body.Len() > 0 {
			call.beganAfter = askedAt.Add(-time.Duration(body.Uvarint()))
		}
		close(call.answered)
		call.answered = nil
	}
}
