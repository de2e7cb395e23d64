package query_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

func (w world) requireOver(limit, expr string, o query.Options) {
	w.Helper()
	_, err := w.Nodes[0].Range(w.Context(), "t", expr, time.UnixMilli(epoch), time.UnixMilli(epoch+10_000), time.Millisecond, o)
	require.ErrorIs(w, err, query.ErrLimit, "%.80s", expr)
	require.ErrorContains(w, err, "limit "+limit+":")
}

func TestLimitsOnReadingHoldForTheSumOfAllNodes(t *testing.T) {
	for limit, adjust := range map[string]func(*tenant.Settings){
		"max_query_series": func(s *tenant.Settings) { s.MaxQuerySeries = hosts },
		"max_query_points": func(s *tenant.Settings) { s.MaxQueryPoints = hosts },
	} {
		simulateWith(t, 0, adjust, func(w world) {
			w.requireSum(hosts)
			w.Write("t", model.Series{Labels: model.FromStrings("__name__", "up"), Points: []model.Point{{T: epoch}}})
			w.requireOver(limit, "sum(up)", query.Options{})
			w.requireOver(limit, "quantile(0.5, up)", query.Options{})
		})
	}
}

func TestLimitsOnTime(t *testing.T) {
	simulateWith(t, 0, func(s *tenant.Settings) { s.MaxQuerySeconds = 5 }, func(w world) {
		for _, n := range w.Nodes {
			n.Set(querytest.SlowToRead)
		}
		w.requireOver("max_query_seconds", "sum(up)", query.Options{Timeout: time.Minute})
		w.requireOver("timeout", "quantile(0.5, up)", query.Options{Timeout: time.Second})
	})
}

func TestTheTimeoutCoversTheWaitToBeParsed(t *testing.T) {
	simulate(t, func(w world) {
		var parsing sync.WaitGroup
		defer parsing.Wait()
		parsing.Go(func() {
			_ = w.Nodes[0].Parsing(w.Context(), "t", new(query.Options), nil, func() error { // It has no way to fail.
				time.Sleep(3 * time.Second)
				return nil
			})
		})
		time.Sleep(time.Millisecond)
		began := time.Now()
		_, err := w.Nodes[0].Instant(w.Context(), "t", "vector(1)", time.UnixMilli(epoch), query.Options{Timeout: time.Second})
		require.ErrorIs(w, err, query.ErrLimit)
		require.Equal(w, time.Second, time.Since(began))
	})
}

func TestMemoryIsBoundedAndComesBack(t *testing.T) {
	simulateWith(t, 8<<20, func(*tenant.Settings) {}, func(w world) {
		for range 3 {
			w.requireOver("memory", "up", query.Options{})
			w.requireOver("memory", "stddev by (host) (up)", query.Options{})
			w.requireOver("memory", "timestamp(up)", query.Options{})
			synctest.Wait() // for the calls that were cancelled to end
			_, err := w.Nodes[0].Range(w.Context(), "t", "up", time.UnixMilli(epoch), time.UnixMilli(epoch+1200), time.Millisecond, query.Options{})
			require.NoError(w, err)
		}
	})
}

func TestANodeThatOthersHaveFilledBlamesNoQuery(t *testing.T) {
	simulateWith(t, 64<<20, func(*tenant.Settings) {}, func(w world) {
		ask := func(expr string, full []*querytest.Node) error {
			for _, n := range w.Nodes {
				n.Taken.Store(0)
				if slices.Contains(full, n) {
					n.Taken.Store(querytest.NodeMemory)
				}
			}
			defer synctest.Wait()
			_, err := w.Nodes[0].Range(w.Context(), "t", expr, time.UnixMilli(epoch), time.UnixMilli(epoch+3000), time.Millisecond, query.Options{})
			return err
		}
		for expr, full := range map[string][]*querytest.Node{"up": w.Nodes[:1], "timestamp(up)": w.Nodes[:1], "stddev by (host) (up)": w.Nodes[1:]} {
			require.NoError(w, ask(expr, nil))
			err := ask(expr, full)
			require.ErrorIs(w, err, query.ErrUnavailable, expr)
			require.NotErrorIs(w, err, query.ErrLimit, expr)
		}
	})
}

func TestQueriesBeyondTheTenantsConcurrencyLimitWaitAndThenAreRefused(t *testing.T) {
	simulateWith(t, 0, func(s *tenant.Settings) { s.MaxConcurrentQueries = 2 }, func(w world) {
		for _, n := range w.Nodes {
			n.Set(querytest.SlowToRead)
		}
		var queries sync.WaitGroup
		for range 10 {
			queries.Go(func() { require.EqualValues(w, hosts, sumOf(w.ask("sum(up)"))) })
		}
		synctest.Wait()
		w.requireOver("max_concurrent_queries", "sum(up)", query.Options{})
		for _, n := range w.Nodes {
			n.Set(querytest.Healthy)
		}
		queries.Wait()
	})
}

func TestQueriesThatAreQueuedLeaveTheirPermitsToOthers(t *testing.T) {
	simulateWith(t, 0, func(s *tenant.Settings) { s.MaxConcurrentQueries = 9 }, func(w world) {
		for _, n := range w.Nodes {
			n.Set(querytest.SlowToRead)
		}
		var queries sync.WaitGroup
		for range 60 { // more than may wait for a permits
			queries.Go(func() { require.EqualValues(w, hosts, sumOf(w.ask("sum(up)"))) })
			synctest.Wait()
		}
		for _, n := range w.Nodes {
			n.Set(querytest.Healthy)
		}
		queries.Wait()
	})
}

func TestQueriesThatMakeTheirOwnDataRunOutOfMemory(t *testing.T) {
	relabel := "up"
	for range 8 {
		relabel = fmt.Sprintf(`label_replace(%s, "host", "$1$1$1$1$1$1$1$1$1$1", "host", "(.*)")`, relabel)
	}
	simulateWith(t, 64<<20, func(*tenant.Settings) {}, func(w world) {
		for _, expr := range []string{
			relabel,
			"+sort(" + relabel + ")",
			`count(` + strings.Repeat("label_join(", 8) + "up" + strings.Repeat(`, "host", "-"`+strings.Repeat(`, "host"`, 10)+")", 8) + ")",
			strings.ReplaceAll(relabel, "(up,", "(vector(1) * on () group_right count_values(\"host\", up),"),
			strings.ReplaceAll(relabel, "(up,", "(vector(1) * on () group_right count_values(\"host\", sort(up)),"),
			"max_over_time(vector(1)[1y:1ms])",
		} {
			for _, o := range []query.Options{{}, asRule} {
				_, err := w.Nodes[0].Instant(w.Context(), "t", expr, time.UnixMilli(epoch), o)
				require.ErrorContains(w, err, "limit memory:", expr)
			}
		}
		// This is too much for the first child that is tried, and fits in a later one.
		require.EqualValues(w, 100_000, sumOf(w.ask("count_over_time(vector(time())[100s:1ms])")))
	})
}

func TestHostileQueriesAreRefusedBeforeTheyRun(t *testing.T) {
	simulate(t, func(w world) {
		for expr, limit := range map[string]string{
			`up{host=~"` + strings.Repeat("a{1000}", 300) + `"}`:        "regex_size",
			`up{host=~"` + strings.Repeat(`a\x7b999}`, 300) + `"}`:      "regex_size",
			`up{host="` + strings.Repeat("a", 300_000) + `"}`:           "query_length",
			strings.Repeat("(", 9000) + "1" + strings.Repeat(")", 9000): "query_length",
			strings.Repeat("up+", 80_000) + "up":                        "query_length",
			strings.Repeat("-", 200_000) + "up":                         "query_length",
		} {
			w.requireOver(limit, expr, query.Options{})
		}
	})
}

func FuzzPrepare(f *testing.F) {
	for _, expr := range []string{`sum by (a) (rate(cpu.load{b=~"x{2}"}[5m])) > 1 # '`, `label_replace(up, "a", ("$1"), "b", "(.*)")`, `"\`} {
		f.Add(expr)
	}
	f.Fuzz(func(t *testing.T, expr string) {
		if p, err := query.Prepare(expr); err == nil {
			require.Equal(t, expr, p.String())
		}
	})
}
