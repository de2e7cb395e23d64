package relabel

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
)

// maxSteps bounds the size of all of a tenant's patterns. It has room for lists of some hundreds of names.
const maxSteps = 10_000

// Rules are compiled Configs. They are immutable.
//
// No rule changes a label, so their order does not matter: a series is dropped if any rule drops it. That lets the
// rules which read the same labels be judged together, and their verdict on a value be remembered.
type Rules struct {
	// names are the labels that the rules read. byInitial has a bit for each, under its first byte.
	names       []string
	byInitial   [256]uint16
	groups      []group
	comparisons []comparison
}

// A source is the text that a rule reads: some labels, by their positions in Rules.names, with a separator between.
type source struct {
	labels    []int
	separator string
	// mask has a bit for each of the labels.
	mask uint32
}

// A group has the drop and keep rules of one source. A series is kept if every matcher accepts its text.
type group struct {
	source
	matchers []*labels.Matcher
	// seed keeps the group's verdicts apart from all others in a Memo.
	seed uint64
}

// A comparison is a dropequal or keepequal rule.
type comparison struct {
	source
	target int
	keep   bool
}

// Compile returns the rules, which see a series' model.HalfLabel under the name replicaLabel.
func (c Configs) Compile(replicaLabel string) (*Rules, error) {
	text, _ := c.MarshalJSON()
	configs, err := parse(text)
	if err != nil {
		return nil, err
	}
	r, steps := &Rules{}, 0
	for i, rule := range configs {
		steps += regex.MatcherSize(rule.Regex.text, maxSteps)
		if steps > maxSteps {
			return nil, fmt.Errorf("rule %d: regex: the patterns are too large together; shorten or remove some", i+1)
		}
		if err := r.add(rule); err != nil {
			return nil, fmt.Errorf("rule %d: regex: %w", i+1, err)
		}
	}
	if len(r.names) > maxNames {
		return nil, fmt.Errorf("source_labels: all the rules together may read %d different labels at most", maxNames)
	}
	if i := slices.Index(r.names, replicaLabel); i >= 0 {
		r.names[i] = model.HalfLabel
	}
	for i, name := range r.names {
		r.byInitial[name[0]] |= 1 << i
	}
	return r, nil
}

func (r *Rules) add(c config) error {
	from, keep := source{}, strings.HasPrefix(c.Action, "keep")
	for _, name := range c.SourceLabels {
		from.labels = append(from.labels, r.position(name))
		from.mask |= 1 << r.position(name)
	}
	if len(from.labels) > 1 {
		from.separator = c.Separator.or(";")
	}
	if c.comparesLabels() {
		r.comparisons = append(r.comparisons, comparison{from, r.position(c.TargetLabel), keep})
		return nil
	}
	kind := labels.MatchNotRegexp
	if keep {
		kind = labels.MatchRegexp
	}
	m, err := labels.NewMatcher(kind, "", c.Regex.or(".*"))
	i := slices.IndexFunc(r.groups, func(g group) bool {
		return g.separator == from.separator && slices.Equal(g.labels, from.labels)
	})
	if i < 0 {
		i, r.groups = len(r.groups), append(r.groups, group{source: from, seed: rand.Uint64()})
	}
	r.groups[i].matchers = append(r.groups[i].matchers, m)
	return err
}

func (r *Rules) position(name string) int {
	if !slices.Contains(r.names, name) {
		r.names = append(r.names, name)
	}
	return slices.Index(r.names, name)
}

// A Memo remembers recent verdicts for all of a node's tenants, in a fixed space and without locks. One half of a
// text's hash picks a slot, which holds the other half with the verdict in its lowest bit.
type Memo [1 << 18]atomic.Uint64

// A Judge applies Rules to one series after another. It is not safe for concurrent use.
//
// A request's series mostly differ from the one before in a label or two. So a Judge asks a group again only if one of
// that group's labels has changed.
type Judge struct {
	Rules *Rules
	Memo  *Memo

	// values are copies of the last series', and present has a bit for each that is not empty.
	values  [maxNames][]byte
	present uint32
	// unsettled has a bit for each value that has changed since the verdicts were found.
	unsettled uint32
	verdicts  [maxRules]bool
	joined    []byte
}

// Drops reports whether the rules drop a series. It fails if the context ends.
func (j *Judge) Drops(ctx context.Context, series model.Labels) (drops bool, err error) {
	if j.joined == nil {
		j.allocate()
	}
	j.read(series)
	for i := range j.Rules.groups {
		if g := &j.Rules.groups[i]; g.mask&j.unsettled != 0 {
			if j.verdicts[i], err = j.groupDrops(ctx, g); err != nil {
				return false, err
			}
		}
		drops = drops || j.verdicts[i]
	}
	j.unsettled = 0
	for i := range j.Rules.comparisons {
		drops = drops || j.comparisonDrops(&j.Rules.comparisons[i])
	}
	return drops, nil
}

func (j *Judge) comparisonDrops(c *comparison) bool {
	return bytes.Equal(j.text(&c.source), j.values[c.target]) != c.keep
}

// allocate gives all the buffers room for ordinary values, in one piece.
func (j *Judge) allocate() {
	const each = 48
	room := make([]byte, each*(len(j.Rules.names)+2))
	for i := range j.Rules.names {
		j.values[i], room = room[:0:each], room[each:]
	}
	j.joined, j.unsettled = room[:0], math.MaxUint32
}

// read finds the values of the labels that the rules name, in one pass.
func (j *Judge) read(series model.Labels) {
	r := j.Rules
	var present uint32
	for all := uint32(1)<<len(r.names) - 1; present != all; {
		name, value, rest, ok := series.Next()
		if !ok {
			break
		}
		series = rest
		for candidates := r.byInitial[name[0]]; candidates != 0; candidates &= candidates - 1 {
			if i := bits.TrailingZeros16(candidates); r.names[i] == string(name) {
				present |= 1 << i
				if !bytes.Equal(j.values[i], value) {
					j.values[i], j.unsettled = append(j.values[i][:0], value...), j.unsettled|1<<i
				}
			}
		}
	}
	for gone := j.present &^ present; gone != 0; gone &= gone - 1 {
		i := bits.TrailingZeros32(gone)
		j.values[i], j.unsettled = j.values[i][:0], j.unsettled|1<<i
	}
	j.present = present
}

func (j *Judge) text(s *source) []byte {
	if len(s.labels) == 1 {
		return j.values[s.labels[0]]
	}
	j.joined = append(j.joined[:0], j.values[s.labels[0]]...)
	for _, i := range s.labels[1:] {
		j.joined = append(append(j.joined, s.separator...), j.values[i]...)
	}
	return j.joined
}

func (j *Judge) groupDrops(ctx context.Context, g *group) (bool, error) {
	text := j.text(&g.source)
	hash := xxh3.Hash128Seed(text, g.seed)
	slot := &j.Memo[hash.Lo%uint64(len(j.Memo))]
	if known := slot.Load(); known|1 == hash.Hi|1 {
		return known&1 == 1, nil
	}
	for _, m := range g.matchers {
		interruptible := regex.NewMatcher(m)
		kept, err := interruptible.Accepts(ctx, text)
		if err != nil {
			return false, err
		}
		if !kept {
			slot.Store(hash.Hi | 1)
			return true, nil
		}
	}
	slot.Store(hash.Hi &^ 1)
	return false, nil
}
