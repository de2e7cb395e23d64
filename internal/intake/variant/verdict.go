package variant

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/model"
)

// A Verdict says where the points that one request has for a series are to be stored. It may need the shard first.
type Verdict struct {
	// Halves has one for each of the floats, and then for each of the histograms. 0 is the series itself.
	Halves []model.Rival
	// Holder has the series, and Rival is the first that went apart or sent a second value. Rival is 0 if none did.
	Holder, Rival Variant
	// Since is when the writers may have begun to mix. It allows for switches that only an earlier leader has seen.
	Since int64

	// IsCrowded says that the series has had as many halves as a contest remembers.
	IsCrowded bool

	// unseen are the points whose milliseconds any of searched may have.
	unseen   []point
	searched []model.Rival
	// doubted are those among them that go to doubtedHalf if they interleave with the stored ones. So did earlier.
	doubted     []point
	doubtedHalf model.Rival
	earlier     []sample
}

// A writer that sends its history after another has sent all of its own makes only one switch, however their points
// interleave. A predecessor's backlog arrives in the same way. Only the shard can tell the two apart.

// A backlog has the latest points of a variant that writes into the holder's past.
type backlog []sample

const (
	// gapsToSplit is the fewest that a rollback and a second try do not explain.
	gapsToSplit = 2
	// mostBacklogPoints spans so many gaps of a writer that is eight times as slow.
	mostBacklogPoints = 8 * gapsToSplit
)

// reaches reports whether a point has been doubted before. Its request may come again once its writer has become the holder.
func (b backlog) reaches(p point) bool {
	return len(b) > 0 && b[0].writer == p.writer && p.t <= b[len(b)-1].t
}

// with returns a copy that has some more points of one writer, in order of time.
func (b backlog) with(points []point) backlog {
	var all backlog
	if len(b) > 0 && b[0].writer == points[0].writer {
		all = slices.Clone(b)
	}
	for _, p := range points {
		all = append(all, p.sample)
	}
	slices.SortStableFunc(all, func(a, b sample) int { return cmp.Compare(a.t, b.t) })
	return slices.CompactFunc(all, func(a, b sample) bool { return a.t == b.t })
}

// judge places some points. It returns nil if they are all simply the series'.
func (c *contest) judge(of *Case, points []point) *Verdict {
	v := Verdict{Halves: make([]model.Rival, len(points))}
	isPlain := true
	c.v11 = v11State{refuses: of.Refuses}
	for _, p := range points {
		if p.writer == 0 { // Such as a target_info, beside a gauge of that name.
			continue
		}
		c.starts.note(p)
		if c.isOfAnEarlierLife(p) || (p.start > 0 && of.hasHalf(p.variant.ofLife(p.start), p.t)) {
			c.giveOwnWriter(&p)
		}
		own := of.Key.Series.RivalOf(p.writer)
		placed := c.place(p, own, func() bool { return of.hasHalf(p.variant, p.t) })
		v.Halves[p.position], isPlain = placed.half, isPlain && placed == placing{}
		if placed.twin != 0 && v.Rival == 0 {
			v.Holder, v.Rival = placed.twin, p.variant
		} else if placed.half != 0 && v.Rival == 0 && p.writer != c.holder.ID() {
			v.Holder, v.Rival = c.holder, p.variant
		}
		if placed.isUnseen {
			v.unseen = append(v.unseen, p)
		}
		if placed.isDoubted && (v.doubted == nil || v.doubted[0].writer == p.writer) {
			v.doubted, v.doubtedHalf = append(v.doubted, p), own
		}
	}
	if isPlain {
		return nil
	}
	v.Holder, v.Since = cmp.Or(v.Holder, c.holder), min(c.since, points[0].t)-window
	v.IsCrowded = len(c.halves) == mostWriters
	v.searched = append([]model.Rival{0}, c.halves...)
	if len(v.doubted) > 0 {
		v.earlier = c.backlog.with(v.doubted)
		c.backlog = slices.Clone(v.earlier[max(0, len(v.earlier)-mostBacklogPoints):])
	}
	return new(v)
}

// Needs returns the halves that Settle must be told of, if any, and the times between which it must.
func (v *Verdict) Needs() (halves []model.Rival, minT, maxT int64) {
	if len(v.unseen) == 0 {
		return nil, 0, 0
	}
	minT, maxT = v.unseen[0].t, v.unseen[len(v.unseen)-1].t
	if len(v.earlier) > 0 {
		minT, maxT = min(minT, max(v.earlier[0].t, minT-gapsToSplit*window)), max(maxT, min(v.earlier[len(v.earlier)-1].t, maxT+gapsToSplit*window))
	}
	return v.searched, minT, maxT
}

// Settle completes a verdict. It takes the stored points of each half that it Needs, in order of time.
func (v *Verdict) Settle(stored map[model.Rival][]model.Point) {
	goApart := len(v.doubted) > 0 && interleave(v.doubted[0].variant.Kind(), v.earlier, stored[0])
	for i := 0; goApart && i < len(v.doubted); i++ {
		v.Halves[v.doubted[i].position] = v.doubtedHalf
	}
	for _, p := range v.unseen {
		for _, half := range v.searched {
			i, has := slices.BinarySearchFunc(stored[half], p.t, func(s model.Point, t int64) int { return cmp.Compare(s.T, t) })
			if has && !value.IsStaleNaN(stored[half][i].V) {
				v.Halves[p.position] = half
				break
			}
		}
	}
	if goApart && v.Rival == 0 && slices.Contains(v.Halves, v.doubtedHalf) {
		v.Rival = v.doubted[0].variant
	}
}

// interleave reports whether a writer's points alternate with the stored ones, and are not of the same counter.
func interleave(kind Kind, own []sample, stored []model.Point) bool {
	gaps, differs := 0, false
	for i := 1; i < len(own); i++ {
		before, after := own[i-1], own[i]
		for len(stored) > 0 && stored[0].T <= before.t {
			stored = stored[1:]
		}
		if len(stored) > 0 && stored[0].T < after.t && after.t-before.t <= window && after.start <= before.t {
			between := sample{t: stored[0].T, v: stored[0].V}
			gaps++
			differs = differs || differ(kind, before, between) || differ(kind, between, after)
		}
	}
	return gaps >= gapsToSplit && differs
}
