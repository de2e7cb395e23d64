package ruler

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/watermark"
)

// earlyStore implements rules.EarlyStore. It counts how long its calls take, since the rest of a pass's time is the pass's own
// work, which takes no turns on the processors and yet comes out of the allowance of early passes.
type earlyStore struct {
	*step
	waited time.Duration
}

func (s *earlyStore) waitFrom(began time.Duration) { s.waited += s.cfg.Clock.Mono() - began }

func (s *earlyStore) Query(ctx context.Context, expr *query.Prepared, at int64) (parser.Value, error) {
	defer s.waitFrom(s.cfg.Clock.Mono())
	return s.step.Query(ctx, expr, at)
}

func (s *earlyStore) QueryBatch(ctx context.Context, requests []query.Request, o *watermark.Outlook) ([]*query.Answer, error) {
	defer s.waitFrom(s.cfg.Clock.Mono())
	return s.step.QueryBatch(ctx, requests, o)
}

func (s *earlyStore) QueryRange(ctx context.Context, q rules.RangeQuery) (promql.Matrix, []query.LaggingSeries, error) {
	defer s.waitFrom(s.cfg.Clock.Mono())
	return s.step.QueryRange(ctx, q)
}

func (s *earlyStore) Write(ctx context.Context, batch []model.Series, priority func(model.Labels) rules.Priority) ([]model.Labels, error) {
	defer s.waitFrom(s.cfg.Clock.Mono())
	return s.step.Write(ctx, batch, priority)
}

func (s *earlyStore) Commit(ctx context.Context, op rulestate.Early) error {
	defer s.waitFrom(s.cfg.Clock.Mono())
	if err := s.commit(ctx, s.withRecovery(op)...); err != nil {
		return err
	}
	if state := s.state(); state == nil || state.Next != op.Expect || state.Revision != op.Revision {
		return waitf(WaitLog, "the group has moved on, and may have refused the transitions")
	}
	return nil
}

func (s *earlyStore) RecordAhead(ctx context.Context, through int64) error {
	defer s.waitFrom(s.cfg.Clock.Mono())
	// logged is 0 unless the rule state has the group's present definition.
	logged := func() int64 {
		if ahead := s.owner.Rules().Ahead(s.lane); ahead != nil && ahead.Revision == s.source.Revision {
			return ahead.Through
		}
		return 0
	}
	if state := s.state(); state != nil && logged() < through {
		op := rulestate.RecordAhead{Group: s.lane, Expect: state.Next}
		op.Ahead = rulestate.Ahead{Revision: s.source.Revision, Through: through}
		if logged() == 0 {
			op.Ahead.Source = s.source.YAML.Bytes()
		}
		if err := s.commit(ctx, op); err != nil {
			return err
		}
	}
	if logged() < through {
		return waitf(WaitLog, "the group has moved on, so it may not record ahead")
	}
	return nil
}
