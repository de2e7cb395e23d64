package statuspoll

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func TestANodeKeepsRoomUntilTheMovedSeriesHaveCome(t *testing.T) {
	has, isOver := map[model.Partition]int{1: 50, 2: 0}, false
	active := func(p model.Partition, _ string) (int, bool) { n, ok := has[p]; return n, ok }
	var w Awaited
	kept := func() int64 { return w.Bytes(active, func(Arrival) bool { return isOver }, 0) }
	q := Request{Arrivals: []Arrival{{"a", 1, 4, 100, 1000}, {"a", 2, 4, 100, 1000}, {"a", 3, 4, 100, 1000}}}
	w.Note(q, active, 0)
	w.Note(q, active, 0)
	require.EqualValues(t, 2000, kept(), "only for its own replicas, and once")
	has[1], has[2] = 150, 30
	require.EqualValues(t, 700, kept())
	isOver = true
	require.Zero(t, kept())
}
