package cluster

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/backup"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestABackupIsRestoredOntoAClusterOfAnotherShape(t *testing.T) {
	t.Parallel()
	store := s3mem.New()
	require.NoError(t, store.CreateBucket("backups"))
	s3 := httptest.NewServer(gofakes3.New(store).Server())
	t.Cleanup(s3.Close)
	env := []string{"AWS_ENDPOINT_URL=" + s3.URL, "AWS_REGION=here", "AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=key"}

	old := start(t, 4)
	f := &feed{tenant: "a"}
	asA := []string{"X-Scope-OrgID", "a"}
	base, now := old.Nodes[0].URL, time.Now()
	const rules, odd = "/prometheus/config/v1/rules/n", "/api/v1/query?query=odd[1h]"
	require.Equal(t, http.StatusOK, call("PUT", base+"/admin/tenants/a", `{"max_series": 500, "retention_days": 100}`).status)
	require.Equal(t, http.StatusAccepted, call("POST", base+rules, "name: g\nrules: [{alert: A, expr: cpu.load < 0}]\n", asA...).status)
	h := &histogram.FloatHistogram{Count: 2, Sum: 3, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{2}}
	require.Equal(t, 2, post(base, remoteWrite(prompb.TimeSeries{
		Labels:     []prompb.Label{{Name: "__name__", Value: "odd"}},
		Samples:    []prompb.Sample{{Timestamp: now.UnixMilli() - 2, Value: math.Inf(-1)}},
		Histograms: []prompb.Histogram{prompb.FromFloatHistogram(now.UnixMilli()-1, h)},
	}), asA...).status/100)
	require.Equal(t, 2, (&feed{tenant: "a"}).send(base, now.AddDate(0, 0, -90).UnixMilli()).status/100)
	f.write(t, base)
	old.Nodes[3].Kill()

	for i, place := range []string{t.TempDir(), "s3://backups/today"} {
		shell{node: old.Nodes[0], env: env}.run(t, "backup "+place, 0, "1 tenant in")
		shell{node: old.Nodes[0], env: env}.run(t, "backup "+place, 1, "a backup there already")
		fresh := clustertest.Start(t, localcluster.Config{Nodes: i + 1, Partitions: 5})
		sh, restored := shell{node: fresh.Nodes[0], env: env}, fresh.Nodes[0].URL
		for range 2 {
			sh.run(t, "restore --no-gap "+place, 0, "1 rule group and 202 points")
		}
		f.check(t, fresh.Nodes...)
		data := func(base string) any { return decode[map[string]any](t, call("GET", base+odd, "", asA...))["data"] }
		require.Equal(t, data(base), data(restored))
		require.Equal(t, call("GET", base+rules, "", asA...).body, call("GET", restored+rules, "", asA...).body)
		settings := decode[map[string]any](t, call("GET", restored+"/admin/tenants/a", ""))
		require.Equal(t, []any{500.0, 500_000.0}, []any{settings["max_series"], settings["max_points_per_second"]})

		if i == 0 {
			archives, _ := filepath.Glob(place + "/*.tar")
			for _, name := range archives {
				data, err := os.ReadFile(name)
				require.NoError(t, err)
				data[520]++
				require.NoError(t, os.WriteFile(name, data, 0o644))
			}
			sh.run(t, "restore --no-gap "+place, 3, "is damaged")
		}
	}
}

func TestABackupOfOneTenantHoldsNothingOfAnother(t *testing.T) {
	t.Parallel()
	old := start(t, 1).Nodes[0]
	place := t.TempDir()
	asA := []string{"X-Scope-OrgID", "a"}
	const rules, odd = "/prometheus/config/v1/rules/n", "/api/v1/query?query=odd[1h]"
	require.Equal(t, http.StatusOK, call("PUT", old.URL+"/admin/tenants/_default", `{"alertmanager_urls": ["http://stranger.invalid"]}`).status)
	require.Equal(t, http.StatusOK, call("PUT", old.URL+"/admin/tenants/a", `{"max_series": 500}`).status)
	feeds := []*feed{{tenant: "a"}, {tenant: "stranger"}}
	for _, f := range feeds {
		f.write(t, old.URL)
		group := "{name: " + f.tenant + ", rules: [{alert: A, expr: cpu.load < 0}]}"
		require.Equal(t, http.StatusAccepted, call("POST", old.URL+rules, group, "X-Scope-OrgID", f.tenant).status)
	}
	h := &histogram.FloatHistogram{Count: 2, Sum: 3, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{2}}
	require.Equal(t, 2, post(old.URL, remoteWrite(prompb.TimeSeries{
		Labels:     []prompb.Label{{Name: "__name__", Value: "odd"}},
		Histograms: []prompb.Histogram{prompb.FromFloatHistogram(time.Now().UnixMilli()-1, h)},
	}), asA...).status/100)

	shell{node: old}.run(t, "backup --tenant nobody "+place, 1, `no tenant "nobody"`)
	shell{node: old}.run(t, "backup --tenant a "+place, 0, "only tenant a")
	files, err := filepath.Glob(place + "/*")
	require.NoError(t, err)
	for _, name := range files {
		data, err := os.ReadFile(name)
		require.NoError(t, err)
		require.NotContains(t, string(data), "stranger", name)
	}

	fresh := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 5}).Nodes[0]
	shell{node: fresh}.run(t, "restore --no-gap --tenant stranger "+place, 1, "has no tenant")
	shell{node: fresh}.run(t, "restore --no-gap "+place, 0, "1 tenant, 1 rule group and 101 points")
	feeds[0].check(t, fresh)
	data := func(base string) any { return decode[map[string]any](t, call("GET", base+odd, "", asA...))["data"] }
	require.Equal(t, data(old.URL), data(fresh.URL))
	require.Equal(t, 500.0, decode[map[string]any](t, call("GET", fresh.URL+"/admin/tenants/a", ""))["max_series"])

	require.NoError(t, os.WriteFile(files[len(files)-1], []byte("other bytes"), 0o644))
	shell{node: fresh}.run(t, "restore --no-gap "+place, 3, "is damaged")
}

func TestARestoreShortensNobodysRetention(t *testing.T) {
	t.Parallel()
	n, place := start(t, 1).Nodes[0], t.TempDir()
	retain := func(days string) {
		for _, id := range []string{"_default", "a"} {
			require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/"+id, `{"retention_days": `+days+`}`).status)
		}
	}
	retain("1")
	shell{node: n}.run(t, "backup "+place, 0, "1 tenant")
	retain("30")
	(&feed{tenant: "newer"}).write(t, n.URL)
	empty := start(t, 1).Nodes[0]

	for node, want := range map[*localcluster.Node]map[string]float64{n: {"a": 30, "newer": 30}, empty: {"a": 1, "_default": 1}} {
		shell{node: node}.run(t, "restore "+place, 0, "1 tenant")
		for id, days := range want {
			require.Equal(t, days, decode[map[string]any](t, call("GET", node.URL+"/admin/tenants/"+id, ""))["retention_days"], id)
		}
	}
}

// Nodes write under a new shard size as soon as its fences stand, which the catalog may hear of much later.
func TestABackupKeepsWhatWasWrittenUnderAShardSizeThatItsCatalogLacks(t *testing.T) {
	t.Parallel()
	old := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 4}).Nodes[0]
	f := &feed{tenant: "a"}
	place := t.TempDir()
	for _, shardSize := range []string{"1", "4"} {
		require.Equal(t, http.StatusOK, call("PUT", old.URL+"/admin/tenants/a", `{"partitions": `+shardSize+`}`).status)
	}
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, 2, f.send(old.URL, time.Now().Add(time.Minute).UnixMilli()).status/100)
	})
	shell{node: old}.run(t, "backup "+place, 0, "1 tenant")

	name := filepath.Join(place, "manifest.json")
	data, err := os.ReadFile(name)
	require.NoError(t, err)
	var file struct{ Manifest backup.Manifest }
	require.NoError(t, json.Unmarshal(data, &file))
	record := file.Manifest.Catalog.Tenants["a"]
	require.Len(t, record.Spans, 2)
	record.Spans = record.Spans[:1]
	file.Manifest.Catalog.Tenants["a"] = record
	data, err = json.Marshal(file.Manifest)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(name, fmt.Appendf(nil, `{"crc32": %d, "manifest": %s}`, crc32.ChecksumIEEE(data), data), 0o644))

	fresh := start(t, 1).Nodes[0]
	shell{node: fresh}.run(t, "restore --no-gap "+place, 0, "points")
	f.check(t, fresh)
}

// reportsOf has stopped nodes report for a recovery, and returns the flag that names the files.
func reportsOf(t *testing.T, nodes []*localcluster.Node) string {
	var files []string
	for _, n := range nodes {
		file := filepath.Join(t.TempDir(), "report.json")
		shell{node: n}.run(t, "recover --data "+n.Data+" --report "+file, 0, "--reports")
		files = append(files, file)
	}
	return " --reports " + strings.Join(files, ",")
}

// acceptLoss ends the marks of the recoveries so far, and waits until some nodes know of that.
func acceptLoss(t *testing.T, nodes []*localcluster.Node) {
	t.Helper()
	acceptLossBy(t, "/admin/tenants/_default", nodes)
}

func acceptLossBy(t *testing.T, path string, nodes []*localcluster.Node) {
	t.Helper()
	setting := fmt.Sprintf(`"loss_accepted_until":%d`, time.Now().Unix())
	eventually(t, func(t *assert.CollectT) {
		a := call("PUT", nodes[0].URL+path, "{"+setting+"}")
		require.Equal(t, http.StatusOK, a.status, a.body)
	})
	for _, n := range nodes {
		eventually(t, func(t *assert.CollectT) {
			require.Contains(t, call("GET", n.URL+"/admin/tenants/_default", "").body, setting)
		})
	}
}

func TestAClusterIsRecoveredFromAMinority(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ nodes, replicas, lost int }{{3, 3, 2}, {5, 5, 3}} {
		t.Run(fmt.Sprint(size.lost, " of ", size.nodes), func(t *testing.T) {
			t.Parallel()
			c, f := clustertest.Start(t, localcluster.Config{Nodes: size.nodes, Replicas: size.replicas, Partitions: 16}), &feed{tenant: "a"}
			lost, left := c.Nodes[:size.lost], slices.Clone(c.Nodes[size.lost:])
			f.write(t, left[0].URL)
			var ids []string
			for _, n := range lost {
				ids = append(ids, n.ID())
			}
			recoverFrom := func(n *localcluster.Node) string {
				return "recover --data " + n.Data + " --lost " + strings.Join(ids, ",")
			}
			shell{node: left[0]}.run(t, recoverFrom(left[0]), 1, "stop the node first")
			c.Stop()

			if len(left) > 1 {
				shell{node: left[0]}.run(t, recoverFrom(left[0])+" --accept-loss", 1, left[1].ID(), "--reports")
			}
			reports := reportsOf(t, left)
			for _, n := range left {
				shell{node: n}.run(t, recoverFrom(n)+reports, 0, "16 partitions", "may be gone", "catalog", "[a]", "Nothing has been changed")
				shell{node: n}.run(t, recoverFrom(n)+reports+" --accept-loss", 0, "16 partitions", "Done")
			}
			for _, n := range left {
				require.NoError(t, n.Start())
			}
			require.NoError(t, c.WaitReady(t.Context()))
			acceptLoss(t, left)
			f.write(t, left[0].URL)
			f.check(t, left...)
			for _, n := range lost {
				require.NoError(t, n.Wipe())
				require.NoError(t, n.Restart(t.Context()))
			}
			settle(t, size.replicas, c.Nodes...)
			awaitUp(t, c.Nodes...)
			left[0].Kill()
			f.check(t, lost...)
		})
	}
}

// Starting an empty node in a lost one's place comes naturally, and takes the lost one's id off the list of nodes.
func TestRecoverNamesALostNodeThatWasAlreadyReplaced(t *testing.T) {
	t.Parallel()
	c, f := clustertest.Start(t, localcluster.Config{Nodes: 3, Replicas: 2, Partitions: 6}), &feed{tenant: "a"}
	f.write(t, c.Nodes[0].URL)
	lost, id := c.Nodes[2], c.Nodes[2].ID()
	lost.Kill()
	require.NoError(t, lost.Wipe())
	require.NoError(t, lost.Restart(patiently(t)))
	c.Stop()

	shell{node: lost}.run(t, "recover --data "+lost.Data, 0, "replaced", id, "Nothing has been changed")
	shell{node: lost}.run(t, "recover --accept-loss --data "+lost.Data, 2, "--lost must")
	reports := reportsOf(t, c.Nodes)
	for _, n := range c.Nodes {
		shell{node: n}.run(t, "recover --accept-loss --data "+n.Data+" --lost "+id+reports, 0, "Done")
	}
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	settle(t, 2, c.Nodes...)
	acceptLoss(t, c.Nodes)
	f.write(t, lost.URL)
	f.check(t, c.Nodes...)
}

func TestAnOnlyReplicaIsReset(t *testing.T) {
	t.Parallel()
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1}).Nodes[0]
	(&feed{tenant: "old"}).write(t, n.URL)
	n.Stop()
	command := "recover --data " + n.Data + " --reset "
	shell{node: n}.run(t, command+"1", 1, "no partition 1")
	shell{node: n}.run(t, command+"0", 0, "start again empty", "[old]", "Nothing has been changed")
	shell{node: n}.run(t, command+"0 --accept-loss", 0, "Done")

	f := &feed{tenant: "a"}
	for range 2 {
		require.NoError(t, n.Restart(patiently(t)))
		acceptLoss(t, []*localcluster.Node{n})
		f.write(t, n.URL)
		f.check(t, n)
		n.Kill()
	}
}

func TestAPartitionWithNoReplicaLeftIsReset(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 5, Replicas: 2, Partitions: 1})
	(&feed{tenant: "a"}).write(t, c.Nodes[0].URL)
	lost := decode[[]partitionStatus](t, call("GET", c.Nodes[0].URL+"/admin/partitions", ""))[0].Replicas
	var left []*localcluster.Node
	for _, n := range c.Nodes {
		if slices.Contains(lost, n.ID()) {
			n.Kill()
		} else {
			left = append(left, n)
		}
	}
	heir := left[0]
	heir.Kill()
	command := "recover --data " + heir.Data + " --accept-loss --reset 0 --lost " + lost[0]
	shell{node: heir}.run(t, command, 1, lost[1]+" has a replica")
	shell{node: heir}.run(t, command+","+lost[1], 0, "start again empty", "Done")
	require.NoError(t, heir.Restart(patiently(t)))
	acceptLoss(t, left)

	f := &feed{tenant: "a"}
	f.write(t, left[1].URL)
	eventually(t, func(t *assert.CollectT) {
		p := decode[[]partitionStatus](t, call("GET", left[1].URL+"/admin/partitions", ""))[0]
		require.Len(t, p.Replicas, 2)
		require.NotContains(t, p.Replicas, lost[0])
		require.Empty(t, p.MovingTo)
	})
	f.check(t, left...)
}
