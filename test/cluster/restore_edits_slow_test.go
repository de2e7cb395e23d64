//go:build slow

package cluster

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// saveNamed saves one edition of a rule group and a dashboard of some name.
func (m team) saveNamed(name string, edition int) {
	m.must("POST", "/prometheus/config/v1/rules/n", fmt.Sprintf(`{name: %s, rules: [{alert: High, expr: m > %d}]}`, name, edition))
	m.must("PUT", "/api/v1/dashboards/"+name, fmt.Sprintf(`{"title": "edition %d"}`, edition))
}

// saveAll saves one edition of each kind of thing that people edit.
func (m team) saveAll(edition int) {
	m.configure(fmt.Sprint("http://127.0.0.1:1/", edition), true)
	m.must("PUT", "/admin/tenants/"+m.id, fmt.Sprintf(`{"max_series": %d000}`, edition))
	m.must("PUT", "/admin/tenants/_default", fmt.Sprintf(`{"max_rules": %d000}`, edition))
	m.saveNamed("edited", edition)
}

func (m team) deleteNamed(name string) {
	m.must("DELETE", "/prometheus/config/v1/rules/n/"+name, "")
	m.must("DELETE", "/api/v1/dashboards/"+name, "")
}

type listedSilence struct {
	ID       string
	Matchers []any
	Status   struct{ State string }
}

func (m team) activeSilences() []listedSilence {
	all := decode[[]listedSilence](m.t, m.must("GET", "/alertmanager/api/v2/silences", ""))
	return slices.DeleteFunc(all, func(s listedSilence) bool { return s.Status.State != "active" })
}

func (m team) settingsInForce() tenant.Settings {
	return decode[tenant.Settings](m.t, m.must("GET", "/admin/tenants/"+m.id, ""))
}

// edits returns all that people have saved for a tenant.
func (m team) edits() map[string]any {
	all := map[string]any{
		"settings": m.settingsInForce(), "rules": m.must("GET", "/prometheus/config/v1/rules", "").body,
		"dashboards": decode[struct{ Data []struct{ ID, Title string } }](m.t, m.must("GET", "/api/v1/dashboards", "")),
		"pager": decode[struct {
			Pagers map[string]struct{ Config string }
		}](m.t, m.must("GET", "/admin/backup/catalog", "")).Pagers[m.id],
	}
	for _, s := range m.activeSilences() {
		all[fmt.Sprint(s.Matchers)] = true
	}
	return all
}

func TestARestoreUndoesNoLaterEditUnlessItIsAskedTo(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		flags     string
		elsewhere bool
	}{"a cluster": {}, "a tenant": {flags: " --tenant a"}, "a cluster that has moved": {elsewhere: true}, "a tenant that has moved": {" --tenant a", true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, place := start(t, 1).Nodes[0], t.TempDir()+c.flags
			m := team{t, n.URL, "a"}
			m.saveAll(1)
			m.silence("Noisy")
			backedUp := m.edits()
			shell{node: n}.run(t, "backup "+place, 0)
			if c.elsewhere {
				n = start(t, 1).Nodes[0]
				m.url = n.URL
				shell{node: n}.run(t, "restore "+place, 0)
				require.Equal(t, backedUp, m.edits())
			}

			m.saveAll(2)
			m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": null, "usage_series": true}`)
			m.must("DELETE", "/alertmanager/api/v2/silence/"+m.activeSilences()[0].ID, "")
			edited := m.edits()
			shell{node: n}.run(t, "restore "+place, 0, `kept: the later edit of the rule group "edited"`, "of the pager", "of the dashboard", "of the silence", "max_series")
			require.Equal(t, edited, m.edits())

			m.must("PUT", "/admin/tenants/_default", `{"max_rules": 1000}`) // A tenant's restore leaves the defaults alone.
			shell{node: n}.run(t, "restore --replace "+place, 0, "put back: the pager")
			require.Equal(t, backedUp, m.edits())
		})
	}
}

// Both backups are taken before the first is restored, as with the last night's and the bucket.
func TestALaterBackupReplacesWhatAnEarlierOneBroughtAndNothingElse(t *testing.T) {
	t.Parallel()
	source, target, earlier, later := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir(), t.TempDir()
	from, to := team{t, source.URL, "a"}, team{t, target.URL, "a"}
	for i, place := range []string{earlier, later} {
		from.saveAll(i + 1)
		from.saveNamed("contested", i+1)
		shell{node: source}.run(t, "backup "+place, 0)
	}
	shell{node: target}.run(t, "restore "+earlier, 0)
	for _, m := range []team{from, to} {
		m.saveNamed("contested", 3)
		m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 33}`)
	}
	shell{node: target}.run(t, "restore "+later, 0)
	require.Equal(t, from.edits(), to.edits())
}

func TestARestoreBringsBackDeletedThingsUnlessItFillsInALostBlock(t *testing.T) {
	t.Parallel()
	root, place := t.TempDir(), t.TempDir()
	args := func(int) []string { return []string{"--bucket", "file://" + root, "--block-duration", "1s"} }
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1, Args: args}).Nodes[0]
	m := team{t, n.URL, "a"}
	m.saveAll(1)
	m.saveNamed("deleted", 1)
	team{t, n.URL, "gone"}.saveNamed("g", 1)
	writeHosts(t, n, "shop", "old", 10, time.Now().Add(-48*time.Hour))
	awaitSealed(t, n)
	backedUp := m.edits()
	shell{node: n}.run(t, "backup "+place, 0)

	m.deleteNamed("deleted")
	shell{node: n}.run(t, "restore "+place, 0, "which had been deleted")
	require.Equal(t, backedUp, m.edits())

	m.deleteNamed("deleted")
	m.must("DELETE", "/admin/tenants/gone", "")
	edited := m.edits()
	block := blocksIn(root)[0]
	// The first restore has compared its points with the block, which is not lost while the cache has it.
	n.Stop()
	require.NoError(t, os.Remove(block))
	require.NoError(t, n.Restart(t.Context()))
	require.Equal(t, http.StatusNoContent, giveUp(t, filepath.Base(block), n))
	shell{node: n}.run(t, "restore "+place, 0, "kept: the removal of tenant gone", "kept: the removal of the rule group")
	require.Equal(t, edited, m.edits())
	acceptLoss(t, []*localcluster.Node{n})
	require.Equal(t, 10, pointsIn(t, n, "shop", "old[3d]"))
	require.Equal(t, http.StatusNotFound, m.call("GET", "/admin/tenants/gone", "").status)
}

func TestARestoreAfterARecoveryBringsTheLostEditsAndKeepsTheLaterOnes(t *testing.T) {
	t.Parallel()
	c, place := start(t, 3), t.TempDir()
	survivor, witness := c.Nodes[2], start(t, 1).Nodes[0]
	// The witness gets every edit, and loses none.
	edit := func(n *localcluster.Node, change func(team)) {
		change(team{t, n.URL, "a"})
		change(team{t, witness.URL, "a"})
	}
	edit(survivor, func(m team) {
		m.saveAll(1)
		m.saveNamed("contested", 1)
		m.must("POST", "/prometheus/config/v1/rules/noisy", `{name: g, rules: [{alert: High, expr: m > 0}]}`)
	})
	survivor.Stop()
	edit(c.Nodes[0], func(m team) {
		m.saveAll(2)
		m.saveNamed("contested", 2)
		m.saveNamed("new", 2)
		m.silence("Noisy")
	})
	shell{node: c.Nodes[0]}.run(t, "backup "+place, 0)
	c.Kill()
	recoverAndStart(t, c.Nodes[:2], c.Nodes[2:])
	edit(survivor, func(m team) {
		m.must("PUT", "/admin/tenants/_default", `{"retention_days": 20}`)
		m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 33}`)
		m.must("DELETE", "/prometheus/config/v1/rules/noisy", "")
		m.saveNamed("contested", 3)
	})
	for range 2 {
		shell{node: survivor}.run(t, "restore "+place, 0)
		require.Equal(t, team{t, witness.URL, "a"}.edits(), team{t, survivor.URL, "a"}.edits())
	}
}

// unusualSettings has a value other than the default for each setting that a tenant can inherit.
const unusualSettings = `{
	"max_series": 5000, "over_series_limit": "reject", "rejected_metrics": ["r"], "max_new_series_per_second": 900,
	"max_points_per_second": 9000, "max_labels_per_series": 30, "max_label_bytes": 300, "max_series_per_metric": 400,
	"metric_relabel_configs": [{"action": "drop", "source_labels": ["job"], "regex": "x"}], "ha_replica_label": "half",
	"otlp_scope_labels": false, "influx_bucket_label": false, "otlp_translation_strategy": "UnderscoreEscapingWithSuffixes",
	"otlp_exact_labels": false, "datadog_host_tags": false, "datadog_normalize_names": false, "estimate_long_queries": true,
		"otlp_scope_version_label": "always",
	"otlp_promote_resource_attributes": ["host"], "lateness_seconds": 40, "retry_horizon_seconds": 200, "patience_seconds": 60, "confirm_seconds": 30,
	"retention_days": 40, "retention_rules": [{"match": "debug", "hours": 2}], "max_stored_bytes": 1000000000, "exemplar_bytes": 1000,
	"max_query_series": 700, "max_query_points": 70000, "max_query_seconds": 50, "max_concurrent_queries": 7, "blocked_queries": ["huge"],
	"max_rules": 70, "max_rule_bytes": 7000000, "max_alert_state_bytes": 700000, "skip_owed_windows": true, "max_dashboard_bytes": 70000,
	"alertmanager_urls": ["http://127.0.0.1:1"], "alertmanager_wait_seconds": 70, "receivers_may_be_private": true,
	"external_labels": {"region": "eu"}, "usage_series": true, "series_budgets": [{"label": "job", "max_series": 600}]
}`

func TestARestoredTenantHasEverySettingThatItInherited(t *testing.T) {
	t.Parallel()
	var unusual tenant.Overrides
	require.NoError(t, json.Unmarshal([]byte(unusualSettings), &unusual))
	ofTheCluster := []string{"partitions", "loss_accepted_until", "restored_loss_at", "restoring"}
	for _, name := range tenant.SettingNames() {
		assert.True(t, unusual[name] != nil || name == "own_limits" || slices.Contains(ofTheCluster, name), "add %s to unusualSettings", name)
	}
	source, place := start(t, 1).Nodes[0], t.TempDir()
	m := team{t, source.URL, "a"}
	m.must("PUT", "/admin/tenants/_default", unusualSettings)
	m.must("PUT", "/admin/tenants/a", `{}`)
	m.must("PUT", "/api/v1/settings", `{"max_series": 100, "blocked_queries": ["own"]}`)
	shell{node: source}.run(t, "backup "+place, 0)
	lowered := m.settingsInForce()
	const lift = `{"max_series": null, "blocked_queries": null}`
	m.must("PUT", "/api/v1/settings", lift)

	for _, flags := range []string{"", " --tenant a"} {
		target := start(t, 1).Nodes[0]
		shell{node: target}.run(t, "restore "+place+flags, 0)
		restored := team{t, target.URL, "a"}
		require.Equal(t, lowered, restored.settingsInForce())
		restored.must("PUT", "/api/v1/settings", lift)
		require.Equal(t, m.settingsInForce(), restored.settingsInForce())
	}
}

// Together the settings have more bytes than one request may, and more blocked queries than one list.
func TestWhateverSettingsAClusterHasTakenCanBeRestored(t *testing.T) {
	t.Parallel()
	source, target, place := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	m := team{t, source.URL, "a"}
	for _, path := range []string{"/admin/tenants/a", "/api/v1/settings"} {
		var patterns []string
		for i := range 50 {
			patterns = append(patterns, fmt.Sprint(path, i, strings.Repeat("x > 1 ", 150)))
		}
		m.must("PUT", path, `{"blocked_queries": ["`+strings.Join(patterns, `", "`)+`"]}`)
	}
	writeHosts(t, source, "a", "m", 10, time.Now())
	shell{node: source}.run(t, "tenant list", 0)
	shell{node: source}.run(t, "backup "+place, 0)
	shell{node: target}.run(t, "restore "+place, 0, "10 points")
	require.Equal(t, m.settingsInForce(), team{t, target.URL, "a"}.settingsInForce())
}

// E310
func TestARestoreKeepsTheSettingsThatWereMadeAfterItsFirstStep(t *testing.T) {
	t.Parallel()
	old, place := start(t, 1).Nodes[0], t.TempDir()
	a := team{t, old.URL, "a"}
	a.must("PUT", "/admin/tenants/a", `{"max_series": 1000, "lateness_seconds": 7}`)
	a.must("POST", "/prometheus/config/v1/rules/n", `{name: kept, rules: [{record: one, expr: "vector(1)"}]}`)
	shell{node: old}.run(t, "backup "+place, 0)

	c := start(t, 2)
	restartEmpty(t, c)
	n := c.Nodes[0]
	shell{node: n}.run(t, "init --from "+place, 0)
	shell{node: n}.run(t, "tenant set a retry_horizon_seconds=600 max_series=2000", 0)
	shell{node: n}.run(t, "tenant set _default max_query_series=1234", 0)
	shell{node: n}.run(t, "restore "+place, 0)
	restored := team{t, n.URL, "a"}
	got := restored.settingsInForce()
	require.EqualValues(t, []float64{600, 2000, 1234, 7},
		[]float64{got.RetryHorizon().Seconds(), float64(got.MaxSeries), float64(got.MaxQuerySeries), got.Lateness().Seconds()})
	require.Contains(t, restored.must("GET", "/api/v1/rules", "").body, "kept")
}
