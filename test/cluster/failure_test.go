package cluster

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/vfs"
)

func TestOneThenTwoThenAllNodesAreKilled(t *testing.T) {
	t.Parallel()
	c, f := clustertest.Start(t, localcluster.Config{Nodes: 3}), &feed{tenant: "a"}
	f.write(t, c.Nodes[0].URL)
	f.send(c.Nodes[1].URL, f.acked[0])
	late := f.send(c.Nodes[2].URL, f.acked[0]-60_000)
	require.Equal(t, 2, late.status/100, late.body)
	f.check(t, c.Nodes...)

	c.Nodes[0].Kill()
	f.write(t, c.Nodes[1].URL)
	f.check(t, c.Nodes[1:]...)

	c.Nodes[1].Kill()
	last := c.Nodes[2].URL
	refused := f.send(last, time.Now().UnixMilli())
	require.Equal(t, http.StatusServiceUnavailable, refused.status)
	require.NotEmpty(t, refused.header.Get("Retry-After"))
	marked := decode[reading](t, f.ask(last, ""))
	require.False(t, marked.Tidemark.Complete)
	require.Len(t, marked.Tidemark.Missing, 8)
	require.True(t, strings.HasPrefix(marked.Warnings[0], "incomplete:"))
	require.Equal(t, http.StatusServiceUnavailable, f.ask(last, "&partial_response=false").status)

	c.Kill()
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	require.NoError(t, c.WaitReady(t.Context()))
	f.check(t, c.Nodes...)
}

func TestANodeThatStallsWhileAnotherIsDeadMarksNoAnswer(t *testing.T) {
	t.Parallel()
	c, f := clustertest.Start(t, localcluster.Config{Nodes: 3}), &feed{tenant: "a"}
	f.write(t, c.Nodes[0].URL)
	c.Nodes[0].Kill()
	f.check(t, c.Nodes[2])

	c.Nodes[1].Pause()
	time.AfterFunc(1200*time.Millisecond, c.Nodes[1].Resume)
	require.True(t, f.read(t, c.Nodes[2].URL))
}

func TestBadInputIsRefusedAndCostsNothing(t *testing.T) {
	t.Parallel()
	c, f := start(t, 1), &feed{tenant: "a"}
	base := c.Nodes[0].URL
	f.write(t, base)
	now := []prompb.Sample{{Timestamp: time.Now().UnixMilli()}}
	twice := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "m"}, {Name: "x", Value: "1"}, {Name: "x", Value: "2"}}, Samples: now}
	for says, a := range map[string]answer{
		"snappy":         post(base, "\x10not compressed"),
		"protobuf":       post(base, "\x03\x08\x0a\xff\xff"),
		`"x"`:            post(base, remoteWrite(twice)),
		"MiB":            post(base, "\xff\xff\xff\xff\x07"),
		"X-Scope-OrgID":  post(base, remoteWrite(), "X-Scope-OrgID", "a/b"),
		"parse error":    call("GET", base+"/api/v1/query?query=sum(", ""),
		"line ":          call("POST", base+"/prometheus/config/v1/rules/n", "name: g\nrules: [\n"),
		"max_series":     call("PUT", base+"/admin/tenants/a", `{"max_series": -1}`),
		"never narrowed": call("PUT", base+"/admin/tenants/a", `{"partitions": 1}`),
	} {
		assert.Equal(t, 4, a.status/100, a.body)
		assert.Contains(t, strings.ReplaceAll(a.body, `\"`, `"`), says)
	}
	f.write(t, base)
	f.check(t, c.Nodes...)
}

func TestADiskThatCannotBeTrustedIsRefilled(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(n *localcluster.Node, old string) error{
		"empty": func(n *localcluster.Node, _ string) error { return n.Wipe() },
		"old":   (*localcluster.Node).RestoreDisk,
		"damaged": func(n *localcluster.Node, _ string) error {
			return os.WriteFile(filepath.Join(n.Data, "catalog"), []byte("rubbish"), 0o644)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, f := start(t, 3), &feed{tenant: "a"}
			n, old := c.Nodes[0], filepath.Join(t.TempDir(), "old")
			n.Kill()
			require.NoError(t, n.SaveDisk(old))
			require.NoError(t, n.Restart(t.Context()))
			c.Nodes[2].Kill()
			f.write(t, n.URL)
			require.NoError(t, c.Nodes[2].Restart(t.Context()))

			before := n.ID()
			n.Kill()
			require.NoError(t, spoil(n, old))
			require.NoError(t, n.Restart(t.Context()))
			f.check(t, n)
			require.NotEqual(t, before, n.ID())
			settle(t, 3, c.Nodes...)
			c.Nodes[1].Kill()
			f.write(t, n.URL)
			f.check(t, n)
		})
	}
}

func TestADiskFromBeforeTheClusterGrewGivesNoShortAnswer(t *testing.T) {
	t.Parallel()
	// Without a --join, the others must find the first node.
	for name, prepare := range map[string]func(first *localcluster.Node, others []*localcluster.Node){
		"the others call": func(first *localcluster.Node, _ []*localcluster.Node) { dropFlags(first, "--join") },
		"it asks its seeds": func(first *localcluster.Node, others []*localcluster.Node) {
			first.Command = append(first.Command, "--join", others[0].Peer, "--peer-listen", localcluster.FreeAddress())
		},
		"its seeds are silent at first": func(first *localcluster.Node, others []*localcluster.Node) {
			first.Command = append(first.Command, "--join", others[0].Peer)
			for _, n := range others {
				n.Pause()
				time.AfterFunc(10*time.Second, n.Resume)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, f := start(t, 1), &feed{tenant: "a"}
			n, old := c.Nodes[0], filepath.Join(t.TempDir(), "old")
			f.write(t, n.URL)
			n.Kill()
			require.NoError(t, n.SaveDisk(old))
			require.NoError(t, n.Restart(t.Context()))
			for range 2 {
				_, err := c.Add(t.Context())
				require.NoError(t, err)
			}
			settle(t, 3, c.Nodes...)
			eventually(t, func(t *assert.CollectT) {
				saved, err := datadir.Dir{FS: vfs.OS(c.Nodes[1].Data)}.Catalog()
				require.NoError(t, err)
				p := saved.Placements[catalog.Group]
				require.True(t, len(p.Voters) == 3 && !p.Moving, "the catalog's own log has yet to grow")
			})
			f.write(t, n.URL)

			ctx, before := patiently(t), n.ID()
			n.Kill()
			require.NoError(t, n.RestoreDisk(old))
			prepare(n, c.Nodes[1:])
			require.NoError(t, n.Start())
			// It is asked from its first moment, ready or not.
			for deadline := time.Now().Add(waitLimit); ; time.Sleep(5 * time.Millisecond) {
				if a := f.ask(n.URL, ""); a.status == http.StatusOK && f.judge(t, a) {
					break
				}
				require.True(t, n.Running() && time.Now().Before(deadline), "the node gives no complete answer")
			}
			eventually(t, func(t *assert.CollectT) {
				require.NoError(t, n.WaitReady(ctx))
				require.NotEqual(t, before, n.ID())
			})
			f.write(t, n.URL)
			f.check(t, c.Nodes...)
		})
	}
}

// Such a command line is from an earlier release.
func TestASingleNodeDoesNotWaitForSeedsThatDoNotRun(t *testing.T) {
	t.Parallel()
	n, f := start(t, 1).Nodes[0], &feed{tenant: "a"}
	f.write(t, n.URL)
	n.Kill()
	n.Command = append(n.Command, "--join", localcluster.FreeAddress(), "--expect", "1")
	require.NoError(t, n.Restart(patiently(t)))
	f.check(t, n)
}

func TestANodeWithANewDiskIsReadyOnlyOnceAnotherMayFail(t *testing.T) {
	t.Parallel()
	c, f := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 128}), &feed{tenant: "a"}
	f.write(t, c.Nodes[0].URL)
	c.Nodes[0].Kill()
	require.NoError(t, c.Nodes[0].Wipe())
	require.NoError(t, c.Nodes[0].Restart(t.Context()))
	c.Nodes[1].Kill()
	f.write(t, c.Nodes[0].URL)
	f.check(t, c.Nodes[0])
}

func TestExistingTenantsDoWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	c, f := clustertest.Start(t, localcluster.Config{Nodes: 7, Partitions: 1, Replicas: 1}), &feed{tenant: "a"}
	holder := decode[[]partitionStatus](t, call("GET", c.Nodes[0].URL+"/admin/partitions", ""))[0].Leader
	var survivor *localcluster.Node
	for _, n := range c.Nodes {
		if n.ID() == holder {
			survivor = n
		}
	}
	f.write(t, survivor.URL)
	for _, n := range c.Nodes {
		if n != survivor {
			n.Kill()
		}
	}
	survivor.Stop()
	require.NoError(t, survivor.Restart(t.Context()))
	f.write(t, survivor.URL)
	f.check(t, survivor)

	newcomer := &feed{tenant: "b"}
	require.Equal(t, http.StatusServiceUnavailable, newcomer.send(survivor.URL, time.Now().UnixMilli()).status)
	require.False(t, newcomer.read(t, survivor.URL))
}

// The catalog's leader takes a second or two to notice that it is alone, and in that time it sets the fences.
func TestAReshardingThatLosesTheCatalogHalfwayStopsNoWrite(t *testing.T) {
	t.Parallel()
	c, f := clustertest.Start(t, localcluster.Config{Nodes: 7, Partitions: 2, Replicas: 1}), &feed{tenant: "a"}
	saved, err := datadir.Dir{FS: vfs.OS(c.Nodes[0].Data)}.Catalog()
	require.NoError(t, err)
	voters := saved.Placements[catalog.Group].Voters
	doomed := slices.DeleteFunc(slices.Clone(voters[1:]), func(id rpc.NodeID) bool {
		return id == saved.Placements[0].Voters[0] || id == saved.Placements[1].Voters[0]
	})
	spared := func(n *localcluster.Node) bool {
		return !slices.ContainsFunc(doomed, func(id rpc.NodeID) bool { return id.String() == n.ID() })
	}
	left := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *localcluster.Node) bool { return !spared(n) })
	settings := left[0].URL + "/admin/tenants/a"
	require.Equal(t, http.StatusOK, call("PUT", settings, `{"partitions": 1}`).status)
	for _, n := range left {
		f.write(t, n.URL)
	}
	go call("PUT", settings, `{"partitions": 2}`) // It answers only once the tenant is wide.
	time.Sleep(50 * time.Millisecond)
	for _, n := range slices.DeleteFunc(slices.Clone(c.Nodes), spared) {
		n.Kill()
	}
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		f.write(t, left[0].URL)
	}
	for _, at := range slices.Clone(f.acked) {
		eventually(t, func(t *assert.CollectT) { require.Equal(t, 2, f.send(left[1].URL, at).status/100) })
	}
	f.check(t, left...)
}

func TestANodeOfAnotherClusterSaysSoAndStops(t *testing.T) {
	t.Parallel()
	ours, theirs := start(t, 2), start(t, 1)
	theirs.Kill()
	n := ours.Nodes[1]
	n.Kill()
	require.NoError(t, n.RestoreDisk(theirs.Nodes[0].Data))
	require.NoError(t, n.Start())
	<-n.Exited()
	n.Kill()
	log, err := os.ReadFile(n.Log())
	require.NoError(t, err)
	require.Contains(t, string(log), "check --join")
}
