package heartbeat

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// isAwaitedAfterRejections has a sender get 400 every 10 s for ten minutes. Its points begin with an age, and gain so much
// at each request.
func isAwaitedAfterRejections(t *testing.T, age, gain int64) (awaited bool) {
	bubble.Test(t, func(*testing.T) {
		s := newIntake()
		first := s.Now().UnixMilli() - age
		for i := range int64(60) {
			clear(s.tracker.late)
			r, at := s.Begin(tenant.New("a", tenant.Defaults(), 0, 1), "sender"), first+i*gain
			r.Covers(parseRequest("up host=a"), at, at)
			r.Rejected()
			time.Sleep(10 * time.Second)
		}
		awaited = slices.ContainsFunc(s.tracker.late.inOrder(), func(h *pendingHold) bool {
			return h.Kind == watermark.Failed && h.From == first && h.Until > s.Now().UnixMilli()
		})
	})
	return awaited
}

func TestAJobThatGets400AtEachRunHoldsNothing(t *testing.T) {
	assert.False(t, isAwaitedAfterRejections(t, 0, 0), "the same result")
	assert.False(t, isAwaitedAfterRejections(t, 60*minute, 0), "an old result")
	assert.False(t, isAwaitedAfterRejections(t, 0, 10*second), "a new result")
}

func TestASenderIsAwaitedWhileItRepeatsARequestThatGot400(t *testing.T) {
	if knownbug.Open(t, "A29", "is not awaited") {
		return
	}
	assert.True(t, isAwaitedAfterRejections(t, 0, 0), "it is not awaited")
}
