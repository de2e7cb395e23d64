package pager

import "github.com/harborlight/tidemark/internal/partition/pagerstate"

func (s *Service) writesV11() bool {
	return s.cfg.ClusterVersion != nil && s.cfg.ClusterVersion().WritesV11()
}

// keepToV11 takes out of some alerts what cluster version 11 does not have.
func keepToV11(alerts []*pagerstate.Alert) {
	for _, a := range alerts {
		a.ExplicitEnd = false
	}
}
