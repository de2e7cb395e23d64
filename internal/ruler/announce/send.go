package announce

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/notify"
)

const (
	// maxPosts are under way at once to one Alertmanager, or to all pagers, each with maxAlerts at most.
	maxPosts, maxAlerts = 64, 128
	// patience is for how long a round goes on posting to an Alertmanager that fails. The rest of its alerts come first in the next.
	patience = 2 * Every
)

// A delivery is what one destination has heard of a spell.
type delivery struct {
	// dueAt is when the alert is next to be sent as firing, and triedAt when it was last posted.
	dueAt, triedAt time.Duration
	resolved       bool
}

// A post is some of a tenant's alerts, for one destination.
type post struct {
	destination string
	spells      []*spell
}

func (p post) triedAt() time.Duration { return p.spells[0].deliveries[p.destination].triedAt }

// send posts those of each tenant's spells that are due at each of its destinations. The round began at the given times.
func (a *Announcer) send(ctx context.Context, now int64, mono time.Duration, byTenant map[string][]*spell) {
	queues := map[string][]post{}
	for _, tenant := range slices.Sorted(maps.Keys(byTenant)) { // In a map's order, a simulation would not replay.
		spells := byTenant[tenant]
		slices.SortFunc(spells, func(a, b *spell) int { return bytes.Compare(a.Alert.Labels, b.Alert.Labels) })
		var destinations []string
		for _, s := range spells {
			destinations = append(destinations, s.destinations...)
		}
		for _, destination := range slices.Compact(slices.Sorted(slices.Values(destinations))) {
			queue := destination
			if notify.IsPager(destination) {
				queue = ""
			}
			due := slices.DeleteFunc(slices.Clone(spells), func(s *spell) bool { return !s.isDue(destination, mono) })
			for some := range slices.Chunk(due, maxAlerts) {
				queues[queue] = append(queues[queue], post{destination, some})
			}
		}
	}
	var all sync.WaitGroup
	for queue, posts := range queues {
		all.Go(func() { a.drain(ctx, now, mono, posts, queue == "") })
	}
	all.Wait()
	for _, spells := range byTenant {
		for _, s := range spells {
			s.resolved = s.endedAt != 0 && !slices.ContainsFunc(s.destinations, func(d string) bool { return !s.deliveries[d].resolved })
		}
	}
}

// isDue also gives the spell a delivery for the destination, so that posts need not change the map.
func (s *spell) isDue(destination string, mono time.Duration) bool {
	if !slices.Contains(s.destinations, destination) {
		return false
	}
	d := s.deliveries[destination]
	if d == nil {
		d = &delivery{}
		s.deliveries[destination] = d
	}
	return !d.resolved && (s.endedAt != 0 || mono >= d.dueAt)
}

// drain makes the posts of one queue. Pagers fail one by one, so a failure there says nothing of the posts that are left.
func (a *Announcer) drain(ctx context.Context, now int64, mono time.Duration, posts []post, toPagers bool) {
	slices.SortStableFunc(posts, func(a, b post) int { return cmp.Compare(a.triedAt(), b.triedAt()) })
	var failing atomic.Bool
	var underWay errgroup.Group
	underWay.SetLimit(maxPosts)
	for _, p := range posts {
		underWay.Go(func() error {
			if elapsed := a.clock.Mono() - mono; toPagers || elapsed < patience || !failing.Load() {
				failing.Store(!a.post(ctx, now+elapsed.Milliseconds(), mono+elapsed, p))
			}
			return nil
		})
	}
	_ = underWay.Wait() // None fails.
}

// post reports whether the destination took the alerts.
func (a *Announcer) post(ctx context.Context, now int64, mono time.Duration, p post) bool {
	alerts := make([]notify.Alert, len(p.spells))
	for i, s := range p.spells {
		alerts[i] = s.Alert
		alerts[i].EndsAt = now + s.lifetime().Milliseconds()
		if s.endedAt != 0 {
			alerts[i] = s.Alert.Resolved(s.endedAt, now)
		}
	}
	taken := a.notifier.Post(ctx, p.destination, p.spells[0].Tenant, alerts) == nil
	for _, s := range p.spells {
		d := s.deliveries[p.destination]
		d.triedAt = mono
		if taken {
			d.dueAt, d.resolved = mono+repeatEvery, s.endedAt != 0
		}
	}
	return taken
}
