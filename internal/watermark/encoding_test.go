package watermark

import (
	"fmt"
	"testing"

	"github.com/harborlight/tidemark/internal/rpc"
)

// BenchmarkOverloadedTick has a tick in which six intakes each have slow requests of twenty tenants.
func BenchmarkOverloadedTick(b *testing.B) {
	const now = 1_800_000_000_000
	tick := Tick{Now: now}
	for intake := range rpc.NodeID(6) {
		hb := Heartbeat{Intake: intake + 1, Epoch: 1, At: now}
		for i := range int64(60) {
			h := Hold{Terms: Terms{fmt.Sprint("team-", i/3), 15 * second, 90 * second}, Kind: InFlight, Seen: now - 5*second, Until: now + 1, Sender: "10.0.0.7"}
			h.From = now - 20*second - i
			h.To = h.From + i
			for id := range uint32(10) {
				h.Streams = append(h.Streams, Stream{ID: id << 28, Age: 9 * second})
			}
			hb.Holds = append(hb.Holds, h)
		}
		tick.Heartbeats = append(tick.Heartbeats, hb)
	}
	entry := tick.Encode()
	b.ReportAllocs()
	for b.Loop() {
		if err := CheckEntry(entry); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(entry)), "B/entry")
}
