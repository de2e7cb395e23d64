package heartbeat

import (
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// An intake is lost at lostAt strikes. A tick without its beat gives it two,
	// or one if it is beating but has yet to learn who leads.
	lostAt = 8
	// graceRounds is how many rounds a leader waits for intakes that the roster does not make it wait for.
	graceRounds = 5
	// absence is how long a partition must have been down for an intake to have
	// come and refused senders without any replica hearing of it.
	absence = 10 * second
	// abreast is how far the oldest beat may trail before each is written out, so that the log shows whose it is.
	abreast = 2500
)

// An arrival is the latest beat that a node has from one intake.
type arrival struct {
	beat       watermark.Heartbeat // without its holds
	vouches    partitionSet
	holds      map[model.Partition][]watermark.Hold
	everywhere []watermark.Hold
	received   int64 // monotonic
}

func newArrival(m *message, mono int64) *arrival {
	a := &arrival{beat: m.Heartbeat, vouches: m.vouches, holds: map[model.Partition][]watermark.Hold{}, received: mono}
	a.beat.Holds = nil
	for i, h := range m.Holds {
		if m.targets[i] == nil {
			a.everywhere = append(a.everywhere, h)
		}
		for _, p := range m.targets[i] {
			a.holds[p] = append(a.holds[p], h)
		}
	}
	return a
}

// A round is what a node knows when it writes its partitions' ticks.
type round struct {
	now      int64
	arrivals map[rpc.NodeID]*arrival // recent, and from intakes whose clocks are right
	senders  []rpc.NodeID            // the keys of arrivals, sorted
	// absent are the cluster's intakes from which the node has heard nothing lately.
	absent []rpc.NodeID
}

// A docket is a leader's memory, for one term of one partition. It is pure.
type docket struct {
	partition model.Partition
	term      uint64
	busy      bool // a tick has been proposed, and its outcome is not known
	waited    int  // rounds in a row without a tick
	attended  map[rpc.NodeID]attendance
}

type attendance struct {
	at      int64 // of the last beat written
	strikes int
}

// plan returns the partition's next tick, or nil if it is too early for one,
// and the attendance that will hold once the tick is committed.
func (d *docket) plan(r *round, state *watermark.State) (*watermark.Tick, map[rpc.NodeID]attendance) {
	roster, version := state.Roster(nil)
	line := func(id rpc.NodeID) (watermark.Intake, bool) {
		i := slices.IndexFunc(roster, func(in watermark.Intake) bool { return in.ID == id })
		if i < 0 {
			return watermark.Intake{Away: true}, false
		}
		return roster[i], true
	}
	returning := r.now-state.LastTick() > absence
	unawaited := slices.ContainsFunc(r.senders, func(id rpc.NodeID) bool {
		in, _ := line(id)
		return in.Away && !r.arrivals[id].vouches.has(d.partition)
	})
	if d.waited < graceRounds && (unawaited || (returning && len(r.absent) > 0)) {
		d.waited++
		return nil, nil
	}
	if !unawaited {
		d.waited = 0
	}

	tick := &watermark.Tick{Now: r.now, Roster: version}
	attended := d.callRoster(r, roster, tick)
	for _, id := range r.absent {
		if _, known := line(id); returning && !known && state.Clock() != 0 {
			tick.Lost = append(tick.Lost, id)
		}
	}
	refusals := map[string]watermark.Hold{}
	for _, id := range r.senders {
		a := r.arrivals[id]
		if !a.vouches.has(d.partition) || slices.Contains(tick.Lost, id) {
			continue
		}
		beat := a.beat
		beat.Holds = needed(state, refusals, a.holds[d.partition], a.everywhere)
		beat.Stored = awaited(state, beat.Stored)
		in, _ := line(id)
		if in.Name == beat.Name {
			beat.Name = ""
		}
		changed := in.Away || in.Run != beat.Run || in.Unready != beat.Unready
		if tick.All == 0 || changed || beat.Leaving || beat.Goodbye || beat.Split || beat.Unreachable || len(beat.Holds)+len(beat.Stored) > 0 {
			tick.Beats = append(tick.Beats, beat)
		}
	}
	return tick, attended
}

// callRoster sets the tick's All and Lost.
func (d *docket) callRoster(r *round, roster []watermark.Intake, tick *watermark.Tick) map[rpc.NodeID]attendance {
	attended := make(map[rpc.NodeID]attendance, len(roster))
	everyone := true
	for _, in := range roster {
		if in.Away {
			continue
		}
		a := r.arrivals[in.ID]
		record := d.attended[in.ID]
		vouches := a != nil && a.vouches.has(d.partition)
		switch {
		case vouches && a.beat.At != record.at:
			record = attendance{at: a.beat.At}
		case a != nil && !vouches:
			record.strikes++
		default:
			record.strikes += 2
		}
		attended[in.ID] = record
		if record.strikes >= lostAt {
			tick.Lost = append(tick.Lost, in.ID)
		}
		switch {
		case !vouches || a.beat.Run != in.Run:
			everyone = false
		case tick.All == 0 || a.beat.At < tick.All:
			tick.All = a.beat.At
		}
	}
	if !everyone || r.now-tick.All > abreast {
		tick.All = 0
	}
	return attended
}

// awaited leaves out the requests that the partition is not waiting for.
func awaited(state *watermark.State, stored []watermark.Upload) []watermark.Upload {
	if len(stored) == 0 {
		return nil
	}
	keys := state.Awaited(nil)
	return slices.DeleteFunc(slices.Clone(stored), func(u watermark.Upload) bool { return !slices.Contains(keys, u.Key) })
}

// needed leaves out the holds that would change nothing, such as a refusal that another intake has reported.
func needed(state *watermark.State, refusals map[string]watermark.Hold, lists ...[]watermark.Hold) (holds []watermark.Hold) {
	for _, list := range lists {
		for _, h := range list {
			known := refusals[h.Tenant]
			repeats := h.Kind == watermark.Refused && known.Until >= h.Until && (known.Unread || (!h.Unread && known.From <= h.From))
			if repeats || !state.Needs(h) {
				continue
			}
			if h.Kind == watermark.Refused {
				refusals[h.Tenant] = h
			}
			holds = append(holds, h)
		}
	}
	return holds
}
