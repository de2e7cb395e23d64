package shard

import (
	"context"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// This file finds the series whose next point is overdue. It learns each series' step by looking at the table every few
// seconds, so it adds nothing to a write, and all that it knows is in the memory of whoever sweeps.
//
// journal/the-sweep-for-gaps.md has the measurements.

const (
	// unknownStep stands in for the step of a series that has been seen only once. Steps are in seconds.
	unknownStep = 62
	// longestStep is the longest pause that can be a habit.
	longestStep = 20 * 60
	// A long pause fades by one part in stepMemory with each write.
	stepMemory = 32
	// maxQuietKept bounds the series of one sender whose labels can be asked for.
	maxQuietKept = 4096
	// idleSender is how long a sender without running series is remembered, in milliseconds.
	idleSender = longestStep * 1000
)

// A Witness is a write that shows that a sender gets through. The zero value shows nothing.
type Witness struct {
	// At is when it was stored, and Newest its newest point.
	At     int64 `json:"at"`
	Newest int64 `json:"newest"`
}

// With returns the best of both.
func (w Witness) With(other Witness) Witness {
	return Witness{max(w.At, other.At), max(w.Newest, other.Newest)}
}

// A Gap is a point that has not come. It was Due at one time, and became Overdue at a later one.
type Gap struct {
	Due     int64 `json:"due"`
	Overdue int64 `json:"overdue"`
}

// Vouches reports whether the write came after the gap was overdue. It must also have a later point, or the last request
// of a backlog would speak for a sender that was then cut off.
func (w Witness) Vouches(g Gap) bool { return w.At > g.Overdue && w.Newest > g.Due }

// A Sender sums up a tenant's series that last came from one source.
type Sender struct {
	Tenant string `json:"-"`
	Via    uint32 `json:"via"`
	// Heard is its latest write.
	Heard Witness `json:"heard"`
	// Running counts its series that have not ended, and whose silence has not been believed. Quiet counts those among them
	// that are overdue, and Oldest is the first of their gaps.
	Running int `json:"running"`
	Quiet   int `json:"quiet,omitempty"`
	Oldest  Gap `json:"oldest,omitzero"`
	// Moved counts the series that have gone to another source since its last write, the last of them to MovedTo.
	Moved   int    `json:"moved,omitempty"`
	MovedTo uint32 `json:"moved_to,omitempty"`
	// Vouched is for the caller to raise. The next sweep believes the gaps for which it, or Heard, vouches.
	Vouched Witness `json:"-"`

	lateness int64
	tenant   uint32
	quiet    []quietSeries
}

type quietSeries struct {
	key  seriestable.Key
	slot uint32
}

type senderKey struct{ tenant, via uint32 }

// swept is what a Sweep knows of the series in one slot.
type swept struct {
	pace
	// serial is the low bits of its serial number.
	serial uint16
}

type pace struct {
	// newest are the series' NewestBits.
	newest uint16
	// at is the low bits of the second of its last write.
	at uint16
	// These are its two longest recent pauses. Its step is the second, so that one outage teaches nothing.
	longest, step uint16
	// sender is its place among the Sweep's, or zero if it is not running.
	sender uint16
}

func (m *pace) notePause(pause uint16) {
	fade := func(old uint16) uint16 { return old - (max(old, pause)-pause+stepMemory-1)/stepMemory }
	switch {
	case pause == 0 || pause > longestStep:
	case m.longest == 0:
		m.longest, m.step = pause, pause
	default:
		m.longest, m.step = max(fade(m.longest), pause), max(fade(m.step), min(m.longest, pause))
	}
}

// A Sweep follows the series of one shard. It is not safe for concurrent use.
type Sweep struct {
	sh       *Shard
	lateness func(tenant string) int64
	slots    []swept
	senders  []*Sender // nil where a place is free, as the first is
	places   map[senderKey]uint16
	free     []uint16
	// last is the place of the last sender that was looked up, since a target's series lie together.
	last uint16
}

// NewSweep returns one that knows nothing yet. lateness gives a tenant's, in milliseconds.
func (sh *Shard) NewSweep(lateness func(tenant string) int64) *Sweep {
	return &Sweep{sh: sh, lateness: lateness, senders: []*Sender{nil}, places: map[senderKey]uint16{}}
}

// Run looks at every series at a time on the partition's clock, and returns the senders. They are good until the next Run.
func (s *Sweep) Run(now int64) (senders []*Sender) {
	for place, c := range s.senders {
		switch {
		case c == nil:
		case c.Running == 0 && c.Heard.At < now-idleSender:
			delete(s.places, senderKey{c.tenant, c.Via})
			s.senders[place], s.free = nil, append(s.free, uint16(place))
		default:
			c.Quiet, c.Oldest, c.quiet, c.lateness = 0, Gap{}, c.quiet[:0], -1
		}
	}
	for from, more := uint32(0), true; more; {
		s.sh.reading(func() { from, more = s.sweepFrom(from, now) })
	}
	return slices.DeleteFunc(slices.Clone(s.senders), func(c *Sender) bool { return c == nil })
}

// sweepFrom looks at some slots, and returns the next.
func (s *Sweep) sweepFrom(from uint32, now int64) (next uint32, more bool) {
	end := s.sh.table.End()
	if from >= end {
		for slot := int(end); slot < len(s.slots); slot++ {
			s.leave(&s.slots[slot])
		}
		s.slots = s.slots[:min(int(end), len(s.slots))]
		return from, false
	}
	if missing := int(end) - len(s.slots); missing > 0 {
		s.slots = append(s.slots, make([]swept, missing)...)
	}
	newest, second := s.sh.table.NewestBits(from), uint16(seconds(now))
	newest = newest[:min(len(newest), int(end-from))]
	slots := s.slots[from:][:len(newest)]
	// A target's series lie together and are written together, so most have made the same change as the last that was read.
	// Those are not read. One that has ended or moved with that write is found out once it pauses.
	var before, after pace
	for i, bits := range newest {
		switch m := &slots[i]; {
		case m.newest == bits:
			if m.sender != 0 && second-m.at > m.step+1 {
				s.checkGap(from+uint32(i), m, now)
			}
		case m.pace == before && bits == after.newest && m.sender == after.sender && m.sender != 0:
			m.pace = after
		default:
			before, m.newest = m.pace, bits
			s.noteWrite(from+uint32(i), m)
			after = m.pace
		}
	}
	return from + uint32(len(newest)), true
}

func (s *Sweep) leave(m *swept) {
	if m.sender != 0 {
		s.senders[m.sender].Running--
		m.sender = 0
	}
}

// noteWrite is for a series that has a newer point. A rule's series has no sender, and so is neither missed nor a witness.
func (s *Sweep) noteWrite(slot uint32, m *swept) {
	rec := s.sh.table.Get(slot)
	if serial := uint16(rec.Key.Serial()); m.serial != serial || m.step == 0 {
		s.leave(m)
		*m = swept{pace{newest: m.newest, at: uint16(rec.At), step: unknownStep}, serial}
	}
	m.notePause(uint16(rec.At) - m.at)
	m.at = uint16(rec.At)
	before, place := s.senders[m.sender], m.sender
	if rec.Via != seriestable.Ended { // A stale marker is a write of the sender that it had.
		place = s.placeOf(rec)
	}
	s.leave(m)
	c := s.senders[place]
	if c == nil {
		return
	}
	if at := int64(rec.At) * 1000; at > c.Heard.At {
		c.Heard.At, c.Moved = at, 0
	}
	c.Heard.Newest = max(c.Heard.Newest, min(s.sh.table.Newest(slot), c.Heard.At+1000))
	if before != nil && before != c {
		before.Moved, before.MovedTo = before.Moved+1, c.Via
	}
	if rec.Running() && !rec.Shared() { // Any of a shared delta's senders may have had nothing to add.
		m.sender, c.Running = place, c.Running+1
	}
}

// placeOf returns zero for a series without a sender, or if there are too many.
func (s *Sweep) placeOf(rec *seriestable.Record) uint16 {
	if rec.Via == 0 || rec.Forgotten() {
		return 0
	}
	key := senderKey{rec.Tenant, rec.Via &^ model.SourceMayDrop}
	if c := s.senders[s.last]; c != nil && c.tenant == key.tenant && c.Via == key.via {
		return s.last
	}
	name := s.sh.tenantsByNumber[rec.Tenant].name
	place := s.places[key]
	switch {
	case place != 0:
		s.senders[place].Tenant = name // A shard that has been emptied numbers its tenants anew.
		s.last = place
		return place
	case len(s.free) > 0:
		place, s.free = s.free[len(s.free)-1], s.free[:len(s.free)-1]
	case len(s.senders) <= math.MaxUint16:
		place, s.senders = uint16(len(s.senders)), append(s.senders, nil)
	default:
		return 0
	}
	s.senders[place], s.places[key], s.last = &Sender{Tenant: name, Via: key.via, tenant: key.tenant, lateness: -1}, place, place
	return place
}

// checkGap is for a series that has paused for longer than its step.
func (s *Sweep) checkGap(slot uint32, m *swept, now int64) {
	rec, c := s.sh.table.Get(slot), s.senders[m.sender]
	if !rec.Running() || rec.Forgotten() || rec.Shared() {
		s.leave(m)
		return
	}
	if uint16(rec.Key.Serial()) != m.serial || !model.SameSource(rec.Via, c.Via) {
		s.noteWrite(slot, m)
		return
	}
	if c.lateness < 0 {
		c.lateness = s.lateness(c.Tenant)
	}
	// A sender that is always slow is overdue only once its writes are.
	at, step := int64(rec.At)*1000, int64(m.step)*1000
	due := min(s.sh.table.Newest(slot), at+1000) + step
	switch g := (Gap{Due: due, Overdue: max(due+c.lateness, at+step+c.lateness/5)}); {
	case now < g.Overdue:
	case c.Heard.With(c.Vouched).Vouches(g):
		s.leave(m)
	default:
		if c.Quiet++; c.Quiet == 1 || g.Overdue < c.Oldest.Overdue {
			c.Oldest = g
		}
		if len(c.quiet) < maxQuietKept {
			c.quiet = append(c.quiet, quietSeries{rec.Key, slot})
		}
	}
}

// EachQuiet visits the labels of a sender's quiet series, or of the first few thousand, until visit returns false.
func (s *Sweep) EachQuiet(ctx context.Context, c *Sender, visit func(model.Labels) bool) error {
	f, err := s.sh.store.match(ctx, Selection{
		Tenant: c.Tenant, Partitions: []model.Partition{s.sh.partition}, MinT: math.MinInt64, MaxT: math.MaxInt64,
	})
	if err != nil {
		return err
	}
	defer s.sh.store.release(f)
	if len(f.shards) == 0 {
		return nil
	}
	var labels model.Labels
	for docs := range slices.Chunk(f.docsOf(0), seriesPerLock) {
		f.refs = f.view.Refs(f.refs[:0], docs)
		for i, ref := range f.refs {
			at, found := slices.BinarySearchFunc(c.quiet, ref.Slot, func(q quietSeries, slot uint32) int { return int(q.slot) - int(slot) })
			if !found || c.quiet[at].key != ref.Key {
				continue
			}
			if labels = f.view.Labels(labels[:0], docs[i]); !visit(labels) {
				return nil
			}
		}
	}
	return nil
}
