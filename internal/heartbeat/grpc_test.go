package heartbeat

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

func TestPartitionsAreToldOfAChannelOnceAndOnlyIfTheyCanReadIt(t *testing.T) {
	for name, c := range map[string]struct {
		Addressing
		writesV9 bool
		told     []watermark.Kind
	}{
		"gRPC":              {Addressing{GRPCPort: "4317"}, false, []watermark.Kind{watermark.Channel}},
		"through a proxy":   {Addressing{GRPCPort: "4317", Proxied: true}, false, []watermark.Kind{watermark.ProxiedChannel}},
		"HTTP":              {},
		"before finalizing": {Addressing{GRPCPort: "4317"}, true, nil},
	} {
		s := NewSender(SenderConfig{Name: "http://node", Partitions: 1, Clock: clock.System(), WritesV9: func() bool { return c.writesV9 }})
		for range 3 {
			r := s.Begin(tenant.New("a", tenant.Defaults(), 0, 1), "sender")
			r.From(c.Addressing)
			r.Accepted()
		}
		var told []watermark.Kind
		for _, h := range s.tracker.holds(s.now()) {
			told = append(told, h.Kind)
		}
		assert.Equal(t, c.told, told, name)
	}
}
