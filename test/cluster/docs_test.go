package cluster

import (
	"encoding/json"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
	"github.com/harborlight/tidemark/internal/tenant"
)

func readFile(t *testing.T, path string) string {
	text, err := os.ReadFile("../../" + path)
	require.NoError(t, err)
	return string(text)
}

// rows gives the groups of each line of text that starts with the pattern.
func rows(text, pattern string) (all [][]string) {
	for _, match := range regexp.MustCompile("(?m)^"+pattern).FindAllStringSubmatch(text, -1) {
		all = append(all, match[1:])
	}
	return all
}

func TestTheReferenceHasEveryRoute(t *testing.T) {
	t.Parallel()
	documented := map[string]string{}
	for _, row := range rows(readFile(t, "docs/reference.md"), "\\| ([A-Z, ]+) \\| `(/\\S*)` \\| (\\w+) \\|") {
		if row[1] == "/" {
			row[1] = "/{$}"
		}
		for method := range strings.SplitSeq(row[0], ", ") {
			documented[method+" "+row[1]] = row[2]
		}
	}
	require.Equal(t, decode[map[string]string](t, call("GET", start(t, 1).Nodes[0].URL+"/admin/routes", "")), documented, "docs/reference.md is out of step")
}

func TestTheReferenceHasEverySetting(t *testing.T) {
	t.Parallel()
	encoded, err := json.Marshal(tenant.Defaults())
	require.NoError(t, err)
	var defaults map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(encoded, &defaults))
	var want [][]string
	for name, value := range defaults {
		want = append(want, []string{name, strings.Trim(string(value), `"`)})
	}
	require.ElementsMatch(t, want, rows(readFile(t, "docs/reference.md"), "\\| `([a-z_]+)` \\| `(.*?)` \\|"), "docs/reference.md is out of step")
}

func TestTheReferenceAndThePackagesAgreeWithTheFlags(t *testing.T) {
	t.Parallel()
	help, err := exec.Command(clustertest.Binary(t), "serve", "--help").Output()
	require.NoError(t, err)
	var want [][]string
	var names []string
	for _, flag := range rows(string(help), `      (--[a-z-]+) .*?(?:\(default ["\[]?(\S+?)["\]]?\))?$`) {
		variable := "TIDEMARK_" + strings.ToUpper(strings.ReplaceAll(flag[0][2:], "-", "_"))
		want, names = append(want, []string{flag[0], variable, flag[1]}), append(names, flag[0], variable)
	}
	require.ElementsMatch(t, want, rows(readFile(t, "docs/reference.md"), "\\| `(--\\S+)` \\| `(\\w+)` \\| (?:`(\\S+)` \\|)?"), "docs/reference.md is out of step")

	for _, path := range []string{"deploy/tidemark.service", "deploy/helm/tidemark/templates/statefulset.yaml", "deploy/Dockerfile"} {
		for _, line := range rows(readFile(t, path), `(ExecStart.*|ENV.*| +- .*)`) {
			require.Subset(t, names, regexp.MustCompile(`--[a-z-]+|TIDEMARK_\w+`).FindAllString(line[0], -1), path)
		}
	}
}

func TestEveryAlertHasItsMetricsAndItsRunbookEntry(t *testing.T) {
	t.Parallel()
	var file struct {
		Groups []struct {
			Rules []struct{ Alert, Expr string }
		}
	}
	require.NoError(t, yaml.Unmarshal([]byte(readFile(t, "deploy/alerts.yaml")), &file))
	var alerts [][]string
	named := map[string]bool{}
	for _, rule := range file.Groups[0].Rules {
		alerts = append(alerts, []string{rule.Alert})
		expr, err := parser.NewParser(parser.Options{}).ParseExpr(rule.Expr)
		require.NoError(t, err, rule.Alert)
		parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
			if selector, ok := node.(*parser.VectorSelector); ok && selector.Name != "up" { // Prometheus makes that itself.
				named[selector.Name] = true
			}
			return nil
		})
	}
	require.Equal(t, alerts, rows(readFile(t, "docs/runbook.md"), `## (\w+)`))

	node := start(t, 1).Nodes[0].URL
	call("GET", node+"/api/v1/query?query=up", "")
	eventually(t, func(t *assert.CollectT) {
		exported := slices.Concat(rows(call("GET", node+"/metrics", "").body, `# TYPE (tidemark_\w+)`)...)
		require.Subset(t, exported, slices.Collect(maps.Keys(named)))
	})
}
