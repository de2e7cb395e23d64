package shard

import (
	"context"
	"math"
	"strings"

	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// allSteady takes the place of the time from which the leader of a pair is not steady.
const allSteady = math.MaxInt64

// A pairRead reads the halves of one series of a Set into a buffer's pair.
type pairRead struct {
	*Set
	index int
	// The halves are those from one position up to another.
	from, to int
	// They lie apart on disk, so each of two has a reader that keeps its pages for the next pair.
	readers [2]*reader
	buffer  *Samples
}

// ReadPair returns the halves of series i, of a set that HasPairs, with the history that they need before the span. It overwrites
// the buffer, whose Disputed it sets. The result lasts until the buffer is next given a pair, or trimmed.
func (set *Set) ReadPair(ctx context.Context, i int, buffer *Samples) (*pair.Pair, error) {
	return set.ReadSteps(ctx, i, pair.Steps{}, buffer)
}

// ReadSteps is ReadPair for some steps within the span, if there are any. Of the halves after the leader it reads only what
// the steps need from the first at which the leader is not steady.
func (set *Set) ReadSteps(ctx context.Context, i int, steps pair.Steps, buffer *Samples) (*pair.Pair, error) {
	p, _, err := set.readSteps(ctx, i, steps, buffer)
	return p, err
}

// readSteps also returns where the windows of those steps begin, or allSteady.
func (set *Set) readSteps(ctx context.Context, i int, steps pair.Steps, buffer *Samples) (_ *pair.Pair, minT int64, err error) {
	if buffer.pair == nil {
		buffer.pair = new(pair.Pair)
	}
	r := pairRead{Set: set, index: i, from: int(set.pairs.starts[i]), to: int(set.pairs.starts[i+1]), buffer: buffer}
	r.readers[0] = set.store.readers.Get().(*reader)
	if r.to-r.from > pair.MostSteadyHalves || len(set.f.sel.LateHalves) > 0 {
		steps.Count = 0
	}
	minT, err = r.read(ctx, steps)
	buffer.heldBytes = 0
	// The pool gives the first reader out first again.
	set.store.putReader(r.readers[0])
	if r.readers[1] != nil {
		set.store.putReader(r.readers[1])
	}
	if err != nil {
		return nil, 0, err
	}
	buffer.Disputed = minT != allSteady && set.mayDispute() && buffer.pair.Disputed(minT)
	return buffer.pair, minT, nil
}

func (r *pairRead) read(ctx context.Context, steps pair.Steps) (minT int64, err error) {
	p := r.buffer.pair
	if steps.Count == 1 && r.f.sel.Latest {
		if isEnough, err := r.readLatest(ctx, steps.End); isEnough || err != nil {
			return allSteady, err
		}
	}
	next, err := r.readLeader(ctx, &r.pairs.halves[0])
	if err != nil {
		return 0, err
	}
	minT = r.f.shards[r.latest(r.index).part].minT
	steady := 0
	if steps.Count > 0 {
		steady = p.SteadySteps(steps)
	}
	if steady > 0 && !r.mayLeaveOut(next) {
		steady = 0
	}
	r.setNeedsBoth(steady == 0)
	if steady > 0 && steady == steps.Count {
		return allSteady, nil
	} else if steady > 0 {
		minT = max(minT, steps.StartOf(steady))
	}
	for n, history := range histories {
		if n > 0 {
			if r.Set, r.index, err = r.withLongHistory(ctx, r.index); err != nil {
				return 0, err
			}
			r.from, r.to = int(r.pairs.starts[r.index]), int(r.pairs.starts[r.index+1])
			next, err = r.readLeader(ctx, &r.pairs.halves[n])
		}
		for ; next < r.to && err == nil; next++ {
			err = r.readHalf(ctx, &r.pairs.halves[n], next, pair.Before(minT, history))
		}
		if err != nil {
			return 0, err
		}
		p.PassOver(r.f.sel.LateHalves, r.f.sel.LateAfter)
		r.learnFailures(ctx, r.index, history, r.buffer)
		if !p.NeedsLongHistory(minT) {
			break
		}
	}
	return minT, nil
}

// mayBeOverruled reports whether the leader has had the series so briefly that a reload may have yet to reach a more preferred half.
// The first of several halves is taken for the most preferred, which spares a pair's new series the search.
func (r *pairRead) mayBeOverruled(leader int, t int64) bool {
	first, _ := r.pairs.latest.latest(leader).lifetime.Bounds()
	return (leader > r.from || r.to-r.from == 1) && first >= pair.Before(t, pair.History)
}

// readLatest reads the few newest points of the leader, and if need be of the others. It reports whether the leader's last is what
// an instant selector sees at some time.
func (r *pairRead) readLatest(ctx context.Context, t int64) (isEnough bool, _ error) {
	p := r.buffer.pair
	next, err := r.readLeader(ctx, &r.pairs.latest)
	if err == nil && r.mayBeOverruled(next-1, t) {
		return false, nil
	}
	isSteady := err == nil && p.IsSteadyAt(t) && r.mayLeaveOut(next)
	r.setNeedsBoth(!isSteady)
	if isSteady || r.mayDispute() {
		return isSteady, err
	}
	for ; next < r.to && err == nil; next++ {
		err = r.readHalf(ctx, &r.pairs.latest, next, math.MinInt64)
	}
	return err == nil && p.KeepNewestOfLeader(), err
}

func (set *Set) setNeedsBoth(needs bool) {
	if set.pairs.needsBoth.Load() != needs {
		set.pairs.needsBoth.Store(needs)
	}
}

// readLeader begins the pair anew with the halves up to the first that has points, and returns the position of the next.
func (r *pairRead) readLeader(ctx context.Context, halves *Set) (next int, err error) {
	labels := &r.readers[0].labels
	*labels = r.NeededLabels(r.index, *labels)
	r.buffer.pair.Reset(*labels)
	r.buffer.heldBytes = 0
	for next = r.from; next < r.to && err == nil && r.buffer.pair.IsEmpty(); next++ {
		err = r.readHalf(ctx, halves, next, math.MinInt64)
	}
	return next, err
}

// mayDispute reports whether targets may use the replica label, so that one sender's series could be taken for halves.
func (set *Set) mayDispute() bool { return !strings.HasPrefix(set.f.sel.ReplicaLabel, "__") }

// mayLeaveOut reports whether the halves from some position on are plainly not in dispute with a steady leader.
// One sender's series share their times, and two servers seldom do.
func (r *pairRead) mayLeaveOut(from int) bool {
	if !r.mayDispute() || from == r.to {
		return true
	}
	halves, apart := &r.pairs.halves[0], true
	leader := halves.latest(from - 1)
	sh := r.f.shards[leader.part].Shard
	sh.reading(func() {
		for n := from; n < r.to && apart; n++ {
			other := halves.latest(n)
			apart = !sh.closed && sh.table.HasKey(leader.slot, leader.key) && sh.table.HasKey(other.slot, other.key) &&
				!r.buffer.pair.AreInStep(sh.table.Newest(leader.slot), sh.table.Newest(other.slot))
		}
	})
	return apart
}

// readHalf adds the stored series at some position to the pair, from some time on.
func (r *pairRead) readHalf(ctx context.Context, halves *Set, n int, minT int64) error {
	buffer, side := r.buffer, (n-r.from)%len(r.readers)
	// The caller looks at the context often enough for two halves.
	if n-r.from >= len(r.readers) && ctx.Err() != nil {
		return ctx.Err()
	}
	if r.readers[side] == nil {
		r.readers[side] = r.store.readers.Get().(*reader)
	}
	if err := halves.read(ctx, r.readers[side], n, minT, buffer); err != nil {
		return err
	}
	buffer.heldBytes += buffer.BytesAsHalf()
	held, room := buffer.heldBytes, buffer.Room
	buffer.pairBytes = max(buffer.pairBytes, held)
	if held > chunk.LargeRead && room != nil {
		if err := room(held); err != nil {
			return err
		}
	}
	if half := buffer.pair.Add(); len(buffer.Histograms) > 0 || cap(buffer.T) > maxPooledPoints || r.to-r.from > 2 {
		buffer.AddTo(half)
	} else {
		half.T, half.V, buffer.T, buffer.V = buffer.T, buffer.V, half.T, half.V
	}
	buffer.pair.SetLate(halves.Late(n))
	buffer.pair.SetSender(halves.ID(n).Rank())
	return nil
}

// BytesAsHalf is about the most memory that the samples take in a pair.Pair.
func (s *Samples) BytesAsHalf() (bytes int) {
	const bytesPerPoint = 128
	for _, h := range s.Histograms {
		bytes += len(h.Data)
	}
	return bytes + bytesPerPoint*(1+len(s.T)+len(s.Histograms))
}

// readOneWindow is ReadFrom for a series that IsPair.
func (set *Set) readOneWindow(ctx context.Context, i int, minT int64, into *Samples) error {
	minT, maxT := max(minT, set.f.sel.MinT), set.f.sel.MaxT
	p, err := set.ReadSteps(ctx, i, pair.OneStep(minT, maxT), into)
	into.Fill(func(points *chunk.Points) {
		if err == nil {
			err = p.Raw(ctx, minT, maxT, points)
		}
		if set.f.sel.Latest && points.Len() > 1 {
			points.Keep(points.Len()-1, points.Len())
		}
	})
	return err
}
