package heartbeat

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

func TestPartitionsAreToldOfAChannelOnce(t *testing.T) {
	for name, c := range map[string]struct {
		Addressing
		told []watermark.Kind
	}{
		"gRPC":            {Addressing{GRPCPort: "4317"}, []watermark.Kind{watermark.Channel}},
		"through a proxy": {Addressing{GRPCPort: "4317", Proxied: true}, []watermark.Kind{watermark.ProxiedChannel}},
		"HTTP":            {},
	} {
		s := NewSender(SenderConfig{Name: "http://node", Partitions: 1, Clock: clock.System()})
		for range 3 {
			r := s.Begin(tenant.New("a", tenant.Defaults(), 0, 1), "sender")
			r.From(c.Addressing)
			r.Accepted()
		}
		var told []watermark.Kind
		for _, h := range s.tracker.holds(s.now(), false) {
			told = append(told, h.Kind)
		}
		assert.Equal(t, c.told, told, name)
	}
}
