//go:build slow

package heartbeat_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/heartbeat/heartbeatpb"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
	"github.com/harborlight/tidemark/internal/watermark/watermarkpb"
)

// A plight is what befalls one request of a tenant. It returns the request if that stays in flight until the next second.
type plight func(n *node, t *tenant.Tenant) *heartbeat.Request

func (n *node) beginWrite(t *tenant.Tenant, age time.Duration) heartbeat.Request {
	at := time.Now().Add(-age).UnixMilli()
	r := n.sender.Begin(t, "10.0.0.7")
	r.Covers(batchOf("a", at), at, at)
	return r
}

func storedAged(age time.Duration) plight {
	return func(n *node, t *tenant.Tenant) *heartbeat.Request {
		n.beginWrite(t, age).Accepted()
		return nil
	}
}

func refusedFor(reason string) plight {
	return func(n *node, t *tenant.Tenant) *heartbeat.Request {
		n.sender.Begin(t, "10.0.0.7").Refused(reason, "")
		return nil
	}
}

func slowlyStored(n *node, t *tenant.Tenant) *heartbeat.Request { return new(n.beginWrite(t, 0)) }

func brokenOff(n *node, t *tenant.Tenant) *heartbeat.Request {
	n.beginWrite(t, sec).Failed("unavailable", "")
	return nil
}

// writeEvery is how often each tenant writes in these tests, in seconds.
const writeEvery = 10

// endure plays one second.
func (c *cluster) endure(second int, tenants []*tenant.Tenant, plightOf func(tenant int) (plight, *node)) {
	var waiting []*heartbeat.Request
	for i := second % writeEvery; i < len(tenants); i += writeEvery {
		if p, n := plightOf(i); p != nil {
			if r := p(n, tenants[i]); r != nil {
				waiting = append(waiting, r)
			}
		}
	}
	c.run(sec)
	for _, r := range waiting {
		r.Accepted()
	}
}

// A toll is the most that one second has cost. A step is a hold that is sent, or applied to a partition.
type toll struct{ sentBytes, sentSteps, loggedBytes, loggedSteps int }

func holdsIn(t *testing.T, m *watermarkpb.Heartbeat) int {
	hb, err := watermark.HeartbeatFromProto(m)
	require.NoError(t, err)
	return len(hb.Holds)
}

// tollOf has all tenants in one plight at an overloaded intake. It also returns how many troubles the partitions keep in
// the end, each of which a tick visits.
func tollOf(t *testing.T, count int, p plight) (most toll, troubles int) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 64, withRoles(1))
		c.nodes[0].overloaded.Store(true)
		tenants := manyTenants(c, count)
		c.run(5 * sec)
		var now toll
		c.onCall = func(_ *node, body []byte) {
			if m := new(heartbeatpb.Message); proto.Unmarshal(body, m) == nil && m.Heartbeat != nil {
				now.sentBytes, now.sentSteps = now.sentBytes+len(body), now.sentSteps+holdsIn(t, m.Heartbeat)
			}
		}
		c.onEntry = func(entry []byte) {
			var m watermarkpb.Entry
			require.NoError(t, proto.Unmarshal(entry, &m))
			now.loggedBytes += len(entry)
			for _, hb := range m.GetTick().GetHeartbeats() {
				now.loggedSteps += holdsIn(t, hb)
			}
		}
		for second := range 30 {
			now = toll{}
			c.endure(second, tenants, func(int) (plight, *node) { return p, c.nodes[0] })
			most = toll{max(most.sentBytes, now.sentBytes), max(most.sentSteps, now.sentSteps), max(most.loggedBytes, now.loggedBytes), max(most.loggedSteps, now.loggedSteps)}
		}
		for _, part := range c.partitions {
			var m watermarkpb.Snapshot
			require.NoError(t, proto.Unmarshal(part.state.Snapshot(), &m))
			troubles += len(m.Troubles)
		}
		for _, team := range tenants {
			require.Less(t, rollCall.mark(c, team), time.Now().Add(-17*sec).UnixMilli(), "%s is not held", team.ID)
		}
	})
	return most, troubles
}

func TestHeartbeatsAndTicksAreBoundedHoweverManyTenantsAreInTrouble(t *testing.T) {
	t.Parallel()
	bound := toll{sentBytes: 200_000, sentSteps: 3300, loggedBytes: 200_000, loggedSteps: 3300}
	oneFact := toll{sentBytes: 1000, sentSteps: 3, loggedBytes: 64 * 120, loggedSteps: 64}
	for name, test := range map[string]struct {
		plight
		oneCause bool
	}{
		"refused":           {refusedFor("overload"), true},
		"a slow intake":     {slowlyStored, true},
		"over their limits": {refusedFor("max_points_per_second"), false},
		"broken uploads":    {brokenOff, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, count := range []int{300, 30_000} {
				most, troubles := tollOf(t, count, test.plight)
				t.Logf("%d tenants: %+v, %d troubles", count, most, troubles)
				limit := bound
				if test.oneCause && count > 1000 {
					limit = oneFact
					require.Zero(t, troubles)
				}
				require.LessOrEqual(t, most.sentBytes, limit.sentBytes)
				require.LessOrEqual(t, most.sentSteps, limit.sentSteps)
				require.LessOrEqual(t, most.loggedBytes, limit.loggedBytes)
				require.LessOrEqual(t, most.loggedSteps, limit.loggedSteps)
			}
		})
	}
}

// A minority is refused for good, as when its partitions are down. Or nearly all are, for their own limits.
func TestACrowdWithoutACommonCauseOnlyDelaysTheOthers(t *testing.T) {
	t.Parallel()
	for reason, refused := range map[string]int{"unavailable": 2400, "max_points_per_second": 5900} {
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, 3, 16, withRoles(1))
			c.nodes[0].overloaded.Store(true)
			tenants := manyTenants(c, 6000)
			c.run(5 * sec)
			for second := range 100 {
				c.endure(second, tenants, func(i int) (plight, *node) {
					if i*7%len(tenants) < refused {
						return refusedFor(reason), c.nodes[0]
					}
					return storedAged(0), c.nodes[0]
				})
				require.WithinDuration(t, time.Now(), time.UnixMilli(rollCall.mark(c, c.tenant("bystander", nil))), 50*sec, reason)
			}
		})
	}
}

// An ideal is the watermark of a tenant whose every hold takes effect at once.
type ideal struct {
	watermark.Terms
	holds []struct{ mark, until int64 }
}

func (i *ideal) mark() int64 {
	now := time.Now().UnixMilli()
	mark := now - i.Lateness
	for _, h := range i.holds {
		if h.until > now {
			mark = min(mark, h.mark)
		}
	}
	return mark
}

// await holds for a time before the points of some age, or where the watermark stands if it has passed those.
func (i *ideal) await(age, lasts int64) {
	now := time.Now().UnixMilli()
	i.holds = append(i.holds, struct{ mark, until int64 }{max(now-age-1, i.mark()), now + lasts})
}

// The oracle is each tenant's ideal. No watermark may be ahead of that or go back, and all must catch up in the end.
func TestHoldsForCrowdsAreAsStrictAsTheirTenantsOwn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4 * *seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { tellCrowdStory(t, rand.New(rand.NewPCG(seed, 68))) })
		})
	}
}

// While a crowd holds the clock, a series with no gap may go on, and every gap from there on is awaited.
func requireLimitGoesOn(t *testing.T, s *watermark.State, terms watermark.Terms) {
	o := s.Outlook(terms)
	require.Equal(t, s.Heard()-terms.Lateness, o.Limit)
	if braked := s.Clock() - terms.Lateness; braked < o.Limit {
		require.LessOrEqual(t, o.Unseen, braked)
		require.False(t, o.IsOnTimeSince(o.Limit))
		require.True(t, slices.ContainsFunc(o.Troubles, func(t watermark.Trouble) bool {
			return t == watermark.Trouble{Span: t.Span} && t.From <= braked+1 && t.To >= o.Limit
		}))
	}
}

func tellCrowdStory(t *testing.T, random *rand.Rand) {
	const phases, phase, calm, slow = 5, 25, 300, 4
	c := newCluster(t, 3, 4, withRoles(2))
	tenants, ideals := make([]*tenant.Tenant, 2600), map[*tenant.Tenant]*ideal{}
	for i := range tenants {
		tenants[i] = c.tenant(fmt.Sprint("team-", i), func(s *tenant.Settings) {
			if s.Partitions = 1; i%13 == 0 {
				s.LatenessSeconds, s.RetryHorizonSeconds = []float64{5, 60}[i%2], []float64{0, 20, 120}[i%3]
			}
		})
		ideals[tenants[i]] = &ideal{Terms: watermark.TermsOf(tenants[i])}
	}
	noted := func(p plight, await func(*ideal)) plight {
		return func(n *node, team *tenant.Tenant) *heartbeat.Request {
			await(ideals[team])
			return p(n, team)
		}
	}
	awaitAny := func(i *ideal) { i.await(time.Hour.Milliseconds(), i.Horizon) }
	plights := []plight{
		noted(refusedFor("overload"), awaitAny), noted(refusedFor("max_series"), awaitAny),
		noted(brokenOff, func(i *ideal) { i.await(1000, i.Horizon) }),
		noted(storedAged(12*sec), func(i *ideal) {
			if i.Lateness > 12_000 {
				i.await(12_000, 10_000)
			}
		}),
		slow: slowlyStored,
	}
	for _, n := range c.nodes {
		n.overloaded.Store(true)
	}
	c.run(time.Minute)
	common, share, at, marks := 0, 0.0, c.nodes[0], make([]int64, len(tenants))
	for second := -writeEvery; second < phases*phase+calm; second++ {
		if second == phases*phase {
			share, c.partitions[0].stalled = 0, false
		} else if second >= 0 && second < phases*phase && second%phase == 0 {
			common, share, at = random.IntN(len(plights)), []float64{0.4, 1, 1}[random.IntN(3)], c.nodes[random.IntN(2)]
			c.partitions[0].stalled = random.IntN(4) == 0
		}
		if share > 0 && random.IntN(40) == 0 { // A burst, which does not fit into one heartbeat.
			burst, n := plights[1+random.IntN(3)], c.nodes[random.IntN(2)]
			for _, team := range tenants[:random.IntN(len(tenants))] {
				burst(n, team)
			}
		}
		c.endure(second+writeEvery, tenants, func(int) (plight, *node) {
			if random.Float64() < share {
				return plights[common], at
			}
			return storedAged(0), c.nodes[random.IntN(2)]
		})
		for i, team := range tenants[:300] {
			want := ideals[team]
			if slowFor := int64(second%phase) * 1000; common == slow && share == 1 && slowFor > 11_000 && want.Horizon > 0 {
				want.await(min(slowFor, 19_000)+want.Lateness/3, 1)
			}
			mark := c.partitions[team.Layout.First()].state.Mark(team)
			require.LessOrEqual(t, mark, want.mark(), "%s at %d s", team.ID, second)
			require.GreaterOrEqual(t, mark, marks[i], "%s at %d s", team.ID, second)
			marks[i] = mark
			if i < 30 {
				requireLimitGoesOn(t, c.partitions[team.Layout.First()].state, want.Terms)
			}
		}
	}
	for i, team := range tenants[:300] {
		require.InDelta(t, ideals[team].mark(), marks[i], 2000, team.ID)
	}
}
