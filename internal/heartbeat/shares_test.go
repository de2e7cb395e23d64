package heartbeat

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// seemsToShare has a named source add to a count, and reports whether its silence would be awaited for that.
func seemsToShare(s *Sender, source, count string) bool {
	r, now := s.Begin(tenant.New("a", tenant.Defaults(), 0, 1), "sender"), s.Now().UnixMilli()
	r.From(Addressing{Name: source, Host: "lb"})
	r.Covers(parseRequest(count+" "+model.TemporalityLabel+"=delta"), now, now)
	r.Accepted()
	return r.active.machine == watermark.OnlyShares
}

func TestOnlyASourceThatSharesACountIsAwaitedForIt(t *testing.T) {
	s := newIntake(false)
	seemsToShare(s, "eu", "orders")
	for range 3 {
		assert.True(t, seemsToShare(s, "us", "orders"))
		assert.True(t, seemsToShare(s, "eu", "orders"))
		assert.True(t, seemsToShare(s, "eu", "orders"), "twice in a row")
		assert.False(t, seemsToShare(s, "billing", "invoices"))
	}
}

func TestSourcesThatShareACountAtDifferentNodesAreAwaited(t *testing.T) {
	if knownbug.Open(t, "T700", "seems to share nothing") {
		return
	}
	seemsToShare(newIntake(false), "eu", "orders")
	assert.True(t, seemsToShare(newIntake(false), "us", "orders"), "it seems to share nothing")
}
