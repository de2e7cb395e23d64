package pipeline

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/schema"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// JoinKind says how a Join treats a row and its partner.
type JoinKind byte

// The kinds of join. In all but OneToMany, the pipeline's rows are the left side of the operator.
const (
	OneToOne  JoinKind = iota
	ManyToOne          // group_left
	OneToMany          // group_right
	And
	Unless
	joinKinds
)

// Join is an operator between two vectors, as a hash join. One side, the partners, is computed first and
// indexed by the labels on which series match. The other side goes through the pipeline.
//
// If the series do not match as the query says they do, the result is kernel.ErrNeedsEngine, so that Prometheus's
// engine can say what is wrong.
type Join struct {
	Kind JoinKind
	// Op is the arithmetic or the comparison. And and Unless have none.
	Op kernel.Op
	// On picks the labels by which series match.
	On kernel.Grouping
	// Include names the labels that the result takes from the partner.
	Include  []string
	Partners []kernel.EncodedRow
}

// filters reports whether the join only drops values.
func (j *Join) filters() bool { return j.Kind == And || j.Kind == Unless }

func (j *Join) keepsName() bool { return j.filters() || j.Op.KeepsName() }

// IncludesName reports whether results can take a metric's name, type or unit from their partners.
func (j *Join) IncludesName() bool { return slices.ContainsFunc(j.Include, schema.IsMetadataLabel) }

// appendPartnerLabels appends those of a partner's labels that the join looks at.
func (j *Join) appendPartnerLabels(dst, l model.Labels) model.Labels {
	for name, value := range l.All() {
		if j.On.Picks(name) || contains(j.Include, name) {
			dst = model.AppendLabel(dst, name, value)
		}
	}
	return dst
}

// PartnerBytes is about the size of the partners in a request. It stops counting once that is over the limit.
func (j *Join) PartnerBytes(ctx context.Context, limit int) (bytes int, _ error) {
	for _, p := range j.Partners {
		bytes += len(p.Column)
	}
	var kept model.Labels
	for i := 0; i < len(j.Partners) && bytes <= limit; i++ {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		kept = j.appendPartnerLabels(kept[:0], j.Partners[i].Labels)
		bytes += len(kept)
	}
	return bytes, nil
}

// appendResultLabels appends the labels of the result of a row and its partner.
func (j *Join) appendResultLabels(dst, own, partner model.Labels) model.Labels {
	dropName := !j.Op.KeepsName()
	if len(j.Include) == 0 {
		partner = nil
	}
	// takeFromPartner appends the included labels that sort before a name, or all that are left if it is nil.
	takeFromPartner := func(before []byte) {
		for {
			name, value, rest, ok := partner.Next()
			if !ok || (before != nil && string(name) >= string(before)) {
				return
			}
			if contains(j.Include, name) {
				dst = model.AppendLabel(dst, name, value)
			}
			partner = rest
		}
	}
	for name, value := range own.All() {
		if j.keepsOwn(name) && !(dropName && schema.IsMetadataLabel(string(name))) {
			takeFromPartner(name)
			dst = model.AppendLabel(dst, name, value)
		}
	}
	takeFromPartner(nil)
	return dst
}

// keepsOwn reports whether the result has a label of the row.
func (j *Join) keepsOwn(name []byte) bool {
	if j.Kind == OneToOne {
		return contains(j.On.Labels, name) != j.On.Without
	}
	return !contains(j.Include, name)
}

func contains(names []string, name []byte) bool {
	return slices.ContainsFunc(names, func(n string) bool { return n == string(name) })
}

// bytesPerPartner is about what a partner takes in a Join and in a partnerIndex, apart from its bytes.
const bytesPerPartner = 104

// partnerIndex finds a join's partners by their keys. As series are, keys are known by their 128-bit hashes.
// A key has several partners if they took turns, as when a pod's labels change.
type partnerIndex struct {
	partners []kernel.EncodedRow
	// last has the last partner of each key, and previous the one before each partner. Both count from 1.
	last     map[xxh3.Uint128]int32
	previous []int32
	// merged has, for And and Unless, one row for each last partner that is not its key's only one.
	merged map[int32][]float64
}

func newPartnerIndex(ctx context.Context, j *Join, steps int, grow func(int64) error) (*partnerIndex, error) {
	if err := grow(int64(bytesPerPartner * len(j.Partners))); err != nil {
		return nil, err
	}
	x := &partnerIndex{
		partners: j.Partners, last: make(map[xxh3.Uint128]int32, len(j.Partners)), previous: make([]int32, len(j.Partners)),
	}
	var key model.Labels
	var shared []xxh3.Uint128
	for i, p := range j.Partners {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		key = j.On.Append(key[:0], p.Labels)
		hash := xxh3.Hash128(key)
		before := x.last[hash]
		x.previous[i] = before
		x.last[hash] = int32(i + 1)
		if before != 0 && x.previous[before-1] == 0 {
			shared = append(shared, hash)
		}
	}
	if len(shared) == 0 {
		return x, nil
	}
	return x, x.mergeShared(ctx, shared, j.filters(), steps, grow)
}

// mergeShared looks at the keys that have several partners. If those may overlap, it merges their rows.
// If they may not, it checks that they do not.
func (x *partnerIndex) mergeShared(ctx context.Context, keys []xxh3.Uint128, mayOverlap bool, steps int, grow func(int64) error) error {
	x.merged = map[int32][]float64{}
	all := make([]float64, steps)
	row := make([]float64, steps)
	for _, key := range keys {
		kernel.Fill(all, kernel.Absent())
		for n := x.last[key]; n != 0; n = x.previous[n-1] {
			if err := ctx.Err(); err != nil {
				return err
			}
			x.partners[n-1].Decode(row)
			if !kernel.Overlay(all, row) && !mayOverlap {
				return kernel.ErrNeedsEngine
			}
		}
		if mayOverlap {
			if err := grow(int64(bytesPerPartner + 8*steps)); err != nil {
				return err
			}
			x.merged[x.last[key]] = slices.Clone(all)
		}
	}
	return nil
}

// join takes a row through the Join that is stage i, and its results through the stages after it.
func (w *Worker) join(ctx context.Context, i int, l model.Labels, row []float64) error {
	j := w.run.Stages[i].Join
	index := w.run.indexes[i]
	s := &w.stages[i]
	w.key = j.On.Append(w.key[:0], l)
	key := xxh3.Hash128(w.key)
	if j.filters() {
		index.filter(row, index.last[key], j.Kind == And, s.row)
		return w.runStages(ctx, i+1, l, row)
	}
	for n := index.last[key]; n != 0; n = index.previous[n-1] {
		partner := index.partners[n-1]
		partner.Decode(s.row)
		s.labels = j.appendResultLabels(s.labels[:0], l, partner.Labels)
		// PromQL allows a key only one match in a one-to-one join, and otherwise only one with the same result labels.
		unique := key.Lo
		if j.Kind != OneToOne {
			unique = xxh3.Hash(s.labels)
		} else if len(s.labels) < len(w.key) {
			// The result has lost a name, type or unit that is in its key, so those of other keys may be like it.
			unique = xxh3.Hash128(s.labels).Lo
		}
		if err := w.noteMatch(unique+uint64(i), row, s.row); err != nil {
			return err
		}
		left, right := row, s.row
		if j.Kind == OneToMany {
			left, right = right, left
		}
		if err := j.Op.Pair(w.nowAndThen(ctx, len(row)), s.row, left, right); err != nil {
			return err
		}
		w.effort += len(row)
		if err := w.runStages(ctx, i+1, s.labels, s.row); err != nil {
			return err
		}
	}
	return nil
}

// filter leaves a row's values at the steps at which its key has a partner, or else at those at which it has none.
func (x *partnerIndex) filter(row []float64, last int32, keepMatched bool, buffer []float64) {
	partner, ok := x.merged[last]
	switch {
	case last == 0:
		if keepMatched {
			kernel.Fill(row, kernel.Absent())
		}
		return
	case !ok:
		partner = buffer
		x.partners[last-1].Decode(partner)
	}
	for i, v := range partner {
		if kernel.Present(v) != keepMatched {
			row[i] = kernel.Absent()
		}
	}
}
