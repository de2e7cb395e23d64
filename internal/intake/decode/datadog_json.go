package decode

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"

	"github.com/mailru/easyjson/jlexer"
)

var deviceLabel = []byte("device")

// DatadogJSON is the Decoder of Datadog's series in JSON. Its two versions differ only in how they spell types and points.
func DatadogJSON(body []byte, b *Builder) error {
	// Strings point into the body, unless they have escapes.
	if bytes.IndexByte(body, '\\') >= 0 {
		b.scratch += len(body)
	}
	if !b.fits(0) {
		return b.err
	}
	s := datadogJSON{datadogSeries: datadogSeries{b: b}, in: jsonReader{Lexer: jlexer.Lexer{Data: bytes.TrimPrefix(body, byteOrderMark)}}}
	hasSeries := false
	s.in.object(func(key string) {
		if key != "series" {
			s.in.SkipRecursive()
			return
		}
		hasSeries = s.in.IsDelim('[')
		s.in.list(s.read)
	})
	s.in.Consumed()
	switch err := s.in.Error(); {
	case b.err != nil:
		return b.err
	case errors.Is(err, io.EOF):
		return errors.New("the body's JSON is cut short")
	case err != nil:
		return fmt.Errorf("the body is not Datadog's series in JSON: %.300v", err)
	case !hasSeries:
		return errors.New(`the body has no "series"`)
	}
	return nil
}

type datadogJSON struct {
	datadogSeries
	in jsonReader
	// points wait for the end of their series, whose type may come last.
	points []datadogPoint
}

// A datadogPoint has NaN for what it lacks.
type datadogPoint struct{ seconds, value float64 }

func (s *datadogJSON) read() {
	s.reset()
	s.points = s.points[:0]
	s.in.mistyped = false
	var field string // the first whose value is mistyped
	s.in.object(func(key string) {
		if s.readField(key); s.in.mistyped && field == "" {
			field = key
		}
	})
	if s.in.mistyped {
		s.b.Reject("series %.120q: there is a value of the wrong type in %q", s.metric, cmp.Or(field, "series"))
		return
	}
	s.beginPoints()
	for _, p := range s.points {
		if math.IsNaN(p.seconds) || math.IsNaN(p.value) {
			s.b.Reject("a point of %.120q lacks its timestamp or its value", s.metric)
		} else {
			s.point(p.seconds, p.value)
		}
	}
	if s.endPoints(); s.b.err != nil {
		s.in.AddError(s.b.err)
	}
}

func (s *datadogJSON) readField(key string) {
	switch in := &s.in; key {
	case "metric":
		s.metric = in.text()
	case "unit":
		s.unit = in.text()
	case "host":
		s.addLabel(hostLabel, in.text())
	case "device":
		s.addResource(deviceLabel, in.text())
	case "resources":
		in.list(s.readResource)
	case "tags":
		in.list(func() { s.addTag(in.text()) })
	case "interval":
		s.interval = in.number()
	case "type":
		s.kind = datadogKind(in.Raw())
	case "points":
		in.list(s.readPoint)
	default:
		in.SkipRecursive()
	}
}

func datadogKind(value []byte) uint64 {
	switch string(value) {
	case `"count"`, "1":
		return datadogCount
	case `"rate"`, "2":
		return datadogRate
	case `"gauge"`, "3", `""`, "0":
		return datadogGauge
	}
	return math.MaxUint64
}

func (s *datadogJSON) readResource() {
	var kind, name []byte
	s.in.object(func(key string) {
		switch key {
		case "type":
			kind = s.in.text()
		case "name":
			name = s.in.text()
		default:
			s.in.SkipRecursive()
		}
	})
	s.addResource(kind, name)
}

func (s *datadogJSON) readPoint() {
	in, p := &s.in, datadogPoint{math.NaN(), math.NaN()}
	// What is no number is lacking, and costs only its point.
	defer func(mistyped bool) { in.mistyped = mistyped }(in.mistyped)
	read := func(key string) {
		switch key {
		case "timestamp":
			p.seconds = in.number()
		case "value":
			p.value = in.number()
		default:
			in.SkipRecursive()
		}
	}
	if key, next := "timestamp", "value"; in.IsDelim('[') {
		in.list(func() {
			in.unlessNull(key, read)
			key, next = next, ""
		})
	} else {
		in.object(read)
	}
	const bytesPerPoint = 2 * 16 // The slice doubles as it grows.
	if len(s.points) == cap(s.points) && !s.b.fits(bytesPerPoint*len(s.points)) {
		in.AddError(s.b.err)
	}
	s.points = append(s.points, p)
}

// A jsonReader walks JSON without copying it. After an error it reads nothing more.
type jsonReader struct {
	jlexer.Lexer
	// mistyped says that a value was passed over, because it was not of the kind that was asked for.
	mistyped bool
}

// expect passes over the next value unless it is of the right kind, and reports whether it is.
func (in *jsonReader) expect(isRight bool) bool {
	if !isRight && (in.IsDelim(']') || in.IsDelim('}')) {
		in.AddError(errors.New("a value is missing"))
	} else if !isRight {
		in.mistyped = true
		in.SkipRecursive()
	}
	return isRight
}

func (in *jsonReader) text() []byte {
	if !in.expect(in.CurrentToken() == jlexer.TokenString) {
		return nil
	}
	return in.UnsafeBytes()
}

func (in *jsonReader) number() float64 {
	if !in.expect(in.CurrentToken() == jlexer.TokenNumber) {
		return math.NaN()
	}
	v, err := strconv.ParseFloat(string(in.Raw()), 64)
	if err != nil {
		in.mistyped = true
		return math.NaN()
	}
	return v
}

// list calls read for each element, which must consume it.
func (in *jsonReader) list(read func()) {
	if !in.expect(in.IsDelim('[')) {
		return
	}
	for in.Delim('['); !in.IsDelim(']'); in.WantComma() {
		read()
	}
	in.Delim(']')
}

// object calls read for each value that is not null, which must consume it.
func (in *jsonReader) object(read func(key string)) {
	if !in.expect(in.IsDelim('{')) {
		return
	}
	for in.Delim('{'); !in.IsDelim('}'); in.WantComma() {
		key := in.UnsafeFieldName(false)
		in.WantColon()
		in.unlessNull(key, read)
	}
	in.Delim('}')
}

func (in *jsonReader) unlessNull(key string, read func(key string)) {
	if in.IsNull() {
		in.Skip()
	} else {
		read(key)
	}
}
