package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// confirmForAnswer also returns how long that took.
func confirmForAnswer(t *testing.T, c *Catalog) (bool, time.Duration) {
	began := time.Now()
	return c.ConfirmForAnswer(t.Context()), time.Since(began)
}

func TestAnAnswerWaitsOutAnElection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes, log := copies(t)
		log.down.Store(true)
		time.AfterFunc(5*time.Second, func() { log.down.Store(false) })
		require.True(t, nodes[2].ConfirmForAnswer(t.Context()))
	})
}

func TestAnAnswerIsMarkedPromptlyWithoutAMajority(t *testing.T) {
	for silentFor, limit := range map[time.Duration]time.Duration{0: 4 * time.Second, 10 * time.Second: time.Second} {
		bubble.Test(t, func(t *testing.T) {
			nodes, _ := copies(t)
			go func() { _ = nodes[2].Run(t.Context()) }()
			require.True(t, nodes[2].ConfirmForAnswer(t.Context()))
			nodes[1].cfg.Network.Close()
			time.Sleep(silentFor)
			confirmed, took := confirmForAnswer(t, nodes[2])
			require.False(t, confirmed)
			require.LessOrEqual(t, took, limit, "after a silence of %v", silentFor)
			time.Sleep(2 * changeTimeout) // The Sync outlasts its caller.
		})
	}
}

// The network gives a peer up sooner than that.
func TestAnAnswerIsNotMarkedBeforeASilenceHasLastedFourSeconds(t *testing.T) {
	for _, silentFor := range []time.Duration{0, time.Second, 2 * time.Second, 2800 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			nodes, _ := copies(t)
			go func() { _ = nodes[2].Run(t.Context()) }()
			require.True(t, nodes[2].ConfirmForAnswer(t.Context()))
			nodes[1].cfg.Network.Close()
			time.Sleep(silentFor)
			_, took := confirmForAnswer(t, nodes[2])
			require.GreaterOrEqual(t, silentFor+took, 4*time.Second, "after a silence of %v", silentFor)
			require.LessOrEqual(t, took, 4*time.Second, "after a silence of %v", silentFor)
			time.Sleep(2 * changeTimeout) // The Sync outlasts its caller.
		})
	}
}

func TestAMajorityThatNeverElectsDelaysOnlyTheFirstAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes, log := copies(t)
		log.down.Store(true)
		for _, limit := range []time.Duration{6 * time.Second, time.Second} {
			confirmed, took := confirmForAnswer(t, nodes[2])
			require.False(t, confirmed)
			require.LessOrEqual(t, took, limit)
			time.Sleep(changeTimeout)
		}
		log.down.Store(false)
		require.True(t, nodes[2].ConfirmForAnswer(t.Context()))
	})
}
