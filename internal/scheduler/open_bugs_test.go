package scheduler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// requireShortDelay fails if dashboards have only their guarantee in most of 30 s. next gives each turn's loads.
func (m *mill) requireShortDelay(t *testing.T, next func(turn int) []load) {
	const turns = 300
	long := 0
	for turn := range turns {
		if m.run(1, next(turn)...); time.Duration(m.delay.Load()) >= 32*time.Millisecond {
			long++
		}
	}
	require.Less(t, long, turns/2, "the delay is too long for dashboards")
}

// The excess always has a place for one request, and this node takes half a second for each.
func TestAFloodOfLargeRequestsLeavesASmallNodeItsDashboards(t *testing.T) {
	if knownbug.Open(t, "E516", "too long for dashboards") {
		return
	}
	grind(t, megabyte, func(m *mill) {
		regular := load{tenant: "regular", requests: 1, bytes: 100 << 10}
		m.run(450, regular)
		m.requireShortDelay(t, func(int) []load { return append(tenants(5, 1, 5*megabyte), regular) })
	})
}

// Each tenant writes too seldom to surge, so its backlog passes for usual.
func TestTheBacklogOfManySmallTenantsLeavesANodeItsDashboards(t *testing.T) {
	if knownbug.Open(t, "E536", "too long for dashboards") {
		return
	}
	grind(t, megabyte, func(m *mill) {
		fleet, backlog := tenants(3000, 1, 25<<10), tenants(3000, 1, 100<<10)
		for turn := range 600 {
			m.run(1, fleet[turn%150*20:][:20]...)
		}
		m.run(600)
		m.requireShortDelay(t, func(turn int) []load { return backlog[turn%150*20:][:20] })
	})
}
