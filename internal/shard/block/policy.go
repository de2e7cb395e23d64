package block

import (
	"slices"
	"sort"
	"time"
)

// DefaultDuration is how much of the log goes into a new block.
const DefaultDuration = time.Hour

// These are in units of Policy.Duration, and the comments assume its default.
const (
	shortWindow = 24               // a day
	longWindow  = 16 * shortWindow // 16 days
	// recent is for how long every replica keeps a copy of a block that is in the bucket. It
	// covers last-hour dashboards and rules, which must not depend on the bucket.
	recent = 3
	// A window is merged some hours after its end, when it is no longer recent and most late points have come.
	mergeDelay  = recent + 1
	mergeSpread = 12
)

const (
	// Long windows are used only if a retention spans this many, since a block is kept until its last point expires.
	longWindowsPerRetention = 5
	// Days are merged into a long window only if they are smaller than this together.
	// Larger blocks gain nothing from being written once more.
	maxLongWindowBytes = 256 << 20
	// A window that is still open is merged once it has this many blocks, as it may after many backfills.
	maxOpenWindowBlocks = 2 * shortWindow
	// A merge must make a block this many times larger than its largest input, so that
	// a few late points do not cause a whole day to be written again.
	minGain = 1.5
	// A block is rewritten for a changed retention only if this part of it belongs to the tenants concerned.
	minExpiredShare = 0.1
)

// MaxNewSeries bounds the series that begin in the blocks of one merge, or in one period of all but a huge shard. Building a block
// holds a list of a tenant's series in memory, so without it a tenant whose series are all short-lived could fill a node.
const MaxNewSeries = 256 << 10

// Policy decides how a partition's points are divided among blocks. Its methods are pure.
// Any division is correct, so nodes need not agree on the policy or on the time.
type Policy struct {
	Duration time.Duration
	// Phase, in [0, 1), differs between partitions, so that they do not all seal or merge at once.
	Phase float64
	// Memory, unless 0, is the node's. A small one lowers MaxNewSeries.
	Memory int64
}

// MostNewSeries is MaxNewSeries for the node. A build takes up to 700 bytes for each, and a small node runs one at a time.
func (p Policy) MostNewSeries() uint64 {
	const memoryPerSeries = 4 << 10
	if p.Memory == 0 {
		return MaxNewSeries
	}
	return min(MaxNewSeries, uint64(p.Memory/memoryPerSeries))
}

func (p Policy) milliseconds(units float64) int64 {
	return int64(units * float64(p.Duration.Milliseconds()))
}

// CutBetween reports whether a period that began at one time should have ended by another.
func (p Policy) CutBetween(from, to int64) bool {
	offset := p.milliseconds(p.Phase)
	return floorDiv(to-offset, p.milliseconds(1)) > floorDiv(from-offset, p.milliseconds(1))
}

// IsRecent reports whether data that ends at maxT must be readable without the bucket.
func (p Policy) IsRecent(maxT, now int64) bool { return maxT >= now-p.milliseconds(recent) }

// A Window is the nth interval of some length since the Unix epoch.
type Window struct{ length, n int64 }

// Count returns how many of some ascending timestamps, of which the first is in the window, are in it.
func (w Window) Count(times []int64) int {
	return sort.Search(len(times), func(i int) bool { return floorDiv(times[i], w.length) > w.n })
}

func floorDiv(a, b int64) int64 {
	if a%b < 0 {
		return a/b - 1
	}
	return a / b
}

func (p Policy) window(units float64, t int64) Window {
	length := p.milliseconds(units)
	return Window{length, floorDiv(t, length)}
}

// IsClosed reports whether a window ended so long ago that its blocks are merged, and downsampled.
func (p Policy) IsClosed(w Window, now int64) bool {
	return w.n < floorDiv(now-p.milliseconds(mergeDelay+mergeSpread*p.Phase), w.length)
}

// WindowOf returns the window whose block a point goes into, if that is built now.
func (p Policy) WindowOf(t, now int64, retention time.Duration) Window {
	long := p.window(longWindow, t)
	if p.IsClosed(long, now) && (retention == 0 || retention.Milliseconds() >= longWindowsPerRetention*long.length) {
		return long
	}
	return p.window(shortWindow, t)
}

// Retention is a tenant's retention, and the time before which its points have expired.
type Retention struct {
	Duration time.Duration
	Cutoff   int64
}

// Unexpired returns the blocks in which some tenant has points left. Retentions are by tenant's number.
func Unexpired(blocks []*Meta, retentions []Retention) []*Meta {
	return slices.DeleteFunc(slices.Clone(blocks), func(m *Meta) bool {
		return !slices.ContainsFunc(m.Tenants, func(s Share) bool { return retentions[s.Tenant].Cutoff <= m.MaxT })
	})
}

// Plan returns the sets of blocks that are worth building again, each in the order of the list.
// The new blocks may take the place of a set's first without changing which point stands.
func (p Policy) Plan(blocks []*Meta, now int64, retentions []Retention) [][]*Meta {
	var plans [][]*Meta
	for _, m := range blocks {
		if outlivesItsTenants(m, retentions) {
			plans = append(plans, []*Meta{m})
		}
	}
	for _, run := range p.Runs(blocks, now) {
		if !run.closed && !run.crowded {
			continue
		}
		inputs := worthMerging(run.Blocks)
		// A block that was built while its window was open is built again however little that saves, to be downsampled.
		if first := slices.IndexFunc(run.Blocks, func(m *Meta) bool { return !m.Downsampled }); run.closed && first >= 0 {
			inputs = run.Blocks[min(first, len(run.Blocks)-len(inputs)):]
		}
		if len(inputs) > 0 {
			plans = append(plans, WithConflicts(blocks, inputs))
		}
	}
	return plans
}

// A Run is blocks of one window and one retention that may be merged into one, in the order of the list.
type Run struct {
	Blocks []*Meta
	// These describe the window.
	closed, crowded bool
}

// Runs divides blocks into runs.
func (p Policy) Runs(blocks []*Meta, now int64) (runs []Run) {
	for _, g := range groupBy(blocks, func(m *Meta) Window { return p.WindowOf(m.MinT, now, m.Retention) }) {
		groups := []group{g}
		if totalSize(g.blocks) > maxLongWindowBytes {
			groups = groupBy(g.blocks, func(m *Meta) Window { return p.window(shortWindow, m.MinT) })
		}
		for _, g := range groups {
			for _, run := range p.splitByNewSeries(g.blocks) {
				for _, part := range splitByPeriods(blocks, run) {
					runs = append(runs, Run{Blocks: part, closed: p.IsClosed(g.window, now), crowded: len(g.blocks) >= maxOpenWindowBlocks})
				}
			}
		}
	}
	return runs
}

// outlivesItsTenants reports whether a change of retention has left much in a block that has expired.
func outlivesItsTenants(m *Meta, retentions []Retention) bool {
	var bytes int64
	for _, s := range m.Tenants {
		r := retentions[s.Tenant]
		if r.Cutoff > m.MaxT || (r.Cutoff > m.MinT && r.Duration != m.Retention) {
			bytes += s.Bytes
		}
	}
	return float64(bytes) >= minExpiredShare*float64(m.Size)
}

// A group is the blocks of one window and one retention.
type group struct {
	window Window
	blocks []*Meta
}

func groupBy(blocks []*Meta, windowOf func(*Meta) Window) []group {
	type key struct {
		window    Window
		retention time.Duration
	}
	var groups []group
	positions := map[key]int{}
	for _, m := range blocks {
		k := key{windowOf(m), m.Retention}
		if _, ok := positions[k]; !ok {
			positions[k] = len(groups)
			groups = append(groups, group{window: k.window})
		}
		g := &groups[positions[k]]
		g.blocks = append(g.blocks, m)
	}
	return groups
}

func totalSize(blocks []*Meta) (size int64) {
	for _, m := range blocks {
		size += m.Size
	}
	return size
}

// splitByNewSeries divides blocks into runs that have at most MostNewSeries, or a single block.
func (p Policy) splitByNewSeries(blocks []*Meta) (runs [][]*Meta) {
	start := 0
	var series uint64
	for i, m := range blocks {
		series += m.NewSeries
		if series > p.MostNewSeries() && i > start {
			runs = append(runs, blocks[start:i])
			start = i
			series = m.NewSeries
		}
	}
	return append(runs, blocks[start:])
}

// worthMerging returns the longest run of latest blocks that has enough gain.
func worthMerging(blocks []*Meta) []*Meta {
	from := len(blocks)
	var total, largest int64
	for i, m := range slices.Backward(blocks) {
		total += m.Size
		largest = max(largest, m.Size)
		if float64(total) >= minGain*float64(largest) {
			from = i
		}
	}
	return blocks[from:]
}

// WithConflicts adds to the inputs each block that a later input would otherwise overtake and
// may disagree with. There are such blocks only when a tenant's retention has been changed.
//
// It also adds an earlier block that may disagree with a later input, and reaches into the periods that the output would begin with.
func WithConflicts(blocks, inputs []*Meta) []*Meta {
	var result []*Meta
	for _, m := range slices.Backward(blocks[slices.Index(blocks, inputs[0]):]) {
		if slices.Contains(inputs, m) || slices.ContainsFunc(result, m.conflictsWith) {
			result = append(result, m)
		}
	}
	slices.Reverse(result)
	for _, m := range blocks[:slices.Index(blocks, inputs[0])] {
		if m.reachesInto(inputs[0]) && slices.ContainsFunc(result[1:], m.conflictsWith) {
			return WithConflicts(blocks, slices.Insert(result, 0, m))
		}
	}
	return result
}

func (m *Meta) conflictsWith(other *Meta) bool {
	return slices.ContainsFunc(m.Tenants, func(s Share) bool { return other.Overlaps(s.Tenant, m.MinT, m.MaxT) })
}

// Replace returns blocks with the outputs of a plan in place of its inputs.
func Replace(blocks, inputs, outputs []*Meta) []*Meta {
	first := slices.Index(blocks, inputs[0])
	rest := slices.DeleteFunc(slices.Clone(blocks[first:]), func(m *Meta) bool { return slices.Contains(inputs, m) })
	return slices.Concat(blocks[:first], outputs, rest)
}
