package ruler

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// samplingCheckEvery is how often a running rule is asked again whether it samples deltas. Its senders may change.
	samplingCheckEvery = 5 * time.Minute
	// samplingTimeout bounds what a catalog that is out of reach adds to a window.
	samplingTimeout = 2 * time.Second
)

// A SamplingNotary is sampling.Notary.
type SamplingNotary interface {
	Note(ctx context.Context, t *tenant.Tenant, expr *query.Prepared, from, to int64, s tenant.Sampling, revision uint64) error
}

// noteSamplings has the catalog note the metrics that a window has sampled from deltas, before their readers go on. It
// asks about the rules that have new series, and now and then about all. A failure holds up no page, and is tried again.
func (s *step) noteSamplings(ctx context.Context, state *rulestate.Group, outcome rules.Outcome) {
	asksAll := state.Next >= s.work.samplingsDue
	if s.cfg.Samplings == nil || (!asksAll && len(outcome.WithNewSeries) == 0) {
		return
	}
	asked := outcome.WithNewSeries
	if asksAll {
		asked = s.work.group.Lane(state.Members).Rules
		s.work.samplingsDue = state.Next + samplingCheckEvery.Milliseconds()
	}
	ctx, cancel := context.WithTimeout(ctx, samplingTimeout)
	defer cancel()
	for _, r := range asked {
		if !r.Recording {
			continue
		}
		note := tenant.Sampling{Metric: r.Name, From: min(s.source.UpdatedAt, state.Next), Group: s.id}
		if err := s.cfg.Samplings.Note(ctx, s.tenant, r.Expr, state.Next, state.Next, note, s.source.Revision); err != nil {
			s.work.samplingsDue = state.Next + longestRest.Milliseconds()
			return
		}
	}
}
