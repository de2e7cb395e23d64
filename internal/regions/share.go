package regions

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/maintenance/losses"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	roundEvery  = time.Second
	statesEvery = 3 * time.Second
	// stuckAfter is how long a replica's clock may stand still before another replica is asked.
	stuckAfter = 3 * time.Second
	// A share's progress names the mostBehind slowest tenants, if they are further than apartFrom, in milliseconds, from the foremost.
	mostBehind, apartFrom = 256, 2000
	maxProblemBytes       = 500
)

// A share copies its tenants, one round after the other. Only the progress is kept in the catalog. All else is found again by
// whichever node comes to run it.
type share struct {
	*peer
	number  int
	cursors map[model.Partition]cursor
	clocks  map[model.Partition]partitionClock
	tenants map[string]*followed
	// template is the sum of this cluster's, by which the tenants' settings were made.
	template  uint64
	commonSum uint64
	// lastDeletion is the catalog's when Common was last taken, and revokedSum is as in a roundRequest.
	lastDeletion, revokedSum uint64
	jobs                     *jobs
	// losses has this cluster's latest losses.Status.
	losses atomic.Pointer[losses.Status]
	// statesAt is when those of rules and pagers are due.
	statesAt time.Duration
}

type partitionClock struct {
	time    int64
	movedAt time.Duration
}

// A round is one request, and what is done with its answer.
type round struct {
	request roundRequest
	answer  roundAnswer
	// tenants are the current copies, and due those that were so before the request. See followed.isDue.
	tenants map[string]*tenant.Tenant
	due     map[string]*followed
	// whole has the partitions whose taps have been read to the end. hasMore says that another's did not fit.
	whole   map[model.Partition]*tapped
	hasMore bool

	mu       sync.Mutex
	problems []string
}

func (r *round) note(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.problems = append(r.problems, err.Error())
	}
}

func (r *round) hasWhole(partitions []model.Partition) bool {
	return !slices.ContainsFunc(partitions, func(p model.Partition) bool { return r.whole[p] == nil })
}

func newShare(from *peer, number int) *share {
	return &share{
		peer: from, number: number, cursors: map[model.Partition]cursor{}, clocks: map[model.Partition]partitionClock{},
		tenants: map[string]*followed{}, jobs: newJobs(),
	}
}

func (s *share) copyRounds(ctx context.Context) {
	defer s.jobs.wait()
	for pause := time.Duration(0); clock.Sleep(ctx, pause); {
		began, r := s.cfg.Clock.Mono(), s.nextRound()
		if pause = roundEvery; !r.request.All && len(r.request.Tenants) == 0 {
			continue
		}
		r.note(crashguard.Catch(func() error { return s.play(ctx, r) }))
		if err := s.publish(ctx, r); err == nil && (r.hasMore || (len(r.problems) == 0 && s.isUrgent(r))) {
			pause = roundEvery / 10
		} else {
			pause = max(roundEvery/10, began+roundEvery-s.cfg.Clock.Mono())
		}
	}
}

// isUrgent reports whether the next round has work to do at once.
func (s *share) isUrgent(r *round) bool {
	for id, f := range s.tenants {
		if t, ok := s.cfg.Catalog.Tenant(id); ok && f.isDue(t, s.cfg.Clock.Mono()) && !s.jobs.has(id) {
			return true
		}
	}
	return r.answer.More
}

func (s *share) nextRound() *round {
	c := s.cfg.Catalog
	r := &round{due: map[string]*followed{}, whole: map[model.Partition]*tapped{}}
	r.request = roundRequest{Cluster: s.id, Known: map[string]known{}, Revoked: s.revokedSum}
	r.request.Share, r.request.Cursors, r.request.States = s.number, s.cursors, s.cfg.Clock.Mono() >= s.statesAt
	r.request.Standby, r.request.Bytes = uint64(c.Cluster().ID), s.cfg.roundBytes()
	if link := c.Link(); link != nil {
		r.request.All = link.All
		r.request.Tenants = slices.DeleteFunc(slices.Clone(link.Tenants), func(id string) bool { return catalog.ShareOf(id) != s.number })
	}
	if template := sumOf(c.Template()); template != s.template {
		s.template, s.commonSum, s.tenants = template, 0, map[string]*followed{}
	}
	// A copy that is deleted takes all tokens of its name along, also those of the next tenant, which are in Common.
	if last := c.LastDeletion(); last != s.lastDeletion {
		s.lastDeletion, s.commonSum = last, 0
	}
	r.tenants, r.request.Common = s.copies(&r.request.scope), s.commonSum
	s.forgetReplaced(r)
	for id, t := range r.tenants {
		r.request.Known[id] = known{Generation: t.Region.Generation, Born: t.Region.Born}
	}
	for id, f := range s.tenants {
		t := r.tenants[id]
		r.request.Known[id] = known{Sum: f.Sum, Generation: f.Record.Generation, Born: f.Born, Confirmed: f.confirmed(t, s.cfg.Clock.Mono())}
		if t != nil && f.isDue(t, s.cfg.Clock.Mono()) {
			r.due[id], r.request.Fresh, r.request.States = f, true, true
		}
		if f.lacksDashboards {
			r.request.Dashboards, r.request.States = append(r.request.Dashboards, id), true
		}
		if !f.backlog.isOnTaps {
			r.request.WithoutPoints = append(r.request.WithoutPoints, id)
		}
	}
	slices.Sort(r.request.WithoutPoints)
	return r
}

// forgetReplaced has the tenants asked for again that are no longer the ones whose documents are known.
func (s *share) forgetReplaced(r *round) {
	maps.DeleteFunc(s.tenants, func(id string, f *followed) bool { return !r.request.has(id) || !f.isOf(s.cfg.Catalog.Tenant(id)) })
}

// copies returns the tenants of a scope that are copies of the peer's.
func (s *share) copies(of *scope) map[string]*tenant.Tenant {
	all := map[string]*tenant.Tenant{}
	for _, t := range s.cfg.Catalog.TenantsWhere(func(t *tenant.Tenant) bool { return s.isCopy(t) && of.has(t.ID) }) {
		all[t.ID] = t
	}
	return all
}

func (p *peer) isCopy(t *tenant.Tenant) bool { return t.Region.Standby && t.Region.Peer == p.id }

func (s *share) play(ctx context.Context, r *round) error {
	messages, err := s.ask(ctx, RoundPath, answerPatience, &r.request, &r.answer)
	if client.StatusOf(err) == http.StatusUnauthorized {
		return errors.New("this cluster's token is refused: it has expired, or been revoked or lost, or another cluster answers at that address; " +
			"run `tidemark follow` again")
	} else if err != nil {
		return fmt.Errorf("the cluster that is followed does not answer: %s", explain(err))
	}
	// This waits for an answer, since a copy that is to be promoted instead must keep its times.
	r.note(s.mendLosses(ctx))
	s.forgetReplaced(r)
	// The cursors stay, so that no point is passed over for lack of its tenant's document.
	if s.mirror(ctx, r); r.answer.More {
		return nil
	}
	r.tenants = s.copies(&r.request.scope)
	answered, err := s.storePages(ctx, r, messages)
	if err != nil {
		return err
	}
	s.moveCursors(r, answered)
	s.noteBacklogs(r, answered)
	s.startJobs(ctx, r)
	if r.request.States {
		s.statesAt = s.cfg.Clock.Mono() + statesEvery - roundEvery/2
		r.note(s.copyStates(ctx, r))
	}
	return nil
}

// storePages returns what the replicas have answered. A tenant whose points cannot be stored leaves the taps, so that the others go on.
func (s *share) storePages(ctx context.Context, r *round, messages [][]byte) (answered []*tapped, _ error) {
	to := &target{peer: s.peer, tenants: map[string]*tenant.Tenant{}, isLive: true}
	for id, t := range r.tenants {
		if f := s.tenants[id]; f != nil && f.backlog.isOnTaps {
			to.tenants[id] = t
		}
	}
	answers := make([]tapAnswer, len(messages))
	var all errgroup.Group
	for i, message := range messages {
		all.Go(func() error {
			pages, err := unpack(message, &answers[i])
			if err != nil || len(pages) == 0 {
				return err
			}
			return to.store(ctx, pages[0])
		})
	}
	err := all.Wait()
	for id, failure := range to.failed {
		b := s.tenants[id].backlog
		b.isOnTaps = false
		b.taps.fail(failure, s.cfg.Clock.Mono())
	}
	for _, a := range answers {
		for i := range a.Tapped {
			answered = append(answered, &a.Tapped[i])
		}
	}
	return answered, err
}

func (s *share) moveCursors(r *round, answered []*tapped) {
	now := s.cfg.Clock.Mono()
	for _, a := range answered {
		p, other := a.Partition, cursor{Turn: s.cursors[a.Partition].Turn + 1}
		if a.Clock != s.clocks[p].time || a.Opened {
			s.clocks[p] = partitionClock{a.Clock, now}
		}
		switch {
		case a.Error != "":
			r.note(fmt.Errorf("partition %d of the cluster that is followed: %s", p, a.Error))
			s.cursors[p] = other
		case now-s.clocks[p].movedAt > stuckAfter:
			s.cursors[p] = other
		case a.More:
			s.cursors[p], r.hasMore = a.Cursor, true
		default:
			s.cursors[p], r.whole[p] = a.Cursor, a
		}
	}
}

// publish puts the round's progress into the catalog.
func (s *share) publish(ctx context.Context, r *round) error {
	c, all := s.cfg.Catalog, map[string]tenant.Copied{}
	advance := catalog.Advance{Share: s.number, LostAt: map[string]int64{}}
	s.collectJobs()
	for id, t := range s.copies(&r.request.scope) {
		if t.Region.Current {
			all[id] = c.Copied(id)
		}
		f := s.tenants[id]
		if f == nil {
			continue
		}
		r.note(cmp.Or(f.backlog.problem(), problemOfKept(t)))
		if !s.hasAll(r, t, f) {
			continue
		}
		copied, lostAt := r.reached(id, f.Partitions)
		if all[id] = copied; lostAt > max(t.Region.LostAt, f.Mended) {
			advance.LostAt[id] = lostAt
		}
		if !t.Region.Current {
			advance.Joined = append(advance.Joined, id)
		}
	}
	advance.Progress = progressOf(all)
	if len(r.problems) > 0 {
		advance.Problem = fmt.Sprintf("%.*s", maxProblemBytes, slices.Min(r.problems))
	}
	link := c.Link()
	if link == nil || ctx.Err() != nil || sumOf(advance.Progress) == sumOf(link.Shares[s.number]) && len(advance.Joined)+len(advance.LostAt) == 0 {
		return ctx.Err()
	}
	if advance.Problem != "" && link.Shares[s.number].Problem == "" {
		s.cfg.Logger.Warn("the standby cannot copy everything, and goes on trying", "share", s.number, "problem", advance.Problem)
	}
	return s.change(ctx, catalog.RegionChange{Advance: &advance})
}

// hasAll reports whether a tenant has all the points and deletions that a round's answer describes.
func (s *share) hasAll(r *round, t *tenant.Tenant, f *followed) bool {
	hasPoints := f.backlog.isOnTaps && len(f.backlog.owed) == 0 && !s.jobs.has(t.ID) && r.hasWhole(f.Partitions)
	return hasPoints && t.Region.Repeated == f.Deleted.End && !f.awaitsDeletion(s.cfg.Clock.Mono())
}

func problemOfKept(t *tenant.Tenant) error {
	if items := t.Region.Kept.Items; len(items) > 0 {
		return fmt.Errorf("the other cluster has been recovered, and tenant %s lacks there what this one still has, such as %s; "+
			"put that back or promote the tenant before you accept the loss and confirm the retentions there", t.ID, items[0])
	}
	return nil
}

// reached returns how far some whole partitions had come with a tenant, and their latest recovery.
func (r *round) reached(id string, partitions []model.Partition) (copied tenant.Copied, lostAt int64) {
	copied.AsOf, copied.Through = math.MaxInt64, math.MaxInt64
	for _, p := range partitions {
		a := r.whole[p]
		copied.AsOf, lostAt = min(copied.AsOf, a.Clock), max(lostAt, a.RecoveredAt)
		if mark, isUsed := a.Marks[id]; isUsed {
			copied.Through = min(copied.Through, mark)
		}
	}
	if copied.Through == math.MaxInt64 {
		copied.Through = 0
	}
	return copied, lostAt
}

// progressOf sums up the tenants, and has none for further than it is.
func progressOf(all map[string]tenant.Copied) (p catalog.Progress) {
	ids := slices.SortedFunc(maps.Keys(all), func(a, b string) int { return cmp.Or(cmp.Compare(all[a].Through, all[b].Through), cmp.Compare(a, b)) })
	if len(ids) == 0 {
		return p
	}
	foremost := all[ids[len(ids)-1]]
	p.Copied, p.Behind = foremost, map[string]tenant.Copied{}
	for _, id := range ids {
		if own := all[id]; len(p.Behind) < mostBehind && max(foremost.Through-own.Through, foremost.AsOf-own.AsOf) > apartFrom {
			p.Behind[id] = own
		} else {
			p.AsOf, p.Through = min(p.AsOf, own.AsOf), min(p.Through, own.Through)
		}
	}
	return p
}

var errGone = errors.New("the tenant is no longer being copied")
