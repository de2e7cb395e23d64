package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodExchange rpc.Method = "catalog.exchange"
	methodSnapshot rpc.Method = "catalog.snapshot"

	// minLongPoll is how long a replica holds a poll when it has no new changes. In a large cluster it waits
	// pollPerMember for each member, so that the replicas answer at most 100 idle polls a second.
	minLongPoll, pollPerMember = 2 * time.Second, 10 * time.Millisecond
	// attemptTimeout is how long a change waits on one replica before it tries another.
	attemptTimeout = 1500 * time.Millisecond
	// changeTimeout is how long a change or a Sync is tried in all.
	changeTimeout = 8 * time.Second
	// Confirm waits for confirmTimeout beyond what the links take. If that was in vain it does not try again for
	// confirmPause, unless a Sync succeeds.
	confirmTimeout, confirmPause = 500 * time.Millisecond, 2 * time.Second
	// ConfirmForAnswer waits for at least outageWait, until a majority has been silent for stallWait, and for electionWait
	// if it answers. That leaves time for the rest of an answer within ten seconds, and in an outage within one.
	outageWait, stallWait, electionWait = 900 * time.Millisecond, 4 * time.Second, 6 * time.Second

	retryAfter = 25 * time.Millisecond
	// A node that has received changes pauses this long for each member before it polls again. However large the
	// cluster and however many the changes, the replicas then answer at most 2,000 polls a second.
	pausePerMember = 500 * time.Microsecond
)

// ErrUnavailable says that the catalog's log has no majority that this node can reach.
var ErrUnavailable = errors.New("the catalog has no reachable majority; bring its nodes back, or try again")

// A request asks a replica for the changes after a version. With Change it first proposes that change, with Sync it
// first catches up with the leader, and with neither it waits until there is a change.
type request struct {
	After  uint64          `json:"after"`
	Change json.RawMessage `json:"change,omitempty"`
	Sync   bool            `json:"sync,omitempty"`
}

type reply struct {
	// Redirected says that the replica does not lead, and Leader may say who does.
	Redirected bool       `json:"redirected,omitempty"`
	Leader     rpc.NodeID `json:"leader,omitempty"`
	Invalid    string     `json:"invalid,omitempty"`
	// Void says that the change was not made, and may be sent again once the caller has caught up.
	Void bool `json:"void,omitempty"`

	// Changes bring the caller up to Version. If they are too many to be at hand, there are none.
	Version uint64            `json:"version"`
	Changes []json.RawMessage `json:"changes,omitempty"`
}

// Run follows the catalog's changes until ctx ends.
func (c *Catalog) Run(ctx context.Context) error {
	pause := retryAfter
	for turn := rand.IntN(1 << 20); ctx.Err() == nil; {
		sources := c.sources()
		before := c.Version()
		if members := c.Members(); pause == time.Second && turn%2 == 0 && len(members) > 0 {
			// A copy that was away for long may know none of today's replicas, so it looks for them.
			sources = []rpc.NodeID{members[rand.IntN(len(members))].ID}
		}
		err := c.poll(ctx, sources, turn)
		if err != nil {
			clock.Sleep(ctx, pause)
			pause = min(2*pause, time.Second)
		} else {
			pause = retryAfter
		}
		// A replica that has no changes may only be cut off from the others, so the next poll goes to another.
		if c.Version() == before {
			turn++
		} else {
			clock.Sleep(ctx, time.Duration(len(c.Members()))*pausePerMember)
		}
	}
	return nil
}

// poll waits for changes at the source whose turn it is. This node hears of none while it waits at a silent one, so it
// passes those over, and leaves one that falls silent, unless all are.
func (c *Catalog) poll(ctx context.Context, sources []rpc.NodeID, turn int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	source := sources[turn%len(sources)]
	isSilent := func(id rpc.NodeID) bool { return !c.cfg.Network.Reachable(id) }
	if answering := slices.DeleteFunc(slices.Clone(sources), isSilent); len(answering) > 0 {
		source = answering[turn%len(answering)]
		go func() {
			defer cancel()
			for clock.Poll(ctx, time.Second) && !isSilent(source) {
			}
		}()
	}
	_, err := c.exchange(ctx, source, request{}, longPoll(len(c.Members()))+time.Second)
	return err
}

func longPoll(members int) time.Duration {
	return max(minLongPoll, time.Duration(members)*pollPerMember)
}

func (c *Catalog) sources() []rpc.NodeID { return c.Holders(Group) }

// Apply makes a change, and returns once this copy has it. The error is an *Invalid, ErrUnavailable, ErrConflict, ErrBeingDeleted or ErrRevisionsKept.
// If ctx has a tenant.Caller, it may also be tenant.ErrRevoked, tenant.ErrSuspended or tenant.ErrDeleted.
func (c *Catalog) Apply(ctx context.Context, change Change) error {
	return c.apply(ctx, change, change.Configure != nil && change.Configure.ByTenant)
}

// apply takes byClient for a Configure that must not make more tenants than there is memory for.
func (c *Catalog) apply(ctx context.Context, change Change, byClient bool) error {
	if byClient {
		if err := c.checkNewTenant(change.Configure); err != nil {
			return err
		}
	}
	if change.Configure != nil {
		if err := change.Configure.Overrides.CheckPatterns(); err != nil {
			return invalid("%v", err)
		}
		if err := read(c, func(s *state) error {
			return cmp.Or(s.checkReplicaLabel(change.Configure), s.checkTagKeys(change.Configure))
		}); err != nil {
			return err
		}
	}
	by := tenant.CallerOf(ctx)
	if by != nil && c.Versions().Current.WritesV11() {
		by = &tenant.Caller{Tenant: by.Tenant, Generation: by.Generation, Token: by.Token}
	}
	unanswered := false
	err := c.askLeader(ctx, func(ctx context.Context, leader rpc.NodeID) (reply, error) {
		a := read(c, func(s *state) attempt {
			keep := change.PutGroup != nil || change.DeleteGroups != nil
			return attempt{
				Change: change, After: s.Version, Fence: s.Fence < c.neededFence, Room: s.room(), By: by, Keep: keep,
				KeepAll: true, NoteRaises: change.Configure != nil,
			}
		})
		if !c.Versions().Current.WritesV11() {
			a.At = c.cfg.Clock.Now().UnixMilli()
			if byClient {
				a.MostTenants = read(c, (*state).mostTenants)
			}
		}
		entry, err := json.Marshal(a)
		if err != nil {
			return reply{Invalid: err.Error()}, nil
		}
		rep, err := c.sendChange(ctx, leader, entry)
		if err != nil {
			c.mu.Lock()
			c.neededFence = max(c.neededFence, a.After+1)
			c.mu.Unlock()
			unanswered = true
		}
		return rep, err
	})
	if unanswered && errors.Is(err, ErrConflict) {
		return errPerhapsMade
	}
	return err
}

// sendChange proposes a change, and brings this copy up to it. Only one call at a time has the changes that the copy
// lacks in its reply, and the others share a Sync. If each had them, a copy that fell behind would be sent them
// hundreds of times over, and fall further behind.
func (c *Catalog) sendChange(ctx context.Context, leader rpc.NodeID, entry []byte) (reply, error) {
	if c.changing.TryLock() {
		defer c.changing.Unlock()
		return c.exchange(ctx, leader, request{Change: entry}, attemptTimeout)
	}
	rep, err := c.call(ctx, leader, request{After: math.MaxUint64, Change: entry}, attemptTimeout)
	if err == nil && rep.Version > c.Version() {
		err = c.Sync(ctx)
	}
	return rep, err
}

// Sync returns once this copy has every change that was complete when it was called.
func (c *Catalog) Sync(ctx context.Context) error {
	_, err := c.syncs.join(ctx, func() ([]byte, error) {
		err := c.askLeader(context.WithoutCancel(ctx), func(ctx context.Context, leader rpc.NodeID) (reply, error) {
			began := c.cfg.Clock.Mono()
			rep, err := c.exchange(ctx, leader, request{Sync: true}, attemptTimeout)
			if err == nil && !rep.Redirected {
				c.leaseUntil.Store(int64(began + lease))
				c.extendTokenLease(began)
				c.syncTook.Store(int64(min(c.cfg.Clock.Mono()-began, attemptTimeout)))
			}
			return rep, err
		})
		c.inOutage.Store(err != nil)
		if err == nil {
			c.unconfirmedUntil.Store(0)
		}
		return nil, err
	})
	return err
}

// Confirm is Sync for a caller that has a safe course without the catalog, and must not wait long for it. It reports
// whether this copy has every change that was complete when it was called. Just after a failure it does not try, so
// that an outage of the catalog does not delay each caller in turn.
func (c *Catalog) Confirm(ctx context.Context) bool {
	if int64(c.cfg.Clock.Mono()) < c.unconfirmedUntil.Load() {
		return false
	}
	synced := c.syncBriefly(ctx)
	if !synced && ctx.Err() == nil {
		c.unconfirmedUntil.Store(int64(c.cfg.Clock.Mono() + confirmPause))
	}
	return synced
}

func (c *Catalog) syncBriefly(ctx context.Context) bool {
	// A Sync may have to wait for the one before it.
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout+2*time.Duration(c.syncTook.Load()))
	defer cancel()
	return c.Sync(ctx) == nil
}

// ConfirmPatiently is Confirm for a caller whose other course is to refuse or to mark its answer. It waits out an
// election, and is as brief as Confirm only once a Sync has failed altogether.
func (c *Catalog) ConfirmPatiently(ctx context.Context) bool {
	if c.inOutage.Load() {
		return c.Confirm(ctx)
	}
	return c.Sync(ctx) == nil
}

// ConfirmForAnswer is Confirm for a read that is marked incomplete otherwise. It waits out an election or a stall,
// but takes no longer than a query does to find that a majority is missing.
func (c *Catalog) ConfirmForAnswer(ctx context.Context) bool {
	wait := electionWait
	if c.inOutage.Load() {
		wait = outageWait
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	go func() {
		defer cancel()
		// A silence is counted from up to a second and a half after it began, so a shorter one is enough after the first pause.
		pause := max(outageWait, stallWait-c.silenceOfMajority())
		for clock.Sleep(ctx, pause) && c.silenceOfMajority() < stallWait/2 {
			pause = retryAfter
		}
	}()
	return c.Sync(ctx) == nil
}

// silenceOfMajority returns for how long too few of the catalog's replicas have answered to make a majority of its voters.
func (c *Catalog) silenceOfMajority() time.Duration {
	p := read(c, func(s *state) Placement { return s.Placements[Group] })
	var silences []time.Duration
	for _, id := range p.Holders() {
		silences = append(silences, c.cfg.Network.SilentFor(id))
	}
	if len(silences) <= len(p.Voters)/2 {
		return stallWait
	}
	slices.Sort(silences)
	return silences[len(p.Voters)/2]
}

// JSON returns that of a Snapshot which is no older than the call. Concurrent callers share one, so they must not change it.
func (c *Catalog) JSON(ctx context.Context) ([]byte, error) {
	return c.encodings.join(ctx, func() ([]byte, error) { return c.Snapshot().encode() })
}

// PutRuleGroup creates or replaces a group, given its Tenant, Namespace, Name, YAML, Rules, Bytes, Flow, Exempt and UpdatedAt.
func (c *Catalog) PutRuleGroup(ctx context.Context, g RuleGroup, ifMatch *string) error {
	if _, err := c.EnsureTenant(ctx, g.Tenant); err != nil {
		return err
	}
	g.Resumes, g.YAML = g.Exempt, g.YAML.packed()
	return c.Apply(ctx, Change{PutGroup: &g, IfMatch: ifMatch})
}

// DeleteRuleGroups deletes a tenant's groups as of a time. An empty namespace or name matches all.
func (c *Catalog) DeleteRuleGroups(ctx context.Context, tenant, namespace, name string, at int64, ifMatch *string) error {
	return c.Apply(ctx, Change{DeleteGroups: &DeleteGroups{Tenant: tenant, Namespace: namespace, Name: name, At: at}, IfMatch: ifMatch})
}

func (c *Catalog) askLeader(ctx context.Context, ask func(context.Context, rpc.NodeID) (reply, error)) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	for tries := 0; ctx.Err() == nil; tries++ {
		sources := c.sources()
		asked := rpc.NodeID(c.leader.Load())
		if asked == 0 {
			asked = sources[0]
		}
		rep, err := ask(ctx, asked)
		switch {
		case err == nil && rep.Invalid != "":
			return refusal(rep.Invalid)
		case err == nil && rep.Void:
		case err == nil && !rep.Redirected:
			return nil
		case ctx.Err() == nil:
			c.leader.Store(uint64(nextGuess(sources, asked, rep.Leader)))
		}
		if tries > 0 {
			clock.Sleep(ctx, retryAfter)
		}
	}
	return ErrUnavailable
}

// refusal returns the error for the reason that a replica has given. Some say nothing against the change itself.
func refusal(reason string) error {
	for _, err := range []error{ErrConflict, ErrBeingDeleted, ErrRevisionsKept, tenant.ErrDeleted, tenant.ErrRevoked, tenant.ErrSuspended, ErrOtherRun, ErrTooManyTenants, tenant.ErrLearnedFull, tenant.ErrTooManyTagKeys} {
		if reason == err.Error() {
			return err
		}
	}
	return &Invalid{reason}
}

func (c *Catalog) call(ctx context.Context, to rpc.NodeID, req request, timeout time.Duration) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if c.isCut() {
		return reply{}, rpc.ErrUnreachable
	}
	rep, err := rpc.CallJSON[reply](ctx, c.cfg.Network, to, rpc.Control, methodExchange, req)
	if c.isCut() {
		return reply{}, rpc.ErrUnreachable
	}
	return rep, err
}

func (c *Catalog) isCut() bool {
	return c.cfg.Cut != nil && c.cfg.Cut()
}

func (c *Catalog) exchange(ctx context.Context, with rpc.NodeID, req request, timeout time.Duration) (reply, error) {
	req.After = c.Version()
	rep, err := c.call(ctx, with, req, timeout)
	if err != nil {
		return reply{}, err
	}
	if len(rep.Changes) == 0 && rep.Version > c.Version() {
		return rep, c.fetchSnapshot(ctx, with, methodSnapshot, rep.Version)
	}
	return rep, c.applyChanges(rep)
}

// Adopt replaces this copy by a snapshot of the same cluster's catalog, if that is newer.
func (c *Catalog) Adopt(from Snapshot) error {
	s, err := newState(from)
	if err == nil {
		c.replace(s)
	}
	return err
}

func (c *Catalog) replace(s *state) {
	c.following.Lock()
	defer c.following.Unlock()
	if s.Version > c.state.Version {
		c.update(func() { c.state = s })
	}
}

func (c *Catalog) applyChanges(rep reply) error {
	if rep.Version <= c.Version() {
		return nil
	}
	c.following.Lock()
	defer c.following.Unlock()
	missed := max(rep.Version, c.state.Version) - c.state.Version
	if missed > uint64(len(rep.Changes)) {
		return fmt.Errorf("%d changes of the catalog were missed, but only %d came", missed, len(rep.Changes))
	}
	for _, entry := range rep.Changes[uint64(len(rep.Changes))-missed:] {
		if err := c.applyEntry(entry); err != nil {
			c.cfg.Logger.Error("this node cannot apply a change of the catalog; check that its release is no older than the cluster's", "error", err)
			return err
		}
	}
	return nil
}

// applyEntry makes a change of the template beside the state and then swaps that in, since it touches every tenant
// and every write reads the state.
func (c *Catalog) applyEntry(entry []byte) error {
	a, err := decodeEntry(entry)
	if err != nil {
		return err
	}
	if !a.configuresTemplate() {
		c.update(func() { err = c.state.applyAttempt(a) })
		return err
	}
	next := c.state.forkTenants()
	if err = next.applyAttempt(a); err == nil {
		c.update(func() { c.state = next })
	}
	return err
}

func (c *Catalog) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	c.notifyChanged()
}

func (c *Catalog) notifyChanged() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// A coalescer lets concurrent callers share one call of a function. They share only a call that has not begun,
// since one that began earlier could miss changes that a caller must see.
type coalescer struct {
	mu   sync.Mutex
	next *sharedCall
	// last is closed when the latest call has ended. Keeping the call itself would keep its data.
	last <-chan struct{}
}

type sharedCall struct {
	done chan struct{}
	data []byte
	err  error
}

func (r *coalescer) join(ctx context.Context, run func() ([]byte, error)) ([]byte, error) {
	r.mu.Lock()
	joined := r.next
	if joined == nil {
		joined = &sharedCall{done: make(chan struct{})}
		r.next = joined
		go r.start(joined, r.last, run)
		r.last = joined.done
	}
	r.mu.Unlock()
	select {
	case <-joined.done:
		return joined.data, joined.err
	case <-ctx.Done():
		return nil, ErrUnavailable
	}
}

func (r *coalescer) start(this *sharedCall, previous <-chan struct{}, run func() ([]byte, error)) {
	if previous != nil {
		<-previous
	}
	r.mu.Lock()
	r.next = nil
	r.mu.Unlock()
	this.data, this.err = run()
	close(this.done)
}
