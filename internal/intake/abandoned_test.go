package intake_test

import (
	"context"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
)

func TestAWriteWhoseClientHungUpBringsNoDeletedPointBack(t *testing.T) {
	deleteBehindAnAbandonedWrite(t, func(client context.Context) context.Context { return client })
}

func TestAWriteWhoseClientHungUpBehindAProxyBringsNoDeletedPointBack(t *testing.T) {
	if knownbug.Open(t, "Z19", "the deleted point is back") {
		return
	}
	deleteBehindAnAbandonedWrite(t, context.WithoutCancel)
}

// deleteBehindAnAbandonedWrite has a client give up a repeated write that is held up on its way to the leader, and then
// delete the point. proxy gives the context that the node sees for the client's own.
func deleteBehindAnAbandonedWrite(t *testing.T, proxy func(client context.Context) context.Context) {
	simulate(t, func(t *testing.T, c *cluster) {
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
