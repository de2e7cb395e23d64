package rules

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func serviceGroups(t *testing.T, n int) (groups []*Group, neighbours []Neighbour) {
	for i := range n {
		text := fmt.Appendf(nil, `{name: g, rules: [{record: errors, expr: sum(failed), labels: {service: s%d}}, {alert: A, expr: "errors{service=\"s%[1]d\"} > 0"}]}`, i)
		g, err := Parse(text)
		require.NoError(t, err)
		groups, neighbours = append(groups, g), append(neighbours, Neighbour{Flow: g.Flow(), Text: text})
	}
	return groups, neighbours
}

func TestSavingAGroupTakesWorkInProportionToThoseThatShareItsMetric(t *testing.T) {
	groups, neighbours := serviceGroups(t, 300)
	allocations := testing.AllocsPerRun(1, func() { assert.NoError(t, groups[0].CheckReadsAhead(neighbours[1:])) })
	assert.Less(t, allocations, float64(5*len(groups)))
}

func TestAReaderOfASharedMetricTriesOnlyTheRecordersOfItsLabel(t *testing.T) {
	groups, _ := serviceGroups(t, 300)
	unfixed, err := Parse([]byte(`{name: g, rules: [{record: errors, expr: failed}]}`))
	require.NoError(t, err)
	groups = append(groups, unfixed)
	flows := map[uint64]Flow{}
	for id, g := range groups {
		flows[uint64(id)] = g.Flow()
	}
	graph := NewGraph(flows)
	graph.TellApart(func(id uint64) (s *Shares) {
		s = &Shares{}
		s.Add(groups[id])
		return s
	})
	assert.Equal(t, []uint64{7, 300}, graph.candidates(groups[7].Rules[1].lookups()[0]))
	assert.Equal(t, []Dependency{{ID: 300, Named: true}}, graph.Dependencies(7))
}
