package check

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// An answer is judged between two bounds. It may hold any point that was sent
// before it arrived. If it calls itself complete, it must hold every point that
// was acknowledged before it was asked for, and every point behind its own watermark,
// which is that of the series it selects, or behind the one that its tenant had before.

func (c *Checker) read(r *record.Read) {
	c.report.Reads++
	c.countRecent(r)
	if !r.OK() || !r.Complete {
		c.fellShort(r)
	} else if c.judgingAlerts() && !c.w.Tenants[r.Tenant].Noisy && c.faults.owed(r.Node, r.Tenant) {
		c.report.SlowestRead = max(c.report.SlowestRead, c.now-max(r.Start, c.faults.changed))
		if c.faults.dragged(r.Attempt, r.Tenant, c.now) && !c.bucketExcuses(r) {
			c.suspect(NotVisible, r.Node, r.Tenant, "the answer took %s, with a live majority; %s", seconds(c.now-r.Start), c.asked(r))
		}
	}
	t := &c.tenants[r.Tenant]
	t.watermark = max(t.watermark, r.TenantWatermark)
	if !r.OK() {
		return
	}
	if r.TenantWatermark != 0 {
		c.report.ReadsWithTenantWatermark++
	}
	c.raiseMarks(r)
	got := c.index(r)
	if r.Shape == world.Raw || r.Shape == world.List {
		c.judgeRaw(r, got)
	} else {
		c.judgeTotals(r, got)
	}
	for _, key := range slices.SortedFunc(maps.Keys(got), seriesKey.compare) {
		c.broke(PhantomPoint, "series %d/%d was not asked for; %s", key.key, key.slot, c.asked(r))
	}
}

// raiseMarks notes an answer's watermark for the hosts that its question selects. Of a host
// that has no point in the question's range, the answer says nothing beyond that range.
func (c *Checker) raiseMarks(r *record.Read) {
	for _, host := range c.w.Covered(r.Question) {
		mark := min(r.Watermark, r.End)
		from, to := c.w.Scrapes(host, r.Begin(), r.End)
		for s := from; s < min(to, len(c.hosts[host])); s++ {
			if c.state(host, s).ackedBefore(r.Start) && c.fate(r, host, r.Metric, s) == kept {
				mark = r.Watermark
				break
			}
		}
		c.marks[host] = max(c.marks[host], mark)
	}
}

func (c *Checker) fellShort(r *record.Read) {
	c.report.Incomplete++
	if c.faults.owed(r.Node, r.Tenant) && r.Start > c.faults.changed {
		c.report.IncompleteWithMajority++
		if c.unnoticed() {
			c.broke(Disturbed, "an answer was marked or failed (%d %s); %s", r.Status, r.Error, c.asked(r))
		}
	}
	switch {
	case r.OK() && r.Strict:
		c.broke(Unmarked, "an incomplete answer came despite partial_response=false; %s", c.asked(r))
	case r.OK() && !r.Warned:
		c.broke(Unmarked, "an incomplete answer had no warning; %s", c.asked(r))
	case !r.OK() && r.Status != 0 && r.Status != http.StatusServiceUnavailable:
		c.broke(NotVisible, "status %d: %s; %s", r.Status, r.Error, c.asked(r))
	case c.phase == record.Audit && c.now-r.Since >= maxWait:
		c.broke(NotVisible, "no complete answer since %s, so these points were not read back (%d %s); %s", seconds(r.Since), r.Status, r.Error, c.asked(r))
	case c.faults.overdue(r.Attempt, r.Tenant, c.now) && !c.bucketExcuses(r):
		c.suspect(NotVisible, r.Node, r.Tenant, "no complete answer since %s, with a live majority (%d %s); %s", seconds(r.Since), r.Status, r.Error, c.asked(r))
	}
}

func (c *Checker) asked(r *record.Read) string {
	return fmt.Sprintf("node %d was asked at %s by tenant %s for %s, %d step(s) up to %s",
		r.Node, seconds(r.Start), c.w.Tenants[r.Tenant].Name, r.PromQL(), r.Steps, c.stamp(r.End))
}

type seriesKey struct{ key, slot int }

func (a seriesKey) compare(b seriesKey) int {
	return slices.Compare([]int{a.key, a.slot}, []int{b.key, b.slot})
}

// index checks the answer's form, and returns its points by series and time.
// The judges delete what they have accounted for.
func (c *Checker) index(r *record.Read) map[seriesKey]map[int64]float64 {
	got := make(map[seriesKey]map[int64]float64, len(r.Series))
	for _, s := range r.Series {
		key := seriesKey{s.Key, s.Slot}
		if s.Strange != "" {
			c.broke(PhantomPoint, "%s was never written; %s", s.Strange, c.asked(r))
			continue
		}
		if got[key] != nil {
			c.broke(Duplicate, "series %d/%d came twice; %s", s.Key, s.Slot, c.asked(r))
		}
		points := make(map[int64]float64, len(s.Times))
		for i, t := range s.Times {
			if _, again := points[t]; again {
				c.broke(Duplicate, "series %d/%d has %s twice; %s", s.Key, s.Slot, c.stamp(t), c.asked(r))
			} else if i > 0 && t < s.Times[i-1] {
				c.broke(OutOfOrder, "series %d/%d has %s after %s; %s", s.Key, s.Slot, c.stamp(t), c.stamp(s.Times[i-1]), c.asked(r))
			}
			points[t] = s.Values[i]
		}
		got[key] = points
	}
	return got
}

// due says whether an answer must hold a scrape, and which check breaks if it doesn't.
func (c *Checker) due(r *record.Read, host, scrape int) (Check, bool) {
	switch state := c.state(host, scrape); {
	case !r.Complete:
		return "", false
	case c.phase == record.Restored:
		return c.lacking(), state.ackedBefore(c.backup)
	case state.ackedBefore(r.Start):
		return c.lacking(), true
	}
	return EarlyWatermark, c.w.Timestamp(host, scrape) < max(r.Watermark, r.TenantWatermark) && c.awaited(host, scrape)
}

// lacking is the check that breaks if an answer lacks an acknowledged point now.
func (c *Checker) lacking() Check {
	switch c.phase {
	case record.Audit:
		return LostPoint
	case record.Restored:
		return LostFromBackup
	}
	return ShortAnswer
}

func (c *Checker) judgeRaw(r *record.Read, got map[seriesKey]map[int64]float64) {
	first, last := c.w.Slots(r.Metric)
	for _, host := range c.w.Covered(r.Question) {
		for slot := first; slot < last; slot++ {
			key := seriesKey{host, slot}
			if points, listed := got[key]; r.Shape == world.Raw || !listed {
				c.judgeSeries(r, host, slot, points)
			}
			delete(got, key)
		}
	}
}

func (c *Checker) judgeSeries(r *record.Read, host, slot int, points map[int64]float64) {
	from, to := c.w.Scrapes(host, r.Begin(), r.End)
	for s := from; s < to; s++ {
		t := c.w.Timestamp(host, s)
		state := c.state(host, s)
		v, found := points[t]
		fate := c.fate(r, host, world.Metric(slot), s)
		if fate == gone {
			c.report.DeletedChecked++
		}
		if !found {
			if check, due := c.due(r, host, s); due && fate == kept {
				c.broke(check, "%s, %s, is missing from a complete answer with watermark %s; %s",
					c.point(host, slot, s), state, c.stamp(max(r.Watermark, r.TenantWatermark)), c.asked(r))
			}
			continue
		}
		if state == unsent {
			continue
		}
		delete(points, t)
		c.report.PointsChecked++
		if fate == gone && !mayShowDeleted(r) {
			c.broke(DeletedPoint, "%s came after its deletion; %s", c.point(host, slot, s), c.asked(r))
		}
		if want := c.w.Value(host, slot, s); v != want {
			c.broke(WrongValue, "%s is %v, not %v; %s", c.point(host, slot, s), v, want, c.asked(r))
		}
	}
	for _, t := range slices.Sorted(maps.Keys(points)) {
		c.broke(PhantomPoint, "host %d slot %d has a point at %s that was never sent; %s", host, slot, c.stamp(t), c.asked(r))
	}
}

func (s state) String() string {
	if s > 0 {
		return "acknowledged at " + seconds(time.Duration(s))
	}
	return "not yet acknowledged"
}

// bounds are the least and the most that one total of an answer may be.
type bounds struct{ acked, behindWatermark, undeleted, sent float64 }

func (c *Checker) judgeTotals(r *record.Read, got map[seriesKey]map[int64]float64) {
	all := map[int][]bounds{}
	for _, host := range c.w.Covered(r.Question) {
		key := host
		if r.Rack == world.Any {
			key = c.w.Hosts[host].Rack
		}
		if all[key] == nil {
			all[key] = make([]bounds, r.Steps)
		}
		c.addBounds(r, host, all[key])
	}
	for _, key := range slices.Sorted(maps.Keys(all)) {
		points := got[seriesKey{key: key}]
		delete(got, seriesKey{key: key})
		for step, b := range all[key] {
			t := r.Begin() + int64(step+1)*r.Window
			v := points[t]
			rounding := b.sent * 1e-11
			delete(points, t)
			complain := func(check Check, bound string, limit float64) {
				c.broke(check, "the total for %d at %s is %v, but %v was %s; %s", key, c.stamp(t), v, limit, bound, c.asked(r))
			}
			switch {
			case v < b.acked-rounding:
				complain(c.lacking(), "acknowledged", b.acked)
			case v < b.behindWatermark-rounding:
				complain(EarlyWatermark, "acknowledged or behind the watermark "+c.stamp(max(r.Watermark, r.TenantWatermark)), b.behindWatermark)
			case v > b.sent+rounding:
				complain(Duplicate, "sent in all", b.sent)
			case v > b.undeleted+rounding && !mayShowDeleted(r):
				complain(DeletedPoint, "sent and not deleted", b.undeleted)
			}
		}
		if len(points) > 0 {
			c.broke(PhantomPoint, "the totals for %d are at other times than the steps; %s", key, c.asked(r))
		}
	}
}

func (c *Checker) addBounds(r *record.Read, host int, steps []bounds) {
	first, last := c.w.Slots(r.Metric)
	from, to := c.w.Scrapes(host, r.Begin(), r.End)
	if c.w.Hosts[host].Role != world.Steady {
		to = min(to, len(c.hosts[host]))
	}
	deletions := c.deletions[host]
	for s := from; s < to; s++ {
		check, due := c.due(r, host, s)
		wasSent := c.state(host, s) != unsent
		if !due && !wasSent {
			continue
		}
		b := &steps[(c.w.Timestamp(host, s)-r.Begin()-1)/r.Window]
		for slot := first; slot < last; slot++ {
			v := 1.0
			if r.Shape != world.Count {
				v = c.w.Value(host, slot, s)
			}
			fate := kept
			if len(deletions) > 0 {
				fate = c.fate(r, host, world.Metric(slot), s)
			}
			if wasSent {
				b.sent += v
				c.report.PointsChecked++
			}
			if fate == gone {
				c.report.DeletedChecked++
			} else if wasSent {
				b.undeleted += v
			}
			if due && fate == kept {
				b.behindWatermark += v
			}
			if due && fate == kept && check != EarlyWatermark {
				b.acked += v
			}
		}
	}
}
