package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestAMendedLinkIsUsedBeforeItsRelayStalls(t *testing.T) {
	for cutFor := 4 * time.Second; cutFor < 20*time.Second; cutFor += 1300 * time.Millisecond {
		bubble.Test(t, func(t *testing.T) {
			m := newMesh(t, 3)
			m.cut(1, 2)
			require.NoError(t, m.callFor(cutFor))
			m.cuts.Clear()
			require.NoError(t, m.callFor(1500*time.Millisecond))
			m.cut(1, 3)
			m.cut(3, 2)
			require.NoError(t, m.callFor(100*time.Millisecond), "after a cut of %v", cutFor)
		})
	}
}

func TestALinkThatFlapsIsNotReturnedToEachTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMesh(t, 3)
		returns := 0
		for range 20 {
			m.cut(1, 2)
			require.NoError(t, m.callFor(3500*time.Millisecond))
			m.cuts.Clear()
			_ = m.callFor(1500 * time.Millisecond)
			returns += 1 - len(m.nodes[1].Relays())
		}
		require.LessOrEqual(t, returns, 10, "in 100 s")
	})
}
