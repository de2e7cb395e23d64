package regions

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A round only stores what the taps have, and so takes about as long for any tenant. All that may take longer is a tenant's backlog:
// its history, what a tap has lost, what could not be stored, and deletions. Jobs work that off beside the rounds.
//
// A job copies what was acknowledged before it began, and the taps have the rest. So a tenant has all once it is on the taps and
// is owed nothing. A job that deletes has its tenant to itself, or a copy could bring the points back.

const (
	// A share runs so many jobs at once for tenants that catch up, for those that may take long, and for deletions.
	quickCopies, slowCopies, deletionsAtOnce = 4, 2, 4
	// tenantsPerJob is how many share one reading. Those that may take long share it with fewer.
	tenantsPerQuickJob, tenantsPerSlowJob = 256, 16
	longestBackoff                        = 30 * time.Second
	// aloneAfter is the backoff from which a tenant is copied by itself. A cut fails all of them once or twice.
	aloneAfter = 2 * roundEvery
)

// A backlog is what one tenant lacks. Only the share's rounds use it.
type backlog struct {
	// isOnTaps says that the taps' points are being stored. That was so, or is owed, up to the time tappedTo of the other cluster.
	isOnTaps bool
	tappedTo int64
	// owed has, for some partitions, since when their points are to be copied, or 0 for all of them.
	owed map[model.Partition]int64
	// isDeleting says that a job is. hasDeleted says that the last was, so that copies get the next turn.
	isDeleting, hasDeleted bool

	taps, copies, deletions backoff
}

func (b *backlog) owe(p model.Partition, since int64) {
	if earlier, isOwed := b.owed[p]; !isOwed || since < earlier {
		b.owed[p] = since
	}
}

func (b *backlog) problem() error { return cmp.Or(b.deletions.err, b.copies.err, b.taps.err) }

// A backoff spaces out the tries of something that fails. It is zero after a success.
type backoff struct {
	err      error
	wait, at time.Duration
}

func (b *backoff) isDue(now time.Duration) bool { return now >= b.at }

func (b *backoff) fail(err error, now time.Duration) {
	if b.err = err; b.isDue(now) {
		b.wait = min(max(2*b.wait, roundEvery/2), longestBackoff)
		b.at = now + b.wait
	}
}

// noteBacklogs owes each tenant what the taps have not given it in a round.
func (s *share) noteBacklogs(r *round, answered []*tapped) {
	opened := map[model.Partition]bool{}
	for _, a := range answered {
		opened[a.Partition] = a.Opened && a.Error == ""
	}
	for id := range r.tenants {
		f := s.tenants[id]
		if f == nil {
			continue
		}
		b, isWhole := f.backlog, r.hasWhole(f.Partitions)
		// Before such a round, the taps may have points of a deletion that the copy has no need to repeat.
		joins := !b.isOnTaps && isWhole && r.due[id] != nil && b.taps.isDue(s.cfg.Clock.Mono())
		for _, p := range f.Partitions {
			if joins || (b.isOnTaps && opened[p]) {
				b.owe(p, b.tappedTo)
			}
		}
		if b.isOnTaps = b.isOnTaps || joins; b.isOnTaps && isWhole {
			reached, _ := r.reached(id, f.Partitions)
			if b.tappedTo = reached.AsOf; len(b.owed) == 0 && !s.jobs.has(id) {
				b.taps, b.copies = backoff{}, backoff{}
			}
		}
	}
}

// jobs are those that a share has started, and whose ends it has yet to collect.
type jobs struct {
	running sync.WaitGroup
	// ofTenant counts them, and so does ofLane.
	ofTenant map[string]int
	ofLane   [3]int

	mu sync.Mutex
	// queued has the work that waits for a place in each lane, and ended what the share has to do about the jobs that have ended.
	queued [3][]func()
	ended  []func()
}

const (
	quickLane = iota
	slowLane
	deletionLane
)

func newJobs() *jobs { return &jobs{ofTenant: map[string]int{}} }

func (j *jobs) has(id string) bool { return j.ofTenant[id] > 0 }

func (j *jobs) wait() { j.running.Wait() }

// start runs work once its lane has a place. The next collectJobs after that calls end with its error.
func (j *jobs) start(lane int, ids []string, work func() error, end func(error)) {
	for _, id := range ids {
		j.ofTenant[id]++
	}
	job := func() {
		err := crashguard.Catch(work)
		j.mu.Lock()
		defer j.mu.Unlock()
		j.ended = append(j.ended, func() {
			for _, id := range ids {
				if j.ofTenant[id]--; j.ofTenant[id] == 0 {
					delete(j.ofTenant, id)
				}
			}
			end(err)
		})
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.queued[lane] = append(j.queued[lane], job); j.ofLane[lane] < [...]int{quickCopies, slowCopies, deletionsAtOnce}[lane] {
		j.ofLane[lane]++
		j.running.Go(func() {
			for job := j.next(lane); job != nil; job = j.next(lane) {
				job()
			}
		})
	}
}

// next gives up the caller's place in a lane if that has no more work.
func (j *jobs) next(lane int) (job func()) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(j.queued[lane]) == 0 {
		j.ofLane[lane]--
		return nil
	}
	job, j.queued[lane] = j.queued[lane][0], j.queued[lane][1:]
	return job
}

func (s *share) collectJobs() {
	s.jobs.mu.Lock()
	ended := s.jobs.ended
	s.jobs.ended = nil
	s.jobs.mu.Unlock()
	for _, end := range ended {
		end()
	}
}

// A batch names the copies that may share a reading.
type batch struct {
	from model.Partition
	lane int
	// alone is a tenant that has failed before, and must hold up no other.
	alone string
}

// startJobs gives each tenant that has no job its next.
func (s *share) startJobs(ctx context.Context, r *round) {
	s.collectJobs()
	now, batches := s.cfg.Clock.Mono(), map[batch][]wanted{}
	for _, id := range slices.Sorted(maps.Keys(r.tenants)) {
		t, exists := s.cfg.Catalog.Tenant(id)
		f := s.tenants[id]
		if f == nil || !f.isOf(t, exists) || s.jobs.has(id) {
			continue
		}
		b, due := f.backlog, r.due[id]
		mayCopy := b.isOnTaps && len(b.owed) > 0 && b.copies.isDue(now) && !needsFreshStart(t, f.Deleted)
		// Only the deletions that had ended before the round's request are repeated. No tap then has a point left that they have deleted.
		mayDelete := due != nil && t.Region.Repeated != due.Deleted.End && b.deletions.isDue(now) && r.hasWhole(f.Partitions)
		if t.Region.Repeated == f.Deleted.End {
			b.deletions = backoff{}
		} else if mayDelete && !(mayCopy && b.hasDeleted) {
			s.startDeletions(ctx, t, due.Deleted, f)
			continue
		}
		if !mayCopy {
			continue
		}
		for p, since := range b.owed {
			in := batch{from: p, lane: quickLane}
			if max(b.copies.wait, b.taps.wait) >= aloneAfter {
				in.lane, in.alone = slowLane, id
			} else if since == 0 {
				in.lane = slowLane
			}
			batches[in] = append(batches[in], wanted{Tenant: id, Generation: t.Region.Generation, Since: since})
		}
		b.owed, b.hasDeleted = map[model.Partition]int64{}, false
	}
	for in, all := range batches {
		for some := range slices.Chunk(all, [...]int{tenantsPerQuickJob, tenantsPerSlowJob}[in.lane]) {
			s.startCopy(ctx, r, in, some)
		}
	}
}

func (s *share) startCopy(ctx context.Context, r *round, in batch, all []wanted) {
	to, backlogs := &target{peer: s.peer, tenants: map[string]*tenant.Tenant{}}, map[string]*backlog{}
	for _, w := range all {
		to.tenants[w.Tenant], backlogs[w.Tenant] = r.tenants[w.Tenant], s.tenants[w.Tenant].backlog
	}
	s.jobs.start(in.lane, slices.Collect(maps.Keys(backlogs)), func() error {
		to.copy(ctx, in.from, slices.Clone(all))
		return nil
	}, func(crash error) {
		for _, w := range all {
			if err := cmp.Or(crash, to.failed[w.Tenant]); err != nil {
				backlogs[w.Tenant].owe(in.from, w.Since)
				backlogs[w.Tenant].copies.fail(err, s.cfg.Clock.Mono())
			}
		}
	})
}

func (s *share) startDeletions(ctx context.Context, t *tenant.Tenant, log tenant.DeletionLog, f *followed) {
	b, partitions := f.backlog, f.Partitions
	b.isDeleting, b.hasDeleted = true, true
	s.jobs.start(deletionLane, []string{t.ID}, func() error { return s.repeatDeletions(ctx, t, log, partitions) }, func(err error) {
		now, exists := s.cfg.Catalog.Tenant(t.ID)
		if b.isDeleting = false; exists && now.Region.Repeated != t.Region.Repeated {
			b.deletions = backoff{}
		}
		if err != nil {
			b.deletions.fail(fmt.Errorf("a deletion of tenant %s: %w", t.ID, err), s.cfg.Clock.Mono())
		}
		if needsFreshStart(t, log) {
			b.isOnTaps, b.tappedTo = false, 0
		}
	})
}
