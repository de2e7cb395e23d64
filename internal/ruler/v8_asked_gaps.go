package ruler

import (
	"context"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
)

// Rules must go on without the catalog, even one that has just been revived and has yet to be handed the gaps that it lost.
// So a reader asks the leader of each awaited partition for them, as the catalog would get them.

const methodGaps rpc.Method = "alert.gaps"

type gapsRequest struct {
	Partition model.Partition `json:"partition"`
	Tenant    string          `json:"tenant"`
}

// ruleGaps are the gaps of one recording rule.
type ruleGaps struct {
	Group uint64               `json:"group"`
	Rule  rulestate.RuleKey    `json:"rule"`
	Gaps  []catalog.DroppedGap `json:"gaps"`
}

// askedGaps has each partition's answer for all of a tenant's groups on this node. It holds for as long as the tenant has the same
// revisions, since a later gap of a rule that is not among them is in a time for which they record nothing.
type askedGaps struct {
	// asking lets one step ask at a time. The others wait outside their steps, and so take no other tenant's turn.
	asking  sync.Mutex
	answers sync.Map // from model.Partition to []catalog.DroppedGap
}

// askForLostGaps returns a partition's gaps of the tenant's rules that the step's catalog lacks, and whether they are known.
func (s *step) askForLostGaps(ctx context.Context, p model.Partition) (lost []catalog.DroppedGap, ok bool) {
	asked := &s.tenantGroups.askedGaps
	if known, ok := asked.answers.Load(p); ok {
		return known.([]catalog.DroppedGap), true
	}
	if !asked.asking.TryLock() {
		return nil, false
	}
	defer asked.asking.Unlock()
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	answer, ok := scatter.First(ctx, s.cfg.Catalog.Replicas(p), 0, func(ctx context.Context, node rpc.NodeID) ([]ruleGaps, error) {
		return rpc.CallJSON[[]ruleGaps](ctx, s.cfg.Network, node, rpc.Read, methodGaps, gapsRequest{p, s.tenantID})
	})
	if !ok {
		return nil, false
	}
	for _, r := range answer {
		// The gap of a rule that the catalog has is found through its group.
		e := s.tenantGroups.entries[r.Group]
		if r.Group >= s.tenant.Generation && (e == nil || !e.knownFlow(s.cfg.Processors).HasRecorder(r.Rule)) {
			lost = append(lost, r.Gaps...)
		}
	}
	// What the catalog knows of a gap is more exact.
	known := byHash(s.cfg.Catalog.DroppedGaps(s.tenantID))
	lost = slices.DeleteFunc(lost, known.covers)
	asked.answers.Store(p, lost)
	return lost, true
}

// serveGaps answers with all of a tenant's named gaps, since this node's catalog may be another than the asker's.
func (s *Scheduler) serveGaps(ctx context.Context, _ rpc.NodeID, request gapsRequest) (answer []ruleGaps, _ error) {
	r, err := s.confirmedLeader(ctx, request.Partition)
	if err != nil {
		return nil, err
	}
	// A gap that leaves its group meanwhile is found among the former ones.
	for _, f := range append(namedGaps(r.Rules()), r.Rules().AllFormerGaps()...) {
		if f.Tenant == request.Tenant && f.Gap.Metric != "" && !s.isOfWrongDate(f.Gap.End()) {
			answer = append(answer, ruleGaps{f.Rule.Group, f.Rule.Key, partsOf(f.Gap)})
		}
	}
	return answer, nil
}
