package promapi

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
)

const estimated = "estimate: a range this long is read from a few points of each hour, so short events may be missing; " +
	"for exact values, ask with resolution=raw, or for under seven days"

func disputed(label string) string {
	return "merged: some series that differ only in " + label + " have different values at one time, and count as one because that is the tenant's ha_replica_label; " +
		"unless they come from a pair of senders, set it to a label that only those add, and read these series with {" + label + `=~".+"}`
}

func expired(until int64) string {
	return "expired: the range begins before " + time.UnixMilli(until).UTC().Format(time.RFC3339) +
		", and the tenant's retention_days keeps no points that are older"
}

const mayOverlap = "overlap: a metric has too many series in one job and instance to follow them across the halves of a pair, " +
	"so where a label changes, sums may be off for one scrape interval; ask for a shorter range, or send the targets' up"

// encoder writes JSON by hand, because for an answer of many series that is most of a query's time.
type encoder struct {
	buf, packed []byte
	out         *stream // nil if it makes one piece, which someone else sends
}

var encoders = sync.Pool{New: func() any { return &encoder{} }}

func write(out *stream, r *response) {
	e := encoders.Get().(*encoder)
	e.out = out
	out.w.Header().Set("Content-Type", "application/json")
	e.raw(`{"status":"success","data":`)
	r.data(e)
	if c := r.coverage; c != nil {
		e.raw(`,"tidemark":{"complete":` + strconv.FormatBool(c.Complete) + `,"watermark":`)
		e.time(c.Watermark)
		e.raw(`,"missing_partitions":`)
		array(e, c.Missing, func(e *encoder, p model.Partition) { e.buf = strconv.AppendUint(e.buf, uint64(p), 10) })
		if c.Downsampled {
			e.raw(`,"resolution":"1h"`)
		}
		e.raw("}")
		if c.Estimated {
			r.infos = append([]string{estimated}, r.infos...)
			r.warnings = append(r.warnings, estimated) // Most programs read no infos.
		}
		if c.DisputedLabel != "" {
			r.infos = append([]string{disputed(c.DisputedLabel)}, r.infos...)
		}
		if c.MayOverlap {
			r.warnings = append(r.warnings, mayOverlap)
		}
		if c.ExpiredUntil != 0 {
			r.warnings = append(r.warnings, expired(c.ExpiredUntil))
		}
		r.warnings = appendWarnings(r.warnings, query.TenantWarnings{Notice: c.Notice, Rejection: c.Rejection}, "")
		for _, id := range slices.Sorted(maps.Keys(c.ByTenant)) {
			r.warnings = appendWarnings(r.warnings, c.ByTenant[id], " (tenant "+id+")")
		}
		if !c.Complete {
			r.warnings = append([]string{r.whyIncomplete()}, r.warnings...)
		}
	}
	if len(r.warnings) > 0 {
		e.raw(`,"warnings":`)
		array(e, r.warnings, (*encoder).text)
	}
	if len(r.infos) > 0 {
		e.raw(`,"infos":`)
		array(e, r.infos, (*encoder).text)
	}
	e.raw("}\n")
	out.finish(e)
	e.out = nil
	encoders.Put(e)
}

func (e *encoder) flush() {
	e.out.pack(e)
	e.out.send(e)
}

func (e *encoder) raw(s string) { e.buf = append(e.buf, s...) }

// any is for the small and rare.
func (e *encoder) any(v any) {
	b, err := json.Marshal(v)
	if err != nil {
		b = []byte("null")
	}
	e.buf = append(e.buf, b...)
}

func array[T any](e *encoder, items []T, encode func(*encoder, T)) {
	sequence(e, "[", items, encode, "]")
}

// sequence writes the items of an array or an object, and sends them on as they add up.
func sequence[T any](e *encoder, opening string, items []T, encode func(*encoder, T), closing string) {
	e.raw(opening)
	for i, item := range items {
		if i > 0 {
			e.raw(",")
		}
		encode(e, item)
		if len(e.buf) > 2*pieceSize && e.out != nil {
			e.flush()
			if e.out.err != nil {
				return
			}
		}
	}
	e.raw(closing)
}

var mayNeedEscape = func() (table [256]bool) {
	for c := range table {
		table[c] = c < ' ' || c > '~' || strings.ContainsRune(`"\<`, rune(c))
	}
	return table
}()

func (e *encoder) text(s string) {
	for i := range len(s) {
		if mayNeedEscape[s[i]] {
			e.any(s)
			return
		}
	}
	e.buf = append(append(append(e.buf, '"'), s...), '"')
}

// time writes milliseconds as seconds.
func (e *encoder) time(t int64) {
	ms := uint64(t)
	if t < 0 {
		e.buf = append(e.buf, '-')
		ms = -ms
	}
	e.buf = strconv.AppendUint(e.buf, ms/1000, 10)
	ms %= 1000
	if ms > 0 {
		e.buf = append(e.buf, '.', '0'+byte(ms/100), '0'+byte(ms/10%10), '0'+byte(ms%10))
	}
}

// number writes a value as Prometheus does: quoted, in the fewest digits that give it back.
func (e *encoder) number(v float64) {
	e.buf = append(e.buf, '"')
	switch size := math.Abs(v); {
	case size >= 1 && size < 1<<53 && v == math.Trunc(v):
		e.buf = strconv.AppendInt(e.buf, int64(v), 10)
	case size >= 1e21 || (size < 1e-6 && size > 0):
		e.buf = strconv.AppendFloat(e.buf, v, 'e', -1, 64)
	default:
		e.buf = strconv.AppendFloat(e.buf, v, 'f', -1, 64)
	}
	e.buf = append(e.buf, '"')
}

func (e *encoder) labels(ls labels.Labels) {
	e.raw("{")
	first := true
	ls.Range(func(l labels.Label) {
		if !first {
			e.raw(",")
		}
		first = false
		e.text(l.Name)
		e.raw(":")
		e.text(l.Value)
	})
	e.raw("}")
}

func (e *encoder) encodedLabels(l model.Labels) { e.labels(l.Prometheus()) }

func (e *encoder) value(v parser.Value) {
	switch v := v.(type) {
	case promql.Matrix:
		list(e, v, sizeOfSeries, (*encoder).series)
	case promql.Vector:
		list(e, v, sizeOfSample, (*encoder).sample)
	case promql.Scalar:
		e.point(promql.FPoint{T: v.T, F: v.V})
	case promql.String:
		e.raw("[")
		e.time(v.T)
		e.raw(",")
		e.text(v.V)
		e.raw("]")
	}
}

// pointsPerHistogram is about how many floats take as much JSON as one histogram.
const pointsPerHistogram = 20

func sizeOfSeries(s promql.Series) int {
	return int(s.Metric.ByteSize()) + bytesPerPoint*(len(s.Floats)+pointsPerHistogram*len(s.Histograms))
}

func sizeOfSample(s promql.Sample) int {
	size := int(s.Metric.ByteSize()) + 2*bytesPerPoint
	if s.H != nil {
		size += 2 * bytesPerPoint * (len(s.H.PositiveBuckets) + len(s.H.NegativeBuckets))
	}
	return size
}

func (e *encoder) series(s promql.Series) {
	e.raw(`{"metric":`)
	e.labels(s.Metric)
	if len(s.Floats) > 0 {
		e.raw(`,"values":`)
		array(e, s.Floats, (*encoder).point)
	}
	if len(s.Histograms) > 0 {
		e.raw(`,"histograms":`)
		array(e, s.Histograms, (*encoder).histogram)
	}
	e.raw("}")
}

func (e *encoder) sample(s promql.Sample) {
	e.raw(`{"metric":`)
	e.labels(s.Metric)
	if s.H == nil {
		e.raw(`,"value":`)
		e.point(promql.FPoint{T: s.T, F: s.F})
	} else {
		e.raw(`,"histogram":`)
		e.histogram(promql.HPoint{T: s.T, H: s.H})
	}
	e.raw("}")
}

func (e *encoder) point(p promql.FPoint) {
	e.raw("[")
	e.time(p.T)
	e.raw(",")
	e.number(p.F)
	e.raw("]")
}

func (e *encoder) histogram(p promql.HPoint) {
	e.raw("[")
	e.time(p.T)
	e.raw(`,{"count":`)
	e.number(p.H.Count)
	e.raw(`,"sum":`)
	e.number(p.H.Sum)
	var buckets []histogram.Bucket[float64]
	for it := p.H.AllBucketIterator(); it.Next(); {
		if b := it.At(); b.Count != 0 {
			buckets = append(buckets, b)
		}
	}
	if len(buckets) > 0 {
		e.raw(`,"buckets":`)
		array(e, buckets, (*encoder).bucket)
	}
	e.raw("}]")
}

// bucket starts with a code for the ends that the bucket includes.
func (e *encoder) bucket(b histogram.Bucket[float64]) {
	switch {
	case b.LowerInclusive && b.UpperInclusive:
		e.raw("[3")
	case b.LowerInclusive:
		e.raw("[1")
	case b.UpperInclusive:
		e.raw("[0")
	default:
		e.raw("[2")
	}
	for _, v := range [...]float64{b.Lower, b.Upper, b.Count} {
		e.raw(",")
		e.number(v)
	}
	e.raw("]")
}
