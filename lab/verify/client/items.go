package client

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

const (
	// itemEvery is the pause between two items of a store.
	itemEvery = 2 * time.Second
	// itemsAtOnce is how many of its latest items most stores hold. A rule group then lives long enough to page.
	itemsAtOnce = 20
	// One item in keepEvery is never removed, and so meets every later fault.
	keepEvery = 25
	// maxListings bounds those of one store that are under way.
	maxListings = 64
)

// A store is the requests that add, remove and list one kind of item.
type store struct {
	name        record.Store
	add, remove func(ctx context.Context, node, number int) error // remove is nil if items go by themselves
	views       map[string]view
	// backlog is how many items are added after one before it is removed.
	backlog int
	// sweeping says that a removal takes all earlier items with it, so that none can be kept.
	sweeping bool
}

// A view lists a store's items in one way.
type view func(ctx context.Context, node int) (numbers []int, marked bool, err error)

// Items adds, removes and lists the items of every store.
type Items struct {
	w      *world.World
	nodes  *Nodes
	rec    Recorder
	stores []store
}

// NewItems returns items that have yet to Run.
func NewItems(w *world.World, nodes *Nodes, rec Recorder) *Items {
	it := &Items{w: w, nodes: nodes, rec: rec}
	it.stores = []store{it.dashboards(), it.silences(), it.alerts(), it.ruleGroups(), it.exemplars(), it.expiring(), it.tenants()}
	return it
}

func (it *Items) tenant(s record.Store) string { return it.w.Prefix + "-" + string(s) }

// now is the run's time, by which its senders date their points and its checks judge. A step of the machine's clock does not move it.
func (it *Items) now() time.Time { return time.UnixMilli(it.w.Clock(it.rec.Now())) }

// Run changes the stores until calm is closed, and then finishes the removals that it has begun, unless ctx ends first.
// A Receiver's ServePages must listen at the webhook's URL.
func (it *Items) Run(ctx context.Context, webhook string, calm <-chan struct{}) error {
	if err := it.prepare(ctx, webhook); err != nil {
		return fmt.Errorf("setting up the items' tenants: %w", err)
	}
	var wg sync.WaitGroup
	for _, s := range it.stores {
		wg.Go(func() { it.churn(ctx, s, calm) })
	}
	wg.Go(func() { it.readUsage(ctx) })
	wg.Wait()
	return nil
}

// churn lists a store at every node after each change, since that is when a node is most likely to be behind.
func (it *Items) churn(ctx context.Context, s store, calm <-chan struct{}) {
	var listing errgroup.Group
	listing.SetLimit(maxListings)
	defer listing.Wait() // no listing returns an error
	look := func() {
		for _, node := range it.nodes.Members() {
			for name := range s.views {
				listing.TryGo(func() error { it.list(ctx, s, name, node, it.rec.Now()); return nil })
			}
		}
	}
	var held []int
	for number := 0; agents.Sleep(ctx, itemEvery) && !isClosed(calm); number++ {
		// An addition that failed may still take effect at any time, even after a removal, so its item is left alone.
		if it.add(ctx, s, number) && s.remove != nil && (s.sweeping || number%keepEvery != 0) {
			held = append(held, number)
		}
		look()
		if len(held) > s.backlog && agents.Sleep(ctx, itemEvery/10) {
			it.remove(ctx, s, held[0])
			held = held[1:]
			look()
		}
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (it *Items) add(ctx context.Context, s store, number int) bool {
	change := record.Change{Item: record.Item{Store: s.name, Number: number}}
	it.rec.Note(record.Event{Change: new(change)})
	return it.try(ctx, change, it.rec.Now(), s.add)
}

// remove tries at any node until it succeeds or ctx ends.
func (it *Items) remove(ctx context.Context, s store, number int) {
	change := record.Change{Item: record.Item{Store: s.name, Number: number}, Remove: true}
	it.rec.Note(record.Event{Change: new(change)})
	since := it.rec.Now()
	for !it.try(ctx, change, since, s.remove) && agents.Sleep(ctx, itemEvery/2) {
	}
}

func (it *Items) try(ctx context.Context, change record.Change, since time.Duration, do func(context.Context, int, int) error) bool {
	attempt := it.attempt(ctx, it.nodes.any(), since, func(ctx context.Context, node int) error { return do(ctx, node, change.Number) })
	change.Attempt = &attempt
	it.rec.Note(record.Event{Change: &change})
	return attempt.OK()
}

// list reports whether it got an answer that is not marked.
func (it *Items) list(ctx context.Context, s store, view string, node int, since time.Duration) bool {
	l := record.Listing{Store: s.name, View: view}
	l.Attempt = it.attempt(ctx, node, since, func(ctx context.Context, node int) (err error) {
		l.Numbers, l.Marked, err = s.views[view](ctx, node)
		return err
	})
	if ctx.Err() == nil {
		it.rec.Note(record.Event{Listing: &l})
	}
	return l.OK() && !l.Marked
}

func (it *Items) attempt(ctx context.Context, node int, since time.Duration, do func(context.Context, int) error) record.Attempt {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	a := record.Attempt{Node: node, Since: since, Start: it.rec.Now(), Status: http.StatusOK}
	if err := do(ctx, node); err != nil {
		a.Status = status(err)
		a.Error = clip(err.Error())
	}
	return a
}

// Audit lists every store at every node, until the answer is whole or has been wanting for too long.
func (it *Items) Audit(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, s := range it.stores {
		for _, node := range it.nodes.Members() {
			wg.Go(func() {
				for name := range s.views {
					since := it.rec.Now()
					for !it.list(ctx, s, name, node, since) && it.rec.Now()-since < queryTimeout && agents.Sleep(ctx, time.Second) {
					}
				}
			})
		}
	}
}

// readUsage reads seldom, because a reading makes the nodes save their counts, which would hide what a crash does to them.
func (it *Items) readUsage(ctx context.Context) {
	const every = 20 * time.Second
	for agents.Sleep(ctx, every) {
		var page []struct {
			Points   int
			Complete bool
		}
		attempt := it.attempt(ctx, it.nodes.any(), it.rec.Now(), func(ctx context.Context, node int) error {
			_, err := it.nodes.getJSON(ctx, node, "/admin/usage?prefix="+it.tenant(record.Exemplars), "", &page)
			return err
		})
		if attempt.OK() && len(page) == 1 && page[0].Complete {
			it.rec.Note(record.Event{Usage: &record.Usage{Attempt: attempt, Points: page[0].Points}})
		}
	}
}
