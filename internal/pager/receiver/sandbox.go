package receiver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/tidemark/internal/query/sandbox"
)

const (
	sandboxKind = "-pager"
	// These bound one piece of work, and the answer to it.
	childCPUTime    = 2 * time.Second
	maxMessageBytes = 8 << 20
	// Work that takes a child longer than costly keeps its tenant's next work waiting for restFactor times as long.
	costly     = 250 * time.Millisecond
	restFactor = 4
)

// Invalid says what is wrong with a document, or with the work that it asks for.
type Invalid struct{ Reason string }

func (e *Invalid) Error() string { return e.Reason }

// A Sandbox does in child processes the work whose cost a tenant chooses. A tenant has one child at a time for its notifications, and
// they are served in the order in which they come. Those that prove costly start again in a lane that has half of the children at
// most, so a quick one waits for little of them. Documents are checked in one more child. It is safe for concurrent use.
type Sandbox struct {
	childMemory                      int64
	pool                             *sandbox.Pool
	expanding, costlyLane, accepting *semaphore.Weighted

	mu sync.Mutex
	// turns has a channel for each turn that is taken, which is closed when it ends.
	turns map[turn]chan struct{}
}

type turn struct {
	tenant   string
	children *semaphore.Weighted
}

// NewSandbox returns a Sandbox that expands in so many children at once, of so much memory each. account is as in sandbox.Config.
func NewSandbox(children int, childMemory int64, account func(bytes int64)) *Sandbox {
	return &Sandbox{
		childMemory: childMemory,
		pool:        sandbox.NewPool(sandbox.Config{Kind: sandboxKind, ReusedMemory: childMemory, MaxIdle: children, Account: account}),
		expanding:   semaphore.NewWeighted(int64(children)),
		costlyLane:  semaphore.NewWeighted(int64(max(1, children/2))),
		accepting:   semaphore.NewWeighted(1),
		turns:       map[turn]chan struct{}{},
	}
}

// Close ends the idle children.
func (s *Sandbox) Close() { s.pool.Close() }

// An Accepted document is as the catalog is to keep it.
type Accepted struct {
	Encoded []byte
	// ParsedBytes is its memory once it is parsed, and that of the records for which its pager always has room.
	ParsedBytes int64
}

// Accept checks a posted document. stored is what the catalog has now, or nil.
// The error is an *Invalid if the document is at fault.
func (s *Sandbox) Accept(ctx context.Context, tenant string, posted, stored []byte) (Accepted, error) {
	a, err := s.ask(ctx, turn{tenant, s.accepting}, func() request { return request{Stored: stored, Posted: posted} })
	return a.Accepted, err
}

// Expand runs a message's templates. It fails only if ctx ends or no child can be started.
func (s *Sandbox) Expand(ctx context.Context, m Message) (Expanded, error) {
	e := Expanded{message: m, expansion: expansion{Bytes: m.alertBytes()}}
	if len(m.Integration.Templates) == 0 && len(m.Group.Route.Labels) == 0 {
		return e, nil
	}
	a, err := s.ask(ctx, turn{m.Tenant, s.expanding}, func() request { return request{Stored: m.Stored, Content: new(m.content())} })
	if invalid, ok := errors.AsType[*Invalid](err); ok {
		text := m.content().fallback(invalid.Reason)
		e.expansion.Text = slices.Repeat([]string{text}, len(m.Integration.Templates))
		e.expansion.HTML = slices.Repeat([]string{html.EscapeString(text)}, len(m.Integration.Templates))
		e.expansion.Error = invalid.Reason
		return e, nil
	}
	a.Expansion.Bytes = max(a.Expansion.Bytes, e.expansion.Bytes)
	e.expansion = a.Expansion
	return e, err
}

// ask makes its request only once a child is free, so that work which waits takes no memory.
func (s *Sandbox) ask(ctx context.Context, t turn, makeRequest func() request) (a answer, _ error) {
	endTurn, err := s.awaitTurn(ctx, t)
	if err != nil {
		return a, err
	}
	used, err := s.run(ctx, t.children, func(conn *sandbox.Conn) error { return exchange(conn, makeRequest(), &a) })
	if used > costly {
		time.AfterFunc(restFactor*used, endTurn)
	} else {
		endTurn()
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
func (s *Sandbox) run(ctx context.Context, children *semaphore.Weighted, talk func(*sandbox.Conn) error) (time.Duration, error) {
	runFor := func(limit time.Duration) (time.Duration, error) {
		if err := children.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		defer children.Release(1)
		return s.pool.Run(ctx, sandbox.Limits{Memory: s.childMemory, CPUTime: limit}, talk)
	}
	if children == s.accepting {
		return runFor(childCPUTime)
	}
	if used, err := runFor(costly); !errors.Is(err, sandbox.ErrCPUTime) {
		return used, err
	}
	if err := s.costlyLane.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	used, err := runFor(childCPUTime)
	// The lane rests for as long as it has worked, so that it leaves quick work some time even if there is only one child.
	time.AfterFunc(used, func() { s.costlyLane.Release(1) })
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

func (s *Sandbox) awaitTurn(ctx context.Context, t turn) (end func(), _ error) {
	for {
		s.mu.Lock()
		ended, taken := s.turns[t]
		if !taken {
			ended = make(chan struct{})
			s.turns[t] = ended
		}
		s.mu.Unlock()
		if !taken {
			return func() {
				s.mu.Lock()
				defer s.mu.Unlock()
				delete(s.turns, t)
				close(ended)
			}, nil
		}
		select {
		case <-ended:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
