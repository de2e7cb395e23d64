package intake_test

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestAWriteWhoseClientHungUpBringsNoDeletedPointBack(t *testing.T) {
	deleteBehindAnAbandonedWrite(t, func(client context.Context) context.Context { return client })
}

func TestAWriteWhoseClientHungUpBehindAProxyBringsNoDeletedPointBack(t *testing.T) {
	deleteBehindAnAbandonedWrite(t, context.WithoutCancel)
}

// deleteBehindAnAbandonedWrite has a client give up a repeated write that is held up on its way to the leader, and then
// delete the point. proxy gives the context that the node sees for the client's own.
func deleteBehindAnAbandonedWrite(t *testing.T, proxy func(client context.Context) context.Context) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		c.change(func() {
			for p := range c.leaders {
				c.leaders[p] = 2
			}
		})
		time.Sleep(5 * time.Second)
		point := hosts("load", 0, 1, time.Now(), 1)
		c.post("team", point).is(t, 204, "")

		c.nodes[1].delay.Store(int64(500 * time.Millisecond))
		client, hangUp := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer hangUp()
		var write sync.WaitGroup
		write.Go(func() { c.do("team", request(point).WithContext(proxy(client))) })
		<-client.Done()
		all := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "load")}}
		for p := range c.leaders {
			require.NoError(t, c.leader(model.Partition(p)).DeleteSeries(t.Context(), shard.Deletion{ID: 1, Tenant: "team", Selectors: all, MaxT: math.MaxInt64}))
		}
		values := func() (found []float64) {
			for _, v := range c.stored("team") {
				found = append(found, v...)
			}
			return found
		}
		require.Empty(t, values())

		write.Wait()
		time.Sleep(10 * time.Second)
		require.Empty(t, values(), "the deleted point is back")
	})
}

// The node cannot tell a proxy whose client has gone from a sender that waits, so it must not drop the points and say 204.
func TestAWriteThatADeletionOvertakesIsRefusedOnlyIfThatNamesAPointOfIt(t *testing.T) {
	const hour = time.Hour
	for name, test := range map[string]struct {
		metric string
		// ago is the age of the point. Those from three hours ago until one hour ago are deleted.
		ago       time.Duration
		newLeader bool
		want      int
	}{
		"a series that stays known": {metric: "load", ago: 2 * hour, want: 503},
		"the leader has changed":    {metric: "load", ago: 2 * hour, newLeader: true, want: 503},
		"another time":              {metric: "load", want: 204},
		"another series":            {metric: "heat", ago: 2 * hour, want: 204},
		"another, new series":       {metric: "noise", ago: 2 * hour, want: 204},
	} {
		t.Run(name, func(t *testing.T) {
			simulateBothWays(t, func(t *testing.T, c *cluster) {
				c.leadAll(2)
				now := time.Now()
				c.post("team", hosts("load", 0, 1, now.Add(-time.Minute), 1), hosts("heat", 0, 1, now.Add(-time.Minute), 1)).is(t, 204, "")

				c.nodes[1].delay.Store(int64(600 * time.Millisecond))
				point, held := hosts(test.metric, 0, 1, now.Add(-test.ago), 7), make(chan response)
				go func() { held <- c.post("team", point) }()
				time.Sleep(100 * time.Millisecond)
				c.deleteSeries(shard.Deletion{ID: 1, Tenant: "team", MinT: now.Add(-3 * hour).UnixMilli(), MaxT: now.Add(-hour).UnixMilli()}, "__name__", "load")
				if test.newLeader {
					c.leadAll(3)
				}
				(<-held).is(t, test.want, "")
				stored := func() bool {
					return slices.Contains(slices.Concat(slices.Collect(maps.Values(c.stored("team")))...), 7)
				}
				require.Equal(t, test.want == 204, stored())

				c.post("team", point).is(t, 204, "")
				require.True(t, stored(), "the sender's retry is a later write")
			})
		})
	}
}

func TestOnSoundLinksADeletionRefusesNoWriteThatOverlapsOrFollowsIt(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		for _, n := range c.nodes {
			n.delay.Store(int64(10 * time.Millisecond))
		}
		ctx, stop := context.WithCancel(t.Context())
		var senders sync.WaitGroup
		defer senders.Wait()
		defer stop()
		for i := range 5 {
			senders.Go(func() {
				for clock.Sleep(ctx, time.Duration(7+i)*time.Millisecond) {
					assert.Equal(t, 204, c.post("team", hosts("load", 10*i, 10*i+10, time.Now(), 1)).Code)
				}
			})
		}
		point := hosts("load", 100, 112, time.Now(), 1)
		for id := range uint64(20) {
			c.deleteSeries(shard.Deletion{ID: id, Tenant: "team", MaxT: math.MaxInt64}, "__name__", "load")
			c.post("team", point).is(t, 204, "")
			require.Contains(t, c.stored("team"), `{__name__="load", host="host-00100.eu-west-1.example.com"}`)
		}
	})
}

func TestAStreamOfDeletionsShutsOutNoFarWriteOfOtherSeries(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		c.leadAll(2)
		c.nodes[1].delay.Store(int64(600 * time.Millisecond))
		ctx, stop := context.WithCancel(t.Context())
		var deleter sync.WaitGroup
		defer deleter.Wait()
		defer stop()
		deleter.Go(func() {
			for id := uint64(1); ctx.Err() == nil; id++ {
				c.deleteSeries(shard.Deletion{ID: id, Tenant: "team", MaxT: math.MaxInt64}, "__name__", "load")
			}
		})
		for range 5 {
			c.post("team", hosts("heat", 0, 20, time.Now(), 1)).is(t, 204, "")
		}
	})
}

// A job that cleans up deletes a long list of hosts at a time.
func TestAStreamOfLongDeletionsShutsOutNoFarWriteOfOtherSeries(t *testing.T) {
	writeDuringDeletions(t, strings.Repeat("x", 10<<10), func(t *testing.T, c *cluster) {
		for range 2 {
			c.post("team", hosts("heat", 0, 20, time.Now(), 1)).is(t, 204, "")
		}
	})
}

func TestAStreamOfDeletionsShutsOutNoFarWriteOfTheirOwnSeries(t *testing.T) {
	writeDuringDeletions(t, "load", func(t *testing.T, c *cluster) {
		c.postUntilTaken(t, hosts("load", 0, 1, time.Now(), 1))
	})
}

func TestAStreamOfDeletionsShutsOutNoSlowExemplarOfTheirOwnSeries(t *testing.T) {
	writeDuringDeletions(t, "load", func(t *testing.T, c *cluster) {
		c.keepExemplars()
		c.exemplars.takes = time.Second
		c.postUntilTaken(t, traced("load"))
	})
}

func TestAStreamOfDeletionsShutsOutNoWriteOfTheirOwnSeriesThatTakesSeconds(t *testing.T) {
	writeDuringDeletions(t, "load", func(t *testing.T, c *cluster) {
		c.keepExemplars()
		c.exemplars.takes = 7 * time.Second
		c.post("team", traced("heat")).is(t, 204, "")
		c.postUntilTaken(t, traced("load"))
	})
}

// Each write needs two messages, since its series has been deleted and must be sent again with its labels.
func TestAStreamOfDeletionsShutsOutNoPointOfTheirOwnSeriesThatTakesSeconds(t *testing.T) {
	writeDuringDeletions(t, "load", func(t *testing.T, c *cluster) {
		c.nodes[1].delay.Store(int64(2 * time.Second))
		c.postUntilTaken(t, hosts("heat", 0, 1, time.Now(), 1)) // The intake learns how far its leader is.
		for range 3 {
			c.postUntilTaken(t, hosts("load", 0, 1, time.Now(), 1))
			time.Sleep(5 * time.Second)
		}
	})
}

// Promise G16 gives it 10 s, and the first try is refused.
func TestAWriteThatTakesSecondsIsTakenInTimeDuringDeletionsOfItsSeries(t *testing.T) {
	if knownbug.Open(t, "Z34", "the write was taken too late") {
		return
	}
	writeDuringDeletions(t, "load", func(t *testing.T, c *cluster) {
		c.keepExemplars()
		c.exemplars.takes = 7 * time.Second
		began := time.Now()
		c.postUntilTaken(t, traced("load"))
		require.Less(t, time.Since(began), 10*time.Second, "the write was taken too late")
	})
}

// Telegraf and the OpenTelemetry Collector wait for that long, whatever Retry-After says.
func TestAStreamOfDeletionsShutsOutNoFarSenderThatRetriesSeldom(t *testing.T) {
	for _, pause := range []time.Duration{30 * time.Second, time.Minute} {
		writeDuringDeletions(t, "load", func(t *testing.T, c *cluster) {
			point := hosts("load", 0, 1, time.Now(), 1)
			for tries := 1; c.post("team", point).Code != 204; tries++ {
				require.Less(t, tries, 3, "every try was refused")
				time.Sleep(pause)
			}
		})
	}
}

func (c *cluster) postUntilTaken(t *testing.T, series []prompb.TimeSeries) {
	for began := time.Now(); c.post("team", series).Code != 204; time.Sleep(time.Second) {
		require.Less(t, time.Since(began), 10*time.Second, "every try was refused")
	}
}

// writeDuringDeletions deletes a metric again and again, while writes take 600 ms to reach their leader.
func writeDuringDeletions(t *testing.T, metric string, write func(*testing.T, *cluster)) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		c.leadAll(2)
		c.nodes[1].delay.Store(int64(600 * time.Millisecond))
		ctx, stop := context.WithCancel(t.Context())
		var deleter sync.WaitGroup
		defer deleter.Wait()
		defer stop()
		deleter.Go(func() {
			for id := uint64(1); ctx.Err() == nil; id++ {
				c.deleteSeries(shard.Deletion{ID: id, Tenant: "team", MaxT: math.MaxInt64}, "__name__", metric)
			}
		})
		write(t, c)
	})
}

// traced makes a series with an exemplar and no point.
func traced(metric string) []prompb.TimeSeries {
	series := hosts(metric, 0, 1, time.Now(), 1)
	series[0].Samples, series[0].Exemplars = nil, []prompb.Exemplar{{Timestamp: time.Now().UnixMilli()}}
	return series
}

func TestExemplarsThatADeletionOvertakesAreRefusedOnlyIfThatNamesThem(t *testing.T) {
	for _, leader := range []rpc.NodeID{1, 2} {
		t.Run(fmt.Sprint("leader ", leader), func(t *testing.T) {
			simulateBothWays(t, func(t *testing.T, c *cluster) {
				c.leadAll(leader)
				team := c.configure("team", func(*tenant.Settings) {})
				c.keepExemplars()
				kept := func(metric string) int {
					found, complete := c.exemplars.service.Lookup(t.Context(), team, []string{metric}, 0, math.MaxInt64)
					require.True(t, complete)
					return len(found)
				}
				deleteLoad := func(id uint64) {
					c.deleteSeries(shard.Deletion{ID: id, Tenant: "team", MaxT: math.MaxInt64}, "__name__", "load")
				}

				c.exemplars.takes = time.Second
				load, heat := make(chan response), make(chan response)
				go func() { load <- c.post("team", traced("load")) }()
				go func() { heat <- c.post("team", traced("heat")) }()
				time.Sleep(100 * time.Millisecond)
				deleteLoad(1)
				(<-heat).is(t, 204, "")
				answer := <-load
				require.Equal(t, []int{0, 1}, []int{kept("load"), kept("heat")})
				answer.is(t, 503, "exemplars")

				deleteLoad(2)
				c.post("team", traced("load")).is(t, 204, "")
				require.Equal(t, 1, kept("load"), "a later write")
			})
		})
	}
}
