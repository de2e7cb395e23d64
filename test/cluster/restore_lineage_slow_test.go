//go:build slow

package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARestoreThatFillsInALossBringsBackNoDeletedTenant(t *testing.T) {
	t.Parallel()
	for name, isBehind := range map[string]bool{"deleted before the loss": false, "deleted after a recovery from behind": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, place := start(t, 3), t.TempDir()
			n, lost := c.Nodes[0], c.Nodes[1:]
			lost[1].Kill() // So each change needs the survivor.
			for _, id := range []string{"gone", "reused", "kept", "back"} {
				writeHosts(t, n, id, "first", 3, time.Now())
			}
			remove := func() {
				for _, id := range []string{"gone", "reused", "back"} {
					team{t, n.URL, id}.must("DELETE", "/admin/tenants/"+id, "")
				}
				writeHosts(t, n, "reused", "second", 3, time.Now())
				shell{node: n}.run(t, "restore --tenant back "+place, 0)
			}
			if isBehind {
				require.NoError(t, lost[1].Restart(patiently(t)))
				n.Stop()
			}
			writeHosts(t, lost[0], "newest", "first", 3, time.Now())
			shell{node: lost[0]}.run(t, "backup "+place, 0)
			if !isBehind {
				remove()
			}
			c.Kill()
			recoverWithout(t, lost, c.Nodes[:1])
			if isBehind {
				remove()
			}
			said := shell{node: n}.run(t, "restore "+place, 0, "the removal of tenant gone", "the removal of tenant reused")
			require.NotContains(t, said, "tenant back")
			for id, want := range map[string]int{"gone": 0, "reused": 0, "kept": 3, "newest": 3} {
				require.Equal(t, want, pointsIn(t, n, id, "first[1h]"), id)
			}
		})
	}
}

func TestEditsAfterARestoreOutlastARecoveryAndTheSameRestore(t *testing.T) {
	t.Parallel()
	source, place := start(t, 1).Nodes[0], t.TempDir()
	team{t, source.URL, "a"}.must("PUT", "/admin/tenants/a", `{"max_series": 1000}`)
	team{t, source.URL, "a"}.must("POST", "/prometheus/config/v1/rules/n", "{name: retired, rules: [{alert: Old, expr: absent(y)}]}")
	writeHosts(t, source, "reused", "first", 3, time.Now())
	shell{node: source}.run(t, "backup "+place, 0)
	source.Kill()

	c := start(t, 3)
	n := c.Nodes[0]
	c.Nodes[2].Kill() // So each change needs the survivor.
	shell{node: n}.run(t, "restore "+place, 0)
	m := team{t, n.URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"max_series": 54321}`)
	m.must("DELETE", "/prometheus/config/v1/rules/n/retired", "")
	m.must("DELETE", "/admin/tenants/reused", "")
	writeHosts(t, n, "reused", "second", 3, time.Now())
	c.Kill()
	recoverWithout(t, c.Nodes[1:], c.Nodes[:1])

	shell{node: n}.run(t, "restore "+place, 0, "the later edit of the setting max_series")
	require.Contains(t, m.must("GET", "/admin/tenants/a", "").body, "54321")
	require.NotContains(t, m.must("GET", "/prometheus/config/v1/rules", "").body, "retired")
	require.Zero(t, pointsIn(t, n, "reused", "first[1h]"))
}
