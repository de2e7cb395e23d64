package decode

import (
	"bytes"
	"slices"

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

// appendHostTags fills an empty list with the labels that the series gets from its host, as far as it has room. They must
// not cost it its points. Where the series has a key itself its own value stays, unless the host's Agent adds the tags at
// times. The label then has the values of both, whether or not the Agent has just added the host's.
func (s *datadogSeries) appendHostTags(to []pair, period int) []pair {
	const nameAndTemporality = 2
	room := s.b.mostLabels() - len(s.tags) - nameAndTemporality
	for _, p := range s.ofHost.of(period, &s.b.rules) {
		switch i := s.find(p.name); {
		case i < 0 && room > 0:
			to, room = append(to, p), room-1
		case i >= 0 && s.ofHost.IsAdded(period) && !HasValues(s.tags[i].value, p.value):
			both := pair{p.name, uniteValues(s.tags[i].value, p.value)}
			if most := s.b.rules.MaxLabelBytes; most <= 0 || len(both.value) <= most {
				to = append(to, both)
				s.b.noteRepeated(to[len(to)-1:])
			}
		}
	}
	return to
}

var comma = []byte{','}

// HasValues reports whether a label's values, with commas between them, include all of another's.
func HasValues(all, some []byte) bool {
	if bytes.Equal(all, some) {
		return true
	}
	values := bytes.Split(all, comma)
	for value := range bytes.SplitSeq(some, comma) {
		if !slices.ContainsFunc(values, func(v []byte) bool { return bytes.Equal(v, value) }) {
			return false
		}
	}
	return true
}

func uniteValues(a, b []byte) []byte {
	values := slices.Concat(bytes.Split(a, comma), bytes.Split(b, comma))
	slices.SortFunc(values, bytes.Compare)
	return bytes.Join(slices.CompactFunc(values, bytes.Equal), comma)
}

// tagAsOf gives the series the tags that its host had at a point's time. No series may be open.
func (s *datadogSeries) tagAsOf(t int64) {
	if period := s.ofHost.PeriodOf(t); period != s.period {
		s.period, s.hostTags = period, s.appendHostTags(s.hostTags[:0], period)
	}
}

// hasSent reports whether the series has come with all the values of one of its host's tags.
func (s *datadogSeries) hasSent(stamp pair) bool {
	i := s.find(stamp.name)
	return i >= 0 && HasValues(s.tags[i].value, stamp.value)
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
		if slices.ContainsFunc(s.tags, func(p pair) bool { return isSameTag(p, stamp) }) || (s.ofHost.IsAdded(s.period) && s.hasSent(stamp)) {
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
