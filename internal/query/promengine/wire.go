package promengine

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// docs/formats/sandbox.md describes these messages.
const version = 1

// The first byte of a message from the child.
const (
	resultMessage = iota
	selectionMessage
)

func appendRequest(b []byte, r Request) []byte {
	b = codec.AppendString(append(b, version), r.Text)
	b = codec.AppendVarints(b, r.Start.UnixMilli(), r.End.UnixMilli(), int64(r.Step), int64(r.Lookback))
	return append(b, byte(r.PushDown))
}

func readRequest(r *codec.Reader) Request {
	r.Version(version)
	return Request{
		Text: r.Text(), Start: time.UnixMilli(r.Varint()), End: time.UnixMilli(r.Varint()),
		Step: time.Duration(r.Varint()), Lookback: time.Duration(r.Varint()), PushDown: PushDown(r.Byte()),
	}
}

// appendData adds to the parts of a message. Batches are large, and are not copied.
func appendData(parts [][]byte, data []Data) [][]byte {
	parts = append(parts, codec.AppendCount(nil, len(data)))
	for _, d := range data {
		size := 2 * binary.MaxVarintLen64
		for _, row := range d.Rows {
			size += 2*binary.MaxVarintLen32 + len(row.Labels) + 8*len(row.Values)
		}
		rows := codec.AppendList(make([]byte, 0, size), d.Rows, func(b []byte, row kernel.Row) []byte {
			return codec.AppendList(codec.AppendBytes(b, row.Labels), row.Values, codec.AppendFloat)
		})
		parts = append(parts, codec.AppendCount(rows, len(d.Batches)))
		for _, batch := range d.Batches {
			parts = append(parts, codec.AppendCount(nil, len(batch)), batch)
		}
	}
	return parts
}

func readData(r *codec.Reader) []Data {
	return readList(r, func(r *codec.Reader) Data {
		rows := readList(r, func(r *codec.Reader) kernel.Row {
			return kernel.Row{Labels: r.Bytes(), Values: readList(r, (*codec.Reader).Float)}
		})
		return Data{Rows: rows, Batches: readList(r, (*codec.Reader).Bytes)}
	})
}

// readList is codec.ReadList with one allocation. It trusts the count, since this same program wrote it.
func readList[T any](r *codec.Reader, readItem func(*codec.Reader) T) []T {
	items := make([]T, r.Count(1))
	for i := range items {
		items[i] = readItem(r)
	}
	return items
}

func appendSelection(b []byte, s Selection) []byte {
	return codec.AppendList(codec.AppendVarints(b, s.MinT, s.MaxT), s.Matchers, func(b []byte, m *labels.Matcher) []byte {
		return codec.AppendString(codec.AppendString(append(b, byte(m.Type)), m.Name), m.Value)
	})
}

func readSelection(r *codec.Reader) Selection {
	s := Selection{MinT: r.Varint(), MaxT: r.Varint()}
	s.Matchers = readList(r, func(r *codec.Reader) *labels.Matcher {
		m, err := labels.NewMatcher(labels.MatchType(r.Byte()), r.Text(), r.Text())
		if err != nil {
			r.Fail("matcher: %v", err)
		}
		return m
	})
	return s
}

// asMatrix gives every kind of value the shape of the most general one. A string is the value of a label.
func asMatrix(value parser.Value) promql.Matrix {
	switch v := value.(type) {
	case promql.Matrix:
		return v
	case promql.Scalar:
		return promql.Matrix{{Floats: []promql.FPoint{{T: v.T, F: v.V}}}}
	case promql.String:
		return promql.Matrix{{Metric: labels.FromStrings("string", v.V), Floats: []promql.FPoint{{T: v.T}}}}
	case promql.Vector:
		m := make(promql.Matrix, len(v))
		for i, s := range v {
			if s.H == nil {
				m[i] = promql.Series{Metric: s.Metric, Floats: []promql.FPoint{{T: s.T, F: s.F}}}
			} else {
				m[i] = promql.Series{Metric: s.Metric, Histograms: []promql.HPoint{{T: s.T, H: s.H}}}
			}
		}
		return m
	}
	return nil
}

// fromMatrix undoes asMatrix.
func fromMatrix(kind parser.ValueType, m promql.Matrix) parser.Value {
	switch kind {
	case parser.ValueTypeScalar:
		return promql.Scalar{T: m[0].Floats[0].T, V: m[0].Floats[0].F}
	case parser.ValueTypeString:
		return promql.String{T: m[0].Floats[0].T, V: m[0].Metric.Get("string")}
	case parser.ValueTypeVector:
		v := make(promql.Vector, len(m))
		for i, s := range m {
			if len(s.Floats) > 0 {
				v[i] = promql.Sample{Metric: s.Metric, T: s.Floats[0].T, F: s.Floats[0].F}
			} else {
				v[i] = promql.Sample{Metric: s.Metric, T: s.Histograms[0].T, H: s.Histograms[0].H}
			}
		}
		return v
	}
	return m
}

// sizeOf is the memory that a result takes once it is decoded.
func sizeOf(result Result) (bytes int) {
	const perSeries, perPoint, perWarning = 192, 16, 128
	for _, s := range asMatrix(result.Value) {
		bytes += perSeries + int(s.Metric.ByteSize()) + perPoint*(len(s.Floats)+len(s.Histograms))
		for _, p := range s.Histograms {
			bytes += p.H.Size() + 8*len(p.H.CustomValues)
		}
	}
	for key := range result.Warnings {
		bytes += perWarning + 2*len(key)
	}
	return bytes
}

// appendResult needs the text of the query, in which warnings name their place.
func appendResult(b []byte, result Result, text string) []byte {
	b = codec.AppendBool(b, result.Err != nil)
	if result.Err != nil {
		// An error can quote labels of any length.
		const maxErrorBytes = 16 << 10
		message := result.Err.Error()
		return codec.AppendString(b, message[:min(len(message), maxErrorBytes)])
	}
	b = codec.AppendString(slices.Grow(b, sizeOf(result)), string(result.Value.Type()))
	b = codec.AppendList(b, asMatrix(result.Value), appendSeries)

	result.Warnings.AsStrings(text, 1, 1) // This is the only way to tell them the text.
	return codec.AppendMap(b, result.Warnings, func(b []byte, key string, warning error) []byte {
		b = codec.AppendString(codec.AppendString(b, key), warning.Error())
		return codec.AppendBool(b, errors.Is(warning, annotations.PromQLInfo))
	})
}

func readResult(r *codec.Reader) Result {
	if r.Bool() {
		return Result{Err: errors.New(r.Text())}
	}
	kind := parser.ValueType(r.Text())
	matrix := readList(r, readSeries)
	warnings := annotations.Annotations{}
	for range r.Count(3) {
		key := r.Text()
		warnings[key] = annotation{text: r.Text(), info: r.Bool()}
	}
	if r.Err() != nil {
		return Result{}
	}
	return Result{Value: fromMatrix(kind, matrix), Warnings: warnings}
}

// annotation is a warning or a note that was made in another process.
type annotation struct {
	text string
	info bool
}

func (a annotation) Error() string { return a.text }

func (a annotation) Unwrap() error {
	if a.info {
		return annotations.PromQLInfo
	}
	return annotations.PromQLWarning
}

func appendSeries(b []byte, s promql.Series) []byte {
	b = codec.AppendBytes(b, model.FromPrometheus(s.Metric))
	b = codec.AppendList(b, s.Floats, func(b []byte, p promql.FPoint) []byte {
		return codec.AppendFloat(binary.AppendVarint(b, p.T), p.F)
	})
	return codec.AppendList(b, s.Histograms, func(b []byte, p promql.HPoint) []byte {
		return codec.AppendBytes(binary.AppendVarint(b, p.T), model.AppendHistogram(nil, p.H))
	})
}

func readSeries(r *codec.Reader) promql.Series {
	s := promql.Series{Metric: model.Labels(r.Bytes()).Prometheus()}
	s.Floats = readList(r, func(r *codec.Reader) promql.FPoint { return promql.FPoint{T: r.Varint(), F: r.Float()} })
	s.Histograms = readList(r, func(r *codec.Reader) promql.HPoint {
		p := promql.HPoint{T: r.Varint(), H: &histogram.FloatHistogram{}}
		if err := model.DecodeHistogram(r.Bytes(), p.H); err != nil {
			r.Fail("histogram: %v", err)
		}
		return p
	})
	return s
}
