package heartbeat

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// An intake is lost at maxMisses misses. A tick without its heartbeat gives it two,
	// or one if it is sending but has yet to learn who leads.
	maxMisses = 8
	// graceRounds is how many rounds a leader waits for intakes that the partition does not wait for yet.
	graceRounds = 5
	// absence is how long a partition must have been down for an intake to have
	// come and refused senders without any replica hearing of it.
	absence = 10 * second
	// maxTrail is how far the oldest heartbeat may trail before each is written out, so that the log shows whose it is.
	maxTrail = 2500
)

// An arrival is the latest heartbeat that a node has from one intake.
type arrival struct {
	heartbeat   watermark.Heartbeat // without its holds
	complete    partitionSet
	deferred    partitionSet
	through     map[model.Partition]int64
	holds       map[model.Partition][]*watermark.Hold
	everywhere  []*watermark.Hold
	received    int64 // monotonic
	age         int64 // as in a message
	senders     testimony
	probes      *probeCount
	mostStopped bool
	reports     map[model.Partition][]*watermark.Report
}

func newArrival(m *message, mono int64) *arrival {
	a := &arrival{heartbeat: m.Heartbeat, complete: m.complete, holds: map[model.Partition][]*watermark.Hold{}, received: mono, age: m.age, senders: m.senders}
	a.deferred, a.through = m.deferred, make(map[model.Partition]int64, len(m.partial))
	for _, p := range m.partial {
		a.through[p.partition] = p.through
	}
	a.heartbeat.Holds, a.probes, a.reports, a.mostStopped = nil, m.probes, m.reportsByPartition(), m.mostStopped
	for i := range m.Holds {
		h := &m.Holds[i]
		if m.targets[i] == nil {
			a.everywhere = append(a.everywhere, h)
		}
		for _, p := range m.targets[i] {
			a.holds[p] = append(a.holds[p], h)
		}
	}
	return a
}

func (a *arrival) sentAt() int64 { return a.heartbeat.At + a.age }

// follows reports whether a takes the place of an arrival from the same intake.
func (a *arrival) follows(last *arrival) bool {
	if a.heartbeat.At == last.heartbeat.At && a.age > last.age {
		return true
	}
	return a.heartbeat.Epoch != last.heartbeat.Epoch || a.heartbeat.At > last.heartbeat.At
}

// A round is what a node knows when it writes its partitions' ticks.
type round struct {
	verdict
	// uncompared says that no other clock has had a say in now.
	uncompared bool
	arrivals   map[rpc.NodeID]*arrival // recent, and from intakes whose clocks may be right
	senders    []rpc.NodeID            // the keys of arrivals, sorted
	// members are the cluster's intakes, and absent those from which the node has heard nothing lately.
	members, absent []rpc.NodeID
	// way is unknown until some intake writes version 9, which shows that the cluster has reached it.
	way watermark.Way
	// version is the one by whose rules the partitions are to apply their logs.
	version        release.Version
	leaps          []timeline.Leap // that the node knows of
	mostStopped    bool
	moved          []watermark.Silence
	patienceOf     func(tenant string) int64
	isTokenDeleted func(token string) bool
	gone           []rpc.NodeID // those of absent whose processes have ended
	refusing       []rpc.NodeID // those of absent that refuse connections, and were never seen to run
	undisputed     []rpc.NodeID // those of refusing about which no witness is still to answer

	// horizons, if set, returns those of each partition's tenants. It reads all tenants, so it is called only for losses.
	horizons func() map[model.Partition]map[string]int64
}

// A leaderState is a leader's memory, for one term of one partition. It is pure.
type leaderState struct {
	partition model.Partition
	term      uint64
	busy      bool // a tick has been proposed, and its outcome is not known
	waited    int  // rounds in a row without a tick
	liveness  map[rpc.NodeID]liveness
	foundLost []rpc.NodeID // by its own ticks, and not heard since
}

type liveness struct {
	at     int64 // when the last heartbeat written was sent
	misses int
}

// plan returns the partition's next tick, or nil if it is too early for one,
// and the attendance that will hold once the tick is committed.
func (l *leaderState) plan(r *round, state *watermark.State) (*watermark.Tick, map[rpc.NodeID]liveness) {
	intakes, version := state.Intakes(nil)
	intakeOf := func(id rpc.NodeID) (watermark.Intake, bool) {
		i := slices.IndexFunc(intakes, func(in watermark.Intake) bool { return in.ID == id })
		if i < 0 {
			return watermark.Intake{Away: true}, false
		}
		return intakes[i], true
	}
	returning := r.now-state.LastTick() > absence
	if returning && r.uncompared && state.Clock() != 0 {
		return nil, nil // A wrong clock would take the watermarks with it, or date a loss that holds until then.
	}
	unawaited := slices.ContainsFunc(r.senders, func(id rpc.NodeID) bool {
		in, _ := intakeOf(id)
		return in.Away && !r.arrivals[id].complete.has(l.partition) && !r.arrivals[id].defers(l.partition, in)
	})
	if l.waited < graceRounds && (unawaited || (returning && len(r.absent) > 0)) {
		l.waited++
		return nil, nil
	}
	if !unawaited {
		l.waited = 0
	}

	tick := &watermark.Tick{Now: r.dateFor(state), IntakesVersion: version}
	live := l.checkIntakes(r, intakes, state.LastTick(), tick)
	for _, id := range r.absent {
		if _, known := intakeOf(id); returning && !known && state.Clock() != 0 {
			tick.Lost = append(tick.Lost, id)
		}
	}
	blankets := map[blanket]*watermark.Hold{}
	for _, id := range r.senders {
		a := r.arrivals[id]
		in, _ := intakeOf(id)
		if a.defers(l.partition, in) && (in.Away || in.Epoch != a.heartbeat.Epoch) && !slices.Contains(tick.Lost, id) {
			tick.Heartbeats = append(tick.Heartbeats, a.standIn(in))
		}
		if !a.complete.has(l.partition) || slices.Contains(tick.Lost, id) {
			continue
		}
		if in.Epoch == a.heartbeat.Epoch && a.heartbeat.At <= in.At {
			continue // The partition has it already.
		}
		hb := a.heartbeatFor(l.partition, state, blankets, a.sentAt()-r.now)
		if in.Name == hb.Name {
			hb.Name = ""
		}
		changed := in.Through != 0 || in.Away || in.Epoch != hb.Epoch || in.Unready != hb.Unready || in.Zone != hb.Zone
		if tick.All == 0 || changed || hb.HasNews() {
			tick.Heartbeats = append(tick.Heartbeats, hb)
		}
	}
	l.complete(r, state, tick)
	return tick, live
}

// heartbeatFor returns what a partition needs of the heartbeat. ahead is how far the intake's clock is ahead of the cluster's.
func (a *arrival) heartbeatFor(p model.Partition, state *watermark.State, blankets map[blanket]*watermark.Hold, ahead int64) watermark.Heartbeat {
	hb := a.heartbeat
	hb.Holds = needed(state, blankets, shifted(a.holds[p], ahead), shifted(a.everywhere, ahead))
	hb.Stored = awaited(state, hb.Stored)
	if hb.Through = cmp.Or(a.through[p], hb.Through); hb.Through != 0 && ahead > tolerance {
		hb.Through = max(hb.Through-ahead, standStill)
	}
	return hb
}

// complete adds what is known of the sources and their way.
func (l *leaderState) complete(r *round, state *watermark.State, tick *watermark.Tick) {
	if version := max(r.version, release.V9); state.Version() < version {
		tick.Version = version
	}
	if state.Clock() == 0 { // It may have been reset under a wrong date, and must not take that for the time that has passed.
		tick.EarlierLeaps = r.leaps
	}
	if r.horizons != nil && state.NeedsHorizons(tick) {
		tick.LongHorizons = r.horizons()[l.partition]
	}
	var reports []*watermark.Report
	for _, id := range r.senders {
		reports = append(reports, r.arrivals[id].reports[l.partition]...)
	}
	state.AddReports(tick, reports)
	state.AddMoved(tick, r.moved)
	// An end is never taken back, so a refusal counts only once no witness can know better.
	tick.Gone = l.newsOfGone(r, tick.Lost, r.undisputed, func(id rpc.NodeID) bool {
		in, _ := state.Intake(id)
		return in.LostAt != 0 && !in.Ended
	})
	tick.Way, tick.MostStopped = r.way, r.mostStopped
	tick.GivenUp = state.Hopeless(r.patienceOf, r.isTokenDeleted)
}

// dateFor returns the time of a partition's tick. It is before the partition's clock only if that is to be set back.
// Otherwise a loss would be dated in the past, and hold nothing.
func (r *round) dateFor(state *watermark.State) int64 {
	if clock := state.Heard(); r.setBack || r.now >= clock-watermark.MaxClockLead {
		return max(r.now, clock)
	}
	return r.now
}

// leapsTo reports whether a dispute has just ended with a leap to the time of an intake that was ahead. All that was awaited
// by the old time expires in the leap. So the intake is taken for lost, and the freeze that follows stands in for it.
func (r *round) leapsTo(in watermark.Intake, lastTick int64) bool {
	return in.At-lastTick > watermark.MaxClockLead && r.now >= in.At-tolerance
}

// shifted returns the holds of an intake whose clock is so far ahead, in the cluster's time. Nobody could outvote
// that intake, and by its own date they would begin too late and last too long.
func shifted(holds []*watermark.Hold, ahead int64) []*watermark.Hold {
	if ahead <= tolerance {
		return holds
	}
	holds = slices.Clone(holds)
	for i := range holds {
		h := new(*holds[i])
		holds[i] = h
		h.Seen -= ahead
		h.Until -= ahead
		if h.Longest != 0 {
			h.Longest -= ahead
		}
		if h.Unread { // The times of any other are its points'.
			h.From -= ahead
		}
	}
	return holds
}

// checkIntakes sets the tick's All, Lost and Removed.
func (l *leaderState) checkIntakes(r *round, intakes []watermark.Intake, lastTick int64, tick *watermark.Tick) map[rpc.NodeID]liveness {
	live := make(map[rpc.NodeID]liveness, len(intakes))
	everyone := true
	for _, in := range intakes {
		if in.Away {
			if !slices.Contains(r.members, in.ID) {
				tick.Removed = append(tick.Removed, in.ID)
			}
			continue
		}
		a := r.arrivals[in.ID]
		record := l.liveness[in.ID]
		complete := a != nil && a.complete.has(l.partition)
		switch {
		case (complete || (a != nil && a.deferred.has(l.partition))) && a.sentAt() != record.at:
			record = liveness{at: a.sentAt()}
		case a != nil && !complete:
			record.misses++
		default:
			record.misses += 2
		}
		live[in.ID] = record
		if record.misses >= maxMisses || r.leapsTo(in, lastTick) {
			tick.Lost = append(tick.Lost, in.ID)
		}
		switch {
		case !complete || a.heartbeat.Epoch != in.Epoch:
			everyone = false
		case tick.All == 0 || a.heartbeat.At < tick.All:
			tick.All = a.heartbeat.At
		}
	}
	if !everyone || r.now-tick.All > maxTrail || tick.All-r.now > tolerance {
		tick.All = 0
	}
	return live
}

// awaited leaves out the requests that the partition is not waiting for.
func awaited(state *watermark.State, stored []watermark.Retry) []watermark.Retry {
	if len(stored) == 0 {
		return nil
	}
	keys := state.Awaited(nil)
	return slices.DeleteFunc(slices.Clone(stored), func(r watermark.Retry) bool {
		return !slices.Contains(keys, r.Key) && !slices.Contains(keys, r.Prefix)
	})
}

// A blanket names the holds that are for all of a tenant's senders, which several intakes may report alike.
type blanket struct {
	tenant string
	kind   watermark.Kind
}

// needed leaves out the holds that would change nothing, such as a refusal that another intake has reported.
func needed(state *watermark.State, blankets map[blanket]*watermark.Hold, lists ...[]*watermark.Hold) (holds []watermark.Hold) {
	for _, list := range lists {
		holds = slices.Grow(holds, len(list))
		for _, h := range list {
			key, isBlanket := blanket{h.Tenant, h.Kind}, h.Kind == watermark.Refused || h.Kind.IsForAll() || h.Reason == watermark.HoldQueue
			h = unlessRetried(state, h)
			if (isBlanket && covers(blankets[key], h)) || !state.Needs(*h) {
				continue
			}
			if isBlanket {
				blankets[key] = h
			}
			holds = append(holds, *h)
		}
	}
	return holds
}

// covers reports whether a known hold, which may be nil, holds all that another of the same blanket does.
func covers(known, h *watermark.Hold) bool {
	switch {
	case known == nil:
		return false
	case h.Kind == watermark.AllRefused:
		return true
	case h.Kind == watermark.AllBehind:
		return known.Until >= h.Until && known.From <= h.From
	}
	return known.Until >= h.Until && (known.Unread || (!h.Unread && known.From <= h.From))
}
