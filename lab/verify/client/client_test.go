package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/verify/client"
	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// notebook is a Recorder whose clock stands still.
type notebook struct {
	now    time.Duration
	mu     sync.Mutex
	events []record.Event
}

func (n *notebook) Now() time.Duration { return n.now }

func (n *notebook) Note(e record.Event) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.events = append(n.events, e)
}

func smallWorld() *world.World {
	return world.New(world.Spec{Prefix: "t", Start: 1_000_000, Warmup: time.Minute, Tenants: 2, Hosts: 24, SeriesPerHost: 2, Speed: 10})
}

func serve(t *testing.T, handler http.HandlerFunc) *client.Nodes {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	nodes := client.NewNodes([]string{server.URL})
	t.Cleanup(nodes.Close)
	return nodes
}

func TestSendersRetryWhatRealOnesWouldDrop(t *testing.T) {
	var requests atomic.Int64
	nodes := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		if requests.Add(1) <= 5 {
			w.WriteHeader(http.StatusBadRequest)
		}
	})
	w := smallWorld()
	notes := &notebook{now: w.Scrape - time.Millisecond}
	var left atomic.Int64
	left.Store(int64(len(w.Hosts)))
	stop := make(chan struct{})
	client.NewSenders(w, nodes, new(client.Tap), notes, func(b record.Batch) {
		if b.From == 0 && left.Add(-1) == 0 {
			close(stop)
		}
	}).Run(t.Context(), stop)

	acked, refused := map[record.Batch]bool{}, 0
	for _, e := range notes.events {
		switch {
		case e.Sent != nil:
			acked[*e.Sent] = false
		case e.Write != nil:
			require.Contains(t, acked, e.Write.Batch, "a batch must be noted before it leaves")
			acked[e.Write.Batch] = acked[e.Write.Batch] || e.Write.OK()
			require.Positive(t, e.Write.Left, "an answered request has left")
			require.Positive(t, e.Write.LeftBy)
			if e.Write.Status == http.StatusBadRequest {
				refused++
			}
		}
	}
	require.Equal(t, 5, refused)
	for b, ok := range acked {
		require.True(t, ok, b)
	}
}

func TestAnAnswerIsNotedWartsAndAll(t *testing.T) {
	const labels = `"__name__":"verify_load","host":"1","rack":"0","region":"eu-north","slot":"1"`
	nodes := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"data":{"result":[{"metric":{`+labels+`},"values":[[1001.5,"2"],[1000.001,"NaN"],[1001.5,"2"]]},
			{"metric":{`+labels+`,"extra":"x"},"values":[]}]},"tidemark":{"complete":true,"watermark":999.25}}`)
	})
	notes := new(notebook)
	client.NewReaders(smallWorld(), nodes, notes).Ask(t.Context(), 0, world.Question{Shape: world.Raw, Steps: 1})
	a := notes.events[0].Read.Answer
	require.EqualValues(t, 999_250, a.Watermark)
	require.Equal(t, record.Series{Key: 1, Slot: 1, Times: []int64{1_001_500, 1_000_001, 1_001_500}, Values: []float64{2, -1, 2}}, a.Series[0])
	require.Contains(t, a.Series[1].Strange, "extra")
}

func TestTheReceiverReadsAlertsAsAlertmanagerWould(t *testing.T) {
	var r client.Receiver
	notes := new(notebook)
	r.Record(smallWorld(), notes)
	post := func(org, labels string) int {
		body := `[{"labels":{` + labels + `},"annotations":{"value":"1060.500"},"startsAt":"1970-01-01T00:17:40.5Z"}]`
		req, reply := httptest.NewRequest(http.MethodPost, "/api/v2/alerts", strings.NewReader(body)), httptest.NewRecorder()
		req.Header.Set("X-Scope-OrgID", org)
		r.ServeHTTP(reply, req)
		return reply.Code
	}
	const noData = `"alertname":"NoData","rack":"1","host":"13","tenant":`
	post("t-1", noData+`"t-1"`)
	post("other", noData+`"other"`)
	post("t-0", noData+`"t-1"`)
	post("t-0", noData+`"t-0"`)
	r.SetDown(true)
	require.Equal(t, http.StatusServiceUnavailable, post("t-1", noData+`"t-1"`))

	require.Len(t, notes.events, 3)
	require.Equal(t, record.Notice{Tenant: 1, Alert: world.Alert{Rule: world.NoData, Rack: 1, Host: 13},
		Window: 1_060_500, StartsAt: 1_060_500, EndsAt: 1_300_000}, *notes.events[0].Notice)
	require.NotEmpty(t, notes.events[1].Notice.Garbled, "the header and the label disagree")
	require.NotEmpty(t, notes.events[2].Notice.Garbled, "the rack is another tenant's")
}
