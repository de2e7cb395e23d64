package containment

import (
	"time"

	"github.com/harborlight/tidemark/internal/tenant"
)

func (s *Service) writesV11() bool {
	return s.cfg.Replicas != nil && s.cfg.Replicas.ClusterVersion().WritesV11()
}

// besideV11 returns a cap or a budget. The last release counts a moved series twice, so beside it they are raised during a resharding.
func (s *Service) besideV11(limit int, t *tenant.Tenant, now time.Time) int {
	if t.Layout.Fixed() || !s.writesV11() {
		return limit
	}
	raised := limit
	for range t.Layout.Homes(now)[1:] {
		raised = max(raised, raised+limit) // It may be near the largest int.
	}
	return raised
}
