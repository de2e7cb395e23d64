package intake_test

import (
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// simulateV8 is simulate for a cluster whose upgrade has not been finalized.
func simulateV8(t *testing.T, test func(t *testing.T, c *cluster)) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.unfinalized.Store(true)
		test(t, c)
	})
}

// Processes that have the same labels, as the workers of one server do, now and then export in the same millisecond.
func TestAnEqualDeltaOfAnotherStreamIsRefusedAndARetryIsNot(t *testing.T) {
	simulateV8(t, func(t *testing.T, c *cluster) {
		at := time.Now().Truncate(time.Millisecond).UnixNano()
		first := otlpDelta{"a", at - 60e9, at, 1}
		c.export("team", first).is(t, 200, "")
		c.export("team", otlpDelta{"a", at - 60e9, at + 5, 1}).is(t, 400, "another delta")
		c.export("team", otlpDelta{"b", at - 30e9, at, 1}, otlpDelta{"a", at - 30e9, at, 1}).is(t, 400, `host=\"a\"`)
		c.export("team", first).is(t, 200, "")
		c.expect("team", 2, 1)

		// A Collector may batch a retry with later points, and in another order.
		one, other, later := otlpDelta{"a", 1, at + 1e6, 1}, otlpDelta{"a", 2, at + 1e6, 1}, otlpDelta{"a", 3, at + 2e6, 1}
		c.export("other", one, other).is(t, 200, "")
		c.export("other", later, other, first, one).is(t, 200, "")
		c.export("other", later).is(t, 200, "")
		c.expect("other", 1, 1, 2, 1)

		// Nothing is lost with a delta of 0.
		c.export("idle", otlpDelta{"a", 1, at, 0}).is(t, 200, "")
		c.export("idle", otlpDelta{"a", 2, at, 0}).is(t, 200, "")
	})
}

func TestADeltaThatWasRefusedForItsValueDoesNotGetARetryRefused(t *testing.T) {
	simulateV8(t, func(t *testing.T, c *cluster) {
		at := time.Now().UnixNano()
		c.export("team", otlpDelta{"a", 1, at, 1}).is(t, 200, "")
		c.change(func() {
			for p, leader := range c.leaders {
				c.leaders[p] = leader%3 + 1
			}
		})
		c.export("team", otlpDelta{"a", 2, at, 7}).is(t, 400, "another delta")
		c.export("team", otlpDelta{"a", 1, at, 1}).is(t, 200, "")
	})
}

func TestOnlyOneOfSomeEqualDeltasThatRaceIsAcknowledged(t *testing.T) {
	simulateV8(t, func(t *testing.T, c *cluster) {
		at, acknowledged := time.Now().UnixNano(), 0
		c.crowd(20, func(i int) response {
			r := c.export("team", otlpDelta{"a", int64(i), at, 1})
			if r.Code != http.StatusBadRequest {
				c.change(func() { acknowledged++ })
			}
			return r
		})
		require.Equal(t, 1, acknowledged)
		c.expect("team", 1, 1)
	})
}

func TestADeltaThatTakesThePlaceOfADeletedOneIsAcknowledged(t *testing.T) {
	simulateV8(t, func(t *testing.T, c *cluster) {
		at := time.Now().UnixNano()
		deleteAll := func(id uint64, tenant string) {
			all := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "host", "a")}}
			for p := range c.leaders {
				require.NoError(t, c.leader(model.Partition(p)).DeleteSeries(t.Context(), shard.Deletion{ID: id, Tenant: tenant, Selectors: all, MaxT: math.MaxInt64}))
			}
		}
		c.export("team", otlpDelta{"a", 1, at, 1}).is(t, 200, "")
		deleteAll(1, "other")
		c.export("team", otlpDelta{"a", 2, at, 1}).is(t, 400, "another delta")
		deleteAll(2, "team")
		c.export("team", otlpDelta{"a", 2, at, 7}).is(t, 200, "")
		c.export("team", otlpDelta{"a", 3, at, 7}).is(t, 400, "another delta")
		c.expect("team", 1, 7)
	})
}

// A leader reads a delta back after it has been applied, and the log goes on meanwhile.
func TestADeltaThatTakesThePlaceOfOneDeletedAsItWasStoredIsAcknowledged(t *testing.T) {
	simulateV8(t, func(t *testing.T, c *cluster) {
		at := time.Now().UnixNano()
		deleted := make(chan error, 1)
		c.change(func() {
			c.onApply = func(p model.Partition) {
				all := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "host", "a")}}
				deleted <- c.leader(p).DeleteSeries(t.Context(), shard.Deletion{ID: 1, Tenant: "team", Selectors: all, MaxT: math.MaxInt64})
			}
		})
		c.export("team", otlpDelta{"a", 1, at, 1}).is(t, 200, "")
		require.NoError(t, <-deleted)
		r := c.export("team", otlpDelta{"a", 2, at, 7})
		c.expect("team", 1, 7)
		require.Equal(t, http.StatusOK, r.Code, "a delta that counts got %d: %s", r.Code, r.Body)
	})
}

// The leader has checked the second delta when the first is deleted, and its entry follows that of the deletion.
func TestADeltaThatIsStoredJustAfterTheDeletionOfAnotherIsAcknowledged(t *testing.T) {
	simulateV8(t, func(t *testing.T, c *cluster) {
		at := time.Now().UnixNano()
		// The later point keeps the series known, so that the second delta needs only one entry.
		c.export("team", otlpDelta{"a", 1, at, 1}, otlpDelta{"a", 1, at + 120e9, 1}).is(t, 200, "")
		c.slowPoints.Store(int64(2 * time.Second))
		second := make(chan response)
		go func() { second <- c.export("team", otlpDelta{"a", 2, at, 7}) }()
		time.Sleep(100 * time.Millisecond)
		c.deleteSeries(shard.Deletion{ID: 1, Tenant: "team", MaxT: at / 1e6}, "host", "a")
		(<-second).is(t, 200, "")
		c.expect("team", 1, 7, 1)
	})
}

// A replica that catches up from a snapshot is opened anew, and never applies the deletion. Its node still has the origins.
func TestADeltaThatTakesThePlaceOfOneThatASnapshotLacksIsAcknowledged(t *testing.T) {
	simulateV8(t, func(t *testing.T, c *cluster) {
		at := time.Now().UnixNano()
		c.export("team", otlpDelta{"a", 1, at, 1}).is(t, 200, "")
		for _, n := range c.nodes {
			for _, replica := range n.set.All() {
				replica.Close()
				machine, err := n.set.Open(multiraft.Group(replica.ID()), vfstest.NewMemory(), multiraft.Snapshot{})
				require.NoError(t, err)
				t.Cleanup(machine.Close)
			}
		}
		time.Sleep(5 * time.Second)
		c.export("team", otlpDelta{"a", 2, at, 7}).is(t, 200, "")
		c.export("team", otlpDelta{"a", 3, at, 7}).is(t, 400, "another delta")
		c.expect("team", 1, 7)
	})
}
