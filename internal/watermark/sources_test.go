package watermark

import (
	"cmp"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

var histories = flag.Uint64("histories", 20, "how many random histories to play by the rules of version 9")

// A host has one series, and writes it every 5 s through the load balancer.
type host struct {
	Source
	stopped bool
	// roams says that no header shows a load balancer, and that it comes to a different intake each time.
	roams bool
	// named says that its source is an X-Tidemark-Source.
	named bool
	// home is the address of the only intake that it knows, or zero.
	home uint32
	// written and via are what the shard remembers.
	written int64
	via     uint32
}

func (h *host) backlog(now int64) int64 { return max(now-cmp.Or(h.written, now)-5*second, 0) }

// A rig is a partition of cluster version 9, with its leader, its shard and six intakes in three zones.
type rig struct {
	t     testing.TB
	state *State
	// twin, if there is one, applies the same log.
	twin     *State
	now      int64
	beats    []Heartbeat
	away     map[int]bool
	way      Way
	hosts    []*host
	patience int64
	deleted  string // a token
	next     Tick
	arrivals []Arrival
	// written has the series that backlogs name.
	written map[model.SeriesID]int64
	// applyWith, if it is set, takes the place of apply.
	applyWith func(entry []byte)
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t, state: New(), now: 1_800_000_000_000, away: map[int]bool{}, way: WayOpen, patience: 120 * minute}
	for i := range 6 {
		r.beats = append(
			r.beats,
			Heartbeat{Intake: rpc.NodeID(i + 1), Epoch: 1, Name: fmt.Sprint("node", i), Zone: fmt.Sprint(i / 2)},
		)
	}
	return r
}

func usual(tenant string) Terms { return Terms{tenant, 15 * second, 90 * second} }

func (r *rig) add(t Terms, source string, count int) (added []*host) {
	for range count {
		added = append(added, &host{Source: Source{Terms: t, Name: source}})
	}
	r.hosts = append(r.hosts, added...)
	return added
}

func stop(hosts []*host, stopped bool) {
	for _, h := range hosts {
		h.stopped = stopped
	}
}

func (r *rig) lose(i int) {
	r.away[i], r.next.Lost = true, append(r.next.Lost, r.beats[i].Intake)
}

func (r *rig) restart(i int) {
	r.away[i] = false
	r.beats[i].Epoch++
}

func (r *rig) apply(entry []byte) {
	if r.applyWith != nil {
		r.applyWith(entry)
		return
	}
	require.Nil(r.t, r.state.Apply(entry, r))
	if r.twin != nil {
		r.twin.Apply(entry, r)
	}
}

func (r *rig) pass(d int64) {
	for range d / second {
		r.now += second
		tick := r.next
		r.next, tick.Now, tick.Version, tick.Way = Tick{}, r.now, versionSources, r.way
		for i, hb := range r.beats {
			if hb.At = r.now; !r.away[i] {
				tick.Heartbeats = append(tick.Heartbeats, hb)
			}
		}
		var reports []*Report
		for i, h := range r.hosts {
			if h.stopped || r.way == WayClosed || (r.now/second+int64(i))%5 != 0 {
				continue
			}
			reports = append(reports, &Report{h.Source, Heard{At: r.now, Age: h.backlog(r.now), Target: uint32(i + 2), Home: h.home}})
			if h.named {
				reports[len(reports)-1].Target = Named(uint32(i + 2))
			}
			if h.roams {
				reports[len(reports)-1].Home = AddressOf(r.beats[1+r.now/second%4].Name)
			}
			if h.Token == "" {
				h.written, h.via = r.now, model.SourceID(h.Name)
			}
		}
		r.state.AddReports(&tick, reports)
		tick.GivenUp = r.state.Hopeless(
			func(string) int64 { return r.patience },
			func(token string) bool { return token == r.deleted },
		)
		r.apply(tick.Encode())
	}
}

func (r *rig) delay(t Terms) int64 { return r.now - t.Lateness - r.state.MarkFor(t) }

func (r *rig) outlook(t Terms) Outlook { return r.state.Outlook(t).WithPatience(r.patience) }

func (*rig) CountSeries(uint32, int64) map[string]SeriesCount { return nil }
func (*rig) TenantsOf(uint32) []string                        { return nil }
func (*rig) ForgetRoaming()                                   {}

func (r *rig) LastWritten(_ string, id model.SeriesID) (int64, bool) {
	at, known := r.written[id]
	return at, known
}

func (r *rig) CountRunning(selections []Selection) []int {
	counts := make([]int, len(selections))
	for i, s := range selections {
		for _, h := range r.hosts {
			if h.Tenant == s.Tenant && (s.Via == 0 || model.SelectsSource(s.Via, h.via)) && s.From <= h.written && h.written <= s.To {
				counts[i]++
			}
		}
	}
	return counts
}

func names(waits []Wait) (all []string) {
	for _, w := range waits {
		all = append(all, w.String())
	}
	return all
}

func TestASilentSourceIsAwaitedUntilItIsGivenUp(t *testing.T) {
	for name, giveUp := range map[string]func(*rig){
		"by patience":  func(r *rig) { r.patience = 10 * minute },
		"by a release": func(r *rig) { r.apply(ReleaseSource("a", "eu")) },
		"with all":     func(r *rig) { r.apply(Release("a", r.now)) },
	} {
		t.Run(name, func(t *testing.T) {
			r, a, b := newRig(t), usual("a"), usual("b")
			eu := r.add(a, "eu", 5)
			r.add(a, "us", 5)
			r.add(b, "eu", 5)
			r.pass(2 * minute)
			cut := r.now
			stop(eu, true)
			r.pass(11 * minute)
			r.apply(ReleaseSource("a", "us"))
			o := r.outlook(a)
			require.Less(t, o.Tenant, cut)
			require.Equal(t, o.Limit-a.Horizon, o.Unseen, "another source is heard")
			require.Equal(t, []string{"source eu is silent"}, names(o.Waits))
			require.InDelta(t, cut+r.patience, o.Waits[0].Until, 10*second)
			require.True(t, r.state.Expected()("a", eu[0].via, eu[0].written))
			require.Zero(t, r.delay(b))

			giveUp(r)
			r.pass(second)
			require.Zero(t, r.delay(a))
			r.pass(5 * minute)
			require.Zero(t, r.delay(a))
			require.Equal(t, []string{"source eu is silent"}, names(r.outlook(a).GivenUp))

			stop(eu, false)
			r.pass(minute)
			stop(eu, true)
			r.pass(minute)
			require.Positive(t, r.delay(a), "its next silence is awaited again")
		})
	}
}

// The link came back for a moment, in which a new pod got some of its points through.
func TestASampleOfASilentSourcesPointsShowsNoInterval(t *testing.T) {
	r, a := newRig(t), usual("a")
	eu := r.add(a, "eu", 5)
	r.add(a, "us", 5)
	r.pass(2 * minute)
	stop(eu, true)
	r.pass(minute)
	born := r.now
	r.pass(40 * second)
	stop(eu, false)
	r.pass(5 * second)
	stop(eu, true)
	r.pass(5 * minute)
	o := r.outlook(a)
	sample := []int64{born, born + 10*second, born + 25*second, born + 35*second}
	for _, times := range [][]int64{sample, sample[:3]} {
		mark, _ := o.Series(Evidence{Times: times, IsStale: func(int) bool { return false }, At: eu[0].written, Via: eu[0].via})
		require.Less(t, mark, born+5*second)
	}
}

// The host was down as its source fell silent, and may have come back since.
func TestEverySeriesOfASilentSourceIsAwaited(t *testing.T) {
	r, a := newRig(t), usual("a")
	eu, us := r.add(a, "eu", 5), r.add(a, "us", 5)
	r.pass(2 * minute)
	eu[0].stopped, us[0].stopped = true, true
	r.pass(minute)
	stop(eu, true)
	r.pass(5 * minute)
	o := r.outlook(a)
	for h, want := range map[*host]int64{eu[0]: o.Tenant, us[0]: o.Unseen} {
		times := []int64{h.written - 15*second, h.written - 10*second, h.written - 5*second, h.written}
		mark, _ := o.Series(Evidence{Times: times, IsStale: func(int) bool { return false }, At: h.written, Via: h.via})
		require.Equal(t, want, mark, h.Name)
	}
}

func TestAWaitThatASecondSilenceProlongsIsExplainedByThat(t *testing.T) {
	r, a := newRig(t), usual("a")
	hosts := r.add(a, "eu", 5)
	r.pass(2 * minute)
	first := r.now
	for range 2 {
		stop(hosts, false)
		r.pass(5 * second)
		stop(hosts, true)
		r.pass(10 * minute)
	}
	strictest := r.state.ExplainFor(a)[0]
	require.Less(t, strictest.Ceiling, first)
	require.Equal(t, ReasonSourceSilent, strictest.Reason)
}

// This is what is left of P650.
func TestASiteIsAwaitedOnlyOnceItHasWrittenForTwentySeconds(t *testing.T) {
	for written, awaited := range map[int64]bool{15 * second: false, 30 * second: true} {
		r, a := newRig(t), usual("a")
		r.add(a, "us", 20)
		r.pass(5 * minute)
		site := r.add(a, "eu", 5)
		r.pass(written)
		stop(site, true)
		r.pass(3 * minute)
		require.Equal(t, awaited, slices.ContainsFunc(r.state.ExplainFor(a), Cause.IsSilence), "after %d ms", written)
	}
}

// The hosts were dead in the first silence, so no late point shows that it was no habit.
func TestOneSilenceDoesNotTeachAYoungSourceItsGap(t *testing.T) {
	c := &source{team: &team{Terms: usual("a")}}
	for at := int64(second); at < 80*second; at += second {
		if at < 35*second || at > 65*second {
			c.hear(Heard{At: at})
		}
	}
	require.EqualValues(t, leastGap, c.gap)
}

// The host was still retrying an earlier request as its zone was lost.
func TestAHoleIsAwaitedOnlyInASeriesThatWasLostWithTheZone(t *testing.T) {
	lost := Trouble{Span: Span{From: 20 * second, To: 70 * second}, NoHoles: true, FreshHoles: true, Strangers: true}
	o := Outlook{Tenant: lost.From - 1, Unseen: 9 * minute, Limit: 10 * minute, Horizon: minute}
	o.Troubles = []Trouble{lost}
	for until, awaited := range map[int64]bool{minute: true, o.Limit: false} {
		e := Evidence{IsStale: func(int) bool { return false }}
		for at := int64(0); at <= until; at += 5 * second {
			if at != 30*second {
				e.Times = append(e.Times, at)
			}
		}
		mark, _ := o.Series(e)
		require.Equal(t, awaited, mark < 30*second)
	}
}

func TestASourceWithANewNameIsNotAwaitedUnderTheOld(t *testing.T) {
	r, a := newRig(t), usual("a")
	hosts := r.add(a, "old", 10)
	r.pass(3 * minute)
	hosts[0].stopped = true
	for _, h := range hosts[1:] {
		h.Name = "new"
	}
	r.pass(20 * second)
	require.Zero(t, r.delay(a))
}

func TestASingleHostIsAwaitedOnlyIfSomethingHasFailed(t *testing.T) {
	for name, c := range map[string]struct {
		fail    func(*rig)
		awaited bool
	}{
		"nothing":           {func(*rig) {}, false},
		"the load balancer": {func(r *rig) { r.way = WayClosed }, true},
		"most tenants' way": {func(r *rig) { r.next.MostStopped = true }, true},
	} {
		t.Run(name, func(t *testing.T) {
			r, a := newRig(t), usual("a")
			hosts := r.add(a, "lb", 1)
			r.pass(2 * minute)
			stop(hosts, true)
			for range 10 {
				c.fail(r)
				r.pass(second)
			}
			r.pass(10 * minute)
			require.Equal(t, c.awaited, r.delay(a) > 9*minute)
		})
	}
}

func TestTheSenderOfAnExpiredTokenIsAwaited(t *testing.T) {
	for name, end := range map[string]func(*rig, *host){
		"until it has a new one":     func(_ *rig, h *host) { h.Token = "" },
		"until it stops trying":      func(_ *rig, h *host) { h.stopped = true },
		"until the token is deleted": func(r *rig, h *host) { r.deleted = h.Token },
		"for one patience":           func(r *rig, _ *host) { r.patience = 10 * minute },
	} {
		for _, hosts := range []int{1, 20} {
			t.Run(fmt.Sprint(name, " among ", hosts), func(t *testing.T) {
				r, a := newRig(t), usual("a")
				h := r.add(a, "lb", hosts)[0]
				r.pass(3 * minute)
				h.Token = "7f agents"
				r.pass(10 * minute)
				require.Less(t, r.state.MarkFor(a), h.written)
				require.Equal(t, "7f agents", r.outlook(a).Waits[0].Token)
				end(r, h)
				r.pass(200 * second)
				require.Zero(t, r.delay(a))
			})
		}
	}
}

func TestATenantWithTooManySourcesIsStillMissedAsAWhole(t *testing.T) {
	r, a := newRig(t), usual("a")
	for i := range 3 * MaxSources {
		r.add(a, fmt.Sprint(i), 1)
	}
	r.pass(2 * minute)
	require.Len(t, r.state.sources, MaxSources+1)
	require.Zero(t, r.delay(a))
	stop(r.hosts, true)
	r.pass(5 * minute)
	require.Equal(t, []string{"all of the tenant's senders are silent"}, names(r.outlook(a).Waits))
	r.state.DeleteTenant("a")
	require.Zero(t, r.delay(a))
	require.Empty(t, r.state.sources)
}

// The sender is unknown, and meets a restart at each try. In the second story one node restarts twice, and is then
// cut off.
func TestASenderThatMeetsAFailureAtEveryTryGetsThreeHorizons(t *testing.T) {
	for _, nodes := range [][]int{{0, 1, 2, 3}, {0, 1, 1, 1}} {
		r, a := newRig(t), usual("a")
		r.pass(minute)
		first := r.now
		for i, node := range nodes {
			if r.restart(node); i == len(nodes)-1 {
				r.lose(node)
			}
			r.pass(65 * second)
		}
		require.Less(t, r.state.MarkFor(a), first)
		r.pass(30 * second)
		require.Zero(t, r.delay(a))
	}
}

func TestNothingCostsMoreAfterAHundredRestarts(t *testing.T) {
	r := newRig(t)
	for i := range tenantsOfAPartition {
		r.add(usual(fmt.Sprint("team-", i)), "lb", 1)
	}
	type cost struct{ spans, doubts, snapshotKiB int }
	measure := func() cost {
		c := cost{spans: len(r.state.rough), snapshotKiB: len(r.state.Snapshot()) >> 10}
		for team := range maps.Values(r.state.teams) {
			c.doubts += len(team.doubts)
		}
		return c
	}
	r.pass(3 * minute)
	before := measure()
	var during []cost
	for i := range 100 {
		r.restart(i % len(r.beats))
		r.pass(20 * second)
		during = append(during, measure())
	}
	r.pass(5 * minute)
	t.Log("before, after 40, after 100, and five minutes later:", before, during[39], during[99], measure())
	require.Equal(t, during[39], during[99], "a tick and an outlook read only the spans and the doubts")
	require.Equal(t, before, measure())
	require.Zero(t, testing.AllocsPerRun(10, func() { r.state.Outlook(usual("team-1")) }))
}

// An outage is the oracle's record of a source that was cut off, and has points from then on in its queue.
type outage struct {
	hosts      []*host
	from, till int64
}

// In random histories no watermark goes back, passes the points of a source that is cut off, or stays behind after
// the last failure. A replica that is restored from snapshots keeps the same state.
func TestRandomHistoriesOfSources(t *testing.T) {
	for seed := range *histories {
		rng, r := rand.New(rand.NewPCG(seed, 9)), newRig(t)
		var tenants []Terms
		var outages []*outage
		for _, horizon := range []int64{0, second, 10 * second, 90 * second, 5 * minute} {
			terms := Terms{fmt.Sprint(horizon), 15 * second, horizon}
			tenants = append(tenants, terms)
			outages = append(outages, &outage{hosts: r.add(terms, "eu", 5)}, &outage{hosts: r.add(terms, "us", 5)})
		}
		r.pass(2 * minute)
		marks, calm := map[Terms]int64{}, 10<<rng.IntN(4)
		for end := r.now + 10*minute; r.now < end+7*minute; r.pass(second) {
			switch node := rng.IntN(len(r.beats)); {
			case r.now >= end:
				if r.way = WayOpen; r.away[node] {
					r.restart(node)
				}
			case rng.IntN(calm) == 0:
				r.restart(node)
			case rng.IntN(3*calm) == 0:
				r.lose(node)
			case rng.IntN(calm) == 0:
				r.way = []Way{WayOpen, WayOpen, WayOpen, WayRough, WayShut, WayClosed, WayMended}[rng.IntN(7)]
			}
			for _, o := range outages {
				terms := o.hosts[0].Terms
				if r.now < end && o.from == 0 && rng.IntN(400) == 0 {
					o.from, o.till = r.now, min(r.now+rng.Int64N(8*minute), end)
				}
				stop(o.hosts, r.now < o.till)
				if mark := r.state.MarkFor(terms); r.now < o.till && terms.Horizon > second && mark > o.from {
					t.Fatalf("seed %d: the watermark of %v has passed a cut by %d ms", seed, terms, mark-o.from)
				}
			}
			for _, terms := range tenants {
				mark := r.state.MarkFor(terms)
				if mark < marks[terms] || mark != r.state.Outlook(terms).Tenant {
					t.Fatalf("seed %d: the watermark of %v goes from %d to %d", seed, terms, marks[terms], mark)
				}
				marks[terms] = mark
			}
			if r.now%(97*second) == 0 {
				r.restoreTwin()
			}
		}
		for _, terms := range tenants {
			require.Zero(t, r.delay(terms), "seed %d: %v is held by %v", seed, terms, r.state.ExplainFor(terms))
		}
	}
}

func (r *rig) restoreTwin() {
	snapshot := r.state.Snapshot()
	if r.twin != nil {
		require.True(r.t, slices.Equal(snapshot, r.twin.Snapshot()), "a restored replica has drifted")
	}
	var err error
	r.twin, err = Restore(snapshot)
	require.NoError(r.t, err)
}

func TestFailedProbesAreAwaitedForAHorizonFromTheLast(t *testing.T) {
	for name, ways := range map[string][]Way{
		"that the partition has heard of": {WayShut, WayMended, WayMended, WayMended},
		"of which it hears only later":    {WayMended, WayMended, WayMended, WayMended},
	} {
		r, a := newRig(t), usual("a")
		r.pass(minute)
		for _, r.way = range ways {
			r.pass(second)
		}
		r.way = WayOpen
		r.pass(a.Horizon - 4*second)
		require.Positive(t, r.delay(a), name)
		r.pass(second)
		require.Zero(t, r.delay(a), name)
	}
}

func TestANameThatLeadsToSeveralNodesIsTakenForTheLoadBalancersIfThereIsOne(t *testing.T) {
	for way, awaited := range map[Way]bool{WayOpen: false, WayUnprobed: true} {
		r, a := newRig(t), usual("a")
		hosts := r.add(a, "tidemark.svc", 10)
		for _, h := range hosts {
			h.roams = true
		}
		r.way = way
		r.pass(2 * minute)
		hosts[0].stopped = true
		r.lose(0)
		r.restoreTwin()
		r.pass(2 * minute)
		require.Equal(t, awaited, r.delay(a) > 0)
		r.restoreTwin()
		r.next.Gone = []rpc.NodeID{r.beats[0].Intake}
		r.pass(100 * second)
		r.restoreTwin()
		require.Zero(t, r.delay(a))
	}
}

// The load balancer fails requests for five seconds, and the node is back after six.
func TestOneQuickRestartHoldsAWindowForNoLongerThanItsTarget(t *testing.T) {
	if knownbug.Open(t, "F522", "held for") {
		return
	}
	r, a := newRig(t), usual("a")
	r.pass(minute)
	firstHeld := r.state.MarkFor(a) + 1
	r.lose(0)
	r.way = WayShut
	r.pass(5 * second)
	r.way = WayMended
	r.pass(second)
	r.restart(0)
	for r.way = WayOpen; r.state.MarkFor(a) < firstHeld; {
		r.pass(second)
	}
	const heartbeatAndDelivery = 2 * second
	require.LessOrEqual(t, r.now+heartbeatAndDelivery-firstHeld, int64(110*second), "held for too long")
}

func (r *rig) Arrivals(int64, func(string) bool) iter.Seq[Arrival] { return slices.Values(r.arrivals) }
