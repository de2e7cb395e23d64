package regions

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/backup"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// This file has what a node reads from its own replicas for a standby.

const (
	// copyTimeout is how long one page of stored points may take. Those may have to come from the bucket.
	copyTimeout = time.Minute
	// mostReadings bounds those under way on a node, each of which has up to two pages in memory.
	mostReadings = 16
	// pointsAtOnce cuts up a long series.
	pointsAtOnce = 16 << 10
)

func (s *Source) serveTaps(ctx context.Context, r tapRequest) ([]byte, error) {
	partitions := slices.Sorted(maps.Keys(r.Cursors))
	answer := tapAnswer{Tapped: make([]tapped, len(partitions))}
	replicas, taps := make([]*partition.Replica, len(partitions)), make([]*tap, len(partitions))
	var waits sync.WaitGroup
	for i, p := range partitions {
		a, ok := &answer.Tapped[i], false
		a.Partition, a.Cursor = p, r.Cursors[p]
		if replicas[i], ok = s.cfg.Replicas.Get(p); !ok {
			a.Error = multiraft.ErrNoReplica.Error()
			continue
		}
		taps[i] = s.tapOf(replicas[i])
		// A replica that is behind would show once more points that the standby has deleted since.
		if a.Opened = a.Cursor.Tap != taps[i].id; a.Opened || r.Fresh {
			waits.Go(func() {
				if err := s.catchUp(ctx, replicas[i]); err != nil {
					a.Error = err.Error()
				}
			})
		}
	}
	waits.Wait()
	users := map[model.Partition][]*tenant.Tenant{}
	for _, t := range s.cfg.Catalog.TenantsWhere(func(t *tenant.Tenant) bool { return r.has(t.ID) }) {
		for _, p := range t.Layout.Partitions() {
			users[p] = append(users[p], t)
		}
	}
	points := s.pages.Get().(*page)
	defer s.pages.Put(points)
	// A full page must not always leave out the same partitions.
	for _, i := range rand.Perm(len(partitions)) {
		if a := &answer.Tapped[i]; a.Error == "" {
			describe(a, replicas[i], users[a.Partition], &r)
			s.readTap(a, replicas[i], taps[i], &r.scope, points)
		}
	}
	return pack(answer, points.take())
}

func (s *Source) catchUp(ctx context.Context, r *partition.Replica) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	err := s.cfg.CatchUp(ctx, r.ID())
	if open, _ := s.cfg.Replicas.Get(r.ID()); err == nil && open != r {
		return errors.New("its replica has just been replaced")
	}
	return err
}

func (s *Source) tapOf(r *partition.Replica) *tap {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.taps[r] == nil {
		s.taps[r] = newTap(s.cfg.Clock, &s.room)
		r.SetTap(s.taps[r])
	}
	return s.taps[r]
}

func (s *Source) readTap(a *tapped, r *partition.Replica, t *tap, of *scope, points *page) {
	from := a.Cursor.Next
	if a.Opened {
		from = math.MaxUint64
	}
	next, end, ok := t.read(from, r.ID(), r.Shard(), of, points)
	if !ok {
		a.Opened, next = true, end
	}
	a.Cursor, a.More = cursor{Node: s.cfg.Network.Self(), Tap: t.id, Next: next, Turn: a.Cursor.Turn}, next != end
}

// describe must precede the reading of the tap, which then has all the points that the description rests on.
func describe(a *tapped, r *partition.Replica, users []*tenant.Tenant, request *tapRequest) {
	a.Clock, a.RecoveredAt = r.Watermark().Heard(), r.RecoveredAt()
	a.Marks, a.Homes = make(map[string]int64, len(users)), map[string]home{}
	for _, t := range users {
		a.Marks[t.ID] = r.Mark(t)
		if request.States && t.Layout.First() == r.ID() {
			dashboards := r.Dashboards().All(t.ID)
			h := home{Pager: r.Pagers().Export(t.ID), DashboardSum: sumOfDashboards(dashboards)}
			if slices.Contains(request.Dashboards, t.ID) {
				h.Dashboards = dashboards
			}
			a.Homes[t.ID] = h
		}
	}
	if request.States && len(users) > 0 {
		a.Rules = r.Rules().Export(request.has)
	}
}

func sumOfDashboards(all []*dashboard.Dashboard) (sum uint64) {
	for _, d := range all {
		sum += xxh3.HashString(d.Id + "/" + d.Etag)
	}
	return sum
}

// A reading sends the stored points that one copyRequest wants, a page at a time.
type reading struct {
	pages  chan readPage
	cancel context.CancelFunc
	// The Source's lock guards these.
	next    uint64
	askedAt time.Duration
}

type readPage struct {
	points []byte
	done   int
	isLast bool
	err    error
}

func (s *Source) serveCopy(ctx context.Context, r copyRequest) ([]byte, error) {
	from, err := s.readingFor(&r)
	if err != nil {
		return nil, err
	}
	p := readPage{isLast: true}
	select {
	case p = <-from.pages:
	case <-ctx.Done():
		p.err = ctx.Err()
	}
	if p.isLast {
		s.mu.Lock()
		delete(s.readings, r.Cursor.Tap)
		s.mu.Unlock()
		from.cancel()
	}
	if p.err != nil {
		return nil, fmt.Errorf("partition %d: %w", r.Partition, p.err)
	}
	return pack(copyAnswer{Cursor: cursor{Node: s.cfg.Network.Self(), Tap: r.Cursor.Tap, Next: r.Cursor.Next + 1}, Done: p.done}, p.points)
}

// readingFor finds or begins one, and sets the request's cursor to it. No page is given out twice, so a request that a proxy repeats fails.
func (s *Source) readingFor(r *copyRequest) (*reading, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(r.Wanted) > 0 {
		if len(s.readings) >= mostReadings {
			return nil, errors.New("the node is busy with other copies")
		}
		ctx, cancel := context.WithCancel(context.Background())
		begun := &reading{pages: make(chan readPage), cancel: cancel}
		r.Cursor = cursor{Tap: rand.Uint64()}
		s.readings[r.Cursor.Tap] = begun
		go s.read(ctx, r.Partition, r.Wanted, begun.pages)
	}
	found := s.readings[r.Cursor.Tap]
	if found == nil || found.next != r.Cursor.Next {
		return nil, errors.New("the copy was interrupted")
	}
	found.next, found.askedAt = found.next+1, s.cfg.Clock.Mono()
	return found, nil
}

func (s *Source) read(ctx context.Context, p model.Partition, all []wanted, pages chan<- readPage) {
	var points page
	done := 0
	send := func(isLast bool, err error) {
		select {
		case pages <- readPage{points.take(), done, isLast, err}:
		case <-ctx.Done():
		}
	}
	send(true, crashguard.Catch(func() error {
		r, ok := s.cfg.Replicas.Get(p)
		if !ok {
			return multiraft.ErrNoReplica
		} else if err := errors.Join(s.catchUp(ctx, r), s.cfg.Catalog.Sync(ctx)); err != nil {
			return err
		}
		for _, w := range all {
			err := s.readTenant(ctx, r, w, func(ls model.Labels, encoded []byte) {
				if points.add(w.Tenant, ls, encoded); len(points.bytes) > pageBytes/4 {
					send(false, nil)
				}
			})
			if err != nil {
				return err
			}
			done++
		}
		return nil
	}))
}

func (s *Source) readTenant(ctx context.Context, r *partition.Replica, w wanted, add func(model.Labels, []byte)) error {
	t, ok := s.cfg.Catalog.Tenant(w.Tenant)
	if !ok || t.Generation != w.Generation {
		return fmt.Errorf("tenant %s has been deleted", w.Tenant)
	}
	sel := shard.Selection{
		Tenant: t.ID, Partitions: []model.Partition{r.ID()}, MinT: math.MinInt64, MaxT: math.MaxInt64,
		KeepTallies: true, ReplicaLabel: t.Settings.HAReplicaLabel,
	}
	selectors := [][]*labels.Matcher{nil}
	if w.Deletion != nil {
		d, err := shard.DecodeDeletion(w.Deletion)
		if err != nil {
			return err
		}
		selectors, sel.MinT, sel.MaxT = d.Selectors, d.MinT, d.MaxT
	} else if 0 < w.Since && w.Since <= r.Watermark().Heard() { // Otherwise the date has been set back.
		sel.MinT = r.Shard().OldestWrittenSince(t.ID, w.Since)
	}
	for _, sel.Matchers = range selectors {
		if err := s.readSelection(ctx, sel, add); err != nil {
			return err
		}
	}
	return nil
}

func (s *Source) readSelection(ctx context.Context, sel shard.Selection, add func(model.Labels, []byte)) error {
	set, err := s.cfg.Store.Select(ctx, sel)
	if err != nil {
		return err
	}
	defer set.Close()
	var (
		samples shard.Samples
		points  []model.Point
		ls      model.Labels
		encoded []byte
	)
	for from, i := range backup.StoredSeries(set) {
		if err := errors.Join(from.Read(ctx, i, &samples), ctx.Err()); err != nil {
			return err
		}
		ls, points = from.StoredLabels(i, ls), points[:0]
		for i, t := range samples.T {
			points = append(points, model.Point{T: t, V: samples.V[i]})
		}
		for some := range slices.Chunk(points, pointsAtOnce) {
			encoded = appendPoints(encoded[:0], some, nil)
			add(ls, encoded)
		}
		for some := range slices.Chunk(samples.Histograms, pointsAtOnce/64) {
			encoded = appendPoints(encoded[:0], nil, some)
			add(ls, encoded)
		}
	}
	return nil
}
