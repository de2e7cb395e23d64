package ruler

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	pagerplan "github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
)

// This file tells a pager which of its spells a recovered partition still knows. See plan.Forgotten.

const methodRecollect rpc.Method = "alert.recollect"

type recollectRequest struct {
	Partition model.Partition `json:"partition"`
	Tenant    string          `json:"tenant"`
	// Since is the start of the earliest spell that the pager has from the partition.
	Since int64 `json:"since"`
}

// Recollect returns what a partition knows of a tenant's pages, if it was recovered since some time. It is empty without a leader.
func (a SpellAsker) Recollect(ctx context.Context, tenant string, p model.Partition, since int64) pagerplan.Recollection {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	answer, _ := scatter.First(ctx, a.Replicas(p), 0, func(ctx context.Context, node rpc.NodeID) (pagerplan.Recollection, error) {
		return rpc.CallJSON[pagerplan.Recollection](ctx, a.Network, node, rpc.Read, methodRecollect, recollectRequest{p, tenant, since})
	})
	return answer
}

func (s *Scheduler) serveRecollect(_ context.Context, _ rpc.NodeID, request recollectRequest) (none pagerplan.Recollection, _ error) {
	r := (*s.replicas.Load())[request.Partition]
	if r == nil || !r.Status().Leading {
		return none, errors.New("this node does not lead the partition")
	}
	known := pagerplan.Recollection{RecoveredAt: r.RecoveredAt(), Starts: map[uint64]int64{}}
	settled := known.RecoveredAt + (longestDoubt + recoverySettles).Milliseconds()
	if known.RecoveredAt <= request.Since || s.time.now() <= settled {
		return none, nil
	}
	// The rules are read before the pages, so an alert that fires in between is in one of them.
	for _, source := range s.cfg.Catalog.RuleGroupsAt(request.Partition) {
		if source.Tenant != request.Tenant {
			continue
		}
		lanes := r.Rules().Lanes(source.Created)
		if len(lanes) == 0 || slices.ContainsFunc(lanes, func(lane *rulestate.Group) bool { return lane.Revision != source.Revision }) {
			return none, nil
		}
		for _, lane := range lanes {
			known.Undecided = append(known.Undecided, s.undecidedAlerts(source, lane, settled)...)
		}
	}
	for _, page := range r.Rules().Pages(request.Tenant) {
		known.Starts[page.ID] = page.StartsAt
		if !s.cfg.Notifier.PagerHasHeard(request.Tenant, page) {
			known.Undecided = append(known.Undecided, string(page.Labels.Get(labels.AlertName)))
		}
	}
	known.Undecided = slices.Compact(slices.Sorted(slices.Values(known.Undecided)))
	return known, nil
}

// undecidedAlerts names the rules of a lane that may yet find an alert of before a recovery to be still firing: those that
// have not been evaluated beyond it, fail, or have an alert that has been pending since their first window after it.
func (s *Scheduler) undecidedAlerts(source *catalog.RuleGroup, lane *rulestate.Group, settled int64) (names []string) {
	flow := flowOf(s.cfg.Processors, source)
	firstAfter := settled + lane.Next - lane.Last
	for _, rule := range lane.Rules {
		undecided := lane.Last < settled || rule.Error != ""
		for _, a := range rule.Alerts {
			undecided = undecided || (!a.Firing() && a.ActiveAt <= firstAfter)
		}
		if undecided && !rule.Retired {
			names = append(names, flow.NameOf(rule.Key))
		}
	}
	return names
}
