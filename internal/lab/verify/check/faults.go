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

// faults knows what is in force, and so what the cluster owes its clients.
type faults struct {
	tolerated int // nodes that may fail while every partition keeps a majority
	active    map[int]record.Fault
	changed   time.Duration
	last      record.Fault

	touched    map[int]bool // tenants that some fault has been aimed at
	allTouched bool

	retired []int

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
