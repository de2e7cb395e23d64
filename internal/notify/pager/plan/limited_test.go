package plan

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// limited is a receiver that takes so many alerts in a message, and one message a second. The zero value takes all.
type limited struct {
	mostAlerts int
	busyUntil  int64
	// pauses is how many more the world grants.
	pauses int
}

func (l *limited) admit(n *Notification, now int64) error {
	switch {
	case l.mostAlerts == 0:
	case len(n.Firing)+len(n.Resolved) > l.mostAlerts:
		return ErrRefused
	case now < l.busyUntil:
		return errors.New("429")
	}
	l.busyUntil = now + time.Second.Milliseconds()
	return nil
}

func (w *world) pause(d time.Duration) bool {
	if w.pauses == 0 {
		return false
	}
	w.pauses, w.now = w.pauses-1, w.now+d.Milliseconds()
	return true
}

// With one pause, the second half is left to the next flush.
func TestAReceiverThatLimitsSizeAndRateIsToldOfEachAlertOnce(t *testing.T) {
	for _, pauses := range []int{1, 10} {
		w := newWorld(t)
		w.limited = limited{mostAlerts: 2, pauses: pauses}
		w.configure(`{route: {receiver: a}, receivers: [{name: a, webhook_configs: [{url: "http://a"}]}]}`)
		w.post([]string{"Down host=1", "Down host=2", "Down host=3", "Down host=4"}, epoch+time.Hour.Milliseconds())
		sent := w.run(epoch + 2*time.Minute.Milliseconds())
		require.Len(t, sent, 1+min(pauses, 2))
		w.pauses = 10
		all := strings.Join(append(sent, w.run(epoch+30*time.Minute.Milliseconds())...), "\n")
		for _, alert := range []string{"Down1", "Down2", "Down3", "Down4"} {
			require.Equal(t, 1, strings.Count(all, alert), all)
		}
	}
}
