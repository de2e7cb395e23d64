package decode

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
)

// The types of Datadog's series, as its version 2 numbers them. One without a type is a gauge.
const (
	datadogCount = 1
	datadogRate  = 2
	datadogGauge = 3
)

// noTagValue is the value of a tag that has none. VictoriaMetrics gives it the same.
var hostLabel, noTagValue = []byte("host"), []byte("no_label_value")

// A datadogSeries is the current series of any of Datadog's formats. docs/agents.md says what it becomes.
type datadogSeries struct {
	b            *Builder
	metric, unit []byte
	kind         uint64
	interval     float64 // in seconds
	tags         []pair
	isCheck      bool
	// spelling adds up the hashes of what has been respelt.
	spelling uint64
	ofHost   hostLabels
	// hostTags are what it gets of those in one period.
	hostTags []pair
	period   int
}

func (s *datadogSeries) reset() {
	*s = datadogSeries{b: s.b, tags: s.tags[:0], ofHost: s.ofHost, hostTags: s.hostTags[:0]}
}

func (s *datadogSeries) addLabel(name, value []byte) {
	if len(name) == 0 || len(value) == 0 || len(s.tags) > maxPairs {
		return
	}
	// Tags come in no order. Placing each by its first byte mostly spares a sort.
	at := len(s.tags)
	s.tags = append(s.tags, pair{})
	for ; at > 0 && at < mostKeptPairs && s.tags[at-1].name[0] > name[0]; at-- {
		s.tags[at] = s.tags[at-1]
	}
	s.tags[at] = pair{name, value}
}

func (s *datadogSeries) addTag(tag []byte) {
	p := splitTag(s.spell(tag, normalizeTag))
	s.addLabel(p.name, p.value)
}

// addResource takes a series' host, its device or the like. A host's name keeps its case, as it does in Datadog.
func (s *datadogSeries) addResource(kind, name []byte) {
	if !bytes.Equal(kind, hostLabel) {
		name = s.spell(name, normalizeTag)
	}
	s.addLabel(kind, name)
}

func splitTag(tag []byte) pair {
	if colon := bytes.IndexByte(tag, ':'); colon > 0 && colon < len(tag)-1 {
		return pair{tag[:colon], tag[colon+1:]}
	}
	return pair{tag, noTagValue}
}

// isDelta reports whether each point counts what happened in its interval. The Agent sends StatsD's counters as rates.
func (s *datadogSeries) isDelta() bool {
	return s.kind == datadogCount || (s.kind == datadogRate && s.interval > 0)
}

// describe must come between a series' tags and its points.
func (s *datadogSeries) describe(kind model.MetricType) {
	s.metric = s.spell(s.metric, normalizeName)
	s.keepCheckApart()
	s.b.AddMetadata(model.Metadata{Metric: s.metric, Unit: s.unit, Type: kind})
	sent := len(s.tags)
	if s.tags = joinTags(s.tags); len(s.tags) < sent {
		s.b.noteRepeated(s.tags)
	}
	s.findHost()
	s.setVariant(kind)
	s.noteAgentsTags()
}

// joinTags gives each key one label. Tags are a set, in which a key may have several values.
func joinTags(tags []pair) []pair {
	if len(tags) > maxPairs || sortPairs(tags) < 0 {
		return tags
	}
	slices.SortFunc(tags, compareTags)
	return joinValues(slices.CompactFunc(tags, isSameTag), ',')
}

func compareTags(a, b pair) int {
	return cmp.Or(bytes.Compare(a.name, b.name), bytes.Compare(a.value, b.value))
}

func isSameTag(a, b pair) bool { return compareTags(a, b) == 0 }

func (s *datadogSeries) open(delta bool) {
	s.b.Label(metricName, s.metric)
	if delta {
		s.b.Label(temporalityLabel, deltaTemporality)
	}
	isUnited := s.ofHost.IsAdded(s.period)
	for _, tag := range s.tags {
		if !isUnited || !slices.ContainsFunc(s.hostTags, func(p pair) bool { return bytes.Equal(p.name, tag.name) }) {
			s.b.Label(tag.name, tag.value)
		}
	}
	for _, tag := range s.hostTags {
		s.b.Label(tag.name, tag.value)
	}
}

// beginPoints and endPoints surround the calls of point.
func (s *datadogSeries) beginPoints() {
	if s.isDelta() {
		s.describe(model.TypeCounter)
		return
	}
	s.describe(model.TypeGauge)
	s.open(false)
}

func (s *datadogSeries) endPoints() {
	if s.kind > datadogGauge {
		s.b.Drop("its type must be count, rate or gauge")
	} else if !s.isDelta() {
		s.b.End()
	}
}

func (s *datadogSeries) point(seconds, v float64) {
	t, origin := datadogTime(seconds)
	if !s.isDelta() {
		s.gaugePoint(t, v)
		return
	}
	if s.kind == datadogRate {
		v = countOf(v, s.interval)
	}
	if s.b.err == nil {
		s.tagAsOf(t)
		s.open(true)
		s.b.Point(t, v)
		s.b.endDelta(s.setApart(t, origin))
	}
}

// gaugePoint goes on in another series if the host had other tags at the point's time.
func (s *datadogSeries) gaugePoint(t int64, v float64) {
	if s.kind > datadogGauge {
		return // endPoints drops it.
	}
	if s.ofHost.PeriodOf(t) != s.period {
		s.b.End()
		s.tagAsOf(t)
		s.setVariant(model.TypeGauge)
		s.open(false)
	}
	s.b.Point(t, v)
}

// datadogTime keeps the fraction of a second, by which two equal counts of one sender differ from a retry.
func datadogTime(seconds float64) (int64, tally.Origin) {
	const farthest = 1e15 // beyond any bounds, and within an int64 of milliseconds
	seconds = min(max(seconds, -farthest), farthest)
	whole := math.Floor(seconds)
	micros := int64((seconds-whole)*1e6 + 0.5)
	return int64(whole)*1e3 + micros/1e3, tally.Origin{Time: uint64(int64(whole)*1e9 + micros*1e3)}
}

// countOf undoes the division that made a rate, without its rounding if the count was whole.
func countOf(rate, interval float64) float64 {
	if whole := math.Round(rate * interval); whole/interval == rate {
		return whole
	}
	return rate * interval
}

// DatadogSeries is the Decoder of the MetricPayload that Datadog's Agent sends to /api/v2/series.
func DatadogSeries(body []byte, b *Builder) error {
	s := datadogSeries{b: b}
	return each(body, 1, s.read)
}

func (s *datadogSeries) read(message []byte) error {
	s.reset()
	var firstPoint, afterPoints int
	f := fields{rest: message}
	for at := 0; f.next(); at = len(message) - len(f.rest) {
		switch f.tag {
		case 1<<3 | wireBytes:
			kind, name, err := splitKeyValue(f.bytes)
			s.addResource(kind, name)
			f.check(err)
		case 2<<3 | wireBytes:
			s.metric = f.bytes
		case 3<<3 | wireBytes:
			s.addTag(f.bytes)
		case 4<<3 | wireBytes:
			if afterPoints == 0 {
				firstPoint = at
			}
			afterPoints = len(message) - len(f.rest)
		case 5<<3 | wireVarint:
			s.kind = f.number
		case 6<<3 | wireBytes:
			s.unit = f.bytes
		case 8<<3 | wireVarint:
			s.interval = float64(int64(f.number))
		default:
			f.skip(1, 2, 3, 4, 5, 6, 8)
		}
	}
	if f.err != nil {
		return f.err
	}
	s.beginPoints()
	err := each(message[firstPoint:afterPoints], 4, s.readPoint)
	s.endPoints()
	return cmp.Or(err, s.b.err)
}

func (s *datadogSeries) readPoint(message []byte) error {
	var seconds, v float64
	f := fields{rest: message}
	for f.next() {
		switch f.tag {
		case 1<<3 | wireFixed64:
			v = math.Float64frombits(f.number)
		case 2<<3 | wireVarint:
			seconds = float64(int64(f.number))
		default:
			f.skip(1, 2)
		}
	}
	s.point(seconds, v)
	return f.err
}
