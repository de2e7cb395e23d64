//go:build slow

package cluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// Each tool runs while a node is paused or killed, is itself killed at a random request, and is run again until it exits with 0.
// The result must then be whole at once: the first complete answer is compared with what was written.
func TestAToolThatIsStoppedHalfWayAndRunAgainDoesItsWholeJob(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			playTools(t, seed)
		})
	}
}

func playTools(t *testing.T, seed uint64) {
	random, end := rand.New(rand.NewPCG(seed, 0)), time.Now().Add(-time.Hour).Truncate(time.Second)
	from, to := newWorkshop(t, random), newWorkshop(t, random)
	truth := from.writeHistory("a", end)

	code, items := toolsFolder(t, random)
	from.complete("apply --tenant a --prune --force "+code, 8)
	from.requireItems("a", items)
	code, items = toolsFolder(t, random)
	from.complete("apply --tenant a --prune --force "+code, 8)
	from.requireItems("a", items)

	blocks, span := t.TempDir(), fmt.Sprintf(" --start %d --end %d ", end.Add(-historyHours*time.Hour).Unix(), end.Unix())
	from.complete("export --tenant a"+span+blocks, 6)
	from.complete("import --tenant b "+blocks, 6)
	from.requireHistory("b", end, truth)
	from.complete("import --tenant c --source-header X-Scope-OrgID:a"+span+from.Nodes[0].URL+"/api/v1/read", 6)
	from.requireHistory("c", end, truth)

	backup := t.TempDir()
	from.complete("backup "+backup, 3)
	to.complete("restore --no-gap "+backup, 24)
	for _, id := range []string{"a", "b", "c"} {
		to.requireHistory(id, end, truth)
	}
	to.requireItems("a", items)
}

// A workshop is a cluster of three, whose first node the tools call.
type workshop struct {
	*localcluster.Cluster
	t      *testing.T
	random *rand.Rand
	door   door
}

func newWorkshop(t *testing.T, random *rand.Rand) workshop {
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 4})
	return workshop{c, t, random, newDoor(t, c.Nodes[0])}
}

func (w workshop) as(id string) account { return account{w.t, w.Nodes[0].URL, id} }

// complete stops a command at one of its first requests, of which it must make so many, and then has it succeed.
func (w workshop) complete(line string, leastRequests int) {
	w.t.Helper()
	const mostRuns = 8
	stopAt := int64(2 + w.random.IntN(leastRequests-1))
	var out string
	for range mostRuns {
		var code int
		code, out = w.runUnderFault(line, stopAt)
		if code == 0 {
			require.Zero(w.t, stopAt, "%s has ended before it could be stopped", line)
			return
		}
		stopAt = 0
	}
	require.Fail(w.t, "the command does not succeed", "%s\n%s", line, out)
}

// runUnderFault kills the command in place of its answer of some number, unless that is 0.
func (w workshop) runUnderFault(line string, stopAt int64) (code int, out string) {
	defer w.beginFault()()
	var answers atomic.Int64
	return w.door.run(line, func(*http.Request) bool { return answers.Add(1) == stopAt })
}

// beginFault takes a node away until end is called, and for some seconds at most.
func (w workshop) beginFault() (end func()) {
	victim, kills := w.Nodes[1+w.random.IntN(2)], w.random.IntN(2) == 0
	if kills {
		victim.Kill()
	} else {
		victim.Pause()
	}
	lasting, stop := context.WithTimeout(context.Background(), 4*time.Second)
	back := make(chan error, 1)
	context.AfterFunc(lasting, func() {
		if kills {
			back <- victim.Start()
			return
		}
		victim.Resume()
		back <- nil
	})
	return func() {
		stop()
		require.NoError(w.t, <-back)
		require.NoError(w.t, victim.WaitReady(patiently(w.t)))
	}
}

// historyHours makes several parts of an export or an import.
const historyHours = 12

// writeHistory returns the series, as an answer has them.
func (w workshop) writeHistory(id string, end time.Time) (truth []string) {
	w.as(id).must("PUT", "/admin/tenants/"+id, `{"partitions": 3}`)
	var all []prompb.TimeSeries
	for host := range 20 {
		s, values := seriesAt(end, 0, "m", "host", fmt.Sprintf("%02d", host)), []string(nil)
		s.Samples = nil
		for at := end.Add(-historyHours * time.Hour); !at.After(end); at = at.Add(time.Duration(1+w.random.IntN(1200)) * time.Second) {
			v := w.random.IntN(1000)
			s.Samples, values = append(s.Samples, prompb.Sample{Timestamp: at.UnixMilli(), Value: float64(v)}), append(values, fmt.Sprintf(`[%d,"%d"]`, at.Unix(), v))
		}
		all = append(all, s)
		truth = append(truth, fmt.Sprintf(`{"metric":{"__name__":"m","host":"%02d"},"values":[%s]}`, host, strings.Join(values, ",")))
	}
	w.as(id).must("POST", "/api/v1/write", remoteWrite(all...), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy", "X-Tidemark-Backfill", "true")
	return truth
}

func (w workshop) requireHistory(id string, end time.Time, truth []string) {
	w.t.Helper()
	var got []string
	eventually(w.t, func(t *assert.CollectT) {
		var answer regionAnswer
		got, answer = w.as(id).ask(t, "m[1d]", end)
		require.True(t, answer.Tidemark.Complete, answer.Warnings)
	})
	require.Equal(w.t, truth, got, id)
}

// toolsFolder returns one for apply, and a word for each rule group and dashboard that it has. Two folders share some names.
func toolsFolder(t *testing.T, random *rand.Rand) (root string, items []string) {
	files := map[string]string{}
	for _, i := range random.Perm(6)[:4] {
		group, dashboard := fmt.Sprintf("item_g%d_%d", i, random.IntN(3)), fmt.Sprintf("item_d%d_%d", i, random.IntN(3))
		files[fmt.Sprintf("rules/n%d.yml", i)] = fmt.Sprintf("groups: [{name: g, rules: [{alert: %s, expr: up == 0}]}]\n", group)
		files[fmt.Sprintf("d%d.json", i)] = fmt.Sprintf(`{"title": %q}`, dashboard)
		items = append(items, group, dashboard)
	}
	return saveFolder(t, files), items
}

func (w workshop) requireItems(id string, items []string) {
	w.t.Helper()
	var dashboards string
	eventually(w.t, func(t *assert.CollectT) {
		got := w.as(id).call("GET", "/api/v1/dashboards", "")
		dashboards = got.body
		require.True(t, got.status == http.StatusOK && !strings.Contains(got.body, "incomplete"), got.body)
	})
	rules := w.as(id).must("GET", "/prometheus/config/v1/rules", "").body
	require.ElementsMatch(w.t, items, regexp.MustCompile(`item_\w+`).FindAllString(rules+dashboards, -1))
}
