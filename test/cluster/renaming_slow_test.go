//go:build slow

package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAChangeOfHowSeriesAreNamedDoublesNoSum(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	m := team{t, n.URL, "a"}
	at := time.Now().Add(-2 * time.Minute).Truncate(time.Second)
	writeHosts(t, n, "a", "slow", 1, at)
	sendEachKind(t, n.URL, "a", at)
	for i, change := range []struct{ of, settings, paired string }{
		{"a", `{"ha_replica_label": "half"}`, "10"},
		{"_default", `{"otlp_scope_labels": false, "influx_bucket_label": false}`, "10"},
		{"a", `{"otlp_translation_strategy": "UnderscoreEscapingWithSuffixes"}`, "10"},
		{"a", `{"otlp_promote_resource_attributes": ["host"]}`, "10"},
		{"a", `{"otlp_scope_labels": true, "influx_bucket_label": true, "ha_replica_label": null}`, "20"},
		{"a", `{"ha_replica_label": "half", "otlp_translation_strategy": null}`, "10"},
	} {
		m.must("PUT", "/admin/tenants/"+change.of, change.settings)
		if i == 1 {
			n.Stop()
			require.NoError(t, n.Restart(patiently(t)))
		}
		at = at.Add(time.Second)
		sendEachKind(t, n.URL, "a", at)
		for metric, want := range map[string]string{"paired": change.paired, "scraped": "10", "disk_used": "10", "queue.size": "10", "slow": "1"} {
			sum := m.instant(fmt.Sprintf(`sum({__name__=~%q} @ %d)`, metric, at.Unix()))
			assert.Contains(t, sum, `"`+want+`"]`, "%s after %s", metric, change.settings)
		}
		assert.Equal(t, i+2, pointsIn(t, n, "a", "disk_used[1h]"))
	}
}
