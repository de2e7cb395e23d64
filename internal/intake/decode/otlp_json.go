package decode

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/go-faster/jx"
	otlp "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// This file turns OTLP's JSON into its protobuf. protojson could do that, but it fails as a whole for one bad value, and
// a cumulative series is in every export of its process. Here only bad syntax fails a request. A bad value costs the
// innermost exemplar, point, metric, scope or resource that it lies in.

// maxJSONDepth is well beyond maxValueDepth. Each level may move its contents once.
const maxJSONDepth = 64

// OTLPJSON is OTLP for the same message in JSON.
func OTLPJSON(body []byte, b *Builder) error {
	// Two bytes of a list can take nine in protobuf, and an object may become a series. So the room is asked for first.
	const objectBytes, elementBytes = 160, 16
	if !b.fits(2*len(body) + objectBytes*bytes.Count(body, []byte("{")) + elementBytes*bytes.Count(body, []byte(","))) {
		return b.err
	}
	encoded, err := b.transcode(bytes.TrimPrefix(body, byteOrderMark))
	if err != nil {
		return fmt.Errorf("the body is not OTLP in JSON: %.300v", err)
	}
	return OTLP(encoded, b)
}

// A jsonMessage is the fields of one kind of message.
type jsonMessage struct{ fields []jsonField }

type jsonField struct {
	// name is the usual spelling, and protoName the one with underscores.
	name, protoName string
	number          protowire.Number
	kind            protoreflect.Kind
	isList          bool
	// bit is shared by the fields that exclude each other.
	bit     uint64
	message *jsonMessage
	enum    protoreflect.EnumDescriptor
	// part names an element that can be left out without changing what the others mean, and is empty for all else.
	part        string
	namesMetric bool
}

const exemplarPart, metricPart = "an exemplar", "a metric"

var jsonParts = map[string]string{
	"resourceMetrics": "a resource", "scopeMetrics": "a scope", "metrics": metricPart, "dataPoints": "a point", "exemplars": exemplarPart,
}

var metricsInJSON = sync.OnceValue(func() *jsonMessage {
	return describeMessage(new(otlp.MetricsData).ProtoReflect().Descriptor(), map[protoreflect.FullName]*jsonMessage{})
})

func describeMessage(d protoreflect.MessageDescriptor, known map[protoreflect.FullName]*jsonMessage) *jsonMessage {
	if d == nil {
		return nil
	}
	if m := known[d.FullName()]; m != nil {
		return m
	}
	m := new(jsonMessage)
	known[d.FullName()] = m
	for i := range d.Fields().Len() {
		f := d.Fields().Get(i)
		first := f
		if choice := f.ContainingOneof(); choice != nil {
			first = choice.Fields().Get(0)
		}
		m.fields = append(m.fields, jsonField{
			name: f.JSONName(), protoName: f.TextName(), number: f.Number(), kind: f.Kind(), isList: f.IsList(), bit: 1 << first.Index(),
			message: describeMessage(f.Message(), known), enum: f.Enum(), part: jsonParts[f.JSONName()],
			namesMetric: d.Name() == "Metric" && f.Name() == "name",
		})
	}
	return m
}

func (m *jsonMessage) find(name []byte) *jsonField {
	for i := range m.fields {
		if f := &m.fields[i]; f.name == string(name) || f.protoName == string(name) {
			return f
		}
	}
	return nil
}

// transcode returns a request as protobuf. The result is valid for as long as b's series are.
func (b *Builder) transcode(body []byte) ([]byte, error) {
	t := transcoder{b: b, out: b.transcoded[:0]}
	t.in.ResetBytes(body)
	err := t.message(metricsInJSON(), 0)
	switch b.transcoded = t.out; {
	case err != nil:
		return nil, err
	case t.bad != nil:
		return nil, fmt.Errorf("it must have one list of %s", t.bad.name)
	case t.in.Skip() != io.EOF:
		return nil, errors.New("something follows its end")
	}
	return t.out, nil
}

type transcoder struct {
	b   *Builder
	in  jx.Decoder
	out []byte
	// bad is the first field of the current part that has a bad value.
	bad *jsonField
	// metric is the current one's name, if that has been read.
	metric []byte
}

func (t *transcoder) message(m *jsonMessage, depth int) error {
	var seen uint64
	return t.in.ObjBytes(func(_ *jx.Decoder, name []byte) error {
		f := m.find(name)
		if f == nil || t.in.Next() == jx.Null {
			return t.in.Skip()
		}
		if seen&f.bit != 0 || f.isList != (t.in.Next() == jx.Array) {
			return t.skipBad(f)
		}
		switch seen |= f.bit; {
		case f.part != "":
			return t.in.Arr(func(*jx.Decoder) error { return t.part(f, depth) })
		case f.isList:
			return t.in.Arr(func(*jx.Decoder) error { return t.value(f, depth) })
		}
		return t.value(f, depth)
	})
}

// part is value for an element that is left out if it has a bad value.
func (t *transcoder) part(f *jsonField, depth int) error {
	start, outer := len(t.out), t.bad
	t.bad = nil
	err := t.value(f, depth)
	if t.bad != nil {
		t.out = t.out[:start]
		t.reject(f.part)
	}
	if t.bad = outer; f.part == metricPart {
		t.metric = nil
	}
	return err
}

func (t *transcoder) reject(part string) {
	switch {
	case part == exemplarPart:
		t.b.skippedExemplars++
	case t.metric != nil:
		t.b.Reject("metric %s: %s has %q twice, out of range, too deep or of the wrong type", quote(t.metric), part, t.bad.name)
	default:
		t.b.Reject("%s has %q twice, out of range, too deep or of the wrong type", part, t.bad.name)
	}
}

func (t *transcoder) skipBad(f *jsonField) error {
	t.bad = cmp.Or(t.bad, f)
	return t.in.Skip()
}

func (t *transcoder) value(f *jsonField, depth int) error {
	isText := f.kind == protoreflect.StringKind || f.kind == protoreflect.BytesKind
	switch next := t.in.Next(); {
	case f.message != nil && next == jx.Object && depth < maxJSONDepth:
		return t.nested(f, depth+1)
	case f.kind == protoreflect.BoolKind && next == jx.Bool:
		yes, err := t.in.Bool()
		t.out = protowire.AppendVarint(t.tagged(f, protowire.VarintType), protowire.EncodeBool(yes))
		return err
	case isText && next == jx.String:
		return t.text(f)
	case f.message == nil && !isText && f.kind != protoreflect.BoolKind && (next == jx.Number || next == jx.String):
		return t.numeral(f)
	}
	return t.skipBad(f)
}

// text passes on bytes that are not UTF-8, for the Builder to judge. Half of a surrogate pair becomes U+FFFD.
func (t *transcoder) text(f *jsonField) error {
	text, err := t.in.StrBytes()
	if f.kind == protoreflect.BytesKind {
		encoding := base64.RawStdEncoding
		if bytes.ContainsAny(text, "-_") {
			encoding = base64.RawURLEncoding
		}
		var bad error
		if text, bad = encoding.AppendDecode(nil, bytes.TrimRight(text, "=\r\n")); bad != nil {
			t.bad = cmp.Or(t.bad, f)
		}
	}
	t.out = protowire.AppendBytes(t.tagged(f, protowire.BytesType), text)
	if f.namesMetric {
		t.metric = text // It lies in the body, or in memory of its own.
	}
	return err
}

func (t *transcoder) tagged(f *jsonField, wire protowire.Type) []byte {
	return binary.AppendUvarint(t.out, protowire.EncodeTag(f.number, wire))
}

// nested leaves one byte for a message's length, and makes more room if that turns out too little.
func (t *transcoder) nested(f *jsonField, depth int) error {
	t.out = append(t.tagged(f, protowire.BytesType), 0)
	start := len(t.out)
	err := t.message(f.message, depth)
	var buffer [binary.MaxVarintLen64]byte
	length := binary.AppendUvarint(buffer[:0], uint64(len(t.out)-start))
	if t.out[start-1] = length[0]; len(length) > 1 {
		t.out = slices.Insert(t.out, start, length[1:]...)
	}
	return err
}
