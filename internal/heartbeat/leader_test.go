package heartbeat

import (
	"iter"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A loneLeader leads a partition with one intake, two tenants and no series.
type loneLeader struct {
	t         *testing.T
	leader    leaderState
	state     *watermark.State
	heartbeat watermark.Heartbeat
}

func newLoneLeader(t *testing.T) *loneLeader {
	l := &loneLeader{t: t, state: watermark.New(), heartbeat: watermark.Heartbeat{Intake: 1, Epoch: 1, At: 1_800_000_000 * second}}
	l.tick()
	l.tick()
	return l
}

func (*loneLeader) CountSeries(uint32, int64) map[string]watermark.SeriesCount { return nil }
func (*loneLeader) LastWritten(string, model.SeriesID) (int64, bool)           { return 0, false }

func (l *loneLeader) tick() *watermark.Tick {
	l.heartbeat.At += second
	a := &arrival{heartbeat: l.heartbeat}
	a.complete.add(0)
	r := &round{
		verdict:  verdict{now: l.heartbeat.At},
		arrivals: map[rpc.NodeID]*arrival{1: a}, senders: []rpc.NodeID{1}, members: []rpc.NodeID{1},
		horizons: func() map[model.Partition]map[string]int64 {
			return map[model.Partition]map[string]int64{0: {"usual": 90 * second, "patient": 4000 * second}}
		},
	}
	tick, live := l.leader.plan(r, l.state)
	l.leader.liveness = live
	require.Nil(l.t, l.state.Apply(tick.Encode(), l))
	return tick
}

func TestALeaderNamesTheHorizonsOnlyWhenItsPartitionNeedsThem(t *testing.T) {
	l := newLoneLeader(t)
	assert.Empty(t, l.tick().LongHorizons, "in good health")

	// A log of cluster version 8 ends with the loss of an intake.
	l.state = watermark.New()
	for range 2 {
		l.heartbeat.At += second
		l.heartbeat.Epoch++
		old := watermark.Tick{Version: release.V8, Now: l.heartbeat.At, Heartbeats: []watermark.Heartbeat{l.heartbeat}}
		require.Nil(t, l.state.Apply(old.Encode(), l))
	}
	assert.Len(t, l.tick().LongHorizons, 2, "after a full stop")
	assert.Empty(t, l.tick().LongHorizons, "once the losses are taken over")
}

func (*loneLeader) CountRunning(all []watermark.Selection) []int { return make([]int, len(all)) }
func (*loneLeader) TenantsOf(uint32) []string                    { return nil }
func (*loneLeader) ForgetRoaming()                               {}

func (*loneLeader) Arrivals(int64, func(string) bool) iter.Seq[watermark.Arrival] {
	return func(func(watermark.Arrival) bool) {}
}
