package heartbeat

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/wakeup"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// longPause is the gap between two heartbeats in which a sender may have given up
	// unseen. The least patient of them wait five seconds.
	longPause = 4500
	// shortPause is the longest such gap that is no failure if probes show none. Requests lie in their sockets
	// meanwhile, and the intake reports those whose senders have left.
	shortPause = 6500
	// glanceEvery is how closely the length of a pause is known.
	glanceEvery = 230 * time.Millisecond
	// leastPause is the gap from which a client that hangs up is taken to have given up on the intake.
	leastPause = 2 * second
	// unheardTimeout is how long an intake stays ready when no partition commits its heartbeats.
	unheardTimeout = 6 * second
	// readyTimeout is how long a starting or returning intake waits for the last partitions before it is ready without them.
	readyTimeout = 5 * second

	unheard    = "no partition records its heartbeats"
	lainUnread = "requests have lain unread for seconds"

	// missedEvery is how often senders that are turned away unidentified start a new epoch.
	missedEvery = 3 * second

	// manyPeers is the number of nodes from which sending to them all is most of what an idle intake does.
	manyPeers = 100

	sendTimeout    = 2500 * time.Millisecond
	goodbyeTimeout = 2500 * time.Millisecond
)

// MaxSuspension is how long a stopping intake may be silent. With the time since its last heartbeat, it is well short of a loss.
const MaxSuspension = 1200 * time.Millisecond

// SenderConfig is what a Sender needs.
type SenderConfig struct {
	// Name is the URL at which senders reach this intake.
	Name string
	Zone string
	// ExternalURL is the load balancer's, and Probe calls it. Both are unset if it is not known.
	ExternalURL string
	Probe       Probe
	Partitions  int
	// Seed is the cluster's, for hashing series.
	Seed      uint64
	Placement Placement
	// Template gives the settings to assume for a tenant that cannot be looked up. Nil means the defaults.
	Template func() tenant.Settings
	// ClusterVersion decides what the partitions can be told. Nil means the newest.
	ClusterVersion func() release.Version
	// CatchUp waits until Begin has been called for every write that has reached
	// the machine, or reports false. Nil means that requests never lie unread.
	CatchUp func(context.Context) bool
	// Overloaded reports whether the node is short of processor time. Nil means never.
	Overloaded func() bool
	Network    rpc.Caller
	// NotBefore, unless it is zero, is a date that has surely come. A clock that is behind it is wrong.
	NotBefore time.Time
	// Clock is the machine's. Time is the node's, which the Sender helps to keep, or nil if nobody else reads it.
	Clock   clock.Clock
	Time    *NodeTime
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// A Sender is an intake's source of heartbeats. It is safe for concurrent use.
type Sender struct {
	cfg       SenderConfig
	wake      wakeup.Signal
	sentBytes prometheus.Counter
	epochs    prometheus.Counter
	// These stand for the name and the external URL.
	address               uint32
	ownHost, externalHost string
	startedAt             int64 // monotonic
	// awake is when Run last ran, in monotonic time, and stoodStill its longest gap since the last heartbeat.
	awake, stoodStill atomic.Int64
	// glanced and unglanced are the same for Run's looks at the clock between heartbeats.
	glanced, unglanced atomic.Int64
	// unreadSince, unless it is zero, is when the last heartbeat began to wait for as long as a short pause, in monotonic time.
	unreadSince atomic.Int64
	// hungUpAt is when HungUp was last called, in monotonic time.
	hungUpAt   atomic.Int64
	lookalikes lookalikes
	sites      sites

	mu                 sync.Mutex
	time               steadyClock
	tracker            *tracker
	epoch, last        int64 // the time of the epoch's first heartbeat, and of its last
	resumes            int64 // the epoch before, if only a short pause has ended it
	pausedSince        int64 // when a pause began that no heartbeat has followed yet, in monotonic time, or zero
	probes             probeLog
	lastSent, woke     int64 // the time of the last heartbeat that was sent, and of the last to end a long silence
	repeated           int64 // when the intake last repeated a heartbeat
	goodbye            int64 // the time from which heartbeats say so, or zero
	leaving, suspended bool
	missed             string // how senders were turned away unidentified in this epoch
	peers              map[rpc.NodeID]*peer
	silent             map[rpc.NodeID]bool // nodes whose last call failed, though they may be running
	refusing           map[rpc.NodeID]refuser
	waitedFor          []bool // by partition
	skew               int64  // how far most nodes say this clock is ahead, or zero
	// heavy has the large message that each node has yet to answer.
	heavy map[rpc.NodeID]*message
	// These are monotonic times. heldAllAt is by cause.
	overloadedUntil int64
	heldAllAt       map[string]int64
	// kept is a time to take up with the next heartbeat. believesStep says that the last step has passed its trial here.
	kept         *keptTime
	believesStep bool
	// firstHeard and lastHeard are when any partition was seen to commit a heartbeat, since the intake last went unheard, in monotonic time.
	firstHeard, lastHeard int64
	heard, inTouch, ready bool
	unanswered            int // heartbeats since then
	changed               chan struct{}
}

// A peer is a node that holds replicas, as of its last ack.
type peer struct {
	answered                           int64 // the time of the heartbeat
	leads                              partitionSet
	turnout                            turnout
	skew, disputedSkew, confirmedAhead int64
}

// NewSender returns a Sender that is silent until Run.
func NewSender(cfg SenderConfig) *Sender {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	if cfg.Template == nil {
		cfg.Template = tenant.Defaults
	}
	if cfg.CatchUp == nil {
		cfg.CatchUp = func(context.Context) bool { return true }
	}
	if cfg.Overloaded == nil {
		cfg.Overloaded = func() bool { return false }
	}
	if cfg.Time == nil {
		cfg.Time = NewNodeTime(cfg.Clock)
		cfg.Time.doubt.Store(new(error))
	}
	s := &Sender{
		cfg: cfg, wake: wakeup.New(), changed: make(chan struct{}),
		tracker: newTracker(cfg.Partitions), peers: map[rpc.NodeID]*peer{}, silent: map[rpc.NodeID]bool{},
		refusing: map[rpc.NodeID]refuser{}, waitedFor: make([]bool, cfg.Partitions),
		heavy: map[rpc.NodeID]*message{}, heldAllAt: map[string]int64{},
	}
	s.address, s.ownHost, s.externalHost = watermark.AddressOf(cfg.Name), hostOf(cfg.Name), hostOf(cfg.ExternalURL)
	s.startedAt = s.mono()
	s.time.adopt(cfg.Clock.Now().UnixMilli(), s.mono())
	cfg.Time.hasIntake.Store(true)
	cfg.Time.own.Store(s.time.offset)
	metrics := promauto.With(cfg.Metrics)
	s.sentBytes = metrics.NewCounter(prometheus.CounterOpts{
		Name: "tidemark_heartbeat_sent_bytes_total", Help: "Bytes of heartbeats that this intake has sent.",
	})
	s.epochs = metrics.NewCounter(prometheus.CounterOpts{
		Name: "tidemark_heartbeat_interruptions_total", Help: "Times that this intake may have missed senders, each of which freezes watermarks.",
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_heartbeat_missing_partitions", Help: "Partitions that do not wait for this intake, whose tenants it cannot serve.",
	}, s.missingPartitions)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_load_balancer_down", Help: "1 while this node's probes of --external-url fail, so that senders seem unable to reach the cluster.",
	}, func() float64 {
		if s.balancerDown() {
			return 1
		}
		return 0
	})
	return s
}

func (s *Sender) missingPartitions() (n float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, ok := range s.waitedFor {
		if !ok {
			n++
		}
	}
	return n
}

func (s *Sender) mono() int64 { return s.cfg.Clock.Mono().Milliseconds() }
func (s *Sender) now() int64  { return s.time.at(s.mono()) }

// Now returns the intake's time, which a step of the wall clock does not move.
func (s *Sender) Now() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.UnixMilli(s.now())
}

// Ready reports whether a load balancer should send writes here.
func (s *Sender) Ready() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ready && s.goodbye == 0 && s.skew == 0
}

// Run sends a heartbeat at the start of every second, as all intakes do, until ctx ends.
func (s *Sender) Run(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	send := func(messages map[rpc.NodeID]*message) {
		for to, m := range messages {
			calls.Go(func() {
				m, answered := s.takeTurn(to, m)
				if m = s.withAge(m); m != nil {
					s.send(ctx, to, m)
				}
				if answered(); m != nil {
					s.askWhyOutvoted(ctx, to)
				}
			})
		}
	}
	var last map[rpc.NodeID]*message
	for {
		before := last
		last = s.nextMessages(ctx, func() {
			calls.Go(func() {
				if s.noteOverdue() {
					send(before)
				}
			})
		})
		send(last)
		if !s.awaitNextHeartbeat(ctx) {
			return nil
		}
	}
}

// awaitNextHeartbeat reports false if ctx has ended. It looks at the clock meanwhile, so that a pause which begins late in
// a second does not seem longer by that second.
func (s *Sender) awaitNextHeartbeat(ctx context.Context) bool {
	next, glance := time.After(untilPhase(s.Now().UnixMilli(), 0)), time.NewTicker(glanceEvery)
	defer glance.Stop()
	for {
		mono := s.mono()
		if last := s.glanced.Swap(mono); last != 0 {
			s.unglanced.Store(max(mono-last, s.unglanced.Load()))
		}
		select {
		case <-glance.C:
		case <-next:
			return true
		case <-s.wake:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

// untilPhase returns the time until a clock next reads phase past a whole
// second. A timer that fires a little early does not get a second turn.
func untilPhase(now, phase int64) time.Duration {
	const early = 50
	return time.Duration(second+early-(now+early-phase+second)%second) * time.Millisecond
}

// Missed reports that a sender was turned away before its tenant was known, and
// says how. Watermarks freeze, as they do when an intake restarts.
func (s *Sender) Missed(how string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.missed = how
}

// HungUp reports that a client went away before its first request, as in a TLS handshake. Strangers do that at any time.
// But after a pause it may have been a sender that gave up, and watermarks then freeze.
func (s *Sender) HungUp() { s.hungUpAt.Store(s.mono()) }

// MarkLeaving reports that load balancers are being told to stay away. If that goes for every intake, watermarks stand still.
func (s *Sender) MarkLeaving() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaving = true
}

// Drain waits for the end of the requests that are in flight now, or of ctx.
func (s *Sender) Drain(ctx context.Context) {
	s.mu.Lock()
	waiting := slices.Collect(maps.Keys(s.tracker.active))
	s.mu.Unlock()
	for len(waiting) > 0 && clock.Sleep(ctx, 20*time.Millisecond) {
		s.mu.Lock()
		waiting = slices.DeleteFunc(waiting, func(f *activeRequest) bool {
			_, flying := s.tracker.active[f]
			return !flying
		})
		s.mu.Unlock()
	}
}

// Suspend stops the heartbeats, and so the watermarks, until Goodbye. Call it before senders
// can no longer connect. Unless Goodbye follows within MaxSuspension, the intake is taken for lost.
func (s *Sender) Suspend() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.suspended = true
}

// Goodbye tells the partitions that this intake is stopping and has turned
// nobody away, so that they need not freeze. Requests still in flight count as
// refused. Call it while Run still runs. It waits briefly for the partitions to commit it.
func (s *Sender) Goodbye(ctx context.Context) {
	s.mu.Lock()
	if s.goodbye == 0 {
		s.goodbye = s.last + 1
		for f := range s.tracker.active {
			s.tracker.refuse(f, "shutdown", "the intake stopped before it could answer", s.now())
		}
		s.notifyChanged()
	}
	s.mu.Unlock()
	s.wake.Send()
	ctx, cancel := context.WithTimeout(ctx, goodbyeTimeout)
	defer cancel()
	for {
		s.mu.Lock()
		done := slices.Min(s.tracker.committed) >= s.goodbye && !slices.Contains(s.waitedFor, true)
		changed := s.changed
		s.mu.Unlock()
		if done {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (s *Sender) notifyChanged() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// next returns the next heartbeat, without its holds, unless the intake has fallen silent.
func (s *Sender) next() (watermark.Heartbeat, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.suspended && s.goodbye == 0 {
		return watermark.Heartbeat{}, false
	}
	s.checkContinuity()
	s.unanswered++
	hb := watermark.Heartbeat{
		Intake: s.cfg.Network.Self(), Epoch: s.epoch, At: s.last, Name: s.cfg.Name,
		Unready: !s.ready, Leaving: s.leaving, Goodbye: s.goodbye != 0,
	}
	hb.Zone, hb.Resumes = s.cfg.Zone, s.resumes
	return hb, true
}

func (s *Sender) wasPaused(now int64) bool {
	return s.lastSent != 0 && now-max(s.lastSent, s.repeated) > longPause
}

// checkContinuity sets the time of the next heartbeat, and starts a new epoch if
// senders may have been missed since the last.
func (s *Sender) checkContinuity() {
	mono := s.mono()
	oldStep := s.time.step
	gap := mono - s.time.followed
	if stoodStill := s.stoodStill.Swap(0); s.awake.Load() != 0 {
		gap = min(gap, max(stoodStill, mono-s.awake.Load()))
	}
	if gap > leastPause && s.epoch != 0 {
		s.pausedSince = cmp.Or(s.pausedSince, mono-gap)
	}
	unreadSince := s.unreadSince.Swap(0)
	s.pausedSince = cmp.Or(s.pausedSince, unreadSince)
	paused := max(s.unglanced.Swap(0), mono-s.glanced.Swap(mono))
	isShort := gap <= shortPause || (gap <= shortPause+second && paused <= shortPause)
	if longPause < gap && isShort {
		s.lastHeard += second // Or it would refuse the very requests that have waited for it.
	}
	lostTouch := s.checkTouch(mono)
	var why string
	var resumes int64
	switch jumped := s.followClock(mono); {
	case jumped:
		why = "its clock was set"
		s.forgetOldTime()
	case gap > longPause:
		why = "it was paused"
		if isShort && !lostTouch {
			resumes = s.epoch
		}
	case lostTouch:
		why = unheard
	case s.time.step != 0 && s.time.step-oldStep > tolerance:
		// Monotonic time stands still in a suspension, and the senders that it kept out return with points of the old time.
		why = "its clock was stepped forwards, or its machine was suspended"
	case unreadSince != 0:
		why, resumes = lainUnread, s.epoch
	}
	if s.time.step != 0 && oldStep == 0 {
		s.cfg.Logger.Warn("the wall clock was stepped; heartbeats keep the old time until senders agree with the new", "step", time.Duration(s.time.step)*time.Millisecond)
	}
	s.publishTime()
	s.last = max(s.now(), s.last+1)
	if s.epoch == 0 {
		s.epoch = s.last
	} else if why != "" {
		s.startEpoch(why)
		s.resumes = resumes
	}
}

// startEpoch starts a new epoch with the latest heartbeat.
func (s *Sender) startEpoch(why string) {
	s.cfg.Logger.Warn("this intake may have missed senders, so watermarks will freeze", "because", why)
	s.epochs.Inc()
	s.epoch, s.resumes = s.last, 0
}

// forgetOldTime drops what was stamped before the clock jumped. The freeze that follows stands in for it.
func (s *Sender) forgetOldTime() {
	active := s.tracker.active
	s.tracker = newTracker(s.cfg.Partitions)
	s.last = 0
	s.lastSent = 0
	s.repeated = 0
	s.woke = 0
	s.skew = 0
	s.cfg.Time.objection.Store(nil)
	s.tracker.active = active
	for f := range active {
		f.began, f.arrived, f.coveredAt = s.now(), s.now(), s.now()
	}
	clear(s.peers)
}

// checkTouch has an intake that goes unheard start over, and reports whether it just has. The partitions stop waiting
// for it, and if one link that is back for a moment made it ready, it would attract senders that nothing holds for.
func (s *Sender) checkTouch(mono int64) (lost bool) {
	if s.inTouch && mono-s.lastHeard < unheardTimeout {
		return false
	}
	lost = s.inTouch
	s.inTouch = false
	s.ready = false
	clear(s.waitedFor)
	return lost
}

func (s *Sender) send(ctx context.Context, to rpc.NodeID, m *message) {
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	body := m.encode()
	s.sentBytes.Add(float64(len(body)))
	answer, err := s.cfg.Network.Call(ctx, to, rpc.Control, methodSend, body)
	var reply *ack
	if err == nil {
		reply, err = decodeAck(answer, m.At)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteOutcome(to, err)
	node := s.peers[to]
	switch {
	case m.Epoch != s.epoch, node != nil && (node.answered > m.At || (node.answered == m.At && err != nil)):
	case err != nil:
		if node != nil {
			s.tracker.queues.noteLoss(s.now())
		}
		delete(s.peers, to)
	default:
		s.peers[to] = s.applyAck(reply, m)
		if reply.skew != 0 || reply.disputedSkew != 0 || s.skew != 0 || s.cfg.Time.objection.Load() != nil {
			s.checkSkew()
		}
		if to != s.cfg.Network.Self() {
			s.cfg.Time.answered.Store(true)
		}
		s.notifyChanged()
	}
}

func (s *Sender) applyAck(reply *ack, m *message) *peer {
	node := &peer{answered: m.At, turnout: reply.turnout}
	if s.now()-m.sentAt() <= longPause { // Any older, and it looked like the heartbeat of a slow clock.
		node.skew = reply.skew
		node.disputedSkew = reply.disputedSkew
		node.confirmedAhead = reply.confirmedAhead
	}
	mono := s.mono()
	progress := false
	for _, p := range reply.led {
		if int(p.partition) >= len(s.waitedFor) {
			continue
		}
		node.leads.add(p.partition)
		// A deposed leader that has not noticed knows only of older heartbeats.
		if committed := &s.tracker.committed[p.partition]; p.at != 0 && p.at >= *committed {
			progress = progress || p.at > *committed || (m.age > 0 && p.awaited && (p.at == m.At || m.deferred.has(p.partition)))
			*committed = p.at
			s.waitedFor[p.partition] = p.awaited
		}
	}
	if progress {
		if !s.inTouch {
			s.heard = true
			s.inTouch = true
			s.firstHeard = mono
		}
		s.lastHeard = mono
		s.unanswered = 0
		s.ready = s.ready || mono-s.firstHeard >= readyTimeout || !slices.Contains(s.waitedFor, false)
	}
	s.tracker.release(reply.released)
	s.tracker.retries.await(reply.awaited)
	return node
}
