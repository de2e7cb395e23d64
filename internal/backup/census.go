package backup

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
)

const (
	// slowestSpacing is taken for the time between a series' points if it has only one, or if they are further apart.
	slowestSpacing = time.Minute
	// lookback is for how long a series counts after its last point, unless it is ended.
	lookback = 5 * time.Minute
)

// A census finds out which of a tenant's series a naming has ended. It takes two readings, since a timestamp does not
// tell when its point came: a sender may be working off a backlog.
type census struct {
	naming

	mu       sync.Mutex
	suspects map[string]*suspect
	// oldest and until are the times of the suspects' first and last point, at the first reading.
	oldest, until int64

	// spans has each series' at the second reading, by the hash of its labels. live has the shapes of those that went on
	// between the two, by metric.
	spans map[uint64]span
	live  map[string][]shape

	// resources are those that target_info describes.
	resources resources

	// successors has the shape to which the series of another have changed.
	successors map[shape]shape
	// moves has the families whose series get their right names, and copied counts their points.
	moves  map[family]bool
	copied client.Receipt
}

type span struct{ first, last int64 }

// A suspect is a series that may be misnamed, as the first reading found it.
type suspect struct{ last, spacing int64 }

func newCensus(n naming) *census {
	return &census{
		naming: n, oldest: math.MaxInt64, until: math.MinInt64,
		spans: map[uint64]span{}, live: map[string][]shape{},
		resources: resources{}, successors: map[shape]shape{}, suspects: map[string]*suspect{}, moves: map[family]bool{},
	}
}

// spanOf returns the times of a series' first value and its last two. They are math.MinInt64 if there are too few.
func spanOf(samples *shard.Samples) (first, previous, last int64) {
	first, previous, last = math.MaxInt64, math.MinInt64, math.MinInt64
	for t := range values(samples) {
		first, previous, last = min(first, t), max(previous, min(last, t)), max(last, t)
	}
	return min(first, last), previous, last
}

// readFirst takes a series once no write that was named by the earlier settings is under way.
func (c *census) readFirst(ls model.Labels, samples *shard.Samples) error {
	_, telltale := c.undo(ls)
	wasHalf := ls.Get(model.HalfLabel) != nil && slices.Contains(c.changed, "ha_replica_label")
	first, previous, last := spanOf(within(samples, c.from, math.MaxInt64-1))
	if last == math.MinInt64 || (telltale == "" && !wasHalf && !c.isOpaque()) {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if other := c.suspects[string(ls)]; other == nil || other.last < last {
		c.suspects[string(ls)] = &suspect{last, last - max(previous, last-slowestSpacing.Milliseconds())}
	}
	c.oldest, c.until = min(c.oldest, first), max(c.until, last)
	return nil
}

// patience is how long it takes after the first reading for each series that goes on to get another point.
func (c *census) patience() (longest time.Duration) {
	for _, s := range c.suspects {
		if s.last > c.until-lookback.Milliseconds() {
			longest = max(longest, time.Duration(s.spacing)*time.Millisecond)
		}
	}
	return longest + min(c.now.Lateness(), slowestSpacing)
}

// readAgain takes a series after that.
func (c *census) readAgain(ls model.Labels, samples *shard.Samples) error {
	first, _, last := spanOf(within(samples, c.from, math.MaxInt64-1))
	if last == math.MinInt64 {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if other, resharded := c.spans[xxh3.Hash(ls)]; resharded {
		first, last = min(first, other.first), max(last, other.last)
	}
	c.spans[xxh3.Hash(ls)] = span{first, last}
	if metricOf(ls) == "target_info" && slices.Contains(c.changed, "otlp_promote_resource_attributes") {
		c.resources.add(ls)
	}
	if metric, s := metricOf(ls), shapeOf(ls); !c.hasStopped(ls) && !slices.Contains(c.live[metric], s) {
		c.live[metric] = append(c.live[metric], s)
	}
	return nil
}

func metricOf(ls model.Labels) string { return string(ls.Get(model.MetricName)) }

func (c *census) hasStopped(ls model.Labels) bool {
	s := c.suspects[string(ls)]
	return s != nil && c.spans[xxh3.Hash(ls)].last <= s.last
}

// chooseMoves follows both readings. A family is misnamed if one of its series has stopped just as the same one began
// under another name, and if none goes on. Its sender may give it the label, as a scraped OpenTelemetry exporter does.
func (c *census) chooseMoves() {
	for text, s := range c.suspects {
		ls, metric := model.Labels(text), metricOf(model.Labels(text))
		undone, telltale := c.undo(ls)
		if telltale != "" && telltale == c.now.HAReplicaLabel {
			c.successors[shapeOf(ls)] = shapeOf(undone) // This holds for every sender, so it needs no witness.
			continue
		}
		for _, next := range c.live[metric] {
			right, _ := next.fit(c.resources.withInstance(undone, next))
			successor, exists := c.spans[xxh3.Hash(right)]
			if exists && successor.first >= s.last && !slices.Equal(right, ls) && (c.isOpaque() || slices.Equal(right, undone)) && shapeOf(right) == next &&
				len(next) > len(c.successors[shapeOf(ls)]) {
				c.successors[shapeOf(ls)] = next
			}
		}
	}
	for text := range c.suspects {
		_, f := c.rename(model.Labels(text))
		if f.label != "" && !slices.ContainsFunc(c.live[f.metric], func(s shape) bool { return s.has(f.label) }) {
			c.moves[f] = true
		}
	}
}

// rename returns the right name of a series, and its family. That has no label if the series has no other name.
func (c *census) rename(ls model.Labels) (model.Labels, family) {
	next, changed := c.successors[shapeOf(ls)]
	if !changed {
		return ls, family{}
	}
	undone, added := c.undo(ls)
	right, unfit := next.fit(c.resources.withInstance(undone, next))
	return right, family{metricOf(ls), cmp.Or(added, unfit)}
}

// move returns the name to which a series' points are copied, or nil. If a deletion would take it along although it
// has no other name, that counts as a copy that failed.
func (c *census) move(ls model.Labels) model.Labels {
	if right, f := c.rename(ls); c.moves[f] {
		return right
	}
	for name := range ls.All() {
		if c.moves[family{metricOf(ls), string(name)}] {
			c.count(client.Receipt{LeftOut: 1, Reason: fmt.Errorf("series %.300s has no other name", ls.WithoutHalf())})
		}
	}
	return nil
}

func (c *census) count(copied client.Receipt) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.copied.Add(copied)
}

// seemsReplaced reports whether a suspect has stopped because of its name. A sender that is merely slower than the census
// must not have its series ended, or their absence would page.
func (c *census) seemsReplaced(ls model.Labels, s *suspect) bool {
	live := c.live[metricOf(ls)]
	_, telltale := c.undo(ls)
	isOverdue := s.spacing < slowestSpacing.Milliseconds()
	return c.hasStopped(ls) && !slices.Contains(live, shapeOf(ls)) && (isOverdue || telltale != "" || len(live) > 0)
}

// ends yields each suspect that seems replaced and is not moved, and the time for its stale marker. That is just before its
// next point was due, so that sums have neither both names nor none, and a series that is only late loses next to nothing.
func (c *census) ends() iter.Seq2[model.Labels, int64] {
	return func(yield func(model.Labels, int64) bool) {
		for text, s := range c.suspects {
			ls := model.Labels(text)
			_, f := c.rename(ls)
			hadEnded := s.last < c.until-lookback.Milliseconds()
			if !c.moves[f] && !hadEnded && c.seemsReplaced(ls, s) && !yield(ls, s.last+max(s.spacing-1, 1)) {
				return
			}
		}
	}
}
