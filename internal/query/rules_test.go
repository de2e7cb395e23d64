package query_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A rule whose query is over a limit fails, and its window is gone. So that
// must never depend on what else is going on. With any other error, it waits.

var asRule = query.Options{Background: true}

// sized asks the first node for so many steps. For up, each takes about 3 KiB there.
func (w world) sized(ctx context.Context, expr string, steps int64, o query.Options) error {
	_, err := w.Nodes[0].Range(ctx, "t", expr, time.UnixMilli(epoch), time.UnixMilli(epoch+steps), time.Millisecond, o)
	return err
}

func (w world) setAll(f querytest.Fault) {
	for _, n := range w.Nodes {
		n.Set(f)
	}
}

func TestANodeThatIsShortOfMemoryBlamesNoRule(t *testing.T) {
	simulateWith(t, 64<<20, func(*tenant.Settings) {}, func(w world) {
		for left := int64(64 << 20); left >= 0; left -= 8 << 20 {
			for expr, short := range map[string][]*querytest.Node{"up": w.Nodes[:1], "timestamp(up)": w.Nodes[:1], "stddev by (host) (up)": w.Nodes[1:]} {
				for _, n := range short {
					n.Taken.Store(querytest.NodeMemory - left)
				}
				err := w.sized(w.Context(), expr, 4000, asRule)
				require.NotErrorIs(w, err, query.ErrLimit, "%s with %d MiB", expr, left>>20)
				if left == 0 {
					require.ErrorIs(w, err, query.ErrUnavailable, expr)
				}
				synctest.Wait()
				for _, n := range short {
					n.Taken.Store(0)
				}
				require.NoError(w, w.sized(w.Context(), expr, 4000, asRule))
			}
		}
	})
}

func TestRulesFindMemoryThoughDashboardsAndOtherRulesHoldIt(t *testing.T) {
	simulateWith(t, 16<<20, func(*tenant.Settings) {}, func(w world) {
		for _, n := range w.Nodes {
			for err := error(nil); err == nil; {
				_, err = n.Range(w.Context(), "t", "up", time.UnixMilli(epoch), time.UnixMilli(epoch+300), time.Millisecond, query.Options{HoldMemory: true})
			}
		}
		var rules sync.WaitGroup
		for range 8 {
			for _, expr := range []string{"up", "timestamp(up)", "stddev by (host) (up)"} {
				rules.Go(func() { assert.NoError(w, w.sized(w.Context(), expr, 800, asRule), expr) })
			}
			rules.Go(func() { assert.ErrorIs(w, w.sized(w.Context(), "up", 10_000, asRule), query.ErrLimit) })
		}
		rules.Wait()
	})
}

func TestARuleFitsHoweverFewNodesAreLeftToReadIt(t *testing.T) {
	simulateWith(t, 512<<10, func(*tenant.Settings) {}, func(w world) {
		var batch []model.Series
		for i := range 12_000 {
			batch = append(batch, model.Series{Labels: model.FromStrings("__name__", "many", "i", fmt.Sprint(i)), Points: []model.Point{{T: epoch}}})
		}
		w.Write("t", batch...)
		w.setAll(querytest.FailsToRead)
		w.Nodes[1].Set(querytest.Healthy)
		w.Nodes[4].Set(querytest.Healthy)
		a, err := w.Nodes[0].Instant(w.Context(), "t", "count(many)", time.UnixMilli(epoch), asRule)
		require.NoError(w, err)
		require.True(w, a.Complete)
		require.EqualValues(w, len(batch), sumOf(a))
	})
}

func TestTimeSpentWaitingIsNotARulesOwn(t *testing.T) {
	simulateWith(t, 0, func(s *tenant.Settings) { s.MaxQuerySeconds = 5 }, func(w world) {
		for _, expr := range []string{"sum(up)", "max_over_time(timestamp(up)[1s:10ms])"} {
			w.setAll(querytest.SlowToRead)
			time.AfterFunc(time.Minute, func() { w.setAll(querytest.Healthy) })
			require.NoError(w, w.sized(w.Context(), expr, 6000, asRule), expr)
		}
		w.setAll(querytest.SlowToRead)
		err := w.sized(w.Context(), "sum(up)", 1, asRule)
		require.ErrorIs(w, err, query.ErrUnavailable)
		require.NotErrorIs(w, err, query.ErrLimit)
	})
}

// This needs the real clock, on which work takes time. Each query would take many minutes.
func TestARuleThatWorksForTooLongFails(t *testing.T) {
	w := world{Cluster: querytest.New(t, querytest.Config{Nodes: 1, Partitions: 1}), T: t}
	w.AddTenant("t", func(s *tenant.Settings) { s.MaxQuerySeconds = 0.01 })
	for at := range int64(5000) {
		w.writeAll("up", epoch+at, float64(at*at%977))
	}
	for _, expr := range []string{"sum(stddev_over_time(up[1h]))", "mad_over_time(vector(time())[20s:1ms])"} {
		err := w.sized(w.Context(), expr, 10_000, asRule)
		require.ErrorIs(w, err, query.ErrLimit, expr)
		require.ErrorContains(w, err, "max_query_seconds")
	}
}

func TestARuleWaitsForTheReserveBehindFewOfAnotherTenants(t *testing.T) {
	simulateWith(t, 16<<20, func(*tenant.Settings) {}, func(w world) {
		w.AddTenant("crowd", func(*tenant.Settings) {})
		for _, id := range []string{"t", "crowd"} {
			for err := error(nil); err == nil; {
				err = w.Nodes[0].Hold(id, 2<<20)
			}
		}
		// Each of the crowd's rules keeps the reserve for a second.
		var rules sync.WaitGroup
		for range 10 {
			rules.Go(func() {
				ctx, cancel := context.WithCancel(w.Context())
				defer cancel()
				_, err := w.Nodes[0].Range(ctx, "crowd", "vector(time()) + vector(time())", time.UnixMilli(epoch), time.UnixMilli(epoch+10_000), time.Millisecond, query.Options{Background: true, HoldMemory: true})
				assert.NoError(w, err)
				time.Sleep(time.Second)
			})
		}
		time.Sleep(500 * time.Millisecond)
		began := time.Now()
		require.NoError(w, w.sized(w.Context(), "up", 800, asRule))
		require.Equal(w, 500*time.Millisecond, time.Since(began).Round(500*time.Millisecond))
		rules.Wait()
	})
}

func TestAQuickRuleDoesNotWaitForTheReserveBehindASlowOne(t *testing.T) {
	simulateWith(t, 16<<20, func(*tenant.Settings) {}, func(w world) {
		w.AddTenant("crowd", func(*tenant.Settings) {})
		for _, id := range []string{"t", "crowd"} {
			for err := error(nil); err == nil; {
				err = w.Nodes[0].Hold(id, 2<<20)
			}
		}
		work := func(tenant string, d time.Duration) error {
			return w.Nodes[0].Admit(w.Context(), tenant, asRule, 4<<20, func(ctx context.Context) { clock.Sleep(ctx, d) })
		}
		var slow sync.WaitGroup
		slow.Go(func() { assert.NoError(w, work("crowd", 50*time.Second)) })
		time.Sleep(500 * time.Millisecond)
		began := time.Now()
		assert.NoError(w, work("t", time.Millisecond))
		assert.Less(w, time.Since(began), time.Second)
		slow.Wait()
	})
}

func TestARuleThatWasQuickDoesNotWaitForTheReserveBehindManyTenants(t *testing.T) {
	simulateWith(t, 16<<20, func(*tenant.Settings) {}, func(w world) {
		rule, err := query.Prepare("vector(time()) + vector(time())")
		require.NoError(w, err)
		evaluate := func() {
			_, err := w.Nodes[0].EvaluateRange(w.Context(), "t", rule, time.UnixMilli(epoch), time.UnixMilli(epoch+10_000), time.Millisecond, asRule)
			require.NoError(w, err)
		}
		evaluate()
		for err := error(nil); err == nil; {
			err = w.Nodes[0].Hold("t", 2<<20)
		}
		var crowd sync.WaitGroup
		for i := range 40 {
			id := fmt.Sprint("crowd", i)
			w.AddTenant(id, func(*tenant.Settings) {})
			crowd.Go(func() {
				assert.NoError(w, w.Nodes[0].Admit(w.Context(), id, asRule, 2<<20, func(ctx context.Context) { clock.Sleep(ctx, 2*time.Second) }))
			})
		}
		time.Sleep(500 * time.Millisecond)
		began := time.Now()
		evaluate()
		assert.Greater(w, time.Since(began), time.Duration(0), "the rule found its share free")
		assert.Less(w, time.Since(began), time.Second)
		crowd.Wait()
	})
}
