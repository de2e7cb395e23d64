package decode

import (
	"bytes"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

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
		ended := datadogSeries{b: s.b.rules.endings, metric: s.metric, tags: s.tags, hostTags: s.appendHostTags(nil, period)}
		current := datadogSeries{b: ended.b, metric: s.metric, tags: s.tags, hostTags: s.hostTags}
		switch {
		case ended.b.Size() >= 2*s.b.rules.PartBytes:
		case !slices.EqualFunc(ended.hostTags, s.hostTags, isSameTag):
			current.only(t, Successor, delta)
			ended.only(t, math.Float64frombits(value.StaleNaN), delta)
		case !slices.Equal(former.Tags, s.ofHost.TagsOf(s.period)):
			current.only(t, Unrenamed, delta)
		}
	}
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
)

// EndingsOf returns the Decoder of a stale marker for each point that a change of its host's tags has put into another
// series. The marker is in the former series, at the point's time. Before each comes its Successor.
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
