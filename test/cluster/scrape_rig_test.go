//go:build slow

package cluster

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// scrapeEvery is the time between two scrapes, in milliseconds.
const scrapeEvery = 500

// A scrapeRig is a real cluster and an Alertmanager. Times are milliseconds since it began.
type scrapeRig struct {
	t        *testing.T
	nodes    []*localcluster.Node
	node     *localcluster.Node
	writeURL string
	began    int64
	done     chan struct{}
	tasks    sync.WaitGroup

	mu    sync.Mutex
	heard []string
}

func startScrapeRig(t *testing.T, nodes int, settings string, args ...string) *scrapeRig {
	r := &scrapeRig{t: t, done: make(chan struct{})}
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var alerts []struct {
			Labels           map[string]string
			StartsAt, EndsAt time.Time
		}
		_ = json.NewDecoder(request.Body).Decode(&alerts)
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, a := range alerts {
			text := fmt.Sprintf("%s fires from %d s", a.Labels["alertname"], (a.StartsAt.UnixMilli()-r.began)/1000)
			if a.EndsAt.Before(time.Now()) {
				text = fmt.Sprintf("%s resolved at %d s", a.Labels["alertname"], (a.EndsAt.UnixMilli()-r.began)/1000)
			}
			if !slices.Contains(r.heard, text) {
				r.heard = append(r.heard, text)
			}
		}
	}))
	t.Cleanup(alertmanager.Close)
	r.nodes = start(t, nodes, append(args, "--alertmanager", alertmanager.URL)...).Nodes
	r.node = r.nodes[0]
	r.writeURL = r.node.URL
	r.set(settings)
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNoContent, call("POST", r.node.URL+"/api/v2/write", "warm up=1").status)
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.began = time.Now().UnixMilli()
	t.Cleanup(func() { close(r.done); r.tasks.Wait() })
	return r
}

func (r *scrapeRig) set(settings string) {
	a := call("PUT", r.node.URL+"/admin/tenants/default", settings)
	require.Equal(r.t, http.StatusOK, a.status, a.body)
}

func (r *scrapeRig) put(group string) {
	a := call("POST", r.node.URL+"/prometheus/config/v1/rules/n", group)
	require.Equal(r.t, http.StatusAccepted, a.status, a.body)
}

func (r *scrapeRig) now() int64 { return time.Now().UnixMilli() - r.began }

func (r *scrapeRig) until(second int64) {
	time.Sleep(time.Duration(second*1000-r.now()) * time.Millisecond)
}

func (r *scrapeRig) pages() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return strings.Join(r.heard, "\n")
}

func (r *scrapeRig) point(at int64, v float64, name string, pairs ...string) prompb.TimeSeries {
	s := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: name}}, Samples: []prompb.Sample{{Timestamp: r.began + at, Value: v}}}
	for pair := range slices.Chunk(pairs, 2) {
		s.Labels = append(s.Labels, prompb.Label{Name: pair[0], Value: pair[1]})
	}
	return s
}

// sender sends one scrape at a time, in order, and repeats it until it is accepted. It rests for so long after each.
func (r *scrapeRig) sender(rest time.Duration, scrape func(at int64) []prompb.TimeSeries) {
	r.tasks.Go(func() {
		for at := int64(0); ; {
			pause := 50 * time.Millisecond
			if at <= r.now() && post(r.writeURL, remoteWrite(scrape(at)...)).status == http.StatusNoContent {
				at += scrapeEvery
				pause = rest
			}
			select {
			case <-r.done:
				return
			case <-time.After(pause):
			}
		}
	})
}

func staleValue() float64 { return math.Float64frombits(value.StaleNaN) }
