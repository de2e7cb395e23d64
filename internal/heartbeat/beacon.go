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
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// longPause is the gap between two beats in which a sender may have given up
	// unseen. The least patient of them wait five seconds.
	longPause = 4500
	// unheard is how long an intake stays ready when no partition commits its beats.
	unheard = 6 * second
	// patience is how long a starting or returning intake waits for the last partitions before it is ready without them.
	patience = 5 * second

	// missedEvery is how often senders that are turned away unidentified start a new run.
	missedEvery = 3 * second

	// manyListeners is the number of nodes from which beating to them all is most of what an idle intake does.
	manyListeners = 100

	// catchUpWithin keeps the age of a beat within the tolerance for clocks.
	catchUpWithin  = 3 * time.Second
	beatTimeout    = 2500 * time.Millisecond
	goodbyeTimeout = 2500 * time.Millisecond
)

// LongestHush is how long a stopping intake may be silent. With the time since its last beat, it is well short of a loss.
const LongestHush = 1200 * time.Millisecond

// SenderConfig is what a Sender needs.
type SenderConfig struct {
	// Name is the URL at which senders reach this intake.
	Name       string
	Partitions int
	// Seed is the cluster's, for hashing series.
	Seed      uint64
	Placement Placement
	// Template gives the settings to assume for a tenant that cannot be looked up. Nil means the defaults.
	Template func() tenant.Settings
	// CatchUp waits until Begin has been called for every write that has reached
	// the machine, or reports false. Nil means that requests never lie unread.
	CatchUp func(context.Context) bool
	// Unreachable reports whether senders seem unable to reach the cluster. Nil means that they always can.
	Unreachable func() bool
	Network     Network
	Clock       clock.Clock
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
}

// A Sender is an intake's source of heartbeats. It is safe for concurrent use.
type Sender struct {
	cfg       SenderConfig
	wake      chan struct{}
	sentBytes prometheus.Counter
	runs      prometheus.Counter

	mu              sync.Mutex
	time            steady
	book            *book
	run, last       int64 // the time of the run's first beat, and of its last
	vouched, woke   int64 // the time of the last beat that was sent, and of the last to end a long silence
	goodbye         int64 // the time from which beats say so, or zero
	leaving, hushed bool
	missed          string // how senders were turned away unidentified in this run
	listeners       map[rpc.NodeID]*listener
	silent          map[rpc.NodeID]bool // nodes whose last call failed, though they may be running
	waitedFor       []bool              // by partition
	skew            int64               // how far most nodes say this clock is ahead, or zero
	// firstHeard and lastHeard are when any partition was seen to commit a beat, since the intake last went unheard, in monotonic time.
	firstHeard, lastHeard int64
	heard, inTouch, ready bool
	unanswered            int // beats since then
	changed               chan struct{}
}

// A listener is a node that holds replicas, as of its last receipt.
type listener struct {
	answered int64 // the time of the beat
	leads    partitionSet
	skew     int64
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
	b := &Sender{
		cfg: cfg, wake: make(chan struct{}, 1), changed: make(chan struct{}),
		book: newBook(cfg.Partitions), listeners: map[rpc.NodeID]*listener{}, silent: map[rpc.NodeID]bool{},
		waitedFor: make([]bool, cfg.Partitions),
	}
	b.time.adopt(cfg.Clock.Now().UnixMilli(), b.mono())
	metrics := promauto.With(cfg.Metrics)
	b.sentBytes = metrics.NewCounter(prometheus.CounterOpts{
		Name: "tidemark_heartbeat_sent_bytes_total", Help: "Bytes of heartbeats that this intake has sent.",
	})
	b.runs = metrics.NewCounter(prometheus.CounterOpts{
		Name: "tidemark_heartbeat_interruptions_total", Help: "Times that this intake may have missed senders, each of which freezes watermarks.",
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_heartbeat_missing_partitions", Help: "Partitions that do not wait for this intake, whose tenants it cannot serve.",
	}, b.missingPartitions)
	return b
}

func (b *Sender) missingPartitions() (n float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, ok := range b.waitedFor {
		if !ok {
			n++
		}
	}
	return n
}

func (b *Sender) mono() int64 { return b.cfg.Clock.Mono().Milliseconds() }
func (b *Sender) now() int64  { return b.time.at(b.mono()) }

// Now returns the intake's time, which a step of the wall clock does not move.
func (b *Sender) Now() time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.UnixMilli(b.now())
}

// Ready reports whether a load balancer should send writes here.
func (b *Sender) Ready() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.ready && b.goodbye == 0
}

// Run beats at the start of every second, as all intakes do, until ctx ends.
func (b *Sender) Run(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		if beat, ok := b.next(); ok && b.catchUp(ctx) {
			for to, m := range b.vouch(beat) {
				calls.Go(func() { b.send(ctx, to, m) })
			}
		}
		select {
		case <-time.After(untilPhase(b.Now().UnixMilli(), 0)):
		case <-b.wake:
		case <-ctx.Done():
			return nil
		}
	}
}

// catchUp comes between a beat's time and its holds. An intake that cannot read
// its requests sends no beat, and so fares like one that is cut off.
func (b *Sender) catchUp(ctx context.Context) bool {
	within, cancel := context.WithTimeout(ctx, catchUpWithin)
	defer cancel()
	if b.cfg.CatchUp(within) {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unanswered += int(catchUpWithin / time.Second)
	if b.ready && ctx.Err() == nil {
		b.cfg.Logger.Warn("requests lie unread, so this intake sends no heartbeat; it lacks processor time or file descriptors")
	}
	return false
}

// untilPhase returns the time until a clock next reads phase past a whole
// second. A timer that fires a little early does not get a second turn.
func untilPhase(now, phase int64) time.Duration {
	const early = 50
	return time.Duration(second+early-(now+early-phase+second)%second) * time.Millisecond
}

// Missed reports that a sender was turned away before its tenant was known, and
// says how. Watermarks freeze, as they do when an intake restarts.
func (b *Sender) Missed(how string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.missed = how
}

// GiveNotice reports that load balancers are being told to stay away. If that goes for every intake, watermarks stand still.
func (b *Sender) GiveNotice() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.leaving = true
}

// Drain waits for the end of the requests that are in flight now, or of ctx.
func (b *Sender) Drain(ctx context.Context) {
	b.mu.Lock()
	waiting := slices.Collect(maps.Keys(b.book.flights))
	b.mu.Unlock()
	for len(waiting) > 0 && clock.Sleep(ctx, 20*time.Millisecond) {
		b.mu.Lock()
		waiting = slices.DeleteFunc(waiting, func(f *flight) bool {
			_, flying := b.book.flights[f]
			return !flying
		})
		b.mu.Unlock()
	}
}

// Hush stops the beats, and so the watermarks, until Goodbye. Call it before senders
// can no longer connect. Unless Goodbye follows within LongestHush, the intake is taken for lost.
func (b *Sender) Hush() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.hushed = true
}

// Goodbye tells the partitions that this intake is stopping and has turned
// nobody away, so that they need not freeze. Requests still in flight count as
// refused. Call it while Run still runs. It waits briefly for the partitions to commit it.
func (b *Sender) Goodbye(ctx context.Context) {
	b.mu.Lock()
	if b.goodbye == 0 {
		b.goodbye = b.last + 1
		for f := range b.book.flights {
			b.book.refuse(f, "shutdown", "the intake stopped before it could answer", b.now())
		}
		b.announce()
	}
	b.mu.Unlock()
	select {
	case b.wake <- struct{}{}:
	default:
	}
	ctx, cancel := context.WithTimeout(ctx, goodbyeTimeout)
	defer cancel()
	for {
		b.mu.Lock()
		done := slices.Min(b.book.committed) >= b.goodbye && !slices.Contains(b.waitedFor, true)
		changed := b.changed
		b.mu.Unlock()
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

func (b *Sender) announce() {
	close(b.changed)
	b.changed = make(chan struct{})
}

// next returns the next beat, without its holds, unless the intake has fallen silent.
func (b *Sender) next() (watermark.Heartbeat, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.hushed && b.goodbye == 0 {
		return watermark.Heartbeat{}, false
	}
	b.checkContinuity()
	b.unanswered++
	return watermark.Heartbeat{
		Intake: b.cfg.Network.Self(), Run: b.run, At: b.last, Name: b.cfg.Name,
		Unready: !b.ready, Leaving: b.leaving, Goodbye: b.goodbye != 0,
		Unreachable: b.cfg.Unreachable != nil && b.cfg.Unreachable(),
	}, true
}

// vouch returns a beat's message for every node that holds a replica.
func (b *Sender) vouch(beat watermark.Heartbeat) map[rpc.NodeID]*message {
	b.mu.Lock()
	if b.asleep(beat.At) {
		b.woke = beat.At
	}
	if b.missed != "" && beat.At-b.run >= missedEvery {
		b.interrupt(b.missed) // Not before now, as it may have been a request for which this beat has waited.
		b.missed, beat.Run = "", b.run
	}
	b.vouched = beat.At
	holds := b.book.holds(beat.At)
	beat.Stored = b.book.retries.stored(beat.At)
	leads := make(map[rpc.NodeID]partitionSet, len(b.listeners))
	for id, l := range b.listeners {
		leads[id] = l.leads
	}
	var abreast partitionSet
	for p, at := range b.book.committed {
		if beat.At-at < 3*second/2 {
			abreast.add(model.Partition(p))
		}
	}
	beyondReach := b.beyondReach()
	b.mu.Unlock()
	beat.Split = mayBeSplit(beyondReach, abreast, b.cfg.Partitions, b.cfg.Placement)
	messages := address(beat, holds, leads, b.cfg.Partitions, b.cfg.Placement)
	if len(messages) > manyListeners && !beat.Goodbye {
		spareFollowers(messages, leads, abreast, b.cfg.Partitions, b.cfg.Placement)
	}
	return messages
}

func (b *Sender) asleep(now int64) bool { return b.vouched != 0 && now-b.vouched > longPause }

// checkContinuity sets the time of the next beat, and starts a new run if
// senders may have been missed since the last.
func (b *Sender) checkContinuity() {
	mono := b.mono()
	wasStepped := b.time.step != 0
	gap := mono - b.time.followed
	lostTouch := b.checkTouch(mono)
	var why string
	switch jumped := b.time.follow(b.cfg.Clock.Now().UnixMilli(), mono, b.skew != 0); {
	case jumped:
		why = "its clock was set"
		b.forgetOldTime()
	case gap > longPause:
		why = "it was paused"
	case lostTouch:
		why = "no partition records its heartbeats"
	case b.time.step != 0 && !wasStepped:
		b.cfg.Logger.Warn("the wall clock was stepped; heartbeats keep the old time until senders agree with the new", "step", time.Duration(b.time.step)*time.Millisecond)
	}
	b.last = max(b.now(), b.last+1)
	if b.run == 0 {
		b.run = b.last
	} else if why != "" {
		b.interrupt(why)
	}
}

// interrupt starts a new run with the latest beat.
func (b *Sender) interrupt(why string) {
	b.cfg.Logger.Warn("this intake may have missed senders, so watermarks will freeze", "because", why)
	b.runs.Inc()
	b.run = b.last
}

// forgetOldTime drops what was stamped before the clock jumped. The freeze that follows stands in for it.
func (b *Sender) forgetOldTime() {
	flights := b.book.flights
	b.book = newBook(b.cfg.Partitions)
	b.last = 0
	b.vouched = 0
	b.woke = 0
	b.skew = 0
	b.book.flights = flights
	for f := range flights {
		f.began, f.arrived = b.now(), b.now()
	}
	clear(b.listeners)
}

// checkTouch has an intake that goes unheard start over, and reports whether it just has. The partitions stop waiting
// for it, and if one link that is back for a moment made it ready, it would attract senders that nothing holds for.
func (b *Sender) checkTouch(mono int64) (lost bool) {
	if b.inTouch && mono-b.lastHeard < unheard {
		return false
	}
	lost = b.inTouch
	b.inTouch = false
	b.ready = false
	clear(b.waitedFor)
	return lost
}

func (b *Sender) send(ctx context.Context, to rpc.NodeID, m *message) {
	ctx, cancel := context.WithTimeout(ctx, beatTimeout)
	defer cancel()
	body := m.encode()
	b.sentBytes.Add(float64(len(body)))
	answer, err := b.cfg.Network.Call(ctx, to, rpc.Control, methodBeat, body)
	var rc *receipt
	if err == nil {
		rc, err = decodeReceipt(answer, m.At)
	}

	b.mu.Lock()
	defer b.mu.Unlock()
	b.noteOutcome(to, err)
	l := b.listeners[to]
	switch {
	case m.Run != b.run, l != nil && (l.answered > m.At || (l.answered == m.At && err != nil)):
	case err != nil:
		delete(b.listeners, to)
	default:
		b.listeners[to] = b.acknowledge(rc, m.At)
		if rc.skew != 0 || b.skew != 0 {
			b.checkSkew()
		}
		b.announce()
	}
}

func (b *Sender) acknowledge(rc *receipt, beatAt int64) *listener {
	l := &listener{answered: beatAt}
	if b.now()-beatAt <= longPause { // Any older, and it looked like the beat of a slow clock.
		l.skew = rc.skew
	}
	mono := b.mono()
	progress := false
	for _, s := range rc.led {
		if int(s.partition) >= len(b.waitedFor) {
			continue
		}
		l.leads.add(s.partition)
		// A deposed leader that has not noticed knows only of older beats.
		if committed := &b.book.committed[s.partition]; s.at != 0 && s.at >= *committed {
			progress = progress || s.at > *committed
			*committed = s.at
			b.waitedFor[s.partition] = s.awaited
		}
	}
	if progress {
		if !b.inTouch {
			b.heard = true
			b.inTouch = true
			b.firstHeard = mono
		}
		b.lastHeard = mono
		b.unanswered = 0
		b.ready = b.ready || mono-b.firstHeard >= patience || !slices.Contains(b.waitedFor, false)
	}
	b.book.release(rc.released)
	b.book.retries.await(rc.awaited)
	return l
}

func (b *Sender) checkSkew() {
	var skew int64
	voters, against := 0, 0
	for id, l := range b.listeners {
		if l.answered < b.last-unheard {
			delete(b.listeners, id)
			continue
		}
		voters++
		if l.skew != 0 {
			against = against + 1
			skew = l.skew
		}
	}
	if 2*against <= voters {
		skew = 0
	}
	if skew != 0 && b.skew == 0 {
		b.cfg.Logger.Error("this intake's clock disagrees with the cluster's; it takes no writes until the clock is set right", "ahead", time.Duration(skew)*time.Millisecond)
	}
	b.skew = skew
}
