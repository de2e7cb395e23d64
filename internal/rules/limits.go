package rules

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A Priority says how near to its tenant's max_series a rule's new series is still stored.
//
// Senders and rules draw on the same limit, and a sender that is refused holds back the watermark. So series
// on which no page depends stop early, and those whose window would be owed without them go far over.
type Priority int

// The priorities, from the lowest.
const (
	// Expendable are stale markers, and the unread ALERTS of a rule that puts $value in a label.
	Expendable Priority = iota
	// History are ALERTS that no rule reads.
	History
	// Recorded are recorded series that no rule reads.
	Recorded
	// Input are series that a rule reads.
	Input
)

// Headroom returns by how many series the tenant may be over max_series, or if negative must be under it.
func (p Priority) Headroom(maxSeries int) int {
	switch p {
	case Expendable:
		return -maxSeries / 2
	case History:
		return -maxSeries / 10
	}
	return max(maxSeries, 1000)
}

// Headrooms returns the Headroom of each series of a group's batch. A full tenant still gets the history of its alerts,
// which is when it is most wanted. Only a flood of them must leave the room to senders.
func Headrooms(batch []model.Series, priority func(model.Labels) Priority, maxSeries int) func(model.Labels) int {
	isFlood := sync.OnceValue(func() bool {
		history := 0
		for _, s := range batch {
			if priority(s.Labels) == History {
				history++
			}
		}
		return history > max(maxSeries/20, 10)
	})
	return func(ls model.Labels) int {
		if p := priority(ls); p != History || isFlood() {
			return p.Headroom(maxSeries)
		}
		// The other half is kept for series on which a page may depend.
		return Recorded.Headroom(maxSeries) / 2
	}
}

func (r *Rule) priority(graph *Graph) Priority {
	switch {
	case graph.isRead(r):
		return Input
	case r.valueLabel() != "":
		return Expendable
	case r.Recording:
		return Recorded
	}
	return History
}

// valueLabel names a label that makes a new alert whenever the value changes, if the rule has one.
func (r *Rule) valueLabel() string {
	if i := slices.IndexFunc(r.labels, func(f field) bool { return f.printsValue }); i >= 0 {
		return r.labels[i].name
	}
	return ""
}

// A reserver asks for room for a rule's state to grow, and returns how many of the bytes it got.
type reserver func(bytes int) int

// fitAlerts takes breaches, which are the alerts that a rule's expression has just returned. It removes the new ones
// for which max_alert_state_bytes leaves no room, and returns them.
// An alert that exists is never ended for lack of room, though it may keep its old annotations.
func fitAlerts(breaches map[string]rulestate.Alert, before rulestate.Rule, reserve reserver) (leftOut []rulestate.Alert) {
	growth := func(key string) int {
		if _, paged := before.Early[key]; paged {
			// The alert paged ahead of its tenant's watermark (see early.go), and the room was reserved then.
			return 0
		}
		if old, known := before.Alerts[key]; known {
			return max(0, breaches[key].Bytes()-old.Bytes())
		}
		return breaches[key].Bytes()
	}
	wanted := 0
	for key := range breaches {
		wanted += growth(key)
	}
	if wanted == 0 {
		return nil
	}
	room := reserve(wanted)
	if room == wanted {
		return nil
	}
	for _, key := range slices.Sorted(maps.Keys(breaches)) {
		old, known := before.Alerts[key]
		switch needed := growth(key); {
		case needed <= room:
			room -= needed
		case known:
			a := breaches[key]
			a.Annotations = old.Annotations
			breaches[key] = a
		default:
			leftOut = append(leftOut, breaches[key])
			delete(breaches, key)
		}
	}
	return leftOut
}

// fitOutputs forgets the new series of a recording rule for which there is no room, and returns their
// number. Their points are still stored, but they get no stale marker when they end.
func fitOutputs(c *rulestate.Change, reserve reserver) (forgotten int) {
	growth := 0
	for _, ls := range c.Appeared {
		growth += rulestate.OutputBytes(len(ls))
	}
	for _, ls := range c.Vanished {
		growth -= rulestate.OutputBytes(len(ls))
	}
	if growth <= 0 {
		return 0
	}
	for excess := growth - reserve(growth); excess > 0; forgotten++ {
		last := len(c.Appeared) - 1
		excess -= rulestate.OutputBytes(len(c.Appeared[last]))
		c.Appeared = c.Appeared[:last]
	}
	return forgotten
}

// stateError tells the tenant of alerts or series that the rule state had no room for.
func (r *Rule) stateError(n int, withholdsPages bool) string {
	switch {
	case n == 0:
		return ""
	case r.Recording:
		return fmt.Sprintf("max_alert_state_bytes: %d series of this rule are recorded, but will not be marked stale when they end; aggregate it", n)
	}
	some := ""
	if withholdsPages {
		some = wouldFire
	}
	return overLimitf("max_alert_state_bytes: this rule has used its share, so %d new alerts were not started%s; its others go on. %s", n, some, r.advice()).Error()
}

// seriesError adds to a rule's error, which may be empty, that some of its series were left out.
func (r *Rule) seriesError(before string, n int) string {
	text := fmt.Sprintf("max_series: the tenant is at its limit, or a node is short of memory, so %d new series of this rule were not recorded; its others were", n)
	if !r.Recording {
		text = fmt.Sprintf("max_series: %d new series of ALERTS and ALERTS_FOR_STATE were not stored, to leave room for other series; the alerts themselves go on", n)
	}
	if r.valueLabel() != "" {
		text += ". " + r.advice()
	}
	if before == "" {
		return text
	}
	return strings.TrimSuffix(before, ". "+r.advice()) + ". " + text
}

func (r *Rule) advice() string {
	if name := r.valueLabel(); name != "" {
		return fmt.Sprintf("Each new value makes a new alert, because of its label %q: move that to the annotations", clipTo(name, maxErrorBytes))
	}
	return "Aggregate the rule, or ask an administrator to raise the limit, or the nodes' --memory if that is what bounds it"
}
