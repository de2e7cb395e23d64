package promapi_test

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/promapi"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	series "github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
)

type server struct {
	*querytest.Cluster
	mux *http.ServeMux
}

func start(t testing.TB) server {
	s := server{querytest.New(t, querytest.Config{Nodes: 3, Partitions: 2}), http.NewServeMux()}
	s.AddTenant("t", func(s *tenant.Settings) { s.MaxQuerySeries, s.RetentionDays = 4, 36_000 })
	s.SetWatermark(0, 20_250)
	s.SetWatermark(1, 21_000)
	for _, route := range promapi.Routes(promapi.Config{Engine: s.Nodes[0], Scheduler: scheduler.New(clock.System(), scheduler.Idle(1), nil), Clock: clock.System(), Version: "1.2.3"}) {
		s.mux.HandleFunc(route.Pattern, func(w http.ResponseWriter, r *http.Request) { route.Serve(w, r, "t") })
	}
	return s
}

func (s server) call(method, path string, form url.Values) *httptest.ResponseRecorder {
	r := httptest.NewRequest(method, "/api/v1/"+path+"?"+form.Encode(), nil)
	if method == http.MethodPost {
		r = httptest.NewRequest(method, "/api/v1/"+path, strings.NewReader(form.Encode()))
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	}
	w := httptest.NewRecorder()
	s.mux.ServeHTTP(w, r)
	return w
}

// TestAPI runs testdata/api. Each command is a path, with a parameter on each line below it.
func TestAPI(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		native := series.AppendHistogram(nil, &histogram.FloatHistogram{
			Count: 6, Sum: 1.5, ZeroThreshold: 0.25, ZeroCount: 1,
			PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{0, 3},
			NegativeSpans: []histogram.Span{{Length: 1}}, NegativeBuckets: []float64{2},
		})
		s.Write("t",
			series.Series{Labels: series.FromStrings("__name__", "cpu.load", "host", "a"), Points: []series.Point{{T: 1000, V: 0.5}, {T: 16_000, V: 2}}},
			series.Series{Labels: series.FromStrings("__name__", "cpu.load", "host", "b", "k8s.pod", `"é"<`), Points: []series.Point{{T: 1000, V: math.NaN()}}},
			series.Series{Labels: series.FromStrings("__name__", "latency"), Histograms: []series.Histogram{{T: 1000, Data: native}}},
		)
		datadriven.RunTest(t, "testdata/api", func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "lose-majority" {
				s.Nodes[1].Set(querytest.Killed)
				s.Nodes[2].Set(querytest.Killed)
				return ""
			}
			form := url.Values{}
			for line := range strings.Lines(d.Input) {
				name, value, _ := strings.Cut(strings.TrimSpace(line), "=")
				form.Add(name, value)
			}
			get, post := s.call(http.MethodGet, d.Cmd, form), s.call(http.MethodPost, d.Cmd, form)
			require.Equal(t, get.Body.String(), post.Body.String())
			require.True(t, json.Valid(get.Body.Bytes()))
			return fmt.Sprint(get.Code, " ", get.Body)
		})
	})
}

func TestStatsShowEachCall(t *testing.T) {
	var answer struct {
		Data struct {
			Stats struct {
				Path    string
				Timings map[string]float64
				Calls   []struct {
					Node, Why  string
					Partitions int
				}
			}
		}
	}
	w := start(t).call(http.MethodGet, "query", url.Values{"query": {"sum(up)"}, "stats": {"all"}})
	require.NoError(t, json.Unmarshal(w.Body.Bytes(), &answer))
	stats, covered := answer.Data.Stats, 0
	require.Equal(t, "fused", stats.Path)
	require.Positive(t, stats.Timings["execTotalTime"])
	for _, c := range stats.Calls {
		require.NotEmpty(t, c.Node)
		if c.Why == "first" {
			covered += c.Partitions
		}
	}
	require.Equal(t, 2, covered)
}

// wide adds a metric with so many series that its answers take many pieces.
func (s server) wide(count int) *http.Request {
	s.AddTenant("t", func(*tenant.Settings) {})
	for i := range count {
		points := make([]series.Point, 241)
		for step := range points {
			points[step] = series.Point{T: int64(1_800_000_000+15*step) * 1000, V: float64(i+1) / float64(step+7)}
		}
		s.Write("t", series.Series{Labels: series.FromStrings("__name__", "wide", "i", fmt.Sprintf("%04d", i)), Points: points})
	}
	return httptest.NewRequest(http.MethodGet, "/api/v1/query_range?query=wide&start=1800000000&end=1800003600&step=15", nil)
}

func TestALargeAnswerIsWholeAndInOrder(t *testing.T) {
	s := start(t)
	r := s.wide(200)
	for accepted, zipped := range map[string]bool{"": false, "br, gzip;q=0": false, "gzip": true, "deflate, gzip ; q=0.5": true} {
		r.Header.Set("Accept-Encoding", accepted)
		w := httptest.NewRecorder()
		s.mux.ServeHTTP(w, r)
		require.Equal(t, zipped, w.Header().Get("Content-Encoding") == "gzip", accepted)
		body := w.Body.Bytes()
		if zipped {
			unzipped, err := gzip.NewReader(w.Body)
			require.NoError(t, err)
			unzipped.Multistream(false)
			body, err = io.ReadAll(unzipped)
			require.NoError(t, err)
		}
		var answer struct{ Data struct{ Result model.Matrix } }
		require.NoError(t, json.Unmarshal(body, &answer))
		require.Len(t, answer.Data.Result, 200)
		for i, got := range answer.Data.Result {
			require.EqualValues(t, float64(i+1)/247, got.Values[240].Value)
		}
	}
}

func BenchmarkAnswerOf1000Series(b *testing.B) {
	s := start(b)
	r := s.wide(1000)
	for _, encoding := range []string{"identity", "gzip"} {
		b.Run(encoding, func(b *testing.B) {
			r.Header.Set("Accept-Encoding", encoding)
			for b.Loop() {
				s.mux.ServeHTTP(&httptest.ResponseRecorder{}, r)
			}
		})
	}
}

func TestAnOversizedFormIsRefused(t *testing.T) {
	w := start(t).call(http.MethodPost, "query", url.Values{"query": {strings.Repeat("a", 2<<20)}})
	require.Equal(t, http.StatusRequestEntityTooLarge, w.Code)
}

func TestAQueryThatWouldTakeMinutesToFormatIsRefused(t *testing.T) {
	s := start(t)
	format := func(query string) int {
		return s.call(http.MethodPost, "format_query", url.Values{"query": {query}}).Code
	}
	require.Equal(t, http.StatusOK, format(strings.Repeat(`rate(cpu.load{host="a"}[5m]) or `, 100)+"up"))
	nested := strings.Repeat("(", 200) + `up{host="` + strings.Repeat("a", 100_000) + `"}` + strings.Repeat(")", 200)
	require.Equal(t, http.StatusUnprocessableEntity, format(nested))
}

func TestSelectorsShareTheLimitOfOneQuery(t *testing.T) {
	s, large := start(t), `{host=~"`+strings.Repeat("a{1000}", 90)+`"}`
	require.Equal(t, http.StatusOK, s.call(http.MethodPost, "series", url.Values{"match[]": {large}}).Code)
	require.Equal(t, http.StatusUnprocessableEntity, s.call(http.MethodPost, "series", url.Values{"match[]": {large, large, large}}).Code)
}

func FuzzNumbersAreWrittenInFull(f *testing.F) {
	for _, v := range []float64{0, math.Copysign(0, -1), 1, -7, 0.1, 0.07, 123.456, 1 << 53, 1e21, 1e-7, 5e-324, 1.0000000000000002, 99999999.999, math.Inf(-1)} {
		f.Add(v)
	}
	s := start(f)
	f.Fuzz(func(t *testing.T, v float64) {
		format := byte('f')
		if size := math.Abs(v); size >= 1e21 || (size > 0 && size < 1e-6) {
			format = 'e'
		}
		w := s.call(http.MethodGet, "query", url.Values{"query": {strconv.FormatFloat(v, 'e', -1, 64)}, "time": {"1"}})
		require.Contains(t, w.Body.String(), `[1,"`+strconv.FormatFloat(v, format, -1, 64)+`"]`)
	})
}

func FuzzParameters(f *testing.F) {
	paths := []string{"query", "query_range", "series", "labels", "label/U__a_2e_b/values", "format_query", "parse_query", "status/tsdb"}
	for path := range paths {
		f.Add(uint8(path), "query=rate(up[1m])&time=1.5&start=0&end=1970-01-01T00:01:00Z&step=15s&match[]=up&limit=2&timeout=5s&stats=all")
	}
	s := start(f)
	s.Write("t", series.Series{Labels: series.FromStrings("__name__", "up"), Points: []series.Point{{T: 1000, V: 1}}})
	f.Fuzz(func(t *testing.T, path uint8, parameters string) {
		form, _ := url.ParseQuery(parameters)
		w := s.call(http.MethodPost, paths[int(path)%len(paths)], form)
		require.NotEqual(t, http.StatusInternalServerError, w.Code, w.Body)
		require.True(t, json.Valid(w.Body.Bytes()), w.Body)
	})
}
