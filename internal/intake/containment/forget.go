package containment

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A dropped series that is forgotten counts as new if its rule is lifted, and may then be refused. So only as many are
// forgotten as others need room. That takes two censuses: one asks the leaders how many dropped series they have, and
// the next tells each how many to spare. Both can be repeated without harm.

// forgetWait is how long a leader waits for its log. A slow disk must not cost a tenant that rejects what is over its limit
// the series for which it has just made room.
const forgetWait = censusTimeout / 4

// The numbers that a leader answers to a census that spares.
const (
	activeLeft = iota
	droppedLeft
)

func (s *Service) mayForget() bool { return s.cfg.Replicas != nil }

// Release has the shards forget so many of the series that a tenant's metric_relabel_configs drop. Given how many were active in
// each partition, it returns how many of those no longer count. It does nothing, and is not ok, on a node without replicas.
func (s *Service) Release(ctx context.Context, id string, active map[model.Partition]int, needed int) (released int, ok bool) {
	if !s.mayForget() {
		return 0, false
	}
	t, ok := s.cfg.Catalog.Tenant(id)
	if !ok || t.Settings.MetricRelabelConfigs == "" {
		return 0, true
	}
	left, forgotten, _ := s.forgetDropped(ctx, t, nil, func(dropped int) int { return dropped - needed })
	for p, counts := range left {
		released += max(0, active[p]-counts[activeLeft])
	}
	// A leader may have new series that the replica which was counted lacks.
	return max(released, forgotten), true
}

// MayRelease reports whether a tenant has dropped series that still count, or may have since some leader does not say.
func (s *Service) MayRelease(ctx context.Context, t *tenant.Tenant) bool {
	if t.Settings.MetricRelabelConfigs == "" {
		return false
	}
	var dropped int
	_, _, done := s.forgetDropped(ctx, t, nil, func(all int) int {
		dropped = all
		return all
	})
	return dropped > 0 || !done
}

// forgetDropped takes the dropped series of a tenant, or of one metric. Given their number, room says how many may stay.
// It returns the last answer of each partition, how many series those have let go, and whether all have done their part.
func (s *Service) forgetDropped(ctx context.Context, t *tenant.Tenant, metric []string, room func(dropped int) int) (_ census, forgotten int, done bool) {
	q := censusRequest{Tenant: t.ID, Partitions: t.Layout.Partitions(), Metrics: metric, Rules: rulesSum(t), Forget: true, Spares: true}
	left := s.takeCensus(ctx, q)
	done = len(left) == len(q.Partitions)
	dropped := 0
	for _, counts := range left {
		dropped += counts[droppedLeft]
	}
	spared := max(0, room(dropped))
	if spared >= dropped {
		return left, 0, done
	}
	q.Partitions, q.Spared = nil, map[model.Partition]int{}
	for _, p := range slices.Sorted(maps.Keys(left)) {
		if own := left[p][droppedLeft]; own > 0 {
			share := spared * own / dropped
			q.Partitions, q.Spared[p] = append(q.Partitions, p), share
			spared, dropped = spared-share, dropped-own
		}
	}
	after := s.takeCensus(ctx, q)
	for p, counts := range after {
		forgotten += max(0, left[p][droppedLeft]-counts[droppedLeft])
		left[p] = counts
	}
	return left, forgotten, done && len(after) == len(q.Partitions)
}

// trim keeps the dropped series of each metric within the room that its others leave under the cap. It is called with
// the account's lock, and works in the background, since the estimates leave dropped series out already.
func (s *Service) trim(a *account, q admitRequest, tallies []*tally) {
	t, ok := s.cfg.Catalog.Tenant(q.Tenant)
	if !ok || q.Limit == 0 || t.Settings.MetricRelabelConfigs == "" || rulesSum(t) != q.Rules || !s.mayForget() {
		return
	}
	isRunning := a.untrimmed != nil
	if !isRunning {
		a.untrimmed = map[string]int{}
	}
	for i, metric := range slices.Sorted(maps.Keys(q.Series)) { // As in q.claims.
		a.untrimmed[metric] = q.Limit - tallies[i].estimate
	}
	if !isRunning {
		go s.trimPatiently(a, t.ID)
	}
}

// trimPatiently goes on for a while if a leader is missing, or has yet to hear of the rules.
func (s *Service) trimPatiently(a *account, id string) {
	for {
		a.mu.Lock()
		rooms := a.untrimmed
		if a.untrimmed = nil; len(rooms) > 0 {
			a.untrimmed = map[string]int{}
		}
		a.mu.Unlock()
		if len(rooms) == 0 {
			return
		}
		patience, cancel := context.WithTimeout(context.Background(), scanLife/2)
		for metric, room := range rooms {
			for t, ok := s.cfg.Catalog.Tenant(id); ok && t.Settings.MetricRelabelConfigs != ""; t, ok = s.cfg.Catalog.Tenant(id) {
				_, _, done := s.forgetDropped(context.Background(), t, []string{metric}, func(int) int { return room })
				if done || !clock.Sleep(patience, censusTimeout) {
					break
				}
			}
		}
		cancel()
	}
}

// forgetByScans is a leader's part.
func (s *Service) forgetByScans(ctx context.Context, t *tenant.Tenant, q censusRequest) census {
	answer, ended := census{}, map[model.Partition]func() []int{}
	for _, p := range q.Partitions {
		r, ok := s.cfg.Replicas.Get(p)
		if !ok || !r.Status().Leading {
			continue
		}
		key := scanKey{accountKey: accountKey{t.ID, t.Generation}, partition: p, forget: true}
		if len(q.Metrics) > 0 {
			key.metric = q.Metrics[0]
		}
		c := s.scans.get(key)
		if !s.awaitScan(ctx, c, t, func(ctx context.Context) (scanResult, error) { return s.listDropped(ctx, t, key) }) {
			continue
		}
		spared, isTold := q.Spared[p]
		if q.Spares && !isTold {
			spared = maxSpared
		}
		ended[p] = s.forget(c, r, t, spared, time.Now().Add(forgetWait))
	}
	for p, await := range ended {
		if answer[p] = await(); !q.Spares {
			answer[p] = answer[p][:droppedLeft]
		}
	}
	return answer
}

const maxSpared = 1<<31 - 1

func (s *Service) listDropped(ctx context.Context, t *tenant.Tenant, key scanKey) (scanResult, error) {
	sel := shard.Selection{Tenant: t.ID, Partitions: []model.Partition{key.partition}}
	if key.metric != "" {
		sel.Matchers = []*labels.Matcher{{Type: labels.MatchEqual, Name: model.MetricName, Value: key.metric}}
	}
	ids, err := s.cfg.ListActive(ctx, sel, s.isDropped(ctx, t))
	return scanResult{ids: ids}, err
}

// forget has all but so many of a scan's series forgotten. The function that it returns waits for that until a deadline,
// and returns the numbers of a census.
func (s *Service) forget(c *scan, r *partition.Replica, t *tenant.Tenant, spared int, deadline time.Time) (await func() []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// While entries are on their way, what was foreseen stands for the shard's own count.
	active := func() int {
		if c.forgetting > 0 {
			return c.foreseen
		}
		return r.Shard().Active(t.ID)
	}
	ids := c.ids[min(spared, len(c.ids)):]
	c.ids, c.foreseen = c.ids[:len(c.ids)-len(ids)], max(0, active()-len(ids))
	applied, cancel := context.WithDeadline(context.Background(), deadline)
	if len(ids) == 0 {
		cancel()
	} else {
		if c.forgetting++; c.leaving == nil {
			c.leaving = map[model.SeriesID]bool{}
		}
		for _, id := range ids {
			c.leaving[id] = true
		}
		go func() {
			defer cancel()
			ctx, cancel := context.WithTimeout(context.Background(), scanLife/2)
			defer cancel()
			_ = r.ForgetSeries(ctx, t.ID, ids) // Those that stay count again, until the next scan finds them.
			c.mu.Lock()
			defer c.mu.Unlock()
			if c.forgetting--; c.forgetting == 0 && c.running == nil {
				c.leaving = nil
			}
		}()
	}
	return func() []int {
		<-applied.Done()
		c.mu.Lock()
		defer c.mu.Unlock()
		return []int{activeLeft: active(), droppedLeft: len(c.ids)}
	}
}
