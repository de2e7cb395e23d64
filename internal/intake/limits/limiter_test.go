package limits

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/intake/limits/limitspb"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A world is four limiters over 512 partitions, whose replicas are on the first three.
type world struct {
	networks []*rpc.Network
	limiters []*Limiter
	tenant   *tenant.Tenant
	frozen   rpc.NodeID

	mu     sync.Mutex
	stored map[model.Partition]map[model.SeriesID]bool
}

func newWorld(t *testing.T, change func(*tenant.Settings)) *world {
	settings := tenant.Defaults()
	settings.Partitions = 8
	change(&settings)
	w := &world{networks: rpctest.New(t, 4), tenant: tenant.New("team", settings, 1, 512), stored: map[model.Partition]map[model.SeriesID]bool{}}
	for _, n := range w.networks {
		w.limiters = append(w.limiters, NewLimiter(Config{
			Network: n, Placement: w, Active: w.active, Unresponsive: w.unresponsive, Clock: clock.System(),
			Unknown: w.unknown,
		}))
	}
	return w
}

func (w *world) Replicas(model.Partition) []rpc.NodeID { return []rpc.NodeID{1, 2, 3} }

func (w *world) unresponsive(node rpc.NodeID) bool { return node == w.frozen }

func (w *world) active(p model.Partition, _ string) (int, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.stored[p]), true
}

func (w *world) unknown(p model.Partition, _ string, series []model.Series) (positions []int, leading bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, s := range series {
		if !w.stored[p][s.ID] {
			positions = append(positions, i)
		}
	}
	return positions, true
}

func (w *world) total() (n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, ids := range w.stored {
		n += len(ids)
	}
	return n
}

func numbered(metric string, from, to int) (batch []model.Series) {
	for i := from; i < to; i++ {
		labels := model.FromStrings("__name__", metric, "n", fmt.Sprint(i))
		batch = append(batch, model.Series{ID: model.NewHasher(1, "team").ID(labels), Labels: labels, Points: make([]model.Point, 1)})
	}
	return batch
}

// create asks an intake for series, and stores those allowed a little later, as the log would.
func (w *world) create(intake int, batch []model.Series) *Refusal {
	allowed, refusal := w.limiters[intake%4].Series(context.Background(), w.tenant, batch)
	time.Sleep(50 * time.Millisecond)
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, s := range batch {
		if p := w.tenant.Layout.Route(s.ID, 0); refusal == nil || allowed[i] != 0 {
			if w.stored[p] == nil {
				w.stored[p] = map[model.SeriesID]bool{}
			}
			w.stored[p][s.ID] = true
		}
	}
	return refusal
}

func TestMaxSeriesIsExactAtAnyShardSize(t *testing.T) {
	for _, width := range []int{1, 8, 512} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, func(s *tenant.Settings) { s.MaxSeries, s.Partitions = 100, width })
			for i := range 9 {
				require.Nil(t, w.create(i, numbered("steady", 10*i, 10*i+10)))
				time.Sleep(time.Duration(i) * time.Second)
			}
			var senders sync.WaitGroup
			for i := range 40 {
				senders.Go(func() {
					for round := range 20 {
						w.create(i, numbered("bad_deploy", 100*i+5*round, 100*i+5*round+5))
						time.Sleep(700 * time.Millisecond)
					}
				})
			}
			senders.Wait()
			require.Equal(t, 100, w.total())
			refusal := w.create(3, numbered("steady", 500, 501))
			require.EqualError(t, refusal, "max_series: tenant team may have 100 active series and has 100; "+
				"the metric growing fastest is bad_deploy. Points of its existing series are stored")
			require.False(t, refusal.Final)
		})
	}
}

func TestASeriesAskedForTwiceCountsOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, func(s *tenant.Settings) { s.MaxSeries, s.OverSeriesLimit = 100, tenant.Reject })
		refusals := make(chan *Refusal)
		for i := range 8 {
			go func() { refusals <- w.create(i, numbered("m", 0, 100)) }()
		}
		for range 8 {
			require.Nil(t, <-refusals)
		}
		refusal := w.create(0, numbered("m", 100, 102))
		require.True(t, refusal.Final)
		require.ErrorContains(t, refusal, `the first series left out is {__name__="m", n="100"}`)
	})
}

func TestSeriesOnTheirWayToTheLogCount(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, func(s *tenant.Settings) { s.MaxSeries = 100 })
		_, refusal := w.limiters[0].Series(t.Context(), w.tenant, numbered("slow", 0, 100))
		require.Nil(t, refusal)
		time.Sleep(2 * recountAfter)
		require.NotNil(t, w.create(1, numbered("more", 0, 1)))
	})
}

func TestRoomReturnsWhenSeriesAreForgotten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, func(s *tenant.Settings) { s.MaxSeries = 100 })
		require.NotNil(t, w.create(0, numbered("old", 0, 150)))
		time.Sleep(2 * settleTime)
		clear(w.stored)
		require.Nil(t, w.create(1, numbered("new", 0, 100)))
	})
}

func TestAnotherQuotaOwnerTakesOver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, func(s *tenant.Settings) { s.MaxSeries = 100 })
		require.Nil(t, w.create(3, numbered("m", 0, 70)))
		w.networks[0].Close()
		require.Nil(t, w.create(3, numbered("m", 70, 90)))
		require.NotNil(t, w.create(2, numbered("m", 90, 120)))
		require.Equal(t, 100, w.total())
	})
}

func TestAQuotaOwnerThatTakesOverAgainCountsAnew(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, func(s *tenant.Settings) { s.MaxSeries = 100 })
		w.frozen = 1
		require.Nil(t, w.create(3, numbered("m", 0, 5)))
		w.frozen = 0
		require.Nil(t, w.create(3, numbered("m", 5, 100)))
		time.Sleep(20 * time.Second) // All that was granted has long been stored.
		w.frozen = 1
		for i := 100; i < 200; i += 5 {
			w.create(3, numbered("m", i, i+5))
		}
		require.Equal(t, 100, w.total(), "series that the tenant has")
	})
}

// The first node's own intake asks it all along, so neither of them can tell that the others have gone elsewhere.
func TestAQuotaOwnerThatWasPassedOverUnawaresCountsAnew(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, func(s *tenant.Settings) { s.MaxSeries = 100 })
		require.Nil(t, w.create(0, numbered("m", 0, 5)))
		w.frozen = 1
		require.Nil(t, w.create(3, numbered("m", 5, 100)))
		w.frozen = 0
		time.Sleep(recountAfter)
		require.NotNil(t, w.create(0, numbered("m", 100, 105)))
		require.Equal(t, 100, w.total())
	})
}

func TestAQuotaOwnerThatIsKnownToBeFrozenIsNotWaitedFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, func(s *tenant.Settings) { s.MaxSeries = 100 })
		w.networks[0].Handle(methodQuota, func(ctx context.Context, _ rpc.NodeID, _ []byte) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		w.frozen = 1
		began := time.Now()
		require.Nil(t, w.create(3, numbered("m", 0, 70)))
		require.Less(t, time.Since(began), quotaTimeout)
		require.NotNil(t, w.create(2, numbered("m", 70, 120)), "the next owner keeps the limit")
	})
}

func TestNewSeriesRateHoldsAcrossIntakes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, func(s *tenant.Settings) { s.MaxNewSeriesPerSecond = 10 })
		var last *Refusal
		for i, start := 0, time.Now(); time.Since(start) < 30*time.Second; i++ {
			last = w.create(i, numbered("m", 20*i, 20*i+20))
		}
		require.InDelta(t, 10*(burstSeconds+30), w.total(), 5)
		require.Equal(t, MaxNewSeries, last.Reason)
	})
}

func TestAReshardingIsNotMistakenForABurst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, func(s *tenant.Settings) { s.MaxSeries, s.MaxNewSeriesPerSecond = 100, 10 })
		require.Nil(t, w.create(0, numbered("m", 0, 100)))
		w.tenant.Layout = tenant.NewLayout("team", 1, 512, tenant.FirstSpan(8), tenant.Span{From: time.Now().UnixMilli(), ShardSize: 64})
		require.Nil(t, w.create(0, numbered("moved", 0, 100)))
		time.Sleep(2 * SeriesIdle)
		w.tenant.Layout.Spans[1].Settled = time.Now().UnixMilli()
		time.Sleep(2 * SeriesIdle)
		require.Equal(t, MaxSeries, w.create(0, numbered("more", 0, 1)).Reason)
	})
}

// offer sends requests of 50 points through some intakes for a minute, and counts the points let in.
func (w *world) offer(intakes int, every time.Duration, backfill bool) (accepted, refused int64) {
	var yes, no atomic.Int64
	var senders sync.WaitGroup
	batch := numbered("chatty", 0, 50)
	for _, l := range w.limiters[4-intakes:] {
		senders.Go(func() {
			for range time.Minute / every {
				if l.Exhausted(w.tenant, backfill) == nil && l.Points(w.tenant, batch, len(batch), backfill) == nil {
					yes.Add(50)
				} else {
					no.Add(50)
				}
				time.Sleep(every)
			}
		})
	}
	senders.Wait()
	return yes.Load(), no.Load()
}

func TestPointsRateHoldsHoweverTheTrafficIsSpread(t *testing.T) {
	for _, intakes := range []int{1, 4} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, func(s *tenant.Settings) { s.MaxPointsPerSecond = 1000 })
			_, refused := w.offer(intakes, time.Duration(intakes)*50*time.Millisecond, false)
			require.Zero(t, refused, "at its limit")
			accepted, _ := w.offer(intakes, 5*time.Millisecond, false)
			require.InEpsilon(t, 1000*(60+burstSeconds), accepted, 0.01)
			_ = w.limiters[3].Points(w.tenant, numbered("chatty", 0, 1), 5000, false)
			refusal := w.limiters[3].Exhausted(w.tenant, false)
			require.Regexp(t, `^max_points_per_second: tenant team may write 1000 points a second .* about \d+ a second, most of them to chatty$`, refusal)
		})
	}
}

func TestBackfillLeavesTokensForLiveData(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, func(s *tenant.Settings) { s.MaxPointsPerSecond = 1000 })
		history := make(chan int64)
		go func() { accepted, _ := w.offer(4, 5*time.Millisecond, true); history <- accepted }()
		_, refused := w.offer(1, 100*time.Millisecond, false)
		require.Zero(t, refused)
		require.Greater(t, <-history, int64(25_000))
	})
}

func TestARequestLargerThanTheBurstPassesInTheEnd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, func(s *tenant.Settings) { s.MaxPointsPerSecond = 10 })
		l := w.limiters[3]
		require.Nil(t, l.Points(w.tenant, nil, 300, false))
		refusal := l.Points(w.tenant, nil, 300, false)
		require.Equal(t, 20100*time.Millisecond, refusal.RetryAfter)
		time.Sleep(refusal.RetryAfter)
		require.Nil(t, l.Points(w.tenant, nil, 300, false))
		synctest.Wait()
	})
}

func TestRetriesThatNeverPauseAreSlowed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newWorld(t, func(*tenant.Settings) {}).limiters[0]
		require.Zero(t, l.TarpitDelay("flood", 1000))
		refusals := 0
		for began := time.Now(); time.Since(began) < time.Minute; refusals++ {
			time.Sleep(time.Microsecond + l.TarpitDelay("flood", 0))
		}
		require.InEpsilon(t, refusalsPerSecond*(60+burstSeconds), refusals, 0.01)
		require.Equal(t, maxTarpitDelay, l.TarpitDelay("flood", 32<<20))
		require.Zero(t, l.TarpitDelay("neighbour", 1000))
	})
}

func FuzzMessages(f *testing.F) {
	request, err := (&quotaRequest{tenant: "team", partitions: []model.Partition{3}, maxSeries: 5, seriesRate: 1, fresh: []uint64{7}}).encode()
	require.NoError(f, err)
	f.Add(request)
	grant, err := (&quotaGrant{allowed: []byte{1}}).encode()
	require.NoError(f, err)
	f.Add(grant)
	f.Fuzz(func(t *testing.T, body []byte) {
		_ = new(quotaGrant).decode(body, 1)
		var c quotaRequest
		if c.decode(body) == nil {
			a, g := account{}, quotaGrant{}
			a.rotate(0)
			a.grantSeries(&c, 0, &g)
			answer, err := g.encode()
			require.NoError(t, err)
			require.NoError(t, new(quotaGrant).decode(answer, len(c.fresh)))
		}
	})
}

// An echo is a network on which every call gets the same answer.
type echo []byte

func (echo) Self() rpc.NodeID               { return 1 }
func (echo) Handle(rpc.Method, rpc.Handler) {}

func (e echo) Call(context.Context, rpc.NodeID, rpc.Class, rpc.Method, []byte) ([]byte, error) {
	return e, nil
}

func FuzzCounts(f *testing.F) {
	for _, seed := range []proto.Message{
		&limitspb.CountRequest{Tenant: "team", Partitions: []uint32{3, 4}},
		&limitspb.CountResponse{Held: []bool{true, false}, ActiveSeries: []uint64{1 << 63, 0}},
		&limitspb.CountResponse{Held: []bool{true, true}, ActiveSeries: []uint64{7}},
	} {
		body, err := proto.Marshal(seed)
		require.NoError(f, err)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		owner := newQuotaOwner(Config{Network: echo(body), Active: new(world).active})
		_, _ = owner.serveCount(t.Context(), 0, body)
		counts, _ := owner.askCounts(t.Context(), 2, &limitspb.CountRequest{Tenant: "team", Partitions: []uint32{3, 4}})
		for _, n := range counts {
			require.GreaterOrEqual(t, min(n.active, n.ended), 0)
		}
	})
}

func TestBackfillTakesOnlyWhatLiveDataLeaves(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const rate, live, seconds, request = 1000, 100, 300, 29_000
		w := newWorld(t, func(s *tenant.Settings) { s.MaxPointsPerSecond = rate })
		imported := 0
		for second := range seconds {
			if w.limiters[second%2].Points(w.tenant, nil, request, true) == nil {
				imported += request
			}
			time.Sleep(time.Second)
			require.Nil(t, w.limiters[second%4].Points(w.tenant, nil, live, false), "after %d s", second)
		}
		require.InDelta(t, (rate-live)*seconds, imported, 2*request)
		time.Sleep(time.Second)
	})
}
