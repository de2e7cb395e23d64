package notify

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// The alert fired for one minute in two, through a hold of an hour.
func TestEachSpellOfAnAlertThatFlappedThroughAHoldIsShownOrReported(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := &recorder{state: rulestate.New(), began: time.Now()}
		at := r.began.Add(-time.Hour)
		sendPage(t, r, clientOf(configured{r, "{route: {receiver: a}, receivers: [{name: a}]}"}), at, at.Add(time.Minute))
		labels := model.FromStrings("alertname", "A")
		for i := 1; i <= 200; i++ {
			window, c := at.Add(time.Duration(i)*time.Minute), rulestate.Change{Rule: 1, Drop: []model.Labels{labels}}
			if i%2 == 0 && i < 60 {
				c = rulestate.Change{Rule: 1, Put: []rulestate.Alert{{Labels: labels, FiredAt: window.UnixMilli()}}}
			}
			time.Sleep(max(time.Until(window), 300*time.Millisecond))
			_ = r.Commit(t.Context(), rulestate.Advance{
				Group: 1, Revision: 1, Window: r.state.Group(1).Next, Next: window.Add(time.Minute).UnixMilli(), Changes: []rulestate.Change{c},
			})
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		require.Len(t, r.reports, 1)
		const spells, shownInFull = 30, 6
		assert.Equal(t, spells-shownInFull, strings.Count(slices.Collect(maps.Keys(r.reports))[0], " to "))
		assert.Empty(t, r.state.Pages("t"), "all has been delivered")
	})
}

func TestALateBreachIsReportedForAsLongAsItLastedOnlyIfTheRoutesAreHidden(t *testing.T) {
	for config, want := range map[string]time.Duration{"": 20 * time.Minute, "route: {group_interval: 1m}": 0} {
		bubble.Test(t, func(t *testing.T) {
			r := &recorder{state: rulestate.New(), began: time.Now()}
			sendLatePage(t, r, configured{r, config})
			time.Sleep(time.Hour)
			r.mu.Lock()
			defer r.mu.Unlock()
			var shown time.Duration
			for _, times := range r.reports {
				shown += times[1] - times[0]
			}
			assert.InDelta(t, want.Seconds(), shown.Seconds(), 5, config)
			assert.InDelta(t, maxShown.Seconds(), r.resolved[0].Seconds(), 5, "the alert itself outlasts no silence")
		})
	}
}
