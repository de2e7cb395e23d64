package pagerapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

func TestANodeWhoseClockIsBehindTheLeadersListsNoAlertThatHasEnded(t *testing.T) {
	const now, leadersNow = 10_000, 10_012
	config, err := amconfig.Parse(amconfig.Document{Config: "{route: {receiver: nobody}, receivers: [{name: nobody}]}"})
	require.NoError(t, err)
	for endsAt, fires := range map[int64]bool{leadersNow: false, leadersNow + 60_000: true} {
		alert := &pagerstate.Alert{Labels: model.FromStrings("alertname", "Down"), EndsAt: endsAt, UpdatedAt: leadersNow}
		view, err := plan.New(config, 0).View(t.Context(), &pagerstate.Tenant{Alerts: []*pagerstate.Alert{alert}}, now)
		require.NoError(t, err)
		l := &listing{View: view, config: config, now: now, active: true}
		_, listed := l.describe(t.Context(), view.Alerts[0], nil)
		require.Equal(t, fires, listed, "it ends at %d", endsAt)
	}
}
