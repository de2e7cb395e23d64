package scan

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/hosttags"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// hasTags is set in the kind of an encoded task that ends with its Tags. It is written from cluster version 11.
const hasTags = 0x80

func appendTags(b []byte, j *hosttags.Join) []byte {
	b = appendMatchers(hosttags.AppendTable(b, j.Hosts), j.Matchers)
	return codec.AppendList(b, j.Repeated, codec.AppendString)
}

func readTags(r *codec.Reader) *hosttags.Join {
	return &hosttags.Join{Hosts: hosttags.ReadTable(r), Matchers: readMatchers(r), Repeated: codec.ReadList(r, (*codec.Reader).Text)}
}

// joining has each of a task's visitors see the versions of a series, in place of the series.
func joining(t *Task, newVisitor func() (visitor, error)) func() (visitor, error) {
	if t.Tags == nil {
		return newVisitor
	}
	return func() (visitor, error) {
		v, err := newVisitor()
		return &joiningVisitor{visitor: v, joiner: hosttags.NewJoiner(t.Tags), listsSeries: t.Kind == Series}, err
	}
}

type joiningVisitor struct {
	visitor
	joiner      *hosttags.Joiner
	listsSeries bool
}

func (v *joiningVisitor) visit(ctx context.Context, c *cursor) (effort int, _ error) {
	// Datadog's Agents make no pairs.
	mayInherit := !c.set.IsOfAPair(c.index)
	versions, err := v.joiner.Versions(ctx, c.labels(), mayInherit)
	defer func() { c.version = nil }()
	for i := 0; i < len(versions) && err == nil; i++ {
		if c.version, c.listing = &versions[i], v.listsSeries; !c.omitted.has(c) {
			var more int
			more, err = v.visitor.visit(ctx, c)
			effort += seriesEffort + more
		}
	}
	return effort, err
}

// keepVersion leaves the cursor only the samples of its version, if it has one.
func (c *cursor) keepVersion() {
	if c.version != nil {
		c.version.Keep(&c.samples, !c.listing)
	}
}

// markedLabels is labels, with model.InheritedLabel where that applies. The coordinator joins the series that have the
// same labels, so it must be able to tell a tag that is inherited from one that is the series' own.
func (c *cursor) markedLabels() model.Labels {
	if c.version == nil || len(c.version.Inherited) == 0 {
		return c.labels()
	}
	c.buffer = kernel.AppendWith(c.buffer[:0], c.version.Labels, model.InheritedLabel, c.version.Inherited)
	return c.buffer
}

// listJoined returns the names or the values of a task that has Tags, in order.
func (x *execution) listJoined(ctx context.Context, t *Task) ([]string, error) {
	var mu sync.Mutex
	found := map[string]bool{}
	note := func(ls model.Labels) error {
		mu.Lock()
		defer mu.Unlock()
		added := 0
		for name, value := range ls.All() {
			item := value
			if t.Kind == LabelNames {
				item = name
			}
			if (t.Kind == LabelNames || string(name) == t.Label) && !found[string(item)] {
				found[string(item)] = true
				added += 2 * len(item)
			}
		}
		return x.Grow(int64(added))
	}
	var listed []string
	var err error
	if len(t.Tags.Matchers) == 0 {
		listed, err = x.listWithHosts(ctx, t, note)
	} else {
		series := *t
		series.Kind, series.Limit = Series, 0
		_, err = x.collect(ctx, &series, func(ctx context.Context, dst []byte, c *cursor) ([]byte, error) {
			if hasPoints, err := c.hasPoints(ctx, t); !hasPoints {
				return dst, err
			}
			return dst, note(c.labels())
		})
	}
	listed = slices.AppendSeq(listed, maps.Keys(found))
	slices.Sort(listed)
	return slices.Compact(listed), err
}

// listWithHosts reads no series. It returns what the index lists, and notes the tags that the selected series get from their hosts.
func (x *execution) listWithHosts(ctx context.Context, t *Task, note func(model.Labels) error) ([]string, error) {
	ofHosts := Task{Kind: LabelValues, Label: model.HostLabel, Matchers: t.Matchers, MinT: t.MinT, MaxT: t.MaxT}
	if t.Kind == LabelValues {
		ofHosts.Matchers = append(slices.Clip(t.Matchers), labels.MustNewMatcher(labels.MatchEqual, t.Label, ""))
	}
	hosts, err := x.listStored(ctx, &ofHosts)
	if err != nil {
		return nil, err
	}
	for _, host := range hosts {
		for _, period := range t.Tags.Hosts[host] {
			if err := note(period.Tags); err != nil {
				return nil, err
			}
		}
	}
	return x.listStored(ctx, t)
}
