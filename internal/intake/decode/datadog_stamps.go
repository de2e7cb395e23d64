package decode

import (
	"bytes"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A host is stamped if its series are stored with its tags, as release 0.4.0 stored them all. Those series must keep their
// labels, so the stamps outlast the upgrade. See Intake.stampsFor for which hosts have them.

// hostLabels are those of the tags of the last host that a request has named.
type hostLabels struct {
	host []byte
	tenant.Learned
	// byPeriod has the labels that have been asked for.
	byPeriod map[int][]pair
}

// of leaves out the labels that would make a series invalid.
func (h *hostLabels) of(period int, rules *Rules) []pair {
	pairs, ok := h.byPeriod[period]
	if ok || len(h.TagsOf(period)) == 0 {
		return pairs
	}
	isTooLong := func(p pair) bool {
		return rules.MaxLabelBytes > 0 && max(len(p.name), len(p.value)) > rules.MaxLabelBytes
	}
	pairs = slices.DeleteFunc(joinTags(splitHostTags(h.TagsOf(period), rules)), isTooLong)
	if h.byPeriod == nil {
		h.byPeriod = map[int][]pair{}
	}
	h.byPeriod[period] = pairs
	return pairs
}

// findHost sets s.ofHost, and gives the series its host's latest tags.
func (s *datadogSeries) findHost() {
	var host []byte
	if i := s.find(hostLabel); i >= 0 && s.b.rules.HostTags {
		host = s.tags[i].value
	}
	if !bytes.Equal(host, s.ofHost.host) && len(s.b.rules.Learned) > 0 {
		s.ofHost = hostLabels{host: host, Learned: s.b.rules.Learned[tenant.LearnedKey(string(host))]}
	}
	s.period = len(s.ofHost.Former)
	s.hostTags = s.appendHostTags(s.hostTags[:0], s.period)
}

func (s *datadogSeries) find(name []byte) int {
	return slices.IndexFunc(s.tags, func(p pair) bool { return bytes.Equal(p.name, name) })
}

// appendHostTags fills an empty list with those whose keys the series lacks, as far as it has room. They must not cost
// it its points.
func (s *datadogSeries) appendHostTags(to []pair, period int) []pair {
	const nameAndTemporality = 2
	for _, p := range s.ofHost.of(period, &s.b.rules) {
		if len(s.tags)+len(to)+nameAndTemporality < s.b.mostLabels() && s.find(p.name) < 0 {
			to = append(to, p)
		}
	}
	return to
}

// tagAsOf gives the series the tags that its host had at a point's time. No series may be open.
func (s *datadogSeries) tagAsOf(t int64) {
	if period := s.ofHost.PeriodOf(t); period != s.period {
		s.period, s.hostTags = period, s.appendHostTags(s.hostTags[:0], period)
	}
}

// noteFormer must follow tagAsOf. It finds the series that would count beside a point under its host's earlier tags.
func (s *datadogSeries) noteFormer(t int64, delta bool) {
	for period, former := range s.ofHost.Former[:s.period] {
		if t-former.Until >= tenant.RenamingLasts.Milliseconds() {
			continue
		}
		s.b.Retagged = true
		if s.b.rules.endings == nil {
			return
		}
		if s.b.rules.endings.Size() >= 2*s.b.rules.PartBytes || slices.Equal(former.Tags, s.ofHost.TagsOf(s.period)) {
			continue
		}
		current := s.asOf(s.period, s.tags)
		end := func(ended *datadogSeries) {
			current.only(t, Successor, delta)
			ended.only(t, math.Float64frombits(value.StaleNaN), delta)
		}
		if ended := s.asOf(period, s.tags); current.isNamedAs(ended) {
			current.only(t, Unrenamed, delta)
		} else {
			end(ended)
		}
		// Its Agent may have begun to add the tags, or to add other ones.
		if own := s.withoutStamps(); len(own) < len(s.tags) && !current.isNamedAs(s.asOf(period, own)) {
			end(s.asOf(period, own))
		}
	}
}

// noteSuccessors is noteFormer for a gauge's point from just before a change. It may be the first of its series, and come
// after the markers that were to end that.
func (s *datadogSeries) noteSuccessors(t int64) {
	for period := s.period; period < len(s.ofHost.Former); period++ {
		until := s.ofHost.Former[period].Until
		if until-t >= tenant.RenamingLasts.Milliseconds() {
			return
		}
		s.b.Retagged = true
		if s.b.rules.endings == nil || s.b.rules.endings.Size() >= 2*s.b.rules.PartBytes {
			return
		}
		if current, next := s.asOf(s.period, s.tags), s.asOf(period+1, s.tags); !current.isNamedAs(next) {
			next.only(until-1, Overtaker, false)
			current.only(until-1, math.Float64frombits(value.StaleNaN), false)
		} else if !slices.Equal(s.ofHost.TagsOf(s.period), s.ofHost.TagsOf(period+1)) {
			current.only(t, Unrenamed, false)
		}
	}
}

// asOf returns the series of the endings that has some tags, and its host's of a period.
func (s *datadogSeries) asOf(period int, tags []pair) *datadogSeries {
	other := *s
	other.tags = tags
	return &datadogSeries{b: s.b.rules.endings, metric: s.metric, tags: tags, hostTags: other.appendHostTags(nil, period)}
}

func (s *datadogSeries) isNamedAs(other *datadogSeries) bool {
	sorted := func(s *datadogSeries) []pair {
		return slices.SortedFunc(slices.Values(slices.Concat(s.tags, s.hostTags)), compareTags)
	}
	return slices.EqualFunc(sorted(s), sorted(other), isSameTag)
}

// withoutStamps returns the series' own tags, less its host's if it has sent all of those.
func (s *datadogSeries) withoutStamps() []pair {
	stamps := s.ofHost.of(s.period, &s.b.rules)
	rest := slices.DeleteFunc(slices.Clone(s.tags), func(p pair) bool {
		return slices.ContainsFunc(stamps, func(stamp pair) bool { return isSameTag(p, stamp) })
	})
	if len(rest)+len(stamps) != len(s.tags) {
		return s.tags
	}
	return rest
}

// inheritedStamps hashes the keys that the series has from its host. That is all that its labels do not show.
func (s *datadogSeries) inheritedStamps() (hash uint64) {
	for _, stamp := range s.hostTags {
		hash += xxh3.Hash(stamp.name)
	}
	return hash
}

// repeatedStamps hashes those that it has sent itself, with its host's values.
func (s *datadogSeries) repeatedStamps() (hash uint64) {
	stamps := s.ofHost.of(s.period, &s.b.rules)
	if len(s.hostTags) == len(stamps) {
		return 0
	}
	for _, stamp := range stamps {
		if i := s.find(stamp.name); i >= 0 && isSameTag(s.tags[i], stamp) {
			hash += xxh3.Hash(stamp.name)
		}
	}
	return hash
}

// setApart keeps a delta from passing for a retry of an equal one that its host's tags have given the same labels.
// Datadog's times have no nanoseconds, so the hash goes there.
func (s *datadogSeries) setApart(t int64, origin tally.Origin) tally.Origin {
	if from := s.ofHost.ApartFrom; from != 0 && t >= from {
		if hash := s.repeatedStamps(); hash != 0 {
			origin.Time += 1 + hash%999
		}
	}
	return origin
}

// only adds the series with one point.
func (s *datadogSeries) only(t int64, v float64, delta bool) {
	s.open(delta)
	s.b.Point(t, v)
	s.b.End()
}

// These are the values that EndingsOf gives besides stale markers.
const (
	// Successor is that of the series which replaces the next marker's.
	Successor = iota
	// Unrenamed is that of a series whose own tags hide the change. It goes on, even if another had its labels.
	Unrenamed
	// Overtaker is that of a series which replaces the next marker's from its own first point after this time, if it has one.
	Overtaker
)

// EndingsOf returns the Decoder of a stale marker for each point that a change of its host's tags has put into another
// series. The marker is in the former series, at the point's time. Before each comes its Successor or its Overtaker.
// It gives about partBytes of markers at most.
func EndingsOf(decode Decoder, partBytes int) Decoder {
	return func(body []byte, endings *Builder) error {
		var points Builder
		rules := endings.rules
		rules.endings, rules.PartBytes, rules.PartSize = endings, partBytes, partBytes
		points.Reset(rules)
		return decode(body, &points)
	}
}
