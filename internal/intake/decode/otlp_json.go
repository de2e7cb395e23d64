package decode

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/go-faster/jx"
	otlp "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// This file is a shortcut from OTLP's JSON to its protobuf, which builds no message in between. It knows JSON as
// exporters write it. protojson judges all else, so the shortcut never decides that a request is bad.

// maxPlainDepth allows for attributes that are lists of maps. Each level may move its contents once.
const maxPlainDepth = 16

var errNotPlain = errors.New("the JSON is not plain")

// A jsonMessage is the fields of one kind of message.
type jsonMessage struct{ fields []jsonField }

type jsonField struct {
	name   string
	number protowire.Number
	kind   protoreflect.Kind
	isList bool
	// bit is shared by the fields that exclude each other.
	bit     uint64
	message *jsonMessage
	enum    protoreflect.EnumDescriptor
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
		nested := describeMessage(f.Message(), known)
		m.fields = append(m.fields, jsonField{f.JSONName(), f.Number(), f.Kind(), f.IsList(), 1 << first.Index(), nested, f.Enum()})
	}
	return m
}

// plainJSON returns a request as protobuf, or reports false. The result is valid for as long as b's series are.
func (b *Builder) plainJSON(body []byte) (encoded []byte, ok bool) {
	// jx repairs what is not UTF-8, and half of a surrogate pair.
	isText := utf8.Valid(body) && !bytes.Contains(body, []byte(`\ud`)) && !bytes.Contains(body, []byte(`\uD`))
	if b.rules.noShortcuts || !isText {
		return nil, false
	}
	t := transcoder{out: b.transcoded[:0], room: len(body)}
	t.in.ResetBytes(body)
	err := t.message(metricsInJSON(), 0)
	b.transcoded = t.out
	return t.out, err == nil && t.in.Skip() == io.EOF
}

type transcoder struct {
	in  jx.Decoder
	out []byte
	// room bounds out, for which no more memory has been reserved than the JSON takes.
	room int
}

func (t *transcoder) message(m *jsonMessage, depth int) error {
	var seen uint64
	return t.in.ObjBytes(func(_ *jx.Decoder, name []byte) error {
		for i := range m.fields {
			f := &m.fields[i]
			if f.name != string(name) {
				continue
			}
			if seen&f.bit != 0 {
				return errNotPlain
			}
			if seen |= f.bit; f.isList {
				return t.in.Arr(func(*jx.Decoder) error { return t.value(f, depth) })
			}
			return t.value(f, depth)
		}
		return errNotPlain
	})
}

func (t *transcoder) value(f *jsonField, depth int) error {
	switch {
	case depth > maxPlainDepth || len(t.out) > t.room:
		return errNotPlain
	case f.message != nil:
		return t.nested(f, depth+1)
	case f.kind == protoreflect.BoolKind:
		yes, err := t.in.Bool()
		t.out = protowire.AppendVarint(t.tagged(f, protowire.VarintType), protowire.EncodeBool(yes))
		return err
	case f.kind == protoreflect.StringKind || f.kind == protoreflect.BytesKind:
		text, err := t.in.StrBytes()
		if err == nil && f.kind == protoreflect.BytesKind {
			if len(text)%4 != 0 {
				return errNotPlain
			}
			text, err = base64.StdEncoding.AppendDecode(nil, text)
		}
		t.out = protowire.AppendBytes(t.tagged(f, protowire.BytesType), text)
		return err
	}
	text, err := t.numeral(f)
	if err != nil {
		return err
	}
	return t.number(f, text)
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

// numeral returns the text of a number, of an integer in quotes, or of the number that an enumeration's name stands for.
func (t *transcoder) numeral(f *jsonField) ([]byte, error) {
	if t.in.Next() == jx.Number {
		text, err := t.in.Raw()
		return bytes.TrimSpace(text), err
	}
	text, err := t.in.StrBytes()
	if f.enum != nil {
		if named := f.enum.Values().ByName(protoreflect.Name(text)); named != nil {
			return strconv.AppendInt(nil, int64(named.Number()), 10), err
		}
		return nil, errNotPlain
	}
	digits := bytes.TrimPrefix(text, []byte("-"))
	isCanonical := string(text) == "0" || (len(digits) > 0 && isDigit(digits[0]) && digits[0] != '0')
	if !isCanonical || f.kind == protoreflect.DoubleKind {
		return nil, errNotPlain
	}
	return text, err
}

func (t *transcoder) number(f *jsonField, text []byte) (err error) {
	var bits uint64
	var signed int64
	wire := protowire.VarintType
	switch f.kind {
	case protoreflect.DoubleKind:
		var v float64
		v, err = strconv.ParseFloat(string(text), 64)
		bits, wire = math.Float64bits(v), protowire.Fixed64Type
	case protoreflect.Fixed64Kind:
		wire = protowire.Fixed64Type
		fallthrough
	case protoreflect.Uint64Kind:
		bits, err = strconv.ParseUint(string(text), 10, 64)
	case protoreflect.Uint32Kind:
		bits, err = strconv.ParseUint(string(text), 10, 32)
	case protoreflect.EnumKind:
		bits, err = strconv.ParseUint(string(text), 10, 31)
	case protoreflect.Sfixed64Kind:
		wire = protowire.Fixed64Type
		fallthrough
	case protoreflect.Int64Kind:
		signed, err = strconv.ParseInt(string(text), 10, 64)
		bits = uint64(signed)
	case protoreflect.Sint32Kind:
		signed, err = strconv.ParseInt(string(text), 10, 32)
		bits = protowire.EncodeZigZag(signed)
	default:
		return errNotPlain
	}
	if wire == protowire.Fixed64Type {
		t.out = binary.LittleEndian.AppendUint64(t.tagged(f, wire), bits)
	} else {
		t.out = binary.AppendUvarint(t.tagged(f, wire), bits)
	}
	return err
}
