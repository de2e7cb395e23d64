package notify

import (
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

const (
	// repeatEvery is how long after it was last sent an alert is sent again. That informs an Alertmanager that has restarted,
	// and refreshes the annotations.
	repeatEvery = time.Minute
	// betweenRepeats lets the repeats that come due at about the same time share a request.
	betweenRepeats = 15 * time.Second
	// repeatResolvedFor is how long a resolution is repeated, as in Prometheus. A page takes up its tenant's room until
	// then, so only those of the latest maxRepeatedBytes of its pages in a partition are.
	repeatResolvedFor = 15 * time.Minute
	maxRepeatedBytes  = 128 << 10
)

// A repeatTimer knows which pages this leader has sent to a destination within repeatEvery.
type repeatTimer struct {
	sentAt map[uint64]time.Duration
}

func (t *repeatTimer) noteSent(batch []notification, mono time.Duration) {
	if t.sentAt == nil {
		t.sentAt = map[uint64]time.Duration{}
	}
	for _, n := range batch {
		t.sentAt[n.ID] = mono
	}
}

// dueRepeats returns those of a plan's pages that the destination has taken as they are, and should now be sent again.
func (t *repeatTimer) dueRepeats(destination string, p plan, stillRepeated func(*rulestate.Page) bool, mono time.Duration) (due []notification) {
	maps.DeleteFunc(t.sentAt, func(_ uint64, at time.Duration) bool { return mono-at >= repeatEvery })
	firing := p.repeats
	if !IsPager(destination) {
		firing = slices.Concat(firing, p.owed) // An Alertmanager that restarts forgets those too.
	}
	for _, page := range firing {
		if _, recent := t.sentAt[page.ID]; !recent {
			due = append(due, notification{Page: page, purpose: asRepeat})
		}
	}
	for _, page := range p.finished {
		if _, recent := t.sentAt[page.ID]; !recent && stillRepeated(page) {
			due = append(due, notification{Page: page, purpose: asResolved})
		}
	}
	return due
}

// stillRepeated returns a function that tells, for one of a tenant's resolved pages, whether its resolution is still to be repeated.
//
// The resolutions of a deleted rule are repeated only while a request may be in flight. The rule may have moved to another
// group, and they would end its alerts there.
func (d *Dispatcher) stillRepeated(pages []*rulestate.Page, now int64, mono time.Duration) func(*rulestate.Page) bool {
	recent := map[uint64]bool{}
	seen := map[string]bool{}
	room := maxRepeatedBytes
	for _, page := range slices.Backward(pages) {
		// An end in the future comes from a wrong date. Alertmanager might take such an alert for a firing one.
		age := now - page.EndsAt
		if page.EndsAt == 0 || age < 0 || age >= repeatResolvedFor.Milliseconds() || seen[string(page.Labels)] {
			continue
		}
		seen[string(page.Labels)] = true
		room -= page.Bytes()
		if room < 0 {
			break
		}
		if d.isInactive(page) {
			recent[page.ID] = true
		}
	}
	mayBeInFlight := d.inFlight.at(mono)
	return func(page *rulestate.Page) bool { return recent[page.ID] || mayBeInFlight(page) }
}

// isInactive reports whether a page's rule still exists, and its alert is neither pending nor firing.
func (d *Dispatcher) isInactive(page *rulestate.Page) bool {
	return slices.ContainsFunc(d.State.Lanes(page.Rule.Group), func(lane *rulestate.Group) bool {
		rule := lane.Rule(page.Rule.Key)
		_, active := rule.Alerts[string(page.Labels)]
		return rule.Since != 0 && !active
	})
}
