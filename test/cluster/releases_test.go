package cluster

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
	"github.com/harborlight/tidemark/internal/release"
)

const (
	fixtureFile  = "fixture.json"
	fixtureNodes = 3
	// gapTenant has a recording rule with a gap.
	gapTenant = "gap"
	// heldTenant has lost the node through which it wrote.
	heldTenant = "held"
)

// A fixture is what a release left behind: the data folders of a killed cluster, a backup and a bucket. With them
// come the answers that the release gave, which every later release must give too.
type fixture struct {
	// dir is where the fixture is unpacked.
	dir       string
	Version   release.Version
	Token     string
	HeldSince time.Time
	Ended     time.Time
	Questions []question
}

// A medium is one of the places where a fixture has data. Each holds all that the ones before it do.
type medium int

const (
	inBucket medium = iota
	inBackup
	inFolders
)

// A question is a GET request, with the release's answer. Only the named fields of the answer count, at any depth.
type question struct {
	Needs        medium
	Tenant, Path string
	Fields       []string
	Answer       json.RawMessage
}

func TestTheDataOfEachReleaseIsStillRead(t *testing.T) {
	t.Parallel()
	if *recordRelease != "" {
		recordFixture(t, "testdata/releases/"+*recordRelease+".zip")
	}
	paths, err := filepath.Glob("testdata/releases/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		for name, test := range map[string]func(fixture, *testing.T){
			"folders": fixture.testFolders, "backup": fixture.testBackup, "bucket": fixture.testBucket,
		} {
			t.Run(strings.TrimSuffix(filepath.Base(path), ".zip")+"/"+name, func(t *testing.T) {
				t.Parallel()
				test(unpackFixture(t, path), t)
			})
		}
	}
}

func unpackFixture(t *testing.T, path string) fixture {
	packed, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer packed.Close()
	f := fixture{dir: t.TempDir()}
	require.NoError(t, os.CopyFS(f.dir, packed))
	text, err := os.ReadFile(filepath.Join(f.dir, fixtureFile))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &f))
	return f
}

func (f fixture) backup() string { return filepath.Join(f.dir, "backup") }

func (f fixture) bucket() string { return "file://" + filepath.Join(f.dir, "bucket") }

// start runs this build on the fixture's folders. The nodes' clocks go on from the end of the recording, so that the
// hold is still open, and the rules have no years to catch up on, whenever the test runs.
func (f fixture) start(t *testing.T) *localcluster.Cluster {
	behind := filepath.Join(f.dir, "clock")
	require.NoError(t, os.WriteFile(behind, []byte(time.Since(f.Ended.Add(time.Second)).String()), 0o644))
	return clustertest.Start(t, localcluster.Config{
		Dir: f.dir, Nodes: fixtureNodes, Env: []string{"TIDEMARK_FAST_CLOCK=" + behind},
		Args: func(int) []string { return []string{"--bucket", f.bucket()} },
	})
}

func (f fixture) testFolders(t *testing.T) {
	c := f.start(t)
	n := c.Nodes[0]
	f.check(t, inFolders, c.Nodes...)
	f.checkHold(t, n)

	if f.Version >= release.V11 {
		eventually(t, func(t *assert.CollectT) { require.Equal(t, adminapi.Unfinalized, upgradeOf(t, n).Stage) })
		eventually(t, func(t *assert.CollectT) { shell{node: n}.run(t, "upgrade finalize", 0) })
	}
	awaitFinalized(t, n)
	added := &feed{tenant: fixtureTenant}
	backfill(t, n, added, sealedRound)
	takeSnapshot(t, n, 0)
	takeSnapshot(t, n, 1)
	killAndRestart(t, c)
	f.check(t, inFolders, c.Nodes...)
	m := team{t: t, id: fixtureTenant, url: n.URL}
	require.True(t, added.judge(t, m.must("GET", strictQuery("cpu.load[1h]", savedRound), "")))
	f.checkHold(t, n)

	held := team{t: t, id: heldTenant, url: n.URL}
	// Its retry horizon of an hour is also how long a gap takes to be confirmed. The hold alone must keep the page back.
	held.must("PUT", "/admin/tenants/"+held.id, `{"confirm_seconds": 0}`)
	f.checkHold(t, n)
	eventually(t, func(t *assert.CollectT) {
		held.call("POST", "/admin/tenants/"+held.id+"/release", "")
		require.Contains(t, held.call("GET", "/api/v1/alerts", "").body, `"Silent"`, "the page never came")
	})
	if f.Version >= release.V9 {
		checkTeam(t, n)
	}
	f.checkToken(t, n)
}

func (f fixture) testBackup(t *testing.T) {
	n := start(t, 1).Nodes[0]
	shell{node: n}.run(t, "restore --no-gap "+f.backup(), 0)
	if f.Version >= release.V11 { // A copy may have been behind its original.
		team{t, n.URL, copiedTenant}.must("PUT", "/admin/tenants/"+copiedTenant, fmt.Sprintf(`{"loss_accepted_until": %d}`, time.Now().Unix()))
	}
	f.check(t, inBackup, n)
}

func (f fixture) testBucket(t *testing.T) {
	n := start(t, 1).Nodes[0]
	shell{node: n}.run(t, "restore --from-bucket "+f.bucket(), 0)
	acceptLoss(t, []*localcluster.Node{n})
	f.check(t, inBucket, n)
}

func killAndRestart(t *testing.T, c *localcluster.Cluster) {
	c.Kill()
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	require.NoError(t, c.WaitReady(patiently(t)))
}

// check requires the recorded answer to each question that the medium has the data for.
func (f fixture) check(t *testing.T, from medium, nodes ...*localcluster.Node) {
	for _, n := range nodes {
		for _, q := range f.Questions {
			if q.Needs > from {
				continue
			}
			want := fieldsOf(decode[any](t, answer{status: http.StatusOK, body: string(q.Answer)}), q.Fields)
			require.NotEmpty(t, want, q.Path)
			eventually(t, func(t *assert.CollectT) {
				got := decode[any](t, call("GET", n.URL+q.Path, "", "X-Scope-OrgID", q.Tenant))
				require.Equal(t, want, fieldsOf(got, q.Fields), q.Path)
			})
		}
		checkHalves(t, from, n)
	}
}

// checkHalves requires each point of each half of the pair. The oldest releases had no query for that.
func checkHalves(t *testing.T, from medium, n *localcluster.Node) {
	m := team{t: t, id: fixtureTenant, url: n.URL}
	for _, round := range []int64{sealedRound, savedRound, loggedRound}[:from+1] {
		for half, seconds := range pairScrapes() {
			var want [][2]any
			for _, point := range scrapes(round, seconds...) {
				want = append(want, [2]any{float64(point.Timestamp) / 1000, fmt.Sprint(point.Value)})
			}
			got := decode[reading](t, m.must("GET", strictQuery(`paired{__replica__="`+half+`"}[5m]`, round+120_000), ""))
			require.Len(t, got.Data.Result, 1)
			require.Equal(t, want, got.Data.Result[0].Values)
		}
	}
}

func strictQuery(expr string, at int64) string {
	params := url.Values{"query": {expr}, "time": {fmt.Sprint(at / 1000)}, "partial_response": {"false"}}
	return "/api/v1/query?" + params.Encode()
}

// fieldsOf returns each of the named fields in a JSON value, with its name.
func fieldsOf(value any, names []string) (found [][2]any) {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			found = append(found, fieldsOf(element, names)...)
		}
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(value)) {
			if slices.Contains(names, name) {
				found = append(found, [2]any{name, value[name]})
			} else {
				found = append(found, fieldsOf(value[name], names)...)
			}
		}
	}
	return found
}

// checkHold requires that the held tenant's watermark stays before the loss of its node, and that nobody is paged.
func (f fixture) checkHold(t *testing.T, n *localcluster.Node) {
	m := team{t: t, id: heldTenant, url: n.URL}
	for range 4 {
		time.Sleep(500 * time.Millisecond)
		a := m.must("GET", "/api/v1/watermark", "")
		mark := decode[struct{ Watermark *float64 }](t, a).Watermark
		require.NotNil(t, mark, a.body)
		require.LessOrEqual(t, *mark, float64(f.HeldSince.Unix()+1), a.body)
		require.NotContains(t, m.must("GET", "/api/v1/alerts", "").body, `"Silent"`)
	}
}

// checkToken turns authentication on, and requires that the recorded token reads and does nothing else.
func (f fixture) checkToken(t *testing.T, n *localcluster.Node) {
	n.Kill()
	n.Command = append(n.Command, "--admin-token", "the-administrator's-long-token")
	require.NoError(t, n.Restart(patiently(t)))
	bearer := []string{"Authorization", "Bearer " + f.Token}
	eventually(t, func(t *assert.CollectT) {
		a := call("GET", n.URL+strictQuery(`count({"disk.used"})`, sealedRound+60_000), "", bearer...)
		require.Contains(t, a.body, `"20"`)
	})
	require.Equal(t, http.StatusForbidden, call("POST", n.URL+"/api/v2/write", "m value=1", bearer...).status)
}

func upgradeOf(t require.TestingT, n *localcluster.Node) adminapi.Upgrade {
	return decode[adminapi.Upgrade](t, call("GET", n.URL+"/admin/upgrade", ""))
}

func awaitFinalized(t *testing.T, n *localcluster.Node) {
	newest := release.Supported().Newest
	want := adminapi.Upgrade{ClusterVersion: newest, NewestVersion: newest, Stage: adminapi.Finalized}
	eventually(t, func(t *assert.CollectT) { require.Equal(t, want, upgradeOf(t, n)) })
}
