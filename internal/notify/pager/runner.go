package pager

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/notify/pager/receiver"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/wakeup"
)

const (
	// maxRecordsPerEntry keeps an entry small. What is left over is in the next plan.
	maxRecordsPerEntry = 2000
	// leastLogBytes lets each alert of a pager with the least room have its own group, with a few integrations.
	leastLogBytes = 64 << 10
	// betweenPlans lets the changes that come close together share a plan.
	betweenPlans = 20 * time.Millisecond
	// maxSleep is how soon a step of the wall clock is noticed.
	maxSleep = 30 * time.Second
	// A plan's backlog is sent for planRatio times as long as the plan took to make, but for longestBacklog at most.
	planRatio, longestBacklog = 8, 5 * time.Second
	// troublePause is the wait after a failure that is not the receiver's.
	troublePause = time.Second
)

// A runner carries out one tenant's plans, for as long as the tenant has state and its store lasts.
type runner struct {
	*Service
	store  store
	tenant string
	wake   wakeup.Signal
	since  int64
	// source is the configuration that the latest plan went by.
	source atomic.Pointer[catalog.Pager]
	// finished takes the outcome of each attempt that is over.
	finished chan outcome

	// Only run uses these. config is nil while the tenant has no alerts.
	config   *amconfig.Config
	planner  *plan.Planner
	underWay map[uint64]*running
}

// A running attempt has a place.
type running struct {
	place
	began time.Duration
	// giveUp ends it without a record. It is nil once that has been arranged.
	giveUp func()
}

// First attempts have places of their own, since a retry may hang for minutes.
type place struct {
	// integration is nil in the count of all of them.
	integration *amconfig.Integration
	isRetry     bool
}

// places counts those that are taken.
type places map[place]int

func (taken places) take(p place) {
	taken[p]++
	taken[place{nil, p.isRetry}]++
}

// hasRoomFor lets an integration that has no first attempt under way go beyond the tenant's limit, so that
// receivers which hang keep no page from one that is well.
func (taken places) hasRoomFor(p place) bool {
	limit := plan.MaxTenantAttempts
	if !p.isRetry && taken[p] == 0 {
		limit *= 2
	}
	return taken[p] < plan.MaxAttemptsAtOnce && taken[place{nil, p.isRetry}] < limit
}

// An outcome is how an attempt has ended.
type outcome struct {
	key uint64
	// source is the configuration that it went by.
	source *catalog.Pager
	// retryAfter is the pause that the receiver has asked for, if any.
	retryAfter time.Duration
}

func newRunner(s *Service, store store, tenant string) *runner {
	return &runner{
		Service: s, store: store, tenant: tenant, wake: wakeup.New(), since: s.Now(),
		finished: make(chan outcome, 3*plan.MaxTenantAttempts), underWay: map[uint64]*running{},
	}
}

func (r *runner) wakeUp() { r.wake.Send() }

func (r *runner) run(ctx context.Context) {
	asking, stopAsking := context.WithCancel(ctx)
	defer stopAsking()
	r.tasks.Go(func() { r.resolveForgotten(asking) })
	defer func() {
		for range r.underWay {
			<-r.finished
		}
	}()
	for r.store.lasts() && !r.isStandby(r.tenant) {
		// A notification is forgotten before the state is read, so the state has its record.
		for len(r.finished) > 0 {
			r.noteEnded(<-r.finished)
		}
		state := r.store.read(r.tenant)
		if state == nil {
			return
		}
		sleep, err := r.stepGuarded(ctx, state)
		if err != nil {
			r.cfg.Logger.Debug("a pager could not plan, and will try again", "tenant", r.tenant, "error", err)
			sleep = troublePause
		}
		if !clock.Sleep(ctx, betweenPlans) {
			return
		}
		select {
		case <-r.wake:
		case <-time.After(sleep - betweenPlans):
		case <-ctx.Done():
			return
		}
	}
}

func (r *runner) noteEnded(ended outcome) {
	delete(r.underWay, ended.key)
	if ended.retryAfter > 0 && ended.source == r.source.Load() {
		r.planner.Postpone(ended.key, r.Now(), ended.retryAfter)
	}
}

// guarded names a part of the runner's work. A new configuration makes it other work, which is tried at once.
func (r *runner) guarded(kind string, source *catalog.Pager, part string) crashguard.Work {
	w := crashguard.Work{Kind: kind, Tenant: r.tenant}
	if source != nil {
		w.Name = fmt.Sprintf("revision %d%s", source.Revision, part)
	}
	return w
}

func (r *runner) stepGuarded(ctx context.Context, state *pagerstate.Tenant) (sleep time.Duration, err error) {
	err = r.cfg.Guard.Run(ctx, r.guarded("pager", r.cfg.Catalog.Pager(r.tenant), ""), func(ctx context.Context) (err error) {
		sleep, err = r.step(ctx, state)
		return err
	})
	if errors.As(err, new(*crashguard.Error)) {
		r.config, r.planner = nil, plan.New(nil, 0) // The planner may be half changed.
	}
	return sleep, err
}

// step makes one plan and sets it going. It returns how long the next may wait.
func (r *runner) step(ctx context.Context, state *pagerstate.Tenant) (time.Duration, error) {
	// The version is read first. A catalog that has reached it and lacks the pager has then truly deleted it.
	version := r.cfg.Catalog.Version()
	source := r.cfg.Catalog.Pager(r.tenant)
	isEdited := r.source.Swap(source) != source
	if isEdited {
		r.hastenAttempts()
	}
	if isEdited || len(state.Alerts) == 0 {
		r.config = nil
		r.planner = plan.New(nil, 0) // Without alerts, it needs no configuration.
	}
	switch {
	case version < state.Epoch:
		return tick, nil
	case source == nil || source.Created != state.Epoch:
		return 0, r.store.commit(ctx, &pagerstate.Change{Tenant: r.tenant, Epoch: state.Epoch, ForgetAll: true})
	}
	if len(state.Alerts) > 0 && r.config == nil {
		if err := r.Parsing(ctx, r.tenant, true, func() error { return r.load(source) }); err != nil {
			return 0, err
		}
	}
	now, began := r.Now(), r.cfg.Clock.Mono()
	room := r.room(r.tenant)
	r.planner.AlertBytes, r.planner.WritesV11 = room, r.writesV11()
	if t, ok := r.cfg.Catalog.Tenant(r.tenant); ok {
		r.planner.AlertBytes = min(room, t.Settings.MaxPagerBytes())
	}
	const kept = plan.KeepExpiredFor
	r.planner.Unproven = max(now-kept.Milliseconds()-max(r.cfg.Clock.Ago(kept), 0), 0)
	p, err := r.planner.Checked(func() (p plan.Plan, err error) {
		err = r.InTurns(ctx, r.tenant, true, func(ctx context.Context) (err error) {
			p, err = r.planner.Plan(ctx, state, now, max(room, leastLogBytes), func(key uint64) bool { return r.underWay[key] != nil })
			return err
		})
		return p, err
	}, func(spells []*pagerstate.Spell) []int64 { return r.cfg.FiresUntil(ctx, r.tenant, spells) })
	if err != nil {
		return 0, err
	}
	freshUntil := began + min(planRatio*(r.cfg.Clock.Mono()-began), longestBacklog)
	backlog := slices.Concat(p.Notifications, p.Backlog)
	if !r.confirm(ctx, source, backlog) {
		return 0, nil
	}
	backlog = r.startAttempts(ctx, source, backlog)
	r.noteMuted(p)
	if p.Change != nil {
		p.Change.Records = p.Change.Records[:min(len(p.Change.Records), maxRecordsPerEntry)]
		if p.Next, err = r.Now(), r.store.commit(ctx, p.Change); err != nil {
			return 0, err
		}
	}
	r.sendBacklog(ctx, source, state, backlog, freshUntil)
	return time.Duration(min(p.Next-r.Now(), maxSleep.Milliseconds())) * time.Millisecond, nil
}

// sendBacklog starts a plan's other notifications as places come free. A plan reads all the tenant's alerts, so in a storm
// one for each place would take all the time. A new silence or configuration counts at once, and other news at the next plan.
func (r *runner) sendBacklog(ctx context.Context, source *catalog.Pager, planned *pagerstate.Tenant, backlog []*plan.Notification, until time.Duration) {
	for len(backlog) > 0 && len(r.underWay) > 0 {
		select {
		case ended := <-r.finished:
			r.noteEnded(ended)
		case <-time.After(until - r.cfg.Clock.Mono()):
			return
		case <-ctx.Done():
			return
		}
		isNewSilence := func(s *pagerstate.Silence) bool { return !slices.Contains(planned.Silences, s) }
		if r.cfg.Clock.Mono() >= until || r.cfg.Catalog.Pager(r.tenant) != source || slices.ContainsFunc(r.store.read(r.tenant).GetSilences(), isNewSilence) {
			return
		}
		backlog = r.startAttempts(ctx, source, backlog)
	}
}

// hastenAttempts follows an edit, which may have mended a receiver that hangs. Each attempt still gets the least time of any.
func (r *runner) hastenAttempts() {
	for _, a := range r.underWay {
		if a.giveUp != nil {
			time.AfterFunc(a.began+plan.LeastTimeout-r.cfg.Clock.Mono(), a.giveUp)
			a.giveUp = nil
		}
	}
}

// confirm reports false if the configuration by which some notifications were planned has been replaced. Without the
// catalog they are sent all the same, but are marked, so that the next configuration sends them again.
func (r *runner) confirm(ctx context.Context, source *catalog.Pager, notifications []*plan.Notification) bool {
	if len(notifications) > 0 && !r.cfg.Catalog.Confirm(ctx) {
		for _, n := range notifications {
			n.Unconfirmed(source.Revision)
		}
	}
	now := r.cfg.Catalog.Pager(r.tenant)
	return now != nil && now.Revision == source.Revision
}

// load parses the configuration, and makes its planner.
func (r *runner) load(source *catalog.Pager) error {
	d, err := amconfig.Decode(source.Config)
	var parsed *amconfig.Config
	if err == nil {
		parsed, err = amconfig.Parse(d)
	}
	if err != nil {
		// The error is left out, since it may quote a secret.
		r.cfg.Logger.Error("a tenant's stored pager configuration is not valid, so it pages nobody; post it again", "tenant", r.tenant)
		return errors.New("the stored configuration is not valid")
	}
	r.config = parsed
	r.planner = plan.New(parsed, source.UpdatedAt)
	r.planner.Revision, r.planner.TookOverAt = source.Revision, r.since
	return nil
}

// startAttempts starts as many notifications as there is room for. It returns the others.
func (r *runner) startAttempts(ctx context.Context, source *catalog.Pager, notifications []*plan.Notification) (left []*plan.Notification) {
	taken := places{}
	for _, a := range r.underWay {
		taken.take(a.place)
	}
	for _, n := range notifications {
		place := place{n.Integration, n.Attempts() > 0}
		if !taken.hasRoomFor(place) {
			left = append(left, n)
			continue
		}
		m := receiver.Message{Notification: n, Tenant: r.tenant, Config: r.config, Stored: source.Config, ExternalURL: r.cfg.ExternalURL(r.tenant)}
		end, ok := r.gate.enter(r.tenant, n.Attempts() == 0)
		if !ok {
			return nil
		}
		taken.take(place)
		sending, cancel := context.WithCancelCause(ctx)
		r.underWay[n.Key] = &running{place, r.cfg.Clock.Mono(), func() { cancel(errNotSent) }}
		go func() {
			defer cancel(nil)
			record, retryAfter := r.attemptGuarded(sending, source, m)
			if record != nil {
				r.store.record(ctx, &pagerstate.Change{Tenant: r.tenant, Epoch: source.Created, Records: []*pagerstate.Record{record}})
			} else {
				clock.Sleep(ctx, troublePause)
			}
			end()
			r.finished <- outcome{n.Key, source, retryAfter}
			r.wakeUp()
		}()
	}
	return left
}
