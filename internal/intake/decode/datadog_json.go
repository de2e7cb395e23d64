package decode

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"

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
	s := datadogJSON{datadogSeries: datadogSeries{b: b}, in: jsonReader{jlexer.Lexer{Data: bytes.TrimPrefix(body, byteOrderMark)}}}
	hasSeries := false
	s.in.object(func(key string) {
		if key != "series" {
			s.in.SkipRecursive()
			return
		}
		hasSeries = true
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
	s.in.object(s.readField)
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
		s.metric = in.UnsafeBytes()
	case "unit":
		s.unit = in.UnsafeBytes()
	case "host":
		s.addLabel(hostLabel, in.UnsafeBytes())
	case "device":
		s.addLabel(deviceLabel, in.UnsafeBytes())
	case "resources":
		in.list(s.readResource)
	case "tags":
		in.list(func() { s.addTag(in.UnsafeBytes()) })
	case "interval":
		s.interval = int64(in.Float64())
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
			kind = s.in.UnsafeBytes()
		case "name":
			name = s.in.UnsafeBytes()
		default:
			s.in.SkipRecursive()
		}
	})
	s.addLabel(kind, name)
}

func (s *datadogJSON) readPoint() {
	in, p := &s.in, datadogPoint{math.NaN(), math.NaN()}
	read := func(key string) {
		switch key {
		case "timestamp":
			p.seconds = in.Float64()
		case "value":
			p.value = in.Float64()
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
type jsonReader struct{ jlexer.Lexer }

// list calls read for each element, which must consume it.
func (in *jsonReader) list(read func()) {
	for in.Delim('['); !in.IsDelim(']'); in.WantComma() {
		read()
	}
	in.Delim(']')
}

// object calls read for each value that is not null, which must consume it.
func (in *jsonReader) object(read func(key string)) {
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
