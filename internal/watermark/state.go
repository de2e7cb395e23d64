package watermark

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// outage is the shortest break in service that counts as one. Intakes let a
	// request wait about this long, so a shorter one has refused nobody.
	outage = 10 * second
	// memory is how long losses, releases and departed intakes are remembered,
	// and so the longest freeze, whatever a tenant's retry horizon.
	memory = 60 * minute
	// runaway is how far the clock must be ahead of everyone to be set back.
	runaway = minute
)

// Shard is what a State asks of its partition's series. The answers follow from the log, and times are on the partition's clock.
type Shard interface {
	// Census counts, for each tenant, the series that were last written through an intake (the low bits of its ID) at or after a time.
	Census(via uint32, since int64) map[string]int
	// Residents is Census without the series that are in the habit of changing intakes.
	Residents(via uint32, since int64) map[string]int
	// LastWritten returns the start of the second in which a series was last written, if the partition knows it.
	LastWritten(tenant string, id model.SeriesID) (at int64, known bool)
}

// Intake is one line of a partition's roster.
type Intake struct {
	ID   rpc.NodeID
	Name string
	Run  int64
	// Joined and At are the times of its first and its last beat since it was last away.
	Joined, At int64
	// Away says that the partition no longer waits for it.
	Away bool
	// Unready and Leaving say that it tells load balancers to stay away: as yet, and from now on.
	Unready, Leaving bool
}

// State is one partition's watermarks. Apply has one caller at a time; all else
// is safe for concurrent use beside it.
type State struct {
	clock atomic.Int64 // written under mu

	mu       sync.RWMutex
	now      int64                // of the last tick
	roster   []Intake             // by ID
	version  uint64               // of the roster; changes when an intake comes or goes
	troubles map[string][]trouble // by tenant
	losses   []*loss              // oldest first
	releases map[string]int64
	laggards map[string]map[uint32]laggard // by tenant and stream
}

// New returns the state of a partition that has heard nothing yet.
func New() *State {
	return &State{troubles: map[string][]trouble{}, releases: map[string]int64{}, laggards: map[string]map[uint32]laggard{}}
}

// Clock returns the partition's clock, which is zero until the first heartbeat.
func (s *State) Clock() int64 { return s.clock.Load() }

// LastTick returns the time at which the partition's leader last wrote a tick.
func (s *State) LastTick() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.now
}

// Mark returns the tenant's watermark in this partition, or zero before the
// first heartbeat. It vouches for points up to and including that time.
func (s *State) Mark(t *tenant.Tenant) int64 { return s.MarkOn(TermsOf(t)) }

// MarkOn is Mark for a tenant known only by its terms.
func (s *State) MarkOn(t Terms) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return max(s.ceiling(t).watermark(t), 0)
}

func (s *State) ceiling(t Terms) ceiling {
	c := clockCeiling(s.Clock())
	for _, trouble := range s.troubles[t.Tenant] {
		c = c.lower(trouble.from)
	}
	for l := range s.lossesHolding(t) {
		c = c.lower(l.ceiling(t.Tenant))
	}
	return c
}

// Roster appends the intakes that the partition knows to dst, and returns the roster's version.
func (s *State) Roster(dst []Intake) ([]Intake, uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return append(dst, s.roster...), s.version
}

// Intake returns one line of the roster.
func (s *State) Intake(id rpc.NodeID) (Intake, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if i, ok := s.find(id); ok {
		return s.roster[i], true
	}
	return Intake{}, false
}

func (s *State) find(id rpc.NodeID) (int, bool) {
	return slices.BinarySearchFunc(s.roster, id, func(in Intake, id rpc.NodeID) int { return cmp.Compare(in.ID, id) })
}

// Apply takes the next entry of the log. It returns nil, or the error for which
// it ignored a malformed entry.
func (s *State) Apply(entry []byte, shard Shard) any {
	s.mu.Lock()
	defer s.mu.Unlock()
	if isRelease(entry) {
		id, at, err := decodeRelease(entry)
		if err != nil {
			return err
		}
		delete(s.troubles, id)
		s.releases[id] = min(max(at, s.now), s.now+second) // A wrong clock must not void holds to come.
		return nil
	}
	t, err := DecodeTick(entry)
	if err != nil {
		return err
	}
	s.tick(t, shard)
	return nil
}

// tick places holds first and records losses next, so that both take their
// ceilings from where things stood before the clock moves.
func (s *State) tick(t *Tick, shard Shard) {
	beats := slices.DeleteFunc(t.Beats, s.alreadyHeard)
	before := s.now
	served := s.anyInService()
	s.now = max(t.Now, t.All)
	if !s.anyPresent() || s.now-before > outage {
		s.pauseRollCalls(s.now - before)
	}
	if s.Clock() == 0 && len(beats) > 0 {
		first := slices.MinFunc(beats, func(a, b Heartbeat) int { return cmp.Compare(a.At, b.At) })
		s.clock.Store(min(first.At, t.Now))
	}
	for _, b := range beats {
		for _, h := range b.Holds {
			s.place(h, b.Intake)
		}
	}
	for _, b := range beats {
		s.settle(b.Stored)
	}
	if t.All != 0 && t.Roster == s.version {
		for i := range s.roster {
			if in := &s.roster[i]; !in.Away {
				in.At = max(in.At, t.All)
			}
		}
	}
	for _, id := range t.Lost {
		s.depart(s.enrol(id), silent, shard)
	}
	for _, b := range beats {
		s.hear(b, shard)
	}
	if !served && s.anyInService() && s.anyLeaving() {
		s.recordOutage() // Load balancers had nowhere to send, and the goodbye that would call a roll is still to come.
	}
	if slices.ContainsFunc(beats, func(b Heartbeat) bool { return b.Split }) {
		s.prolongFreezes()
	}
	if slices.ContainsFunc(beats, func(b Heartbeat) bool { return b.Unreachable }) {
		s.recordUnreachable()
	}
	for _, l := range s.losses {
		if l.calling() && s.now >= l.nextCall {
			l.call(s.now, s.headcountFor(l, shard))
		}
	}
	s.awaitBacklogs(shard)
	s.advance(t.Now)
	s.forget()
	if s.now/minute != before/minute {
		s.forgetLaggards()
	}
}

func (s *State) alreadyHeard(b Heartbeat) bool {
	i, ok := s.find(b.Intake)
	return ok && s.roster[i].Run == b.Run && b.At <= s.roster[i].At
}

func (s *State) anyPresent() bool {
	return slices.ContainsFunc(s.roster, func(in Intake) bool { return !in.Away })
}

func (s *State) anyInService() bool {
	return slices.ContainsFunc(s.roster, func(in Intake) bool { return !in.Away && !in.Unready && !in.Leaving })
}

func (s *State) anyLeaving() bool {
	return slices.ContainsFunc(s.roster, func(in Intake) bool { return !in.Away && in.Leaving })
}

// anySurvivor reports whether some intake has been in service ever since the time on the clock.
func (s *State) anySurvivor() bool {
	return slices.ContainsFunc(s.roster, func(in Intake) bool { return !in.Away && in.Joined <= s.Clock() })
}

// enrol returns an intake's line of the roster, adding one if need be.
func (s *State) enrol(id rpc.NodeID) *Intake {
	i, ok := s.find(id)
	if !ok {
		s.roster = slices.Insert(s.roster, i, Intake{ID: id, At: s.now})
		s.version++
	}
	return &s.roster[i]
}

func (s *State) hear(b Heartbeat, shard Shard) {
	_, known := s.find(b.Intake)
	in := s.enrol(b.Intake)
	switch {
	case !known:
		in.Away = true
	case in.Run != b.Run && b.Goodbye:
		s.depart(in, silent, shard) // It may have missed senders, and it stays away: that takes a freeze and a roll call.
	case in.Run != b.Run:
		s.depart(in, restarted, shard)
	}
	in.Run, in.At, in.Name, in.Unready, in.Leaving = b.Run, b.At, cmp.Or(b.Name, in.Name), b.Unready, b.Leaving
	switch {
	case b.Goodbye:
		s.depart(in, saidGoodbye, shard)
	case in.Away:
		s.arrive(in, shard)
	}
}

func (s *State) arrive(in *Intake, shard Shard) {
	if !s.anySurvivor() && s.now-s.Clock() > outage {
		s.recordOutage()
	}
	for _, l := range s.losses {
		if l.back == 0 && l.concerns(in) {
			l.welcome(s.now, s.headcountFor(l, shard))
		}
	}
	in.Away = false
	in.Joined = in.At
	s.version++
}

func (s *State) advance(limit int64) {
	oldest := int64(math.MaxInt64)
	newest := int64(math.MinInt64)
	for _, in := range s.roster {
		if !in.Away {
			oldest = min(oldest, in.At)
			newest = max(newest, in.At)
		}
	}
	switch {
	case !s.anyInService():
	case max(newest, limit) < s.Clock()-runaway:
		s.rewind(min(oldest, limit))
	default:
		s.clock.Store(max(s.Clock(), min(oldest, limit)))
	}
}

// rewind sets back a clock that every intake and the leader say is far in the
// future, as it is after a lone node has run with a wrong date. Left there, it
// would let every window through before its data.
func (s *State) rewind(to int64) {
	s.clock.Store(to)
	s.losses = nil
	clear(s.troubles)
	clear(s.releases)
	clear(s.laggards)
	s.recordOutage()
}

func (s *State) forget() {
	clock := s.Clock()
	for id, troubles := range s.troubles {
		s.troubles[id] = slices.DeleteFunc(troubles, func(t trouble) bool { return t.until <= clock })
		if len(s.troubles[id]) == 0 {
			delete(s.troubles, id)
		}
	}
	old := clock - memory
	s.losses = slices.DeleteFunc(s.losses, func(l *loss) bool { return !l.calling() && l.last < old })
	s.roster = slices.DeleteFunc(s.roster, func(in Intake) bool { return in.Away && in.At < old })
	maps.DeleteFunc(s.releases, func(_ string, at int64) bool {
		return at < old && (len(s.losses) == 0 || at < s.losses[0].at)
	})
}
