package cluster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

// The scrapes of the cluster a fail first, and then those of b. Nobody scrapes the third any longer.
// A fourth has left a job that it shared with other programs, of which one is down.
func TestAClusterThatRefusesItsScrapesPagesBesideOneThatAnswers(t *testing.T) {
	t.Parallel()
	var file struct {
		Groups []struct {
			Rules []struct{ Alert, Expr string }
		}
	}
	require.NoError(t, yaml.Unmarshal([]byte(readFile(t, "deploy/alerts.yaml")), &file))
	rule := file.Groups[0].Rules[0]
	require.Equal(t, "TidemarkUnreachable", rule.Alert)
	promqltest.RunTest(t, fmt.Sprintf(`
load 1m
  up{job="a"} 1 0 0
  up{job="b"} 1 1 0
  up{job="retired"} 1 stale
  up{job="shared",instance="node"} 1 stale
  up{job="shared",instance="shop"} 1 1 1
  up{job="shared",instance="mail"} 0 0 0
  tidemark_memory_limit_bytes{job="shared",instance="node"} 9 stale
  up{job="unrelated"} 0 0 0
  tidemark_memory_limit_bytes{job="a"} 9 stale
  tidemark_memory_limit_bytes{job="b"} 9 9 stale
  tidemark_memory_limit_bytes{job="retired"} 9 stale

eval instant at 0m %[1]s

eval instant at 1m %[1]s
  {job="a"} 1

eval instant at 2m %[1]s
  {} 1
`, strings.ReplaceAll(rule.Expr, "\n", " ")), promqltest.NewTestEngine(t, false, 0, 10_000))
}
