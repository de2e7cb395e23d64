package query

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/shard"
)

// A node of cluster version 9 applies a matcher on the replica label to halves only if it requires the label, and never in
// a listing. Elsewhere it takes every half to lack the label. So such a read first tries the other replicas, and is marked if
// it needs that node after all.

// misreadsReplicaLabel reports whether a node would select other series for some task than this one.
func (r *read) misreadsReplicaLabel(node rpc.NodeID, q *scan.Request) bool {
	namesLabel := func(m *labels.Matcher) bool {
		return m.Name == q.ReplicaLabel && (m.Type != labels.MatchRegexp || m.Value != ".*")
	}
	differs := func(t scan.Task) bool {
		readsPoints := t.ReadsPoints() || t.Kind == scan.Pipeline || t.Kind == scan.Halves
		return slices.ContainsFunc(t.Matchers, namesLabel) && !(readsPoints && shard.NamesHalves(regex.CompileSmall(t.Matchers), q.ReplicaLabel))
	}
	return r.cfg.RunsV9 != nil && r.cfg.RunsV9(node) && slices.ContainsFunc(q.Tasks, differs)
}

// noteMisreading marks the answer if a node that has served it misreadsReplicaLabel. A rule's answer is not marked, since the
// rule would then stand still until the upgrade is over.
func (r *read) noteMisreading(q *scan.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.options.Background && slices.ContainsFunc(r.stats.Calls, func(c CallStats) bool { return r.misreadsReplicaLabel(c.Node, q) }) {
		r.coverage.Complete, r.coverage.MixedReleases = false, true
	}
}
