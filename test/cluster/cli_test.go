package cluster

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// A shell runs the program's commands against one node.
type shell struct {
	node *localcluster.Node
	dir  string
	env  []string
}

// run requires an exit code, and that the output holds each of some texts. It returns what went to standard output.
func (s shell) run(t require.TestingT, line string, code int, says ...string) string {
	cmd := exec.Command(s.node.Command[0], strings.Fields(line)...)
	var out, log strings.Builder
	cmd.Dir = s.dir
	cmd.Env = append(s.env, "TIDEMARK_URL="+s.node.URL)
	cmd.Stdout = &out
	cmd.Stderr = &log
	_ = cmd.Run()
	both := out.String() + log.String()
	require.Equal(t, code, cmd.ProcessState.ExitCode(), "%s\n%s", line, both)
	for _, text := range says {
		require.Contains(t, both, text, line)
	}
	return out.String()
}

func TestTheCommandLineShowsAndChangesACluster(t *testing.T) {
	t.Parallel()
	c := start(t, 4)
	sh := shell{node: c.Nodes[0], env: []string{"TIDEMARK_TENANT=a"}}
	(&feed{tenant: "a"}).write(t, sh.node.URL)

	eventually(t, func(t *assert.CollectT) {
		sh.run(t, "status", 0, "16 of 16 partitions are current", "a is complete up to")
	})
	sh.run(t, "query count(cpu.load)", 0, "{}  100")
	sh.run(t, `query --range 1m cpu.load{host="7"}`, 0, `host="7"`)
	sh.run(t, "query sum(", 1, "parse error")
	sh.run(t, "tenant set a max_series=200 over_series_limit=reject", 0, `"reject"`)
	sh.run(t, "tenant set a max_serie=1", 1, "the settings are")
	sh.run(t, "tenant list", 0, "100 (50%)")
	sh.run(t, "tenant show", 0, "GROWING LABEL", "cpu.load  100")
	sh.run(t, "tenant release a", 0)
	for _, line := range []string{"status", "node", "tenant", "tenant list", "rules", "token", "query 1"} {
		out := ""
		eventually(t, func(t *assert.CollectT) { out = sh.run(t, line+" --json", 0) })
		require.True(t, json.Valid([]byte(out)), line)
	}
	sh.run(t, "stats", 2, "try: tidemark status")
	sh.run(t, "query", 2, "usage: tidemark query PROMQL")
	sh.run(t, "status --urll x", 2, "--urll")
	sh.run(t, "completion bash", 0, "tidemark")

	sh.run(t, "node remove "+sh.node.ID()[:8], 0, "it holds 0 replicas", "is removed")
	<-sh.node.Exited()
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	sh.node = c.Nodes[3]
	sh.run(t, "query cpu.load", 3, "incomplete:")
	sh.run(t, "rules list", 3, "incomplete:")
	eventually(t, func(t *assert.CollectT) { sh.run(t, "status", 3, "is down", "no leader", "partition_unavailable") })
}

func TestRuleFilesAreCheckedComparedAndApplied(t *testing.T) {
	t.Parallel()
	sh := shell{node: startGuarded(t, 1).Nodes[0], dir: t.TempDir()}
	sh.run(t, "rules list", 1, "HTTP 401", "TIDEMARK_TOKEN")
	token := sh.run(t, "token create --tenant a --scopes rules,read --token "+adminToken, 0)
	sh.env = []string{"TIDEMARK_TOKEN=" + strings.TrimSpace(token)}
	write := func(second string) {
		text := "groups:\n  # A comment.\n  - name: first\n    rules:\n      - {record: a:b, expr: sum(cpu.load)}\n" + second
		require.NoError(t, os.WriteFile(filepath.Join(sh.dir, "hosts.yml"), []byte(text), 0o644))
	}
	second := "  - name: second/two\n    rules:\n      - alert: Down\n        for: 60s\n        expr: "

	write(second + "up ==\n")
	sh.run(t, "rules check hosts.yml", 1, `hosts.yml: group "second/two"`, "line 10")
	sh.run(t, "rules apply hosts.yml", 1)
	write(second + "up == 0\n")
	sh.run(t, "rules diff hosts.yml", 3, "+name: first", "differs in 2 groups")
	sh.run(t, "rules apply hosts.yml", 0, "created  hosts/second/two")
	sh.run(t, "rules diff hosts.yml", 0)
	eventually(t, func(t *assert.CollectT) { sh.run(t, "rules list", 0, "Down", "inactive") })
	write(second + "up == 1\n")
	sh.run(t, "rules diff hosts.yml", 3, "-    expr: up == 0", "+    expr: up == 1")
	write("")
	sh.run(t, "rules apply hosts.yml", 0, "deleted  hosts/second/two")
	sh.run(t, "node list", 1, "needs the admin scope")
}

func TestRuleFilesOfTheSameNameDoNotReplaceEachOther(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	sh := shell{node: start(t, 1).Nodes[0], dir: root}
	write := func(path, head string, groups ...string) {
		text := head + "groups:\n"
		for _, name := range groups {
			text += "- {name: " + name + ", rules: [{alert: Down, expr: up == 0}]}\n"
		}
		path = filepath.Join(root, path)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
	}
	write("a/alerts.yml", "", "common", "of-a")
	write("b/alerts.yml", "", "common", "of-b")
	sh.run(t, "rules apply a/alerts.yml", 0)
	sh.run(t, "rules apply b/alerts.yml", 0)
	sh.run(t, "rules diff ./a/alerts.yml "+filepath.Join(root, "b/alerts.yml"), 0)

	// From inside their folders, two files do have the same path.
	write("c/alerts.yml", "", "of-c")
	write("d/alerts.yml", "", "of-d")
	sh.dir = filepath.Join(root, "c")
	sh.run(t, "rules apply alerts.yml", 0)
	sh.dir = filepath.Join(root, "d")
	sh.run(t, "rules apply alerts.yml", 1, "--replace")
	write("d/alerts.yml", "namespace: team-d\n", "of-d")
	sh.run(t, "rules apply alerts.yml", 0, "created  team-d/of-d")
	write("d/alerts.yml", "", "of-d")
	sh.run(t, "rules apply --replace alerts.yml", 0, "deleted  alerts/of-c")
}

func TestNoCommandIgnoresTheTenantFlag(t *testing.T) {
	t.Parallel()
	sh := shell{node: startGuarded(t, 1).Nodes[0], env: []string{"TIDEMARK_TOKEN=" + adminToken}}
	sh.run(t, "tenant set first max_series=100", 0)
	sh.run(t, "tenant set second max_series=100", 0)
	first, second := issue(t, sh.node.URL, "first", "read"), issue(t, sh.node.URL, "second", "read")

	require.NotContains(t, sh.run(t, "token list --tenant first", 0, first.ID), second.ID)
	sh.run(t, "token revoke --tenant first "+second.ID, 1, "tenant first has no token")
	sh.run(t, "token revoke --tenant second "+second.ID, 0)
	for _, line := range []string{
		"node", "node drain " + sh.node.URL, "tenant list", "tenant second", "tenant show second",
		"tenant set second max_series=1", "tenant release second", "tenant delete second --yes",
	} {
		sh.run(t, line+" --tenant first", 2, "--tenant")
	}
	sh.run(t, "tenant set first max_series=1 --tenant first", 0)
}
