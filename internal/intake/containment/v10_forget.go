package containment

import (
	"context"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A leader of the last release can spare none of a tenant's dropped series, so until the upgrade is finalized all are forgotten.

func (s *Service) writesV10() bool {
	return s.mayForget() && s.cfg.Replicas.ClusterVersion().WritesV10()
}

func (s *Service) forgetAllOfV10(ctx context.Context, t *tenant.Tenant) (_ census, done bool) {
	left := s.takeCensus(ctx, censusRequest{Tenant: t.ID, Partitions: t.Layout.Partitions(), Rules: rulesSum(t), Forget: true})
	return left, len(left) == len(t.Layout.Partitions())
}

// forgetPatientlyOfV10 goes on for a while if a leader is missing, or has yet to hear of the rules.
func (s *Service) forgetPatientlyOfV10(t *tenant.Tenant) {
	ctx, cancel := context.WithTimeout(context.Background(), scanLife/2)
	defer cancel()
	for {
		if _, done := s.forgetAllOfV10(ctx, t); done || !clock.Sleep(ctx, censusTimeout) {
			return
		}
	}
}
