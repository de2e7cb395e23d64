package rules

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// An alert for which max_alert_state_bytes has no room is not started. If it would fire, its rule's error says so, and the
// ruler sends one summary under the rule's name. The error goes on saying so for as long as any alert lacks room.

const (
	wouldFire = ", of which some would fire"
	// maxSampleBytes bounds the alerts of a rule whose `for` is followed without state.
	maxSampleBytes = 4 << 10
)

// WithholdsPages reports whether a rule's error says that an alert would fire if there were room for it.
func WithholdsPages(ruleError string) bool {
	return strings.HasPrefix(ruleError, overLimit+": max_alert_state_bytes") && strings.Contains(ruleError, wouldFire)
}

// Unstarted follows a sample of the alerts that lack room through their `for`. Losing it only starts that again.
// The zero value is ready, and nil remembers nothing.
type Unstarted struct {
	byRule map[rulestate.RuleKey]pendingSample
}

// A pendingSample is some of the alerts that lacked room in one window.
type pendingSample struct {
	window int64
	alerts map[string]rulestate.Alert
}

// pending returns a rule's sample, if no window lies between it and the lane's next.
func (u *Unstarted) pending(state *rulestate.Group, r *Rule) map[string]rulestate.Alert {
	if u == nil {
		return nil
	}
	if s := u.byRule[r.Key]; s.window == state.Last || s.window == state.Next {
		return s.alerts
	}
	return nil
}

// withPending returns a rule's state as if its sample had found room. So those alerts are checked for gaps as any other that
// is about to fire.
func withPending(before rulestate.Rule, pending map[string]rulestate.Alert) rulestate.Rule {
	if len(pending) > 0 {
		alerts := maps.Clone(pending)
		maps.Copy(alerts, before.Alerts)
		before.Alerts = alerts
	}
	return before
}

// follow takes the alerts that lack room in a lane's next window, and reports whether pages are withheld.
func (u *Unstarted) follow(state *rulestate.Group, r *Rule, before rulestate.Rule, leftOut []rulestate.Alert) bool {
	pending := u.pending(state, r)
	if u != nil {
		delete(u.byRule, r.Key)
	}
	if len(leftOut) == 0 {
		return false
	}
	since := func(a rulestate.Alert) int64 { return cmp.Or(pending[string(a.Labels)].ActiveAt, state.Next) }
	fires := func(a rulestate.Alert) bool { return a.Hole.Until == 0 && state.Next-since(a) >= r.For.Milliseconds() }
	withholds := WithholdsPages(before.Error) || slices.ContainsFunc(leftOut, fires)
	if u == nil || r.For == 0 || WithholdsPages(before.Error) {
		return withholds
	}
	// Each window draws other newcomers, so that alerts which flap cannot keep a steady one out of the sample.
	lot := func(a rulestate.Alert) uint64 { return xxh3.HashSeed(a.Labels, uint64(state.Next)) }
	slices.SortFunc(leftOut, func(a, b rulestate.Alert) int {
		return cmp.Or(cmp.Compare(since(a), since(b)), cmp.Compare(lot(a), lot(b)))
	})
	next, room := pendingSample{state.Next, map[string]rulestate.Alert{}}, maxSampleBytes
	for _, a := range leftOut {
		next.alerts[string(a.Labels)] = rulestate.Alert{Labels: a.Labels, Value: a.Value, ActiveAt: since(a)}
		if room -= itemBytes + len(a.Labels); room <= 0 {
			break
		}
	}
	if u.byRule == nil {
		u.byRule = map[rulestate.RuleKey]pendingSample{}
	}
	u.byRule[r.Key] = next
	return withholds
}
