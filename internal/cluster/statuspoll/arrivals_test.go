package statuspoll

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestANodeKeepsRoomUntilTheMovedSeriesHaveCome(t *testing.T) {
	has, spans, now := map[model.Partition]int{1: 50, 2: 0}, []tenant.Span{tenant.FirstSpan(1)}, time.Duration(0)
	active := func(p model.Partition, _ string) (int, bool) { n, ok := has[p]; return n, ok }
	var w Awaited
	kept := func() int64 { return w.Bytes(active, func(string) []tenant.Span { return spans }, now) }
	q := Request{Arrivals: []Arrival{{"a", 1, 4, 100, 1000}, {"a", 2, 4, 100, 1000}, {"a", 3, 4, 100, 1000}}}
	w.Note(q, active, 0)
	w.Note(q, active, 0)
	require.EqualValues(t, 2000, kept(), "only for its own replicas, and once")
	now += time.Minute
	require.Zero(t, kept(), "it has failed to begin")

	w.Note(q, active, now)
	spans, now = append(spans, tenant.Span{ShardSize: 4}), now+time.Minute
	has[1], has[2] = 150, 30
	require.EqualValues(t, 700, kept())
	spans[1].Settled = 1
	require.Zero(t, kept())
}
