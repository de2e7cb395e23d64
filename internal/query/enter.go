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
	if !small(texts...) {
		return false, nil
	}
	return true, parse()
}

// enter probes, passes the door and takes a seat. The probe comes first, so that queries
// share it, and hold nothing while they wait for a lost majority. But where many are
// going to be refused, they are not to cost even that.
func (r *read) enter(ctx context.Context) (leave func(), err error) {
	if r.options.Background {
		return func() {}, r.probe(ctx)
	}
	if !r.admission.Swamped() {
		if err := r.probe(ctx); err != nil {
			return nil, err
		}
	}
	r.passDoor, err = r.queue(func() (func(), error) { return r.admission.Enter(ctx, r.id) })
	if err != nil {
		return nil, err
	}
	err = r.probe(ctx)
	if err == nil {
		err = r.sit(ctx)
	}
	if err != nil {
		r.passDoor()
		return nil, err
	}
	return func() { r.stand(); r.passDoor() }, nil
}

// sit takes one of the tenant's seats, unless the read has one.
func (r *read) sit(ctx context.Context) (err error) {
	if r.leaveSeat == nil {
		r.leaveSeat, err = r.queue(func() (func(), error) { return r.seats.Take(ctx, r.id, r.maxConcurrent, r.passDoor) })
	}
	return err
}

func (r *read) stand() {
	if r.leaveSeat != nil {
		r.leaveSeat()
		r.leaveSeat = nil
	}
}

// queue waits for some kind of place, and returns the function that leaves it.
func (r *read) queue(enter func() (func(), error)) (func(), error) {
	defer r.timed(&r.stats.Queue)()
	leave, err := enter()
	if errors.Is(err, budget.ErrFull) {
		err = failure{ErrUnavailable, err}
	}
	return leave, err
}

// lineUp waits, if the tasks are large, until the tenant's others of that size leave room.
// Meanwhile its seat is free for a small query.
func (r *read) lineUp(ctx context.Context, tasks []scan.Task) (leave func(), err error) {
	cost := r.costs.recall(shapeOf(r.id, tasks))
	if r.options.Background || !budget.Large(cost) {
		return func() {}, nil
	}
	r.passDoor()
	leave, err = r.queue(func() (func(), error) { return r.admission.EnterLarge(ctx, r.id, cost, r.stand) })
	if err != nil {
		return nil, err
	}
	if err := r.sit(ctx); err != nil {
		leave()
		return nil, err
	}
	return leave, nil
}
