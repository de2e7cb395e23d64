package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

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
