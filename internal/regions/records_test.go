package regions

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rules"
)

// E192, G241. The group's windows are the multiples of 10, the copy ended at 20, and the promotion was at 45.
func TestAFillKeepsTheOldClustersRecordsOnlyFromBeforeThePromotion(t *testing.T) {
	by := recorder{group: &rules.Group{Interval: 10 * time.Millisecond, Anchor: 10}, after: 20}
	kept := func(until int64, times ...int64) (left []int64) {
		var s model.Series
		for _, at := range times {
			s.Points = append(s.Points, model.Point{T: at})
		}
		by.without(&s, until)
		for _, p := range s.Points {
			if value.IsStaleNaN(p.V) {
				p.T = -p.T
			}
			left = append(left, p.T)
		}
		return left
	}
	require.Equal(t, []int64{20, 30, 40, -49, 53}, kept(45, 20, 30, 40, 50, 53, 60), "a sender's point stays, and the record ends")
	require.Equal(t, []int64{20, 53}, kept(math.MinInt64, 20, 30, 40, 50, 53, 60))
	require.Equal(t, []int64{20, 53}, kept(45, 20, 50, 53))
}
