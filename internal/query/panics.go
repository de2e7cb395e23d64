package query

import (
	"errors"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/fanout"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/rpc"
)

// A scan that panics on one node may be that replica's fault, so another is asked. If it panics on most, the fault is the query's.
// A scan that has surely crashed a node counts as one that panics there.
// A rule must then fail, or its group would wait for those partitions for good. A dashboard still gets the rest, marked as incomplete.

// panics has the nodes on which a read's scans of each partition have panicked, and what the last one said.
type panics struct {
	nodes map[model.Partition][]rpc.NodeID
	last  error
}

// notePanic knows a panic by its text, since nothing else of an error comes back from a node.
func (r *read) notePanic(c fanout.Call, err error) {
	remote, ok := errors.AsType[*rpc.RemoteError](err)
	if !ok || !r.options.Background || !strings.HasPrefix(remote.Message, scan.ErrPanic.Error()) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.panics.nodes == nil {
		r.panics.nodes = map[model.Partition][]rpc.NodeID{}
	}
	r.panics.last = err
	for _, p := range c.Partitions {
		if !slices.Contains(r.panics.nodes[p], c.Node) {
			r.panics.nodes[p] = append(r.panics.nodes[p], c.Node)
		}
	}
}

// ownBug returns an error if most replicas of one of the unserved partitions have panicked.
func (r *read) ownBug(unserved []model.Partition) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	var bug error
	for _, p := range unserved {
		switch panicked, all := len(r.panics.nodes[p]), len(r.cfg.Catalog.Replicas(p)); {
		case 2*panicked <= all:
		case panicked >= all:
			return failure{ErrExecution, failure{ErrBug, r.panics.last}}
		default:
			bug = failure{ErrExecution, failure{ErrBug, failure{ErrNotOnAll, r.panics.last}}}
		}
	}
	return bug
}
