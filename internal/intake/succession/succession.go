// Package succession finds where a host's stored series end, when a change of its tags has renamed them.
//
// It goes by what is stored, and not by one request. So it need not know whether the intake has renamed a series or the
// Agent has, nor how a flush was cut into requests, nor in which order those came.
//
// Series are *twins* if they differ only in values that their host's tags have had. The invariant: a series that a change
// can have renamed, and that has no point after that change, ends at the first point of the twin that follows it.
package succession

import (
	"bytes"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/model"
)

// A Tag is one value of a label, which may have several with commas between them.
type Tag struct{ Key, Value string }

// A Period has the tags with which a host's series are stored, until just before some time.
type Period struct {
	Tags  []Tag
	Until int64
}

// TagsOf lists each value of each label.
func TagsOf(l model.Labels) (tags []Tag) {
	for name, values := range l.All() {
		for v := range bytes.SplitSeq(values, []byte{','}) {
			tags = append(tags, Tag{string(name), string(v)})
		}
	}
	return tags
}

// A series has the times of a stored one's values and stale markers.
type series struct {
	labels          model.Labels
	tags            []Tag
	values, markers []int64
}

// Endings returns the stale markers from minT to maxT that one host's stored series lack. The last period never ends.
// The series must be known for a while on either side, or they would seem to begin and end there.
// stamped has the metrics that the intake has just given stamps. Any other may be of a sender that gets none.
func Endings(stored []model.Series, periods []Period, stamped map[string]bool, minT, maxT int64) (endings []model.Series) {
	for _, twins := range byTwins(stored, periods) {
		for _, s := range twins {
			var markers []model.Point
			for change := range len(periods) - 1 {
				at, ends := s.end(twins, periods, change, stamped[string(s.labels.Get(model.MetricName))])
				if ends && minT <= at && at <= maxT {
					markers = append(markers, model.Point{T: at, V: math.Float64frombits(value.StaleNaN)})
				}
			}
			if len(markers) > 0 {
				endings = append(endings, model.Series{Labels: s.labels, Points: markers})
			}
		}
	}
	return endings
}

// Successors reports which of a host's new series replace a stored one. None is replaced twice.
func Successors(stored []model.Series, periods []Period, fresh []model.Labels) []bool {
	twins, ofHost := byTwins(stored, periods), tagsIn(periods)
	replaces := make([]bool, len(fresh))
	for i, l := range fresh {
		own := withoutTags(TagsOf(l), ofHost)
		if former := twins[own]; len(former) > 0 {
			twins[own], replaces[i] = former[1:], true
		}
	}
	return replaces
}

func withoutTags(tags []Tag, ofHost map[Tag]bool) string {
	var own model.Labels
	for _, tag := range tags {
		if !ofHost[tag] {
			own = model.AppendLabel(own, tag.Key, tag.Value)
		}
	}
	return string(own)
}

func tagsIn(periods []Period) map[Tag]bool {
	ofHost := map[Tag]bool{}
	for _, p := range periods {
		for _, tag := range p.Tags {
			ofHost[tag] = true
		}
	}
	return ofHost
}

func byTwins(stored []model.Series, periods []Period) map[string][]*series {
	twins, ofHost := map[string][]*series{}, tagsIn(periods)
	for _, found := range stored {
		s := &series{labels: found.Labels, tags: TagsOf(found.Labels)}
		for _, p := range found.Points {
			if value.IsStaleNaN(p.V) {
				s.markers = append(s.markers, p.T)
			} else {
				s.values = append(s.values, p.T)
			}
		}
		own := withoutTags(s.tags, ofHost)
		twins[own] = append(twins[own], s)
	}
	return twins
}

// end returns where the series lacks a marker after its last value before a change.
func (s *series) end(twins []*series, periods []Period, change int, isStamped bool) (at int64, ends bool) {
	from, until, next := int64(math.MinInt64), periods[change].Until, periods[change+1]
	if change > 0 {
		from = periods[change-1].Until
	}
	after, _ := slices.BinarySearch(s.values, until)
	if after == 0 || s.values[after-1] < from || firstFrom(s.values, until) < next.Until || !s.mayBeRenamed(periods[change:]) {
		return 0, false
	}
	last, resumes := s.values[after-1], firstFrom(s.values, until)
	at = resumes
	for _, twin := range twins {
		switch begins := firstFrom(twin.values, from); {
		case twin == s:
		case !isStamped && !(mayBeOfAnAgent(last) && mayBeOfAnAgent(begins)):
		case begins >= last:
			at = min(at, max(begins, last+1))
		case isStamped && len(next.Tags) > 0: // It was another program's, with which the stamps now merge this one.
			at = min(at, firstFrom(twin.values, until))
		}
	}
	return at, at < resumes && firstFrom(s.markers, last) > at
}

// mayBeOfAnAgent is true of whole seconds. A stored series does not say who sent it, but an Agent has no other times.
func mayBeOfAnAgent(t int64) bool { return t%1000 == 0 }

// mayBeRenamed reports whether the series lacks a tag that its host has after the first period, or has one that it loses.
// An Agent that adds the tags itself may have given it those of the second.
func (s *series) mayBeRenamed(periods []Period) bool {
	for i, later := range periods[1:] {
		isLost := func(tag Tag) bool { return slices.Contains(s.tags, tag) && !slices.Contains(later.Tags, tag) }
		isLacked := func(tag Tag) bool { return !slices.Contains(s.tags, tag) }
		if slices.ContainsFunc(periods[i].Tags, isLost) || slices.ContainsFunc(later.Tags, isLacked) {
			return true
		}
	}
	return false
}

// firstFrom returns the first of some times that is not before another, or math.MaxInt64.
func firstFrom(times []int64, from int64) int64 {
	if i, _ := slices.BinarySearch(times, from); i < len(times) {
		return times[i]
	}
	return math.MaxInt64
}
