package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnSDKWithoutAUserAgentIsKnownByItsResource(t *testing.T) {
	t.Parallel()
	const listed, paged = `"not_paged":"Gone"`, `"alertname":"Gone"`
	for attribute, outcome := range map[string]string{"telemetry.sdk.name": listed, "service.name": paged} {
		t.Run(attribute, func(t *testing.T) {
			t.Parallel()
			team := startWatchedTeam(t, 1, "beat", func(url string, at time.Time) {
				call("POST", url+"/v1/metrics", fmt.Sprintf(`{"resourceMetrics": [{
					"resource": {"attributes": [{"key": %q, "value": {"stringValue": "opentelemetry"}}]}, "scopeMetrics": [{"metrics": [
					{"name": "beat", "gauge": {"dataPoints": [{"timeUnixNano": "%d", "asInt": "1"}]}}]}]}]}`, attribute, at.UnixNano()),
					"Content-Type", "application/json", "User-Agent", "")
			})
			team.Nodes[0].Kill()
			time.Sleep(8 * time.Second)
			require.NoError(t, team.Nodes[0].Start())
			if posts := team.await(t, outcome); outcome == listed {
				require.NotContains(t, posts, paged)
			}
		})
	}
}
