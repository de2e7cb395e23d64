package catalog

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
)

// propose applies a change as it would come from a node that has the same copy.
func (s *state) propose(c Change) error { return s.applyAttempt(attempt{Change: c, Room: s.room()}) }

func roomyState(t *testing.T, version release.Version, memory int64) *state {
	initial := testInitialCluster()
	for i := range initial.Members {
		initial.Members[i].Memory = memory
		initial.Members[i].Supports = release.Range{Oldest: 1, Newest: version}
	}
	s, err := newState(InitialSnapshot(initial))
	require.NoError(t, err)
	return s
}

func textGroup(tenant, name string, text []byte) Change {
	return Change{PutGroup: &RuleGroup{Tenant: tenant, Namespace: "n", Name: name, YAML: TextOf(text)}}
}

func TestTenantsWithinTheirLimitsCannotMakeTheCatalogTooLargeForACall(t *testing.T) {
	s := roomyState(t, release.V11, 64<<30)
	text := make([]byte, 1<<20)
	for i := range 30 {
		id := fmt.Sprint("t", i)
		require.NoError(t, s.propose(configure(id, `{}`)))
		for group := range 30 {
			_ = s.propose(textGroup(id, fmt.Sprint(group), text)) // The later ones are refused.
		}
	}
	size := 0
	for _, groups := range s.RuleGroups {
		size += len(groups) * len(text) * 4 / 3
	}
	require.Less(t, size, rpc.MaxAnswer)
	require.Len(t, s.RuleGroups["t0"], 30)
}

func TestTheRoomGoesByTheSmallestMembersMemory(t *testing.T) {
	require.Equal(t, 512<<20, roomyState(t, release.V11, 64<<30).room())
	require.Equal(t, 256<<20, roomyState(t, release.V11, 4<<30).room())
}

func TestTheRoomBoundsAllThatTenantsCanAddAndLeavesEachAnAllowance(t *testing.T) {
	const room, tenants = 1 << 20, 24
	s := roomyState(t, release.V9, room*memoryParts)
	empty, err := json.Marshal(s.Snapshot)
	require.NoError(t, err)
	for i := range tenants {
		id := fmt.Sprint("t", i)
		require.NoError(t, s.propose(configure(id, `{}`)))
		require.NoError(t, s.propose(textGroup(id, "small", make([]byte, 1000))), "there is a reserve for small tenants")
		for n := range 100 {
			escaped := fmt.Sprint(n, strings.Repeat("<", 250))
			_ = s.propose([]Change{
				textGroup(id, escaped, make([]byte, 100<<10>>(n/8))),
				{RejectSeries: &RejectSeries{Tenant: id, Metric: escaped}},
				{PutPager: &Pager{Tenant: id, Config: bytes.Repeat([]byte{1}, 1000*n)}},
			}[i%3])
		}
	}
	data, err := json.Marshal(s.Snapshot)
	require.NoError(t, err)
	require.Less(t, len(data)-len(empty), room+room/reserveParts)
	require.ErrorContains(t, s.propose(textGroup("t0", "more", make([]byte, 1000))), "over its share")
	require.NoError(t, s.propose(textGroup("t0", "small", make([]byte, 999))), "a group may always shrink")

	for _, c := range []Change{{DeleteTenant: "t0"}, {DeletePager: "t2"}, {DeleteGroups: &DeleteGroups{Tenant: "t3"}}, configure("t1", `{"rejected_metrics": []}`)} {
		before := s.roomUsed
		require.NoError(t, s.propose(c))
		require.Less(t, s.roomUsed, before)
		restarted, err := newState(s.Snapshot)
		require.NoError(t, err)
		require.Equal(t, restarted.roomUsed, s.roomUsed, "replicas must agree")
	}
}

func TestManySmallTenantsTogetherStayWithinTheRoomAndItsReserve(t *testing.T) {
	const room = 1 << 20
	s := roomyState(t, release.V9, room*memoryParts)
	for i := range 500 {
		id := fmt.Sprint("t", i)
		require.NoError(t, s.propose(configure(id, `{}`)), "a new tenant is never refused")
		_ = s.propose(textGroup(id, "g", make([]byte, 2400))) // The later ones are refused.
	}
	data, err := json.Marshal(s.RuleGroups)
	require.NoError(t, err)
	require.Less(t, len(data), room+room/reserveParts)
}

func TestOneTenantKeepsNoOthersRulesFromGrowingToAnEqualShare(t *testing.T) {
	if knownbug.Open(t, "A55", "over its share") {
		return
	}
	const room, group = 16 << 20, 64 << 10
	s := roomyState(t, release.V11, room*memoryParts)
	fill := func(id string, until int) {
		require.NoError(t, s.propose(configure(id, `{}`)))
		for n := 0; s.roomHeld[id] < until && s.propose(textGroup(id, fmt.Sprint(n), make([]byte, group))) == nil; n++ {
		}
	}
	fill("steady", room*36/100)
	fill("greedy", room)
	require.NoError(t, s.propose(textGroup("steady", "one more", make([]byte, group))))
}
