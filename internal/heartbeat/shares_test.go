package heartbeat

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// seemsToShare has a named source add to a count, and reports whether its silence would be awaited for that.
func seemsToShare(s *Sender, source, count string) bool {
	return targetHeard(s, source, count+asDelta) == watermark.OnlyShares
}

const asDelta = " " + model.TemporalityLabel + "=delta"

func targetHeard(s *Sender, source, request string) uint32 {
	r, now := s.Begin(tenant.New("a", tenant.Defaults(), 0, 1), "sender"), s.Now().UnixMilli()
	r.From(Addressing{Name: source, Host: "lb"})
	r.Covers(parseRequest(request), now, now)
	r.Accepted()
	return r.active.machine
}

func TestOnlyASourceThatSharesACountIsAwaitedForIt(t *testing.T) {
	s := newIntake()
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
	seemsToShare(newIntake(), "eu", "orders")
	assert.True(t, seemsToShare(newIntake(), "us", "orders"), "it seems to share nothing")
}

func TestAGaugeWithoutAHostHidesNoSharedCount(t *testing.T) {
	for name, c := range map[string]struct {
		requests []string
		shares   bool
	}{
		"in one request":    {[]string{"orders" + asDelta + "; depth"}, true},
		"in two":            {[]string{"orders" + asDelta, "depth"}, true},
		"without a count":   {[]string{"depth; width"}, false},
		"a host's gauge":    {[]string{"orders" + asDelta + "; depth host=a"}, false},
		"a machine's gauge": {[]string{"orders" + asDelta, "depth node=n"}, false},
	} {
		s, target := newIntake(), uint32(0)
		for _, source := range []string{"eu", "us"} {
			for _, request := range c.requests {
				target = targetHeard(s, source, request)
			}
		}
		assert.Equal(t, c.shares, target == watermark.SeveralShares, name)
		assert.NotEqualValues(t, watermark.OnlyShares, target, name)
	}
}

func TestASourceThatHasOnlyAGaugeLeftIsOneMachineAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newIntake()
		seemsToShare(s, "eu", "orders")
		assert.True(t, seemsToShare(s, "us", "orders"))
		for range 7 {
			assert.EqualValues(t, watermark.SeveralShares, targetHeard(s, "us", "depth"))
			time.Sleep(10 * time.Second)
		}
		assert.Equal(t, targetHeard(newIntake(), "us", "depth"), targetHeard(s, "us", "depth"))
	})
}
