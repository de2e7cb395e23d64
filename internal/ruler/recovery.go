package ruler

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/ruler/rules"
	"github.com/harborlight/tidemark/internal/watermark"
)

// recovery returns what the group knows of points that a recovery may have lost. Each answer adds to that.
func (s *step) recovery() *rules.Recovery {
	s.work.recovery.Watermark = s.outlook.Tenant
	return &s.work.recovery
}

// noteRecovery must see each answer before it is judged. The answer may be nil.
func (s *step) noteRecovery(a *query.Answer) {
	if a != nil && a.LostSpan.To != 0 {
		// The partitions' clocks may still show the time at which they stopped.
		s.work.recovery.Note(a.LostSpan, max(s.time.now(), s.cfg.Clock.Now().UnixMilli()))
	}
}

// Lagging implements rules.Store.
func (s *step) Lagging(ctx context.Context, expr *query.Prepared, at int64, o *watermark.Outlook) ([]query.LaggingSeries, error) {
	options, err := s.options(ctx, expr.String(), o)
	if err != nil {
		return nil, err
	}
	answer, err := s.cfg.Engine.Evaluate(ctx, s.tenantID, expr, time.UnixMilli(at), options)
	switch {
	case err != nil:
		return nil, err
	case answer.Lost:
		return nil, rules.ErrLost
	case !answer.Complete:
		return nil, waitf(WaitQuery, "the answer lacks partitions %v", answer.Missing)
	}
	return answer.Lagging, nil
}
