package decode

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// Protobuf's wire types.
const (
	wireVarint  = 0
	wireFixed64 = 1
	wireBytes   = 2
	wireFixed32 = 5
)

var errProtobuf = errors.New("the body is not valid protobuf")

// fields walks one protobuf message without copying it.
type fields struct {
	rest []byte
	err  error

	// The current field: tag is its number<<3 | its wire type, and the value is in bytes or else in number.
	tag    uint64
	number uint64
	bytes  []byte
}

// next moves to the next field. It is false at the end, and after an error.
func (f *fields) next() bool {
	in := f.rest
	if len(in) >= 2 && in[0]&0x87 == wireBytes && in[0] > 7 && in[1] < 0x80 && int(in[1]) <= len(in)-2 {
		end := 2 + int(in[1])
		f.tag = uint64(in[0])
		f.bytes = in[2:end]
		f.rest = in[end:]
		return true
	}
	return len(in) > 0 && f.nextAny()
}

func (f *fields) nextAny() bool {
	tag, n := uint64(f.rest[0]), 1
	if tag >= 0x80 {
		tag, n = binary.Uvarint(f.rest)
	}
	if n <= 0 || tag>>3 == 0 {
		return f.fail("bad tag")
	}
	in := f.rest[n:]
	n = 0
	switch tag & 7 {
	case wireVarint:
		f.number, n = binary.Uvarint(in)
	case wireFixed64:
		if len(in) >= 8 {
			f.number = binary.LittleEndian.Uint64(in)
			n = 8
		}
	case wireFixed32:
		if len(in) >= 4 {
			f.number = uint64(binary.LittleEndian.Uint32(in))
			n = 4
		}
	case wireBytes:
		if size, prefix := binary.Uvarint(in); prefix > 0 && size <= uint64(len(in)-prefix) {
			n = prefix + int(size)
			f.bytes = in[prefix:n]
		}
	default:
		return f.fail("field %d has wire type %d", tag>>3, tag&7)
	}
	if n <= 0 {
		return f.fail("field %d is cut short", tag>>3)
	}
	f.tag, f.rest = tag, in[n:]
	return true
}

// skip passes over the current field, which the caller has no case for. If its
// number is among the known ones, it has the wrong type and the message is another than expected.
func (f *fields) skip(known ...uint64) {
	for _, number := range known {
		if f.tag>>3 == number {
			f.fail("field %d has wire type %d", number, f.tag&7)
		}
	}
}

// check ends the walk if a nested message had an error.
func (f *fields) check(err error) {
	if err != nil {
		f.rest, f.err = nil, err
	}
}

func (f *fields) fail(format string, args ...any) bool {
	f.check(fmt.Errorf("%w: %s", errProtobuf, fmt.Sprintf(format, args...)))
	return false
}
