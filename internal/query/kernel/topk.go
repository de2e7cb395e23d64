package kernel

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/ctxsort"
)

// topK is the Aggregator of topk and bottomk. The best k of all series are among the best k of each node, so a
// node sends only those, at the steps where they are among its best. Ties go to the lesser labels, so the result
// does not depend on where the series are stored.
type topK struct {
	Grouping
	k, steps int
	sign     float64
	// anyWillDo makes it limitk, for which all values tie.
	anyWillDo bool

	// A group is in one of these two. It needs no heaps until it has more than k series, and many never have,
	// such as those of the common topk by (pod) (1, kube_pod_info).
	unranked map[string][]Row
	heaps    map[string][][]candidate // by group and step; the worst comes first
	labels   []model.Labels           // of every series that was ever a candidate
	size     int64
	key      model.Labels
	row      []float64
}

// bytesPerCandidate allows for a candidate, for its rankedValue at the end, and for the spare room of their slices.
const bytesPerCandidate = 64

// maxUnranked bounds the work of giving a group its heaps, which cannot pause.
const maxUnranked = 16

type candidate struct {
	score  float64 // the value times the sign
	series int
}

func newTopK(f Aggregation, steps int) *topK {
	t := &topK{Grouping: f.Grouping, k: f.K, steps: steps, sign: 1, unranked: map[string][]Row{}, heaps: map[string][][]candidate{}}
	t.anyWillDo = f.Op == "limitk"
	if f.Op == "bottomk" {
		t.sign = -1
	}
	return t
}

func (t *topK) compareScores(a, b candidate) int {
	if t.anyWillDo {
		return 0
	}
	return cmp.Compare(a.score, b.score)
}

// compare is negative if a is the worse. NaN is worst of all.
func (t *topK) compare(a, b candidate) int {
	if c := t.compareScores(a, b); c != 0 {
		return c
	}
	return t.labels[b.series].Compare(t.labels[a.series])
}

func (t *topK) Add(l model.Labels, row []float64) error {
	t.key = t.Append(t.key[:0], l)
	heaps, ok := t.heaps[string(t.key)]
	if ok {
		t.rank(heaps, l, row)
		return nil
	}
	// At a single step the result is in order of rank, so even a small group is ranked.
	earlier := t.unranked[string(t.key)]
	if t.steps > 1 && len(earlier) < min(t.k, maxUnranked) {
		t.unranked[string(t.key)] = append(earlier, Row{slices.Clone(l), slices.Clone(row)})
		t.size += int64(2*entryOverhead + len(t.key) + len(l) + 8*t.steps)
		return nil
	}
	delete(t.unranked, string(t.key))
	heaps = make([][]candidate, t.steps)
	t.heaps[string(t.key)] = heaps
	t.size += int64(entryOverhead + len(t.key) + 24*t.steps)
	for _, r := range earlier {
		t.rank(heaps, r.Labels, r.Values)
	}
	t.rank(heaps, l, row)
	return nil
}

// rank offers a series to its group's heap at each step.
func (t *topK) rank(heaps [][]candidate, l model.Labels, row []float64) {
	number := len(t.labels)
	placed := false
	t.labels = append(t.labels, l)
	rival, losesTie := -1, false // spares comparing the same labels at every step
	for i, v := range row {
		if !Present(v) {
			continue
		}
		p := candidate{t.sign * v, number}
		heap := heaps[i]
		if len(heap) < t.k {
			heaps[i] = t.push(heap, p)
			placed = true
			t.size += bytesPerCandidate
			continue
		}
		c := t.compareScores(p, heap[0])
		if c == 0 && heap[0].series != rival {
			rival, losesTie = heap[0].series, t.compare(p, heap[0]) < 0
		}
		if c > 0 || (c == 0 && !losesTie) {
			t.replaceWorst(heap, p)
			placed = true
		}
	}
	if placed {
		t.labels[number] = slices.Clone(l)
		t.size += int64(24 + len(l))
	} else {
		t.labels = t.labels[:number]
	}
}

func (t *topK) push(heap []candidate, p candidate) []candidate {
	heap = append(heap, p)
	for i := len(heap) - 1; i > 0 && t.compare(heap[i], heap[(i-1)/2]) < 0; i = (i - 1) / 2 {
		heap[i], heap[(i-1)/2] = heap[(i-1)/2], heap[i]
	}
	return heap
}

func (t *topK) replaceWorst(heap []candidate, p candidate) {
	i := 0
	for child := 1; child < len(heap); child = 2*i + 1 {
		if child+1 < len(heap) && t.compare(heap[child+1], heap[child]) < 0 {
			child++
		}
		if t.compare(heap[child], p) > 0 {
			break
		}
		heap[i], i = heap[child], child
	}
	heap[i] = p
}

// rankedValue is a series' value at a step at which it is among the best.
type rankedValue struct {
	step  int
	value float64
}

// rankedValues returns each series' ranked values, and the series that have any. At a single step those are in order of rank.
func (t *topK) rankedValues(ctx context.Context) (ranked [][]rankedValue, order []int, _ error) {
	ranked = make([][]rankedValue, len(t.labels))
	keys := slices.Collect(maps.Keys(t.heaps))
	if err := ctxsort.Func(ctx, keys, func(a, b string) int { return model.Labels(a).Compare(model.Labels(b)) }); err != nil {
		return nil, nil, err
	}
	for _, key := range keys {
		for step, heap := range t.heaps[key] {
			var err error
			if t.steps == 1 {
				heap = slices.Clone(heap)
				err = ctxsort.Func(ctx, heap, func(a, b candidate) int { return t.compare(b, a) })
			}
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return nil, nil, err
			}
			for _, p := range heap {
				if ranked[p.series] == nil {
					order = append(order, p.series)
				}
				ranked[p.series] = append(ranked[p.series], rankedValue{step, t.sign * p.score})
			}
		}
	}
	return ranked, order, nil
}

// winners yields each series that is among the best at some step, in a row that it reuses.
func (t *topK) winners(ctx context.Context, yield func(model.Labels, []float64)) error {
	ranked, order, err := t.rankedValues(ctx)
	if err != nil {
		return err
	}
	row := make([]float64, t.steps)
	for _, number := range order {
		if err := ctx.Err(); err != nil {
			return err
		}
		Fill(row, Absent())
		for _, s := range ranked[number] {
			row[s.step] = s.value
		}
		yield(t.labels[number], row)
	}
	for _, group := range t.unranked {
		for _, r := range group {
			if err := ctx.Err(); err != nil {
				return err
			}
			yield(r.Labels, r.Values)
		}
	}
	return nil
}

func (t *topK) AppendTo(ctx context.Context, dst []byte) ([]byte, error) {
	err := t.winners(ctx, func(l model.Labels, row []float64) { dst = AppendRow(dst, l, row) })
	return dst, err
}

func (t *topK) Merge(r *codec.Reader) error {
	if t.row == nil {
		t.row = make([]float64, t.steps)
	}
	l := r.Bytes()
	readColumn(r, t.row)
	if r.Err() != nil {
		return r.Err()
	}
	// Any series merged may end up with a row of its own.
	t.size += int64(8 * t.steps)
	return t.Add(l, t.row)
}

func (t *topK) Rows(ctx context.Context) (rows []Row, err error) {
	err = t.winners(ctx, func(l model.Labels, row []float64) { rows = append(rows, Row{l, slices.Clone(row)}) })
	if err != nil || t.steps == 1 {
		return rows, err
	}
	return Sorted(ctx, rows)
}

func (t *topK) Size() int64 { return t.size }

func (*topK) Release() {}
