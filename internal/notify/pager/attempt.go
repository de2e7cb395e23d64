package pager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/notify/pager/receiver"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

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
	var whole *receiver.Expanded
	lease := &lease{clock: r.cfg.Clock, confirm: func() bool { return r.confirmLeadership(ctx, source) }}
	m.MaySend = lease.holds
	send := func(n *plan.Notification) error {
		m := m
		m.Notification = n
		expanded, err := r.cfg.Sandbox.Expand(ctx, m)
		if err != nil {
			return errors.New("the server could not expand the templates just now")
		}
		templateError = expanded.TemplateError()
		whole = cmp.Or(whole, &expanded)
		receipt, err := r.send(ctx, lease, m, expanded.AddressedAs(*whole))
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
	case errors.Is(err, errNotSent), errors.Is(context.Cause(ctx), errNotSent):
		return nil, 0
	case m.SendShorter(err, send, pause):
		return m.Sent(thread, err.Error()+", so it was sent a shorter message"), 0
	default:
		cause := err.Error()
		if templateError != "" {
			cause += ", after a template had failed: " + templateError
		}
		if errors.Is(err, receiver.ErrUnanswered) {
			return m.Unanswered(r.Now(), cause), retryAfter
		}
		return m.Failed(r.Now(), cause), retryAfter
	}
}

// leaseTime is for how long an attempt may send after the log was asked whether this node leads.
const leaseTime = 15 * time.Second

// A lease is an attempt's right to send. A deposed leader would send what its successor has sent already, or has since
// resolved. The time runs from before the log is asked, so a node that has been paused since then must ask again.
type lease struct {
	clock   clock.Clock
	confirm func() bool

	mu    sync.Mutex
	until time.Duration
}

func (l *lease) renew() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	until := l.clock.Mono() + leaseTime
	if l.until = 0; l.confirm() {
		l.until = until
	}
	return l.clock.Mono() < l.until
}

func (l *lease) holds() bool {
	l.mu.Lock()
	lasts := l.clock.Mono() < l.until
	l.mu.Unlock()
	return lasts || l.renew()
}

func (r *runner) confirmLeadership(ctx context.Context, source *catalog.Pager) bool {
	ctx, cancel := context.WithTimeout(ctx, leaseTime)
	defer cancel()
	return r.Epoch(r.tenant) == source.Created && r.store.commit(ctx, &pagerstate.Change{Tenant: r.tenant, Epoch: source.Created}) == nil
}

// send returns what Expanded.Send does, or else errNotSent.
func (r *runner) send(ctx context.Context, lease *lease, m receiver.Message, expanded receiver.Expanded) (receiver.Receipt, error) {
	memory := r.cfg.Memory
	if m.Attempts() > 0 {
		memory = r.cfg.RetryMemory
	}
	held := &holding{pool: memory, holder: budget.Holder{Tenant: r.tenant}}
	defer held.end()
	if !held.take(min(expanded.Bytes(), memory.Most()/2)) {
		return receiver.Receipt{}, errNotSent
	}
	t, ok := r.cfg.Catalog.Tenant(r.tenant)
	if !ok || !lease.renew() {
		return receiver.Receipt{}, errNotSent
	}
	receipt, err := expanded.Send(ctx, t.Settings.ReceiversMayBePrivate, held.take)
	if errors.Is(err, receiver.ErrWithdrawn) {
		return receiver.Receipt{}, errNotSent
	}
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
