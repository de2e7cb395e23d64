//go:build slow

package alerts

import (
	"testing"
	"time"
)

// No one cut lasts long enough for a notice (F691).
func TestAFlappingUplinkBringsItsNoticeInTime(t *testing.T) {
	eachOf(t, map[string]time.Duration{"briefly back": 20 * sec, "back for longer": 45 * sec},
		func(t *testing.T, back time.Duration) {
			playZones(t, func(w *world, fleet *team) {
				fault := w.Now
				for range 4 {
					cut := 45*sec + w.UpTo(30*sec)
					cutUplink(fleet, w.Now+cut)
					w.trouble(cut + 20*sec)
					w.Pass(cut + back)
				}
				requireNoticeSince(w, fault)
				w.calm(w.Now + 10*time.Minute)
			})
		})
}
