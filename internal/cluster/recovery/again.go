package recovery

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/multiraft"
)

// An Origin says what a revived replica was made from. A revival leaps in term and in version, so without this the replica
// would outrank all others if the recovery has to be run again, even those that have more.
type Origin struct {
	LastTerm uint64 `json:"last_term,omitempty"`
	Last     uint64 `json:"last,omitempty"`
	// Version takes the place of those two for the catalog.
	Version uint64 `json:"version,omitempty"`
	// Revived is the replica as the recovery left it.
	Revived multiraft.Remains `json:"revived"`
	// Copy is the version of the node's copy of the catalog as the recovery left it. That has leapt too, and outlives the replica.
	Copy uint64 `json:"copy,omitempty"`
}

// Origins has the groups that were revived on one node.
type Origins map[multiraft.Group]Origin

// Origins returns what a node should save once it has done its part, given its reports from before and after that.
// What an earlier recovery has left, and has not run since, keeps its first origin.
func (p Plan) Origins(before, after Report) Origins {
	origins := Origins{}
	maps.Copy(origins, before.Origins)
	for g, c := range p.Choices {
		_, earlier := origins[g]
		switch {
		case g != catalog.Group && (c.Node != before.Node || c.Reset):
			delete(origins, g)
		case earlier || c.Node != before.Node:
		case g != catalog.Group:
			origins[g] = Origin{LastTerm: before.Replicas[g].LastTerm, Last: before.Replicas[g].Last}
		case c.FromCopy:
			origins[g] = Origin{Version: before.CopyVersion}
		default:
			origins[g] = Origin{Version: before.LogVersion}
		}
	}
	for g, o := range origins {
		o.Revived = after.Replicas[g]
		if g == catalog.Group {
			o.Copy = after.CopyVersion
		}
		origins[g] = o
	}
	return origins
}

// DropChanged forgets the replicas that have run since, as they may have taken writes.
func (o Origins) DropChanged(now Report) {
	maps.DeleteFunc(o, func(g multiraft.Group, origin Origin) bool {
		return !reflect.DeepEqual(origin.Revived, now.Replicas[g]) || (origin.Copy != 0 && origin.Copy != now.CopyVersion)
	})
}

// origin returns how much a node has of a group, apart from the leap of a revival that has not run yet.
func (r Report) origin(g multiraft.Group) Origin {
	if o, revived := r.Origins[g]; revived {
		return o
	}
	if g == catalog.Group {
		return Origin{Version: max(r.CopyVersion, r.LogVersion)}
	}
	return Origin{LastTerm: r.Replicas[g].LastTerm, Last: r.Replicas[g].Last}
}

func (o Origin) exceeds(other Origin) bool {
	return cmp.Or(cmp.Compare(o.Version, other.Version), cmp.Compare(o.LastTerm, other.LastTerm), cmp.Compare(o.Last, other.Last)) > 0
}

// withoutOutdone returns the reports without the revived replicas that were made from less than another survivor has.
// The groups that it returns must be revived again, so that those replicas are discarded.
func withoutOutdone(reports []Report) (rest []Report, again []multiraft.Group) {
	for _, r := range reports {
		r.Replicas = maps.Clone(r.Replicas)
		for g, o := range r.Origins {
			if !slices.ContainsFunc(reports, func(other Report) bool { return other.origin(g).exceeds(o) }) {
				continue
			}
			again = append(again, g)
			delete(r.Replicas, g)
			if g == catalog.Group {
				r.CopyVersion, r.LogVersion = o.Version, 0
			}
		}
		rest = append(rest, r)
	}
	return rest, again
}
