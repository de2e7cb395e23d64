package cluster

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

const mintedAtOnce = 1000

// mint writes a batch of series that nobody has written before.
func mint(base string, batch int) answer {
	series := make([]prompb.TimeSeries, mintedAtOnce)
	for i := range series {
		series[i].Labels = []prompb.Label{
			{Name: "__name__", Value: "checkouts_total"}, {Name: "batch", Value: fmt.Sprint(batch)},
			{Name: "request_id", Value: fmt.Sprintf("%0200d", batch*mintedAtOnce+i)},
		}
		series[i].Samples = []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: 1}}
	}
	return post(base, remoteWrite(series...), "X-Scope-OrgID", "culprit")
}

func TestASmallNodeRefusesTheTenantThatFillsItAndServesTheOthers(t *testing.T) {
	t.Parallel()
	// Unless it is stopped, the culprit takes several times the limit.
	const limit, senders, batches, enoughRefusals = 192 << 20, 8, 2000, 100
	// The race detector's own memory would be most of what is resident.
	args := func(int) []string { return []string{fmt.Sprintf("--memory=%dMiB", limit>>20)} }
	n := clustertest.Start(t, localcluster.Config{Binary: clustertest.Build(t), Nodes: 1, Partitions: 16, Args: args}).Nodes[0]
	decode[any](t, call("PUT", n.URL+"/admin/tenants/culprit", `{"max_series": 0, "max_new_series_per_second": 0, "max_points_per_second": 0}`))
	neighbour := &feed{tenant: "neighbour"}
	neighbour.write(t, n.URL)

	culprit, minting := errgroup.WithContext(t.Context())
	var next, refusals atomic.Int64
	acked := make([]bool, batches)
	for range senders {
		culprit.Go(func() error {
			for batch := int(next.Add(1)); batch < batches && refusals.Load() < enoughRefusals; batch = int(next.Add(1)) {
				a := mint(n.URL, batch)
				acked[batch] = a.status/100 == 2
				if !acked[batch] && (a.status != http.StatusServiceUnavailable || a.header.Get("Retry-After") == "") {
					return fmt.Errorf("status %d: %s", a.status, a.body)
				}
				if strings.HasPrefix(a.body, "memory: ") && strings.Contains(a.body, "tenant culprit is creating the most series") {
					refusals.Add(1)
				}
			}
			return nil
		})
	}
	go culprit.Wait()
	// On a starved machine any write can run out of time. But none of the neighbour's is refused for memory.
	for done := false; !done; time.Sleep(50 * time.Millisecond) {
		done = minting.Err() != nil
		if a := neighbour.send(n.URL, time.Now().UnixMilli()); a.status/100 != 2 {
			require.Regexp(t, "^(unavailable|overload): ", a.body)
		}
	}
	require.NoError(t, culprit.Wait())
	require.GreaterOrEqual(t, refusals.Load(), int64(enoughRefusals))

	neighbour.write(t, n.URL)
	newcomer := &feed{tenant: "newcomer"}
	newcomer.write(t, n.URL)
	newcomer.check(t, n)
	neighbour.check(t, n)
	require.Contains(t, acked, true)
	for batch, ok := range acked {
		if ok {
			requireMinted(t, n.URL, batch)
		}
	}
	process, err := procfs.NewProc(n.PID())
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	require.LessOrEqual(t, status.VmHWM, uint64(limit), "the most that was ever resident")
}

func requireMinted(t *testing.T, base string, batch int) {
	now := fmt.Sprint(time.Now().Add(time.Minute).Unix())
	query := url.Values{"query": {fmt.Sprintf(`sum(last_over_time(checkouts_total{batch="%d"}[1h]))`, batch)}, "start": {now}, "end": {now}, "step": {"1"}}
	var r reading
	eventually(t, func(t *assert.CollectT) {
		r = decode[reading](t, call("GET", base+"/api/v1/query_range?"+query.Encode(), "", "X-Scope-OrgID", "culprit"))
		require.True(t, r.Tidemark.Complete)
	})
	require.Len(t, r.Data.Result, 1, "batch %d was acknowledged", batch)
	require.Equal(t, fmt.Sprint(mintedAtOnce), r.Data.Result[0].Values[0][1], "of batch %d, which was acknowledged", batch)
}
