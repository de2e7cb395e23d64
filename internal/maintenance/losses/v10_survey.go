package losses

import (
	"context"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// surveyV10 finds only the times of a tenant's recoveries, which a node of the last release reports too.
func (s *Service) surveyV10(ctx context.Context, t *tenant.Tenant) survey {
	found := survey{replies: map[model.Partition]reply{}}
	for _, report := range statuspoll.Poll(ctx, s.cfg.Network, s.cfg.Catalog.Members(), statuspoll.Request{Tenant: t.ID}) {
		for _, r := range report.Replicas {
			if p := model.Partition(r.Group); r.Group != catalog.Group {
				found.replies[p] = reply{RecoveredAt: max(r.RecoveredAt, found.latest(p))}
			}
		}
	}
	return found
}
