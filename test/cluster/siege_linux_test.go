package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

var (
	floodNames = flag.String("flood.names", "", "a regular expression for the floods of TestFloods; by default, a few that once filled a node")
	floodFor   = flag.Duration("flood.for", 3*time.Second, "how long each flood lasts")
	floodWait  = flag.Duration("flood.wait", waitLimit, "how long the honest tenant waits for an answer or a page")
	floodSeed  = flag.Uint64("flood.seed", 1, "the seed of the floods' random choices")
)

const (
	floodMemory = 256 << 20
	// receiversURL stands, in a pager's configuration, for the server that has the receivers /fickle and /silent.
	receiversURL = "http://receivers"
)

// A flood is requests that some tenants send without pause, to all nodes.
type flood struct {
	name             string
	tenants, clients int
	// usual floods run by default.
	usual bool
	// honestRule is the expression of the honest tenant's alert, if it is not a plain selector.
	honestRule string
	// honestPager has the honest tenant paged by a pager of its own.
	honestPager bool
	// prepare is sent once for each tenant, before the flood.
	prepare func() []request
	next    func(*rand.Rand) request
}

type request struct {
	method, path, body string
	headers            []string
	// unread has the client wait a while and hang up, without reading the answer's body.
	unread bool
}

// A siege is three small nodes with authentication, and an honest tenant that writes, reads and is paged.
type siege struct {
	nodes  []*localcluster.Node
	honest string
	client *http.Client
	// receivers is the true receiversURL.
	receivers string

	mu sync.Mutex
	// unpaged has the timestamp of each breach for which no page has come.
	unpaged                    map[string]time.Time
	refusedOnce                map[string]bool
	slowestPage, slowestHonest time.Duration
	honestFailures             int
	outcomes                   map[string]int
	slowestWithTimeout         time.Duration
	peak                       uint64
}

func startSiege(t *testing.T, binary string, f flood) *siege {
	s := &siege{unpaged: map[string]time.Time{}, refusedOnce: map[string]bool{}, outcomes: map[string]int{}}
	s.client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000, DisableCompression: true}}
	t.Cleanup(s.client.CloseIdleConnections)
	alertmanager := httptest.NewServer(http.HandlerFunc(s.receivePages))
	t.Cleanup(alertmanager.Close)
	s.receivers = alertmanager.URL
	args := []string{
		fmt.Sprintf("--memory=%dMiB", floodMemory>>20), "--alertmanager", alertmanager.URL,
		"--admin-token", adminToken, "--cluster-secret", "a-secret-shared-by-the-nodes",
	}
	s.nodes = clustertest.Start(t, localcluster.Config{
		Binary: binary, Nodes: 3, Partitions: 8, Env: []string{"GOMAXPROCS=2"}, Args: func(int) []string { return args },
	}).Nodes
	var watchers sync.WaitGroup
	for _, n := range s.nodes {
		watchers.Go(func() { s.watchMemory(t, n) })
	}
	t.Cleanup(watchers.Wait)

	base := s.nodes[0].URL
	s.honest = s.addTenant(t, "honest")
	if f.honestPager {
		require.Equal(t, http.StatusCreated, s.send(t.Context(), s.nodes[0], s.honest, putPager(honestPager)))
		clear(s.outcomes)
	}
	group := "name: g\ninterval: 1s\nrules:\n- {alert: Honest, expr: '" + cmp.Or(f.honestRule, "breach") + "'}\n"
	decode[any](t, call("POST", base+"/prometheus/config/v1/rules/n", group, bearer(s.honest)...))
	return s
}

// addTenant returns its token. With the usual lateness, its rules would not run before the flood was over.
func (s *siege) addTenant(t *testing.T, id string) string {
	token := issue(t, s.nodes[0].URL, id, "write", "read", "rules", "dashboards").Token
	decode[any](t, call("PUT", s.nodes[0].URL+"/admin/tenants/"+id, `{"lateness_seconds": 1, "receivers_may_be_private": true}`, bearer(adminToken)...))
	return token
}

// watchMemory kills a node that passes its --memory, so that it can't take the machine with it.
func (s *siege) watchMemory(t *testing.T, n *localcluster.Node) {
	for pid := n.PID(); t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
		resident := max(residentWithChildren(pid), statusOf(pid).VmHWM)
		s.mu.Lock()
		s.peak = max(s.peak, resident)
		s.mu.Unlock()
		if resident > floodMemory {
			t.Errorf("%s had %d MiB resident", n.Name, resident>>20)
			n.Kill()
			return
		}
	}
}

func (s *siege) receivePages(w http.ResponseWriter, r *http.Request) {
	var message struct {
		GroupKey string
		Alerts   []struct{ Labels map[string]string }
	}
	// A page that is lost here is missed by the test.
	switch r.URL.Path {
	case "/silent":
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	case "/fickle":
		_ = json.NewDecoder(r.Body).Decode(&message)
	default:
		_ = json.NewDecoder(r.Body).Decode(&message.Alerts)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if message.GroupKey != "" && !s.refusedOnce[message.GroupKey] {
		s.refusedOnce[message.GroupKey] = true
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	for _, a := range message.Alerts {
		if at, ok := s.unpaged[a.Labels["breach"]]; ok {
			s.slowestPage = max(s.slowestPage, time.Since(at))
			delete(s.unpaged, a.Labels["breach"])
		}
	}
}

// breach writes a new series for which the honest tenant must be paged, and reads it back from another node.
func (s *siege) breach(t *testing.T, number int) {
	at := time.Now()
	id := strconv.Itoa(number)
	s.mu.Lock()
	s.unpaged[id] = at
	s.mu.Unlock()
	body := remoteWrite(prompb.TimeSeries{
		Labels:  []prompb.Label{{Name: "__name__", Value: "breach"}, {Name: "breach", Value: id}},
		Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: 1}},
	})
	s.untilServed(t, func() answer { return post(s.nodes[number%3].URL, body, bearer(s.honest)...) })
	form := url.Values{"query": {`breach{breach="` + id + `"}`}, "partial_response": {"false"}, "time": {fmt.Sprint(at.Unix() + 1)}}
	a := s.untilServed(t, func() answer {
		return call("GET", s.nodes[(number+1)%3].URL+"/api/v1/query?"+form.Encode(), "", bearer(s.honest)...)
	})
	if !t.Failed() {
		assert.Contains(t, a.body, `"breach":"`+id+`"`)
	}
}

func (s *siege) untilServed(t *testing.T, send func() answer) answer {
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		a := send()
		served := a.status/100 == 2
		s.mu.Lock()
		s.slowestHonest = max(s.slowestHonest, time.Since(began))
		if !served {
			s.honestFailures++
			if s.honestFailures == 1 {
				t.Logf("the honest tenant got %d: %.300s", a.status, a.body)
			}
		}
		s.mu.Unlock()
		if served || t.Failed() || !assert.Less(t, time.Since(began), *floodWait, a.body) {
			return a
		}
	}
}

func (s *siege) awaitPages(t *testing.T) {
	paged := assert.EventuallyWithT(t, func(c *assert.CollectT) {
		s.mu.Lock()
		defer s.mu.Unlock()
		require.True(c, len(s.unpaged) == 0 || t.Failed(), "no page for %v", s.unpaged)
	}, *floodWait, 100*time.Millisecond)
	if !paged {
		for _, path := range []string{"/api/v1/watermark", "/api/v1/rules?exclude_alerts=true", "/alertmanager/api/v2/receivers", "/alertmanager/api/v2/alerts"} {
			t.Logf("%s: %.20000s", path, call("GET", s.nodes[0].URL+path, "", bearer(s.honest)...).body)
		}
	}
}

// send returns the status of the answer, or 0 if there was none.
func (s *siege) send(ctx context.Context, n *localcluster.Node, token string, r request) int {
	if r.path == "/alertmanager/config" {
		r.body = strings.ReplaceAll(r.body, receiversURL, s.receivers)
	}
	req, err := http.NewRequestWithContext(ctx, r.method, n.URL+r.path, strings.NewReader(r.body))
	if err != nil {
		return 0
	}
	headers := bearer(token, r.headers...)
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	began := time.Now()
	resp, err := s.client.Do(req)
	took := time.Since(began)
	status := 0
	if err == nil {
		status = resp.StatusCode
		if r.unread {
			time.Sleep(2 * time.Second)
		} else {
			_, _ = io.Copy(io.Discard, resp.Body)
		}
		_ = resp.Body.Close()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if ctx.Err() == nil {
		s.outcomes[strconv.Itoa(status)]++
	}
	if strings.Contains(r.path, "timeout=") {
		s.slowestWithTimeout = max(s.slowestWithTimeout, took)
	}
	return status
}

func (s *siege) endure(t *testing.T, f flood) {
	s.breach(t, 0)
	s.awaitPages(t)
	s.slowestPage = 0
	s.slowestHonest = 0

	var tokens []string
	for i := range f.tenants {
		tokens = append(tokens, s.addTenant(t, fmt.Sprint("hostile", i)))
	}
	if f.prepare != nil {
		for i, r := range f.prepare() {
			for _, token := range tokens {
				if !t.Failed() {
					s.send(t.Context(), s.nodes[i%3], token, r)
				}
			}
		}
		s.mu.Lock()
		t.Logf("preparing got %v, and left at most %d MiB resident", s.outcomes, s.peak>>20)
		clear(s.outcomes)
		s.mu.Unlock()
	}

	ctx, cancel := context.WithTimeout(t.Context(), *floodFor)
	defer cancel()
	var all sync.WaitGroup
	for i := range f.clients {
		all.Go(func() {
			random := rand.New(rand.NewPCG(*floodSeed, uint64(i)))
			for ctx.Err() == nil && !t.Failed() {
				s.send(ctx, s.nodes[i/f.tenants%3], tokens[i%f.tenants], f.next(random))
			}
		})
	}
	for number := 1; ctx.Err() == nil && !t.Failed(); number++ {
		all.Go(func() { s.breach(t, number) })
		time.Sleep(500 * time.Millisecond)
	}
	all.Wait()
	s.awaitPages(t)
	s.mu.Lock()
	defer s.mu.Unlock()
	t.Logf("resident %d MiB; slowest page %.1f s; slowest honest request %.1f s, %d refused; slowest with a timeout of 1 s %.1f s; statuses %v",
		s.peak>>20, s.slowestPage.Seconds(), s.slowestHonest.Seconds(), s.honestFailures, s.slowestWithTimeout.Seconds(), s.outcomes)
}
