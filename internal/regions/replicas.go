package regions

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// This file has what a node reads from its own replicas for a round. readings.go has what it reads for a copy.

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
	points.room = min(max(cmp.Or(r.Bytes, pageBytes), leastPageBytes), pageBytes, s.cfg.roundBytes())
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
