package watermark

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
)

// zero is when each scenario begins.
const zero = 1_800_000_000 * second

// TestScenarios runs testdata/. Each block starts a partition with intakes 1, 2
// and 3, and a tenant with 15 s of lateness and a horizon of 90 s, and plays one
// line after another. Times are seconds from the start. A block that begins with
// "partition old" is at a cluster version before versionLastingWaits, and one that begins with
// "partition version3" is at that version. The line "finalize" takes either to the next version that has other rules.
//
//	wait S              one tick a second, with a heartbeat from each running intake
//	gap S               time passes without a tick
//	start I [NAME]      also restarts; lose I, goodbye I, return I, remove I
//	gone I              the leader finds that the process of I has ended
//	presume I           it goes by a refusal for that; running I is a witness's word that it may not have
//	unready I, ready I  I has yet to tell load balancers to come, and does; notice I sends them away
//	split I, whole I    I's heartbeats say that the cluster may have split, and no longer do
//	unreachable I       they say that the load balancer is down; again I is a new sign of that, and reachable I the end
//	unvisited I         they say that nothing has come since it started
//	write I FROM TO     series FROM to TO come through intake I
//	roam I FROM TO      the same, as one of many intakes that they take in turn
//	refuse I            a refusal goes into I's next heartbeat
//	late I FROM TO      so does a hold of 10 s on points between two times
//	lag I AT N          and one on points at a time, from the sender of series N
//	deny I AT           a refusal of a request that was decoded, with points from that time
//	abandon I LEN [P]   the sender of an unread request of that length goes away, after a prefix P of its body
//	resend I P TARGET   a request of one target that begins with that prefix is stored
//	exceed I AT [FROM]  a request with points at that time, from that address, has a series beyond the limit
//	store I AT LENGTH   a retry of that request, whose length was 100, is stored
//	outlook             print the tenant's outlook
//	horizon S, release
//	mark                print the watermark and its causes
//
// A second replica is restored from a snapshot before every entry, and must agree.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata/scenarios", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s := newScenario(t)
			if d.HasArg("old") {
				s = newScenarioAt(t, 0)
			}
			if d.HasArg("version3") {
				s = newScenarioAt(t, versionLastingWaits)
			}
			for line := range strings.Lines(d.Input) {
				s.play(strings.Fields(line))
			}
			return s.out.String()
		})
	})
}

type scenario struct {
	t                 testing.TB
	state             *State
	terms             Terms
	version           release.Version
	now               int64
	intakes           map[rpc.NodeID]*Heartbeat // running
	idle              map[rpc.NodeID]*Heartbeat
	lost, removed     []rpc.NodeID
	gone              []rpc.NodeID
	presumed, running []rpc.NodeID
	// hurried checks only that the watermark does not go back, for stories with hundreds of losses, except just before old ones are handed on.
	hurried bool
	series  map[int64]lastWrite
	log     [][]byte
	out     strings.Builder
}

type lastWrite struct {
	via   uint32
	at    int64
	roams bool
}

// From versionLongHorizons on, a leader named the tenants with long horizons.
const versionLongHorizons = 7

func newScenario(t testing.TB) *scenario { return newScenarioAt(t, versionPatientLosses) }

func newScenarioAt(t testing.TB, version release.Version) *scenario {
	s := &scenario{
		t: t, version: version, state: New(), terms: Terms{"acme", 15 * second, 90 * second}, now: zero - 2*second,
		intakes: map[rpc.NodeID]*Heartbeat{}, idle: map[rpc.NodeID]*Heartbeat{}, series: map[int64]lastWrite{},
	}
	s.playAll("start 1", "start 2", "start 3", "wait 2")
	return s
}

func (s *scenario) playAll(lines ...string) {
	for _, line := range lines {
		s.play(strings.Fields(line))
	}
}

func (s *scenario) play(words []string) {
	var n [3]int64
	for i, word := range words[1:] {
		n[i], _ = strconv.ParseInt(word, 10, 64)
	}
	switch id := rpc.NodeID(n[0]); words[0] {
	case "wait":
		for range n[0] {
			s.tick()
		}
	case "gap":
		s.now += n[0] * second
	case "start":
		s.intakes[id] = &Heartbeat{Intake: id, Epoch: s.now, Name: strings.Join(words[2:], "")}
	case "lose":
		s.lost, s.idle[id] = append(s.lost, id), s.intakes[id]
		delete(s.intakes, id)
	case "remove":
		s.removed = append(s.removed, id)
	case "gone":
		s.gone = append(s.gone, id)
	case "presume":
		s.gone, s.presumed = append(s.gone, id), append(s.presumed, id)
	case "running":
		s.running = append(s.running, id)
	case "return":
		s.intakes[id] = s.idle[id]
	case "unready", "ready":
		s.intakes[id].Unready = words[0] == "unready"
	case "notice":
		s.intakes[id].Leaving = true
	case "split", "whole":
		s.intakes[id].Split = words[0] == "split"
	case "unreachable", "again":
		s.intakes[id].Unreachable, s.intakes[id].SignAge = true, 0
	case "reachable":
		s.intakes[id].Ingress = Ingress{}
	case "unvisited":
		s.intakes[id].Unvisited = true
	case "finalize":
		s.version = max(s.version+1, versionLastingWaits)
	case "goodbye":
		s.intakes[id].Goodbye = true
	case "write", "roam":
		for i := n[1]; i <= n[2]; i++ {
			s.series[i] = lastWrite{s.state.Address(uint32(id)), s.state.Clock(), words[0] == "roam"}
		}
	case "refuse":
		s.hold(id, Hold{Kind: Refused, Unread: true, Until: s.now + s.terms.Horizon, Reason: "overload"})
	case "late":
		s.hold(id, Hold{Kind: Backlog, From: zero + n[1]*second, To: zero + n[2]*second, Until: s.now + 10*second})
	case "lag":
		at := zero + n[1]*second
		s.hold(id, Hold{Kind: Backlog, From: at, To: at, Until: s.now + 10*second, BacklogSeries: model.SeriesID{Lo: uint64(n[2])}, Longest: s.now + 45*second})
	case "deny":
		s.hold(id, Hold{Kind: Refused, From: zero + n[1]*second, Until: s.now + s.terms.Horizon, Reason: "unavailable"})
	case "abandon":
		s.hold(id, Hold{Kind: Failed, From: s.now - s.terms.Lateness, To: s.now, Unread: true, Upload: Upload{Key: 1, Length: n[1], Prefix: uint64(n[2])}, Until: s.now + s.terms.Horizon, Reason: "gone"})
	case "exceed":
		at, refused := zero+n[1]*second, Patterns{model.FromStrings("__name__", "burst")}
		s.hold(id, Hold{Kind: Failed, From: at, To: at + s.terms.Lateness, NewSeries: refused, Identity: Identity{Address: model.SenderTag(n[2])}, Upload: Upload{Key: uint64(at), Length: 100}, Until: s.now + s.terms.Horizon, Reason: "max_series"})
	case "store":
		s.intakes[id].Stored = []Retry{{Upload: Upload{Key: uint64(zero + n[1]*second), Length: n[2]}}}
	case "resend":
		s.intakes[id].Stored = []Retry{{Upload{Prefix: uint64(n[1])}, Identity{Targets: OneTarget, Target: uint16(n[2])}}}
	case "outlook":
		s.outlook()
	case "horizon":
		s.terms.Horizon = n[0] * second
	case "release":
		s.apply(Release(s.terms.Tenant, s.now))
	case "mark":
		s.mark()
	default:
		s.t.Fatalf("unknown verb %q", words[0])
	}
}

func (s *scenario) hold(id rpc.NodeID, h Hold) {
	h.Terms = s.terms
	h.Seen = s.now + 1
	h.Sender = "10.0.0.7"
	s.intakes[id].Holds = append(s.intakes[id].Holds, h)
}

func (s *scenario) tick() {
	s.now += second
	tick := Tick{Now: s.now, Lost: s.lost, Removed: s.removed, Gone: s.gone, PresumedGone: s.presumed, Running: s.running, Version: s.version}
	if s.version >= versionLongHorizons && s.terms.HasLongHorizon() {
		tick.LongHorizons = map[string]int64{s.terms.Tenant: s.terms.Horizon}
	}
	if s.version >= versionRememberedLosses {
		tick.LongestHorizon = LongestOf(tick.LongHorizons)
		tick.LongHorizons = map[string]int64{s.terms.Tenant: s.terms.Horizon}
	}
	for _, id := range slices.Sorted(maps.Keys(s.intakes)) {
		b := s.intakes[id]
		b.At = s.now
		tick.Heartbeats = append(tick.Heartbeats, *b)
		b.Holds, b.Stored = nil, nil
		if b.Unreachable {
			b.SignAge += second
		}
		if b.Goodbye {
			delete(s.intakes, id)
		}
	}
	s.lost, s.gone, s.presumed, s.running = nil, nil, nil, nil
	s.apply(tick.Encode())
}

func (s *scenario) apply(entry []byte) {
	before := s.state.MarkFor(s.terms)
	if s.hurried && len(s.state.losses) < manyLosses {
		require.Nil(s.t, s.state.Apply(entry, s))
		require.GreaterOrEqual(s.t, s.state.MarkFor(s.terms), before, "the watermark went back")
		return
	}
	twin, err := Restore(s.state.Snapshot())
	require.NoError(s.t, err)
	require.Nil(s.t, s.state.Apply(entry, s))
	require.Nil(s.t, twin.Apply(entry, s))
	require.Equal(s.t, s.state.Snapshot(), twin.Snapshot())
	require.Equal(s.t, s.state.ExplainFor(s.terms), twin.ExplainFor(s.terms))

	mark := s.state.MarkFor(s.terms)
	require.GreaterOrEqual(s.t, mark, before, "the watermark went back")
	outlook := s.state.Outlook(s.terms)
	require.Equal(s.t, mark, outlook.Tenant)
	require.True(s.t, outlook.Tenant <= outlook.Unseen && outlook.Unseen <= outlook.Limit, "%+v", outlook)
	if mark < s.now-s.terms.Lateness-noticeable {
		causes := s.state.ExplainFor(s.terms)
		require.NotEmpty(s.t, causes, "a delay without a cause")
		require.Equal(s.t, mark, causes[0].Ceiling)
	}
	s.log = append(s.log, entry)
}

func (s *scenario) LastWritten(_ string, id model.SeriesID) (int64, bool) {
	o, known := s.series[int64(id.Lo)]
	return o.at, known
}

func (s *scenario) CountSeries(via uint32, since int64) map[string]SeriesCount {
	var n SeriesCount
	for _, o := range s.series {
		if (o.via == via || via == anyAddress) && o.at >= since {
			if n.All == 0 || o.at < n.Oldest {
				n.Oldest = o.at
			}
			n.All++
			if !o.roams {
				n.Sticky++
			}
		}
	}
	return map[string]SeriesCount{s.terms.Tenant: n}
}

func relative(t int64) float64 { return (time.Duration(t-zero) * time.Millisecond).Seconds() }

func (s *scenario) outlook() {
	o := s.state.Outlook(s.terms)
	fmt.Fprintf(&s.out, "%4.0f tenant %.0f, unseen %.0f, limit %.0f", relative(s.now), relative(o.Tenant), relative(o.Unseen), relative(o.Limit))
	for _, t := range o.Troubles {
		fmt.Fprintf(&s.out, ", trouble %.0f to %.0f", relative(t.From), relative(t.To))
		if t.Identity.Targets == OneTarget {
			fmt.Fprintf(&s.out, " of target %d", t.Identity.Target)
		}
		if t.Identity.Address != 0 {
			fmt.Fprintf(&s.out, " from address %d", t.Identity.Address)
		}
		if t.Via != 0 {
			fmt.Fprintf(&s.out, " through intake %d", t.Via)
		}
		if t.Strangers {
			s.out.WriteString(" with strangers")
		}
		if t.Stuck {
			s.out.WriteString(" stuck")
		}
		if t.NoHoles {
			s.out.WriteString(" without holes")
		}
	}
	for _, r := range o.Refused {
		fmt.Fprintf(&s.out, ", %v refused after %.0f", r.Pattern, relative(r.Watermark))
	}
	s.out.WriteString("\n")
}

func (s *scenario) mark() {
	fmt.Fprintf(&s.out, "%4.0f watermark %.0f\n", relative(s.now), relative(s.state.MarkFor(s.terms)))
	for _, c := range s.state.ExplainFor(s.terms) {
		fmt.Fprintf(&s.out, "       %s: %s\n", c.Reason, strings.ReplaceAll(c.Detail, "000000000000000", ""))
	}
}

// The scenarios are of version 8 and before, which ask neither of these.
func (*scenario) CountRunning(all []Selection) []int { return make([]int, len(all)) }
func (*scenario) TenantsOf(uint32) []string          { return nil }
func (*scenario) ForgetRoaming()                     {}

func (*scenario) Arrivals(int64, func(string) bool) iter.Seq[Arrival] {
	return func(func(Arrival) bool) {}
}
