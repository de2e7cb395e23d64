package pair

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// When a label changes, one series ends and another begins, in the same scrape of each half. An instant selector must
// show both changes at one moment, or a join meets two series and a count doubles. But a series' own points cannot say
// when. Its stale marker looks like a failed scrape, and its first point does not show that another half is running.
//
// So a series that begins or ends is told when each half has reached its target. From those times follows the half
// that *speaks* for the target at each moment, which is the most preferred one that is reaching it.
//   - What the speaking half reports takes effect at once. Its stale marker ends the series.
//   - What another half reports waits for the speaking half. If that stays silent about the series, the change takes
//     effect when it has *settled*: at the reporter's first scrape that speaks, or by which the speaker has had its turn.
//     If the series has no point in that scrape, as a slower one than its target has not, its first is shown from then.
//   - A series that ends while it waits for a speaker that never has its turn is *owed*. See owed.go.
//   - Every successful scrape of a slow target speaks. A point that its target has stamped goes by the scrape that brought it.
//
// See journal/one-half-speaks-for-a-target.md.

// slowestFollowed is the longest interval at which a change settles within the History that a step may look at.
const slowestFollowed = History * 9 / 20

// sureHistory is how far before its range a step can tell that a series begins. The first point that it reads may not be one's first.
const sureHistory = History - slowestFollowed

// A Sighting is a stored point of one of a target's series.
type Sighting struct {
	// Sender is what SetSender was told of the half.
	Sender uint64
	T      int64
	// Begins marks the first point of the series in that half, and Ends a stale marker.
	Begins, Ends bool
	// Lead, in a Lineage, is how long before a stale marker the target has stamped the points of the marker's scrape, or 0.
	Lead int32
}

// Scrapes is what is known of the scrapes of a target. It never changes, so the target's series can share it.
type Scrapes struct {
	// scrapes has a point for each successful scrape, whose value is the interval that its half had then.
	scrapes *Pair
	// spoken has the scrapes that speak for the target. It is empty if nothing is known.
	spoken []place
	// takeovers has the times of those that follow another half's, after their own half has waited.
	takeovers []int64
	// stampedAt has the Lead of each stale marker that has one, as a time.
	stampedAt map[junction]int64
}

// SetSender names the half that was added last, in the same way for all series.
func (p *Pair) SetSender(sender uint64) { p.halves[len(p.halves)-1].sender = sender }

// Sender returns what SetSender was told of a half.
func (p *Pair) Sender(rank int) uint64 { return p.halves[rank].sender }

// Sightings returns what the series shows of its target's scrapes between two times, both included. That is its stored
// points, but for the reports of failed scrapes. It does not say which begin the series.
func (p *Pair) Sightings(minT, maxT int64) []Sighting {
	seen, isAllLive := make([]Sighting, 0, p.Count(minT)), p.survey().isAllLive
	for rank := range p.halves {
		h := &p.halves[rank]
		for i, until := countBefore(h.stored.T, minT), countUntil(h.stored.T, maxT); i < until; i++ {
			outcome := live
			if !isAllLive {
				outcome = p.outcome(place{h.stored.T[i], int32(rank), int32(i)})
			}
			if outcome != failed {
				seen = append(seen, Sighting{Sender: h.sender, T: h.stored.T[i], Ends: outcome == ended})
			}
		}
	}
	return seen
}

// begins reports whether a point is the first of the series in its half, or the first since that ended.
func (p *Pair) begins(at place) bool {
	return p.outcome(at) == live && (p.lastGap(at, Before(at.t, History)) == unknown || p.outcome(p.before(at)) == ended)
}

func (p *Pair) before(at place) place {
	return place{p.halves[at.half].stored.T[at.at-1], at.half, at.at - 1}
}

// Changes lists the times at which the series begins or ends in some half, as far as that bears on Instants from minT on.
// Instants needs SetScrapes for a History around each.
func (p *Pair) Changes(minT int64) (times []int64) {
	s := p.survey()
	from, isSlow := Before(minT, sureHistory), s.shortest > slowestFollowed && s.shortest != unknown
	// A report needs witnesses only for a reload.
	if (p.report != NoReport && isSlow) || (s.isAllLive && s.longest <= History && !p.beginsFrom(from)) {
		return nil
	}
	for _, seen := range p.changesBetween(from, math.MaxInt64) {
		if p.report == NoReport || seen.Ends || p.isFirst(seen) {
			times = append(times, seen.T)
		}
	}
	return times
}

// isFirst reports whether a point is its half's first that has been read.
func (p *Pair) isFirst(s Sighting) bool { return p.halfOf(s.Sender).stored.T[0] == s.T }

// beginsFrom reports whether some half's first stored point is at some time or later.
func (p *Pair) beginsFrom(t int64) bool {
	return slices.ContainsFunc(p.halves, func(h half) bool { return h.stored.Len() > 0 && h.stored.T[0] >= t })
}

// changesBetween returns the points that begin or end the series.
func (p *Pair) changesBetween(minT, maxT int64) (changes []Sighting) {
	for rank := range p.halves {
		h := &p.halves[rank]
		from, wasLive := countBefore(h.stored.T, minT), false
		for i, until := from, countUntil(h.stored.T, maxT); i < until; i++ {
			at := place{h.stored.T[i], int32(rank), int32(i)}
			continues := wasLive && at.t-h.stored.T[i-1] <= History
			// A number is neither a stale marker nor, unless it is 0, a failure.
			if v := h.stored.V[i]; continues && !math.IsNaN(v) && len(h.stored.H) == 0 && h.learnedFailures == nil && (v != 0 || p.report == NoReport) {
				continue
			}
			outcome := p.outcome(at)
			if outcome == ended || (!continues && p.begins(at)) {
				changes = append(changes, Sighting{Sender: h.sender, T: at.t, Begins: outcome == live, Ends: outcome == ended})
			}
			wasLive = outcome == live
		}
	}
	return changes
}

// SetScrapes tells of the target's scrapes.
func (p *Pair) SetScrapes(s Scrapes) { p.target = s }

// Len counts the scrapes.
func (t *Scrapes) Len() int { return t.scrapes.Count(math.MinInt64) }

// Lacks returns those of a series' live points between two times that are of no known scrape. If the target's UpMetric is
// among the witnesses, a point is taken for a scrape only within an interval and a half of one that no other follows as soon. Its
// UpMetric is then on its way, or lost. Any other has been stamped by the target. So a half's later scrapes change no earlier step.
func (t *Scrapes) Lacks(p *Pair, minT, maxT int64, hasUp bool) (more []Sighting) {
	for rank := range p.halves {
		h := &p.halves[rank]
		var known []int64
		var intervals []float64
		if theirs, ok := t.rankOf(h.sender); ok {
			known, intervals = t.scrapes.halves[theirs].stored.T, t.scrapes.halves[theirs].stored.V
		}
		last := countUntil(known, maxT) - 1
		if !hasUp || last < 0 {
			more = p.appendUnknown(more, rank, known, minT, maxT)
			continue
		}
		for i := max(0, countBefore(known, minT)-1); i <= last; i++ {
			if due := known[i] + int64(intervals[i])*3/2; i == last || known[i+1] > due {
				more = p.appendUnknown(more, rank, known, max(minT, known[i]), min(maxT, due))
			}
		}
	}
	return more
}

// appendUnknown appends a half's live points between two times that are at none of some known times.
func (p *Pair) appendUnknown(more []Sighting, rank int, known []int64, from, to int64) []Sighting {
	h, next := &p.halves[rank], countBefore(known, from)
	for i, until := countBefore(h.stored.T, from), countUntil(h.stored.T, to); i < until; i++ {
		t := h.stored.T[i]
		for next < len(known) && known[next] < t {
			next++
		}
		if (next == len(known) || known[next] != t) && p.outcome(place{t, int32(rank), int32(i)}) == live {
			more = append(more, Sighting{Sender: h.sender, T: t})
		}
	}
	return more
}

func (t *Scrapes) rankOf(sender uint64) (rank int, ok bool) {
	halves := t.scrapes.halves
	return sort.Find(len(halves), func(i int) int { return cmp.Compare(sender, halves[i].sender) })
}

// ScrapesOf works out a target's scrapes from the Sightings of some of its series. It reorders them.
func ScrapesOf(seen []Sighting) Scrapes {
	const usualScrapes = 128
	t := Scrapes{scrapes: &Pair{isOfScrapes: true}}
	slices.SortFunc(seen, Sighting.compare)
	var scrapes *chunk.Points
	for i, s := range seen {
		if i == 0 || s.Sender != seen[i-1].Sender {
			scrapes = t.scrapes.Add()
			scrapes.T, scrapes.V = make([]int64, 0, min(len(seen)-i, usualScrapes)), make([]float64, 0, min(len(seen)-i, usualScrapes))
			t.scrapes.SetSender(s.Sender)
		}
		if !s.Ends && !endsAt(scrapes, s.T) {
			scrapes.AddFloat(s.T, 1)
		}
		if s.Lead != 0 {
			t.noteLead(s)
		}
	}
	if len(seen) == 0 {
		return t
	}
	for _, half := range t.scrapes.Halves {
		fillUsualGaps(half)
	}
	t.scrapes.order = make([]place, 0, t.Len())
	order := t.scrapes.inOrder()
	t.spoken = make([]place, 0, len(order)/2+1)
	for i, at := range order {
		if i == 0 || t.follows(t.spoken[len(t.spoken)-1], at) {
			if at.at > 0 && t.spoken[len(t.spoken)-1].half != at.half && !t.speaks(t.scrapes.before(at)) {
				t.takeovers = append(t.takeovers, at.t)
			}
			t.spoken = append(t.spoken, at)
		}
	}
	for _, at := range order {
		t.scrapes.halves[at.half].stored.V[at.at] = float64(min(t.scrapeAt(at).interval, History))
	}
	return t
}

func (t *Scrapes) noteLead(marker Sighting) {
	if t.stampedAt == nil {
		t.stampedAt = map[junction]int64{}
	}
	t.stampedAt[junction{marker.Sender, marker.T}] = marker.T - int64(marker.Lead)
}

// fillUsualGaps gives each of a half's scrapes its usualGap as its value.
func fillUsualGaps(half *chunk.Points) {
	times, alike := half.T, 0
	for i, t := range times {
		if alike++; i < 2 || t-times[i-1] != times[i-1]-times[i-2] {
			alike = 0
		}
		if since := Before(t, History); alike >= usualGaps && times[i-1] >= since {
			half.V[i] = float64(t - times[i-1])
		} else {
			half.V[i] = float64(medianGap(times[:i+1], since))
		}
	}
}

// follows reports whether a scrape speaks next. A more preferred half that has just come does so only from its second
// scrape. At its first it has no stale markers for the series that have ended since the speaker's.
func (t *Scrapes) follows(speaker, at place) bool {
	if at.half == speaker.half {
		return true
	}
	s := t.scrapeAt(at)
	if s.isSlow() {
		return true
	}
	if at.half > speaker.half {
		return !t.scrapes.isSameScrape(at, speaker) // The target's other series go by that too.
	}
	return at.t-speaker.t >= s.interval*5/4 || t.wasRunning(s) || !t.wasRunning(scrape{speaker, s.interval})
}

// A scrape is a successful one of a target, with the interval that its half had then.
type scrape struct {
	place
	interval int64
}

// overdueAt is when a change that the scrape reports would have settled.
func (s scrape) overdueAt() int64 { return s.t + 2*s.interval + deliveryTime }

func (s scrape) isSlow() bool { return s.interval > slowestFollowed }

// scrapeOf returns the scrape that brought a stored point. There is none if it failed, or if no witness has shown it.
func (p *Pair) scrapeOf(at place) (_ scrape, ok bool) {
	return p.target.find(p.halves[at.half].sender, at.t)
}

// find returns a sender's scrape at some time.
func (t *Scrapes) find(sender uint64, at int64) (_ scrape, ok bool) {
	if len(t.spoken) == 0 {
		return scrape{}, false
	}
	rank, ok := t.rankOf(sender)
	if !ok {
		return scrape{}, false
	}
	stored := &t.scrapes.halves[rank].stored
	i, ok := slices.BinarySearch(stored.T, at)
	if !ok {
		return scrape{}, false
	}
	return scrape{place{at, int32(rank), int32(i)}, int64(stored.V[i])}, true
}

// scrapeAt gives a half that has yet to show its interval the speaker's.
func (t *Scrapes) scrapeAt(at place) scrape {
	if own := int64(t.scrapes.halves[at.half].stored.V[at.at]); own <= slowestFollowed {
		return scrape{at, own}
	}
	return scrape{at, t.scrapes.usualGap(t.lastSpoken(at), Before(at.t, History))}
}

// wasRunning reports whether a scrape's half has also made the one before.
func (t *Scrapes) wasRunning(s scrape) bool {
	return s.at > 0 && s.t-t.scrapes.before(s.place).t <= s.interval*3/2
}

// lastSpoken returns the newest scrape that speaks for the target at some scrape's time.
func (t *Scrapes) lastSpoken(at place) place {
	return t.spoken[sort.Search(len(t.spoken), func(i int) bool { return t.spoken[i].t > at.t })-1]
}

// nextSpoken returns the time of the first scrape that speaks after some time, if there is one.
func (t *Scrapes) nextSpoken(after int64) int64 {
	if next := sort.Search(len(t.spoken), func(i int) bool { return t.spoken[i].t > after }); next < len(t.spoken) {
		return t.spoken[next].t
	}
	return math.MaxInt64
}

func (t *Scrapes) speaks(at place) bool { return t.lastSpoken(at) == at }

// hasSettled reports whether a change that a half has reported at some time takes effect with one of its scrapes. The
// speaker has had its turn only half an interval after the change, since their clocks may differ by that much.
func (t *Scrapes) hasSettled(s scrape, changedAt int64) bool {
	return t.speaks(s.place) || t.lastSpoken(s.place).t >= changedAt+s.interval/2
}

// waits reports whether the changes that a scrape reports wait for another half. They do not if its half spoke until
// just now, since the new speaker never had the series that end, and will send no marker for them.
func (t *Scrapes) waits(s scrape) bool {
	spokeLast := t.wasRunning(s) && t.speaks(t.scrapes.before(s.place))
	return !t.speaks(s.place) && !spokeLast
}

// settlesAt returns when the end of a series that a scrape reports takes effect.
func (t *Scrapes) settlesAt(s scrape) int64 {
	reportedAt := s.t
	if !t.waits(s) {
		return reportedAt
	}
	// While no half speaks, as when the interval has just been made longer, no other series can take this one's place.
	overdueAt := max(s.overdueAt(), min(t.nextSpoken(reportedAt), reportedAt+History))
	times := t.scrapes.halves[s.half].stored.T
	for s.at++; int(s.at) < len(times) && times[s.at] <= overdueAt; s.at++ {
		if s.t = times[s.at]; t.hasSettled(s, reportedAt) {
			return s.t
		}
	}
	return overdueAt
}

// trueEnd returns when a stale marker ends the series, if it came with a successful scrape.
func (p *Pair) trueEnd(marker place) (endAt int64, ok bool) {
	s, ok := p.scrapeOf(marker)
	if sender := p.halves[marker.half].sender; !ok && p.target.stampedAt != nil {
		if stamp, isStamped := p.target.stampedAt[junction{sender, marker.t}]; isStamped {
			s, ok = p.target.find(sender, stamp)
		}
	}
	if !ok {
		return marker.t, false
	}
	return max(marker.t, p.target.settlesAt(s), heldUntil(p.holds, marker.t)), true
}

// unheardAt returns when the successful scrape after a stale marker's is overdue, if its half makes none by then, or else 0.
func (p *Pair) unheardAt(marker place) int64 {
	s, ok := p.scrapeOf(marker)
	if !ok {
		return 0
	}
	times, due := p.target.scrapes.halves[s.half].stored.T, s.t+s.interval*3/2
	if next := int(s.at) + 1; next < len(times) && times[next] <= due {
		return 0
	}
	return due
}

// carrierOf is scrapeOf, but takes a point that its target has stamped to have come with its half's next scrape.
func (p *Pair) carrierOf(at place) (_ scrape, ok bool) {
	if len(p.target.spoken) == 0 {
		return scrape{}, false
	}
	rank, ok := p.target.rankOf(p.halves[at.half].sender)
	if !ok {
		return scrape{}, false
	}
	stored := &p.target.scrapes.halves[rank].stored
	i := countBefore(stored.T, at.t)
	if i == stored.Len() || stored.T[i]-at.t > int64(stored.V[i]) {
		return scrape{}, false
	}
	return scrape{place{stored.T[i], int32(rank), int32(i)}, int64(stored.V[i])}, true
}

// hasJustEnded reports whether a live point would show a series that the speaking half has just ended.
func (p *Pair) hasJustEnded(at place, newest []place) bool {
	s, ok := p.carrierOf(at)
	if !ok {
		return false
	}
	for _, other := range newest {
		if p.outcome(other) == ended && !p.target.hasSettled(s, other.t) {
			if endAt, ok := p.trueEnd(other); ok && endAt == other.t {
				return true
			}
		}
	}
	return false
}

// isUnsettled reports whether a live point is one of a series whose beginning is waiting for the speaking half, or for an owed series.
func (p *Pair) isUnsettled(at place) bool {
	s, ok := p.carrierOf(at)
	return ok && p.isUnsettledAt(at, s)
}

// pendingBeginning shows a point that isUnsettled from the scrape of its half at which it no longer is, unless another comes first.
// It lasts no longer for that, since a later step would not select the series.
func (p *Pair) pendingBeginning(at place) pendingEnd {
	s, _ := p.carrierOf(at)
	if slices.Contains(p.adopted, at) {
		return pendingEnd{at: s.overdueAt(), isOwed: true, owed: at, owedUntil: at.t + History}
	}
	scrapes := &p.target.scrapes.halves[s.half].stored
	for s.at++; int(s.at) < scrapes.Len() && scrapes.T[s.at] <= at.t+sureHistory; s.at++ {
		if s.t, s.interval = scrapes.T[s.at], int64(scrapes.V[s.at]); !p.isUnsettledAt(at, s) {
			return pendingEnd{at: s.t, isOwed: true, owed: at, owedUntil: at.t + History}
		}
	}
	return noEnd()
}

func (p *Pair) isUnsettledAt(at place, s scrape) bool {
	for first := at; ; first = p.before(first) {
		reported, isKnown := p.carrierOf(first)
		reportedAt := first.t
		if isKnown {
			reportedAt = reported.t
		}
		isHeld, hasSettled := heldUntil(p.holds, reportedAt) > s.t, p.target.hasSettled(s, reportedAt)
		if hasSettled && !isHeld {
			return false
		}
		if p.begins(first) {
			return isKnown && (isHeld || p.target.waits(reported))
		}
	}
}
