package probe

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/rpc"
)

// A probe that lacks a majority asks again every retryInterval, and gives up after so many rounds. It counts
// rounds and not time, so that a pause of this node is not blamed on the others.
const (
	retryInterval = 50 * time.Millisecond
	rounds        = 14
)

// While one replica is dead, the majority needs both of the others, and a machine often stands still for a second.
// So a probe goes on for a node that has stalled, until that has been silent for stallLimit.
const stallLimit = 4 * time.Second

// A node whose cut has ended stays silent until TCP next retransmits. So for mendingLimit after another replica has
// stopped, a probe also waits for a node that has long been silent: the majority may never have been lost.
const mendingLimit = 3 * time.Second

// The time of a probe grows with the number of nodes that it asks. So beyond manyNodes it first asks only a bare
// majority of each partition. It asks the rest once only one in stragglers of the partitions is undecided.
const manyNodes, stragglers = 64, 8

// Result is what the replicas of some partitions have said since it began. It
// goes on taking in late answers, and is safe for concurrent use.
type Result struct {
	replicas      func(model.Partition) []rpc.NodeID
	doubts        map[rpc.NodeID]doubts // as the probe began
	decided       chan struct{}         // closed once every partition has a majority
	nearlyDecided chan struct{}         // signalled when a probe of bare majorities lacks only stragglers
	allHeard      chan struct{}         // signalled when only silent nodes owe an answer

	mu      sync.Mutex
	tracker *quorum.Tracker
	pending map[rpc.NodeID]bool
	answers []answer
	// askAgainAt is the number of partitions without a majority at which to signal nearlyDecided, or 0.
	askAgainAt int
	// retentions is the highest RetentionsVersion that another node has told.
	retentions uint64
}

type answer struct {
	node      rpc.NodeID
	positions []quorum.Position // sorted; shared with other Results
}

// Probe returns as soon as a majority has answered for each partition. If none does, it returns well within a second,
// unless it lacks only a node that has just stalled or stopped. It fails only if ctx ends.
func (p *Prober) Probe(ctx context.Context, partitions []model.Partition) (*Result, error) {
	s := p.Begin(partitions)
	if err := p.Await(ctx, s); err != nil {
		return nil, err
	}
	return s, nil
}

// Begin is the first half of Probe. It sends the first questions, and does not wait.
func (p *Prober) Begin(partitions []model.Partition) *Result {
	groups := make([]uint32, len(partitions))
	for i, partition := range partitions {
		groups[i] = uint32(partition)
	}
	s := &Result{
		replicas: p.cfg.Replicas, decided: make(chan struct{}), nearlyDecided: make(chan struct{}, 1),
		allHeard: make(chan struct{}, 1), tracker: quorum.NewTracker(groups), pending: map[rpc.NodeID]bool{},
	}
	questions := s.unasked()
	s.doubts = p.doubtsOf(questions)
	p.enqueue(s, s.ask(questions, true))
	return s
}

// Await is the second half.
func (p *Prober) Await(ctx context.Context, s *Result) error {
	if s.IsDecided() {
		return nil
	}
	timer := time.NewTimer(retryInterval)
	defer timer.Stop()
	for round := 0; round < rounds || p.isWorthWaiting(ctx, s, round); round++ {
		if round > 0 {
			p.enqueue(s, s.ask(s.unasked(), false))
		}
		select {
		case <-s.nearlyDecided:
		case <-s.decided:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-timer.C:
			timer.Reset(retryInterval)
		}
	}
	return nil
}

// isWorthWaiting reports whether each missing majority lacks only one stalled node, and the caller has time to spare.
// Where several have fallen silent together, the network has more likely been cut.
func (p *Prober) isWorthWaiting(ctx context.Context, s *Result, round int) bool {
	if deadline, ok := ctx.Deadline(); round >= int(stallLimit/retryInterval) || (ok && time.Until(deadline) < callTimeout) {
		return false
	}
	absences := p.absences()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range s.tracker.Missing() {
		voters := s.tracker.Voters(g)
		if voters == nil {
			voters = s.replicas(model.Partition(g))
		}
		heard, busy := 0, 0
		owing := map[absence]int{}
		for _, node := range voters {
			if s.tracker.Heard(node, g) {
				heard++
			} else if !s.hasAnswered(node) {
				owing[absences[node]]++
				if absences[node] == stalled && p.isBusy(node) {
					busy++
				}
			}
		}
		oneMayCome := owing[stalled] == 1 || (owing[longSilent] > 0 && owing[justStopped] > 0)
		// Nodes that were answering slowly just before are busy, and not cut off.
		if heard+busy <= len(voters)/2 && (!oneMayCome || heard < len(voters)/2) {
			return false
		}
	}
	return true
}

func (s *Result) hasAnswered(node rpc.NodeID) bool {
	return slices.ContainsFunc(s.answers, func(a answer) bool { return a.node == node })
}

// unasked lists what to ask of whom, leaving out nodes that still owe an answer.
func (s *Result) unasked() map[rpc.NodeID][]uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	questions := map[rpc.NodeID][]uint32{}
	for _, g := range s.tracker.Missing() {
		ask := func(node rpc.NodeID) {
			if !s.pending[node] && !s.tracker.Heard(node, g) {
				questions[node] = append(questions[node], g)
			}
		}
		placed := s.replicas(model.Partition(g))
		for _, node := range placed {
			ask(node)
		}
		for _, node := range s.tracker.Voters(g) {
			if !slices.Contains(placed, node) {
				ask(node)
			}
		}
	}
	return questions
}

// ask returns those of some questions that are to be sent now, and awaits their answers.
func (s *Result) ask(questions map[rpc.NodeID][]uint32, first bool) map[rpc.NodeID][]uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.askAgainAt = 0
	if first && len(questions) > manyNodes {
		s.keepBareMajorities(questions)
		s.askAgainAt = s.tracker.Open() / stragglers
	}
	for node := range questions {
		s.pending[node] = true
	}
	return questions
}

// keepBareMajorities leaves out the nodes that no majority needs: first the suspects, then those that hold least.
func (s *Result) keepBareMajorities(questions map[rpc.NodeID][]uint32) {
	var ranks [4][]rpc.NodeID
	surplus := make(map[uint32]int, s.tracker.Open())
	for _, g := range s.tracker.Missing() {
		surplus[g] = (len(s.replicas(model.Partition(g))) - 1) / 2
	}
	for node, groups := range questions {
		rank := min(len(groups), len(ranks)-1)
		if s.has(node, suspect) {
			rank = 0
		}
		ranks[rank] = append(ranks[rank], node)
	}
	for _, node := range slices.Concat(ranks[:]...) {
		if !slices.ContainsFunc(questions[node], func(g uint32) bool { return surplus[g] == 0 }) {
			for _, g := range questions[node] {
				surplus[g]--
			}
			delete(questions, node)
		}
	}
}

func (s *Result) recordAnswer(node rpc.NodeID, groups []uint32, positions []quorum.Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hear(node)
	s.answers = append(s.answers, answer{node, positions})
	before := s.tracker.Done()
	for _, g := range groups {
		if i, ok := find(positions, g); ok {
			s.tracker.Add(node, positions[i])
		}
	}
	if !before && s.tracker.Done() {
		close(s.decided)
	} else if open := s.tracker.Open(); open > 0 && open <= s.askAgainAt {
		s.askAgainAt = 0
		s.nearlyDecided <- struct{}{}
	}
}

func (s *Result) noteRetentions(version uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.retentions = max(s.retentions, version)
}

// RetentionsVersion returns a version of the catalog that has every retention which the other nodes that answered know of.
func (s *Result) RetentionsVersion() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.retentions
}

func (s *Result) recordFailure(node rpc.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hear(node)
}

func (s *Result) hear(node rpc.NodeID) {
	delete(s.pending, node)
	if len(s.allHeard) == 0 && !s.awaitsAny() {
		s.allHeard <- struct{}{}
	}
}

func find(positions []quorum.Position, group uint32) (int, bool) {
	return slices.BinarySearchFunc(positions, group, func(p quorum.Position, g uint32) int { return cmp.Compare(p.Group, g) })
}

// ReadIndex returns what a replica must have applied to serve every write that was
// acknowledged before the probe began. It is false if no majority answered.
func (s *Result) ReadIndex(p model.Partition) (quorum.ReadIndex, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tracker.ReadIndex(uint32(p))
}

// Voters returns those of a partition, or nil if no majority of them has answered.
func (s *Result) Voters(p model.Partition) []rpc.NodeID {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, ok := s.tracker.ReadIndex(uint32(p)); !ok {
		return nil
	}
	return slices.Clone(s.tracker.Voters(uint32(p)))
}

// Candidates appends to dst the nodes from which to read p, best first. The
// first preferred of them are equally good; the others are for when those fail.
func (s *Result) Candidates(dst []rpc.NodeID, p model.Partition) (nodes []rpc.NodeID, preferred int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, ok := s.tracker.ReadIndex(uint32(p)); !ok {
		return s.survivors(dst, p), 1
	}
	nodes, preferred = s.tracker.Servers(dst, uint32(p))
	ready := nodes[len(dst):][:preferred]
	trusted := 0
	for i, node := range ready {
		if !s.has(node, suspect) {
			ready[i], ready[trusted] = ready[trusted], node
			trusted++
		}
	}
	for _, node := range s.tracker.Voters(uint32(p)) {
		if !slices.Contains(nodes[len(dst):], node) {
			nodes = append(nodes, node)
		}
	}
	return nodes, cmp.Or(trusted, preferred, 1)
}

// survivors are the nodes that answered and may hold something of a partition
// without a majority. Those that gave no position, such as a replica that has
// restarted and found no leader, come last.
func (s *Result) survivors(dst []rpc.NodeID, p model.Partition) []rpc.NodeID {
	first := len(dst)
	placed := s.replicas(p)
	for _, wantPosition := range []bool{true, false} {
		for _, a := range s.answers {
			_, positioned := find(a.positions, uint32(p))
			if (positioned || (!wantPosition && slices.Contains(placed, a.node))) && !slices.Contains(dst[first:], a.node) {
				dst = append(dst, a.node)
			}
		}
	}
	return dst
}
