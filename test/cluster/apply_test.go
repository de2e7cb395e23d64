package cluster

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestAFolderIsAppliedAlikeFromAnywhereAndPruned(t *testing.T) {
	t.Parallel()
	node, base := start(t, 1).Nodes[0], t.TempDir()
	m, root := team{t, node.URL, "a"}, filepath.Join(base, "code")
	save := func(name, text string) {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(text), 0o644))
	}
	sh := shell{node: node, dir: base, env: []string{"TIDEMARK_TENANT=a"}}
	save("README.md", "Our monitoring.")
	sh.run(t, "apply code --prune", 1, "has nothing to apply")

	files := map[string]string{
		"rules/db.yml":         "groups:\n  - name: db\n    rules:\n      - alert: Slow\n        expr: |\n          db.latency\n          > 1\n",
		"rules/db_test.yml":    "rule_files: [db.yml]\ntests:\n  - alert_rule_test: [{alertname: Slow}]\n",
		"rules/web/http.rules": "groups: [{name: web, rules: [{record: 'job:up', expr: 'sum by (job) (up)'}]}]\n",
		"dashboards/db.json":   "{\n  \"title\": \"DB\",\n  \"range\": 60\n}\n",
		"alertmanager.yml":     "route: {receiver: r}\nreceivers: [{name: r, webhook_configs: [{url: 'http://127.0.0.1:1/s3cret'}]}]\ntemplates: ['*.tmpl']\n",
		"templates/a.tmpl":     "{{ define \"a\" }}\na\n{{ end }}\n",
		".github/ci.yml":       "on: push\n",
		"settings.yml": "lateness_seconds: 20\nmax_series: 5000\nretention_days: 30\nmax_query_seconds: null\nblocked_queries: [huge]\n" +
			"metric_relabel_configs:\n  - {action: drop, source_labels: [v], regex: 1.10}\nseries_budgets: [{label: job, max_series: 100}]\n",
	}
	for name, text := range files {
		save(name, text)
	}
	sh.run(t, "starter files code", 0)
	require.NotContains(t, sh.run(t, "diff code", 3, "+retention_days: 30", "file rules rules/web/http/web", "file pager"), "s3cret")
	sh.run(t, "apply code", 0, "created  rules rules/db/db", "created  rules starter/hosts-down", "created  dashboard db", "created  pager")
	require.Regexp(t, `"max_series":5000,.*"retention_days":30,`, m.must("GET", "/api/v1/settings", "").body)

	// The same files, as two editors on Windows save them.
	for _, encode := range []func(string) (string, error){
		unicode.UTF8BOM.NewEncoder().String, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String,
	} {
		for name, text := range files {
			encoded, err := encode(strings.ReplaceAll(text, "\n", "\r\n"))
			require.NoError(t, err)
			save(name, encoded)
		}
		for dir, path := range map[string]string{root: ".", filepath.Join(root, "rules"): "..", "/": root + "/"} {
			elsewhere := shell{node: node, dir: dir, env: sh.env}
			require.Equal(t, "Nothing to change.\n", elsewhere.run(t, "apply --prune "+path, 0))
			elsewhere.run(t, "rules test "+path+"/rules/db_test.yml", 0, "1 test passed")
		}
	}
	require.Empty(t, sh.run(t, "diff code", 0))

	save("alertmanager.yml", strings.Replace(files["alertmanager.yml"], "s3cret", "other", 1))
	save("dashboards/db.json", `{"range": 60, "title": "DB"}`)
	require.Equal(t, "pager: a secret differs\n", sh.run(t, "diff code", 3))
	save("rules/bad.yml", "groups: [{name: g, rules: [{alert: A, expr: 'up >'}]}]")
	save("dashboards/mixin.json", `{"title": "Nodes", "schemaVersion": 39}`)
	sh.run(t, "apply code", 1, "rules/bad.yml", "mixin.json: this is Grafana's", "Nothing was changed")

	for _, name := range []string{"rules/bad.yml", "rules/web/http.rules", "dashboards/mixin.json", "dashboards/db.json"} {
		require.NoError(t, os.Remove(filepath.Join(root, name)))
	}
	require.Equal(t, "updated  pager\n", sh.run(t, "apply code", 0, "kept rules rules/web/http/web", "kept dashboard db"))
	sh.run(t, "diff code", 3, "only in the cluster")
	sh.run(t, "diff code --prune=false", 0)
	sh.run(t, "apply code --prune", 0, "deleted  rules rules/web/http/web", "deleted  dashboard db")
	require.NotContains(t, m.must("GET", "/prometheus/config/v1/rules", "").body, "job:up")
	sh.run(t, "diff code", 0)
}

// saveFolder makes a folder of files, by their paths in it.
func saveFolder(t *testing.T, files map[string]string) string {
	root := t.TempDir()
	for name, text := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(text), 0o644))
	}
	return root
}

func TestAWrongFolderPrunesNothing(t *testing.T) {
	t.Parallel()
	type files = map[string]string
	sh := shell{node: start(t, 1).Nodes[0], env: []string{"TIDEMARK_TENANT=a"}}
	group := func(name string) string {
		return "groups: [{name: " + name + ", rules: [{alert: A, expr: up == 0}]}]\n"
	}
	rules := files{"rules/common.yml": group("common"), "rules/db.yml": group("db"), "rules/web.yml": group("web")}
	rulesAnd := func(name, text string) files {
		all := maps.Clone(rules)
		all[name] = text
		return all
	}
	const board = `{"title": "DB"}`
	right := saveFolder(t, rulesAnd("dashboards/db.json", board))
	for _, c := range []struct {
		files files
		exit  int
		says  string
	}{
		{files{"rules/db.libsonnet": "{}"}, 1, "has nothing to apply"},
		{files{"rules": "#!/usr/bin/make -f"}, 1, "has nothing to apply"},
		{files{"dashboards/.gitkeep": ""}, 1, "has nothing to apply"},
		{files{"config.yml": "# To do."}, 0, "kept 3 rule groups"},
		{files{"db.json": board}, 0, "kept 3 rule groups"},
		{files{"db.json": board, "rules": "../a link that was checked out as a file"}, 0, "kept 3 rule groups"},
		{rules, 0, "kept 1 dashboard"},
		{files{"rules/common.yml": group("common"), "rules/mail.yml": group("mail"), "settings.yml": "max_series: 1"}, 1, "2 of the tenant's 3 rule groups"},
		{files{"mail.json": board}, 1, "1 of the tenant's 1 dashboard"},
		{rulesAnd("rules/db.yml", group("db")+"tests: [{name: x}]\n"), 1, "rules/db.yml"},
		{rulesAnd("rules/db.yml", "tests: [{name: x}]\n---\n"+group("db")), 1, "rules/db.yml"},
	} {
		t.Run(c.says, func(t *testing.T) {
			sh.run(t, "apply "+right, 0)
			require.NotContains(t, sh.run(t, "apply --prune "+saveFolder(t, c.files), c.exit, c.says), "updated")
			sh.run(t, "diff "+right, 0)
		})
	}
	sh.run(t, "diff "+saveFolder(t, rules), 0, "kept 1 dashboard")
	sh.run(t, "diff "+saveFolder(t, files{"mail.json": board}), 3, "dashboard db", "--force")

	// Groups that only move are not lost.
	moved := saveFolder(t, files{"a/common.yml": group("common"), "a/db.yml": group("db"), "db.json": board})
	sh.run(t, "apply --prune "+moved, 0, "created  rules a/db/db", "deleted  rules rules/db/db", "deleted  rules rules/web/web")
	sh.run(t, "apply --force "+t.TempDir(), 2, "--prune")
	sh.run(t, "apply --prune --force "+t.TempDir(), 0, "deleted  rules a/db/db", "deleted  dashboard db")
}

func TestTheCommandsForTeamsPrintNoCredential(t *testing.T) {
	t.Parallel()
	node := startGuarded(t, 1).Nodes[0]
	sh := shell{node: node, env: []string{"TIDEMARK_TENANT=a", "TIDEMARK_TOKEN=" + adminToken}}
	settings := func(key string) string {
		return saveFolder(t, map[string]string{"settings.yml": "retention_days: 3\nalertmanager_urls: ['http://me:" + key + "@127.0.0.1:1']"})
	}
	first, second := settings("hush"), settings("hush2")
	assert.NotContains(t, sh.run(t, "diff "+first, 3, "+retention_days: 3"), "hush")
	assert.NotContains(t, sh.run(t, "apply --json "+first, 0, "alertmanager_urls"), "hush")
	sh.run(t, "diff "+first, 0)
	assert.Equal(t, "settings alertmanager_urls: a secret differs\n", sh.run(t, "diff "+second, 3))

	withPassword := strings.Replace(node.URL, "//", "//me:"+adminToken+"@", 1)
	sh.env = sh.env[:1]
	assert.NotContains(t, sh.run(t, "starter agent prometheus --url "+withPassword, 0, "/api/v1/write"), adminToken)
}
