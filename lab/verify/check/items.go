package check

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/harborlight/tidemark/lab/verify/record"
)

const (
	// expiryMargin allows for the way from the test's clock to a node's, and for a partition's clock that follows a little behind.
	expiryMargin = 5 * time.Second
	// usageSavedWithin is how long a node may keep its counts to itself.
	usageSavedWithin = 30 * time.Second
)

// An item is what has been done to one, and what its pager has said. A time is 0 until its event has happened.
type item struct {
	adding, added     time.Duration // when that was first asked for, and when it was acknowledged
	removing, removed time.Duration
	paged             time.Duration // when it was first said to fire
	resolved          bool          // that was the last word about it
}

// usage bounds what the tenant of the Exemplars may be billed for.
type usage struct {
	sent    int             // points that may have been acknowledged
	acks    []time.Duration // when those were acknowledged that no fault can have taken out of the count
	highest int
}

func (c *Checker) change(ch *record.Change) {
	if c.items[ch.Store] == nil {
		c.items[ch.Store] = map[int]*item{}
	}
	it := c.items[ch.Store][ch.Number]
	switch a := ch.Attempt; {
	case it == nil:
		c.items[ch.Store][ch.Number] = &item{adding: c.now}
	case a == nil:
		it.removing = c.now
	case a.OK() && ch.Remove:
		it.removed = c.now
	case a.OK():
		it.added = c.now
		c.report.Items++
	case a.Status != 0 && a.Status != http.StatusServiceUnavailable:
		c.broke(WrongRefusal, "node %d answered %d to a change of %s: %s", a.Node, a.Status, name(ch.Item), a.Error)
	}
	if ch.Store == record.Exemplars && !ch.Remove {
		c.bill(ch.Attempt)
	}
}

func name(i record.Item) string { return fmt.Sprintf("item %d of the %s", i.Number, i.Store) }

// listing requires of an answer that is not marked every item that was added before it was
// asked for and whose removal has not begun, and none that had been removed by then.
func (c *Checker) listing(l *record.Listing) {
	asked := fmt.Sprintf("node %d was asked at %s for the %s, by %s", l.Node, seconds(l.Start), l.Store, l.View)
	switch {
	case !l.OK() && l.Status != 0 && l.Status != http.StatusServiceUnavailable:
		c.broke(NotVisible, "status %d: %s; %s", l.Status, l.Error, asked)
	case (!l.OK() || l.Marked) && c.phase == record.Audit && c.now-l.Since >= maxWait:
		c.broke(NotVisible, "no whole answer since %s (%d %s); %s", seconds(l.Since), l.Status, l.Error, asked)
	}
	if !l.OK() {
		return
	}
	items := c.items[l.Store]
	listed := map[int]bool{}
	for _, number := range l.Numbers {
		if items[number] == nil || listed[number] {
			c.broke(StrayItem, "item %d was never added, or came twice; %s", number, asked)
		}
		listed[number] = true
	}
	if l.Marked {
		return
	}
	c.report.Listings++
	for _, number := range slices.Sorted(maps.Keys(items)) {
		it := c.asOf(l, *items[number])
		switch {
		case !listed[number] && it.added != 0 && it.added < l.Start && it.removing == 0:
			c.broke(LostItem, "item %d, acknowledged at %s, is missing; %s", number, seconds(it.added), asked)
		case listed[number] && it.removed != 0 && it.removed < l.Start:
			c.broke(StrayItem, "item %d, removed at %s, is still there; %s", number, seconds(it.removed), asked)
		}
	}
}

// asOf fills in the removal of an item that expires by itself. A fault may put that off, but must never bring it forward.
func (c *Checker) asOf(l *record.Listing, it item) item {
	if expires := it.adding + record.ExpiresAfter; l.Store == record.Expiring && c.now > expires-expiryMargin {
		it.removing = expires - expiryMargin
		if !c.faults.recent(l.Start) {
			it.removed = expires + expiryMargin
		}
	}
	return it
}

// page judges what a pager has told its receiver.
func (c *Checker) page(p *record.Page) {
	it := c.items[p.Store][p.Number]
	switch {
	case it == nil:
		c.broke(FalsePage, "%s was never added", name(p.Item))
		return
	case p.Store == record.Silences && it.removing == 0:
		c.broke(FalsePage, "%s, acknowledged at %s, did not mute its alert", name(p.Item), seconds(it.added))
	case p.Store == record.Silences:
	case p.Resolved && it.removing == 0:
		c.broke(FalseResolution, "%s was resolved while it fires", name(p.Item))
	case !p.Resolved && it.paged != 0:
		c.report.RepeatedPages++
		// The first page may have been sent just before a fault that kept the pager from recording it.
		if len(c.faults.active) == 0 && c.faults.changed < it.paged-detection {
			c.broke(DoublePage, "%s paged again, with no fault since its page at %s", name(p.Item), seconds(it.paged))
		}
	}
	it.resolved = p.Resolved
	if !p.Resolved && it.paged == 0 {
		it.paged = c.now
		c.report.PagerPages++
	}
}

// unpaged calls owed for each notification that the pagers have yet to send. A rule group that is deleted before its first window owes none.
func (c *Checker) unpaged(owed func(Check, record.Item)) {
	for _, store := range []record.Store{record.Alerts, record.RuleGroups} {
		for _, number := range slices.Sorted(maps.Keys(c.items[store])) {
			switch it := c.items[store][number]; {
			case it.paged == 0 && it.added != 0 && (store == record.Alerts || it.removing == 0):
				owed(MissedPage, record.Item{Store: store, Number: number})
			case it.paged != 0 && it.removed != 0 && !it.resolved:
				owed(StuckAlert, record.Item{Store: store, Number: number})
			}
		}
	}
}

func (c *Checker) pagersCaughtUp() bool {
	caughtUp := true
	c.unpaged(func(Check, record.Item) { caughtUp = false })
	return caughtUp
}

func (c *Checker) judgePagers() {
	c.unpaged(func(check Check, i record.Item) {
		it := c.items[i.Store][i.Number]
		c.broke(check, "%s was added at %s, paged at %s and was removed at %s, and its receiver has not heard the last of these",
			name(i), seconds(it.added), seconds(it.paged), seconds(it.removed))
	})
}

// bill counts a point when it is about to be sent, and takes that back if it is refused.
func (c *Checker) bill(a *record.Attempt) {
	switch u := &c.usage; {
	case a == nil:
		u.sent++
	case a.Status != 0 && !a.OK():
		u.sent--
	case a.OK() && len(c.faults.active) == 0:
		u.acks = append(u.acks, c.now)
	}
}

// forgetUnsavedUsage is for a fault that begins, and may take the counts that its nodes have not saved.
func (c *Checker) forgetUnsavedUsage() {
	saved, _ := slices.BinarySearch(c.usage.acks, c.now-usageSavedWithin-detection)
	c.usage.acks = c.usage.acks[:saved]
}

// readUsage owes only the points that were saved long ago, since a fault may have begun that has yet to be noticed.
func (c *Checker) readUsage(r *record.Usage) {
	u := &c.usage
	saved, _ := slices.BinarySearch(u.acks, r.Start-usageSavedWithin-detection)
	c.report.UsageReadings++
	switch {
	case r.Points > u.sent:
		c.broke(WrongUsage, "node %d bills %d points, but %d at most were acknowledged", r.Node, r.Points, u.sent)
	case r.Points < u.highest:
		c.broke(WrongUsage, "node %d bills %d points, after a reading of %d", r.Node, r.Points, u.highest)
	case r.Points < saved:
		c.broke(WrongUsage, "node %d bills %d points, but %d were acknowledged well away from any fault", r.Node, r.Points, saved)
	}
	u.highest = max(u.highest, r.Points)
}
