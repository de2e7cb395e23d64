package ruler

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/ruler/announce"
)

// When many tenants are late, it is mostly for one cause, and the first checks find it. The operator then gets one notice.
// The other tenants need no explanation of their own before they are told: a sweep asks only how far their groups have come,
// for hundreds in one call. The checks still get round to each, and then name its own cause.

const (
	manyDelayedAlert = "TidemarkManyTenantsDelayed"
	// manyDelayedLingers is how long that fires after the last node has sent it. None resolves it, since another may still see the delay.
	manyDelayedLingers = 2 * time.Minute
	// maxSwept bounds the tenants of one round's sweep.
	maxSwept = 512
)

// commonReason returns the reason for which most of the suspects that have been checked are late, if there are many suspects.
func (w *watchdog) commonReason(suspects map[string]bool) (reason string, tenants int) {
	counts, checked := map[string]int{}, 0
	for id, v := range w.verdicts {
		if !suspects[id] {
			continue
		}
		if tenants++; v.checked {
			counts[v.reason]++
			checked++
		}
	}
	for reason, n := range counts {
		if tenants >= manyDelayed && 2*n > checked {
			return reason, tenants
		}
	}
	return "", 0
}

// forOperatorOfCrowd has the same labels on every node.
func (w *watchdog) forOperatorOfCrowd() []announce.Notice {
	if w.reason == "" {
		return nil
	}
	return []announce.Notice{{Tenant: notify.Operator, Lifetime: manyDelayedLingers, Alert: notify.Alert{
		Labels: model.FromStrings("alertname", manyDelayedAlert, "reason", w.reason, "severity", "critical"),
		Annotations: model.FromStrings(
			"summary", fmt.Sprintf("The alerts of at least %d tenants have waited for over five minutes, most for the reason %s.", w.delayed, w.reason),
			"remedy", "Run `tidemark status`, and look up the reason on the page \"On call\" of the manual.",
		),
		StartsAt: w.present(),
	}}}
}

// sweep settles the tenants that this round's checks had no room for, where that takes no explanation.
func (w *watchdog) sweep(ctx context.Context, suspects map[string]bool) {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(w.verdicts)), func(id string) bool {
		v := w.verdicts[id]
		return v.fresh || (suspects[id] && (v.checked || v.notice != nil || w.reason == ""))
	})
	if len(ids) == 0 {
		return
	}
	slices.SortFunc(ids, func(a, b string) int {
		x, y := w.verdicts[a], w.verdicts[b]
		return cmp.Or(cmp.Compare(x.sweptAt, y.sweptAt), cmp.Compare(x.at, y.at), cmp.Compare(a, b))
	})
	ids = ids[:min(len(ids), maxSwept)]
	sources := make([][]*catalog.RuleGroup, len(ids))
	for i, id := range ids {
		sources[i] = w.newestRevisions(id)
	}
	answers, now := w.gather(ctx, slices.Concat(sources...), false), w.present()
	for i, id := range ids {
		v := w.verdicts[id]
		v.sweptAt = w.cfg.Clock.Mono()
		t, ok := w.cfg.Catalog.Tenant(id)
		if !ok {
			continue
		}
		unexplained := func() (int64, []heartbeat.Cause) { return 0, nil }
		late, unknown := w.lateAmong(t, w.describeBy(t, sources[i], answers, now, unexplained))
		switch {
		case len(late) == 0 && !unknown:
			v.fresh, v.notice, v.unknown, v.cutOff = true, nil, false, false
		case suspects[id] && slices.ContainsFunc(late, func(g GroupStatus) bool { return g.Confirmed }):
			for i, g := range late {
				if g.Wait.Reason == WaitWatermark {
					late[i].Wait = waitf(WaitWatermark, "most tenants that are late wait for the reason %s", w.reason)
				}
			}
			v.fresh, v.notice = true, delayedNotice(t, late, now)
		}
	}
}
