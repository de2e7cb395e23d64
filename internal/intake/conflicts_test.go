package intake_test

import (
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

func TestASecondValueIsRefusedAndTheFirstStays(t *testing.T) {
	for _, unfinalized := range []bool{false, true} {
		simulate(t, func(t *testing.T, c *cluster) {
			c.unfinalized.Store(unfinalized)
			at := time.Now()
			c.post("team", hosts("up", 0, 60, at, 1)).is(t, 204, "")
			c.post("team", hosts("up", 0, 60, at, 1), hosts("up", 0, 60, at, 1)).is(t, 204, "")
			c.post("team", hosts("up", 7, 8, at, 2), hosts("up", 60, 90, at, 1)).
				is(t, 400, "conflicting_values").is(t, 400, "host-00007").is(t, 400, at.UTC().Format("15:04:05.000"))
			c.post("team", hosts("up", 90, 91, at, 1), hosts("up", 90, 91, at, 2)).is(t, 400, "host-00090")
			c.post("team", hosts("up", 0, 60, at, math.Float64frombits(value.StaleNaN))).is(t, 204, "")
			c.expect("team", 91, 1)
		})
	}
}

func TestABadSeriesDoesNotHideARefusalOfAnother(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		at := time.Now()
		c.post("team", hosts("up", 0, 1, at, 1)).is(t, 204, "")
		c.post("team", hosts("", 0, 1, at, 1), hosts("up", 0, 1, at, 2)).is(t, 400, "no metric name").is(t, 400, "conflicting_values")
	})
}

func TestTheHalvesOfAPairMayDiffer(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		at := time.Now()
		for v, half := range []string{"a", "b"} {
			series := hosts("load", 0, 1, at, float64(v))
			series[0].Labels = slices.Insert(series[0].Labels, 1, prompb.Label{Name: "__replica__", Value: half})
			c.post("team", series).is(t, 204, "")
			c.post("team", series).is(t, 204, "")
		}
	})
}

func TestARuleMayRecordAWindowAgain(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		team, _ := c.EnsureTenant(t.Context(), "team")
		at := time.Now().UnixMilli()
		for _, v := range []float64{1, 2} {
			output := []model.Series{{Labels: model.FromStrings("__name__", "sum"), Points: []model.Point{{T: at, V: v}}}}
			leftOut, err := c.nodes[0].service.Writer().Write(t.Context(), team, output, func(model.Labels) int { return 0 })
			require.NoError(t, err)
			require.Empty(t, leftOut)
		}
		c.expect("team", 1, 1)
	})
}

func TestARepeatedDeltaGetsAWarningUnlessARequestHasFailed(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		at := time.Now().UnixNano()
		quiet := func(r response) { require.JSONEq(t, "{}", r.is(t, 200, "").Body.String()) }
		quiet(c.export("team", otlpDelta{"a", 1, at, 30}))
		quiet(c.export("team", otlpDelta{"a", 1, at, 60}))
		c.export("team", otlpDelta{"a", 1, at, 30}).is(t, 200, "ignore_host")
		quiet(c.export("team", otlpDelta{"a", 1, at, 0}))
		quiet(c.export("team", otlpDelta{"a", 1, at, 0}))

		c.lostOutcomes.Store(1) // The intake itself sends it again.
		quiet(c.export("team", otlpDelta{"a", 2, at, 1}))

		c.lostOutcomes.Store(math.MaxInt32)
		c.export("team", otlpDelta{"a", 3, at, 1}).is(t, 503, "")
		c.lostOutcomes.Store(0)
		time.Sleep(3 * time.Second)
		quiet(c.export("team", otlpDelta{"a", 3, at, 1}))
		c.expect("team", 1, 92)
	})
}

// Senders race for the same milliseconds and retry, while leaders change and the outcomes of stored entries are lost.
func TestWhatSendersAreToldIsWhatIsStored(t *testing.T) {
	const senders, rounds = 6, 15
	simulate(t, func(t *testing.T, c *cluster) {
		began := time.Now()
		sums, acknowledged := make([]float64, rounds), make([][]float64, rounds)
		send := func(request func() response) int {
			for {
				if code := request().Code; code != http.StatusServiceUnavailable {
					return code
				}
			}
		}
		var all sync.WaitGroup
		for sender := range senders {
			all.Go(func() {
				random := rand.New(rand.NewPCG(uint64(sender), 0))
				for _, round := range slices.Concat(random.Perm(rounds), random.Perm(rounds)) {
					at, v := began.Add(time.Duration(round)*time.Millisecond), 1+(sender+round)%3
					c.leadAll(rpc.NodeID(1 + random.IntN(3)))
					c.lostOutcomes.Store(random.Int64N(3))
					delta := otlpDelta{"a", int64(1 + sender), at.UnixNano(), v}
					assert.Equal(t, 200, send(func() response { return c.export("deltas", delta) }))
					if send(func() response { return c.post("gauges", hosts("up", 0, 1, at, float64(v))) }) == 204 {
						c.change(func() { acknowledged[round] = append(acknowledged[round], float64(v)) })
					}
					c.change(func() { sums[round] += float64(v) / 2 }) // Each is sent twice.
				}
			})
		}
		all.Wait()
		require.Equal(t, map[string][]float64{`{__name__="requests", __temporality__="delta", host="a"}`: sums},
			c.stored("deltas"))
		gauge := c.stored("gauges")[`{__name__="up", host="host-00000.eu-west-1.example.com"}`]
		require.Len(t, gauge, rounds)
		for round, v := range gauge {
			require.Equal(t, []float64{v, v, v, v}, acknowledged[round], "two senders have sent that value, twice each")
		}
	})
}

func TestOperatorsCanCountTheWarningsAboutRepeatedDeltas(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		delta := otlpDelta{"a", 1, time.Now().UnixNano(), 30}
		for range 3 {
			c.export("team", delta).is(t, 200, "")
		}
		families, err := c.nodes[0].metrics.Gather()
		require.NoError(t, err)
		counts := map[string]float64{}
		for _, family := range families {
			counts[family.GetName()] = family.Metric[0].GetCounter().GetValue()
		}
		require.Equal(t, 2.0, counts["tidemark_intake_repeated_delta_requests_total"])
	})
}

// cut ends the open period of all partitions, on all replicas. The caller holds the cluster's lock.
func (c *cluster) cut() {
	for _, n := range c.nodes {
		for _, r := range n.set.All() {
			r.Shard().Cut(r.Shard().Period())
		}
	}
}

// written counts the changes that a tenant's points have made to the shards.
func (c *cluster) written(id string) (total uint64) {
	for _, r := range c.nodes[0].set.All() {
		total += r.Shard().Written(id)
	}
	return total
}

// There it would be sealed apart from the first value, and be read once that one's block was lost (T605, T750).
func TestASecondValueNeverEntersALaterPeriod(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		at := time.Now()
		c.post("team", hosts("up", 0, 1, at, 1)).is(t, 204, "")
		c.change(c.cut)
		before := c.written("team")
		c.post("team", hosts("up", 0, 1, at, 2)).is(t, 400, "conflicting_values")
		require.Equal(t, before, c.written("team"))

		// Both are admitted before either is applied, and the cut comes between them.
		at = at.Add(time.Second)
		c.slowPoints.Store(int64(400 * time.Millisecond))
		c.change(func() {
			c.onApply = func(model.Partition) {
				c.change(c.cut)
				before = c.written("team")
			}
		})
		var first sync.WaitGroup
		first.Go(func() { assert.Equal(t, 204, c.post("team", hosts("up", 0, 1, at, 1)).Code) })
		time.Sleep(200 * time.Millisecond)
		c.post("team", hosts("up", 0, 1, at, 2)).is(t, 400, "conflicting_values")
		first.Wait()
		require.Equal(t, before, c.written("team"))
		c.expect("team", 1, 1, 1)
	})
}
