package scan

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/watermark"
)

func TestOnlyTheUsageSeriesAmongThoseWithoutASourceDropPoints(t *testing.T) {
	for metric, want := range map[string][]watermark.Span{
		"tidemark_tenant_active_series": {{From: 645_001, To: 734_999}}, "job:requests:rate5m": nil,
	} {
		n, s := newNode(t, 0), model.Series{Labels: model.FromStrings("__name__", metric)}
		s.ID = model.NewHasher(0, "t").ID(s.Labels)
		for _, second := range []int64{600, 615, 630, 645, 735, 750} {
			s.Points = append(s.Points, model.Point{T: second * 1000, V: 1})
		}
		n.shard.Append("t", shard.Origin{}, []model.Series{s})
		set, err := n.cfg.Store.Select(t.Context(), shard.Selection{
			Tenant: "t", Partitions: []model.Partition{0}, MaxT: math.MaxInt64,
			Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)},
		}, budget.Unlimited{})
		require.NoError(t, err)
		assert.Equal(t, want != nil, mayDrop(set, 0), metric)
		got, err := CheckSeries(t.Context(), watermark.AskForDropped(watermark.Span{From: 650_000, To: 725_000}), set, 0, new(shard.Samples))
		set.Close()
		require.NoError(t, err)
		assert.Equal(t, want, got.Dropped, metric)
	}
}
