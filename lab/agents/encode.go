package agents

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborlight/tidemark/lab/fleet"
)

// Protobuf tags of remote write 1.0.
const (
	tagSeries, tagLabel, tagSample = 1<<3 | 2, 1<<3 | 2, 2<<3 | 2
	tagName, tagValue              = 1<<3 | 2, 2<<3 | 2
	tagFloat, tagTime              = 1<<3 | 1, 2 << 3
)

// An Encoder writes remote write 1.0 requests. It is written by hand because the senders
// share a machine with what they measure: a series costs four copies and no allocation.
//
// A host's labels and a slot's interleave when sorted, but only at two places, so each is
// encoded once, in two parts. An Encoder must not be used concurrently.
type Encoder struct {
	slots  [fleet.SeriesPerHost][2][]byte
	only   []fleet.Slot // nil for all
	host   [2][]byte
	values [][fleet.SeriesPerHost]float64
	times  []byte // for each scrape, its sample with a blank value
	raw    []byte
	packed []byte
}

// NewEncoder returns an Encoder with an empty request.
func NewEncoder() *Encoder {
	e := new(Encoder)
	for slot := range e.slots {
		splitLabels(&e.slots[slot], fleet.Slot(slot).Labels(), "env")
	}
	return e
}

// splitLabels encodes the labels that sort before pivot, and the others.
func splitLabels(into *[2][]byte, ls []labels.Label, pivot string) {
	into[0], into[1] = into[0][:0], into[1][:0]
	for _, l := range ls {
		part := &into[0]
		if l.Name >= pivot {
			part = &into[1]
		}
		*part = appendLabel(*part, l)
	}
}

func appendLabel(b []byte, l labels.Label) []byte {
	size := 2 + protowire.SizeBytes(len(l.Name)) + protowire.SizeBytes(len(l.Value))
	b = protowire.AppendVarint(append(b, tagLabel), uint64(size))
	b = protowire.AppendString(append(b, tagName), l.Name)
	return protowire.AppendString(append(b, tagValue), l.Value)
}

func appendSample(b []byte, t int64, v float64) []byte {
	b = append(b, tagSample, byte(10+protowire.SizeVarint(uint64(t))), tagFloat)
	b = binary.LittleEndian.AppendUint64(b, math.Float64bits(v))
	return protowire.AppendVarint(append(b, tagTime), uint64(t))
}

// AddScrapes adds every point of the scrapes. Neighbours of the same host share their labels.
func (e *Encoder) AddScrapes(scrapes []fleet.Scrape) {
	for len(scrapes) > 0 {
		first, n := scrapes[0], 1
		for n < len(scrapes) && scrapes[n].Host == first.Host && scrapes[n].Generation() == first.Generation() {
			n++
		}
		e.addRun(scrapes[:n])
		scrapes = scrapes[n:]
	}
}

func (e *Encoder) addRun(run []fleet.Scrape) {
	splitLabels(&e.host, run[0].Labels(), "region")
	e.values = slices.Grow(e.values[:0], len(run))[:len(run)]
	e.times = e.times[:0]
	for i, s := range run {
		if e.only == nil {
			s.Values(&e.values[i])
		}
		for _, slot := range e.only {
			e.values[i][slot] = s.Value(slot)
		}
		e.times = appendSample(e.times, s.T, 0)
	}
	b := e.raw
	for slot := range fleet.Slot(fleet.SeriesPerHost) {
		if e.only != nil && !slices.Contains(e.only, slot) {
			continue
		}
		b = e.appendSeriesUntilSamples(b, slot)
		at := len(b)
		b = append(b, e.times...)
		for i := range e.values {
			binary.LittleEndian.PutUint64(b[at+3:], math.Float64bits(e.values[i][slot]))
			at += 2 + int(b[at+1])
		}
	}
	e.raw = b
}

// A point is one of a scrape's.
type point struct {
	scrape *fleet.Scrape
	slot   fleet.Slot
}

// addPoints adds each point as a series of its own, in the order given.
func (e *Encoder) addPoints(points []point) {
	var labelled *fleet.Scrape
	for _, p := range points {
		if p.scrape != labelled {
			labelled = p.scrape
			splitLabels(&e.host, labelled.Labels(), "region")
		}
		e.times = appendSample(e.times[:0], p.scrape.T, p.scrape.Value(p.slot))
		e.raw = append(e.appendSeriesUntilSamples(e.raw, p.slot), e.times...)
	}
}

// appendSeriesUntilSamples begins a series of the current host, which e.times must follow.
func (e *Encoder) appendSeriesUntilSamples(b []byte, slot fleet.Slot) []byte {
	own := &e.slots[slot]
	size := len(own[0]) + len(e.host[0]) + len(own[1]) + len(e.host[1]) + len(e.times)
	b = protowire.AppendVarint(append(b, tagSeries), uint64(size))
	return append(append(append(append(b, own[0]...), e.host[0]...), own[1]...), e.host[1]...)
}

// AddPoint adds one point of any series. Its labels must be sorted by name.
func (e *Encoder) AddPoint(ls []labels.Label, t int64, v float64) {
	series := e.times[:0]
	for _, l := range ls {
		series = appendLabel(series, l)
	}
	e.times = appendSample(series, t, v)
	e.raw = protowire.AppendBytes(append(e.raw, tagSeries), e.times)
}

// Finish returns the compressed request, which the caller owns, and starts an empty one.
func (e *Encoder) Finish() []byte {
	e.packed = s2.EncodeSnappy(e.packed[:cap(e.packed)], e.raw)
	e.raw = e.raw[:0]
	return slices.Clone(e.packed)
}
