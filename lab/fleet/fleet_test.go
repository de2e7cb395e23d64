package fleet_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/fleet"
)

const (
	noon   = 1798804800000
	minute = 60_000
)

func TestStandInHasItsStatedSize(t *testing.T) {
	f := fleet.New(fleet.StandIn(1))
	require.Len(t, f.Tenants, 1000)
	require.InEpsilon(t, 5e6, f.Series(), 0.001)
	require.InEpsilon(t, 300e3, fleet.PointsPerSecond(f.Hosts), 0.001)
	require.InEpsilon(t, len(f.Hosts)/5, len(f.Tenants[0].Hosts), 0.001)
}

func TestEveryTenantHasAHost(t *testing.T) {
	f := fleet.New(fleet.Config{Tenants: 300, Hosts: 310})
	require.Len(t, f.Hosts, 310)
	for _, tenant := range f.Tenants {
		require.NotEmpty(t, tenant.Hosts)
	}
}

func TestScrapesDoNotDependOnHowTimeIsCut(t *testing.T) {
	for _, h := range fleet.New(fleet.Config{Hosts: 50, Interval: 100 * time.Millisecond}).Hosts {
		var pieces []fleet.Scrape
		for from := int64(noon); from < noon+7000; from += 7 {
			pieces = slices.AppendSeq(pieces, h.Scrapes(from, from+7))
		}
		require.InDelta(t, 7000/h.Interval, len(pieces), 1)
		require.True(t, slices.Equal(slices.Collect(h.Scrapes(noon, noon+7000)), pieces))
	}
}

func TestCountersFallOnlyAtRestarts(t *testing.T) {
	boot := fleet.Slots("node_boot_time_seconds")[0]
	var restarts, replacements int
	for _, h := range fleet.New(fleet.Config{Hosts: 100, Lifetime: 20 * time.Minute}).Hosts {
		scrapes := slices.Collect(h.Scrapes(noon, noon+60*minute))
		for i, now := range scrapes[1:] {
			before := scrapes[i]
			if now.Generation() != before.Generation() {
				require.NotEqual(t, before.Labels(), now.Labels())
				replacements++
			}
			if now.Value(boot) != before.Value(boot) {
				restarts++
				continue
			}
			var values [fleet.SeriesPerHost]float64
			now.Values(&values)
			for slot := range fleet.Slot(fleet.SeriesPerHost) {
				name := slot.Label("__name__")
				counts := strings.HasSuffix(name, "_total") || strings.HasPrefix(name, "http_")
				if values[slot] != now.Value(slot) || (counts && values[slot] < before.Value(slot)) {
					t.Fatalf("%s went from %v to %v (%v)", now.Series(slot), before.Value(slot), now.Value(slot), values[slot])
				}
			}
		}
	}
	require.Positive(t, replacements)
	require.Greater(t, restarts, replacements)
}

func TestIncidents(t *testing.T) {
	h := fleet.New(fleet.Config{}).Hosts[0]
	h.Silence(noon+minute, noon+2*minute)
	h.Breach(noon+3*minute, fleet.Forever)

	require.Empty(t, slices.Collect(h.Scrapes(noon+minute, noon+2*minute)))
	require.NotEmpty(t, slices.Collect(h.Scrapes(noon+2*minute, noon+3*minute)))
	for s := range h.Scrapes(noon, noon+5*minute) {
		require.Equal(t, s.T >= noon+3*minute, s.Value(fleet.Slots(fleet.BreachMetric)[0]) > fleet.BreachLevel)
	}
}

func TestSmallerTenantsGetWhatMaxHostsLeaves(t *testing.T) {
	f := fleet.New(fleet.Config{Tenants: 100, Hosts: 10_000, MaxHosts: 700})
	require.Len(t, f.Hosts, 10_000)
	require.Len(t, f.Tenants[0].Hosts, 700)
	for _, tenant := range f.Tenants {
		require.LessOrEqual(t, len(tenant.Hosts), 700)
	}
}
