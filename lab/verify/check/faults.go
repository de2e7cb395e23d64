package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// maxWait is how long a cluster with a live majority may keep a client waiting.
const maxWait = 10 * time.Second

// detection is how long a health check may take to show that a node has failed or been cut off.
const detection = 8 * time.Second

// histogramLeadIn is how far before its range a query of native histograms may read, however short the blocks are.
const histogramLeadIn = 5 * time.Minute

// A suspicion is a wait that is too long, unless it turns out that a node had just failed.
type suspicion struct {
	Violation
	node, tenant int
}

type fault struct {
	record.Fault
	since time.Duration
}

// faults knows what is in force, and so what the cluster owes its clients.
type faults struct {
	tolerated      int // nodes that may fail while every partition keeps a majority
	active         map[int]fault
	first, changed time.Duration // when the first began, and when the last began or ended
	last           record.Fault

	// A wait is counted from the last time that a fault of nodes, or one aimed at the tenant, began or ended.
	nodesChanged  time.Duration
	tenantChanged map[int]time.Duration
	bucketChanged time.Duration

	// Reads that look back no further than this do not need the bucket.
	recentRange time.Duration

	touched    map[int]bool // tenants that some fault has been aimed at
	allTouched bool
	gentle     bool // there have been faults, and none but Gentle ones
	restarts   []restart

	retired    []int
	suspicions []suspicion // oldest first

	noQuorumSince, noQuorumUntil time.Duration
}

func (c *Checker) fault(f record.Fault) {
	fs, touches := &c.faults, f
	fs.noteRestart(f, c.now)
	switch {
	case f.Retired:
		fs.retired = append(fs.retired, f.Nodes...)
		fs.last = f
	case f.Over:
		fs.last = fs.active[f.ID].Fault
		delete(fs.active, f.ID)
		touches = fs.last
	default:
		fs.active[f.ID] = fault{f, c.now}
		fs.gentle = f.Gentle && (fs.gentle || fs.changed == 0)
		fs.first = cmp.Or(fs.first, c.now)
		c.report.Faults[f.Kind]++
		c.countPending()
		c.forgetUnsavedUsage()
		fs.allTouched = fs.allTouched || len(f.Tenants) == 0 || len(f.Nodes) > 0
		for _, t := range f.Tenants {
			fs.touched[t] = true
		}
	}
	fs.changed = c.now
	if len(touches.Nodes) > 0 {
		fs.nodesChanged = c.now
	}
	if touches.Bucket {
		fs.bucketChanged = c.now
		fs.recentRange = touches.Recent
	}
	for _, t := range touches.Tenants {
		fs.tenantChanged[t] = c.now
	}
	if f.Kind == record.NotReady {
		fs.suspicions = slices.DeleteFunc(fs.suspicions, func(s suspicion) bool { return !fs.owed(s.node, s.tenant) })
	}
}

func (c *Checker) suspect(check Check, node, tenant int, format string, args ...any) {
	c.faults.suspicions = append(c.faults.suspicions, suspicion{c.violation(check, format, args...), node, tenant})
}

// confirm reports the suspicions that nothing can excuse any more.
func (c *Checker) confirm() {
	fs := &c.faults
	for len(fs.suspicions) > 0 && (c.now-fs.suspicions[0].At > detection || c.phase == record.Done) {
		c.report.add(fs.suspicions[0].Violation)
		fs.suspicions = fs.suspicions[1:]
	}
}

// owed reports whether a node should now be serving a tenant.
func (fs *faults) owed(node, tenant int) bool {
	var down []int
	for _, f := range fs.active {
		hit := slices.Contains(f.Nodes, node) || (node == record.UnknownNode && len(f.Nodes) > 0)
		if hit || slices.Contains(f.Tenants, tenant) {
			return false
		}
		if f.Spares {
			f.Nodes = f.Nodes[:min(len(f.Nodes), fs.tolerated)]
		}
		down = append(down, f.Nodes...)
	}
	slices.Sort(down)
	return len(slices.Compact(down)) <= fs.tolerated && !slices.Contains(fs.retired, node)
}

// recent reports whether a fault is in force, or ended too lately for every node to know.
func (fs *faults) recent(now time.Duration) bool {
	return len(fs.active) > 0 || now-fs.changed < maxWait
}

// unnoticed reports whether clients must see nothing of what has happened so far. A faster run
// is not held to that, since Tidemark's own waits do not shrink with its clients' timeouts.
func (c *Checker) unnoticed() bool { return c.faults.gentle && c.w.Speed == 1 }

// outFor reports whether a fault has kept nodes out for so long.
func (fs *faults) outFor(d, now time.Duration) bool {
	for _, f := range fs.active {
		if len(f.Nodes) > 0 && now-f.since > d {
			return true
		}
	}
	return false
}

// overdue reports whether a failed attempt ended a longer wait than the faults can excuse.
func (fs *faults) overdue(a record.Attempt, tenant int, now time.Duration) bool {
	if a.Status == 0 && a.Start < fs.nodesChanged && strings.Contains(a.Error, "connection reset") {
		return false // it was sent to a machine that was off, and TCP took this long to find out
	}
	return now-max(a.Since, fs.nodesChanged, fs.tenantChanged[tenant]) >= maxWait && fs.owed(a.Node, tenant)
}

// bucketExcuses reports whether a read may have been slow or marked because the bucket is failing, or was until lately.
func (c *Checker) bucketExcuses(r *record.Read) bool {
	return c.bucketHasLatelyFailed() && !c.isRecent(r)
}

// bucketExcusesRefusal is bucketExcuses for a write that a node says it cannot compare with what is stored.
func (c *Checker) bucketExcusesRefusal(w *record.Write) bool {
	age := c.now - c.w.Offset(c.w.Timestamp(w.Host, w.From))
	return c.bucketHasLatelyFailed() && age >= c.faults.recentRange && strings.Contains(w.Error, "whether it has other values for the same times")
}

func (c *Checker) bucketHasLatelyFailed() bool {
	fs := &c.faults
	return fs.bucketFailing() || (fs.bucketChanged > 0 && c.now-fs.bucketChanged < maxWait)
}

func (fs *faults) bucketFailing() bool {
	for _, f := range fs.active {
		if f.Bucket {
			return true
		}
	}
	return false
}

// isRecent reports whether all of a read's range is still on the nodes' own disks.
func (c *Checker) isRecent(r *record.Read) bool {
	age := c.now - c.w.Offset(r.Begin())
	if r.Shape == world.Histograms {
		age += histogramLeadIn
	}
	return age < c.faults.recentRange
}

// countRecent counts the reads that a failing bucket must not touch. With short blocks
// a range stops being recent before its reader has waited long enough to be suspected.
func (c *Checker) countRecent(r *record.Read) {
	fs := &c.faults
	if !fs.bucketFailing() || !c.isRecent(r) || !fs.owed(r.Node, r.Tenant) || r.Start <= fs.nodesChanged {
		return
	}
	c.report.RecentWithoutBucket++
	if !r.OK() || !r.Complete {
		c.report.RecentIncomplete++
	}
}

// dragged reports whether an attempt that succeeded took too long, with no fault beginning or ending to explain it.
func (fs *faults) dragged(a record.Attempt, tenant int, now time.Duration) bool {
	return now-a.Start >= maxWait && a.Start > max(fs.nodesChanged, fs.tenantChanged[tenant])
}

// judgeRecovery requires that no node is still failing its health check, which nothing else would hold against it.
func (c *Checker) judgeRecovery() {
	for _, id := range slices.Sorted(maps.Keys(c.faults.active)) {
		if f := c.faults.active[id]; f.Kind == record.NotReady {
			c.broke(NoRecovery, "node %v has not been ready since %s", f.Nodes, seconds(f.since))
		}
	}
}

func (fs *faults) describe(now time.Duration) string {
	name := func(f record.Fault) string {
		if len(f.Nodes) == 0 {
			return f.Kind
		}
		return fmt.Sprint(f.Kind, " ", f.Nodes)
	}
	var names []string
	for _, id := range slices.Sorted(maps.Keys(fs.active)) {
		names = append(names, name(fs.active[id].Fault))
	}
	switch {
	case len(names) > 0:
		return "during " + strings.Join(names, ", ")
	case fs.last.Kind != "":
		return fmt.Sprintf("%s after %s", seconds(now-fs.changed), name(fs.last))
	}
	return "before any fault"
}
