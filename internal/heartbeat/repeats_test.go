package heartbeat

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

func TestABacklogHoldsOnlyWhileItAdvances(t *testing.T) {
	const began = 1_000_000 * second
	terms := watermark.Terms{Tenant: "acme", Lateness: 15 * second, Horizon: 90 * second}
	for name, c := range map[string]struct{ gain, answerTakes, lastHold int64 }{
		"one point is sent again and again":       {0, 0, terms.Horizon},
		"a backlog gains a millisecond each time": {1, 0, 10 * minute},
		"the answers may be too slow to be heard": {0, 2 * slowAnswer, 10 * minute},
	} {
		tr := newTracker(1)
		var lastHold int64
		for i := range int64(61) {
			now, point := began+i*10*second, began-minute+i*c.gain
			tr.accept(&activeRequest{
				terms: terms, partitions: []model.Partition{0}, began: now - c.answerTakes, arrived: now - c.answerTakes,
				covered: true, oldest: point, newest: point, last: []watermark.Stream{{ID: 1, Age: now - point}},
			}, now)
			if len(tr.late) > 0 {
				lastHold = now - began
			}
			clear(tr.late)
		}
		require.Equal(t, c.lastHold, lastHold, name)
	}
}
