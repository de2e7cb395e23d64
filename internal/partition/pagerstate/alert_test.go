package pagerstate

import (
	"math/rand/v2"
	"testing"
	"time"

	amalert "github.com/prometheus/alertmanager/alert"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestAnAlertThatIsPostedAgainEndsWhenItWouldInAlertmanager(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rand.New(rand.NewPCG(1, 0))
		var ours *Alert
		var theirs *amalert.Alert
		for range 2000 {
			time.Sleep(time.Duration(1+r.IntN(100)) * time.Second)
			now, explicit, lasts := time.Now(), r.IntN(2) == 0, 5*time.Minute
			if explicit {
				lasts = time.Duration(r.IntN(5)*r.IntN(400)) * time.Second
			}
			posted := amalert.New(model.Alert{StartsAt: now, EndsAt: now.Add(lasts)}, now, !explicit)
			if theirs != nil && !theirs.Resolved() {
				posted = theirs.Merge(posted)
			}
			theirs = posted
			ours = merge(ours, &Alert{StartsAt: now.UnixMilli(), EndsAt: now.Add(lasts).UnixMilli(), ExplicitEnd: explicit}, &Change{At: now.UnixMilli()})
			require.Equal(t, theirs.EndsAt.UnixMilli(), max(ours.GetEndsAt(), now.UnixMilli()))
		}
	})
}
