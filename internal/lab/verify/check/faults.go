package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/lab/verify/record"
)

// patience is how long a cluster with a live majority may keep a client waiting.
const patience = 10 * time.Second

// detection is how long a health check may take to show that a node has failed or been cut off.
const detection = 8 * time.Second

// A suspicion is a wait that is too long, unless it turns out that a node had just failed.
type suspicion struct {
	Violation
	node, tenant int
}

// faults knows what is in force, and so what the cluster owes its clients.
type faults struct {
	tolerated int // nodes that may fail while every partition keeps a majority
	active    map[int]record.Fault
	changed   time.Duration
	last      record.Fault

	touched    map[int]bool // tenants that some fault has been aimed at
	allTouched bool

	retired    []int
	suspicions []suspicion // oldest first

	noQuorumSince, noQuorumUntil time.Duration
}

func (c *Checker) fault(f record.Fault) {
	fs := &c.faults
	switch {
	case f.Retired:
		fs.retired, fs.last = append(fs.retired, f.Nodes...), f
	case f.Over:
		fs.last = fs.active[f.ID]
		delete(fs.active, f.ID)
	default:
		fs.active[f.ID] = f
		c.report.Faults[f.Kind]++
		c.countPending()
		fs.allTouched = fs.allTouched || len(f.Tenants) == 0 || len(f.Nodes) > 0
		for _, t := range f.Tenants {
			fs.touched[t] = true
		}
	}
	fs.changed = c.now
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
		if slices.Contains(f.Nodes, node) || slices.Contains(f.Tenants, tenant) {
			return false
		}
		down = append(down, f.Nodes...)
	}
	slices.Sort(down)
	return len(slices.Compact(down)) <= fs.tolerated && !slices.Contains(fs.retired, node)
}

// overdue reports whether a failed attempt ended a longer wait than the faults can excuse.
func (fs *faults) overdue(a record.Attempt, tenant int, now time.Duration) bool {
	if a.Status == 0 && a.Start < fs.changed && strings.Contains(a.Error, "connection reset") {
		return false // it was sent to a machine that was off, and TCP took this long to find out
	}
	return now-max(a.Since, fs.changed) >= patience && fs.owed(a.Node, tenant)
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
		names = append(names, name(fs.active[id]))
	}
	switch {
	case len(names) > 0:
		return "during " + strings.Join(names, ", ")
	case fs.last.Kind != "":
		return fmt.Sprintf("%s after %s", seconds(now-fs.changed), name(fs.last))
	}
	return "before any fault"
}
