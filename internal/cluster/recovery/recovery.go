// Package recovery decides how a cluster goes on without nodes that took a majority with them.
//
// A surviving disk knows only what its node last saw, which may be long ago. So each survivor first makes a Report of its disk,
// and then each is given all the reports and does its own part of the Plan that follows from them.
//
// Invariants:
//   - A plan depends on the reports, the lost nodes and the partitions to reset, and not on who computes it or in what order.
//   - A group that is revived goes on from exactly one node, which has all that any survivor has committed.
package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
)

// A Choice says where a group goes on. Every other survivor discards its replica.
type Choice struct {
	Node rpc.NodeID
	// Reset says that the partition starts again empty, and FromCopy that the catalog goes on from the node's copy.
	// Otherwise the group goes on from the node's replica.
	Reset, FromCopy bool
	// Outdated says that the group had already been moved off that node, and lacks all that it has taken since.
	Outdated bool
	// Missed are the recent deletions that the partition had committed, and that the replica lacks.
	Missed []catalog.RecentDeletion
}

// A Plan is what the survivors do.
type Plan struct {
	// Choices has the groups that are revived.
	Choices map[multiraft.Group]Choice
	// Beyond are the partitions that have no replica left, and stay down.
	Beyond []multiraft.Group
	// Unreported are the surviving members whose report is missing. Even one without replicas may have the newest copy of the catalog.
	// They are taken to be as the others remember them, so the Choices are only a guess while there are any.
	Unreported []rpc.NodeID
	// Replaced are the nodes whose addresses empty nodes have taken, but that were not named as lost.
	Replaced []rpc.NodeID
	// LastLife is the highest Life of any replica.
	LastLife uint64
	// Recent has the recent deletions of every report, so some come several times.
	Recent []catalog.RecentDeletion

	deletions map[string]Deletion
	// traces is by name. intact has the partitions that go on as they are, and whose replicas could all be read.
	traces map[string]traces
	intact map[model.Partition]bool
}

// Settled reports whether the plan may be carried out. A partition that no survivor holds may be reset without the others' reports.
func (p Plan) Settled() bool {
	for _, c := range p.Choices {
		if !c.Reset && len(p.Unreported) > 0 {
			return false
		}
	}
	return true
}

type planner struct {
	reports []Report // in the order of their nodes
	// latest is the report with the newest copy of the catalog.
	latest Report
	lost   []rpc.NodeID
}

// Decide makes the plan. There must be at least one report.
func Decide(reports []Report, lost []rpc.NodeID, reset []multiraft.Group) (Plan, error) {
	reports, again := withoutOutdone(reports)
	p := planner{lost: lost, reports: slices.SortedFunc(slices.Values(reports), func(a, b Report) int { return cmp.Compare(a.Node, b.Node) })}
	p.latest = slices.MaxFunc(p.reports, func(a, b Report) int { return cmp.Compare(a.CopyVersion, b.CopyVersion) })
	if err := p.check(); err != nil {
		return Plan{}, err
	}
	plan := Plan{Choices: map[multiraft.Group]Choice{}, deletions: map[string]Deletion{}}
	for _, r := range p.reports {
		plan.Recent = append(plan.Recent, r.RecentDeletions...)
		for id, d := range r.Deletions {
			note(plan.deletions, id, d)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.latest.Members)) {
		switch m := p.latest.Members[id]; {
		case p.isLost(id) || p.hasReport(id):
		case m.State == catalog.Replaced:
			plan.Replaced = append(plan.Replaced, id)
		default:
			plan.Unreported = append(plan.Unreported, id)
		}
	}
	for _, g := range slices.Sorted(maps.Keys(p.latest.Placements)) {
		holders := p.holders(g)
		switch {
		case slices.Contains(reset, g):
			on, err := p.resetOn(g)
			if err != nil {
				return Plan{}, err
			}
			plan.Choices[g] = Choice{Node: on, Reset: true}
		case !slices.Contains(again, g) && p.goesOn(g, holders):
		case g == catalog.Group:
			plan.Choices[g] = p.chooseCatalog(holders)
		case len(holders) == 0:
			plan.Beyond = append(plan.Beyond, g)
		default:
			best := newest(g, holders)
			outdated := !slices.Contains(p.latest.Placements[g].Holders(), best.Node)
			plan.Choices[g] = Choice{Node: best.Node, Outdated: outdated, Missed: p.missedRecent(g, best.Replicas[g])}
		}
		for _, r := range holders {
			plan.LastLife = max(plan.LastLife, r.Replicas[g].Life)
		}
	}
	if _, revived := plan.Choices[catalog.Group]; revived {
		p.readTraces(&plan)
	}
	return plan, nil
}

func (p planner) check() error {
	for i, r := range p.reports {
		switch {
		case r.Cluster != p.latest.Cluster:
			return fmt.Errorf("the reports of nodes %s and %s are of different clusters", r.Node, p.latest.Node)
		case i > 0 && r.Node == p.reports[i-1].Node:
			return fmt.Errorf("there are two reports of node %s; keep only its latest", r.Node)
		case slices.Contains(p.lost, r.Node):
			return fmt.Errorf("%s is not another node of this cluster that is lost: its disk is among the survivors'", r.Node)
		}
	}
	for _, id := range p.lost {
		if _, member := p.latest.Members[id]; !member {
			return fmt.Errorf("%s is not another node of this cluster; if it joined while this one was down, give the other survivors' --reports", id)
		}
	}
	return nil
}

func (p planner) isLost(id rpc.NodeID) bool {
	return slices.Contains(p.lost, id) || p.latest.Members[id].State == catalog.Removed
}

func (p planner) hasReport(id rpc.NodeID) bool {
	return slices.ContainsFunc(p.reports, func(r Report) bool { return r.Node == id })
}

// mayHold reports whether a node that has not said otherwise may still have the replicas that it was given.
func (p planner) mayHold(id rpc.NodeID) bool { return !p.isLost(id) && !p.hasReport(id) }

// holders returns the reports that have a replica of a group.
func (p planner) holders(g multiraft.Group) []Report {
	return slices.DeleteFunc(slices.Clone(p.reports), func(r Report) bool { _, has := r.Replicas[g]; return !has })
}

// newest returns the holder whose log Raft would prefer. Of equal ones it takes the first.
func newest(g multiraft.Group, holders []Report) Report {
	return slices.MaxFunc(holders, func(x, y Report) int {
		a, b := x.Replicas[g], y.Replicas[g]
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.Last, b.Last))
	})
}

// goesOn reports whether a group can elect a leader as it is, or is not for these reports to decide.
func (p planner) goesOn(g multiraft.Group, holders []Report) bool {
	if len(holders) == 0 {
		return slices.ContainsFunc(p.latest.Placements[g].Holders(), p.mayHold)
	}
	best := newest(g, holders)
	members := best.Replicas[g].Members
	for _, r := range holders {
		switch other := r.Replicas[g]; {
		case other.Life < best.Replicas[g].Life && isRevived(best, g):
			return false // An earlier recovery has not been run on this holder.
		case other.Members.Index > members.Index:
			members = other.Members
		}
	}
	alive := slices.DeleteFunc(slices.Clone(members.Voters), func(id rpc.NodeID) bool {
		return !p.mayHold(id) && !slices.ContainsFunc(holders, func(r Report) bool { return r.Node == id })
	})
	founder := members.Founder()
	return len(alive) >= members.Majority() && (founder == 0 || slices.Contains(alive, founder)) && !p.movedAway(g, alive)
}

// movedAway reports whether a group has been moved off all the given nodes, and the catalog knows of no other that survives.
func (p planner) movedAway(g multiraft.Group, ids []rpc.NodeID) bool {
	return !slices.ContainsFunc(p.latest.Placements[g].Holders(), func(id rpc.NodeID) bool { return slices.Contains(ids, id) || p.mayHold(id) })
}

// isRevived reports whether a holder is its group's only voter, as a recovery leaves it.
func isRevived(r Report, g multiraft.Group) bool {
	return slices.Equal(r.Replicas[g].Members.Voters, []rpc.NodeID{r.Node})
}

// chooseCatalog takes the newest replica of the catalog's log, unless some node's copy has more.
func (p planner) chooseCatalog(holders []Report) Choice {
	if len(holders) > 0 {
		if best := newest(catalog.Group, holders); best.LogVersion > p.latest.CopyVersion {
			return Choice{Node: best.Node}
		}
	}
	return Choice{Node: p.latest.Node, FromCopy: true}
}

// resetOn chooses the node on which a partition starts again: one that is meant to hold it, if any survives.
func (p planner) resetOn(g multiraft.Group) (rpc.NodeID, error) {
	placed := p.latest.Placements[g].Holders()
	if i := slices.IndexFunc(placed, p.mayHold); i >= 0 {
		return 0, fmt.Errorf("partition %d cannot be reset, as node %s has a replica of it; stop all nodes and give their --reports, "+
			"or if that node is gone for good, name it in --lost", g, placed[i])
	}
	if i := slices.IndexFunc(placed, p.hasReport); i >= 0 {
		return placed[i], nil
	}
	if i := slices.IndexFunc(p.reports, func(r Report) bool { return p.latest.Members[r.Node].Has(catalog.Storage) }); i >= 0 {
		return p.reports[i].Node, nil
	}
	return p.latest.Node, nil
}
