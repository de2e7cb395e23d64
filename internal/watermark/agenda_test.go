package watermark

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/rpc"
)

// playAnything takes a rig through ten minutes of every kind of event, and calls check after each second.
func playAnything(r *rig, seed uint64, check func(tenants []Terms)) {
	rng := rand.New(rand.NewPCG(seed, 43))
	var tenants []Terms
	var sites [][]*host
	for i := range 8 {
		terms := Terms{fmt.Sprint(i), 15 * second, []int64{0, 10 * second, 30 * second, 90 * second}[rng.IntN(4)]}
		tenants = append(tenants, terms)
		for site := range 1 + rng.IntN(2) {
			hosts := r.add(terms, fmt.Sprint("site", site), 1+2*rng.IntN(2))
			way, home := rng.IntN(4), AddressOf(r.beats[rng.IntN(len(r.beats))].Name)
			for _, h := range hosts {
				if h.roams = way == 0; way == 1 {
					h.home = home
				}
			}
			sites = append(sites, hosts)
		}
	}
	calm := 30 << rng.IntN(4)
	for range 600 {
		node, site := rng.IntN(len(r.beats)), sites[rng.IntN(len(sites))]
		id, first := r.beats[node].Intake, site[0]
		switch rng.IntN(calm) {
		case 0, 1, 2:
			r.restart(node)
		case 3, 4:
			r.lose(node)
		case 5, 6:
			r.way = []Way{WayOpen, WayOpen, WayOpen, WayUnprobed, WaySlow, WayRough, WayShut, WayClosed}[rng.IntN(8)]
		case 7, 8, 9:
			stop(site, !first.stopped)
		case 10:
			first.stopped = true
		case 11:
			r.next.Gone = []rpc.NodeID{id}
		case 12:
			r.next.Removed = []rpc.NodeID{id}
		case 13:
			r.next.MostStopped = true
		case 14:
			r.apply([][]byte{Release(first.Tenant, r.now), ReleaseSource(first.Tenant, first.Name), DeclareDead([]rpc.NodeID{id})}[rng.IntN(3)])
		case 15:
			first.Token = []string{"", "old"}[rng.IntN(2)]
		case 16, 17:
			r.beats[node].Holds = []Hold{{Terms: first.Terms, Kind: Kind(rng.IntN(4)), From: r.now - second, To: r.now, Seen: r.now, Until: r.now + minute}}
		case 18:
			r.patience = int64(20+rng.IntN(200)) * second
		case 19:
			r.now += int64(rng.IntN(20)-4) * second
		case 20:
			r.beats[node].Goodbye = true
		}
		r.pass(second)
		r.away[node] = r.away[node] || r.beats[node].Goodbye
		r.beats[node].Holds, r.beats[node].Goodbye = nil, false
		check(tenants)
	}
}

// The oracle is a twin that looks at every tenant in every tick.
func TestPassingOverTenantsChangesNoDecision(t *testing.T) {
	noPatience, noneDeleted := func(string) int64 { return 0 }, func(string) bool { return false }
	decisions := func(s *State, tenants []Terms) string {
		marks := make([]int64, len(tenants))
		for i, terms := range tenants {
			marks[i] = s.MarkFor(terms)
		}
		turnout := s.Turnout()
		return fmt.Sprint(marks, turnout.Tenants, turnout.Overdue, s.Hopeless(noPatience, noneDeleted))
	}
	for seed := range *histories {
		r := newRig(t)
		r.twin = New()
		playAnything(r, seed, func(tenants []Terms) {
			require.Equal(t, decisions(r.twin, tenants), decisions(r.state, tenants), "seed %d", seed)
			if r.now%(29*second) == 0 {
				r.restoreTwin()
			}
			for _, team := range r.twin.teams {
				r.twin.wake(team)
			}
		})
	}
}

func TestATickLooksOnlyAtTheTenantsThatWereHeard(t *testing.T) {
	const tenants, heard = 100, 100 / 5
	r := newRig(t)
	for i := range tenants {
		r.add(usual(fmt.Sprint(i)), "lb", 1)
	}
	mostAwake := func() int {
		var counts []int
		for range 30 {
			r.pass(second)
			counts = append(counts, len(r.state.awake))
		}
		return slices.Max(counts)
	}
	r.pass(2 * minute)
	require.Equal(t, heard, mostAwake())

	r.lose(0)
	r.lose(1)
	r.pass(30 * second)
	require.Equal(t, heard, mostAwake(), "without a zone")
	require.Positive(t, r.delay(usual("0")))

	r.pass(5 * minute)
	r.way = WayClosed
	r.pass(2 * Recent)
	r.pass(recountEvery - r.now%recountEvery + second)
	require.Empty(t, r.state.awake, "without a load balancer")
}
