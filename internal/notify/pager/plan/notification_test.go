package plan

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// due returns the one notification that is due ten minutes on.
func (w *world) due(writesV11 bool) *Notification {
	w.now += (10 * time.Minute).Milliseconds()
	planner := New(w.config, w.configuredAt)
	planner.WritesV11 = writesV11
	p, err := planner.Plan(w.t.Context(), w.state.Tenant("t"), w.now, w.logBytes, func(uint64) bool { return false })
	require.NoError(w.t, err)
	require.Len(w.t, p.Notifications, 1)
	return p.Notifications[0]
}

func (w *world) store(r *pagerstate.Record) {
	w.commit(&pagerstate.Change{Records: []*pagerstate.Record{r}})
}

func TestEachTenantsIncidentHasAKeyOfItsOwnAndKeepsItThroughTheUpgrade(t *testing.T) {
	const old, own = `{}:{}`, `{tenant="prod"}/{}:{}`
	for _, firstAttemptFails := range []bool{false, true} {
		w := newWorld(t)
		w.configure(oneRoute(""))
		send := func(writesV11 bool, want string) {
			if n := w.due(writesV11); firstAttemptFails {
				require.Equal(t, want, n.GroupKey("prod"))
				w.store(n.Unanswered(w.now, "slow"))
				writesV11 = false
			}
			n := w.due(writesV11)
			require.Equal(t, want, n.GroupKey("prod"))
			require.Equal(t, old, n.GroupKey("default"))
			w.store(n.Sent(nil, ""))
		}
		for _, want := range []string{old, own} {
			w.post([]string{"Down host=1"}, atTime(forLong))
			send(want == old, want)
			w.post([]string{"Down host=2"}, atTime(forLong))
			send(false, want)
			w.post([]string{"Down host=1", "Down host=2"}, w.now)
			send(false, want)
		}
	}
}

func TestANotificationKeepsItsIDUntilTheReceiverAnswers(t *testing.T) {
	w := newWorld(t)
	w.configure(oneRoute(""))
	w.post([]string{"Down"}, atTime(forLong))
	n := w.due(false)
	first := n.ID("t")
	require.Zero(t, w.due(true).Unanswered(w.now, "slow").Failure.Unanswered, "the last release could not read that")
	for _, timeout := range []time.Duration{time.Minute, 2 * time.Minute, 4 * time.Minute, 5 * time.Minute} {
		require.Equal(t, timeout, n.Timeout())
		w.store(n.Unanswered(w.now, "slow"))
		n = w.due(false)
		require.Equal(t, first, n.ID("t"))
	}
	w.store(n.Failed(w.now, "refused"))
	require.NotEqual(t, first, w.due(false).ID("t"))
}

func TestAReceiverThatIsDownForGoodLeavesRoomForNewAlerts(t *testing.T) {
	const room = 16 << 10
	w := newWorld(t)
	w.configure(oneRoute(""))
	planner := New(w.config, w.configuredAt)
	planner.AlertBytes = room
	var last *Notification
	for host := range 100 {
		w.post([]string{fmt.Sprint("Down host=", host)}, w.now+(10*time.Minute).Milliseconds())
		w.now += (20 * time.Minute).Milliseconds()
		p, err := planner.Plan(t.Context(), w.state.Tenant("t"), w.now, w.logBytes, func(uint64) bool { return false })
		require.NoError(t, err)
		last = p.Notifications[0]
		w.commit(cmp.Or(p.Change, &pagerstate.Change{}))
		w.store(last.Failed(w.now, "down"))
		own, _ := w.state.Bytes("t")
		require.Less(t, own, int64(room/2))
	}
	require.Greater(t, len(last.Firing), 12, "those of the last hours are still owed")
}
