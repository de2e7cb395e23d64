package table

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"
)

var errBadRow = errors.New("malformed row")

// A page is one page in memory, and a position among its rows.
type page struct {
	table         *Table // nil until a page has been read and checked
	at            pageHandle
	stored, plain []byte
	rows, rest    []byte
	key, value    []byte
}

// load goes to the start of a page, and reads it unless it is the one already held.
func (p *page) load(t *Table, at pageHandle) error {
	if p.table != t || p.at != at {
		p.table = nil
		var err error
		p.stored, err = t.read(p.stored, at)
		if err != nil {
			return err
		}
		if err := p.open(at.offset); err != nil {
			return fmt.Errorf("the page at %d: %w", at.offset, err)
		}
		p.table, p.at = t, at
	}
	p.rest = p.rows
	p.key = p.key[:0]
	return nil
}

func (p *page) open(offset int64) error {
	n := len(p.stored) - 4
	if n < 1 || binary.LittleEndian.Uint32(p.stored[n:]) != checksum(p.stored[:n], offset) {
		return ErrBadPage
	}
	p.rows = p.stored[:n-1]
	if p.stored[n-1] == 0 {
		return nil
	}
	if size, err := s2.DecodedLen(p.rows); err != nil || size > len(p.rows)*maxRatio {
		return errors.New("bad compressed length")
	}
	plain, err := s2.Decode(p.plain[:cap(p.plain)], p.rows)
	if err == nil {
		p.plain, p.rows = plain, plain
	}
	return err
}

// parseRow reads the header of the first row. It returns how much of the key is the
// last row's, and where the rest of the key, the value and the next row begin.
// A malformed row ends at 0.
func parseRow(b []byte) (shared, suffix, value, end int) {
	switch {
	case len(b) > 3 && b[0]|b[1]|b[2] < 0x80:
		shared = int(b[0])
		suffix = 3
		value = 3 + int(b[1])
		end = value + int(b[2])
	case len(b) > 3 && b[0]|b[1]|b[3] < 0x80:
		shared = int(b[0])
		suffix = 4
		value = 4 + int(b[1])
		end = value + int(b[2]&0x7f) + int(b[3])<<7
	default:
		var sizes [3]int
		for i := range sizes {
			size, n := binary.Uvarint(b[suffix:])
			if n <= 0 || size > 1<<30 {
				return 0, 0, 0, 0
			}
			sizes[i] = int(size)
			suffix = suffix + n
		}
		shared = sizes[0]
		value = suffix + sizes[1]
		end = value + sizes[2]
	}
	if end > len(b) {
		return 0, 0, 0, 0
	}
	return shared, suffix, value, end
}

// next moves on by one row. There must be one.
func (p *page) next() error {
	b := p.rest
	shared, suffix, value, end := parseRow(b)
	if end == 0 || shared > len(p.key) {
		return errBadRow
	}
	p.key = append(p.key[:shared], b[suffix:value]...)
	p.value = b[value:end]
	p.rest = b[end:]
	return nil
}

// seek moves on to the first row at or after target. There must be one.
//
// It builds no key on the way: a row that shares more with the row before it
// than that row did with target is as far behind target as that row was.
func (p *page) seek(target []byte) error {
	matched := commonPrefix(p.key, target)
	for b := p.rest; ; {
		shared, suffix, value, end := parseRow(b)
		if end == 0 {
			return errBadRow
		}
		if shared <= matched {
			own := b[suffix:value]
			n := commonPrefix(own, target[shared:])
			matched = shared + n
			if matched == len(target) || (n < len(own) && own[n] > target[matched]) {
				p.key = append(append(p.key[:0], target[:shared]...), own...)
				p.value = b[value:end]
				p.rest = b[end:]
				return nil
			}
		}
		b = b[end:]
	}
}
