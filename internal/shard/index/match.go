package index

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/prefetch"
)

// Literals appends the values that m accepts, if they can be listed.
func Literals(dst []string, m *labels.Matcher) []string {
	switch m.Type {
	case labels.MatchEqual:
		return append(dst, m.Value)
	case labels.MatchRegexp:
		return append(dst, m.SetMatches()...)
	}
	return dst
}

// A Search holds the result of Match, and buffers for the next. The zero Search is ready.
type Search struct {
	view  View
	terms []term
	// from is the first doc to look at, and ofAll says that every partition is asked for.
	from    Doc
	ofAll   bool
	ranks   []uint32 // by owner: its place among the partitions asked for, from 1
	ends    []int    // by rank: where its docs end
	docs    []Doc
	spare   []uint32
	pairs   []uint32
	text    []byte
	strings []string
	batch   batch
	// found is the docs that satisfy the terms so far, and listed those of the next term.
	found, listed, both []run
	sorter              runSorter
}

// A term is a matcher, as far as the index has resolved it.
type term struct {
	matcher  regex.Matcher
	name     uint32
	values   int  // how many values the name has
	required bool // only series with the label match
	// Once listed, a required term is the pairs that it accepts, ascending, which cost docs have.
	pairs []uint32
	cost  int
}

const unlisted = math.MaxInt

// accepts is for a term that is listed.
func (t *term) accepts(pair uint32) bool {
	_, ok := slices.BinarySearch(t.pairs, pair)
	return ok
}

// Of returns the series found in the ith partition asked for, oldest first.
func (s *Search) Of(i int) []Doc { return s.docs[s.ends[i]:s.ends[i+1]] }

// Match finds the series of some distinct partitions that satisfy every matcher.
//
// It takes the docs of the most selective term, and narrows them by each other
// term: by its lists where those are short, and otherwise by the docs' own labels.
func (s *Search) Match(ctx context.Context, v View, partitions []model.Partition, matchers []*labels.Matcher) error {
	s.view = v
	defer s.end()
	s.rank(partitions)
	err := s.find(ctx, matchers)
	if err == nil {
		s.group(len(partitions))
	}
	return err
}

// matchFrom leaves in s.docs the series of any partition, from one doc on, that satisfy every matcher.
func (s *Search) matchFrom(ctx context.Context, v View, from Doc, matchers []*labels.Matcher) error {
	s.view, s.from, s.ofAll = v, from, true
	defer s.end()
	return s.find(ctx, matchers)
}

func (s *Search) find(ctx context.Context, matchers []*labels.Matcher) error {
	s.docs = s.docs[:0]
	if !s.resolve(matchers) {
		return nil
	}
	return s.narrow(ctx)
}

func (s *Search) end() {
	s.view, s.from, s.ofAll = View{}, 0, false
	clear(s.terms)
}

func (s *Search) rank(partitions []model.Partition) {
	s.ranks = s.ranks[:0]
	for i, p := range partitions {
		if missing := int(p) + 2 - len(s.ranks); missing > 0 {
			s.ranks = append(s.ranks, make([]uint32, missing)...)
		}
		s.ranks[p+1] = uint32(i + 1)
	}
}

func (s *Search) rankOf(owner uint32) uint32 {
	if s.ofAll {
		return min(owner, 1)
	}
	if int(owner) < len(s.ranks) {
		return s.ranks[owner]
	}
	return 0
}

// resolve makes the terms, and reports whether any series can match.
func (s *Search) resolve(matchers []*labels.Matcher) bool {
	s.terms = s.terms[:0]
	s.pairs = s.pairs[:0]
	for _, m := range matchers {
		t := term{matcher: regex.NewMatcher(m), required: !m.Matches(""), cost: unlisted}
		var ok bool
		t.name, t.values, ok = s.lookUp(m.Name, "")
		if !ok && t.required {
			return false
		} else if !ok {
			continue
		}
		s.strings = Literals(s.strings[:0], m)
		if t.required && len(s.strings) > 0 {
			start := len(s.pairs)
			t.cost = 0
			for _, value := range s.strings {
				if id, count, ok := s.lookUp(m.Name, value); ok {
					s.pairs = append(s.pairs, id)
					t.cost = t.cost + count
				}
			}
			slices.Sort(s.pairs[start:])
			t.pairs = slices.Compact(s.pairs[start:])
		}
		s.terms = append(s.terms, t)
	}
	return true
}

func (s *Search) lookUp(name, value string) (id uint32, count int, ok bool) {
	s.text = model.AppendLabel(s.text[:0], name, value)
	v := s.view
	v.ix.mu.RLock()
	defer v.ix.mu.RUnlock()
	id, ok = v.find(v.ix.hash(s.text), s.text)
	if ok {
		count = int(v.pairs[id].count)
	}
	return id, count, ok
}

func (s *Search) narrow(ctx context.Context) error {
	cheapest := unlisted
	for i := range s.terms {
		cheapest = min(cheapest, s.terms[i].cost)
	}
	if s.from > 0 && slices.ContainsFunc(s.terms, s.hasOnlyEarlier) {
		return nil
	}
	recent := unlisted
	if s.from > 0 {
		recent = s.view.Len() - int(s.from)
	}
	for i := range s.terms {
		// Listing ends once the lists are several times as long as the docs that they could rule out.
		if t, docs := &s.terms[i], min(cheapest, recent); t.required && t.cost == unlisted && len(s.pairs)/4 < docs {
			if err := s.listValues(ctx, t, docs); err != nil {
				return err
			}
			cheapest = min(cheapest, t.cost)
		}
	}
	slices.SortFunc(s.terms, func(a, b term) int { return cmp.Compare(a.cost, b.cost) })
	rest := s.terms
	if cheapest == unlisted {
		s.docs = s.view.scan(s.docs, s.from, func(owner uint32) bool { return s.rankOf(owner) > 0 })
	} else {
		var err error
		if rest, err = s.narrowByLists(ctx); err != nil {
			return err
		}
		s.docs = appendNumbers(s.docs, s.found)
	}
	s.keepOwned()
	for i := range rest {
		if err := s.filter(ctx, &rest[i]); err != nil {
			return err
		}
	}
	return nil
}

// labelCost is how many docs of a list can be read in the time that one doc's labels take, at least.
const labelCost = 20

// narrowByLists fills s.found by the cheapest terms, and returns the others.
func (s *Search) narrowByLists(ctx context.Context) (rest []term, _ error) {
	s.found = s.union(s.found[:0], s.terms[0].pairs, s.from)
	rest = s.terms[1:]
	for isHashed := false; len(rest) > 0; rest = rest[1:] {
		if i := slices.IndexFunc(rest, s.isForHashes); i >= 0 && !isHashed {
			if err := s.keepMetrics(ctx, rest[i].pairs); err != nil {
				return nil, err
			}
			isHashed = true
		}
		if rest[0].cost >= labelCost*countNumbers(s.found) {
			break
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		s.listed = s.union(s.listed[:0], rest[0].pairs, s.found[0].start)
		s.found, s.both = intersect(s.both[:0], s.found, s.listed), s.found
	}
	return rest, nil
}

const mostHashedMetrics = 8

// isForHashes reports whether a term names a few metrics, and keepMetrics would leave so few docs that their labels are
// quicker to read than those metrics' lists.
func (s *Search) isForHashes(t term) bool {
	if t.matcher.Name != model.MetricName || t.cost == unlisted || len(t.pairs) > mostHashedMetrics {
		return false
	}
	found := countNumbers(s.found)
	return t.cost >= labelCost*found || (t.cost >= found && 2*labelCost*found < s.view.Len())
}

// keepMetrics drops from s.found nearly all docs that have none of some metrics' pairs, by the hash that each doc has. A service's
// docs are of all metrics, and that is far quicker than reading either their labels or the list of a large tenant's metric.
func (s *Search) keepMetrics(ctx context.Context, pairs []uint32) error {
	const docsPerLock, runsAhead = 32 * seriesPerLock, 8
	v, hashes := s.view, make([]uint16, 0, mostHashedMetrics)
	v.each(pairs, func(id uint32) { hashes = append(hashes, v.docs.docs[v.pairs[id].last].metric) })
	kept := s.both[:0]
	for rest := s.found; len(rest) > 0; {
		v.reading(func() {
			for left := uint32(docsPerLock); left > 0 && len(rest) > 0; {
				next := rest[min(len(rest)-1, runsAhead)]
				prefetch.Slice(v.docs.docs[next.start:next.end:next.end])
				some := run{rest[0].start, min(rest[0].end, rest[0].start+left)}
				kept, left = v.docs.appendOfMetrics(kept, some, hashes), left-(some.end-some.start)
				if rest[0].start = some.end; some.end == rest[0].end {
					rest = rest[1:]
				}
			}
		})
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	s.found, s.both = kept, s.found
	return nil
}

// hasOnlyEarlier reports whether a term is listed, and all its docs are before the first that is looked at.
func (s *Search) hasOnlyEarlier(t term) bool {
	var last Doc
	s.view.each(t.pairs, func(id uint32) { last = max(last, s.view.pairs[id].last) })
	return t.cost != unlisted && last < s.from
}

// keepOwned drops the docs of other partitions. It reads a batch of owners
// before it looks at any, so that their cache misses overlap.
func (s *Search) keepOwned() {
	var owners [seriesPerLock]uint32
	v, all := s.view, s.docs
	s.docs = s.docs[:0]
	for docs := range slices.Chunk(all, seriesPerLock) {
		v.reading(func() {
			for i, d := range docs {
				owners[i] = v.docs.ownerOf(d)
			}
		})
		for i, d := range docs {
			if s.rankOf(owners[i]) > 0 {
				s.docs = append(s.docs, d)
			}
		}
	}
}

// listValues tries a term on every value of its name that it could accept. It leaves the term unlisted if that would be
// more work than trying it on so many docs.
func (s *Search) listValues(ctx context.Context, t *term, docs int) (err error) {
	// Ruling out so many values by their openings costs less than reading the labels of one doc.
	const openingsPerDoc = 8
	var prefix string
	if t.matcher.Type == labels.MatchRegexp {
		prefix = t.matcher.Prefix()
	}
	switch {
	case prefix != "" && t.values > leastUnsorted && s.view.sorted.unsorted(t.name, t.values)/openingsPerDoc < docs:
		s.spare, err = s.withPrefix(ctx, s.spare[:0], t.name, prefix, docs)
	case t.values < docs || (prefix != "" && t.values/openingsPerDoc < docs):
		s.spare = s.view.keepPossible(s.readList(s.spare[:0], t.name), prefix)
	default:
		return nil
	}
	if err != nil || len(s.spare) >= docs {
		return err
	}
	start := len(s.pairs)
	t.cost = 0
	for ids := range slices.Chunk(s.spare, seriesPerLock) {
		if err := ctx.Err(); err != nil {
			return err
		}
		s.batch.reset()
		s.view.prefetchPairs(ids)
		s.view.each(ids, func(id uint32) { s.batch.add(s.view.version, id) })
		for _, l := range s.batch.labels {
			accepted, err := t.matcher.Accepts(ctx, s.batch.value(l))
			if err != nil {
				return err
			}
			if accepted {
				s.pairs = append(s.pairs, l.pair)
				t.cost = t.cost + int(l.count)
			}
		}
	}
	t.pairs = s.pairs[start:]
	return nil
}

// keepPossible drops from some pairs most of those whose values lack a prefix.
func (v View) keepPossible(pairs []uint32, prefix string) []uint32 {
	want, mask := openingOf([]byte(prefix))
	kept := pairs[:0]
	for some := range slices.Chunk(pairs, 32*seriesPerLock) {
		v.reading(func() {
			for _, id := range some {
				if v.openings[id]&mask == want {
					kept = append(kept, id)
				}
			}
		})
	}
	return kept
}

// A batch is labels copied out of the index, so that no regular expression runs under its lock.
type batch struct {
	labels []label
	values []byte
}

type label struct {
	pair, count uint32
	start, end  int
}

func (b *batch) reset() {
	b.labels = b.labels[:0]
	b.values = b.values[:0]
}

func (b *batch) add(e *version, id uint32) {
	_, value, _, _ := e.textOf(id).Next()
	b.labels = append(b.labels, label{id, e.pairs[id].count, len(b.values), len(b.values) + len(value)})
	b.values = append(b.values, value...)
}

func (b *batch) value(l label) []byte { return b.values[l.start:l.end] }

func (s *Search) readList(dst []uint32, id uint32) []uint32 {
	s.listed = s.readRuns(s.listed[:0], id, 0)
	return appendNumbers(dst, s.listed)
}

// union fills the empty dst, ascending, with the docs from one on that have any of some distinct pairs of one name.
func (s *Search) union(dst []run, pairs []uint32, from Doc) []run {
	for _, id := range pairs {
		dst = s.readRuns(dst, id, from)
	}
	if len(pairs) < 2 || len(dst) == 0 {
		return dst
	}
	return s.sorter.sort(dst)
}

// filter keeps the docs whose labels satisfy a term.
func (s *Search) filter(ctx context.Context, t *term) error {
	e := s.view.version
	var verdicts [256]struct {
		pair    uint32 // plus one
		matches bool
	}
	all := s.docs
	s.docs = s.docs[:0]
	for docs := range slices.Chunk(all, seriesPerLock) {
		if err := ctx.Err(); err != nil {
			return err
		}
		s.view.Prefetch(docs)
		if t.cost != unlisted {
			s.view.each(docs, func(d Doc) {
				s.spare = e.docs.pairsOf(s.spare[:0], d)
				if slices.ContainsFunc(s.spare, t.accepts) {
					s.docs = append(s.docs, d)
				}
			})
			continue
		}
		s.batch.reset()
		s.view.each(docs, func(d Doc) {
			s.spare = e.docs.pairsOf(s.spare[:0], d)
			if i := slices.IndexFunc(s.spare, func(id uint32) bool { return e.pairs[id].name == t.name }); i >= 0 {
				s.batch.add(e, s.spare[i])
			} else {
				s.batch.add(e, t.name) // whose value is empty
			}
		})
		for i, l := range s.batch.labels {
			v := &verdicts[l.pair%uint32(len(verdicts))]
			if v.pair != l.pair+1 {
				accepted, err := t.matcher.Accepts(ctx, s.batch.value(l))
				if err != nil {
					return err
				}
				v.pair = l.pair + 1
				v.matches = accepted
			}
			if v.matches {
				s.docs = append(s.docs, docs[i])
			}
		}
	}
	return nil
}

// group orders the docs by partition, and drops any that were removed meanwhile.
func (s *Search) group(partitions int) {
	s.ends = append(s.ends[:0], make([]int, partitions+2)...)
	ranks := s.pairs[:0]
	s.view.each(s.docs, func(d Doc) {
		rank := s.rankOf(s.view.docs.ownerOf(d))
		ranks = append(ranks, rank)
		s.ends[rank+1]++
	})
	for rank := range partitions {
		s.ends[rank+1] += s.ends[rank]
	}
	grouped := slices.Grow(s.spare[:0], len(s.docs))[:len(s.docs)]
	for i, d := range s.docs {
		grouped[s.ends[ranks[i]]] = d
		s.ends[ranks[i]]++
	}
	s.docs, s.spare = grouped, s.docs
	s.pairs = ranks
}
