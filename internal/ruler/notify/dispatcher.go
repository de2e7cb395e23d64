package notify

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

const (
	// lifetime is how far ahead a firing alert's endsAt lies. Alertmanager resolves
	// it then unless told again, so this is the longest outage that resolves nothing.
	lifetime = 6 * time.Hour
	// repeatEvery restores an Alertmanager that has restarted, and refreshes annotations.
	repeatEvery = time.Minute
	batchSize   = 128
	firstRetry  = 250 * time.Millisecond
	// lastRetry is also how soon a change of destinations is noticed.
	lastRetry = 5 * time.Second
)

// A Log is the log of a partition, at its leader.
type Log interface {
	// Commit returns nil once an entry with the operations, of which there may be
	// none, has been proposed after the call, committed and applied.
	Commit(ctx context.Context, ops ...rulestate.Op) error
}

// DispatcherConfig is what a Dispatcher needs.
type DispatcherConfig struct {
	Client *Client
	Ledger *rulestate.State
	Log    Log
	Clock  clock.Clock
	// Now is the cluster's time, which may be behind the true time but is never ahead.
	Now    func() int64
	Logger *slog.Logger
}

// A Dispatcher delivers the pages of one partition for as long as this node leads it.
type Dispatcher struct {
	DispatcherConfig
	wake     chan struct{}
	finished chan func()
	errands  sync.WaitGroup
	doubts   doubts

	lines map[route]*line
}

// A route leads from a tenant to a destination. The one to no destination discards pages.
type route struct{ tenant, destination string }

// A line is a route's one errand at a time, which keeps its alerts in order.
type line struct {
	// stopwatch belongs to the errand while there is one.
	stopwatch
	busy, wanted      bool
	retryAt, repeatAt time.Duration
	backoff           time.Duration
}

// NewDispatcher returns a Dispatcher that is not yet running.
func NewDispatcher(cfg DispatcherConfig) *Dispatcher {
	d := &Dispatcher{DispatcherConfig: cfg, wake: make(chan struct{}, 1), finished: make(chan func()), lines: map[route]*line{}}
	d.doubts = doubts{takeover: d.latest(), ledFrom: cfg.Clock.Mono(), timedOut: map[uint64]time.Duration{}}
	return d
}

// Wake says that the ledger has news. It never blocks.
func (d *Dispatcher) Wake() {
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// Run delivers until ctx ends.
func (d *Dispatcher) Run(ctx context.Context) {
	defer d.errands.Wait()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case settle := <-d.finished:
			settle()
		case <-d.wake:
		case <-timer.C:
		}
		timer.Reset(d.dispatch(ctx))
	}
}

// dispatch starts the errands that are due, and returns when to look again.
func (d *Dispatcher) dispatch(ctx context.Context) time.Duration {
	now := d.Now()
	mono := d.Clock.Mono()
	next := lastRetry
	inDoubt := d.doubts.at(mono)
	idle := func(r route) (*line, bool) {
		l := d.lines[r]
		if l == nil {
			l = &line{repeatAt: mono + time.Duration(address(r.tenant+r.destination)%uint64(repeatEvery))}
			d.lines[r] = l
		}
		l.wanted = true
		if l.retryAt > mono {
			next = min(next, l.retryAt-mono)
		}
		return l, !l.busy && l.retryAt <= mono
	}
	for _, tenant := range d.Ledger.Paging() {
		pages := d.Ledger.Pages(tenant)
		destinations := d.Client.Destinations(tenant)
		for _, destination := range destinations {
			r := route{tenant, destination}
			l, ok := idle(r)
			if !ok {
				continue
			}
			p := l.planFor(pages, address(destination), now, mono)
			repeat := l.repeatAt <= mono && (len(p.repeats) > 0 || slices.ContainsFunc(p.over, inDoubt))
			if repeat || len(p.firing)+len(p.resolved) > 0 {
				d.start(ctx, r, l, repeat, func() error { return d.deliver(ctx, r, l, repeat) })
			} else if p.wait > 0 {
				next = min(next, p.wait)
			}
		}
		if l, ok := idle(route{tenant: tenant}); ok {
			if ids, lost := spent(pages, destinations, now, inDoubt); len(ids) > 0 {
				d.start(ctx, route{tenant: tenant}, l, false, func() error { return d.discard(ctx, tenant, ids, lost) })
			}
		}
	}
	for r, l := range d.lines {
		if !l.wanted && !l.busy {
			delete(d.lines, r)
		}
		l.wanted = false
	}
	return next
}

func (d *Dispatcher) start(ctx context.Context, r route, l *line, repeat bool, errand func() error) {
	l.busy = true
	d.errands.Go(func() {
		err := errand()
		select {
		case d.finished <- func() { d.settle(r, l, repeat, err) }:
		case <-ctx.Done():
		}
	})
}

func (d *Dispatcher) settle(r route, l *line, repeated bool, err error) {
	l.busy = false
	if err == nil {
		l.backoff = 0
		if repeated {
			l.repeatAt = d.Clock.Mono() + repeatEvery
		}
		return
	}
	if l.backoff < lastRetry && 2*l.backoff >= lastRetry {
		d.Logger.Warn("alerts are not getting through to Alertmanager; still trying", "tenant", r.tenant, "error", err)
	}
	l.backoff = min(max(2*l.backoff, firstRetry), lastRetry)
	l.retryAt = d.Clock.Mono() + l.backoff
}

// deliver sends what is due on a route, batch by batch. Each batch follows a
// commit: a deposed leader would otherwise send as firing what its successor has
// already resolved, and so page again.
func (d *Dispatcher) deliver(ctx context.Context, r route, l *line, repeat bool) error {
	confirmed := d.Clock.Mono()
	if err := d.Log.Commit(ctx); err != nil {
		return err
	}
	p := l.planFor(d.Ledger.Pages(r.tenant), address(r.destination), d.Now(), d.Clock.Mono())
	notices := slices.Concat(noticesOf(p.firing, asFiring), noticesOf(p.resolved, asResolved))
	if repeat {
		notices = append(notices, noticesOf(p.repeats, asRepeat)...)
		inDoubt := d.doubts.at(d.Clock.Mono())
		for _, page := range p.over {
			if inDoubt(page) {
				notices = append(notices, notice{page, asResolved})
			}
		}
	}
	for batch := range slices.Chunk(notices, batchSize) {
		receipt, err := d.send(ctx, r, batch, confirmed)
		if err != nil {
			return err
		}
		confirmed = d.Clock.Mono()
		if err := d.Log.Commit(ctx, receipt); err != nil {
			return err
		}
	}
	return nil
}

type purpose int

const (
	asFiring purpose = iota
	asResolved
	asRepeat
)

type notice struct {
	*rulestate.Page
	purpose
}

func noticesOf(pages []*rulestate.Page, p purpose) []notice {
	notices := make([]notice, len(pages))
	for i, page := range pages {
		notices[i] = notice{page, p}
	}
	return notices
}

// send posts one batch, unless the node was held up for long since it was last known to lead.
func (d *Dispatcher) send(ctx context.Context, r route, batch []notice, confirmed time.Duration) (rulestate.Deliver, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmed+postTimeout-d.Clock.Mono())
	defer cancel()
	receipt := rulestate.Deliver{Tenant: r.tenant, To: address(r.destination)}
	now := d.latest()
	alerts := make([]Alert, len(batch))
	for i, n := range batch {
		alerts[i] = Alert{Labels: n.Labels, Annotations: n.Annotations, StartsAt: n.StartsAt, EndsAt: max(now, n.StartsAt) + lifetime.Milliseconds()}
		switch n.purpose {
		case asFiring:
			receipt.Firing = append(receipt.Firing, n.ID)
		case asResolved:
			alerts[i] = alerts[i].Resolved(n.EndsAt, now)
			receipt.Resolved = append(receipt.Resolved, n.ID)
		}
	}
	err := d.Client.Post(ctx, r.destination, r.tenant, alerts)
	if errors.Is(err, context.DeadlineExceeded) {
		d.doubts.add(batch, d.Clock.Mono())
	}
	receipt.At = d.latest()
	return receipt, err
}

// latest is for where a time that is too early would do harm.
func (d *Dispatcher) latest() int64 { return max(d.Clock.Now().UnixMilli(), d.Now()) }

func (d *Dispatcher) discard(ctx context.Context, tenant string, ids []uint64, lost int) error {
	if lost > 0 {
		d.Logger.Error("giving up resolved alerts that no Alertmanager has taken: the outbox is full", "tenant", tenant, "alerts", lost)
	}
	return d.Log.Commit(ctx, rulestate.Discard{Tenant: tenant, Pages: ids})
}
