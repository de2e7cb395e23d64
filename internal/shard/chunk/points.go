package chunk

import (
	"context"
	"slices"
	"sort"

	"github.com/harborlight/tidemark/internal/codec/simd"
	"github.com/harborlight/tidemark/internal/model/tally"
)

// Points are points of one series, as columns.
type Points struct {
	T []int64
	V []float64
	// H is empty while there are only floats. Otherwise it is as long as T, and is
	// not nil where the point is a histogram or a tally. The bytes are never changed or reused.
	H [][]byte
	// Meter, if set, is told by readers of what they decode into the points.
	Meter *Meter
}

// Len counts the points.
func (p *Points) Len() int { return len(p.T) }

// Reset empties p and keeps its buffers.
func (p *Points) Reset() { p.Keep(0, 0) }

// AddFloat appends a float.
func (p *Points) AddFloat(t int64, v float64) {
	p.T = append(p.T, t)
	p.V = append(p.V, v)
	if len(p.H) > 0 {
		p.H = append(p.H, nil)
	}
}

// AddHistogram appends a histogram, and keeps data, which is not nil.
func (p *Points) AddHistogram(t int64, data []byte) {
	p.pad()
	p.T = append(p.T, t)
	p.V = append(p.V, 0)
	p.H = append(p.H, data)
}

// pad makes H as long as T.
func (p *Points) pad() { p.H = append(p.H, make([][]byte, len(p.T)-len(p.H))...) }

// Add appends the points of q from one position up to another.
func (p *Points) Add(q *Points, from, to int) {
	if len(q.H) > 0 {
		p.pad()
		p.H = append(p.H, q.H[from:to]...)
	}
	p.T = append(p.T, q.T[from:to]...)
	p.V = append(p.V, q.V[from:to]...)
	if len(p.H) > 0 {
		p.pad()
	}
}

// Keep drops all points but those from one position up to another.
func (p *Points) Keep(from, to int) {
	p.T, p.V = keep(p.T, from, to), keep(p.V, from, to)
	if all := p.H; len(all) > 0 {
		p.H = keep(all, from, to)
		clear(all[len(p.H):])
	}
}

func keep[T any](s []T, from, to int) []T {
	if from > 0 {
		copy(s, s[from:to])
	}
	return s[:to-from]
}

// Until counts the points at or before t. They must be in order.
func (p *Points) Until(t int64) int {
	if n := len(p.T); n == 0 || p.T[n-1] <= t {
		return n
	}
	i, _ := slices.BinarySearch(p.T, t+1)
	return i
}

// Clip drops the points outside [minT, maxT]. They must be in order.
func (p *Points) Clip(minT, maxT int64) {
	from, _ := slices.BinarySearch(p.T, minT)
	p.Keep(from, max(from, p.Until(maxT)))
}

// Erase drops the points in [minT, maxT] among those from a position on. They may be in any order.
func (p *Points) Erase(from int, minT, maxT int64) {
	kept := from
	for i := from; i < len(p.T); i++ {
		if p.T[i] < minT || p.T[i] > maxT {
			p.swap(kept, i)
			kept++
		}
	}
	p.Keep(0, kept)
}

// EraseOutside is Erase for the points that are not in [minT, maxT].
func (p *Points) EraseOutside(from int, minT, maxT int64) {
	kept := from
	for i := from; i < len(p.T); i++ {
		if p.T[i] >= minT && p.T[i] <= maxT {
			p.swap(kept, i)
			kept++
		}
	}
	p.Keep(0, kept)
}

// HistogramBytes is the size of the histograms among the points from a position on.
func (p *Points) HistogramBytes(from int) (bytes int) {
	for _, h := range p.H[min(from, len(p.H)):] {
		bytes += len(h)
	}
	return bytes
}

// Normalize puts the points in order of time. Of those with one timestamp it keeps
// the first Replacement, or else the one that was added first. If that is a tally, it joins the tallies that follow it.
func (p *Points) Normalize() {
	_ = p.NormalizeUnlessStopped(context.Background()) // That context never ends.
}

// NormalizeUnlessStopped is Normalize, but it calls ctx.Err every few microseconds while it sorts. After an error the order is undefined.
func (p *Points) NormalizeUnlessStopped(ctx context.Context) error {
	sorted := simd.Best().Ascending(p.T)
	if sorted >= len(p.T) {
		return nil
	}
	// Disorder is nearly always a few late or repeated points, so most of p stays where it is.
	from, _ := slices.BinarySearch(p.T[:sorted], slices.Min(p.T[sorted:]))
	if len(p.H) == 0 && len(p.T)-from <= mostInserted {
		p.insertLate(sorted)
	} else {
		t := &tail{ctx: ctx, p: p, from: from}
		sort.Stable(t)
		if t.err != nil {
			return t.err
		}
	}
	n := from
	for i := from; i < len(p.T); n++ {
		end := i + 1
		for end < len(p.T) && p.T[end] == p.T[i] {
			end++
		}
		if len(p.H) > 0 {
			i += settle(p.H[i:end])
		}
		p.swap(n, i)
		i = end
	}
	p.Keep(0, n)
	return nil
}

// joinTallies takes the points of one timestamp, and leaves the one that stays at the front. It stops at a point that
// is no tally. That one would displace the tallies after it if only the later points were merged, so they must not
// count.
func joinTallies(points [][]byte) {
	n := 0
	for n < len(points) && tally.Is(points[n]) {
		n++
	}
	if n > 1 {
		points[0] = tally.Join(points[:n])
	}
}

// SumTallies replaces each tally by its sum.
func (p *Points) SumTallies(ctx context.Context) (err error) {
	const quickBytes = 1 << 10
	for i, data := range p.H {
		if !tally.Is(data) {
			continue
		}
		if len(data) > quickBytes && ctx.Err() != nil {
			return ctx.Err()
		}
		if p.V[i], p.H[i], err = tally.Sum(ctx, data); err != nil {
			return err
		}
	}
	return nil
}

// Up to so many floats, moving each late one to its place is quicker than sorting.
const mostInserted = 2048

// insertLate sorts floats of which the first so many are in order. It is stable.
func (p *Points) insertLate(sorted int) {
	for i := sorted; i < len(p.T); i++ {
		if t := p.T[i]; t < p.T[i-1] {
			v := p.V[i]
			at, _ := slices.BinarySearch(p.T[:i], t+1)
			copy(p.T[at+1:], p.T[at:i])
			copy(p.V[at+1:], p.V[at:i])
			p.T[at], p.V[at] = t, v
		}
	}
}

func (p *Points) swap(i, j int) {
	p.T[i], p.T[j] = p.T[j], p.T[i]
	p.V[i], p.V[j] = p.V[j], p.V[i]
	if len(p.H) > 0 {
		p.H[i], p.H[j] = p.H[j], p.H[i]
	}
}

// A tail is the points from a position on, for sorting. Once its context has ended they all count as equal, which ends the sort.
type tail struct {
	ctx   context.Context
	p     *Points
	from  int
	steps int
	err   error
}

func (t *tail) Len() int           { return len(t.p.T) - t.from }
func (t *tail) Less(i, j int) bool { return t.step() && t.p.T[t.from+i] < t.p.T[t.from+j] }

func (t *tail) Swap(i, j int) {
	if t.step() {
		t.p.swap(t.from+i, t.from+j)
	}
}

func (t *tail) step() bool {
	const stepsPerCheck = 1024
	t.steps++
	if t.steps%stepsPerCheck == 0 && t.err == nil {
		t.err = t.ctx.Err()
	}
	return t.err == nil
}
