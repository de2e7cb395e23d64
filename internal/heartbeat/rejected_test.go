package heartbeat

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

func TestASenderIsAwaitedWhileItRepeatsARequestThatGot400(t *testing.T) {
	for name, c := range map[string]struct {
		age, gain       int64
		undated, awaits bool
	}{
		"the same request":            {awaits: true},
		"new points each time":        {gain: 10 * second},
		"points without a timestamp":  {undated: true},
		"points that were old before": {age: 60 * minute},
	} {
		bubble.Test(t, func(t *testing.T) {
			s := newIntake(false)
			first := s.Now().UnixMilli() - c.age
			for i := range int64(60) {
				clear(s.tracker.late)
				r, at := s.Begin(tenant.New("a", tenant.Defaults(), 0, 1), "sender"), first+i*c.gain
				if c.undated {
					r.Undated()
				}
				r.Covers(parseRequest("up host=a"), at, at)
				r.Rejected()
				time.Sleep(10 * time.Second)
			}
			assert.Equal(t, c.awaits, slices.ContainsFunc(s.tracker.late.inOrder(), func(h *pendingHold) bool {
				return h.Kind == watermark.Failed && h.From == first && h.Until > s.Now().UnixMilli()
			}), name)
		})
	}
}
