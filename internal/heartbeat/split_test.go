package heartbeat

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/rpc"
)

func TestANodeThatRefusesConnectionsButServesIsBeyondASplit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := NewSender(SenderConfig{Partitions: 1, Clock: clock.System()})
		s.noteOutcome(2, rpc.ErrConnectionRefused)
		time.Sleep(time.Second)
		s.SeenServing(2)
		require.Empty(t, s.beyondReach(), "it may have answered just before it died")

		time.Sleep(5 * time.Second)
		s.noteOutcome(2, rpc.ErrConnectionRefused)
		s.SeenServing(2)
		require.Equal(t, map[rpc.NodeID]bool{2: true}, s.beyondReach())

		time.Sleep(2 * time.Minute)
		require.Empty(t, s.beyondReach(), "it serves no longer")
	})
}
