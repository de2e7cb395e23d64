package containment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

const limit = 100

// A world is four nodes and one tenant, whose series are all in its first partition.
type world struct {
	services []*Service

	mu     sync.Mutex
	tenant *tenant.Tenant
	stored []model.Labels
	broken bool
}

func newWorld(t *testing.T) *world {
	settings := tenant.Defaults()
	settings.Partitions = 8
	w := &world{tenant: tenant.New("a", settings, 1, 16)}
	w.tenant.Settings.MaxSeriesPerMetric = limit
	for _, network := range rpctest.New(t, 4) {
		w.services = append(w.services, New(Config{
			Catalog: w, Network: network, Clock: clock.System(), CountActive: w.count,
			Recorded: func(string) map[string]bool { return map[string]bool{"recorded": true} },
		}))
	}
	return w
}

func (w *world) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *world) Replicas(model.Partition) []rpc.NodeID { return []rpc.NodeID{1, 2, 3} }
func (w *world) HasLease() bool                        { return true }

func (w *world) Tenant(string) (t *tenant.Tenant, _ bool) {
	w.locked(func() { t = w.tenant })
	return t, true
}

func (w *world) count(_ context.Context, sel shard.Selection, counts func(model.Labels) (bool, error)) (n int, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.broken {
		return 0, errors.New("the partition is not open")
	}
	for _, ls := range w.stored {
		counted := slices.Contains(sel.Partitions, w.tenant.Layout.First())
		counted = counted && (len(sel.Matchers) == 0 || sel.Matchers[0].Matches(string(ls.Get(sel.Matchers[0].Name))))
		if counted && counts != nil {
			counted, _ = counts(ls)
		}
		if counted {
			n++
		}
	}
	return n, nil
}

// ask returns those of so many new series that a node admits.
func (w *world) ask(t *testing.T, node int, metric, label string, count int, more ...string) (admitted []model.Labels) {
	var fresh []model.Series
	for i := range count {
		ls := model.FromStrings(append([]string{model.MetricName, metric, label, strconv.Itoa(i)}, more...)...)
		fresh = append(fresh, model.Series{Labels: ls, ID: model.NewHasher(1, "a").ID(ls)})
	}
	own, _ := w.Tenant("a")
	over := w.services[node].OverCap(t.Context(), own, time.Now(), w.Replicas(0), fresh)
	for _, s := range fresh {
		if _, isOver := over[s.ID.Lo]; !isOver {
			admitted = append(admitted, s.Labels)
		}
	}
	return admitted
}

func (w *world) store(series []model.Labels) int {
	w.locked(func() { w.stored = append(w.stored, series...) })
	return len(series)
}

func TestAllIntakesShareOneCapForEachMetric(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t)
		require.Equal(t, 30, w.store(w.ask(t, 0, "m", "a", 30)))
		unstored := w.ask(t, 3, "m", "b", 500)
		require.Len(t, unstored, 70)
		time.Sleep(2 * recountAfter)
		require.Empty(t, w.ask(t, 1, "m", "c", 5), "the room is kept for series that are on their way")
		require.Equal(t, unstored, w.ask(t, 2, "m", "b", 500), "a retry is free")
		require.Len(t, w.ask(t, 1, "other", "a", 500), limit)

		time.Sleep(2 * settleTime)
		require.Equal(t, 70, w.store(w.ask(t, 1, "m", "c", 500)), "series that never arrived give their room back")
		w.locked(func() { w.broken = true })
		time.Sleep(4 * settleTime)
		require.Empty(t, w.ask(t, 1, "m", "d", 5), "the last estimate stands")
		require.Len(t, w.ask(t, 1, "unknown", "a", 5), 5)
	})
}

func TestDroppedSeriesGiveTheirRoomBackAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.store(w.ask(t, 0, "m", "user", 500))
		w.store(w.ask(t, 0, "recorded", "user", 5))
		require.Zero(t, w.services[0].Dropped(t.Context(), "a"))
		w.locked(func() {
			w.tenant = new(*w.tenant)
			w.tenant.Settings.MetricRelabelConfigs = `[{"action": "drop", "source_labels": ["user"], "regex": ".+"}]`
		})
		require.Len(t, w.ask(t, 3, "m", "code", 500), limit)
		require.Equal(t, limit, w.services[0].Dropped(t.Context(), "a"), "what rules record is not dropped, and still counts")
	})
}

func (w *world) budget(perMetric int, budgets ...tenant.SeriesBudget) {
	w.locked(func() {
		w.tenant = new(*w.tenant)
		w.tenant.Settings.MaxSeriesPerMetric, w.tenant.Settings.SeriesBudgets = perMetric, budgets
	})
}

func TestOnlyTheValueThatIsFullIsTurnedAway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.budget(0, tenant.SeriesBudget{Label: "job", MaxSeries: 50, Values: map[string]int{"large": 70, "free": 0}},
			tenant.SeriesBudget{Label: "zone", MaxSeries: 1, DryRun: true})
		for job, room := range map[string]int{"small": 50, "large": 70, "free": 200} {
			require.Equal(t, 30, w.store(w.ask(t, 0, "m", "a", 30, "job", job, "zone", "z")))
			require.Equal(t, room-30, w.store(w.ask(t, 3, "n", "a", 170, "job", job)), job)
		}
		require.Len(t, w.ask(t, 1, "m", "no_job", 200), 200)

		own, _ := w.Tenant("a")
		trial := w.services[0].Survey(t.Context(), own, tenant.SeriesBudget{Label: "job", MaxSeries: 80}, 2)
		require.Equal(t, Standing{
			SeriesBudget: trial.SeriesBudget, Counted: 3, Near: 1, Full: 1, Excess: 120, Complete: true,
			Fullest: []Use{{"free", 200, 80}, {"large", 70, 80}},
		}, trial)
		w.locked(func() { w.broken = true })
		require.False(t, w.services[0].Survey(t.Context(), own, trial.SeriesBudget, 2).Complete)
	})
}

// The oracle counts what is stored. No pool may pass its limit, and a series is turned away only by a pool that is full.
func TestPoolsThatOverlapAreFilledExactly(t *testing.T) {
	for seed := range uint64(10) {
		bubble.Test(t, func(t *testing.T) {
			w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
			limitOf := map[string]int{model.MetricName: 150, "namespace": 220, "job": 90}
			w.budget(150, tenant.SeriesBudget{Label: "namespace", MaxSeries: 220}, tenant.SeriesBudget{Label: "job", MaxSeries: 90})
			var short []model.Labels
			for round := range 12 {
				var senders sync.WaitGroup
				for node := range w.services {
					pick := func(n int) string { return strconv.Itoa(random.IntN(n)) }
					metric, job, namespace, count := "m"+pick(4), pick(6), pick(2), 1+random.IntN(60)
					senders.Go(func() {
						if w.store(w.ask(t, node, metric, fmt.Sprintf("r%d_%d", round, node), count, "job", job, "namespace", namespace)) < count {
							w.locked(func() {
								short = append(short, model.FromStrings(model.MetricName, metric, "job", job, "namespace", namespace))
							})
						}
					})
				}
				senders.Wait()
				time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
			}
			room := map[string]int{}
			for _, series := range w.stored {
				for label, limit := range limitOf {
					pool := label + string(series.Get(label))
					room[pool] = cmp.Or(room[pool], limit+1) - 1 // One more than is left, so that 0 is for an empty pool.
					require.Positive(t, room[pool], "%s is over its limit", pool)
				}
			}
			require.NotEmpty(t, short)
			for _, series := range short {
				isFull := func(label string) bool { return room[label+string(series.Get(label))] == 1 }
				require.True(t, isFull(model.MetricName) || isFull("job") || isFull("namespace"), "%s had room", series)
			}
		})
	}
}
