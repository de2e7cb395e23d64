package check_test

import (
	"time"

	"github.com/harborlight/tidemark/lab/verify/check"
	"github.com/harborlight/tidemark/lab/verify/record"
)

// change adds an attempt to add or remove item 1 of a store, which takes a second.
func (s *story) change(at time.Duration, store record.Store, remove bool, status int) {
	item := record.Item{Store: store, Number: 1}
	s.add(at, record.Event{Change: &record.Change{Item: item, Remove: remove}})
	s.add(at+time.Second, record.Event{Change: &record.Change{Item: item, Remove: remove, Attempt: &record.Attempt{Start: at, Status: status}}})
}

func (s *story) list(at time.Duration, store record.Store, numbers ...int) *record.Listing {
	l := &record.Listing{Store: store, Attempt: record.Attempt{Since: at, Start: at, Status: 200}, Numbers: numbers}
	s.add(at+time.Millisecond, record.Event{Listing: l})
	return l
}

func (s *story) page(at time.Duration, store record.Store, resolved bool) {
	s.add(at, record.Event{Page: &record.Page{Item: record.Item{Store: store, Number: 1}, Resolved: resolved}})
}

func (s *story) pause(from, to time.Duration) {
	s.add(from, record.Event{Fault: &record.Fault{ID: 1, Kind: "pause", Nodes: []int{2}}})
	s.add(to, record.Event{Fault: &record.Fault{ID: 1, Over: true}})
}

const (
	addedAt   = time.Minute
	removedAt = 2 * time.Minute
	laterOn   = 5 * time.Minute
)

// withItem forges a story in which item 1 of a store is added at addedAt.
func withItem(store record.Store, doctor func(s *story)) func(*story) {
	return func(s *story) {
		s.change(addedAt, store, false, 200)
		doctor(s)
	}
}

func wrongListings() []forgery {
	const dashboards, expiring = record.Dashboards, record.Expiring
	removed := func(status int, numbers ...int) func(*story) {
		return withItem(dashboards, func(s *story) {
			s.change(removedAt, dashboards, true, status)
			s.list(laterOn, dashboards, numbers...)
		})
	}
	return []forgery{
		{"an item is listed", withItem(dashboards, func(s *story) { s.list(midway, dashboards, 1) }), nil},
		{"an item is missing", withItem(dashboards, func(s *story) { s.list(midway, dashboards) }), breaks(check.LostItem)},
		{"an item is missing from a marked listing", withItem(dashboards, func(s *story) { s.list(midway, dashboards).Marked = true }), nil},
		{"an item is missing while it is being added", withItem(dashboards, func(s *story) { s.list(addedAt+time.Millisecond, dashboards) }), nil},
		{"an item comes twice", withItem(dashboards, func(s *story) { s.list(midway, dashboards, 1, 1) }), breaks(check.StrayItem)},
		{"an item was never added", func(s *story) { s.list(midway, dashboards, 1) }, breaks(check.StrayItem)},
		{"a removed item is gone", removed(200), nil},
		{"a removed item is back", removed(200, 1), breaks(check.StrayItem)},
		{"a failed removal has not taken effect", removed(503, 1), nil},
		{"a failed removal has taken effect", removed(503), nil},
		{"an item is rejected", func(s *story) { s.change(addedAt, dashboards, false, 500) }, breaks(check.WrongRefusal)},
		{"a store is still marked at the end", func(s *story) {
			l := s.list(auditAt+11*time.Second, dashboards)
			l.Since = auditAt
			l.Marked = true
		}, breaks(check.NotVisible)},
		{"a point expires", withItem(expiring, func(s *story) { s.list(midway, expiring, 1); s.list(laterOn, expiring) }), nil},
		{"a point expires early", withItem(expiring, func(s *story) { s.list(midway, expiring) }), breaks(check.LostItem)},
		{"a point outlives the retention", withItem(expiring, func(s *story) { s.list(laterOn, expiring, 1) }), breaks(check.StrayItem)},
	}
}

func wrongPagers() []forgery {
	const alerts, silences = record.Alerts, record.Silences
	paged := func(doctor func(s *story)) func(*story) {
		return withItem(alerts, func(s *story) {
			s.page(addedAt+2*time.Second, alerts, false)
			doctor(s)
		})
	}
	ended := func(s *story) {
		s.change(removedAt, alerts, true, 200)
		s.page(removedAt+2*time.Second, alerts, true)
	}
	return []forgery{
		{"an alert pages and is resolved", paged(ended), nil},
		{"an alert never pages", withItem(alerts, func(*story) {}), breaks(check.MissedPage)},
		{"an alert is never resolved", paged(func(s *story) { s.change(removedAt, alerts, true, 200) }), breaks(check.StuckAlert)},
		{"an alert is resolved while it fires", paged(func(s *story) { s.page(midway, alerts, true) }), breaks(check.FalseResolution)},
		{"a page is repeated for no reason", paged(func(s *story) { s.page(midway, alerts, false) }), breaks(check.DoublePage)},
		{"a page is repeated after a fault", paged(func(s *story) { s.pause(addedAt+2*time.Second, midway); s.page(midway, alerts, false) }), nil},
		{"a paused node pages after the resolution", paged(func(s *story) {
			ended(s)
			s.pause(addedAt, 3*time.Minute)
			s.page(3*time.Minute, alerts, false)
		}), breaks(check.StuckAlert)},
		{"a rule never pages", withItem(record.RuleGroups, func(*story) {}), breaks(check.MissedPage)},
		{"a rule is deleted before it pages", withItem(record.RuleGroups, func(s *story) { s.change(removedAt, record.RuleGroups, true, 200) }), nil},
		{"a silenced alert pages", withItem(silences, func(s *story) { s.page(midway, silences, false) }), breaks(check.FalsePage)},
		{"an alert outlasts its silence", withItem(silences, func(s *story) { s.change(removedAt, silences, true, 200); s.page(laterOn, silences, false) }), nil},
	}
}

func wrongBills() []forgery {
	// billed has one point written, and then the given readings, a minute apart.
	billed := func(crash bool, readings ...int) func(*story) {
		return withItem(record.Exemplars, func(s *story) {
			if crash {
				s.pause(addedAt+20*time.Second, midway)
			}
			for i, points := range readings {
				at := laterOn + time.Duration(i)*time.Minute
				s.add(at, record.Event{Usage: &record.Usage{Attempt: record.Attempt{Start: at, Status: 200}, Points: points}})
			}
		})
	}
	return []forgery{
		{"a point is billed", billed(false, 1, 1), nil},
		{"a point is billed twice", billed(false, 2), breaks(check.WrongUsage)},
		{"a point is not billed", billed(false, 0), breaks(check.WrongUsage)},
		{"a point just before a fault is not billed", billed(true, 0), nil},
		{"a bill goes down", billed(true, 1, 0), breaks(check.WrongUsage)},
	}
}
