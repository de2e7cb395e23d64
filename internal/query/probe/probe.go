// Package probe finds the read indexes of partitions without asking their leaders.
//
// An acknowledged write is known to be committed on a majority of its partition's replicas. So the highest commit
// index among any majority covers every write that was acknowledged before they were asked.
//
// One call to each node for each query would be too many, so queries share them. A node is sent one probe at a
// time, or a few if it is slow to answer, and whoever needs its positions meanwhile joins the next. Nobody joins one that has been sent,
// because its answer may predate a write that the newcomer must see. Each node has its own queue, so a node that
// stalls delays only those who cannot do without it.
package probe

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/query/querypb"
	"github.com/harborlight/tidemark/internal/rpc"
)

const method rpc.Method = "query.probe"

const (
	// callTimeout bounds how long questions pile up behind a probe that is lost.
	callTimeout = time.Second

	// A question need not wait for a probe that has been out for overlapAfter and a quarter of the usual round trip, unless mostOut are.
	overlapAfter, mostOut = 5 * time.Millisecond, 4

	// A node that takes longer than slowAnswer to answer a probe is a suspect for the next suspectFor. A suspect
	// is read from only if no other replica is as up to date.
	slowAnswer = 25 * time.Millisecond
	suspectFor = 3 * time.Second

	// A node that has answered a probe after more than busyAnswer counts as busy for the next stallLimit.
	busyAnswer = 100 * time.Millisecond
)

// Config configures a Prober.
type Config struct {
	Clock   clock.Clock
	Network rpc.Caller
	// Replicas names the nodes that probably hold a partition.
	Replicas func(model.Partition) []rpc.NodeID
	// Positions reports on this node's own replicas. It must not block.
	Positions func(groups []uint32) []quorum.Position
	// RetentionsVersion is that of this node's catalog. If it is set, other nodes are asked for theirs.
	RetentionsVersion func() uint64
	// Weights, if set, says how much of its usual reading each slow node should be given.
	Weights func() map[rpc.NodeID]float64
}

// Prober asks other nodes for their positions, and tells them this node's.
type Prober struct {
	cfg   Config
	usual atomic.Int64 // see Usual

	mu       sync.Mutex
	peers    map[rpc.NodeID]*peer         // only those with a probe on its way, or unanswered
	suspects map[rpc.NodeID]time.Duration // and until when
	busy     map[rpc.NodeID]time.Duration // likewise
	paces    map[rpc.NodeID]pace
}

// peer is the state of the probes to one node.
type peer struct {
	next       []question
	out        int           // probes that are on their way
	sentAt     time.Duration // the last of them
	unanswered bool          // a probe has been sent since the last answer
	since      time.Duration // when the first of those was
	down       bool          // the last probe showed that the node is not running, or not yet serving
	downSince  time.Duration // when the first of such probes in a row did
}

// question is the groups about which one Result wants to ask one node.
type question struct {
	result *Result
	groups []uint32
}

// New returns a Prober that answers probes from now on.
func New(cfg Config) *Prober {
	p := &Prober{cfg: cfg, peers: map[rpc.NodeID]*peer{}, suspects: map[rpc.NodeID]time.Duration{}, busy: map[rpc.NodeID]time.Duration{}, paces: map[rpc.NodeID]pace{}}
	cfg.Network.Handle(method, p.serve)
	return p
}

func (p *Prober) serve(_ context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	var request querypb.ProbeRequest
	if err := proto.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	var answer []byte
	if request.WithRetentionsVersion {
		answer = binary.AppendUvarint(nil, p.cfg.RetentionsVersion())
	}
	return quorum.AppendPositions(answer, p.cfg.Positions(request.Groups)), nil
}

// Silence returns for how long a node has left probes unanswered, and sends it one if none is under way. It tells
// a node that has stalled from one that is busy with a large query.
func (p *Prober) Silence(node rpc.NodeID) time.Duration {
	if node == p.cfg.Network.Self() {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.peer(node)
	p.start(node, l)
	return p.cfg.Clock.Mono() - l.since
}

// An absence is what is known of a node that owes an answer.
type absence uint8

const (
	stalled     absence = iota // it has been silent for less than stallLimit
	longSilent                 // for longer
	justStopped                // it has been down for less than mendingLimit
	longStopped                // for longer
)

func (p *Prober) absences() map[rpc.NodeID]absence {
	p.mu.Lock()
	defer p.mu.Unlock()
	nodes := make(map[rpc.NodeID]absence, len(p.peers))
	now := p.cfg.Clock.Mono()
	for node, l := range p.peers {
		switch {
		case l.down && now-l.downSince < mendingLimit:
			nodes[node] = justStopped
		case l.down:
			nodes[node] = longStopped
		case now-l.since >= stallLimit:
			nodes[node] = longSilent
		}
	}
	return nodes
}

// Suspect makes reads avoid a node for a few seconds.
func (p *Prober) Suspect(node rpc.NodeID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.suspects[node] = p.cfg.Clock.Mono() + suspectFor
}

func (p *Prober) peer(node rpc.NodeID) *peer {
	l := p.peers[node]
	if l == nil {
		l = &peer{}
		p.peers[node] = l
	}
	return l
}

// enqueue joins the next probe of each node.
func (p *Prober) enqueue(s *Result, questions map[rpc.NodeID][]uint32) {
	self := p.cfg.Network.Self()
	p.mu.Lock()
	for node, groups := range questions {
		if node != self {
			l := p.peer(node)
			l.next = append(l.next, question{s, groups})
			p.start(node, l)
		}
	}
	p.mu.Unlock()
	if groups, ok := questions[self]; ok {
		s.recordAnswer(self, groups, sorted(p.cfg.Positions(groups)))
	}
}

func (p *Prober) start(node rpc.NodeID, l *peer) {
	now := p.cfg.Clock.Mono()
	if !l.unanswered {
		l.unanswered, l.since = true, now
	}
	if l.out == 0 || (len(l.next) > 0 && l.out < mostOut && now-l.sentAt >= overlapAfter+p.Usual()/4) {
		l.out, l.sentAt = l.out+1, now
		go p.send(node, l)
	}
}

// send probes a node until nobody is waiting for it.
func (p *Prober) send(node rpc.NodeID, l *peer) {
	for more := true; more; {
		p.mu.Lock()
		questions, sentAt := l.next, p.cfg.Clock.Mono()
		l.next, l.sentAt = nil, sentAt
		p.mu.Unlock()

		positions, retentions, err := p.call(node, questions)

		p.mu.Lock()
		if more = len(l.next) > 0; !more {
			l.out--
		}
		_, turnedAway := errors.AsType[*rpc.RemoteError](err)
		if !l.down {
			l.downSince = p.cfg.Clock.Mono()
		}
		l.down = turnedAway || errors.Is(err, rpc.ErrConnectionRefused)
		if err == nil {
			now := p.cfg.Clock.Mono()
			p.notePace(node, now-sentAt, now)
			took := now - min(l.since, sentAt)
			if took > slowAnswer {
				p.suspects[node] = now + suspectFor
			}
			if took > busyAnswer {
				p.busy[node] = now + stallLimit
			}
			l.since = now
			if l.out == 0 {
				delete(p.peers, node)
			}
		}
		p.mu.Unlock()

		for _, a := range questions {
			if err == nil {
				a.result.noteRetentions(retentions)
				a.result.recordAnswer(node, a.groups, positions)
			} else {
				a.result.recordFailure(node)
			}
		}
	}
}

func (p *Prober) call(node rpc.NodeID, questions []question) (_ []quorum.Position, retentions uint64, _ error) {
	var groups []uint32
	for _, a := range questions {
		groups = append(groups, a.groups...)
	}
	slices.Sort(groups)
	timeout := callTimeout
	if p.isBusy(node) {
		timeout = stallLimit // Asking again would only go to the back of its queue.
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return ask(ctx, p.cfg.Network, node, slices.Compact(groups), p.cfg.RetentionsVersion != nil)
}

func ask(
	ctx context.Context, network rpc.Caller, node rpc.NodeID, groups []uint32, withRetentions bool,
) (_ []quorum.Position, retentions uint64, _ error) {
	request, err := proto.Marshal(&querypb.ProbeRequest{Groups: groups, WithRetentionsVersion: withRetentions})
	if err != nil {
		return nil, 0, err
	}
	// Probes use the Control class of connection, so that a probe never waits behind a large answer.
	body, err := network.Call(ctx, node, rpc.Control, method, request)
	if err != nil {
		return nil, 0, err
	}
	in := codec.NewReader(body)
	if withRetentions {
		retentions = in.Uvarint()
	}
	positions, err := quorum.DecodePositions(in.Rest())
	return sorted(positions), retentions, cmp.Or(in.Err(), err)
}

func (p *Prober) isBusy(node rpc.NodeID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.cfg.Clock.Mono() < p.busy[node]
}

func sorted(positions []quorum.Position) []quorum.Position {
	slices.SortFunc(positions, func(a, b quorum.Position) int { return cmp.Compare(a.Group, b.Group) })
	return positions
}
