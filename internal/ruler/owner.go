package ruler

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// entryBytes is the size at which an entry takes no more operations.
const entryBytes = 256 << 10

// linger lets the operations that one event has set off share an entry, whichever comes first.
const linger = 100 * time.Microsecond

// An ownerPartition is a partition during one term of this node's leadership.
type ownerPartition struct {
	Replica
	term       uint64
	ledSince   time.Duration
	ctx        context.Context
	cancel     context.CancelFunc
	dispatcher *notify.Dispatcher
	quota      stateQuota
	// parsed has each job's parsedGroup by its lane. It may be from an earlier term: see parsed.go.
	parsed *sync.Map
	// leaving has a leavingRules for each side lane that a step under way has proposed.
	leaving sync.Map

	// Only the scheduler's loop uses these. The jobs are by their lanes.
	jobs         map[uint64]*job
	rulesVersion uint64
	listed       bool

	mu sync.Mutex
	// queue holds the entries to propose, one at a time. It is bounded, as each
	// job and each of the dispatcher's deliveries waits for its one operation.
	queue       []*proposal
	proposing   bool
	pageChanges uint64
}

type proposal struct {
	parts []proposalPart
	bytes int
	// stamps go last. They then cover the pages that the entry opens, whichever operation came first.
	stamps []rulestate.Op
	done   chan struct{}
	err    error
}

// A proposalPart is the encoded operations of one caller, and its lane or 0.
type proposalPart struct {
	lane uint64
	ops  []byte
}

// entry orders the parts by lane. Two lanes of a group may join as one of them moves on, so a simulation replays only
// if it does not matter which of them came first.
func (p *proposal) entry() []byte {
	slices.SortStableFunc(p.parts, func(a, b proposalPart) int { return cmp.Compare(a.lane, b.lane) })
	entry := slices.Grow(rulestate.Entry(), p.bytes)
	for _, part := range p.parts {
		entry = append(entry, part.ops...)
	}
	return rulestate.Append(entry, p.stamps...)
}

// Commit returns nil once the operations have been through the log. Whether they
// took effect is for the rule state to say. All that arrive while an entry is under
// way share the next.
func (h *ownerPartition) Commit(ctx context.Context, ops ...rulestate.Op) error {
	return h.commitFor(ctx, 0, ops)
}

func (h *ownerPartition) commitFor(ctx context.Context, lane uint64, ops []rulestate.Op) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	p := h.enqueue(lane, ops)
	select {
	case <-p.done:
		return p.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (h *ownerPartition) enqueue(lane uint64, ops []rulestate.Op) *proposal {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.queue) == 0 || h.queue[len(h.queue)-1].bytes >= entryBytes {
		h.queue = append(h.queue, &proposal{done: make(chan struct{})})
	}
	p, part := h.queue[len(h.queue)-1], proposalPart{lane: lane}
	for _, op := range ops {
		if _, isStamp := op.(rulestate.Stamp); isStamp {
			p.stamps = append(p.stamps, op)
		} else {
			part.ops = rulestate.Append(part.ops, op)
		}
	}
	p.parts, p.bytes = append(p.parts, part), p.bytes+len(part.ops)
	if !h.proposing {
		h.proposing = true
		go h.propose()
	}
	return p
}

func (h *ownerPartition) propose() {
	for p := h.nextProposal(); p != nil; p = h.nextProposal() {
		h.ProposeRules(p.entry(), func(result any, err error) {
			p.err = err
			if err == nil {
				p.err, _ = result.(error)
			}
			close(p.done)
		})
		select {
		case <-p.done:
		case <-h.ctx.Done():
			return
		}
	}
}

func (h *ownerPartition) nextProposal() *proposal {
	time.Sleep(linger)
	pageChanges := h.Rules().PageChanges()
	h.mu.Lock()
	defer h.mu.Unlock()
	if pageChanges != h.pageChanges {
		h.pageChanges = pageChanges
		h.dispatcher.Wake()
	}
	if len(h.queue) == 0 {
		h.queue = nil
		h.proposing = false
		return nil
	}
	p := h.queue[0]
	h.queue = h.queue[1:]
	return p
}

// confirmedLeader returns this node's replica of a partition, once an entry with the given operations has confirmed that it leads.
func (s *Scheduler) confirmedLeader(ctx context.Context, p model.Partition, ops ...rulestate.Op) (Replica, error) {
	r := (*s.replicas.Load())[p]
	if r == nil || !r.Status().Leading {
		return nil, errors.New("this node does not lead the partition")
	}
	confirmed := make(chan error, 1)
	r.ProposeRules(rulestate.Entry(ops...), func(_ any, err error) { confirmed <- err })
	select {
	case err := <-confirmed:
		return r, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
