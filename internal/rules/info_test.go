package rules

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A group waits only for those that it depends on. Otherwise it may overtake them as they catch up after an outage.
func TestAGroupThatCallsInfoDependsOnTheRecorderOfTargetInfo(t *testing.T) {
	graph := NewGraph(map[uint64]Flow{
		1: mustParse(t, `{record: target_info, expr: pod, labels: {env: prod}}`).Flow(),
		2: mustParse(t, `{alert: ByJoin, expr: 'x * on (job, instance) group_left (env) target_info'}`).Flow(),
		3: mustParse(t, `{alert: ByInfo, expr: 'info(x)'}`).Flow(),
	})
	require.Len(t, graph.Dependencies(2), 1)
	require.Equal(t, graph.Dependencies(2), graph.Dependencies(3), "the groups that info waits for")
}
