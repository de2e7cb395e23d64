package decode

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zlib"
	"google.golang.org/protobuf/encoding/protowire"
)

// When a sender hangs up in the middle of a body, none of it is stored. But the first series and their timestamps
// tell which points the sender will try again with, so that the watermark need not wait for every other sender's.

const (
	// maxPrefixBytes bounds how much of an interrupted body is decompressed.
	maxPrefixBytes = 64 << 10
	// prefixOverhead stands for the decompressed prefix, a copy of it, and the state of a decompressor.
	prefixOverhead = 3 * maxPrefixBytes
	// maxCutDepth is how many messages deep a cut may lie: in OTLP's metrics of a scope of a resource.
	maxCutDepth = 2
)

// DecodePrefix fills b with the first series of a body that was interrupted, and reports whether there were any
// with timestamps. They begin as those of the whole body would. Rules.Reserve is asked for all the memory, the body's included.
func (b *Builder) DecodePrefix(decode Decoder, body *Body, e Encoding, rules Rules) bool {
	rules.Now = rules.MinT - 1 // A point whose timestamp did not arrive is left out.
	rules.PartBytes, rules.PartSize = 0, 0
	reserve := rules.Reserve
	rules.Reserve = func(bytes int) error { return reserve(body.Size() + prefixOverhead + bytes) }
	if len(body.bytes) == 0 || rules.Reserve(0) != nil {
		return false
	}
	plain := decompressPrefix(body.bytes, e)
	try := func(whole []byte) bool { return b.Decode(decode, whole, rules) == nil && len(b.Series) > 0 }
	// A decoder does not say what its format is, so the prefix is offered to it as text and then as protobuf.
	if try(plain[:bytes.LastIndexByte(plain, '\n')+1]) {
		return true
	}
	for depth := range maxCutDepth + 1 {
		if try(wholeFields(plain, depth)) {
			return true
		}
	}
	return false
}

// NamesTarget reports whether the start of a body has the whole value of a label that names a target.
// It goes by the bytes that follow the label's name, which have the same shape in all the protobuf formats.
func NamesTarget(start []byte, e Encoding, reserve Reserve) bool {
	if len(start) == 0 || reserve(prefixOverhead) != nil {
		return false
	}
	plain := decompressPrefix(start, e)
	for _, name := range []string{"host", "instance", "pod"} {
		if _, rest, found := bytes.Cut(plain, protowire.AppendString(nil, name)); found {
			_, kind, n := protowire.ConsumeField(rest)
			return n > 0 && kind == protowire.BytesType
		}
		if _, rest, found := bytes.Cut(plain, []byte(","+name+"=")); found {
			return bytes.ContainsAny(rest, ", ")
		}
	}
	return false
}

// decompressPrefix gives nothing for the encodings whose blocks can be read only whole.
func decompressPrefix(sent []byte, e Encoding) []byte {
	switch e {
	case Identity:
		return sent[:min(len(sent), maxPrefixBytes)]
	case Snappy:
		return unsnappyPrefix(sent)
	case Gzip:
		return readPrefix(gzip.NewReader(bytes.NewReader(sent)))
	case Zlib:
		return readPrefix(zlib.NewReader(bytes.NewReader(sent)))
	}
	return nil
}

func readPrefix(r io.Reader, err error) []byte {
	if err != nil {
		return nil
	}
	plain, _ := io.ReadAll(io.LimitReader(r, maxPrefixBytes)) // It is bound to end with an error.
	return plain
}

// unsnappyPrefix decodes a snappy block up to where it is cut or damaged. The library does not say how far it got.
func unsnappyPrefix(sent []byte) (plain []byte) {
	_, n := binary.Uvarint(sent)
	if n <= 0 {
		return nil
	}
	for in := sent[n:]; len(in) > 0 && len(plain) < maxPrefixBytes; {
		kind, size := in[0]&3, int(in[0]>>2)
		// A literal of over 60 bytes has its length after the tag, and a copy its offset.
		operandBytes := [...]int{max(size-59, 0), 1, 2, 4}[kind]
		if len(in) <= operandBytes {
			break
		}
		var padded [8]byte
		copy(padded[:], in[1:1+operandBytes])
		operand := int(min(binary.LittleEndian.Uint64(padded[:]), maxPrefixBytes))
		in = in[1+operandBytes:]
		switch {
		case kind == 0 && operandBytes > 0:
			size = operand
		case kind == 1:
			operand |= size >> 3 << 8
			size = size&7 + 3
		}
		if kind == 0 {
			literal := in[:min(size+1, len(in))]
			plain = append(plain, literal...)
			in = in[len(literal):]
			continue
		}
		if operand == 0 || operand > len(plain) {
			break
		}
		for range size + 1 {
			plain = append(plain, plain[len(plain)-operand])
		}
	}
	return plain
}

// wholeFields returns a valid message made of the start of one that was cut. To the given
// depth, it keeps the whole fields of the embedded message in which the cut lies.
func wholeFields(cut []byte, depth int) []byte {
	rest := cut
	for {
		_, _, n := protowire.ConsumeField(rest)
		if n < 0 {
			break
		}
		rest = rest[n:]
	}
	whole := cut[: len(cut)-len(rest) : len(cut)-len(rest)]
	number, kind, tagBytes := protowire.ConsumeTag(rest)
	if depth == 0 || tagBytes < 0 || kind != protowire.BytesType {
		return whole
	}
	_, lengthBytes := protowire.ConsumeVarint(rest[tagBytes:])
	if lengthBytes < 0 {
		return whole
	}
	whole = protowire.AppendTag(whole, number, kind)
	return protowire.AppendBytes(whole, wholeFields(rest[tagBytes+lengthBytes:], depth-1))
}
