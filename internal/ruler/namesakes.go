package ruler

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
	"github.com/harborlight/tidemark/internal/ruler/notify"
)

// While a rule moves between groups, a resolution must spare the other group's page of the same alert. This file finds such
// pages, and notify/namesake.go decides. A tenant that is not being edited costs no call.

const methodNamesakes rpc.Method = "alert.namesakes"

type namesakesRequest struct {
	Partition model.Partition `json:"partition"`
	Tenant    string          `json:"tenant"`
	To        uint64          `json:"to"`
	Labels    []model.Labels  `json:"labels"`
}

// namesakes implements notify.DispatcherConfig.Namesakes.
func (s *Scheduler) namesakes(ctx context.Context, state *rulestate.State, tenant string, to uint64, ending []*rulestate.Page) (found []notify.Namesake) {
	if !s.cfg.allows(release.Namesakes) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for p, labels := range s.placesOfNamesakes(state, tenant, ending) {
		asking.Go(func() {
			request := namesakesRequest{Partition: p, Tenant: tenant, To: to, Labels: labels}
			answer, ok := scatter.First(ctx, s.cfg.Catalog.Replicas(p), 0, func(ctx context.Context, node rpc.NodeID) ([]notify.Namesake, error) {
				return rpc.CallJSON[[]notify.Namesake](ctx, s.cfg.Network, node, rpc.Read, methodNamesakes, request)
			})
			if !ok {
				for _, ls := range labels {
					answer = append(answer, notify.Namesake{Labels: ls}) // There may be one, so the resolution waits.
				}
			}
			mu.Lock()
			defer mu.Unlock()
			found = append(found, answer...)
		})
	}
	asking.Wait()
	return found
}

// placesOfNamesakes returns the pages' labels by the partitions that may have a namesake. Those own another group with a rule of
// the same name, where one of the two groups has been edited or deleted.
func (s *Scheduler) placesOfNamesakes(state *rulestate.State, tenant string, ending []*rulestate.Page) map[model.Partition][]model.Labels {
	sources := s.cfg.Catalog.RuleRevisions(tenant)
	edited := map[uint64]bool{}
	for _, source := range sources {
		if !source.Superseded() {
			break
		}
		edited[source.Created] = true
	}
	byName := map[string][]*catalog.RuleGroup{}
	places := map[model.Partition][]model.Labels{}
	for _, page := range ending {
		moved := edited[page.Rule.Group] || !hasRule(state, page.Rule)
		if !moved && len(edited) == 0 {
			continue
		}
		name := page.Labels.Get("alertname")
		if _, known := byName[string(name)]; !known {
			byName[string(name)] = slices.DeleteFunc(slices.Clone(sources), func(g *catalog.RuleGroup) bool { return !s.hasAlert(g, name) })
		}
		asked := map[model.Partition]bool{}
		for _, other := range byName[string(name)] {
			if other.Created != page.Rule.Group && (moved || other.Superseded()) && !asked[other.Owner] {
				asked[other.Owner] = true
				places[other.Owner] = append(places[other.Owner], page.Labels)
			}
		}
	}
	return places
}

func hasRule(state *rulestate.State, rule rulestate.RuleID) bool {
	g := state.Group(rule.Group)
	return g != nil && g.Rule(rule.Key).Since != 0
}

// hasAlert decodes only the flows whose bytes have the name, since a tenant may have thousands.
func (s *Scheduler) hasAlert(source *catalog.RuleGroup, name []byte) bool {
	return (len(source.Flow) == 0 || bytes.Contains(source.Flow, name)) && flowOf(s.cfg.Processors, source).HasAlert(string(name))
}

// serveNamesakes answers only once the log has confirmed that this node leads. An old answer could name as firing a page
// that has been resolved, and the resolution that is left to it would never be sent.
func (s *Scheduler) serveNamesakes(ctx context.Context, _ rpc.NodeID, request namesakesRequest) ([]notify.Namesake, error) {
	r := (*s.replicas.Load())[request.Partition]
	if r == nil || !r.Status().Leading {
		return nil, errors.New("this node does not lead the partition")
	}
	confirmed := make(chan error, 1)
	r.ProposeRules(rulestate.Entry(), func(_ any, err error) { confirmed <- err })
	select {
	case err := <-confirmed:
		if err != nil {
			return nil, err
		}
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return notify.Namesakes(r.Rules().Pages(request.Tenant), request.To, request.Labels), nil
}

// stillShown returns the groups that have lost a rule, and of whose last pages some have yet to be resolved anywhere. The
// catalog must keep their superseded revisions, since it is by those that other groups know where to ask.
func stillShown(state *rulestate.State, tenant string) map[uint64]bool {
	groups := map[uint64]bool{}
	for _, page := range state.Pages(tenant) {
		resolved := page.Settled || slices.ContainsFunc(page.Deliveries, func(d rulestate.Delivery) bool { return d.Resolved })
		if !resolved && !hasRule(state, page.Rule) {
			groups[page.Rule.Group] = true
		}
	}
	return groups
}
