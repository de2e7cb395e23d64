package query_test

import (
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// longValues is a node with 200 series whose label v is 4 kB long.
func longValues(t *testing.T, cfg querytest.Config) *querytest.Node {
	cfg.Nodes, cfg.Partitions = 1, 1
	cluster := querytest.New(t, cfg)
	cluster.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 1 })
	for i := range 200 {
		l := model.FromStrings(model.MetricName, "m", "i", fmt.Sprint(i), "v", fmt.Sprint(strings.Repeat("a", 4000), i))
		cluster.Write("t", model.Series{Labels: l, Points: []model.Point{{T: epoch, V: 1e300}}})
	}
	return cluster.Nodes[0]
}

// watched counts the readings of a clock. A query reads it at each moment at which it can be stopped, or made to give up its core.
type watched struct {
	clock.Clock
	readings atomic.Int64
}

func (w *watched) Mono() time.Duration {
	w.readings.Add(1)
	return w.Clock.Mono()
}

// TestLongWorkOnFewSeriesPausesOften counts pauses, and so does not depend on how fast the machine is.
func TestLongWorkOnFewSeriesPausesOften(t *testing.T) {
	const pattern = `(?:a?[ab]?){1000}(?:a?[ab]?){1000}b`
	at := time.UnixMilli(epoch)
	for expr, least := range map[string]int64{
		`m{i="1",v=~"` + pattern + `"}`:                              1000,
		`m{i="1",v!~"` + pattern + `"}`:                              1000,
		`label_replace(m{i="1"}, "w", "$1", "v", "` + pattern + `")`: 1000,
		`m{i="1"}` + strings.Repeat(" % 7", 100):                     4000,
		`sum(m{i="1"} / 1e290)` + strings.Repeat(" % 7", 100):        4000,
	} {
		watch := &watched{Clock: clock.System()}
		node := longValues(t, querytest.Config{Clock: watch})
		_, err := node.Range(t.Context(), "t", expr, at, at.Add(11*time.Second), time.Millisecond, query.Options{})
		require.NoError(t, err)
		require.Greater(t, watch.readings.Load(), least, "%.60s", expr)
	}
}

func TestPatternsThatCompileSlowlyAreRefused(t *testing.T) {
	for _, pattern := range []string{
		strings.Repeat(`\S`, 300),                                                           // each class is folded
		strings.Repeat(`[^/]a|[^0]a|`, 150),                                                 // likewise
		"(?i)" + strings.Repeat(`[B-𞥃]a|`, 300),                                             // and here by the parser too
		strings.Repeat(`(a?)`, 3000),                                                        // each thread has room for each group
		strings.Repeat(`(a?)b|`, 3000),                                                      // likewise
		strings.Repeat(`[ab]`, 8) + strings.Repeat(`a(?:)`, 2000),                           // 256 strings are copied for each part
		strings.Repeat(`(?:`, 300) + strings.Repeat(`a.`, 9000) + strings.Repeat(`b)`, 300), // each level copies the one inside
		strings.Repeat(strings.Repeat(`.[|]`, 2000)+"a|", 2),                                // a common prefix is removed piece by piece
	} {
		_, err := query.Parse("m{v=~`" + pattern + "`}")
		require.ErrorContains(t, err, "limit regex_size:", "%.40s", pattern)
	}
}

func TestWhatPatternsAndLabelsTakeIsCountedAsMemory(t *testing.T) {
	node := longValues(t, querytest.Config{Memory: 2 << 20})
	at := time.UnixMilli(epoch)
	large := strings.Repeat("[ab]{1000}", 90)
	for _, expr := range []string{
		`m{i=~"` + large + `"}`,
		`count(label_replace(m{i="1"}, "w", "", "i", "` + large + `"))`,
		`label_replace(m{i="1"}, "w", "` + strings.Repeat("$1", 50) + `", "v", "(.*)")`,
	} {
		_, err := node.Instant(t.Context(), "t", expr, at, query.Options{})
		require.ErrorContains(t, err, "limit memory:", "%.60s", expr)
		// A rule is parsed elsewhere, and is stopped where it runs.
		rule, err := query.Prepare(expr)
		require.NoError(t, err)
		_, err = node.Evaluate(t.Context(), "t", rule, at, query.Options{Background: true})
		require.ErrorContains(t, err, "limit memory:", "%.60s", expr)
	}

	search := query.Search{MinT: math.MinInt64, MaxT: math.MaxInt64}
	for range 100 {
		search.Selectors = append(search.Selectors, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricName, "m")})
	}
	_, err := node.LabelValues(t.Context(), "t", "i", search, query.Options{})
	require.ErrorContains(t, err, "limit memory:")
}
