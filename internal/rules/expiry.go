package rules

import (
	"maps"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A hold can outlast its tenant's retention. The windows that have waited so long would be judged on points that
// have expired, and every host would seem to be absent. So they are passed over: firing alerts stay as they are,
// and pending ones begin again, since nothing shows that their breach went on.

// An Expiry says which of a tenant's windows have waited too long. The zero value says that none has.
type Expiry struct {
	// Before is the time before which points have expired, and OnTime the earliest window that is not late.
	Before, OnTime int64
	// RestoredUntil is the time before which the group's records have come from a restore. Recording rules pass over those windows too.
	RestoredUntil int64
}

// covers reports whether a rule would miss points in a window that it would have had in time.
func (x Expiry) covers(r *Rule, window int64) bool {
	if x.isRestored(r, window) {
		return true
	}
	if x.Before == 0 || window >= x.OnTime || len(r.reads) == 0 {
		return false
	}
	var back time.Duration
	for _, s := range r.reads {
		back = max(back, s.back)
	}
	// A rule that reads about as far back as the retention always lacks some points, and must still be evaluated after a short hold.
	return window-min((back+lookback).Milliseconds(), (x.OnTime-x.Before)/2) < x.Before
}

func (x Expiry) isRestored(r *Rule, window int64) bool {
	return r.Recording && window < x.RestoredUntil
}

// stillFiring returns the alerts that last through an expired window.
func stillFiring(alerts map[string]rulestate.Alert) map[string]rulestate.Alert {
	firing := maps.Clone(alerts)
	maps.DeleteFunc(firing, func(_ string, a rulestate.Alert) bool { return !a.Firing() })
	return firing
}

// passOver is apply for an expired window.
func (r *Rule) passOver(before rulestate.Rule, out *output) rulestate.Change {
	change := rulestate.Change{Rule: r.Key}
	if !r.Recording {
		change = r.changeOf(stillFiring(before.Alerts), before, out.at)
		out.alerts(before, change)
	}
	change.Error = "the window waited for so long that its points have expired, and is passed over"
	return change
}
