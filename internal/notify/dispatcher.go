package notify

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/wakeup"
)

const (
	// lifetime is how far ahead a firing alert's endsAt lies. Alertmanager resolves the alert at that
	// time unless it is sent again, so Tidemark can be down for this long without resolving anything.
	lifetime = 6 * time.Hour
	// heartbeatLifetime takes its place for a rule that reads no series, as in Prometheus. No late data can concern such
	// an alert, and a dead man's switch relies on its lapsing.
	heartbeatLifetime = 4 * time.Minute
	minBackoff        = 250 * time.Millisecond
	// maxBackoff is also how soon a change of destinations is noticed.
	maxBackoff = 5 * time.Second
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
	State  *rulestate.State
	Log    Log
	Clock  clock.Clock
	// Partition is the one whose state and log those are.
	Partition model.Partition
	// Now is the cluster's time, which may be behind the true time but is never ahead.
	Now    func() int64
	Logger *slog.Logger
	Guard  *crashguard.Guard
	// Expr returns the expression of a rule, or "" if there is no such rule.
	Expr func(rulestate.RuleID) string
	// ReadsNoSeries, if set, reports whether a rule exists, and has no selector.
	ReadsNoSeries func(rulestate.RuleID) bool
	// Wait, if set, returns how far the watermark must have passed a window of a group, if that still exists.
	Wait func(group uint64, lateness time.Duration) (int64, bool)
	// Route returns the labels that a page has from its rule. If it is nil, they are taken to be all.
	Route func(*rulestate.Page) model.Labels
	// Lateness, if set, returns a tenant's setting.
	Lateness func(tenant string) time.Duration
	// OtherShowings, if set, returns the Showings of a tenant's other partitions. FiresUntil must then be set too, and returns
	// until what time of the data a page is known to fire.
	OtherShowings func(ctx context.Context, tenant string, to uint64) ([]Showing, error)
	FiresUntil    func(*rulestate.Page) int64
	// Namesakes, if set, returns the pages that other groups have with the labels of some that are to be resolved at a destination.
	Namesakes func(ctx context.Context, tenant string, to uint64, ending []*rulestate.Page) []Namesake
	// Resolutions, if set, returns what the dispatchers of other groups are Resolving with the labels of some pages that are to be sent.
	Resolutions func(ctx context.Context, tenant string, to uint64, opening []*rulestate.Page) []Namesake
	// RepeatNamesakes, if set, has the dispatchers of other groups Repeat the labels of some pages.
	RepeatNamesakes func(ctx context.Context, tenant string, to uint64, resolved []*rulestate.Page)
}

// A Dispatcher delivers the pages of one partition for as long as this node leads it.
type Dispatcher struct {
	DispatcherConfig
	wake       wakeup.Signal
	finished   chan func()
	tasks      sync.WaitGroup
	inFlight   inFlightPages
	underWay   resolutionsUnderWay
	stragglers stragglers
	copying    sync.Mutex
	reported   reportedPages

	routes map[route]*routeState
}

// A route is one tenant and one of its destinations. Each tenant also has a route with an empty destination,
// whose tasks are to report held pages, and to discard the pages that are no longer needed.
type route struct{ tenant, destination string }

// A routeState schedules the tasks of a route. Only one runs at a time, which keeps the alerts in order.
type routeState struct {
	// While a task runs, only that task may use the timers and the finder.
	shownTimer
	repeatTimer
	refusalTimer
	refusalFinder
	namesakeTimer
	reportTimer
	cutShortTimer reportTimer
	// toRepeat has the labels that are to be repeated once the route is idle. No task uses it.
	toRepeat map[string]bool
	// toldEnd has the lingering pages whose ends this leader has told a pager of.
	toldEnd           map[uint64]lastWord
	busy, inUse       bool
	retryAt, repeatAt time.Duration
	backoff           time.Duration
}

// NewDispatcher returns a Dispatcher that is not yet running.
func NewDispatcher(cfg DispatcherConfig) *Dispatcher {
	if cfg.Route == nil {
		cfg.Route = func(page *rulestate.Page) model.Labels { return page.Labels }
	}
	d := &Dispatcher{DispatcherConfig: cfg, wake: wakeup.New(), finished: make(chan func()), routes: map[route]*routeState{}}
	d.inFlight = inFlightPages{takeover: d.latestTime(), leaderSince: cfg.Clock.Mono(), timedOut: map[uint64]time.Duration{}}
	d.reported.pages = map[uint64]string{}
	d.stragglers = stragglers{own: map[audience]map[string]straggler{}, toRepeat: map[audience]map[string]bool{}}
	return d
}

// Wake says that the rule state has changed. It never blocks.
func (d *Dispatcher) Wake() { d.wake.Send() }

// Run delivers until ctx ends.
func (d *Dispatcher) Run(ctx context.Context) {
	defer d.tasks.Wait()
	d.inheritStragglers(ctx)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case finish := <-d.finished:
			finish()
		case <-d.wake:
		case <-timer.C:
		}
		timer.Reset(d.dispatch(ctx))
	}
}

func (d *Dispatcher) start(ctx context.Context, r route, state *routeState, repeat bool, task func() error) {
	state.busy = true
	d.tasks.Go(func() {
		// The destination's address may have a password in it.
		w := crashguard.Work{Kind: "delivery", Tenant: r.tenant, Name: fmt.Sprintf("destination %x", xxh3.HashString(r.destination))}
		err := d.Guard.Run(ctx, w, func(context.Context) error { return task() })
		select {
		case d.finished <- func() { d.finish(r, state, repeat, err) }:
		case <-ctx.Done():
		}
	})
}

func (d *Dispatcher) finish(r route, state *routeState, repeated bool, err error) {
	state.busy = false
	if err == nil {
		state.backoff = 0
		if repeated {
			state.repeatAt = d.Clock.Mono() + betweenRepeats
		}
		return
	}
	state.surveyAfresh()
	if state.backoff < maxBackoff && 2*state.backoff >= maxBackoff {
		d.Logger.Warn("alerts are not getting through to Alertmanager; still trying", "tenant", r.tenant, "error", err)
	}
	state.backoff = min(max(2*state.backoff, minBackoff), maxBackoff)
	state.retryAt = d.Clock.Mono() + state.backoff
	if busy, ok := errors.AsType[*busyError](err); ok {
		state.retryAt = max(state.retryAt, d.Clock.Mono()+busy.retryAfter)
	}
}

// deliver sends what is due on a route, batch by batch. Each batch follows a
// commit: a deposed leader would otherwise send as firing what its successor has
// already resolved, and so page again.
func (d *Dispatcher) deliver(ctx context.Context, r route, state *routeState, repeat bool) error {
	confirmed := d.Clock.Mono()
	pages, err := d.confirmedPages(ctx, r.tenant)
	if err != nil {
		return err
	}
	to := d.Client.destinationID(r.destination)
	p := state.planFor(pages, to, d.Now(), d.Clock.Mono())
	if err := d.copyMissed(ctx, r, &state.muteSurvey, p.resolved); err != nil {
		return err
	}
	if err := d.keepQuiet(ctx, r, state, p, confirmed); err != nil {
		return err
	}
	notifications := d.news(r, state, p)
	if repeat {
		mono := d.Clock.Mono()
		notifications = append(notifications, state.dueRepeats(r.destination, p, d.stillRepeated(pages, d.Now(), mono), mono)...)
	}
	state.keepRefusalsOf(pages)
	for queue := state.batchesToTry(notifications, d.Clock.Mono()); len(queue) > 0; {
		batch, left, answered := d.takeTurn(ctx, r, state, queue[0], pages)
		queue = queue[1:]
		var ops []rulestate.Op
		if len(left) > 0 {
			ops = append(ops, rulestate.Deliver{Tenant: r.tenant, To: to, At: d.latestTime(), Resolved: left})
		}
		if len(batch) == 0 {
			confirmed = d.Clock.Mono()
			if err := d.Log.Commit(ctx, ops...); err != nil {
				return err
			}
			continue
		}
		delivery, err := d.send(ctx, r, batch, confirmed)
		if !errors.Is(err, errUnknownOutcome) {
			answered()
		} else if !IsPager(r.destination) { // A pager knows the resolution of an earlier spell.
			d.watchStragglers(ctx, audience{r.tenant, to}, pagesSent(batch, asResolved))
		}
		switch parts := smaller(batch); {
		case err == nil:
			state.noteSent(batch, d.Clock.Mono())
			state.noteTaken(batch)
			state.noteEnds(batch)
			ops = append(ops, delivery)
		case !state.isRefused(ctx, d.Client, r, err):
			return err
		case len(parts) > 0:
			queue = append(parts, queue...)
		case state.noteRefused(batch[0].ID, d.Clock.Mono()):
			return nil // The rest have been refused before too, and must not keep new pages waiting.
		case len(state.refusedAt) == 1:
			d.Logger.Warn("an Alertmanager refuses an alert even without its annotations; still trying",
				"tenant", r.tenant, "alert", fmt.Sprintf("%.200s", batch[0].Labels.Get("alertname")), "error", err)
		}
		confirmed = d.Clock.Mono()
		if err := d.Log.Commit(ctx, ops...); err != nil {
			return err
		}
	}
	if len(state.refusedAt) == 0 {
		state.doubts = 0
	}
	return nil
}

// confirmedPages returns a tenant's pages once the log has confirmed that this node leads, and has stamped them. Those that
// were opened just after that are left for the next task.
func (d *Dispatcher) confirmedPages(ctx context.Context, tenant string) ([]*rulestate.Page, error) {
	unstamped := func(p *rulestate.Page) bool { return !p.Stamped }
	var ops []rulestate.Op
	if slices.ContainsFunc(d.State.Pages(tenant), unstamped) {
		ops = append(ops, rulestate.Stamp{Tenant: tenant, External: d.Client.externalLabels(tenant)})
	}
	if err := d.Log.Commit(ctx, ops...); err != nil {
		return nil, err
	}
	pages, _ := d.sortOut(d.State.Pages(tenant))
	return slices.DeleteFunc(pages, unstamped), nil
}

// A purpose says why a page is sent.
type purpose int

const (
	asFiring purpose = iota
	asResolved
	asRepeat
)

type notification struct {
	*rulestate.Page
	purpose
	// bare leaves out the annotations, and the expression in the link.
	bare bool
	// queued are the next pages of the alert, of which a pager is told ahead of their turn.
	queued []*rulestate.Page
}

// news returns the notifications that cannot wait for the next repeats. A pager is told at once when a page that is left firing
// really ended, so that it can judge it by the silences of that time.
func (d *Dispatcher) news(r route, state *routeState, p plan) []notification {
	mono := d.Clock.Mono()
	state.noteNext(p.firing, mono)
	news := slices.Concat(notificationsOf(state.notWaiting(p.firing, mono), asFiring), notificationsOf(state.notWaiting(p.resolved, mono), asResolved))
	before := state.toldEnd
	state.toldEnd = map[uint64]lastWord{}
	for i, n := range news {
		news[i] = p.withQueued(n)
	}
	for _, page := range p.lingering {
		if n := p.withQueued(notification{Page: page, purpose: asRepeat}); before[page.ID] == n.lastWord() {
			state.toldEnd[page.ID] = n.lastWord()
		} else if IsPager(r.destination) {
			news = append(news, n)
		}
	}
	return news
}

func (s *routeState) noteEnds(batch []notification) {
	for _, n := range batch {
		if n.EndsAt != 0 {
			s.toldEnd[n.ID] = n.lastWord()
		}
	}
}

func notificationsOf(pages []*rulestate.Page, p purpose) []notification {
	notifications := make([]notification, len(pages))
	for i, page := range pages {
		notifications[i] = notification{Page: page, purpose: p}
	}
	return notifications
}

// send posts one batch. Its timeout runs from when this node was last confirmed to lead, so a node
// that has been paused since then sends nothing.
func (d *Dispatcher) send(ctx context.Context, r route, batch []notification, confirmed time.Duration) (rulestate.Deliver, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmed+postTimeout-d.Clock.Mono())
	defer cancel()
	delivery := rulestate.Deliver{Tenant: r.tenant, To: d.Client.destinationID(r.destination)}
	now := d.latestTime()
	alerts := make([]Alert, len(batch))
	for i, n := range batch {
		alerts[i] = n.alert(d.Expr(n.Rule))
		alerts[i].EndsAt = firingUntil(r.destination, max(now, n.StartsAt))
		if !IsPager(r.destination) && d.ReadsNoSeries != nil && d.ReadsNoSeries(n.Rule) {
			alerts[i].EndsAt = max(now, n.StartsAt) + heartbeatLifetime.Milliseconds()
		}
		if n.purpose != asResolved && IsPager(r.destination) {
			alerts[i].overAt = n.EndsAt
		}
		if IsPager(r.destination) {
			alerts[i].spells = d.spellsOf(r.tenant, n)
		}
		switch n.purpose {
		case asFiring:
			delivery.Firing = append(delivery.Firing, n.ID)
		case asResolved:
			alerts[i] = alerts[i].Resolved(n.EndsAt, now)
			alerts[i].final = true
			delivery.Resolved = append(delivery.Resolved, n.ID)
		}
	}
	err := d.Client.Post(ctx, r.destination, r.tenant, alerts)
	d.Client.noteSent(r, batch, err)
	if errors.Is(err, errUnknownOutcome) {
		d.inFlight.add(batch, d.Clock.Mono())
	}
	delivery.At = d.latestTime()
	return delivery, err
}

// latestTime returns the later of the wall clock and the cluster's time. It is used where too early a time would
// do harm, as it would by making Alertmanager resolve an alert or by resolving it sooner than planned.
func (d *Dispatcher) latestTime() int64 { return max(d.Clock.Now().UnixMilli(), d.Now()) }

func (d *Dispatcher) discard(ctx context.Context, tenant string, op rulestate.Discard, lost int) error {
	if lost > 0 {
		d.Logger.Error("giving up resolved alerts that no Alertmanager has taken: the outbox is full", "tenant", tenant, "alerts", lost)
	}
	op.Tenant = tenant
	return d.Log.Commit(ctx, op)
}
