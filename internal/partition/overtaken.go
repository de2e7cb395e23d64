package partition

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
)

// A write can be held up between its intake and the log while its client gives up, succeeds elsewhere, and deletes the
// points. Behind a proxy the intake never learns that the client has gone. So a write that may have reached its intake before
// a deletion was called has been overtaken by it, and must not follow it with a point that it names.
//
// All times here are this node's monotonic ones. Being unsure only ever refuses a write, which its sender repeats.

const (
	// deletionGrace is how long a leader lets pass before it begins a deletion. The writes that were under way get ahead of
	// it meanwhile, and those that are sent after its answer come clearly later than its call. So on sound links neither are refused.
	deletionGrace = 250 * time.Millisecond
	// After a slow write of the tenant was overtaken they wait from longGrace to LongestGrace, so that its retry gets ahead too.
	longGrace = 3 * time.Second
	// LongestGrace outlasts every request that a running node has taken before a deletion's call.
	LongestGrace = recentFor
	// maxDatedBytes is the room for one tenant's dated deletions, which is enough for about 50 short ones.
	maxDatedBytes, datedOverhead = 8 << 10, 100
	// maxRecentBytes is the room for those that are younger than recentFor, which is as long as a running node keeps a request.
	// They can overtake a sender's every retry, so they must be told apart.
	maxRecentBytes, recentFor = 1 << 20, 9 * time.Second
)

// A datedDeletion is a deletion of series, with a time by which its client had called it.
type datedDeletion struct {
	id         uint64
	calledBy   time.Time
	noted      time.Time
	minT, maxT int64
	// encoded is shared by the node's replicas. It is unknown if this stands for some that there was no room for, or that a
	// snapshot has brought. It then names every series.
	encoded unique.Handle[string]
}

var unknown = unique.Make("")

// datedDeletions has each tenant's deletions in the order of their times. No list is changed in place.
type datedDeletions struct {
	mu      sync.RWMutex
	tenants map[string][]datedDeletion
	// yields has the tenants whose deletions have overtaken a slow write.
	yields map[string]yield
}

// A yield is a longer grace, for the deletions that are called until some time.
type yield struct {
	grace time.Duration
	until time.Time
	// refused has some of the writes that were overtaken, oldest first.
	refused []refusedWrite
}

// A refusedWrite is known by the time of its oldest point, which its retry has too.
type refusedWrite struct {
	minT int64
	at   time.Time
}

func (y yield) graceNow() time.Duration {
	if time.Now().Before(y.until) {
		return y.grace
	}
	return deletionGrace
}

// note must be called at least grace after the client's call. Wherever a deletion is applied, that holds for deletionGrace.
func (ds *datedDeletions) note(d shard.Deletion, grace time.Duration) {
	d.Serials = nil
	ds.add(d.Tenant, datedDeletion{id: d.ID, minT: d.MinT, maxT: d.MaxT, encoded: unique.Make(string(d.Encode()))}, grace)
}

func (ds *datedDeletions) add(tenant string, dated datedDeletion, grace time.Duration) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	all := ds.tenants[tenant]
	if slices.ContainsFunc(all, func(known datedDeletion) bool { return known.id == dated.id }) {
		return
	}
	dated.noted = time.Now()
	dated.calledBy = dated.noted.Add(-grace)
	if len(all) > 0 && !dated.calledBy.After(all[len(all)-1].calledBy) {
		dated.calledBy = all[len(all)-1].calledBy.Add(1)
	}
	if ds.tenants == nil {
		ds.tenants, ds.yields = map[string][]datedDeletion{}, map[string]yield{}
	}
	ds.tenants[tenant] = mergeOldest(append(slices.Clip(all), dated))
	time.AfterFunc(recentFor, func() {
		ds.mu.Lock()
		defer ds.mu.Unlock()
		if all, ok := ds.tenants[tenant]; ok {
			ds.tenants[tenant] = mergeOldest(all)
		}
	})
}

// mergeOldest replaces the deletions for which there is no room by one that names at least as much.
func mergeOldest(all []datedDeletion) []datedDeletion {
	first := len(all)
	for bytes := 0; first > 0; first-- {
		d, room := all[first-1], maxDatedBytes
		if time.Since(d.noted) < recentFor {
			room = maxRecentBytes
		}
		if bytes += datedOverhead + len(d.encoded.Value()); bytes > room {
			break
		}
	}
	if first == 0 {
		return all
	}
	merged := datedDeletion{id: all[first-1].id, calledBy: all[first-1].calledBy, minT: math.MaxInt64, maxT: math.MinInt64, encoded: unknown}
	for _, d := range all[:first] {
		merged.minT, merged.maxT = min(merged.minT, d.minT), max(merged.maxT, d.maxT)
	}
	return append([]datedDeletion{merged}, all[first:]...)
}

func (ds *datedDeletions) forget(tenant string) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	delete(ds.tenants, tenant)
	delete(ds.yields, tenant)
}

// grace returns how long a deletion of a tenant's waits before it begins.
func (ds *datedDeletions) grace(tenant string) time.Duration {
	ds.mu.RLock()
	defer ds.mu.RUnlock()
	return ds.yields[tenant].graceNow()
}

// NoteOvertaken is told the oldest point's time of a write that is refused for a deletion, and how long that write has been
// under way. If that is too long for it to get ahead of the tenant's next deletions, those wait longer.
func (r *Replica) NoteOvertaken(tenant string, minT int64, age time.Duration) {
	// The age lacks the write's last way here, and the retry may be slower, or come after a pause.
	const margin = 3
	const remembered, longestPause = 64, 10 * time.Minute
	ds := &r.datedDeletions
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if _, deletes := ds.tenants[tenant]; !deletes || age <= deletionGrace {
		return
	}
	y := ds.yields[tenant]
	y.grace = min(max(margin*age, longGrace, y.graceNow()), LongestGrace)
	// A write that is refused again shows for how long its sender pauses.
	pause := y.grace
	if i := slices.IndexFunc(y.refused, func(w refusedWrite) bool { return w.minT == minT }); i >= 0 {
		pause = min(max(pause, time.Since(y.refused[i].at)), longestPause)
		y.refused = slices.Delete(y.refused, i, i+1)
	}
	if len(y.refused) == remembered {
		// The older half stays for its retries. Otherwise many senders that retry in turn would each push out the next.
		i := remembered / 2
		if time.Since(y.refused[0].at) > longestPause {
			i = 0
		}
		y.refused = slices.Delete(y.refused, i, i+1)
	}
	y.refused = append(y.refused, refusedWrite{minT, time.Now()})
	y.until = time.Now().Add(max(margin*pause, time.Until(y.until)))
	ds.yields[tenant] = y
}

func (r *Replica) snapshotDeleters() (names [][]byte) {
	for _, id := range slices.Sorted(maps.Keys(r.deleters)) {
		names = append(names, []byte(id))
	}
	return names
}

// restoreDeleters takes those tenants to have deleted anything, since a snapshot must not keep selectors that have been purged.
func (r *Replica) restoreDeleters(names [][]byte) {
	for _, id := range names {
		r.deleters[string(id)] = true
		r.datedDeletions.add(string(id), datedDeletion{id: r.opening, minT: math.MinInt64, maxT: math.MaxInt64, encoded: unknown}, deletionGrace)
	}
}

// announceDeletion waits for its grace, and has the writes that are admitted from then on checked against a deletion.
func (r *Replica) announceDeletion(ctx context.Context, d shard.Deletion) error {
	var waited time.Duration
	// The grace may grow meanwhile.
	for grace := deletionGrace; waited < grace; grace = r.datedDeletions.grace(d.Tenant) {
		if !clock.Sleep(ctx, grace-waited) {
			return ctx.Err()
		}
		waited = grace
	}
	// As a change of this node's own it counts from now. So each connection is asked again, and its next writes need no check.
	return r.deletions.Change(context.Background(), func() { r.datedDeletions.note(d, waited) })
}

// Overtakers are the deletions that may have overtaken a write.
type Overtakers []datedDeletion

// Overtakers returns those of a write with points from minT to maxT, whose request reached its intake after some time.
// The answer holds until the next change of Deletions.
func (r *Replica) Overtakers(tenant string, minT, maxT int64, reachedAfter time.Time) (found Overtakers) {
	r.datedDeletions.mu.RLock()
	all := r.datedDeletions.tenants[tenant]
	r.datedDeletions.mu.RUnlock()
	for _, d := range slices.Backward(all) {
		if !d.calledBy.After(reachedAfter) {
			break
		}
		if d.minT <= maxT && minT <= d.maxT {
			found = append(found, d)
		}
	}
	return found
}

// CalledBy returns a time by which all had been called. Replica.Overtakers returns only later ones for it.
func (o Overtakers) CalledBy() time.Time { return o[0].calledBy }

// WouldDelete reports whether any of some deletions names a point of a batch. It may take long.
func (r *Replica) WouldDelete(ctx context.Context, o Overtakers, batch []model.Series) (bool, error) {
	for _, dated := range o {
		if dated.encoded == unknown {
			return true, nil
		}
		d, err := shard.DecodeDeletion([]byte(dated.encoded.Value()))
		if err != nil {
			return false, err
		}
		if named, err := r.shard.WouldDelete(ctx, d, batch); named || err != nil {
			return named, err
		}
	}
	return false, nil
}
