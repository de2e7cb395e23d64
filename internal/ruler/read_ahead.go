package ruler

import (
	"context"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/watermark"
)

// crowdOfTenants is about as many as a small node can give early passes to within seconds.
const crowdOfTenants = 200

// readAhead reports whether the early pass is left with nothing to evaluate. See rules.ReadAhead.
func (s *step) readAhead(ctx context.Context, pass *rules.EarlyPass) (allQuiet bool) {
	pass.Crowded = s.crowded
	return pass.ReadAhead(ctx, aheadStore{s}, &s.work.early.ahead)
}

// An aheadStore's batches take the place of a held lane's windows, and so are admitted as those would have been.
type aheadStore struct{ *step }

func (s aheadStore) QueryBatch(ctx context.Context, requests []query.Request, o *watermark.Outlook) ([]*query.Answer, error) {
	leave, err := s.admit(ctx, scheduler.CurrentWindow)
	if err != nil {
		return nil, err
	}
	defer leave()
	s.metrics.readAhead.Add(float64(len(requests)))
	return s.queryBatch(ctx, PurposeAhead, requests, o)
}

// PurposeAhead ends the Asker of the queries that read beyond a watermark, and whose results count only if no late write follows.
const PurposeAhead = "batch ahead of the watermark"
