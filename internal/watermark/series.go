package watermark

import (
	"cmp"
	"iter"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// This file finds the watermark of one series, by comparing its timestamps with
// its tenant's outlook. It follows the tables under "One series" in docs/watermark.md.

const (
	// History is how far before the tenant's watermark a series' timestamps must be read for Outlook.Series.
	History = 5 * minute
	// longestInterval is the longest time between two points of a series that counts as running.
	longestInterval = 2 * minute
	// leastPoints is how many points it takes to know a series' interval.
	leastPoints = 4
	// leastUnevenSteps is how many it takes to know the bounds of steps that are uneven.
	leastUnevenSteps = 20
)

// SourceLabels are those that name one source of series. A source's new series are taken to arrive with its old ones.
func SourceLabels() []string { return []string{"instance", "host", "pod"} }

// HasTarget reports whether a series has one of the SourceLabels.
func HasTarget(ls model.Labels) bool {
	return slices.ContainsFunc(SourceLabels(), func(name string) bool { return len(ls.Get(name)) > 0 })
}

// Evidence is what a shard knows of one series.
type Evidence struct {
	// Times are its timestamps in order, from History before the tenant's watermark.
	Times []int64
	// IsStale tells whether the point at an index is a stale marker.
	IsStale func(int) bool
	// At is when it was last written, and Lag the age then of the oldest point that it had been given lately.
	At, Lag int64
	// Target is the hash of its target, and Sender what its writes have had in common.
	Target uint16
	Sender model.SenderTag
	// Recorded says that it was written by a rule, and not through an intake.
	Recorded bool
	// MayDrop says that it last came by OTLP, whose senders may not keep what they fail to send.
	MayDrop bool
	// Via is the source from which it last came, or zero if that is not known. Roams says that it often changes.
	Via   uint32
	Roams bool
	// Delta says that senders may add to its stored points, and Shared that more than one source has done so.
	// HasTarget says that a delta has one of the SourceLabels.
	Delta, Shared, HasTarget bool
	// Labels may be left out, unless Outlook.NeedsLabels.
	Labels model.Labels
}

// mayConcern reports whether a series could be that of the trouble's sender.
func (t Trouble) mayConcern(e Evidence) bool {
	namesNoSource := t.Via == 0 || t.Via == model.AnySource || e.Via == 0 || e.Shared
	keepsToIt := !e.Roams || t.Via == model.WithSites(e.Via) // It may roam among the sites.
	return (namesNoSource || (model.SelectsSource(t.Via, e.Via) && keepsToIt) || t.hasStray(e)) && t.Identity.mayHaveSent(e)
}

// silencesSource reports whether nothing at all gets through from the trouble's source.
func (t Trouble) silencesSource() bool { return t.Strangers && !t.NoHoles }

// Vouches reports whether a series shows that an absence is real, although some sender may be holding strangers.
// It does if it has a gap, and is another sender's. A host that has never been seen has no series to vouch for it.
func (o *Outlook) Vouches(e Evidence) bool {
	if o.Strangers() == never || e.Recorded {
		return false
	}
	last := e.At - e.Lag
	if n := len(e.Times); n > 0 {
		last = e.Times[n-1]
	}
	// A series that has got past a trouble is not behind it.
	if slices.ContainsFunc(o.Troubles, func(t Trouble) bool { return t.Strangers && t.mayConcern(e) && last <= t.To }) {
		return false
	}
	spacing := leastSpacing(e.Times)
	if len(e.Times) == 0 || e.Times[0]-spacing > o.Tenant {
		return true
	}
	for g := range e.gaps(spacing, o.Tenant) {
		return g.From <= o.Limit
	}
	return false
}

// catchingUp reports whether a series has just been given late points. Its sender may have got further since
// the outlook was taken, and so beyond the trouble that stood for it. It counts for as long again as it was late.
func (o *Outlook) catchingUp(e Evidence) bool {
	clock := o.Limit + o.Lateness
	return e.Lag-max(clock-e.At, 0) > min(o.Lateness, longestInterval)
}

// Series returns the watermark of one series.
//
// The watermark stops at the first gap in the timestamps that may yet be filled. If the series was running and
// the gap begins in a trouble, or if the series is catching up, its sender is expected back, and awaited is true.
// Any other gap is like a series that has never been seen, and stops the watermark no earlier than Unseen.
// A delta may lack something even where it has no gap: see deltas.go.
func (o *Outlook) Series(e Evidence) (watermark int64, awaited bool) {
	spacing := leastSpacing(e.Times)
	if e.Recorded && o.Recorded != 0 {
		return o.recordedSeries(e, spacing)
	}
	watermark, awaited = o.byTimestamps(e, spacing)
	if e.Delta {
		final, senderAwaited := o.lateDeltas(e)
		return min(watermark, final), awaited || senderAwaited
	}
	return watermark, awaited
}

// byTimestamps is Series for one whose stored points are final.
func (o *Outlook) byTimestamps(e Evidence, spacing int64) (watermark int64, awaited bool) {
	switch {
	case o.awaitsEarlierPoints(e, spacing):
		return o.Tenant, true
	case len(e.Times) == 0 && !o.Vouches(e):
		return min(o.Unseen, o.Strangers()), false // It may be written only now and then.
	case len(e.Times) == 0:
		return o.Unseen, false
	}
	watermark, awaited = o.firstOpenGap(e, spacing)
	if named := min(o.firstNaming(e), o.silencedUnlearned(e, spacing)); named <= watermark {
		watermark, awaited = max(named-1, o.Tenant), true
	}
	return min(watermark, o.siblingsOf(e)), awaited
}

// firstNaming returns the start of the first request that had points of a series' target and has yet to be stored,
// or never. It may have any point of the series, however whole that looks.
func (o *Outlook) firstNaming(e Evidence) int64 {
	from := int64(never)
	for _, t := range o.Troubles {
		if t.Identity.names(e) && !t.NoHoles && !t.Retried && !t.isPassedElsewhereBy(e) {
			from = min(from, t.From)
		}
	}
	return from
}

// silencedUnlearned returns when a series' source fell silent, if it still is and the series had shown no interval by
// then, or never. What has got through since may be any sample of its points, however regular that looks.
func (o *Outlook) silencedUnlearned(e Evidence, spacing int64) int64 {
	from, silent := int64(never), false
	for _, t := range o.Troubles {
		if t.Via != 0 && (model.SelectsSource(t.Via, e.Via) || t.hasStray(e)) && t.mayConcern(e) && !t.NoHoles {
			from, silent = min(from, t.From), silent || t.silencesSource()
		}
	}
	if !silent || (spacing > 1 && e.Times[leastPoints-1] < from) {
		return never
	}
	return from
}

// isPassedElsewhereBy reports whether a series has gone on beyond a trouble, and has always come from another address. Then
// it is another sender's, even if the request named its target: a host may have two agents, and two targets one hash.
func (t Trouble) isPassedElsewhereBy(e Evidence) bool {
	own := e.Sender.Address()
	return own != 0 && t.Identity.Address != 0 && own != t.Identity.Address && e.Times[len(e.Times)-1] > t.To
}

// siblingsOf returns the watermark of the series of the same target that have never been seen, if the reader asks for those.
// A target that reports for itself sends its new series with its old ones, unless a failed request of its own says otherwise.
func (o *Outlook) siblingsOf(e Evidence) int64 {
	mark := o.Limit
	for _, t := range o.Troubles {
		switch {
		case !t.Siblings || !t.mayConcern(e) || (e.Sender.SelfReported() && !t.Identity.pointsTo(e)):
		case t.Strangers:
			mark = min(mark, t.From-1)
		default:
			mark = min(mark, max(t.From-1, o.Unseen))
		}
	}
	return max(mark, o.Tenant)
}

// awaitsEarlierPoints reports whether a sender is expected to bring points from before a series' first.
func (o *Outlook) awaitsEarlierPoints(e Evidence, spacing int64) bool {
	if len(e.Times) == 0 {
		return o.catchingUp(e)
	}
	first := e.Times[0]
	// A series that is new, or has been far behind, may have a past that the reader has not allowed for.
	if o.catchingUp(e) && (first > o.Tenant || e.Lag >= longestInterval) {
		return true
	}
	// The request that failed may have had the series' first points.
	return slices.ContainsFunc(o.Troubles, func(t Trouble) bool { return t.Identity.names(e) && !t.NoHoles && first-spacing >= t.From })
}

// firstOpenGap is Series for one that has points, and no earlier ones that are known to be on their way.
func (o *Outlook) firstOpenGap(e Evidence, spacing int64) (watermark int64, awaited bool) {
	// A series can have holes only if its own sender has failed.
	catchingUp := o.catchingUp(e)
	mayHaveHoles := len(o.Troubles) == 0 || slices.ContainsFunc(o.Troubles, func(t Trouble) bool {
		return t.mayConcern(e) && (catchingUp || !t.endedBefore(e))
	})
	watermark = o.Limit
	if mayHaveHoles && e.Times[0]-spacing > o.Unseen {
		watermark = o.Unseen // The first points of a new series may come last.
	}
	for g := range e.gaps(spacing, o.Tenant) {
		if g.silent() && !g.stale && o.troubleBehind(g, e) != never && !keepsTime(e.Times) {
			g.From = g.after + 1 // Its intervals may have been alike by chance, and its sender has not been heard from since.
		}
		if g.From > watermark {
			break
		}
		switch trouble := o.troubleBehind(g, e); {
		case catchingUp && !g.stale:
			return max(g.From-1, o.Tenant), true
		case trouble != never: // The part of the gap that lies before the trouble is like any other gap.
			// The sender went on at the gap's end, and has a horizon from then to send what it had kept.
			if g.ordinary() && g.dueBy < g.after+longestInterval && g.To < o.Limit+o.Lateness-o.Horizon {
				trouble = max(trouble, o.Limit-o.Horizon) // The series has shown what is ordinary, so each moment waits for one horizon.
			}
			return max(g.From-1, o.Tenant, min(trouble-1, o.Unseen)), true
		case g.To > o.Unseen && (g.stale || g.silent() || mayHaveHoles):
			watermark = min(watermark, max(g.From-1, o.Unseen))
		}
	}
	return watermark, false
}

// endedBefore reports whether a series has begun so long after a trouble that the point before its first was not in that.
// A sender that is stuck or silent may have stopped anywhere, and deltas keep no time.
func (t Trouble) endedBefore(e Evidence) bool {
	if len(e.Times) < 2 || t.Stuck || t.Strangers || t.Via != 0 || e.Delta {
		return false
	}
	var longest int64
	for i := 1; i < len(e.Times); i++ {
		longest = max(longest, e.Times[i]-e.Times[i-1])
	}
	return e.Times[0]-2*longest > t.To
}

// WasDueAgainBy reports whether the point after a series' last would have come by a time, in good health.
func (e Evidence) WasDueAgainBy(at int64) bool {
	var longest int64
	for i := 1; i < len(e.Times); i++ {
		longest = max(longest, e.Times[i]-e.Times[i-1])
	}
	return e.lastTime()+cmp.Or(longest*5/4, longestInterval) <= at
}

// A gap is a span in which a series could have another point.
type gap struct {
	Span
	// after is the time of the point before it, and dueBy the latest that the next would have come in good health.
	after, dueBy int64
	// stale says that the point before it is a stale marker, and irregular that the series has no known interval.
	stale, irregular bool
}

// silent reports whether the series has had no point since.
func (g gap) silent() bool { return g.To == never }

// ordinary reports whether the gap is a stretch of an irregular series, and no longer than its others.
func (g gap) ordinary() bool { return g.irregular && g.To < g.dueBy }

// gaps yields a series' gaps that end after a time, in order.
func (e Evidence) gaps(spacing, endAfter int64) iter.Seq[gap] {
	return func(yield func(gap) bool) {
		var longest int64
		for i, t := range e.Times {
			if i > 0 {
				longest = max(longest, t-e.Times[i-1])
			}
			g := gap{Span: Span{From: t + spacing, To: never}, after: t, dueBy: t + longestInterval, stale: e.IsStale(i), irregular: spacing == 1}
			margin := spacing
			if g.stale {
				// A series that has never been seen, of any sender, may have taken this one's place until its next point.
				g.From = t
				margin = 1
			}
			if i+1 < len(e.Times) {
				g.To = e.Times[i+1] - margin
			}
			if i+1 >= leastPoints {
				g.dueBy = min(g.dueBy, t+longest*5/4)
			}
			if g.From <= g.To && g.To > endAfter && !yield(g) {
				return
			}
		}
	}
}

// troubleBehind returns the start of the first trouble that explains a gap, or never if there is none.
func (o *Outlook) troubleBehind(g gap, e Evidence) int64 {
	// Every stretch of an irregular series is a gap. One of ordinary length is given up after a horizon, since the sender has gone on.
	if g.stale || (g.ordinary() && g.To < o.Limit-o.Horizon) {
		return never
	}
	from := int64(never)
	for _, t := range o.Troubles {
		// A sender that has just been pointed at another node may send its newest points first.
		fresh := !g.silent() && g.To >= o.Limit-o.Horizon
		justMoved := t.Via != 0 && fresh
		stopped := e.Times[len(e.Times)-1] <= t.To
		mayBeFilled := g.silent() || !t.NoHoles || (t.FreshHoles && (fresh || stopped))
		queued := t.Stuck && g.silent()
		if !(t.mayConcern(e) || justMoved || queued) || !mayBeFilled {
			continue
		}
		dueBy := g.dueBy
		if t.Via != 0 && g.silent() && (g.irregular || t.silencesSource()) {
			dueBy = never // However seldom it is sent or long ago it stopped, its next point could not come.
		}
		span := t.Span
		if queued {
			span = t.stoppedIn(e, o.Horizon)
		}
		// A trouble at the point itself counts, since that is where a sender which is working off a backlog has got to.
		if span.From <= min(dueBy, g.To) && g.after <= span.To {
			from = min(from, span.From)
		}
	}
	return from
}

// stoppedIn returns when a series may have stopped, if it waits in a stuck sender. Nothing rules out that it does: a relay
// may send each target alone, and a sender may get a new address just as it gets stuck.
func (t Trouble) stoppedIn(e Evidence, horizon int64) Span {
	switch {
	case t.Identity.names(e):
		return Span{To: never}
	case e.Sender.SelfReported() && !t.mayConcern(e) && t.Identity.Targets == OneTarget:
		return t.Span
	case (e.Sender.SelfReported() && !t.Identity.pointsTo(e)) || !t.mayConcern(e): // The sender may have been down just before its trouble began.
		return Span{From: t.From - horizon, To: t.To}
	}
	// A sender may have several queues, which all stop whenever the first is full.
	return Span{From: t.From - horizon, To: never}
}

// A Pace is a change in when some recorded series are written, which their earlier timestamps do not show.
type Pace struct {
	// The point that follows one from before Since may have any time. Later points may be as little as Interval apart.
	Since, Interval int64
}

// spacingAfter returns how soon the point after a time can be, given the spacing of those before it.
func (p Pace) spacingAfter(at, spacing int64) int64 {
	if at < p.Since {
		return 1
	}
	return min(spacing, cmp.Or(p.Interval, spacing))
}

// recordedSeries is Series for one that a rule writes. Rules write their windows in order, so only its end can be missing.
// But while it is stale, one that has never been seen may have taken its place in a join, and may be written much later.
func (o *Outlook) recordedSeries(e Evidence, spacing int64) (watermark int64, awaited bool) {
	if len(e.Times) == 0 {
		return o.Recorded, false
	}
	last := len(e.Times) - 1
	for i, t := range e.Times {
		if !o.Irreplaceable && e.IsStale(i) && (i == last || e.Times[i+1] > o.Recorded) {
			return min(max(o.Recorded, t-1), o.Limit), false
		}
	}
	watermark = max(o.Recorded, e.Times[last]+o.Pace.spacingAfter(e.Times[last], spacing)-1)
	return min(watermark, o.Limit), watermark < o.Limit && !e.IsStale(last)
}

// leastSpacing returns how soon after one point of a series the next can be. A point may come a quarter of an interval early.
func leastSpacing(times []int64) int64 {
	return max(shortestInterval(times)*3/4, unevenSpacing(times), 1)
}

// unevenSpacing is for a series whose steps vary, but so little that one cannot be taken for two, as when a timer sends
// a gauge with the time of its last update. It returns the least spacing by which those steps are no gaps, or zero.
func unevenSpacing(times []int64) int64 {
	steps := len(times) - 1
	if steps < leastUnevenSteps {
		return 0
	}
	shortest := int64(longestInterval)
	for i := range steps {
		shortest = min(shortest, times[i+1]-times[i])
	}
	var usual, long int
	var longest int64
	for i := range steps {
		if step := times[i+1] - times[i]; 10*step < 17*shortest {
			usual, longest = usual+1, max(longest, step)
			if 4*step > 5*shortest {
				long++
			}
		}
	}
	// A long step among even ones is no habit. It may be a hole, with a restart of the timer.
	if 10*usual < 9*steps || (2*longest >= 3*shortest && 10*long <= steps) {
		return 0
	}
	return max(longest/2+1, shortest*3/4)
}

// shortestInterval returns the least time between two points, which errs towards seeing gaps. It returns
// zero if there are too few points to tell, or most are further apart. Then a point could be missing anywhere.
func shortestInterval(times []int64) int64 {
	if len(times) < leastPoints {
		return 0
	}
	shortest := int64(longestInterval)
	for i := 1; i < len(times); i++ {
		shortest = min(shortest, times[i]-times[i-1])
	}
	// A few intervals often agree by chance, so they must agree more closely: three within a twentieth, twenty within a third.
	tolerance := shortest * int64(min(len(times)-1, 20)) / 60
	regular := 0
	for i := 1; i < len(times); i++ {
		if times[i]-times[i-1] <= shortest+tolerance {
			regular++
		}
	}
	if 2*regular < len(times) {
		return 0
	}
	return shortest
}

// keepsTime reports whether a series is written by a timer: most of its intervals are within a fiftieth of the one before.
func keepsTime(times []int64) bool {
	alike := 0
	for i := 2; i < len(times); i++ {
		earlier, later := times[i-1]-times[i-2], times[i]-times[i-1]
		if max(earlier-later, later-earlier) <= earlier/50 {
			alike++
		}
	}
	return 2*alike > len(times)-2
}
