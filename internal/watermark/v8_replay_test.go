package watermark

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

var replayedLogs = flag.Int("replayed-logs", 20, "how many random logs of version 8 to apply: 20 or 1000")

// A randomShard has a few series for each tenant.
type randomShard map[string]*[4]randomSeries

type randomSeries struct {
	at     int64
	via    uint32
	sticky bool
}

func (randomShard) CountRunning(all []Selection) []int               { return make([]int, len(all)) }
func (randomShard) TenantsOf(uint32) []string                        { return nil }
func (randomShard) ForgetRoaming()                                   {}
func (randomShard) LastWritten(string, model.SeriesID) (int64, bool) { return 0, false }

func (r randomShard) CountSeries(address uint32, since int64) map[string]SeriesCount {
	counts := map[string]SeriesCount{}
	for tenant, all := range r {
		for _, series := range all {
			if series.at == 0 || series.at < since || (address != anyAddress && address != series.via) {
				continue
			}
			n := counts[tenant]
			if n.All++; n.All == 1 || series.at < n.Oldest {
				n.Oldest = series.at
			}
			if series.sticky {
				n.Sticky++
			}
			counts[tenant] = n
		}
	}
	return counts
}

// applyRandomV8Log applies half an hour in which intakes, the load balancer, the partition and senders all fail.
func applyRandomV8Log(seed uint64, each func(*State)) {
	rng := rand.New(rand.NewPCG(seed, 8))
	oneIn := func(n int) bool { return rng.IntN(n) == 0 }
	tenants := []Terms{{Tenant: "a", Horizon: 90 * second}, {Tenant: "b", Horizon: 90 * second},
		{Tenant: "c", Horizon: 20 * second}, {Tenant: "d", Horizon: 5 * minute}}
	shard, horizons := randomShard{}, map[string]int64{}
	for _, t := range tenants {
		shard[t.Tenant], horizons[t.Tenant] = &[4]randomSeries{{sticky: oneIn(2)}}, t.Horizon
	}
	var (
		s           = New()
		now         = int64(1_800_000_000_000)
		calm        = 20 << rng.IntN(5)
		epochs      [4]int64
		away        [4]bool
		stopped     [4][4]bool
		unreachable bool
	)
	for n := range 900 {
		if now += 2 * second; oneIn(4 * calm) {
			now += rng.Int64N(2 * minute)
		}
		unreachable = unreachable != oneIn(100)
		tick := Tick{Now: now, Version: 8, LongHorizons: horizons, LongestHorizon: 5 * minute}
		for i := range epochs {
			hb := Heartbeat{Intake: rpc.NodeID(i + 1), At: now, Ingress: Ingress{Unreachable: unreachable}}
			switch {
			case away[i] && !oneIn(20):
				if oneIn(20) {
					tick.Gone = append(tick.Gone, hb.Intake)
				}
				continue
			case away[i], oneIn(calm):
				away[i], epochs[i], hb.Unready = false, now, oneIn(2)
			case oneIn(2 * calm):
				away[i], tick.Lost = true, append(tick.Lost, hb.Intake)
				continue
			case oneIn(2 * calm):
				away[i], hb.Goodbye = true, true
			case oneIn(4 * calm):
				t := tenants[rng.IntN(len(tenants))]
				hb.Holds = []Hold{{Terms: t, Kind: Refused, From: now, Seen: now, Until: now + t.Horizon}}
			}
			hb.Epoch = epochs[i]
			tick.Heartbeats = append(tick.Heartbeats, hb)
		}
		for i, t := range tenants {
			for j := range shard[t.Tenant] {
				series, via := &shard[t.Tenant][j], rng.IntN(len(away))
				if series.sticky {
					via = i
				}
				if stopped[i][j] = stopped[i][j] != oneIn(150); !stopped[i][j] && !unreachable && !away[via] {
					series.at, series.via = now/second*second, uint32(via+1)
				}
			}
			if oneIn(2000) {
				s.Apply(Release(t.Tenant, now), shard)
			}
		}
		s.Apply(tick.Encode(), shard)
		if n%300 == 299 {
			each(s)
		}
	}
}

// Replicas of both releases apply one log during an upgrade. The sums were taken with the code of 8159ec6b.
func TestLogsOfVersion8GiveTheStateThatTheLastReleaseHas(t *testing.T) {
	sum := sha256.New()
	for seed := range *replayedLogs {
		applyRandomV8Log(uint64(seed), func(s *State) { sum.Write(s.Snapshot()) })
	}
	recorded := map[int]string{20: "182c47d31222307b", 1000: "d473fc99d3ab6821"}
	require.Equal(t, recorded[*replayedLogs], fmt.Sprintf("%x", sum.Sum(nil)[:8]))
}

func (randomShard) Arrivals(int64, func(string) bool) iter.Seq[Arrival] {
	return func(func(Arrival) bool) {}
}
