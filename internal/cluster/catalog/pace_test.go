package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/tenant"
)

// raiseBehind has some changes overtake the raise that an Agent's first write asks for, and returns the settings after all.
func raiseBehind(t *testing.T, changes ...Change) (settings tenant.Settings) {
	bubble.Test(t, func(t *testing.T) {
		nodes, log := copiesOf(t, func() InitialCluster {
			initial := testInitialCluster()
			for i := range initial.Members {
				initial.Members[i].Supports = release.Supported()
			}
			return initial
		})
		require.NoError(t, nodes[0].Apply(t.Context(), configure("a", `{}`)))
		log.slow.Store(true)
		raised := make(chan error, 1)
		go func() {
			_, err := nodes[0].AllowFor(t.Context(), "a", tenant.DatadogPace())
			raised <- err
		}()
		time.Sleep(attemptTimeout / 2)
		log.slow.Store(false)
		for _, change := range changes {
			require.NoError(t, nodes[2].Apply(t.Context(), change))
		}
		require.NoError(t, <-raised)
		a, _ := nodes[0].Tenant("a")
		settings = a.Settings
	})
	return settings
}

func TestAnAgentsFirstWriteUndoesNoAcknowledgedSetting(t *testing.T) {
	for _, c := range []struct {
		of, settings      string
		lateness, horizon float64
	}{
		{"a", `{"max_series": 100}`, 45, 180},
		{"a", `{"lateness_seconds": 120}`, 120, 180},
		{"a", `{"lateness_seconds": 5, "retry_horizon_seconds": 90}`, 5, 90},
		{tenant.Template, `{"retry_horizon_seconds": 300}`, 45, 300},
	} {
		got := raiseBehind(t, configure(c.of, c.settings))
		require.Equal(t, []float64{c.lateness, c.horizon}, []float64{got.LatenessSeconds, got.RetryHorizonSeconds}, c.settings)
	}
}
