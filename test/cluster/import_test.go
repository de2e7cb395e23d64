package cluster

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// runWithCache is runFor for a command that keeps its progress in a cache folder.
func runWithCache(t *testing.T, n *localcluster.Node, cache, line string) (code int) {
	return runFor(t, n, waitLimit, []string{"XDG_CACHE_HOME=" + cache, "HOME=" + cache}, line)
}

// writeHourly gives the default tenant's series x a point for each of the last so many hours.
func writeHourly(t *testing.T, n *localcluster.Node, hours int) {
	series := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "x"}}}
	for h := hours; h > 0; h-- {
		series.Samples = append(series.Samples, prompb.Sample{Timestamp: time.Now().Add(-time.Duration(h)*time.Hour + 30*time.Minute).UnixMilli(), Value: 1})
	}
	eventually(t, func(t *assert.CollectT) {
		a := post(n.URL, remoteWrite(series))
		require.Equal(t, 2, a.status/100, a.body)
	})
}

// readBalancer sends each remote read to the node that pick names, or answers 403 if it names none. All else goes to one node.
func readBalancer(t *testing.T, usual *localcluster.Node, pick func(nthRead int64) *localcluster.Node) string {
	var reads atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		n := usual
		if r.URL.Path == "/api/v1/read" {
			n = pick(reads.Add(1))
		}
		if n == nil {
			http.Error(w, "the session has expired", http.StatusForbidden)
			return
		}
		target, _ := url.Parse(n.URL)
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// An import breaks off. The operator deletes the half-filled tenant, to start afresh, and runs the same command.
func TestAnImportIntoALaterTenantOfTheNameCopiesEverything(t *testing.T) {
	t.Parallel()
	importAgainAfter(t, "tenant delete a --yes")
}

// E313
func TestAnImportCopiesAgainWhatWasDeletedSinceItBrokeOff(t *testing.T) {
	t.Parallel()
	importAgainAfter(t, "delete --tenant a x --yes")
}

func importAgainAfter(t *testing.T, command string) {
	n := start(t, 1).Nodes[0]
	writeHourly(t, n, 300)
	source := readBalancer(t, n, func(nth int64) *localcluster.Node {
		if nth == 150 {
			return nil
		}
		return n
	})
	cache, line := t.TempDir(), "import --tenant a "+source+"/api/v1/read"
	require.Equal(t, 1, runWithCache(t, n, cache, line))
	require.Zero(t, runWithCache(t, n, cache, command))

	require.Zero(t, runWithCache(t, n, cache, line))
	require.Equal(t, 300, pointsIn(t, n, "a", "x[15d]"))
}

func TestAnImportCarriesOn(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	writeHourly(t, n, 300)
	var reads atomic.Int64
	source := readBalancer(t, n, func(nth int64) *localcluster.Node {
		if reads.Store(nth); nth == 150 {
			return nil
		}
		return n
	})
	cache, line := t.TempDir(), "import --tenant a "+source+"/api/v1/read"
	require.Equal(t, 1, runWithCache(t, n, cache, line))
	require.Zero(t, runWithCache(t, n, cache, line))
	require.Equal(t, 300, pointsIn(t, n, "a", "x[15d]"))
	require.Less(t, reads.Load(), int64(250), "it began again")
}

// The source has 90 days, and the tenant the default retention.
func TestAnImportFromAServerSaysThatItLeftOutOldPoints(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/default", `{"retention_days": 100}`).status)
	writeHourly(t, n, 90*24)
	code := runWithCache(t, n, t.TempDir(), "import --tenant a "+n.URL+"/api/v1/read")
	require.Equal(t, 3, code, "it copied %v of %d points", pointsIn(t, n, "a", "x[100d]"), 90*24)
}

// The folder is of a server that ran for an hour, a month ago, and so has only a log.
func TestAnImportOfALogSaysThatItLeftOutOldPoints(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	dir := t.TempDir()
	db, err := tsdb.Open(dir, nil, nil, tsdb.DefaultOptions(), nil)
	require.NoError(t, err)
	a := db.Appender(t.Context())
	_, err = a.Append(0, labels.FromStrings("__name__", "x"), time.Now().Add(-30*24*time.Hour).UnixMilli(), 1)
	require.NoError(t, err)
	require.NoError(t, a.Commit())
	require.NoError(t, db.Close())
	require.Equal(t, 3, runWithCache(t, n, t.TempDir(), "import "+dir))
}

// The source's old points end weeks before the tenant's retention begins.
func TestAnImportFindsOldPointsBeyondAGap(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/old", `{"retention_days": 100}`).status)
	backfill(t, n, &feed{tenant: "old"}, time.Now().Add(-80*24*time.Hour).UnixMilli())
	line := "import --tenant a --source-header X-Scope-OrgID:old " + n.URL + "/api/v1/read"
	require.Equal(t, 3, runWithCache(t, n, t.TempDir(), line))
	require.Zero(t, runWithCache(t, n, t.TempDir(), line+" --match another"))
}
