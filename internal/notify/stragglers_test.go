package notify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

func TestAnEndedPageThatIsNotYetResolvedIsRepeatedAtOnce(t *testing.T) {
	const to, start, end = 1, 60_000, 120_000
	labels, r := model.FromStrings("alertname", "A"), &recorder{state: rulestate.New()}
	require.NoError(t, r.Commit(t.Context(),
		rulestate.Define{Group: 1, Tenant: "t", Revision: 1, At: start, Next: start, Rules: []rulestate.RuleKey{1}},
		rulestate.Advance{Group: 1, Revision: 1, Window: start, Next: end, Changes: []rulestate.Change{{Rule: 1, Put: []rulestate.Alert{{Labels: labels, FiredAt: start}}}}},
		rulestate.Advance{Group: 1, Revision: 1, Window: end, Next: end + 60_000, Changes: []rulestate.Change{{Rule: 1, Drop: []model.Labels{labels}}}}))
	beginsRound := func(ls model.Labels) bool {
		d := NewDispatcher(DispatcherConfig{State: r.state, Clock: clock.System(), Now: func() int64 { return end }})
		d.Repeat("t", to, []model.Labels{ls})
		return len(d.wake) > 0
	}
	page := []uint64{r.state.Pages("t")[0].ID}

	require.NoError(t, r.Commit(t.Context(), rulestate.Deliver{Tenant: "t", To: to, At: end, Firing: page}))
	require.True(t, beginsRound(labels), "the page is left firing")
	require.False(t, beginsRound(model.FromStrings("alertname", "B")), "there is no such page")

	require.NoError(t, r.Commit(t.Context(), rulestate.Deliver{Tenant: "t", To: to, At: end, Resolved: page}))
	require.False(t, beginsRound(labels), "the page is resolved")
}
