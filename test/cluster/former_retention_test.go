package cluster

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
	m := team{t, start(t, 1, "--block-duration", "1s").Nodes[0].URL, "a"}
	m.importLines(fmt.Sprint("x old=1 ", time.Now().Add(-10*24*time.Hour).Unix()))
	m.must("PUT", "/admin/tenants/a", `{"retention_days": 1}`)
	time.Sleep(20 * time.Second)
	m.must("PUT", "/admin/tenants/a", `{"retention_days": 15}`)
	require.Regexp(t, `"values"|expired:`, m.instant("x_old[11d]"), "the point is gone without a warning")
}

func TestOnlyARetentionThatHasDroppedPointsWarnsOnceRaisedAndAlsoAfterARestore(t *testing.T) {
	t.Parallel()
	from, to, folder := start(t, 1, "--block-duration", "1s").Nodes[0], start(t, 1).Nodes[0], filepath.Join(t.TempDir(), "backup")
	old, young := team{t, from.URL, "old"}, team{t, from.URL, "young"}
	young.must("PUT", "/admin/tenants/young", `{"retention_days": 1}`)
	young.importLines(fmt.Sprint("x old=1 ", time.Now().Add(-time.Hour).Unix()))
	old.importLines(fmt.Sprint("x old=1 ", time.Now().Add(-10*24*time.Hour).Unix()))
	old.must("PUT", "/admin/tenants/old", `{"retention_days": 1}`)
	eventually(t, func(t *assert.CollectT) {
		require.Regexp(t, `"expiring": ?true`, old.call("GET", "/admin/backup/catalog", "").body)
	})
	for _, m := range []team{old, young} {
		m.must("PUT", "/admin/tenants/"+m.id, `{"retention_days": 15}`)
	}
	shell{node: from}.run(t, "backup "+folder, 0)
	shell{node: to}.run(t, "restore --no-gap "+folder, 0)
	for _, url := range []string{from.URL, to.URL} {
		require.Contains(t, team{t, url, "old"}.instant("x_old[11d]"), "expired:")
		require.NotContains(t, team{t, url, "old"}.instant("x_old[20h]"), "expired:")
		require.NotContains(t, team{t, url, "young"}.instant("x_old[11d]"), "expired:")
	}
}

func TestARetentionRuleThatARestoreLeavesOutStillWarns(t *testing.T) {
	t.Parallel()
	from, to, folder := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	rulesHere := map[string]string{"none": ``, "longer": `{"match": "x", "hours": 48}`, "same": `{"match": "x", "hours": 2}`}
	for id, rules := range rulesHere {
		team{t, from.URL, id}.must("PUT", "/admin/tenants/"+id, `{"retention_rules": [`+rulesHere["same"]+`]}`)
		team{t, to.URL, id}.must("PUT", "/admin/tenants/"+id, `{"retention_rules": [`+rules+`]}`)
	}
	shell{node: from}.run(t, "backup "+folder, 0)
	shell{node: to}.run(t, "restore --no-gap "+folder, 3, "the retention rule")
	for id := range rulesHere {
		m := team{t, to.URL, id}
		assert.Contains(t, m.instant("count_over_time(x[11h])"), "expired:", id)
		assert.NotContains(t, m.instant("count_over_time(x[1h]) or count_over_time(y[11h])"), "expired:", id)
	}
}

func TestARetentionThatIsRaisedAroundARestoreWarnsOfWhatHadExpired(t *testing.T) {
	t.Parallel()
	from, folder := start(t, 1, "--block-duration", "1s").Nodes[0], t.TempDir()
	source := team{t, from.URL, "a"}
	source.importLines(fmt.Sprint("x old=1 ", time.Now().Add(-10*24*time.Hour).Unix()))
	source.must("PUT", "/admin/tenants/a", `{"retention_days": 1}`)
	eventually(t, func(t *assert.CollectT) {
		require.Regexp(t, `"expiring": ?true`, source.call("GET", "/admin/backup/catalog", "").body)
	})
	shell{node: from}.run(t, "backup "+folder, 0)
	for _, isRaisedFirst := range []bool{true, false} {
		to := start(t, 1).Nodes[0]
		m := team{t, to.URL, "a"}
		if isRaisedFirst {
			m.must("PUT", "/admin/tenants/a", `{"retention_days": 15}`)
		}
		shell{node: to}.run(t, "restore --no-gap "+folder, 0)
		if !isRaisedFirst {
			require.NotContains(t, m.instant("x_old[11d]"), "a former retention")
			m.must("PUT", "/admin/tenants/a", `{"retention_days": 15}`)
		}
		assert.Contains(t, m.instant("x_old[11d]"), "expired:", isRaisedFirst)
		assert.NotContains(t, m.instant("x_old[20h]"), "expired:", isRaisedFirst)
	}
}
