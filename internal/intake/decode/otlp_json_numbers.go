package decode

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"strconv"

	"github.com/go-faster/jx"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// numeral reads a number, which may be in quotes, or an enumeration's name. An unknown name counts as none.
func (t *transcoder) numeral(f *jsonField) (err error) {
	var text []byte
	if t.in.Next() == jx.Number {
		text, err = t.in.Raw()
		text = bytes.TrimSpace(text)
	} else if text, err = t.in.StrBytes(); f.enum != nil {
		named := f.enum.Values().ByName(protoreflect.Name(text))
		if named == nil {
			return err
		}
		text = strconv.AppendInt(nil, int64(named.Number()), 10)
	}
	bits, bad := parseNumber(f.kind, text)
	if bad != nil && f.kind != protoreflect.DoubleKind {
		bits, bad = parseNumber(f.kind, inDigits(text))
	}
	switch {
	case bad != nil:
		t.bad = cmp.Or(t.bad, f)
	case f.kind == protoreflect.DoubleKind || f.kind == protoreflect.Fixed64Kind || f.kind == protoreflect.Sfixed64Kind:
		t.out = binary.LittleEndian.AppendUint64(t.tagged(f, protowire.Fixed64Type), bits)
	default:
		t.out = binary.AppendUvarint(t.tagged(f, protowire.VarintType), bits)
	}
	return err
}

// parseNumber returns a number as protobuf holds it.
func parseNumber(kind protoreflect.Kind, text []byte) (uint64, error) {
	switch kind {
	case protoreflect.DoubleKind:
		v, err := strconv.ParseFloat(string(text), 64)
		return math.Float64bits(v), err
	case protoreflect.Fixed64Kind, protoreflect.Uint64Kind:
		return strconv.ParseUint(string(text), 10, 64)
	case protoreflect.Uint32Kind:
		return strconv.ParseUint(string(text), 10, 32)
	case protoreflect.Sfixed64Kind, protoreflect.Int64Kind:
		n, err := strconv.ParseInt(string(text), 10, 64)
		return uint64(n), err
	case protoreflect.Sint32Kind:
		n, err := strconv.ParseInt(string(text), 10, 32)
		return protowire.EncodeZigZag(n), err
	}
	n, err := strconv.ParseInt(string(text), 10, 32)
	return uint64(n), err
}

// inDigits respells a whole number such as 3.0 or 1.7e18, and returns nil for all else.
func inDigits(text []byte) []byte {
	// The bounds keep a long number or a large exponent from taking long.
	const longest = 64
	if v, err := strconv.ParseFloat(string(text), 64); err != nil || len(text) > longest || !(math.Abs(v) <= 1<<64) {
		return nil
	} else if math.Abs(v) < 1 {
		if v == 0 {
			return []byte("0")
		}
		return nil
	}
	if exact, ok := new(big.Rat).SetString(string(text)); ok && exact.IsInt() {
		return exact.Num().Append(nil, 10)
	}
	return nil
}
