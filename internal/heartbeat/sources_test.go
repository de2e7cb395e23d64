package heartbeat

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

func TestTheSourceOfARequest(t *testing.T) {
	const node = "http://db-1:9400"
	s := &Sender{cfg: SenderConfig{Name: node}, ownHost: hostOf(node), externalHost: hostOf("http://127.0.0.1:9399")}
	for given, want := range map[Addressing]route{
		{Host: "127.0.0.1:9399"}:                      {"127.0.0.1:9399", true},
		{Host: "127.0.0.1:9399", Name: "eu-1"}:        {"eu-1", true},
		{Host: "Tidemark.example:443", Proxied: true}: {"tidemark.example", true},
		{Host: "db-1.internal:9400"}:                  {"db-1.internal:9400", false},
		{Host: "127.example"}:                         {"127.example", false},
		{Host: "db-1:9400", Name: "eu-1"}:             {"eu-1", false},
		{Host: "db-1:9400"}:                           {node, false},
		{Host: "localhost:9400"}:                      {node, false},
		{Host: "[::1]:9400"}:                          {node, false},
		{}:                                            {node, false},
	} {
		assert.Equal(t, want, s.routeOf(given), "%+v", given)
	}
}

func TestAGRPCSenderIsBehindTheBalancerIfItCallsThatMachine(t *testing.T) {
	for _, c := range []struct {
		external, called string
		relayed          bool
	}{
		{"https://tidemark.example", "tidemark.example:4317", true},
		{"https://tidemark.example", "db-1:4317", false},
		{"https://tidemark.example", "localhost:4317", false},
		{"http://127.0.0.1:9399", "127.0.0.1:4316", true},
		{"http://127.0.0.1:9399", "127.0.0.1:4317", false},
		{"http://db-1:9399", "db-1:4317", false},
		{"", "tidemark.example:4317", false},
	} {
		s := &Sender{ownHost: "db-1:9400", externalHost: hostOf(c.external)}
		assert.Equal(t, c.relayed, s.routeOf(Addressing{Host: c.called, GRPCPort: "4317"}).relayed, "%+v", c)
	}
}

func TestWhatProbesSayOfTheWay(t *testing.T) {
	fine, blind := probeCount{sent: true, answered: 15}, probeCount{sent: true, failed: 15, blind: true}
	bypassed := blind
	bypassed.bypassed = true
	for name, c := range map[string]struct {
		counts []probeCount
		want   watermark.Way
	}{
		"nobody reports":                   {nil, watermark.WayUnknown},
		"there is no external URL":         {[]probeCount{{blind: true}}, watermark.WayUnprobed},
		"two fail":                         {[]probeCount{fine, {sent: true, answered: 13, failed: 2}}, watermark.WayOpen},
		"three of 45 fail":                 {[]probeCount{fine, fine, {sent: true, answered: 12, failed: 3}}, watermark.WayRough},
		"four of 30 fail":                  {[]probeCount{fine, {sent: true, answered: 11, failed: 4}}, watermark.WayShut},
		"four have failed, but not lately": {[]probeCount{{sent: true, answered: 11, failed: 4, mended: true}}, watermark.WayMended},
		"three hang":                       {[]probeCount{fine, {sent: true, answered: 9, hanging: 3}}, watermark.WaySlow},
		"one intake has no route":          {[]probeCount{fine, blind}, watermark.WayOpen},
		"none is answered":                 {[]probeCount{blind, blind}, watermark.WayClosed},
		"none is, but writes come thus":    {[]probeCount{blind, bypassed}, watermark.WayUnprobed},
	} {
		assert.Equal(t, c.want, judgeWay(c.counts), name)
	}
}

func TestAReportIsSentUntilEachPartitionHasIt(t *testing.T) {
	pending, source := pendingReports{}, watermark.Source{Terms: watermark.Terms{Tenant: "a"}, Name: "eu"}
	pending.add(source, []model.Partition{0, 1}, watermark.Heard{At: 900, Target: 7})
	pending.add(source, []model.Partition{0, 1}, watermark.Heard{At: 950, Target: 8})
	due := pending.due(1000, []int64{0, 0})
	require.Len(t, due, 1)
	require.Equal(t, watermark.Heard{At: 950, Target: watermark.SeveralHosts}, due[0].Heard)
	require.Equal(t, []model.Partition{1}, pending.due(2000, []int64{1000, 0})[0].partitions)
	require.Empty(t, pending.due(3000, []int64{1000, 2000}))

	for i := range 2 * watermark.MaxSources {
		source.Name = fmt.Sprint(i)
		pending.add(source, []model.Partition{0}, watermark.Heard{At: 3500})
	}
	require.Len(t, pending.due(4000, []int64{3000}), watermark.MaxSources+1)
}
