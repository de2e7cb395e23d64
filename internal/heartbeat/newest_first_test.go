package heartbeat

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// flush returns the holds for an Agent's request, which has a fresh point beside its oldest.
func flush(lateness, oldest, now int64) []*pendingHold {
	tr := newTracker(1)
	tr.accept(&activeRequest{
		terms: watermark.Terms{Tenant: "a", Lateness: lateness, Horizon: 3 * minute}, partitions: []model.Partition{0},
		newestFirst: true, began: now, arrived: now, covered: true, coveredAt: now, oldest: oldest, newest: now - second,
	}, now)
	return tr.late.inOrder()
}

func TestAnAgentsNextFlushIsAwaitedUnderAnyLateness(t *testing.T) {
	const every = 15 * second
	openBucket := func(at int64) int64 { return at / agentBucket * agentBucket }
	for lateness := int64(5 * second); lateness <= 45*second; lateness += second {
		for now := int64(60 * minute); now < 61*minute; now += 500 {
			holds, next := flush(lateness, openBucket(now-every), now), openBucket(now)
			isHeld := slices.ContainsFunc(holds, func(h *pendingHold) bool { return h.From <= next && h.Until > now+every })
			require.True(t, isHeld || now+every-lateness < next, "lateness %d, at %d", lateness, now)
		}
	}
}

func TestAnAgentThatIsWellWithinTheLatenessHoldsNothing(t *testing.T) {
	const now = 60 * minute
	require.Empty(t, flush(15*second, now-5*second, now))
	require.Empty(t, flush(45*second, now-25*second, now))
}
