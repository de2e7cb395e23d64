package receiver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/query/sandbox"
	"github.com/harborlight/tidemark/internal/scheduler"
)

const (
	sandboxKind = "-pager"
	// These bound one piece of work, and the answer to it.
	childCPUTime    = 2 * time.Second
	maxMessageBytes = 8 << 20
	// Work that takes a child longer than costly keeps its tenant's next work waiting for restFactor times as long.
	costly     = 250 * time.Millisecond
	restFactor = 4
	// abridgedAlerts is how many alerts the templates are shown of a group that is too large for them.
	abridgedAlerts = 100
)

// Invalid says what is wrong with a document, or with the work that it asks for.
type Invalid struct{ Reason string }

func (e *Invalid) Error() string { return e.Reason }

// A Sandbox does in child processes the work whose cost a tenant chooses. A tenant has one child at a time for its notifications,
// and the one that has used least goes first. Those that prove costly start again in a lane that has half of the children at most, so a
// quick one waits for little of them. Documents are checked in one more child. It is safe for concurrent use.
type Sandbox struct {
	childMemory int64
	pool        *sandbox.Pool
	// turns has one place for each tenant and kind of work. The others have a place for each child.
	turns, expanding, costlyLane, accepting *scheduler.Queue
}

// The kinds of work, which are a tenant's groups in the queue of turns.
const (
	expanding = iota
	accepting
)

// NewSandbox returns a Sandbox that expands in so many children at once, of so much memory each. account is as in sandbox.Config.
func NewSandbox(s *scheduler.Scheduler, children int, childMemory int64, account func(bytes int64)) *Sandbox {
	places := func(n int) *scheduler.Queue { return s.NewQueue(scheduler.QueueConfig{Places: int64(n)}) }
	return &Sandbox{
		childMemory: childMemory,
		pool:        sandbox.NewPool(sandbox.Config{Kind: sandboxKind, ReusedMemory: childMemory, MaxIdle: children, Account: account}),
		turns:       s.NewQueue(scheduler.QueueConfig{}),
		expanding:   places(children),
		costlyLane:  places(max(1, children/2)),
		accepting:   places(1),
	}
}

// Close ends the idle children.
func (s *Sandbox) Close() { s.pool.Close() }

// An Accepted document is as the catalog is to keep it.
type Accepted struct {
	Encoded []byte
	// ParsedBytes is its memory once it is parsed, and that of the records for which its pager always has room.
	ParsedBytes int64
	// Flaw, if there is one, says why some notification would lack a template, or might get the wrong one. Only a
	// configuration that was in use before may be stored with it.
	Flaw string
}

// Accept checks a posted document. stored is what the catalog has now, or nil.
// The error is an *Invalid if the document is at fault.
func (s *Sandbox) Accept(ctx context.Context, tenant string, posted, stored []byte) (Accepted, error) {
	a, err := s.ask(ctx, scheduler.Flow{Tenant: tenant, Group: accepting}, func() request { return request{Stored: stored, Posted: posted} })
	return a.Accepted, err
}

// Expand runs a message's templates. It fails only if ctx ends or no child can be started.
func (s *Sandbox) Expand(ctx context.Context, m Message) (Expanded, error) {
	e := Expanded{message: m, expansion: expansion{Bytes: m.alertBytes()}}
	if len(m.Integration.Templates) == 0 && len(m.Group.Route.Labels) == 0 {
		return e, nil
	}
	flow := scheduler.Flow{Tenant: m.Tenant, Group: expanding}
	makeRequest := func() request {
		c := m.content()
		c.OmittedFiring = len(e.message.Firing) - len(m.Firing)
		c.OmittedResolved = len(e.message.Resolved) - len(m.Resolved)
		return request{Stored: m.Stored, Content: &c}
	}
	a, err := s.ask(ctx, flow, makeRequest)
	if invalid, ok := errors.AsType[*Invalid](err); ok && len(m.Firing)+len(m.Resolved) > abridgedAlerts {
		// A body that lists every alert must not cost the page its address, which may come from a template too.
		m.Notification = m.Abridged(abridgedAlerts)
		a, err = s.ask(ctx, flow, makeRequest)
		a.Expansion.Error = fmt.Sprintf("%s, so they were shown only %d alerts", invalid.Reason, abridgedAlerts)
		if err == nil && len(m.Integration.Exact) > 0 {
			a.Expansion = s.addressedToAll(ctx, flow, Expanded{e.message, a.Expansion}).expansion
		}
	}
	if invalid, ok := errors.AsType[*Invalid](err); ok && len(m.Integration.Exact) > 0 {
		// Nor must a body that cannot be expanded at all.
		a, err = s.ask(ctx, flow, func() request {
			r := makeRequest()
			r.Content.Stopped = e.message.content().fallback(invalid.Reason)
			return r
		})
		a.Expansion.Error = invalid.Reason
	}
	if invalid, ok := errors.AsType[*Invalid](err); ok {
		text := e.message.content().fallback(invalid.Reason)
		e.expansion.Text = slices.Repeat([]string{text}, len(m.Integration.Templates))
		e.expansion.HTML = slices.Repeat([]string{html.EscapeString(text)}, len(m.Integration.Templates))
		for i, otherwise := range m.Integration.Exact {
			e.expansion.Text[i], e.expansion.HTML[i] = otherwise, otherwise
		}
		e.expansion.Error = invalid.Reason
		return e, nil
	}
	a.Expansion.Bytes = max(a.Expansion.Bytes, e.expansion.Bytes)
	e.expansion = a.Expansion
	return e, err
}

// addressedToAll gives an abridged message the addresses that all its alerts make, if those alone can be expanded.
func (s *Sandbox) addressedToAll(ctx context.Context, flow scheduler.Flow, abridged Expanded) Expanded {
	a, err := s.ask(ctx, flow, func() request {
		c := abridged.message.content()
		c.Stopped = "not needed"
		return request{Stored: abridged.message.Stored, Content: &c}
	})
	if err != nil {
		return abridged
	}
	return abridged.AddressedAs(Expanded{expansion: a.Expansion})
}

// ask makes its request only once a child is free, so that work which waits takes no memory.
func (s *Sandbox) ask(ctx context.Context, flow scheduler.Flow, makeRequest func() request) (a answer, _ error) {
	claim := scheduler.Claim{Flow: flow, Limit: 1}
	turn, err := s.turns.Acquire(ctx, claim)
	if err != nil {
		return a, err
	}
	used, err := s.run(ctx, claim, func(conn *sandbox.Conn) error { return exchange(conn, makeRequest(), &a) })
	if used > costly {
		time.AfterFunc(restFactor*used, turn.Release)
	} else {
		turn.Release()
	}
	switch {
	case errors.Is(err, sandbox.ErrMemory) || errors.Is(err, errTooMuchText):
		return a, &Invalid{fmt.Sprintf("the configuration or its templates take over %d MiB of memory, or make too much text", s.childMemory>>20)}
	case errors.Is(err, sandbox.ErrCPUTime):
		return a, &Invalid{fmt.Sprintf("the configuration or its templates take over %v of processor time", childCPUTime)}
	case errors.Is(err, sandbox.ErrCrashed):
		return a, &Invalid{"the configuration or its templates cannot be read; look for an empty item in a list, or a template that calls itself"}
	case err == nil && a.Error != "":
		return a, &Invalid{a.Error}
	}
	return a, err
}

// run returns the processor time of the last child that it gave the work to.
func (s *Sandbox) run(ctx context.Context, claim scheduler.Claim, talk func(*sandbox.Conn) error) (time.Duration, error) {
	runFor := func(children *scheduler.Queue, limit time.Duration) (time.Duration, error) {
		child, err := children.Acquire(ctx, claim)
		if err != nil {
			return 0, err
		}
		defer child.Release()
		used, err := s.pool.Run(ctx, sandbox.Limits{Memory: s.childMemory, CPUTime: limit}, talk)
		child.Charge(used)
		return used, err
	}
	if claim.Group == accepting {
		return runFor(s.accepting, childCPUTime)
	}
	if used, err := runFor(s.expanding, costly); !errors.Is(err, sandbox.ErrCPUTime) {
		return used, err
	}
	lane, err := s.costlyLane.Acquire(ctx, claim)
	if err != nil {
		return 0, err
	}
	used, err := runFor(s.expanding, childCPUTime)
	// The lane rests for as long as it has worked, so that it leaves quick work some time even if there is only one child.
	time.AfterFunc(used, lane.Release)
	return used, err
}

var errTooMuchText = errors.New("the child's answer is too long")

func exchange(conn *sandbox.Conn, r request, a *answer) error {
	message, err := json.Marshal(r)
	if err != nil {
		return err
	}
	if err := conn.Send(message); err != nil {
		return err
	}
	message, err = conn.Receive(func(bytes int64) error {
		if bytes > maxMessageBytes {
			return errTooMuchText
		}
		return nil
	})
	if err != nil {
		return err
	}
	return json.Unmarshal(message, a)
}
