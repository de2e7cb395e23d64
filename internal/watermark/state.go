package watermark

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/clock/timeline"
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
	// CountRunning counts the series of each selection that have not ended.
	CountRunning([]Selection) []int
	// TenantsOf returns, in order, the tenants with a running series that keeps to a source.
	TenantsOf(source uint32) []string
	// ForgetRoaming has every series keep to the source that it last came from, until it is seen to change again.
	ForgetRoaming()
	// Arrivals yields one for each running series of some tenants that has been written since a time.
	Arrivals(since int64, wanted func(tenant string) bool) iter.Seq[Arrival]
}

// An Arrival says how a series was last written: through which source, whether it often changes that, when, and how old
// its newest point then was.
type Arrival = struct {
	Tenant                string
	Via                   uint32
	Roams                 bool
	At, LeastAge, MostAge int64
}

// A Selection is a tenant's series that were last written from From to To. Unless Via is zero, it has only those that
// keep to that source. With model.AnySource it has those that may roam, and with model.SeveralSources the shared deltas.
// With model.WithSites it has all that last came from a source or its sites, even if they roam.
type Selection = struct {
	Tenant   string
	Via      uint32
	From, To int64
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
	// Through is that of its last heartbeat.
	Through int64
	// Away says that the partition no longer waits for it.
	Away bool
	// Unready and Leaving say that it tells load balancers to stay away: as yet, and from now on.
	Unready, Leaving bool
	Zone             string
	// LostAt is when it fell silent. It is zero if it is back, has been replaced, stopped cleanly or was declared dead.
	LostAt int64
	// Ended says that the process which fell silent is known to have ended, so it is not just cut off.
	Ended bool
}

// address stands for the name by which senders know the intake. A node that is wiped gets a new ID, but keeps its address.
func (in *Intake) address() uint32 {
	if in.Name == "" {
		return uint32(in.ID)
	}
	return AddressOf(in.Name)
}

// AddressOf returns the number that stands for the intake with a name.
func AddressOf(name string) uint32 { return max(uint32(xxh3.HashString(name)), 1) }

// State is one partition's watermarks. Apply has one caller at a time; all else
// is safe for concurrent use beside it.
type State struct {
	clock, heard atomic.Int64 // written under mu
	onTrial      atomic.Bool  // likewise, whether there are trials

	mu             sync.RWMutex
	version        release.Version       // the highest that a tick has named
	now            int64                 // of the last tick
	intakes        []Intake              // by ID
	intakesVersion uint64                // changes when an intake comes or goes
	troubles       map[string][]*trouble // by tenant
	releases       map[string]int64
	lateStreams    map[string]map[uint32]lateStream // by tenant and stream
	trials         map[string]*trial                // by tenant
	late           lateWrites
	leaptAt        int64 // when the last leap ended, or zero
	evidence
	// earlierLeaps are those of the last tick.
	earlierLeaps []timeline.Leap
	kept         keptOutlooks

	// The rest is used only by the rules of version 8.
	losses         []*loss // oldest first
	longestHorizon int64   // the last that a tick has named
	// longHorizons are those of the tick that is being applied.
	longHorizons map[string]int64
	// lossesVisited counts how often recording a loss has looked at an earlier one for one tenant.
	lossesVisited int
}

// evidence is what a partition knows of the failures that no intake has seen.
type evidence struct {
	// open is the clock that stands still in shut time.
	open int64
	// openLag is how much of it a crowd has kept the partition's clock from passing. Waits end by the rest.
	openLag int64
	brakes  []brake
	rough   []*roughSpan // by their ends
	// heirs numbers the tenants that have inherited anything in those.
	heirs map[string]int
	// hindered is the last sign of rough time, or the return of a lost intake if that is later.
	hindered   moment
	way        Way
	closedAt   int64
	teams      map[string]*team
	lastSerial uint64
	// signAt is when an intake last gave one of version 8's signs of an outage.
	signAt int64

	// These follow from the above.
	sources       map[uint64]*source // by serial number
	vacant        map[uint32]*Intake // by address
	agenda        []appointment      // one for each team, in no order
	awake         []*team            // those that the last tick looked at
	circumstances circumstances      // of the last tick
	turnout       Turnout
	shut          bool // during a tick, whether its time is
}

func newEvidence(lastSerial uint64) evidence {
	return evidence{heirs: map[string]int{}, teams: map[string]*team{}, sources: map[uint64]*source{}, lastSerial: lastSerial}
}

// New returns the state of a partition that has heard nothing yet.
func New() *State {
	return &State{
		troubles: map[string][]*trouble{}, releases: map[string]int64{}, lateStreams: map[string]map[uint32]lateStream{},
		trials: map[string]*trial{}, late: newLateWrites(), evidence: newEvidence(0),
	}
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

// LastTick returns the time at which the partition's leader last wrote a tick.
func (s *State) LastTick() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.now
}

// EarlierLeaps returns the leaps that the cluster had made before the tick that has just been applied. Only a partition
// without a clock is told of them. It is for the caller of Apply.
func (s *State) EarlierLeaps() []timeline.Leap { return s.earlierLeaps }

// LastRelease returns the time of the latest release of any tenant, or zero.
func (s *State) LastRelease() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.lastRelease()
}

func (s *State) lastRelease() (at int64) {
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

// Passed returns a tenant's watermark if that has reached a time, and otherwise 0. It goes by the terms that the log last
// had, so replicas agree. It is 0 until the log is at cluster version 9, and for a tenant that has long not been heard.
func (s *State) Passed(tenant string, at int64) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	t := s.teams[tenant]
	if s.version < versionSources || t == nil || at > s.Clock()-t.Lateness {
		return 0
	}
	if mark := s.ceiling(t.Terms).watermark(t.Terms); at <= mark {
		return mark
	}
	return 0
}

func (s *State) ceiling(t Terms) ceiling {
	c := clockCeiling(s.Clock()).lower(s.leapCeiling(t.Tenant))
	for _, trouble := range s.troubles[t.Tenant] {
		c = c.lower(trouble.from)
	}
	for l := range s.lossesHolding(t) {
		c = c.lower(l.ceiling(t.Tenant))
	}
	for _, from := range s.roughHolding(t) {
		c = c.lower(from)
	}
	for _, d := range s.doubtsOf(t.Tenant) {
		c = c.lower(d.from)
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
	s.lockToChange()
	defer s.mu.Unlock()
	tick, m, err := decodeEntry(entry)
	switch {
	case err != nil:
		return err
	case m.GetRelease() != nil:
		s.release(string(m.GetRelease().Tenant), string(m.GetRelease().Source), m.GetRelease().At)
	case m.GetDead() != nil:
		s.declareDead(idsFromProto(m.GetDead().Nodes))
	case max(s.version, tick.Version) < versionSources:
		s.tickV8(tick, shard)
	default:
		s.tick(tick, shard)
	}
	return nil
}

// release lets go of one of a tenant's sources or, if none is named, of all that holds the tenant.
func (s *State) release(tenant, source string, at int64) {
	if t := s.teams[tenant]; t != nil && source != "" {
		s.giveUpSource(t, source)
	} else if t != nil {
		s.giveUp(t, func(*doubt) bool { return true })
		s.giveUpUnnoticed(t, at)
	}
	s.releaseWitnesses(tenant, source)
	if source == "" {
		delete(s.troubles, tenant)
		s.releaseRolls(tenant)
		s.releases[tenant] = min(max(at, s.now), s.now+second) // A wrong clock must not void holds to come.
	}
}

// beginTick takes a tick's time and version, and returns its heartbeats that are new.
func (s *State) beginTick(t *Tick) []Heartbeat {
	heartbeats := slices.DeleteFunc(t.Heartbeats, s.isDuplicate)
	s.version = max(s.version, t.Version)
	s.now = max(t.Now, t.All)
	if s.Clock() == 0 && len(heartbeats) > 0 {
		first := slices.MinFunc(heartbeats, func(a, b Heartbeat) int { return cmp.Compare(a.At, b.At) })
		s.clock.Store(min(first.At, t.Now))
	}
	return heartbeats
}

// applyHolds takes the heartbeats' holds, and notes how far the intakes without news have come.
func (s *State) applyHolds(t *Tick, heartbeats []Heartbeat) {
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
}

// isReplaced reports whether another intake has taken this one's name since its last heartbeat, as a wiped node does.
func (s *State) isReplaced(in *Intake) bool {
	return in.Name != "" && slices.ContainsFunc(s.intakes, func(other Intake) bool {
		return !other.Away && other.Name == in.Name && other.Joined >= in.At
	})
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

func (s *State) advance(limit int64) {
	if next, back := s.nextClock(limit); back {
		s.rewind(next)
	} else {
		s.heard.Store(next)
		s.clock.Store(s.brakedClock(next))
	}
}

// nextClock returns how far the intakes have now been heard, and whether that sets the clock back.
func (s *State) nextClock(limit int64) (next int64, back bool) {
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
		return s.Heard(), false
	case max(newest, limit) < s.Heard()-MaxClockLead:
		return min(oldest, limit), true
	}
	return max(s.Heard(), min(oldest, limit)), false
}

// rewind sets back a clock that every intake and the leader say is far in the
// future, as it is after a lone node has run with a wrong date. Left there, it
// would let every window through before its data.
func (s *State) rewind(to int64) {
	s.clock.Store(to)
	s.heard.Store(to)
	s.losses = nil
	clear(s.troubles)
	clear(s.releases)
	clear(s.lateStreams)
	s.late = newLateWrites()
	if s.version < versionSources {
		s.recordOutage()
		return
	}
	s.evidence = newEvidence(s.lastSerial)
	s.listVacant()
	s.noteRough(noIntakeServed, nil, true)
}

func (s *State) expireTroubles() {
	clock := s.Clock()
	for id, troubles := range s.troubles {
		s.troubles[id] = slices.DeleteFunc(troubles, func(t *trouble) bool { return t.until <= clock })
		if len(s.troubles[id]) == 0 {
			delete(s.troubles, id)
		}
	}
}
