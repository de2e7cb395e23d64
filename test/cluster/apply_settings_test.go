package cluster

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/tenant"
)

// asTeamAndAdministrator returns the shells of both for the tenant "a".
func asTeamAndAdministrator(t *testing.T, n *localcluster.Node) (teams, administrators shell, teamsToken string) {
	teamsToken = issue(t, n.URL, "a", "read", "manage", "rules").Token
	return shell{node: n, env: []string{"TIDEMARK_TOKEN=" + teamsToken}}, shell{node: n, env: []string{"TIDEMARK_TOKEN=" + adminToken, "TIDEMARK_TENANT=a"}}, teamsToken
}

func settingsFolder(t *testing.T, text string) string {
	return saveFolder(t, map[string]string{"settings.yml": text})
}

func TestATeamCannotLiftWhatTheAdministratorHasApplied(t *testing.T) {
	t.Parallel()
	n := startGuarded(t, 1).Nodes[0]
	teams, administrators, token := asTeamAndAdministrator(t, n)
	settings := func(method, body string) answer {
		return call(method, n.URL+"/api/v1/settings", body, bearer(token)...)
	}
	teams.run(t, "apply "+settingsFolder(t, "max_series: 10"), 0)
	require.Empty(t, administrators.run(t, "diff "+settingsFolder(t, "max_series: 10"), 0))
	applied := settingsFolder(t, "max_series: 1000\nblocked_queries: [{pattern: up}]")
	administrators.run(t, "diff "+applied, 3, "+max_series: 1000")
	administrators.run(t, "apply "+applied, 0)
	require.Empty(t, teams.run(t, "diff "+applied, 0))
	require.Equal(t, http.StatusBadRequest, settings("PUT", `{"max_series": 2000}`).status)
	require.Equal(t, http.StatusOK, settings("PUT", `{"blocked_queries": []}`).status)
	require.Regexp(t, `"max_series":1000,.*"pattern":"up"`, settings("GET", "").body)
	administrators.run(t, "apply "+settingsFolder(t, "max_series: 50000000"), 0)
	require.Contains(t, settings("GET", "").body, `"max_series":50000000,`)
}

// A folder with the values that are in force already must still set them, or they would change with the defaults.
func TestEverySettingIsSetByOneApplyAndSettledByIt(t *testing.T) {
	t.Parallel()
	for _, isAdmin := range []bool{false, true} {
		n := startGuarded(t, 1).Nodes[0]
		sh, administrators, token := asTeamAndAdministrator(t, n)
		if isAdmin {
			sh = administrators
		}
		read := func() map[string]json.RawMessage {
			return decode[map[string]json.RawMessage](t, call("GET", n.URL+"/api/v1/settings", "", bearer(token)...))
		}
		administrators.run(t, "tenant set _default max_series=1000", 0)
		text, before := "series_budgets: [{label: job, max_series: 6, values: {}}]\n", read()
		for _, name := range tenant.SettingNames() {
			if value := before[name]; value != nil && name != "series_budgets" && (tenant.MayChange(name) || (isAdmin && name == "retention_days")) {
				text += fmt.Sprintf("%s: %s\n", name, value)
			}
		}
		folder := settingsFolder(t, text)
		sh.run(t, "apply "+folder, 0, "updated")
		require.Empty(t, sh.run(t, "diff "+folder, 0))
		administrators.run(t, "tenant set _default max_series=5000 lateness_seconds=60 retention_days=200", 0)
		after := read()
		for _, name := range []string{"max_series", "lateness_seconds"} {
			require.Equal(t, before[name], after[name], name)
		}
		require.Equal(t, isAdmin, string(before["retention_days"]) == string(after["retention_days"]))
	}
}

func TestApplyFindsAFilesFaultBeforeItChangesAnything(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	sh, m := shell{node: n, env: []string{"TIDEMARK_TENANT=a"}}, team{t, n.URL, "a"}
	for says, files := range map[string]map[string]string{
		"ahead":             {"r.yml": "groups: [{name: g, rules: [{record: q, expr: q offset -1m}]}]"},
		"in the future":     {"r.yml": "groups: [{name: g, rules: [{record: q, expr: up @ 9999999999}]}]"},
		"--external-labels": {"r.yml": "groups: [{name: g, rules: [{record: q, expr: sum(up)}]}]"},
		"is not like":       {"settings.yml": "alertmanager_urls: ['user:s3cret@am:9093']"},
	} {
		files["settings.yml"] += "\nlateness_seconds: 77\nexternal_labels: {cluster: eu}"
		assert.NotContains(t, sh.run(t, "apply "+saveFolder(t, files), 1, says), "s3cret")
		require.NotContains(t, m.must("GET", "/api/v1/settings", "").body, `"lateness_seconds":77`, says)
	}
	sh.run(t, "apply "+saveFolder(t, map[string]string{"settings.json": `{"title": "Settings"}`, "alertmanager.rules": "groups: [{name: g, rules: []}]"}), 0,
		"created  dashboard settings", "created  rules alertmanager/g")
}
