package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestAFormerRetentionRuleStillWarns(t *testing.T) {
	t.Parallel()
	m := team{t, start(t, 1).Nodes[0].URL, "a"}
	for _, rules := range []string{`{"match": "x", "hours": 2}`, `{"match": "x", "hours": 48}`, ``} {
		m.must("PUT", "/admin/tenants/a", `{"retention_rules": [`+rules+`]}`)
		require.Contains(t, m.instant("count_over_time(x[11h])"), "expired:", rules)
		require.NotContains(t, m.instant("count_over_time(x[1h]) or count_over_time(y[11h])"), "expired:", rules)
	}
}

func TestARaisedRetentionStillWarnsOfWhatHadExpired(t *testing.T) {
	t.Parallel()
	// A slow node may not have dropped the point yet.
	if knownbug.OpenByChance(t, "T944", "the point is gone without a warning") {
		return
	}
	m := team{t, start(t, 1, "--block-duration", "1s").Nodes[0].URL, "a"}
	m.importLines(fmt.Sprint("x old=1 ", time.Now().Add(-10*24*time.Hour).Unix()))
	m.must("PUT", "/admin/tenants/a", `{"retention_days": 1}`)
	time.Sleep(20 * time.Second)
	m.must("PUT", "/admin/tenants/a", `{"retention_days": 15}`)
	require.Regexp(t, `"values"|expired:`, m.instant("x_old[11d]"), "the point is gone without a warning")
}
