package ruler

import (
	"context"
	"errors"
	"fmt"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
)

// At an outside Alertmanager, a page may be inhibited by any of its tenant's. This file gathers those, and package notify decides.

const methodShowings rpc.Method = "alert.showings"

type showingsRequest struct {
	Partition model.Partition `json:"partition"`
	Tenant    string          `json:"tenant"`
	To        uint64          `json:"to"`
}

// otherShowings implements notify.DispatcherConfig.OtherShowings.
func (s *Scheduler) otherShowings(ctx context.Context, own model.Partition, tenant string, to uint64) (all []notify.Showing, _ error) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	asked := map[model.Partition]bool{own: true}
	for _, source := range s.cfg.Catalog.RuleRevisions(tenant) {
		if asked[source.Owner] {
			continue
		}
		asked[source.Owner] = true
		answer, ok := scatter.First(ctx, s.cfg.Catalog.Replicas(source.Owner), 0, func(ctx context.Context, node rpc.NodeID) ([]notify.Showing, error) {
			return rpc.CallJSON[[]notify.Showing](ctx, s.cfg.Network, node, rpc.Read, methodShowings, showingsRequest{source.Owner, tenant, to})
		})
		if !ok {
			return nil, fmt.Errorf("no leader of partition %d has answered", source.Owner)
		}
		all = append(all, answer...)
	}
	return all, nil
}

func (s *Scheduler) serveShowings(_ context.Context, _ rpc.NodeID, request showingsRequest) ([]notify.Showing, error) {
	h, ok := s.dispatching.Load(request.Partition)
	if !ok {
		return nil, errors.New("this node does not lead the partition")
	}
	return h.(*ownerPartition).dispatcher.Showings(request.Tenant, request.To), nil
}
