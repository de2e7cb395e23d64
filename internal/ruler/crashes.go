package ruler

import (
	"context"
	"errors"
	"fmt"

	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
)

// A bug that a group sets off costs as little as it can. In a rule it sets that rule aside, and the others go on. In an early
// pass it leaves the alerts to their own windows. Anywhere else it makes the group wait, so that no window is passed over.

// guarded names a part of the step's work. A change of the group makes it other work, which is tried at once.
func (s *step) guarded(kind, part string) crashguard.Work {
	switch {
	case s.name != "":
	case len(s.listed) == 0:
		s.name = fmt.Sprint("group ", s.id)
	default:
		source := s.listed.newest()
		s.name = fmt.Sprintf("%.100s/%.100s, revision %d", source.Namespace, source.Name, s.listed.changed())
	}
	return crashguard.Work{Kind: kind, Tenant: s.tenantID, Name: s.name + part}
}

func (s *step) runGuarded(ctx context.Context) (due int64, err error) {
	err = s.cfg.Guard.Run(ctx, s.guarded("rule group", ""), func(ctx context.Context) (err error) {
		due, err = s.run(ctx)
		return err
	})
	if crash, ok := errors.AsType[*crashguard.Error](err); ok {
		*s.work = work{} // It may be half changed.
		return 0, waitf(WaitBug, "%v", crash)
	}
	return due, err
}

func (s *step) runEarlyGuarded(ctx context.Context, pass *rules.EarlyPass) error {
	progress := &s.work.early.progress
	store, began := &earlyStore{step: s}, s.cfg.Clock.Mono()
	err := s.cfg.Guard.Run(ctx, s.guarded("early pass", ""), func(ctx context.Context) error { return pass.Run(ctx, store, progress) })
	s.cfg.Processors.ChargeEarlyPass(s.tenantID, s.cfg.Clock.Mono()-began-store.waited)
	if errors.As(err, new(*crashguard.Error)) {
		*progress = rules.EarlyProgress{}
	}
	return err
}

// Guard implements rules.Store.
func (s *step) Guard(ctx context.Context, r *rules.Rule, evaluate func(context.Context) error) error {
	err := s.cfg.Guard.Run(ctx, s.guarded("rule", fmt.Sprintf(", %.100s (%x)", r.Name, r.Key)), evaluate)
	crash, ok := errors.AsType[*crashguard.Error](err)
	switch {
	case !ok:
		return err
	case crash.Doubtful: // The rule may be healthy, and a window that it passed over could never page.
		return waitf(WaitBug, "%v", crash)
	default:
		return crashed{cause: crash.Error()}
	}
}

// evaluateBatchGuarded gives no answers if the batch crashes. Each rule is then queried by itself, which shows whose bug it is.
func (s *step) evaluateBatchGuarded(ctx context.Context, requests []query.Request, o query.Options) (answers []*query.Answer) {
	_ = s.cfg.Guard.Run(ctx, s.guarded("batch of rules", ""), func(ctx context.Context) error { // The Guard reports a crash.
		answers = s.cfg.Engine.EvaluateBatch(ctx, s.tenantID, requests, o)
		return nil
	})
	return answers
}

// crashed is the error of a rule that has met a bug. Its tenant hears of it as of any rule that is set aside.
type crashed struct {
	cause string
	// notOnAll is as query.ErrNotOnAll.
	notOnAll bool
}

func (c crashed) Error() string { return setAsidePrefix + c.cause }
func (c crashed) Is(target error) bool {
	return target == query.ErrExecution || target == rules.ErrSetAside || (c.notOnAll && target == query.ErrNotOnAll)
}
