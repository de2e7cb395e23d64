package watermark

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
)

// Whatever happens, the watermark never goes back, a delay has its cause, and
// replicas agree; the scenario checks those. And once all is well, it catches up.
func TestRandomHistories(t *testing.T) {
	for seed := range uint64(30) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newScenario(t)
		for range 80 {
			id, age := 1+random.IntN(3), (s.now-zero)/second-random.Int64N(100)
			line := fmt.Sprint("start ", id)
			if b := s.intakes[rpc.NodeID(id)]; b != nil {
				line = []string{
					line, fmt.Sprint("lose ", id), fmt.Sprint("goodbye ", id), fmt.Sprint("refuse ", id), "release",
					fmt.Sprint("late ", id, " ", age, " ", age+random.Int64N(20)), fmt.Sprint("gap ", random.IntN(100)),
					fmt.Sprint("write ", id, " 1 ", random.IntN(30)), fmt.Sprint("write ", id, " 1 30"), "wait 20",
					fmt.Sprint("deny ", id, " ", age), fmt.Sprint("exceed ", id, " ", age),
					fmt.Sprint("abandon ", id, " ", random.IntN(3)), fmt.Sprint("lag ", id, " ", age, " 1"),
				}[random.IntN(14)]
			}
			s.playAll(line, fmt.Sprint("wait ", 1+random.IntN(2)))
		}
		s.playAll("start 1", "start 2", "start 3", "wait 91")
		require.Equal(t, s.now-s.terms.Lateness, s.state.MarkFor(s.terms), "seed %d", seed)
	}
}

func TestEverythingButATenantsLastReleaseIsForgottenInTheEnd(t *testing.T) {
	// At an earlier version the release is forgotten too, since replicas that run an older program must agree.
	for version, kept := range map[release.Version]int{versionLastingReleases - 1: 0, versionLastingReleases: 1} {
		s := newScenarioAt(t, version)
		fresh := len(s.state.Snapshot())
		s.playAll("start 4", "wait 1", "write 4 1 10", "refuse 4", "wait 1", "lose 4", "wait 1", "release", "write 1 1 10", "wait 5", "remove 4", "gap 3700", "wait 1")
		require.Len(t, s.state.releases, kept, "version %d", version)
		clear(s.state.releases)
		require.Len(t, s.state.Snapshot(), fresh, "version %d", version)
	}
}

func TestTroublesAreBounded(t *testing.T) {
	s := newScenario(t)
	for i := range int64(100) {
		s.hold(1, Hold{Kind: Backlog, From: zero + i, To: zero + i, Until: zero + 20*second + i*100})
	}
	s.playAll("wait 29")
	require.LessOrEqual(t, len(s.state.troubles["acme"]), maxTroubles)
	require.Less(t, s.state.MarkFor(s.terms), int64(zero+91), "the last holds must survive being merged")
}

func TestAllSpeaksOnlyForTheIntakesThatTheLeaderSaw(t *testing.T) {
	s := newScenario(t)
	_, version := s.state.Intakes(nil)
	s.playAll("start 4", "wait 1")
	stale := Tick{Now: s.now + second, All: s.now + second, IntakesVersion: version}
	s.apply(stale.Encode())
	require.Equal(t, s.now, s.state.Clock())

	_, stale.IntakesVersion = s.state.Intakes(nil)
	s.apply(stale.Encode())
	require.Equal(t, s.now+second, s.state.Clock())
}

func TestClockGoesNoFurtherThanTheLeaderAllows(t *testing.T) {
	s := New()
	for now := int64(zero); now < zero+5*second; now += second {
		tick := Tick{Now: now, Heartbeats: []Heartbeat{{Intake: 1, Epoch: 1, At: now + 10*minute}}}
		s.Apply(tick.Encode(), nil)
		require.Equal(t, now, s.Clock())
	}
}

func eventful(t testing.TB) *scenario {
	s := newScenario(t)
	s.playAll("write 1 1 10", "refuse 2", "late 3 -9 -5", "lag 1 -12 1", "exceed 2 -3", "abandon 3 7", "wait 1", "goodbye 1", "lose 2", "wait 1", "start 3 http://node", "wait 1", "release", "refuse 3", "wait 1")
	return s
}

func FuzzApply(f *testing.F) {
	s := eventful(f)
	for _, entry := range s.log {
		f.Add(entry)
	}
	snapshot := s.state.Snapshot()
	f.Fuzz(func(t *testing.T, entry []byte) {
		state, err := Restore(snapshot)
		require.NoError(t, err)
		if state.Apply(entry, s) != nil {
			require.Equal(t, snapshot, state.Snapshot(), "a malformed entry must change nothing")
		}
		state.ExplainFor(s.terms)
		_, err = Restore(state.Snapshot())
		require.NoError(t, err)
	})
}

func FuzzRestore(f *testing.F) {
	s := eventful(f)
	f.Add(s.state.Snapshot())
	f.Fuzz(func(_ *testing.T, snapshot []byte) {
		if state, err := Restore(snapshot); err == nil {
			for _, entry := range s.log {
				state.ExplainFor(s.terms)
				state.Apply(entry, s)
			}
		}
	})
}

func BenchmarkMark(b *testing.B) {
	s := eventful(b)
	for b.Loop() {
		s.state.MarkFor(s.terms)
	}
}

// An overload gives every tenant as many troubles as it may have, in each of its partitions, and more each second.
func BenchmarkHoldsOfManyBacklogs(b *testing.B) {
	s := New()
	s.clock.Store(zero)
	tenants := make([]Terms, 3000)
	for i := range tenants {
		tenants[i] = Terms{Tenant: fmt.Sprint("tenant-", i), Lateness: 15 * second, Horizon: 90 * second}
	}
	turn := int64(0)
	add := func() {
		const holdsInARow = 12
		at := zero + turn
		s.addHold(Hold{Terms: tenants[int(turn)/holdsInARow%len(tenants)], Kind: Backlog, From: at, To: at, Seen: at, Until: at + minute}, 1)
		turn++
	}
	for range 2 * maxTroubles * len(tenants) {
		add()
	}
	for b.Loop() {
		add()
	}
}

func TestALaterTenantOfANameHasNoneOfTheEarlierOnesTroubles(t *testing.T) {
	r, a, _ := twoSites(t, 5)
	r.state.version = versionDeletedTroubles
	r.failUnread(a, Upload{Key: 7, Length: 100})
	r.pass(30 * second)
	require.Positive(t, r.delay(a))
	r.state.DeleteTenant(a.Tenant)
	require.Zero(t, r.delay(a))
}
