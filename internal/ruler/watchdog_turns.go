package ruler

import (
	"cmp"
	"slices"
	"time"
)

// A check asks every replica of a tenant's partitions why it is late, and in an overload all tenants are. So a round makes a
// fixed number of checks, whatever the number of suspects, and the tenants take turns. That can make TidemarkAlertsDelayed
// later, by 80 s for each thousand late tenants whose groups a node leads, or by 10 s if they share a cause: see watchdog_crowd.go.

// manyDelayed is the number of suspects from which the log has one line for all.
const manyDelayed = 100

// dueChecks returns the tenants to check in this round: maxChecks of the suspects, and as many of the others.
func (w *watchdog) dueChecks(suspects map[string]bool, now time.Duration) []string {
	var late, recovered []string
	for id, v := range w.verdicts {
		if !suspects[id] {
			recovered = append(recovered, id)
		} else if now-v.at >= checkEvery {
			late = append(late, id)
		}
	}
	first := func(ids []string) []string {
		slices.SortFunc(ids, func(a, b string) int {
			return cmp.Or(cmp.Compare(w.verdicts[a].at, w.verdicts[b].at), cmp.Compare(a, b))
		})
		return ids[:min(len(ids), maxChecks)]
	}
	return slices.Concat(first(late), first(recovered))
}

// newVerdict returns one that is due. A tenant's other replicas suspect it too, so the leader's goes first.
func (w *watchdog) newVerdict(id string, now time.Duration) *verdict {
	held := *w.replicas.Load()
	for _, source := range w.cfg.Catalog.RuleGroups(id) {
		if r := held[source.Owner]; r != nil && r.Status().Leading {
			return &verdict{at: now - time.Hour}
		}
	}
	return &verdict{at: now - checkEvery}
}

// noteCrowd logs once that many tenants look delayed.
func (w *watchdog) noteCrowd() {
	crowded := len(w.verdicts) >= manyDelayed || (w.crowded && len(w.verdicts) >= manyDelayed/2)
	if crowded && !w.crowded {
		w.cfg.Logger.Warn("many tenants' alerts are delayed, and are not logged one by one; run tidemark status", "tenants", len(w.verdicts))
	}
	w.crowded = crowded
}
