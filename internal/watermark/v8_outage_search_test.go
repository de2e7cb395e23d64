package watermark

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/rpc"
)

// No write gets through, and each of six intakes starts a new epoch every 30 s, as intakes do that go unheard.
// If ticks cost more with each loss, heartbeats come ever later, and the cluster never recovers.
func TestCostOfFlappingIntakes(t *testing.T) {
	for name, outageSeconds := range map[string]int{"while the load balancer is down": 600, "after it is back": 30} {
		t.Run(name, func(t *testing.T) {
			now := int64(1_800_000_000_000)
			shard, horizons := randomShard{}, map[string]int64{}
			for i := range 15 { // The count is in proportion to the tenants.
				tenant := fmt.Sprint("team-", i)
				shard[tenant], horizons[tenant] = &[4]randomSeries{{at: now - int64(i%15)*second, via: 1}}, 90*second
			}
			s := New()
			var visitedByMinute [10]int
			for n := range 600 {
				now += second
				tick := Tick{Now: now, Version: 8}
				if n%5 == 0 || n == 6 {
					tick.LongHorizons = horizons // As a leader does for a tick that may record a loss.
				}
				for i := range 6 {
					tick.Heartbeats = append(tick.Heartbeats, Heartbeat{
						Intake: rpc.NodeID(i + 1), Epoch: int64(1 + (n+5*i)/30), At: now,
						Ingress: Ingress{Unreachable: n > 5 && n < outageSeconds},
					})
				}
				before := s.lossesVisited
				require.Nil(t, s.Apply(tick.Encode(), shard))
				visitedByMinute[n/60] += s.lossesVisited - before
			}
			t.Log("losses visited in each minute:", visitedByMinute)
			require.Greater(t, len(s.losses), 200)
			require.LessOrEqual(t, visitedByMinute[9], visitedByMinute[4], "a run reaches back three minutes")
		})
	}
}
