package client

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// deleteEvery keeps a tenant of a small world well under the limit on deletions that wait to be purged.
const deleteEvery = 2 * time.Second

// Delete deletes points until ctx ends, if the world has any to delete. After each 204 it asks every node for the
// series. It also keeps returning to earlier deletions, whose points must stay gone whatever has happened since.
func (r *Readers) Delete(ctx context.Context) {
	var hosts []int
	for host := range r.w.Hosts {
		if r.w.Deletable(host) {
			hosts = append(hosts, host)
		}
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	look := func(node int, d world.Deletion) {
		q := r.w.Everything(d, r.w.Clock(r.rec.Now()))
		wg.Go(func() { r.Ask(ctx, node, q) })
		q.Host = world.Any
		q.Shape = world.Sum
		wg.Go(func() { r.Ask(ctx, node, q) })
	}
	var drawn []world.Deletion
	rnd := rand.New(rand.NewPCG(r.w.Seed, 5))
	for ticks := time.Tick(deleteEvery); len(hosts) > 0 && tick(ctx, ticks); {
		d := r.drawDeletion(rnd, hosts[rnd.IntN(len(hosts))])
		drawn = append(drawn, d)
		id := len(drawn)
		wg.Go(func() {
			r.delete(ctx, id, d)
			r.mu.Lock()
			r.deleted = append(r.deleted, d)
			r.mu.Unlock()
			for _, node := range r.nodes.Members() {
				look(node, d)
			}
		})
		for _, node := range r.nodes.Members() {
			look(node, drawn[rand.IntN(len(drawn))])
		}
	}
}

// HasEnded reports whether Delete has taken all of a series, which is given as Tidemark prints it.
func (r *Readers) HasEnded(series string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.deleted, func(d world.Deletion) bool { return d.Ends(series) })
}

// drawDeletion draws whole series, or a range that may lie in sealed blocks or reach points that are yet to be sent.
func (r *Readers) drawDeletion(rnd *rand.Rand, host int) world.Deletion {
	const firstSpared = world.LoadSlot + 1
	d := world.Deletion{Host: host, Metric: world.Metric(firstSpared + rnd.IntN(r.w.SeriesPerHost-firstSpared))}
	if rnd.IntN(5) == 0 {
		return d
	}
	scrapes := int(r.rec.Now()/r.w.Scrape) + 2
	from := rnd.IntN(scrapes)
	d.From = r.w.Timestamp(host, from)
	d.To = r.w.Timestamp(host, from+rnd.IntN(scrapes/2))
	return d
}

// delete tries at any node until it gets a 204 or ctx ends.
func (r *Readers) delete(ctx context.Context, id int, d world.Deletion) {
	q := r.w.Everything(d, 0)
	q.Shape = world.List
	params := url.Values{"match[]": {q.PromQL()}}
	if d.To != 0 {
		params.Set("start", unix(d.From))
		params.Set("end", unix(d.To))
	}
	since := r.rec.Now()
	r.rec.Note(record.Event{Delete: &record.Delete{ID: id, Deletion: d}})
	for {
		attempt := record.Attempt{Node: r.nodes.any(), Since: since, Start: r.rec.Now(), Status: http.StatusNoContent}
		calling, cancel := context.WithTimeout(ctx, queryTimeout)
		_, err := r.nodes.Call(calling, attempt.Node, http.MethodPost, "/api/v1/admin/tsdb/delete_series?"+params.Encode(), r.w.Tenants[q.Tenant].Name, nil)
		cancel()
		if err != nil {
			attempt.Status = status(err)
			attempt.Error = clip(err.Error())
		}
		r.rec.Note(record.Event{Delete: &record.Delete{ID: id, Deletion: d, Attempt: &attempt}})
		if err == nil || !agents.Sleep(ctx, deleteEvery) {
			return
		}
	}
}
