package index

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

const (
	// A Listing works through lists of postings only while they are this many times shorter than the list of all docs,
	// which it can read in order.
	scanAdvantage = 8
	// valuesPerName is how many of a name's oldest values, and of its newest, are sampled.
	valuesPerName = 4
	// sampledValues is how many values of a label show whether most of them occur.
	sampledValues = 64
	docsPerBatch  = 16 * seriesPerLock
)

// A Listing finds which labels occur among the series of some partitions that pass a test, such as having lived in a
// span of time. Testing every series would be simple, but one series that passes is enough to show that a label
// occurs. So it first tests the oldest and the newest series of each label, and then only those of the labels
// that are still in question.
type Listing struct {
	search  Search
	counter *LabelCounter
	filter  func(partition int) seriestable.SlotFilter
	passes  func(partition int, series []Candidate) []Candidate

	byPartition [][]Candidate
	docs        []Doc
}

// A Candidate is a series that a Listing wants tested.
type Candidate struct {
	Ref
	doc Doc
}

// NewListing returns a Listing, for use until the view is closed. passes is given some series of the ith partition,
// and returns those that pass. It may filter them in place, and is called without the index's lock.
// filter is a quick first test, for when all the series must be gone through.
func (v View) NewListing(
	partitions []model.Partition, filter func(i int) seriestable.SlotFilter, passes func(i int, series []Candidate) []Candidate,
) *Listing {
	l := &Listing{search: Search{view: v}, counter: v.NewLabelCounter(), filter: filter, passes: passes, byPartition: make([][]Candidate, len(partitions))}
	l.search.rank(partitions)
	return l
}

// Len is at least the number of series in the view.
func (v View) Len() int {
	v.ix.mu.RLock()
	defer v.ix.mu.RUnlock()
	return v.docs.len()
}

// Values returns a counter that has every value of a label that occurs, and other labels that do.
func (l *Listing) Values(ctx context.Context, name string) (*LabelCounter, error) {
	id, values, ok := l.search.lookUp(name, "")
	if !ok {
		return l.counter, nil
	}
	if values > l.search.view.Len()/scanAdvantage {
		return l.counter, l.testAll(ctx)
	}
	pairs := l.search.readList(nil, id)
	// If most values do not occur, as with the pods of the last hour, all their series must be tested anyway.
	var sample []uint32
	for i := 0; i < len(pairs); i += 1 + len(pairs)/sampledValues {
		sample = append(sample, pairs[i])
	}
	sampled := len(sample)
	if err := l.testEnds(ctx, sample); err != nil {
		return nil, err
	}
	if absent := len(slices.DeleteFunc(sample, l.counter.has)); sampled < len(pairs) && absent <= sampled/2 {
		if err := l.testEnds(ctx, pairs); err != nil {
			return nil, err
		}
	}
	return l.counter, l.testPostings(ctx, slices.DeleteFunc(pairs, l.counter.has))
}

// Names returns a counter that has a label of every name that occurs, and only labels that do.
func (l *Listing) Names(ctx context.Context) (*LabelCounter, error) {
	var pairsByName [][]uint32
	var sample []uint32
	for _, name := range l.search.view.names() {
		pairs := l.search.readList(nil, name)
		pairsByName = append(pairsByName, pairs)
		oldest := min(valuesPerName, len(pairs))
		sample = append(sample, pairs[:oldest]...)
		sample = append(sample, pairs[max(oldest, len(pairs)-valuesPerName):]...)
	}
	if err := l.testEnds(ctx, sample); err != nil {
		return nil, err
	}
	var inQuestion []uint32
	for _, pairs := range pairsByName {
		if !slices.ContainsFunc(pairs, l.counter.has) {
			inQuestion = append(inQuestion, pairs...)
		}
	}
	return l.counter, l.testPostings(ctx, inQuestion)
}

func (v View) names() (ids []uint32) {
	for id, more := 0, true; more; {
		v.reading(func() {
			for end := min(id+docsPerBatch, len(v.pairs)); id < end; id++ {
				// A name is interned after its first pair, so none has the number 0.
				if v.pairs[id].name == 0 {
					ids = append(ids, uint32(id))
				}
			}
			more = id < len(v.pairs)
		})
	}
	return ids
}

func (t *LabelCounter) has(pair uint32) bool { return int(pair) < len(t.counts) && t.counts[pair] > 0 }

// testEnds tests the oldest and the newest series that each pair has in the partitions, unless it is known to occur.
func (l *Listing) testEnds(ctx context.Context, pairs []uint32) error {
	v := l.search.view
	owned := func(d Doc) bool { return l.search.rankOf(v.docs.ownerOf(d)) > 0 }
	var postings, ends []Doc
	// The newest of all is known without reading the list, and nearly always settles it.
	for some := range slices.Chunk(pairs, seriesPerLock) {
		v.each(some, func(pair uint32) {
			if !l.counter.has(pair) {
				ends = append(ends, v.pairs[pair].last)
			}
		})
		if err := l.test(ctx, ends); err != nil {
			return err
		}
		ends = ends[:0]
	}
	read := 0
	for i, pair := range pairs {
		if !l.counter.has(pair) {
			postings = l.search.readList(postings[:0], pair)
			read += len(postings)
			v.reading(func() {
				if first := slices.IndexFunc(postings, owned); first >= 0 {
					last := len(postings) - 1
					for !owned(postings[last]) {
						last--
					}
					ends = append(ends, postings[first], postings[last])
				}
			})
		}
		// A series that passes also settles its other labels, whose lists then need not be read.
		if read >= docsPerBatch || i == len(pairs)-1 {
			if err := l.test(ctx, ends); err != nil {
				return err
			}
			ends = ends[:0]
			read = 0
		}
	}
	return nil
}

// testPostings tests at least all the series that have any of some pairs.
func (l *Listing) testPostings(ctx context.Context, pairs []uint32) error {
	v := l.search.view
	most := v.Len() / scanAdvantage
	postings := len(pairs)
	if postings <= most {
		postings = 0
		v.each(pairs, func(id uint32) { postings += int(v.pairs[id].count) })
	}
	if postings > most {
		return l.testAll(ctx)
	}
	var docs []Doc
	for _, pair := range pairs {
		docs = l.search.readList(docs, pair)
	}
	for some := range slices.Chunk(docs, docsPerBatch) {
		if err := l.test(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

func (l *Listing) testAll(ctx context.Context) error {
	v := l.search.view
	// The first filter is for the series of other partitions, and passes none.
	byRank := []seriestable.SlotFilter{nil}
	for i := range l.byPartition {
		byRank = append(byRank, l.filter(i))
	}
	docs := make([]Doc, 0, docsPerBatch)
	for start, end := 0, v.Len(); start < end; start += docsPerBatch {
		docs = docs[:0]
		v.reading(func() {
			for row, in := range v.docs.rowsWithin(Doc(start), Doc(min(start+docsPerBatch, end))) {
				filter := byRank[l.search.rankOf(row.owner)]
				for d := in.start; d < in.end; d++ {
					if filter.Passes(row.slotOf(d)) {
						docs = append(docs, d) // test passes over it if it has been removed.
					}
				}
			}
		})
		if err := l.test(ctx, docs); err != nil {
			return err
		}
	}
	return nil
}

// test counts the labels of those of some docs that are in the partitions, and pass.
func (l *Listing) test(ctx context.Context, docs []Doc) error {
	v := l.search.view
	v.reading(func() {
		for _, d := range docs {
			if rank := l.search.rankOf(v.docs.ownerOf(d)); rank > 0 {
				l.byPartition[rank-1] = append(l.byPartition[rank-1], Candidate{v.docs.refOf(d), d})
			}
		}
	})
	l.docs = l.docs[:0]
	for i, series := range l.byPartition {
		if len(series) == 0 {
			continue
		}
		for _, c := range l.passes(i, series) {
			l.docs = append(l.docs, c.doc)
		}
		l.byPartition[i] = series[:0]
	}
	if err := l.counter.Add(ctx, l.docs); err != nil {
		return err
	}
	return ctx.Err()
}
