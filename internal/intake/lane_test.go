package intake_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api"
	"github.com/harborlight/tidemark/internal/api/access"
	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/api/writeapi"
	"github.com/harborlight/tidemark/internal/api/writeloop"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/convoy"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// tokenCatalog has a token of each tenant for each way in which one can be good or bad. Its ID is "tenant.kind".
type tokenCatalog struct{ access.Catalog }

func (tokenCatalog) Token(id string) (catalog.Token, bool) {
	owner, kind, _ := strings.Cut(id, ".")
	sum := sha256.Sum256([]byte("tm_" + id + "_secret"))
	token := catalog.Token{ID: id, Hash: sum[:], Tenant: owner, Scopes: []string{"write"}, Suspended: kind == "suspended"}
	switch kind {
	case "read":
		token.Scopes = []string{"read"}
	case "expired":
		token.ExpiresAt = 1
	case "forged":
		token.Hash = make([]byte, len(sum))
	}
	return token, true
}

func (tokenCatalog) Admit(c *tenant.Caller) error {
	if strings.HasSuffix(c.Token, ".revoked") {
		return tenant.ErrRevoked
	}
	return nil
}

func (tokenCatalog) HasTokenLease() bool        { return true }
func (tokenCatalog) CheckTokenLease() error     { return nil }
func (tokenCatalog) Generation(string) uint64   { return 0 }
func (tokenCatalog) Sync(context.Context) error { return nil }

// A describedIntake notes all that it is told of each request.
type describedIntake struct {
	writeapi.Intake
	mu     sync.Mutex
	told   map[string]string
	pauses int
}

func (in *describedIntake) Accept(ctx context.Context, r intake.Request) (intake.Written, error) {
	written, err := in.Intake.Accept(ctx, r)
	in.mu.Lock()
	defer in.mu.Unlock()
	if err == intake.ErrPaused {
		in.pauses++
	}
	r.Body, r.Task, r.Pause, r.BodyRead, r.Decoder = nil, nil, nil, nil, nil
	in.told[r.Tenant] = fmt.Sprintf("%+v %+v %+v", r, tenant.CallerOf(ctx), written)
	return written, err
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// randomBody returns the points of some hosts, of which a few may be new, repeated, contradicted or invalid.
func randomBody(random *rand.Rand, now time.Time) (path, contentType, encoding string, body []byte) {
	at := now.Add(oneOf(random, 0, 0, 0, 0, 0, -laneRound, -laneRound, -400*24*time.Hour, 2*time.Hour))
	count, value := 1+random.IntN(30), float64(random.IntN(2))
	each := func(separator string, format string) string {
		var parts []string
		for host := range count {
			parts = append(parts, strings.ReplaceAll(format, "HOST", fmt.Sprint(host)))
		}
		return strings.Join(parts, separator)
	}
	switch random.IntN(7) {
	case 0, 1, 2:
		series := oneOf(random, hosts("up", 0, count, at, value), hosts("up", 0, count, at, value), deltas(0, count, at, value), nil)
		if len(series) > 0 && random.IntN(8) == 0 {
			series[0].Exemplars = []prompb.Exemplar{{Timestamp: at.UnixMilli()}}
		}
		body, _ = (&prompb.WriteRequest{Timeseries: series}).Marshal()
		return oneOf(random, "/api/v1/write", "/prometheus/api/v1/push"), "application/x-protobuf", "snappy", snappy.Encode(nil, body)
	case 3:
		body, _ = (&writev2.Request{Symbols: []string{"", "__name__", "two"}, Timeseries: []writev2.TimeSeries{
			{LabelsRefs: []uint32{1, 2}, Samples: []writev2.Sample{{Timestamp: at.UnixMilli(), Value: value}}},
		}}).Marshal()
		return "/api/v1/write", "application/x-protobuf;proto=io.prometheus.write.v2.Request", "snappy", snappy.Encode(nil, body)
	case 4:
		lines := each("\n", fmt.Sprint("cpu,host=HOST load=", value, oneOf(random, "", fmt.Sprint(" ", at.UnixMilli()))))
		return oneOf(random, "/write", "/api/v2/write") + "?precision=" + oneOf(random, "ms", "ms", "ms", "weeks"), "text/plain", "", []byte(lines)
	case 5:
		points := each(",", fmt.Sprintf(`{"timeUnixNano": "%d", "asDouble": %v, "attributes": [{"key": "host", "value": {"stringValue": "HOST"}}]}`, at.UnixNano(), value))
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		fmt.Fprintf(w, `{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "heat", "gauge": {"dataPoints": [%s]}}]}]}]}`, points)
		_ = w.Close()
		return "/v1/metrics", "application/json", "gzip", packed.Bytes()
	}
	series := each(",", fmt.Sprintf(`{"metric": "jobs", "type": %q, "host": "HOST", "points": [[%d, %v]]}`, oneOf(random, "gauge", "count"), at.Unix(), value))
	return "/datadog/api/v1/series", "application/json", "", []byte(`{"series": [` + series + `]}`)
}

func randomRequest(random *rand.Rand, id string) *http.Request {
	path, contentType, encoding, body := randomBody(random, time.Now())
	seldom := func() bool { return random.IntN(30) == 0 }
	if seldom() {
		body = body[:random.IntN(len(body))]
	}
	if seldom() {
		path = oneOf(random, "/api/v1/write?extra_label=a=b", "/api/v1%2Fwrite", "/prometheus/write")
	}
	r := httptest.NewRequest(http.MethodPost, path, bytes.NewReader(body))
	token := "tm_" + id + ".good_secret"
	if random.IntN(8) == 0 {
		token = strings.Replace(token, "good", oneOf(random, "read", "expired", "forged", "suspended", "revoked"), 1)
	}
	if r.Header.Set("Authorization", oneOf(random, "Bearer ", "token ")+token); random.IntN(4) == 0 {
		r.SetBasicAuth("agent", token)
	}
	r.Header.Set("Content-Type", contentType)
	r.Header.Set("User-Agent", oneOf(random, "Prometheus/3", "OTel-OTLP-Exporter-Go", "datadogpy"))
	if encoding != "" {
		r.Header.Set("Content-Encoding", encoding)
	}
	for _, header := range [][2]string{
		{"X-Scope-OrgID", id}, {"X-Scope-OrgID", "other"}, {"X-Forwarded-For", "10.1.2.3, 10.0.0.1"}, {"X-Forwarded-For", "[::1]:80"},
		{"X-Forwarded-Host", "front"}, {"X-Tidemark-Source", "rack"}, {"X-Tidemark-Backfill", "true"}, {"X-Tidemark-Verbatim", "true"},
		{"Origin", "https://elsewhere.example"}, {"Sec-Fetch-Site", "cross-site"}, {"Content-Type", "text/html"}, {"Content-Encoding", "br"},
		{"X-Request-Id", "7"},
	} {
		if seldom() {
			r.Header.Add(header[0], header[1])
		}
	}
	return r
}

// offer does with a request what a sweep does, and reports whether the lane has taken it.
func offer(lane writeloop.Lane, c *convoy.Convoy, w http.ResponseWriter, r *http.Request, done func()) bool {
	head := rest.Head{URL: r.URL, Host: r.Host, RemoteAddr: r.RemoteAddr, Length: r.ContentLength}
	for name, values := range r.Header {
		if slices.ContainsFunc(values, func(value string) bool { return !head.Set(name, value) }) {
			return false
		}
	}
	write := lane(conntrack.Shortcut(r.Context()), &head)
	if write != nil {
		c.Add(step(func(t *convoy.Task) convoy.Next {
			if write.Store(r.Body, t) {
				return convoy.Pause
			}
			write.Answer(w)
			done()
			return convoy.Done
		}))
	}
	return write != nil
}

const laneRound = 20 * time.Second

// playRandomWrites returns all that the senders and the intake were told, and what was stored, and how many writes paused.
func playRandomWrites(t *testing.T, seed uint64, hasLane bool) (story []string, pauses int) {
	// A refusal names whichever series, metric or partition comes first.
	details := regexp.MustCompile(`[0-9]+|(fastest is|most of them to) [^.]*`)
	simulate(t, func(t *testing.T, c *cluster) {
		random, ids := rand.New(rand.NewPCG(seed, 0)), []string{"free", "few", "strict", "slow", "new"}
		c.configure("free", func(*tenant.Settings) {})
		c.configure("few", func(s *tenant.Settings) { s.MaxSeries = 15 })
		c.post("few", hosts("up", 0, 15, time.Now().Add(-time.Minute), 1)).is(t, http.StatusNoContent, "")
		c.configure("strict", func(s *tenant.Settings) { s.RejectedMetrics = []string{"up"} })
		c.configure("slow", func(s *tenant.Settings) { s.MaxPointsPerSecond = 0.01 })
		in := &describedIntake{Intake: c.intake, told: map[string]string{}}
		authorizer := access.NewAuthorizer("the administrator's", tokenCatalog{}, &c.clock)
		handler := api.Handler(writeapi.Routes(in), authorizer, slog.New(slog.NewTextHandler(io.Discard, nil)))
		lane := writeapi.Lane(in, authorizer.AuthorizeAtOnce)
		for range 25 {
			next := time.After(laneRound)
			c.slowPoints.Store(int64(oneOf(random, 0, 0, 0, 0, 0, 600*time.Millisecond)))
			if random.IntN(8) == 0 {
				c.leadAll(rpc.NodeID(1 + random.IntN(3)))
			}
			var sweep convoy.Convoy
			var answered sync.WaitGroup
			answers := make([]*httptest.ResponseRecorder, len(ids))
			for i, id := range ids {
				w, r := httptest.NewRecorder(), randomRequest(random, id)
				answers[i] = w
				if answered.Add(1); !hasLane || !offer(lane, &sweep, w, r, answered.Done) {
					go func() { defer answered.Done(); handler.ServeHTTP(w, r) }()
				}
			}
			sweep.Start()
			answered.Wait()
			for i, w := range answers {
				text := w.Body.String()
				if w.Code >= http.StatusBadRequest {
					text = details.ReplaceAllString(text, "")
				}
				story = append(story, fmt.Sprint(ids[i], " ", w.Code, " ", w.Header(), text, " ", in.told[ids[i]]))
			}
			<-next
		}
		for _, id := range ids {
			story = append(story, fmt.Sprint(c.stored(id)))
		}
		require.Zero(t, c.nodes[0].memory.Writes.Used())
		held, _ := c.nodes[0].scheduler.Writes().Load()
		require.Zero(t, held)
		pauses = in.pauses
	})
	return story, pauses
}

func TestTheLaneAndTheHandlerAnswerAndStoreAlike(t *testing.T) {
	for seed := range uint64(4) {
		want, _ := playRandomWrites(t, seed, false)
		got, pauses := playRandomWrites(t, seed, true)
		for i := range want {
			require.Equal(t, want[i], got[i], "seed %d, line %d", seed, i)
		}
		require.Greater(t, pauses, 10)
	}
}
