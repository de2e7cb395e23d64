package tenant

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestNoDeletionLosesItsTraceForLackOfRoom(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var traces Traces
	deletedAt := map[string]int64{}
	for at := range int64(100) {
		var selectors [][]*labels.Matcher
		for range 1 + random.IntN(6) {
			host := fmt.Sprint(random.IntN(500))
			deletedAt[host] = at
			selectors = append(selectors, []*labels.Matcher{
				labels.MustNewMatcher(labels.MatchEqual, "__name__", "load"), labels.MustNewMatcher(labels.MatchEqual, "host", host),
			})
		}
		traces = traces.With(NewTrace(selectors, at, at))
		require.LessOrEqual(t, len(traces), maxTraces)
		for host, at := range deletedAt {
			series := []TracedLabel{TraceLabel("__name__", "load"), TraceLabel("host", host)}
			require.True(t, slices.ContainsFunc(traces, func(t Trace) bool { return t.To >= at && t.MayHave(series) }), host)
		}
	}
	require.False(t, slices.ContainsFunc(traces, func(t Trace) bool { return t.MayHave([]TracedLabel{TraceLabel("__name__", "other")}) }))
}
