package query_test

import (
	"context"
	"fmt"

	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/teststorage"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// TestPrometheusCorpus runs Prometheus's own test corpus through a cluster of five nodes.
//
// The corpus is written for an engine with experimental flags on. The cases listed in
// testdata/corpus-exceptions.txt need those. For each of them the test proves that
// Prometheus itself, as it comes, fails the case, and that Tidemark answers as it does.
func TestPrometheusCorpus(t *testing.T) {
	t.Parallel()
	c := &corpus{
		cluster: querytest.New(t, querytest.Config{Nodes: 5, Partitions: 8}),
		flagged: promqltest.NewTestEngine(t, false, 0, 50_000_000), standard: defaultEngine(),
		exceptions: map[string]bool{}, paths: map[query.Path]int{},
	}
	// The cases are asked of each node in turn, so some go each way.
	for _, n := range c.cluster.Nodes[:2] {
		n.SandboxEverything()
	}
	text, err := os.ReadFile("testdata/corpus-exceptions.txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		line = strings.TrimSpace(line)
		if line != "" && !strings.HasPrefix(line, "#") {
			c.exceptions[line] = false
		}
	}

	t.Cleanup(func() {
		for name, needed := range c.exceptions {
			require.True(t, needed, "this is listed as an exception, and is none: %s", name)
		}
		for _, path := range []query.Path{query.Fused, query.Mixed, query.Raw} {
			require.Greater(t, c.paths[path], 100, path)
		}
	})
	promqltest.RunBuiltinTestsWithStorage(sideBySide{t}, c, c.newStorage)
}

// sideBySide runs the corpus's files in parallel.
type sideBySide struct{ *testing.T }

func (s sideBySide) Run(name string, f func(*testing.T)) bool {
	return s.T.Run(name, func(t *testing.T) {
		t.Parallel()
		f(t)
	})
}

// corpus is the promql.QueryEngine that the corpus runs against.
type corpus struct {
	cluster           *querytest.Cluster
	flagged, standard *promql.Engine
	tenants, asked    atomic.Int64

	mu         sync.Mutex
	exceptions map[string]bool // whether each was found to be one
	paths      map[query.Path]int
}

// corpusStorage writes both to a tenant of its own and to Prometheus's storage.
type corpusStorage struct {
	storage.Storage
	t       testing.TB
	cluster *querytest.Cluster
	tenant  string
}

func (c *corpus) newStorage(t testing.TB) storage.Storage {
	reference := teststorage.New(t, func(o *tsdb.Options) {
		o.EnableSTStorage = true
		o.EnableHistogramSTEncoding = true
		o.FloatChunkEncoding = chunkenc.EncXOR2
		o.StripeSize, o.WALSegmentSize = 16, -1 // Small and without a log, as there are hundreds of them.
	})
	s := &corpusStorage{reference, t, c.cluster, fmt.Sprint("tenant-", c.tenants.Add(1))}
	c.cluster.AddTenant(s.tenant, func(s *tenant.Settings) { s.Partitions = 8 })
	return s
}

func (s *corpusStorage) AppenderV2(ctx context.Context) storage.AppenderV2 {
	return &corpusAppender{AppenderV2: s.Storage.AppenderV2(ctx), to: s}
}

type corpusAppender struct {
	storage.AppenderV2
	to    *corpusStorage
	batch []model.Series
}

func (a *corpusAppender) Append(ref storage.SeriesRef, ls labels.Labels, st, t int64, v float64, h *histogram.Histogram, fh *histogram.FloatHistogram, o storage.AppendV2Options) (storage.SeriesRef, error) {
	s := model.Series{Labels: model.FromPrometheus(ls), Points: []model.Point{{T: t, V: v}}}
	if fh != nil {
		s.Points, s.Histograms = nil, []model.Histogram{{T: t, Data: model.AppendHistogram(nil, fh)}}
	}
	a.batch = append(a.batch, s)
	return a.AppenderV2.Append(ref, ls, st, t, v, h, fh, o)
}

func (a *corpusAppender) Commit() error {
	a.to.cluster.Write(a.to.tenant, a.batch...)
	return a.AppenderV2.Commit()
}

func (c *corpus) NewInstantQuery(ctx context.Context, q storage.Queryable, _ promql.QueryOpts, expr string, at time.Time) (promql.Query, error) {
	return c.answer(ctx, q.(*corpusStorage), question{expr, at, at, 0})
}

func (c *corpus) NewRangeQuery(ctx context.Context, q storage.Queryable, _ promql.QueryOpts, expr string, start, end time.Time, step time.Duration) (promql.Query, error) {
	return c.answer(ctx, q.(*corpusStorage), question{expr, start, end, step})
}

func (c *corpus) answer(ctx context.Context, s *corpusStorage, q question) (promql.Query, error) {
	ours, path := q.askCluster(s.t, c.cluster.Nodes[int(c.asked.Add(1))%len(c.cluster.Nodes)], s.tenant)
	name := exceptionName(s.t, q.expr)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.paths[path]++
	if _, listed := c.exceptions[name]; !listed {
		return answered{result: ours}, nil
	}
	standard, flagged := q.askPrometheus(ctx, c.standard, s), q.askPrometheus(ctx, c.flagged, s)
	if d := difference(standard, ours); d != "" {
		return nil, fmt.Errorf("not as Prometheus answers without flags: %s", d)
	}
	c.exceptions[name] = c.exceptions[name] || difference(standard, flagged) != ""
	return answered{result: flagged}, nil
}

// exceptionName is the same for a case and for the variants with @ that the corpus derives from it.
func exceptionName(t testing.TB, text string) string {
	file := t.Name()[strings.LastIndex(t.Name(), "/")+1:]
	expr, err := query.Parse(text)
	if err != nil {
		return file + " " + text
	}
	return file + " " + atModifier.ReplaceAllString(expr.String(), "")
}

var atModifier = regexp.MustCompile(` @ -?[0-9]+\.[0-9]{3}`)

type answered struct {
	promql.Query
	result *promql.Result
}

func (a answered) Exec(context.Context) *promql.Result { return a.result }
func (a answered) Close()                              {}
