package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each case is a cycle of timers, as the milliseconds that one took, and those of processor time that were used meanwhile.
func TestOnlyLatenessThatItsOwnWorkDoesNotExplainIsWithheld(t *testing.T) {
	for name, c := range map[string]struct {
		processors int
		timers     [][2]time.Duration
		want       float64
	}{
		"idle":                           {8, [][2]time.Duration{{1, 0}, {2, 0}}, 0},
		"overloaded by its own work":     {8, [][2]time.Duration{{20, 160}}, 0},
		"the same, counted in steps":     {8, [][2]time.Duration{{10, 60}, {10, 100}}, 0},
		"idle, with bursts":              {1, [][2]time.Duration{{1, 0}, {1, 0}, {18, 18}}, 0},
		"overloaded, at half speed":      {8, [][2]time.Duration{{20, 80}}, 0.5},
		"idle, and stopped half of time": {1, [][2]time.Duration{{1, 0}, {1, 0}, {1, 0}, {1, 0}, {6, 0}}, 0.5},
	} {
		next := 0
		withheld := sampleWithheld(c.processors, func() (took, used time.Duration) {
			timer := c.timers[next%len(c.timers)]
			next++
			return timer[0] * time.Millisecond, timer[1] * time.Millisecond
		})
		require.InDelta(t, c.want, withheld, 0.01, name)
	}
}

func TestAPauseDoesNotChangeTheSpeed(t *testing.T) {
	p := NewProcess()
	for range samplesKept / 2 {
		p.withheld.add(0.9)
		require.Equal(t, 1.0, p.Speed())
	}
	p.withheld.add(0.5)
	require.Equal(t, 0.5, p.Speed())
}

// Sixteen nodes are 70% busy, of which taking requests is half. One of them loses a third of its processors.
func TestRequestsMoveFromAFullNodeAndThenStayPut(t *testing.T) {
	nodes := make([]*Process, 16)
	for i := range nodes {
		nodes[i] = NewProcess()
	}
	var before float64
	for second := range 120 {
		weights, sum := make([]float64, len(nodes)), 0.0
		for i, p := range nodes {
			weights[i] = p.Headroom()
			sum += weights[i]
		}
		for i, p := range nodes {
			busy := 0.35 + 0.35*weights[i]/sum*float64(len(nodes))
			if i == 0 {
				if busy *= 1.5; second >= 40 {
					require.Less(t, busy, 0.88)
					require.InDelta(t, before, busy, 0.002)
				}
				before = busy
			}
			p.notePressure(min(busy*busy, 1))
		}
	}
	require.Greater(t, nodes[1].Headroom(), 0.95)
}
