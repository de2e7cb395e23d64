package watermark

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// minOutage is the shortest break in service that counts as one. Intakes let a
	// request wait about this long, so a shorter one has refused nobody.
	minOutage = 10 * second
	// retention is how long losses and releases are remembered after their last sign. From
	// versionRememberedLosses on, losses are kept for the longest retry horizon beyond that.
	retention = 60 * minute
	// MaxClockLead is how far the clock must be ahead of everyone to be set back.
	MaxClockLead = minute
)

// Shard is what a State asks of its partition's series. The answers follow from the log, and times are on the partition's clock.
type Shard interface {
	// CountSeries counts, for each tenant, the series that were last written through an address at or after a time.
	// The address 0 stands for every intake.
	CountSeries(address uint32, since int64) map[string]SeriesCount
	// LastWritten returns the start of the second in which a series was last written, if the partition knows it.
	LastWritten(tenant string, id model.SeriesID) (at int64, known bool)
}

// A SeriesCount is a number of series, and how many of them are not in the habit of changing intakes.
// Oldest is the start of the second in which the one that has been silent longest was last written.
type SeriesCount = struct {
	All, Sticky int
	Oldest      int64
}

// Intake is what a partition knows of one intake.
type Intake struct {
	ID    rpc.NodeID
	Name  string
	Epoch int64
	// Joined and At are the times of its first and its last heartbeat since it was last away.
	Joined, At int64
	// Away says that the partition no longer waits for it.
	Away bool
	// Unready and Leaving say that it tells load balancers to stay away: as yet, and from now on.
	Unready, Leaving bool
}

// address stands for the name by which senders know the intake. A node that is wiped gets a new ID, but keeps its address.
func (in *Intake) address() uint32 {
	if in.Name == "" {
		return uint32(in.ID)
	}
	return max(uint32(xxh3.HashString(in.Name)), 1)
}

// State is one partition's watermarks. Apply has one caller at a time; all else
// is safe for concurrent use beside it.
type State struct {
	clock atomic.Int64 // written under mu

	mu             sync.RWMutex
	version        release.Version       // the highest that a tick has named
	now            int64                 // of the last tick
	intakes        []Intake              // by ID
	intakesVersion uint64                // changes when an intake comes or goes
	troubles       map[string][]*trouble // by tenant
	losses         []*loss               // oldest first
	releases       map[string]int64
	lateStreams    map[string]map[uint32]lateStream // by tenant and stream
	longestHorizon int64                            // the last that a tick has named
	// longHorizons are those of the tick that is being applied.
	longHorizons map[string]int64
	// lossesVisited counts how often recording a loss has looked at an earlier one for one tenant.
	lossesVisited int
}

// New returns the state of a partition that has heard nothing yet.
func New() *State {
	return &State{troubles: map[string][]*trouble{}, releases: map[string]int64{}, lateStreams: map[string]map[uint32]lateStream{}}
}

// Clock returns the partition's clock, which is zero until the first heartbeat.
func (s *State) Clock() int64 { return s.clock.Load() }

// Version returns the cluster version by whose rules the partition applies its log, or zero before versionLastingWaits.
func (s *State) Version() release.Version {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.version
}

// Lasts reports whether the log has switched the partition to the rules of versionLastingWaits.
func (s *State) Lasts() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.lasts()
}

func (s *State) lasts() bool { return s.version >= versionLastingWaits }

func (s *State) remembers() bool { return s.version >= versionRememberedLosses }

// LastTick returns the time at which the partition's leader last wrote a tick.
func (s *State) LastTick() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.now
}

// LastRelease returns the time of the latest release of any tenant, or zero.
func (s *State) LastRelease() (at int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, t := range s.releases {
		at = max(at, t)
	}
	return at
}

// Mark returns the tenant's watermark in this partition, or zero before the
// first heartbeat. All points are there up to and including that time.
func (s *State) Mark(t *tenant.Tenant) int64 { return s.MarkFor(TermsOf(t)) }

// MarkFor is Mark for a tenant known only by its terms.
func (s *State) MarkFor(t Terms) int64 {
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

// Intakes appends the intakes that the partition knows to dst, and returns the version of that list.
func (s *State) Intakes(dst []Intake) ([]Intake, uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return append(dst, s.intakes...), s.intakesVersion
}

// Intake returns what the partition knows of one intake.
func (s *State) Intake(id rpc.NodeID) (Intake, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if i, ok := s.find(id); ok {
		return s.intakes[i], true
	}
	return Intake{}, false
}

// Address returns what a series is to remember of the intake that wrote it, given the low bits of that intake's ID.
func (s *State) Address(via uint32) uint32 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for i := range s.intakes {
		if in := &s.intakes[i]; uint32(in.ID) == via {
			return in.address()
		}
	}
	return via
}

func (s *State) find(id rpc.NodeID) (int, bool) {
	return slices.BinarySearchFunc(s.intakes, id, func(in Intake, id rpc.NodeID) int { return cmp.Compare(in.ID, id) })
}

// Apply takes the next entry of the log. It returns nil, or the error for which
// it ignored a malformed entry.
func (s *State) Apply(entry []byte, shard Shard) any {
	s.mu.Lock()
	defer s.mu.Unlock()
	tick, released, err := decodeEntry(entry)
	if err != nil {
		return err
	}
	if released != nil {
		tenant := string(released.Tenant)
		delete(s.troubles, tenant)
		s.releaseRolls(tenant)
		s.releases[tenant] = min(max(released.At, s.now), s.now+second) // A wrong clock must not void holds to come.
		return nil
	}
	s.tick(tick, shard)
	return nil
}

// tick places holds first and records losses next, so that both take their
// ceilings from where things stood before the clock moves.
func (s *State) tick(t *Tick, shard Shard) {
	heartbeats := slices.DeleteFunc(t.Heartbeats, s.isDuplicate)
	s.version = max(s.version, t.Version)
	s.longHorizons = t.LongHorizons
	s.longestHorizon = cmp.Or(t.LongestHorizon, s.longestHorizon)
	before := s.now
	served := s.anyInService()
	s.now = max(t.Now, t.All)
	if !s.anyPresent() || s.now-before > minOutage {
		s.pauseRollCalls(s.now - before)
	}
	if s.Clock() == 0 && len(heartbeats) > 0 {
		first := slices.MinFunc(heartbeats, func(a, b Heartbeat) int { return cmp.Compare(a.At, b.At) })
		s.clock.Store(min(first.At, t.Now))
	}
	for _, hb := range heartbeats {
		for _, h := range hb.Holds {
			s.addHold(h, hb.Intake)
		}
	}
	for _, hb := range heartbeats {
		s.noteRetries(hb.Stored)
	}
	if t.All != 0 && t.IntakesVersion == s.intakesVersion {
		for i := range s.intakes {
			if in := &s.intakes[i]; !in.Away {
				in.At = max(in.At, t.All)
			}
		}
	}
	for _, id := range t.Lost {
		s.markAway(s.findOrAdd(id), silent, shard)
	}
	for _, hb := range heartbeats {
		s.applyHeartbeat(hb, shard)
	}
	s.noteRemovals(t.Removed)
	s.noteRunning(t.Running)
	s.notePresumedGone(t.PresumedGone)
	s.noteGone(slices.Concat(t.Gone, t.Removed), shard)
	s.intakes = slices.DeleteFunc(s.intakes, func(in Intake) bool { return in.Away && slices.Contains(t.Removed, in.ID) })
	if !served && s.anyInService() && s.anyLeaving() {
		s.recordOutage() // Load balancers had nowhere to send, and the goodbye that would call a roll is still to come.
	}
	if slices.ContainsFunc(heartbeats, func(hb Heartbeat) bool { return hb.Split }) {
		s.prolongFreezes()
	}
	s.noteIngress(heartbeats, shard)
	for _, l := range s.losses {
		if l.hasOpenRolls() && s.now >= l.nextCall {
			s.callRolls(l, shard)
		}
	}
	s.awaitBacklogs(shard)
	s.advance(t.Now)
	s.expire()
	if s.remembers() && len(t.LongHorizons) > 0 && s.hasManyLosses() {
		s.handOnOldLosses()
	}
	if s.now/minute != before/minute {
		s.expireLateStreams()
	}
}

func (s *State) isDuplicate(hb Heartbeat) bool {
	i, ok := s.find(hb.Intake)
	return ok && s.intakes[i].Epoch == hb.Epoch && hb.At <= s.intakes[i].At
}

func (s *State) anyPresent() bool {
	return slices.ContainsFunc(s.intakes, func(in Intake) bool { return !in.Away })
}

func (s *State) anyInService() bool {
	return slices.ContainsFunc(s.intakes, func(in Intake) bool { return !in.Away && !in.Unready && !in.Leaving })
}

func (s *State) anyLeaving() bool {
	return slices.ContainsFunc(s.intakes, func(in Intake) bool { return !in.Away && in.Leaving })
}

// anySurvivor reports whether some intake has been in service ever since the time on the clock.
func (s *State) anySurvivor() bool {
	return slices.ContainsFunc(s.intakes, func(in Intake) bool { return !in.Away && in.Joined <= s.Clock() })
}

// findOrAdd returns an intake's record, adding one if need be.
func (s *State) findOrAdd(id rpc.NodeID) *Intake {
	i, ok := s.find(id)
	if !ok {
		s.intakes = slices.Insert(s.intakes, i, Intake{ID: id, At: s.now})
		s.intakesVersion++
	}
	return &s.intakes[i]
}

func (s *State) applyHeartbeat(hb Heartbeat, shard Shard) {
	_, known := s.find(hb.Intake)
	in := s.findOrAdd(hb.Intake)
	switch {
	case !known:
		in.Away = true
	case in.Epoch != hb.Epoch && hb.Goodbye:
		s.markAway(in, silent, shard) // It may have missed senders, and it stays away: that takes a freeze and a roll call.
	case in.Epoch != hb.Epoch && !in.Away:
		s.markAway(in, restarted, shard)
		if hb.Unready { // One that is ready has been running all along, and turning senders away.
			s.noteGone([]rpc.NodeID{in.ID}, shard)
		}
	}
	in.Epoch = hb.Epoch
	in.At = hb.At
	in.Name = cmp.Or(hb.Name, in.Name)
	in.Unready = hb.Unready
	in.Leaving = hb.Leaving
	switch {
	case hb.Goodbye:
		s.markAway(in, saidGoodbye, shard)
	case in.Away:
		s.markPresent(in, shard)
	}
}

func (s *State) markPresent(in *Intake, shard Shard) {
	if !s.anySurvivor() && s.now-s.Clock() > minOutage {
		s.recordOutage()
	}
	s.recordReturn(in, shard)
	in.Away = false
	in.Joined = in.At
	s.intakesVersion++
}

func (s *State) advance(limit int64) {
	oldest := int64(math.MaxInt64)
	newest := int64(math.MinInt64)
	for _, in := range s.intakes {
		if !in.Away {
			oldest = min(oldest, in.At)
			newest = max(newest, in.At)
		}
	}
	switch {
	case !s.anyInService():
	case max(newest, limit) < s.Clock()-MaxClockLead:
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
	clear(s.lateStreams)
	s.recordOutage()
}

func (s *State) expire() {
	clock := s.Clock()
	for id, troubles := range s.troubles {
		s.troubles[id] = slices.DeleteFunc(troubles, func(t *trouble) bool { return t.until <= clock })
		if len(s.troubles[id]) == 0 {
			delete(s.troubles, id)
		}
	}
	old := clock - retention
	s.expireLosses(old - s.longestHorizon)
	// An intake stays listed until it is removed, since its removal may end a wait, and a split may bring it back.
	if !s.lasts() {
		s.intakes = slices.DeleteFunc(s.intakes, func(in Intake) bool { return in.Away && in.At < old })
	}
	// An intake may go on reporting a wait that has been released for any length of time, so a tenant's last release stays.
	if s.version < versionLastingReleases {
		maps.DeleteFunc(s.releases, func(_ string, at int64) bool {
			return at < old && (len(s.losses) == 0 || at < s.losses[0].at)
		})
	}
}
