package shard

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestAWriteCountsTheRunningSeriesOfItsSourceThatItEnds(t *testing.T) {
	sh, stale := openShard(t, New(Config{}), 0, vfstest.NewMemory(), nil), math.Float64frombits(value.StaleNaN)
	write := func(via uint32, at int64, v float64, hosts ...string) (ended int) {
		var batch []model.Series
		for _, host := range hosts {
			batch = append(batch, point("t", at, v, "__name__", "up", "host", host))
		}
		sh.Append("t", Origin{Via: via, At: at, Lasting: true, Ended: &ended}, batch)
		return ended
	}
	require.Zero(t, write(1, start, 1, "a", "b", "c"))
	require.Zero(t, write(2, start, 1, "d"))
	require.Equal(t, 2, write(1, start+1000, stale, "a", "b", "d", "new"))
	require.Zero(t, write(1, start+1000, stale, "a", "b"), "a retry")
}
