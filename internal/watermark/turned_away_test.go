package watermark

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFastSenderIsAwaitedForOnePatience(t *testing.T) {
	r, a := newRig(t), usual("a")
	h := r.add(a, "lb", 20)[0]
	r.pass(3 * minute)
	h.Token = ClockOf("relay")
	r.deleted = h.Token // The catalog has no such token.
	r.pass(10 * minute)
	require.Less(t, r.state.MarkFor(a), h.written)
	require.Equal(t, ReasonClockAhead, r.outlook(a).Waits[0].Reason)
	r.patience = 10 * minute
	r.pass(200 * second)
	require.Zero(t, r.delay(a))
}

func TestSendersThatAreTurnedAwayCrowdOutNoSource(t *testing.T) {
	s := newRig(t).state
	team := s.teamOf(Terms{Tenant: "a"})
	for i := range 3 * MaxSources {
		s.sourceOf(team, "lb", ClockOf(fmt.Sprint(i)))
	}
	require.Less(t, len(team.sources), 2*MaxSources)
	require.NotNil(t, s.sourceOf(team, "new", ""))
}
