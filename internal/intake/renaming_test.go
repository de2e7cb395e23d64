package intake_test

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A storedReader reads series, and no hosts' tags.
type storedReader struct {
	intake.Reader
	cluster *cluster
}

func (r storedReader) StoredTimes(ctx context.Context, id string, matchers []*labels.Matcher, minT, maxT int64) (found []model.Series, _ error) {
	t, _ := r.cluster.Tenant(id)
	set, err := r.cluster.nodes[2].store.Select(ctx, shard.Selection{Tenant: id, Partitions: t.Layout.Partitions(), Matchers: matchers, MinT: minT, MaxT: maxT}, budget.Unlimited{})
	if err != nil {
		return nil, err
	}
	defer set.Close()
	for i := 0; i < set.Len() && err == nil; i++ {
		var samples shard.Samples
		err = set.Read(ctx, i, &samples)
		found = append(found, model.Series{Labels: set.Labels(i, nil)})
		for n, at := range samples.T {
			found[i].Points = append(found[i].Points, model.Point{T: at, V: samples.V[n]})
		}
	}
	return found, err
}

// G103
func TestASenderThatIsAwayAcrossAChangeOfNamingCountsOnce(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.configure("team", func(s *tenant.Settings) { s.InfluxBucketLabel = false })
		f, began := &fleet{cluster: c}, time.Now()
		f.sendLines(0, 1, began).is(t, 204, "")
		time.Sleep(5 * time.Second)
		f.edit(func(t *tenant.Tenant) {
			t.Renamings = []tenant.Renaming{{At: time.Now().UnixMilli(), Former: t.Settings.Naming()}}
			t.Settings.InfluxBucketLabel = true
		})
		time.Sleep(tenant.RenamingLasts + time.Minute)
		f.sendLines(0, 1, began).is(t, 204, "")
		c.expect("team", 1, 1)

		f.sendLines(0, 1, began.Add(15*time.Second)).is(t, 204, "")
		former := c.stored("team")[`{__name__="m_v", host="h0", job="j"}`]
		require.True(t, len(former) == 2 && value.IsStaleNaN(former[1]), "its backlog ends the former series: %v", c.stored("team"))
	})
}
