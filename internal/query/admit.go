package query

import (
	"context"
	"errors"

	"github.com/harborlight/tidemark/internal/query/budget"
	"github.com/harborlight/tidemark/internal/query/scan"
)

// Parsing runs parse, which parses some texts for a query with the given options, once it is the tenant's
// turn. A few small texts are parsed at a time, and any others go on to ParsingLarge.
func (e *Engine) Parsing(ctx context.Context, tenant string, o *Options, texts []string, parse func() error) error {
	if done, err := e.parseSmall(ctx, tenant, texts, parse); done || err != nil {
		return err
	}
	return e.ParsingLarge(ctx, tenant, o, texts, parse)
}

func (e *Engine) parseSmall(ctx context.Context, tenant string, texts []string, parse func() error) (done bool, _ error) {
	leave, err := e.admission.EnterParser(ctx, tenant)
	if errors.Is(err, budget.ErrFull) {
		return false, failure{ErrUnavailable, err}
	}
	if err != nil {
		return false, err
	}
	defer leave()
	if !isSmall(texts...) {
		return false, nil
	}
	return true, parse()
}

// admit probes, passes the admission queue and takes a permit of the tenant's concurrency limit. The probe comes
// first, so that queued queries share probes and hold nothing while a majority is lost. In an overload it comes
// after the queue, so that refused queries cost nothing.
func (r *read) admit(ctx context.Context) (leave func(), err error) {
	if r.options.Background {
		return func() {}, r.probe(ctx)
	}
	if !r.admission.Overloaded() {
		if err := r.probe(ctx); err != nil {
			return nil, err
		}
	}
	r.leaveAdmission, err = r.queue(func() (func(), error) { return r.admission.Enter(ctx, r.id) })
	if err != nil {
		return nil, err
	}
	err = r.probe(ctx)
	if err == nil {
		err = r.acquirePermit(ctx)
	}
	if err != nil {
		r.leaveAdmission()
		return nil, err
	}
	return func() { r.releasePermit(); r.leaveAdmission() }, nil
}

// acquirePermit takes a permit of the tenant's concurrency limit, unless the read has one.
func (r *read) acquirePermit(ctx context.Context) (err error) {
	if r.returnPermit == nil {
		r.returnPermit, err = r.queue(func() (func(), error) { return r.concurrency.Take(ctx, r.id, r.maxConcurrent, r.leaveAdmission) })
	}
	return err
}

func (r *read) releasePermit() {
	if r.returnPermit != nil {
		r.returnPermit()
		r.returnPermit = nil
	}
}

// queue calls enter, counts its time as queueing, and reports a full queue as ErrUnavailable.
func (r *read) queue(enter func() (func(), error)) (func(), error) {
	defer r.timed(&r.stats.Queue)()
	leave, err := enter()
	if errors.Is(err, budget.ErrFull) {
		err = failure{ErrUnavailable, err}
	}
	return leave, err
}

// admitLarge makes large tasks wait behind the tenant's others of about their size. While it waits, the read gives
// up its permit, so that a small query can use it.
func (r *read) admitLarge(ctx context.Context, tasks []scan.Task) (leave func(), err error) {
	cost := r.costs.get(shapeOf(r.id, tasks))
	if r.options.Background || !budget.Large(cost) {
		return func() {}, nil
	}
	r.leaveAdmission()
	leave, err = r.queue(func() (func(), error) { return r.admission.EnterLarge(ctx, r.id, cost, r.releasePermit) })
	if err != nil {
		return nil, err
	}
	if err := r.acquirePermit(ctx); err != nil {
		leave()
		return nil, err
	}
	return leave, nil
}
