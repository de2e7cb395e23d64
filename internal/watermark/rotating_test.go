package watermark

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// A directFleet has tenants whose hosts write straight to the rig's nodes. It keeps their series as a shard does.
type directFleet struct {
	*rig
	tenants []Terms
	senders map[string][]*directSender
}

type directSender struct {
	seriestable.Record
	phase   int64
	node    func() int
	stopped bool
}

const directInterval = 15

func newDirectFleet(t *testing.T) *directFleet {
	f := &directFleet{rig: newRig(t), senders: map[string][]*directSender{}}
	f.way, f.applyWith = WayUnprobed, func(entry []byte) { f.state.Apply(entry, f) }
	return f
}

func (f *directFleet) addSender(tenant string, phase int64, node func() int) *directSender {
	if f.senders[tenant] == nil {
		f.tenants = append(f.tenants, usual(tenant))
	}
	s := &directSender{phase: phase, node: node}
	f.senders[tenant] = append(f.senders[tenant], s)
	return s
}

func (f *directFleet) pass(d int64) {
	for range d / second {
		now := f.now + second
		var reports []*Report
		for _, terms := range f.tenants {
			for i, s := range f.senders[terms.Tenant] {
				if s.stopped || (now/second+s.phase)%directInterval != 0 {
					continue
				}
				name := f.beats[s.node()].Name
				s.Note(model.SourceID(name), uint32(now/second))
				heard := Heard{At: now, Target: uint32(i + 2), Home: AddressOf(name)}
				reports = append(reports, &Report{Source{Terms: terms, Name: name}, heard})
			}
		}
		f.next.Now = now // No report is dated later.
		f.state.AddReports(&f.next, reports)
		f.rig.pass(second)
	}
}

func (f *directFleet) CountRunning(selections []Selection) []int {
	counts := make([]int, len(selections))
	for i, s := range selections {
		var tally seriestable.Tally
		for _, rec := range f.senders[s.Tenant] {
			at := int64(rec.At) * second
			matches := s.Via == 0 || s.Via == rec.Via || (s.Via == model.AnySource && rec.MayRoam())
			tally.Add(&rec.Record, rec.Running() && matches && s.From <= at && at <= s.To)
		}
		if counts[i] = tally.Through; s.Via != 0 && s.Via != model.AnySource {
			counts[i] = tally.Sticky()
		}
	}
	return counts
}

// longestHold passes some time, and returns the most by which any tenant's watermark was behind.
func (f *directFleet) longestHold(d int64) (longest int64) {
	for range d / second {
		f.pass(second)
		for _, terms := range f.tenants {
			longest = max(longest, f.delay(terms))
		}
	}
	return longest
}

// addRotating adds 100 new tenants of 20 hosts. The argument gives each host its choice of a node.
func (f *directFleet) addRotating(choice func(*rand.Rand) func() int) {
	rng := rand.New(rand.NewPCG(1, 2))
	for i := range 2000 {
		f.addSender(fmt.Sprint(i/20), rng.Int64N(directInterval), choice(rng))
	}
}

func inTurn(rng *rand.Rand) func() int {
	turn := rng.IntN(6)
	return func() int { turn++; return turn % 6 }
}

func atRandom(rng *rand.Rand) func() int { return func() int { return rng.IntN(6) } }

func onlyTo(node int) func() int { return func() int { return node } }

func TestSendersThatRotateAreHeldOnlyUntilTheirSeriesHaveShownIt(t *testing.T) {
	for name, c := range map[string]struct {
		choice func(*rand.Rand) func() int
		writes int64
	}{"in turn": {inTurn, 3}, "at random": {atRandom, 5}} {
		f := newDirectFleet(t)
		f.addRotating(c.choice)
		f.pass(c.writes * directInterval * second)
		require.Zero(t, f.longestHold(5*minute), name)
	}
}

func TestNewSendersThatRotateAreNeverHeld(t *testing.T) {
	if knownbug.Open(t, "F692", "held in health") {
		return
	}
	f := newDirectFleet(t)
	f.addRotating(atRandom)
	f.pass(20 * second)
	require.Zero(t, f.longestHold(2*minute), "held in health")
}

// The site keeps to a node that the tenant's other hosts, if it has any, do not use.
func TestACutSiteThatKeptToANodeIsAwaitedWhereverItComesBack(t *testing.T) {
	for _, others := range []int{0, 4, 40} {
		for _, node := range []int{5, 0} {
			f, rng := newDirectFleet(t), rand.New(rand.NewPCG(1, 2))
			for range others {
				f.addSender("a", rng.Int64N(directInterval), func() int { return rng.IntN(5) })
			}
			var site []*directSender
			for i := range int64(5) {
				site = append(site, f.addSender("a", 3*i, onlyTo(5)))
			}
			f.pass(3 * minute)
			cut := f.now
			for _, s := range site {
				s.stopped = true
			}
			f.pass(2 * minute)
			for _, s := range site {
				s.stopped, s.node = false, onlyTo(node)
			}
			f.pass(85 * second)
			require.Less(t, f.state.MarkFor(usual("a")), cut, "%d others, back at node %d", others, node)
			f.pass(45 * second)
			require.Zero(t, f.delay(usual("a")))
		}
	}
}

func TestACutTenantWhoseSendersRotateIsAwaited(t *testing.T) {
	f := newDirectFleet(t)
	f.addRotating(atRandom)
	f.pass(45 * second)
	cut := f.now
	for _, s := range f.senders["7"] {
		s.stopped = true
	}
	f.pass(3 * minute)
	for _, s := range f.senders["7"] {
		s.stopped = false
	}
	f.pass(85 * second)
	require.Less(t, f.state.MarkFor(usual("7")), cut)
}
