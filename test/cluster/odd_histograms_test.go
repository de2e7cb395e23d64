package cluster

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/codec"
)

var oddSeeds = flag.Uint64("odd.seeds", 3, "how many seeds TestOddHistogramsAndDeltasAreStoredOrRefusedAndCanBeRead runs")

const oddStreams, oddSeconds = 6, 20

// The points share few series and times, so most are read back and compared with, or added to, one of another format.
func TestOddHistogramsAndDeltasAreStoredOrRefusedAndCanBeRead(t *testing.T) {
	t.Parallel()
	n := start(t, 1, "--memory", "1GiB", "--block-duration", "2s").Nodes[0]
	for seed := range *oddSeeds {
		tenant := oddTenant{t, n.URL, fmt.Sprint("seed-", seed), time.Now().Unix() - 60}
		tenant.write(rand.New(rand.NewPCG(seed, 340)))
		tenant.query()
		tenant.readRemotely()
		if seed == 0 {
			awaitSealed(t, n)
			tenant.query()
			tenant.readRemotely()
		}
	}
	require.Zero(t, ownMetric(n, "tidemark_crashed_work_total"))
}

type oddTenant struct {
	t          *testing.T
	base, name string
	// began is the Unix second of its first point.
	began int64
}

func (o oddTenant) post(r oddRequest) answer {
	return call("POST", o.base+r.path, r.body, append(r.headers, "X-Scope-OrgID", o.name)...)
}

// send retries as a sender would.
func (o oddTenant) send(r oddRequest) answer {
	a := o.post(r)
	if a.status == http.StatusServiceUnavailable {
		require.NotContains(o.t, a.body, "bug")
		eventually(o.t, func(t *assert.CollectT) {
			a = o.post(r)
			require.NotEqual(t, http.StatusServiceUnavailable, a.status, a.body)
		})
	}
	return a
}

func (o oddTenant) write(random *rand.Rand) {
	stored := map[string]bool{}
	for range 40 {
		for _, format := range oddFormats {
			r, err := format.request(oddPoint{random, random.IntN(oddStreams), random.IntN(2) == 0, (o.began + random.Int64N(oddSeconds)) * 1000})
			require.NoError(o.t, err)
			a := o.send(r)
			if a.status/100 != 2 {
				require.Equal(o.t, http.StatusBadRequest, a.status, "%s, %s: %s", o.name, format.name, a.body)
				require.Regexp(o.t, "is invalid: |already has another|has another writer", a.body, "%s, %s", o.name, format.name)
			} else if stored[format.name] = true; random.IntN(4) == 0 {
				again := o.send(r)
				require.Equal(o.t, a.status, again.status, "%s, a retry of %s: %s", o.name, format.name, again.body)
			}
		}
	}
	require.Len(o.t, stored, len(oddFormats))
}

func (o oddTenant) query() {
	for _, expr := range []string{
		"X", "sum(X)", "avg(X)", "X + X offset 1s", "X - X offset 2s", "X / 0", "X == X offset 1s", "-X",
		"rate(X[5s])", "sum(rate(X[9s]))", "increase(X[20s])", "irate(X[5s])", "delta(X[5s])", "idelta(X[5s])", "resets(X[9s])", "changes(X[9s])",
		"sum_over_time(X[5s])", "avg_over_time(X[5s])", "sum(sum_over_time(X[5s:1s]))", "histogram_quantile(0.9, X)",
		"histogram_quantile(0.1, sum(rate(X[9s])))", "histogram_fraction(-1, 2, X)", "histogram_stddev(X)", "histogram_count(rate(X[5s]))",
	} {
		for _, temporality := range []string{"", "delta"} {
			// The formats are several writers of one series, so only an answer that names its writers is complete.
			for _, writers := range []string{``, `__replica__!~"second-writer-.+"`, `__replica__=~"second-writer-.+"`} {
				query := strings.ReplaceAll(expr, "X", fmt.Sprintf("odd_v{__temporality__=%q, %s}", temporality, writers))
				a := o.send(oddRequest{path: fmt.Sprintf("/api/v1/query_range?partial_response=%t&step=1&start=%d&end=%d&query=%s",
					writers == "", o.began, o.began+oddSeconds, url.QueryEscape(query))})
				assert.Equal(o.t, http.StatusOK, a.status, "%s, %s: %.300s", o.name, query, a.body)
			}
		}
	}
}

func (o oddTenant) readRemotely() {
	readOf := func(kind prompb.ReadRequest_ResponseType, secondWriters prompb.LabelMatcher_Type) string {
		query := &prompb.Query{EndTimestampMs: time.Now().UnixMilli(), Matchers: []*prompb.LabelMatcher{
			{Name: "__name__", Value: "odd_v"}, {Type: secondWriters, Name: "__replica__", Value: "second-writer-.+"},
		}}
		body, err := (&prompb.ReadRequest{Queries: []*prompb.Query{query}, AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{kind}}).Marshal()
		require.NoError(o.t, err)
		a := o.send(oddRequest{"/api/v1/read", string(snappy.Encode(nil, body)), []string{"Content-Type", "application/x-protobuf"}})
		require.Equal(o.t, http.StatusOK, a.status, "%s, %v: %.300s", o.name, kind, a.body)
		return a.body
	}
	read := func(kind prompb.ReadRequest_ResponseType) string {
		readOf(kind, prompb.LabelMatcher_RE)
		return readOf(kind, prompb.LabelMatcher_NRE)
	}
	var samples prompb.ReadResponse
	body, err := snappy.Decode(nil, []byte(read(prompb.ReadRequest_SAMPLES)))
	require.NoError(o.t, errors.Join(err, samples.Unmarshal(body)))
	require.Len(o.t, samples.Results[0].Timeseries, 2*oddStreams, "%s: all formats share the series", o.name)

	streamed := map[string]bool{}
	for frames := codec.NewReader([]byte(read(prompb.ReadRequest_STREAMED_XOR_CHUNKS))); frames.Len() > 0; {
		size, _ := frames.Uvarint(), frames.Uint32() // The second is a checksum.
		var frame prompb.ChunkedReadResponse
		require.NoError(o.t, errors.Join(frame.Unmarshal(frames.Take(int(size))), frames.Err()), o.name)
		for _, s := range frame.ChunkedSeries {
			streamed[fmt.Sprint(s.Labels)] = true
		}
	}
	require.Len(o.t, streamed, 2*oddStreams, o.name)
}
