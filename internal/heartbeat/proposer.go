package heartbeat

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// tickPhase is how long after the intakes send their heartbeats all leaders write their ticks.
	tickPhase = 100
	// fresh is how long a heartbeat is used after it has arrived.
	fresh = 2500
	// commitWait is how long acks wait for a round's ticks to be committed.
	commitWait = 600 * time.Millisecond
	// roundWait is how long an ack waits for the next round. A round that is on time ends sooner.
	roundWait = 1800 * time.Millisecond
)

// ProposerConfig is what a Proposer needs.
type ProposerConfig struct {
	Replicas Replicas
	// Intakes lists the members that have the intake role and have not been removed.
	Intakes func() []rpc.NodeID
	// Members lists those of every role. If it is nil, all are intakes.
	Members func() []rpc.NodeID
	// AnswersClients reports whether a member answers at the address that clients use. If it is nil, none does.
	AnswersClients func(context.Context, rpc.NodeID) bool
	// Tenants lists them all. If it is nil, none has a long retry horizon.
	Tenants func() []*tenant.Tenant
	// Tenant finds one. If it is nil, all have the default patience.
	Tenant func(id string) (*tenant.Tenant, bool)
	// IsTokenDeleted takes what Sender.Expired was given. If it is nil, none is.
	IsTokenDeleted func(token string) bool
	// ClusterVersion decides by which rules the partitions apply their ticks. If it is nil, they go by the newest.
	ClusterVersion func() release.Version
	// Placement says whom the node asks for the time while it gets no heartbeats. If it is nil, the node asks nobody.
	Placement Placement
	Network   rpc.Caller
	// Clock is the machine's. Time is the node's, which the Proposer helps to keep, or nil if nobody else reads it.
	Clock   clock.Clock
	Time    *NodeTime
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// A Proposer writes the intakes' heartbeats into the logs of the partitions that its node leads.
type Proposer struct {
	cfg         ProposerConfig
	loggedBytes prometheus.Counter
	pings       sync.WaitGroup

	mu       sync.Mutex
	arrivals map[rpc.NodeID]*arrival
	offsets  map[rpc.NodeID]clockOffset
	skews    map[rpc.NodeID]int64    // of the intakes whose heartbeats are ignored
	disputes map[rpc.NodeID]int64    // the skews of those that are ahead, and may be right
	fates    map[rpc.NodeID]*inquiry // of the absent intakes
	leaders  map[model.Partition]*leaderState
	next     *roundResult
	census   census
	offset   int64 // the cluster's time less monotonic time, when an intake was last heard

	voices     []voice // of the intakes, in the last round
	agreement  agreement
	canvass    canvass
	unheard    []rpc.NodeID // the bystanders, as of this round
	challenged bool         // most voices of the last round had left the running time
	own        steadyClock  // the node's, unless it has an intake
	compared   bool         // another node's clock has had a say in the time, or there is none
	ledRounds  int          // in which it led any partition
	asked      int          // how often it has asked for the time
	toldAt     int64        // monotonic, when it was last told the time, by an answer or a heartbeat
	upheld     int64        // the time of a lender's logs, while that doubts its own for being behind them
}

// A clockOffset is an intake's time less this node's monotonic time. Within an epoch
// it hardly changes, so a heartbeat that gives a far lower one was long on its way.
type clockOffset struct{ epoch, offset int64 }

// A roundResult is what a round left behind, for the acks of the heartbeats that it used.
type roundResult struct {
	done     chan struct{}
	began    int64 // monotonic
	led      []Replica
	released int64
	awaited  []uint64
	turnout  turnout
}

// NewProposer returns a Proposer that takes heartbeats at once, and writes them during Run.
func NewProposer(cfg ProposerConfig) *Proposer {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	if cfg.Members == nil {
		cfg.Members = cfg.Intakes
	}
	if cfg.ClusterVersion == nil {
		cfg.ClusterVersion = func() release.Version { return release.Supported().Newest }
	}
	if cfg.IsTokenDeleted == nil {
		cfg.IsTokenDeleted = func(string) bool { return false }
	}
	p := &Proposer{cfg: cfg, arrivals: map[rpc.NodeID]*arrival{}, offsets: map[rpc.NodeID]clockOffset{}, next: &roundResult{done: make(chan struct{})}}
	p.fates = map[rpc.NodeID]*inquiry{}
	if cfg.Time == nil {
		p.cfg.Time = NewNodeTime(cfg.Clock)
	}
	p.cfg.Time.replicas.Store(&cfg.Replicas)
	p.own.adopt(cfg.Clock.Now().UnixMilli(), p.mono())
	p.loggedBytes = promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "tidemark_heartbeat_logged_bytes_total", Help: "Bytes of heartbeats that this node has proposed to its partitions' logs.",
	})
	cfg.Network.Handle(methodSend, p.receive)
	cfg.Network.Handle(methodPing, answerPing)
	rpc.HandleJSON(cfg.Network, methodWitness, p.witness)
	rpc.HandleJSON(cfg.Network, methodTime, p.tellTime)
	rpc.HandleJSON(cfg.Network, methodCensus, p.answerCensus)
	return p
}

func (p *Proposer) mono() int64 { return p.cfg.Clock.Mono().Milliseconds() }

// receive answers after the next round, when it can say that the heartbeat is committed.
func (p *Proposer) receive(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	m, err := decodeMessage(body)
	if err != nil {
		return nil, err
	}
	from := m.Intake
	a := newArrival(m, p.mono())
	p.mu.Lock()
	if last := p.arrivals[from]; last == nil || a.follows(last) {
		if p.arrivals[from] = a; last != nil {
			p.arrivals[from] = last.remindedBy(a)
		}
		offset := a.sentAt() - a.received
		if last := p.offsets[from]; last.epoch != m.Epoch || offset > last.offset-tolerance {
			p.offsets[from] = clockOffset{m.Epoch, offset}
		}
	}
	next := p.next
	p.mu.Unlock()

	late := time.NewTimer(roundWait)
	defer late.Stop()
	select {
	case <-next.done:
	case <-late.C:
		next = p.resultSoFar()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	p.mu.Lock()
	answer := ack{skew: p.skews[from], released: next.released, awaited: next.awaited, turnout: next.turnout}
	if m.senders != noTestimony {
		answer.disputedSkew = p.disputes[from]
	}
	if m.senders == sendersSilent && next.done != nil { // The voices are those of a round's beginning.
		answer.confirmedAhead = confirmedOther(p.voices, a.sentAt()+next.began-a.received)
	}
	p.mu.Unlock()
	for _, replica := range next.led {
		s := partitionAck{partition: replica.ID()}
		if in, _ := replica.Watermark().Intake(from); in.Epoch == m.Epoch {
			s.at = in.At
			s.awaited = !in.Away
		}
		answer.led = append(answer.led, s)
	}
	return answer.encode(m.At), nil
}

// resultSoFar stands in for a round that is late. An intake that got no answer would take this node for cut off.
func (p *Proposer) resultSoFar() *roundResult {
	result := &roundResult{}
	for _, replica := range p.cfg.Replicas.All() {
		if replica.Status().Leading {
			result.led = append(result.led, replica)
		}
	}
	return result
}

// Run writes one tick a second to every partition that this node leads, until
// ctx ends. All nodes do so at the same moment, so that the ticks share an fsync.
func (p *Proposer) Run(ctx context.Context) error {
	defer p.pings.Wait()
	now := p.cfg.Clock.Now().UnixMilli()
	for clock.Sleep(ctx, untilPhase(now, tickPhase)) {
		began := p.mono()
		now = p.runRound(ctx)
		now += p.mono() - began
	}
	return nil
}

// runRound runs one round, and returns the cluster's time at its start.
func (p *Proposer) runRound(ctx context.Context) int64 {
	members := p.cfg.Intakes()
	replicas := p.cfg.Replicas.All()
	recorded := p.cfg.Time.timelineOfReplicas()
	if recorded.Now != 0 {
		p.cfg.Time.record(recorded)
	}
	p.borrowTime(ctx, len(replicas) > 0)
	p.unheard = p.bystanders(members)
	p.mu.Lock()
	result := p.next
	result.began = p.mono()
	round := p.beginRound(members, result.began, recorded)
	p.askAround(ctx, members, result.began)
	if p.cfg.Tenants != nil {
		round.horizons = horizonsOf(p.cfg.Tenants)
	}
	p.next = &roundResult{done: make(chan struct{})}
	p.mu.Unlock()
	defer close(result.done)

	leaders := map[model.Partition]*leaderState{}
	for _, replica := range replicas {
		if status := replica.Status(); status.Leading {
			d := p.leaders[replica.ID()]
			if d == nil || d.term != status.Term {
				d = &leaderState{partition: replica.ID(), term: status.Term}
			}
			leaders[d.partition] = d
			result.led = append(result.led, replica)
			result.released = max(result.released, replica.Watermark().LastRelease())
		}
	}
	p.leaders = leaders
	if len(leaders) > 0 {
		p.ledRounds++
	}
	round.mostStopped, round.patienceOf, round.isTokenDeleted = round.haveMostStopped(replicas), p.patienceOf, p.cfg.IsTokenDeleted
	round.version, round.leaps = p.cfg.ClusterVersion(), p.cfg.Time.Timeline().Then(round.now).Leaps
	p.findGone(ctx, round)
	p.findMoved(ctx, round, result.led)

	finished := make(chan struct{}, len(leaders))
	proposed := 0
	lost := map[rpc.NodeID]int{}
	for _, replica := range result.led {
		if tick := p.propose(replica, leaders[replica.ID()], round, finished); tick != nil {
			proposed++
			for _, id := range tick.Lost {
				lost[id]++
			}
		}
	}
	for id, partitions := range lost {
		p.cfg.Logger.Warn("an intake has fallen silent, so watermarks freeze", "intake", id, "partitions", partitions)
	}
	wait, cancel := context.WithTimeout(ctx, commitWait)
	defer cancel()
	for ; proposed > 0 && wait.Err() == nil; proposed-- {
		select {
		case <-finished:
		case <-wait.Done():
		}
	}
	result.awaited, result.turnout = awaitedBy(result.led), turnoutOf(result.led)
	return round.now
}

// patienceOf gives the default for a tenant that this node has yet to hear of.
func (p *Proposer) patienceOf(id string) int64 {
	if p.cfg.Tenant != nil {
		if t, ok := p.cfg.Tenant(id); ok {
			return t.Settings.Patience().Milliseconds()
		}
	}
	return tenant.Defaults().Patience().Milliseconds()
}

// horizonsOf puts off reading the tenants until their horizons are needed.
func horizonsOf(tenants func() []*tenant.Tenant) func() map[model.Partition]map[string]int64 {
	return sync.OnceValue(func() map[model.Partition]map[string]int64 {
		horizons := map[model.Partition]map[string]int64{}
		for _, t := range tenants() {
			terms := watermark.TermsOf(t)
			for _, p := range t.Layout.Partitions() {
				if horizons[p] == nil {
					horizons[p] = map[string]int64{}
				}
				horizons[p][t.ID] = terms.Horizon
			}
		}
		return horizons
	})
}

func awaitedBy(led []Replica) (keys []uint64) {
	for _, replica := range led {
		keys = replica.Watermark().Awaited(keys)
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	return keys[:min(len(keys), maxAwaited)]
}

// propose keeps one tick at most under way, so a stalled log counts against no intake.
func (p *Proposer) propose(replica Replica, d *leaderState, round *round, finished chan<- struct{}) *watermark.Tick {
	p.mu.Lock()
	busy := d.busy
	p.mu.Unlock()
	if busy {
		return nil
	}
	tick, live := d.plan(round, replica.Watermark())
	if tick == nil {
		return nil
	}
	entry := tick.Encode()
	p.loggedBytes.Add(float64(len(entry)))
	d.busy = true
	replica.ProposeWatermark(entry, func(_ any, err error) {
		p.mu.Lock()
		defer p.mu.Unlock()
		d.busy = false
		if err == nil {
			d.liveness = live
		}
		finished <- struct{}{}
	})
	return tick
}

// beginRound finds the cluster's time, and sets aside the heartbeats of the clocks that it shows to be wrong.
// recorded is the timeline of the node's partitions.
func (p *Proposer) beginRound(members []rpc.NodeID, mono int64, recorded timeline.Timeline) *round {
	maps.DeleteFunc(p.arrivals, func(_ rpc.NodeID, a *arrival) bool { return mono-a.received > fresh })
	maps.DeleteFunc(p.offsets, func(id rpc.NodeID, _ clockOffset) bool { return p.arrivals[id] == nil && !slices.Contains(members, id) })
	round := &round{verdict: p.findTime(mono, recorded), arrivals: maps.Clone(p.arrivals)}
	round.uncompared = !p.compared && (p.awaitsOthers() || len(p.arrivals) == 0)
	p.disputes = map[rpc.NodeID]int64{}
	p.skews = map[rpc.NodeID]int64{}
	for id, a := range p.arrivals {
		if skew := a.sentAt() + mono - a.received - round.now; round.outvotes(skew) {
			p.skews[id] = skew
			delete(round.arrivals, id)
		} else if skew > tolerance {
			p.disputes[id] = skew
		}
	}
	round.senders = slices.Sorted(maps.Keys(round.arrivals))
	var probes []probeCount
	for _, a := range round.arrivals {
		if a.probes != nil {
			probes = append(probes, *a.probes)
		}
	}
	round.members, round.way = members, judgeWay(probes)
	for _, id := range members {
		if p.arrivals[id] == nil {
			round.absent = append(round.absent, id)
		}
	}
	return round
}

// findTime weighs the clocks that this node knows of, and brings the node's time up to date.
func (p *Proposer) findTime(mono int64, recorded timeline.Timeline) verdict {
	t := p.cfg.Time
	p.voices = nil
	for _, id := range slices.Sorted(maps.Keys(p.arrivals)) {
		a := p.arrivals[id]
		p.voices = append(p.voices, voice{
			node: id, time: mono + p.offsets[id].offset, senders: cmp.Or(a.senders, sendersAgree),
		})
	}
	if !t.hasIntake.Load() {
		p.own.followIntakes(p.voices, p.cfg.Clock.Now().UnixMilli(), mono)
		t.own.Store(p.own.offset)
	}
	// That the intake has been answered is read first, so that an objection in the answer is not missed.
	p.compared = p.compared || t.answered.Load() || slices.ContainsFunc(p.voices, func(v voice) bool { return v.node != p.cfg.Network.Self() })
	objection := t.objection.Load()
	voices := p.allVoices(mono, objection)
	v := p.agreement.decide(append(voices, p.defenders(voices, mono)...), mono, recorded)
	if len(p.arrivals) > 0 {
		p.offset = v.now - mono
	}
	if len(p.voices) > 0 { // Otherwise that is borrowed with the time.
		t.vouched.Store(testifying(near(p.voices, v.now), sendersAgree) > 0)
	}
	t.cluster.Store(v.now - mono)
	v.setBack = v.setBack || p.sharesSetBack(v.now)

	var doubt error
	switch {
	case v.setBack:
		doubt = errSetBack
	case p.awaitsOthers():
		doubt = ErrUncompared
	case v.disputed:
		doubt = errDisputed
	}
	if old := *t.doubt.Swap(&doubt); doubt != old && (v.setBack || v.disputed) {
		p.cfg.Logger.Warn("the time is in doubt", "because", doubt)
	}
	return v
}

// allVoices adds to the intakes' voices this node's own, and that of the nodes which object to it. Those may have
// no intake, and so no other way to be heard.
func (p *Proposer) allVoices(mono int64, o *objection) []voice {
	self := p.cfg.Network.Self()
	voices := slices.Clone(p.voices)
	if len(voices) == 0 && p.offset != 0 && !p.cfg.Time.hasIntake.Load() {
		voices = append(voices, voice{node: self, time: mono + p.offset, senders: sendersSilent}) // Nobody could contradict its own.
	} else if p.arrivals[self] == nil {
		voices = append(voices, voice{node: self, time: mono + p.cfg.Time.own.Load(), senders: sendersSilent})
	}
	if o == nil {
		return voices
	}
	if o.outvotes {
		voices = slices.DeleteFunc(voices, func(v voice) bool { return v.node == self })
	}
	if len(near(voices, mono+o.offset)) == 0 {
		voices = append(voices, voice{time: mono + o.offset, senders: sendersSilent})
	}
	return voices
}

// awaitsOthers reports whether another node's clock may yet have its first say. A node that has led for some rounds would
// have heard of one. It may be the only one left, as after a recovery.
func (p *Proposer) awaitsOthers() bool { return !p.compared && p.ledRounds < graceRounds }
