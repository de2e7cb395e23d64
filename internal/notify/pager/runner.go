package pager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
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
	underWay map[uint64]*amconfig.Integration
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
		finished: make(chan outcome, plan.MaxTenantAttempts), underWay: map[uint64]*amconfig.Integration{},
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
			ended := <-r.finished
			delete(r.underWay, ended.key)
			if ended.retryAfter > 0 && ended.source == r.source.Load() {
				r.planner.Postpone(ended.key, r.Now(), ended.retryAfter)
			}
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
	if r.source.Swap(source) != source || len(state.Alerts) == 0 {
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
	now := r.Now()
	room := r.room(r.tenant)
	r.planner.AlertBytes = room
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
	if !r.confirm(ctx, source, p.Notifications) {
		return 0, nil
	}
	r.startAttempts(ctx, source, p.Notifications)
	r.noteMuted(p)
	if p.Change != nil {
		p.Change.Records = p.Change.Records[:min(len(p.Change.Records), maxRecordsPerEntry)]
		return 0, r.store.commit(ctx, p.Change)
	}
	return time.Duration(min(p.Next-r.Now(), maxSleep.Milliseconds())) * time.Millisecond, nil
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

// startAttempts starts as many notifications as there is room for. The end of each leads to another plan.
func (r *runner) startAttempts(ctx context.Context, source *catalog.Pager, notifications []*plan.Notification) {
	attempts := map[*amconfig.Integration]int{}
	for _, in := range r.underWay {
		attempts[in]++
	}
	for _, n := range notifications {
		if len(r.underWay) == plan.MaxTenantAttempts || attempts[n.Integration] == plan.MaxAttemptsAtOnce {
			continue
		}
		m := receiver.Message{Notification: n, Tenant: r.tenant, Config: r.config, Stored: source.Config, ExternalURL: r.cfg.ExternalURL(r.tenant)}
		end, ok := r.gate.enter(r.tenant, n.Attempts() == 0)
		if !ok {
			return
		}
		attempts[n.Integration]++
		r.underWay[n.Key] = n.Integration
		go func() {
			record, retryAfter := r.attemptGuarded(ctx, source, m)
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
}

// errNotSent means that a notification was not sent, for a reason that is not the receiver's.
var errNotSent = errors.New("this node cannot send the notification just now")

// attemptGuarded records a crash as a failure, which the tenant sees, and after which the notification is tried again.
func (r *runner) attemptGuarded(
	ctx context.Context, source *catalog.Pager, m receiver.Message,
) (record *pagerstate.Record, retryAfter time.Duration) {
	w := r.guarded("notification", source, fmt.Sprintf(", %s (%x)", m.Integration.Name, m.Key))
	err := r.cfg.Guard.Run(ctx, w, func(ctx context.Context) error {
		record, retryAfter = r.attempt(ctx, source, m)
		return nil
	})
	if err != nil {
		record, retryAfter = m.Failed(r.Now(), err.Error()), 0
	}
	return record, retryAfter
}

// maxPausesOfAttempt bounds the time for which the parts of one notification keep back the next of its group.
const maxPausesOfAttempt = 90 * time.Second

// attempt returns what to record of a notification, or nil if it was not sent for a reason that is not the receiver's.
func (r *runner) attempt(
	ctx context.Context, source *catalog.Pager, m receiver.Message,
) (_ *pagerstate.Record, retryAfter time.Duration) {
	var thread *pagerstate.Thread
	var templateError string
	var cut bool
	send := func(n *plan.Notification) error {
		m := m
		m.Notification = n
		expanded, err := r.cfg.Sandbox.Expand(ctx, m)
		if err != nil {
			return errors.New("the server could not expand the templates just now")
		}
		templateError = expanded.TemplateError()
		receipt, err := r.send(ctx, source, m, expanded)
		thread, cut = cmp.Or(thread, receipt.Thread), receipt.Cut
		if busy, ok := errors.AsType[*receiver.BusyError](err); ok {
			retryAfter = busy.RetryAfter
		}
		return err
	}
	var paused time.Duration
	pause := func(least time.Duration) bool {
		wait := max(least, retryAfter)
		if wait > maxPausesOfAttempt-paused {
			return false
		}
		paused, retryAfter = paused+wait, 0
		return clock.Sleep(ctx, wait)
	}
	switch err := send(m.Notification); {
	case err == nil && cut:
		return m.Sent(thread, cmp.Or(templateError, "the message was too long for the receiver, so it was shortened")), 0
	case err == nil:
		return m.Sent(thread, templateError), 0
	case errors.Is(err, errNotSent):
		return nil, 0
	case m.SendShorter(err, send, pause):
		return m.Sent(thread, err.Error()+", so it was sent a shorter message"), 0
	case templateError != "":
		return m.Failed(r.Now(), err.Error()+", after a template had failed: "+templateError), retryAfter
	default:
		return m.Failed(r.Now(), err.Error()), retryAfter
	}
}

// send returns what Expanded.Send does, or else errNotSent.
func (r *runner) send(ctx context.Context, source *catalog.Pager, m receiver.Message, expanded receiver.Expanded) (receiver.Receipt, error) {
	memory := r.cfg.Memory
	if m.Attempts() > 0 {
		memory = r.cfg.RetryMemory
	}
	held := &holding{pool: memory, holder: budget.Holder{Tenant: r.tenant}}
	defer held.end()
	if !held.take(min(expanded.Bytes(), memory.Most()/2)) {
		return receiver.Receipt{}, errNotSent
	}

	// A deposed leader would send what its successor has sent already, or has since resolved. The attempt's time runs
	// from before the log is asked, so a node that has been paused since then sends nothing.
	ctx, cancel := context.WithTimeout(ctx, receiver.AttemptTimeout)
	defer cancel()
	t, ok := r.cfg.Catalog.Tenant(r.tenant)
	if !ok || r.Epoch(r.tenant) != source.Created || r.store.commit(ctx, &pagerstate.Change{Tenant: r.tenant, Epoch: source.Created}) != nil {
		return receiver.Receipt{}, errNotSent
	}
	receipt, err := expanded.Send(ctx, t.Settings.ReceiversMayBePrivate, held.take)
	r.noteAttempt(m.Notification, err)
	if err != nil {
		r.failed.WithLabelValues(m.Integration.Kind).Inc()
		r.cfg.Logger.Debug("a tenant's receiver did not take a notification",
			"tenant", r.tenant, "receiver", m.Group.Route.Receiver.Name, "integration", m.Integration.Name, "error", err)
		return receiver.Receipt{}, err
	}
	r.sent.WithLabelValues(m.Integration.Kind).Inc()
	return receipt, nil
}

// A holding is the memory of one attempt. It is safe for concurrent use.
type holding struct {
	pool   *budget.Pool
	holder budget.Holder

	mu    sync.Mutex
	bytes int64
	ended bool
}

func (h *holding) take(bytes int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ended || !h.pool.Take(h.holder, bytes) {
		return false
	}
	h.bytes += bytes
	return true
}

func (h *holding) end() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ended = true
	h.pool.Give(h.holder, h.bytes)
}
