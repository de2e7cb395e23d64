package pipeline

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model/ctxsort"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// PromQL fails a join or a label_replace in which two series give the same result at the same step. Those may be on different
// nodes, and an aggregation would add them up unnoticed. So each worker lists its matches, as a hash of what must be
// unique and a run of steps, and the coordinator looks for an overlap. If two different matches have the same hash,
// the query is only slower, since Prometheus's engine then decides.

// match says that a join had a result at the steps from from up to, but not including, to.
type match struct {
	hash     uint64
	from, to int32
}

const (
	minMatchBytes = 10
	// bytesPerMatch is about what checkMatches holds for one.
	bytesPerMatch = 48
)

// noteMatch lists each run of steps at which both rows have a value.
func (w *Worker) noteMatch(hash uint64, a, b []float64) error {
	before := len(w.matches)
	b = b[:len(a)]
	for i := 0; i < len(a); i++ {
		from := i
		for i < len(a) && kernel.Present(a[i]) && kernel.Present(b[i]) {
			i++
		}
		if i > from {
			w.matches = binary.LittleEndian.AppendUint64(w.matches, hash)
			w.matches = codec.AppendCount(codec.AppendCount(w.matches, from), i)
		}
	}
	return w.noteResult(len(w.matches) - before)
}

// checkMatches returns kernel.ErrNeedsEngine if any two of the results' matches overlap.
func checkMatches(ctx context.Context, results []Result, grow func(int64) error) error {
	most := 0
	for _, r := range results {
		most += len(r.matches) / minMatchBytes
	}
	if most < 2 {
		return nil
	}
	if err := grow(int64(most * bytesPerMatch)); err != nil {
		return err
	}
	repeated, err := repeatedMatches(ctx, results, most)
	if err != nil {
		return err
	}
	err = ctxsort.Func(ctx, repeated, func(a, b match) int { return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.from, b.from)) })
	if err != nil {
		return err
	}
	for i := 1; i < len(repeated); i++ {
		if repeated[i].hash == repeated[i-1].hash && repeated[i].from < repeated[i-1].to {
			return kernel.ErrNeedsEngine
		}
	}
	return nil
}

// repeatedMatches returns the matches whose hash occurs more than once. Most occur once, and need no sorting.
func repeatedMatches(ctx context.Context, results []Result, most int) (repeated []match, _ error) {
	const matchesPerCheck = 256
	// A hash's first match is replaced by an empty one once it has been moved to repeated.
	firsts := make(map[uint64]match, most)
	for _, result := range results {
		r := codec.NewReader(result.matches)
		for n := 0; r.Len() > 0; n++ {
			if n%matchesPerCheck == 0 {
				if err := ctx.Err(); err != nil {
					return nil, err
				}
			}
			m := match{hash: r.Uint64(), from: int32(r.Uvarint()), to: int32(r.Uvarint())}
			first, seen := firsts[m.hash]
			if !seen {
				firsts[m.hash] = m
				continue
			}
			repeated = append(repeated, m, first)
			firsts[m.hash] = match{}
		}
		if err := r.Err(); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(repeated, func(m match) bool { return m.to == 0 }), nil
}
