package scan

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// A target's series are spread over two partitions, or more if they differ in a label such as pod, and a node may hold only one.
// A series that finds too few witnesses here is put off. One request then fetches those of all such series.

var errPutOff = errors.New("the series needs witnesses from other nodes")

// neighbours is the shard.Neighbours of one task.
type neighbours struct {
	x    *execution
	task *Task
	// hasNoShard is set on a coordinator, which knows neither partitions here nor those of its series.
	hasNoShard bool

	once sync.Once
	here []model.Partition
	// unreadable says that those must be asked for as if they were elsewhere.
	unreadable atomic.Bool

	// These change only between two passes over the series. They have what was fetched for each search.
	ups      map[shard.WitnessSearch][]pair.Witness
	siblings map[errand]*pair.Siblings

	mu sync.Mutex
	// These are what the series that are put off need.
	putOff   []int
	searches map[errand]bool
}

// An errand is a search, and how far it goes.
type errand struct {
	shard.WitnessSearch
	effort shard.Effort
}

// Here implements shard.Neighbours. It takes a replica that the request has not waited for only if that is as complete.
func (n *neighbours) Here() []model.Partition {
	n.once.Do(func() {
		x := n.x
		n.here = slices.Clone(x.partitions)
		for _, p := range x.layout.Partitions() {
			r, ok := x.cfg.Replica(p)
			if ok && !slices.Contains(x.partitions, p) && r.Mark(x.tenant) >= min(n.task.MaxT, x.watermark) {
				n.here = append(n.here, p)
			}
		}
	})
	return n.here
}

// NoteUnreadable implements shard.Neighbours.
func (n *neighbours) NoteUnreadable() { n.unreadable.Store(true) }

// FetchSiblings implements shard.Neighbours.
func (n *neighbours) FetchSiblings(of shard.WitnessSearch, effort shard.Effort) (*pair.Siblings, error) {
	search := errand{of, effort}
	if !n.x.Background {
		search.effort = shard.GiveUp
	}
	if siblings, ok := n.siblings[search]; ok {
		return siblings, nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return nil, n.await(search)
}

// await needs n.mu.
func (n *neighbours) await(search errand) error {
	if n.searches == nil {
		n.searches = map[errand]bool{}
	}
	n.searches[search] = true
	return errPutOff
}

// FetchUp implements shard.Neighbours.
func (n *neighbours) FetchUp(search shard.WitnessSearch) (found []pair.Witness, _ error) {
	if all, ok := n.ups[search]; ok {
		for _, w := range all {
			found = append(found, w.Between(search.MinT, search.MaxT))
		}
		return found, nil
	}
	if !n.hasNoShard && !n.unreadable.Load() && len(n.Here()) >= len(n.x.layout.Partitions()) {
		return nil, nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return nil, n.await(errand{WitnessSearch: search})
}

// MayBeSplit implements shard.Neighbours. A partition selects a series for a while after its last point there.
func (n *neighbours) MayBeSplit(span pair.Span) bool {
	return n.x.tenant.Layout.Straddles(pair.Before(span.MinT, pair.History), pair.After(span.MaxT, pair.History))
}

func (n *neighbours) putOffSeries(i int) error {
	const bytesPerSeries = 128
	n.mu.Lock()
	defer n.mu.Unlock()
	n.putOff = append(n.putOff, i)
	return n.x.Grow(bytesPerSeries)
}

// fetch fetches what the series that were put off have asked for, and returns those series.
func (n *neighbours) fetch(ctx context.Context) (series []int, _ error) {
	series, n.putOff = n.putOff, nil
	slices.Sort(series)
	return series, OffCore(ctx, n.fetchSearches)
}

// fetchSearches makes one request for the targets' ups, and one for the siblings of each effort.
func (n *neighbours) fetchSearches(ctx context.Context) error {
	if n.ups == nil {
		n.ups, n.siblings = map[shard.WitnessSearch][]pair.Witness{}, map[errand]*pair.Siblings{}
	}
	var ofUp []shard.WitnessSearch
	var ofSiblings [shard.ReadAll + 1][]shard.WitnessSearch
	for s := range n.searches {
		if s.Metric == pair.UpMetric {
			ofUp = append(ofUp, s.WitnessSearch)
		} else {
			ofSiblings[s.effort] = append(ofSiblings[s.effort], s.WitnessSearch)
		}
	}
	err := n.fetchUps(ctx, ofUp)
	for effort := 0; effort < len(ofSiblings) && err == nil; effort++ {
		err = n.fetchSiblings(ctx, ofSiblings[effort], shard.Effort(effort))
	}
	n.searches = nil
	return err
}

func (n *neighbours) fetchUps(ctx context.Context, searches []shard.WitnessSearch) error {
	if len(searches) == 0 {
		return nil
	}
	partitions := n.x.tenant.Layout.Partitions()
	// A series that has a pod of its own is routed by that, so its up may be in any of them.
	if !n.hasNoShard && !n.unreadable.Load() {
		partitions = slices.DeleteFunc(slices.Clone(partitions), func(p model.Partition) bool { return slices.Contains(n.Here(), p) })
	}
	f := n.newWitnessFetch(partitions, searches)
	err := f.fetch(ctx, n.x.lease, Slice{}, 0)
	for _, s := range searches {
		n.ups[s] = f.found[family{s.Target, s.Metric}]
	}
	return err
}

func (n *neighbours) fetchSiblings(ctx context.Context, searches []shard.WitnessSearch, effort shard.Effort) error {
	if len(searches) == 0 {
		return nil
	}
	f := n.newWitnessFetch(n.x.tenant.Layout.Partitions(), searches)
	isKnown, err := f.fetchSiblings(ctx, effort)
	for _, s := range searches {
		switch all := f.found[family{s.Target, s.Metric}]; {
		case !isKnown:
			n.siblings[errand{s, effort}], n.x.unwitnessed.TooMany = nil, true
		case f.isSample:
			n.siblings[errand{s, effort}] = pair.SampleIn(s.Span, all)
		default:
			n.siblings[errand{s, effort}] = pair.SiblingsIn(s.Span, all)
		}
	}
	return err
}
