package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

func TestANotificationWaitsForAsLongAsItsReceiverAsksAndNoLonger(t *testing.T) {
	c, err := amconfig.Parse(amconfig.Document{Config: `{route: {receiver: a, group_by: [alertname]},
		receivers: [{name: a, webhook_configs: [{url: "http://a"}]}]}`})
	require.NoError(t, err)
	state := &pagerstate.Tenant{Alerts: []*pagerstate.Alert{
		{Labels: model.FromStrings("alertname", "Down"), EndsAt: dayMillis},
		{Labels: model.FromStrings("alertname", "Full"), EndsAt: dayMillis},
	}}
	for asked, granted := range map[time.Duration]time.Duration{20 * time.Second: 20 * time.Second, time.Hour: longestPause} {
		planner := New(c, 0)
		planAt := func(now int64) Plan {
			p, err := planner.Plan(t.Context(), state, now, 1<<30, func(uint64) bool { return false })
			require.NoError(t, err)
			return p
		}
		planner.Postpone(planAt(minuteMillis).Notifications[0].Key, minuteMillis, asked)
		end := minuteMillis + granted.Milliseconds()
		require.Len(t, planAt(end-1).Notifications, 1, "only the other group is notified")
		require.Equal(t, end, planAt(end-1).Next)
		require.Len(t, planAt(end).Notifications, 2)
	}
}
