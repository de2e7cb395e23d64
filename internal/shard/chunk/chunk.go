// Package chunk compresses a run of one series' points, without loss.
//
// Timestamps and values are columns of bit-packed integers. Floats become
// integers as decimals where they can, and as their own bits where they can't.
// A chunk holds floats or histograms, never both, in strict order of time.
// The layout is in docs/formats/chunk.md.
package chunk

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/codec/decimal"
)

const (
	// MaxPoints is the most that one chunk holds.
	MaxPoints = 480
	// A chunk of histograms is closed once it holds this many bytes.
	histogramBytes = 32 << 10
	// Histograms that compress further are stored plain, which bounds what a decoder allocates.
	maxRatio = 256
)

type kind uint8

const (
	decimals          kind = iota
	correctedDecimals      // a further column holds how far each float's bits are from its decimal's
	floatBits
	histograms
)

// An Encoder holds buffers. The zero Encoder is ready.
type Encoder struct {
	// Times, if set, takes the place of AppendTimes.
	Times func(dst []byte, times []int64) []byte

	column            columnEncoder
	ints, corrections []int64
	plain, packed     []byte
}

// Append encodes some of the normalized points p[from:], at least one, and returns
// where the next chunk should begin. Times are stored relative to baseTime.
func (e *Encoder) Append(dst []byte, p *Points, from int, baseTime int64) (out []byte, next int) {
	to := cut(p, from)
	ts := p.T[from:to]
	vs := p.V[from:to]
	k := histograms
	scale := decimal.Scale(0)
	if len(p.H) == 0 || p.H[from] == nil {
		k, scale = e.toIntegers(vs)
	}
	dst = binary.AppendUvarint(dst, uint64(len(ts)-1)<<2|uint64(k))
	dst = binary.AppendVarint(dst, ts[0]-baseTime)
	dst = binary.AppendUvarint(dst, uint64(ts[len(ts)-1]-ts[0]))
	if e.Times != nil {
		dst = e.Times(dst, ts)
	} else {
		dst = e.AppendTimes(dst, ts)
	}
	if k == histograms {
		return e.appendHistograms(dst, p.H[from:to]), to
	}
	if k != floatBits {
		dst = append(dst, byte(scale))
	}
	dst = e.column.append(binary.AppendVarint(dst, e.ints[0]), e.ints)
	if k == correctedDecimals {
		dst = e.column.append(binary.AppendVarint(dst, e.corrections[0]), e.corrections)
	}
	return dst, to
}

// cut splits p[from:] into chunks of even length, and returns the end of the first.
func cut(p *Points, from int) int {
	left := p.Len() - from
	to := from + left/((left+MaxPoints-1)/MaxPoints)
	if len(p.H) > 0 {
		for i, bytes := from, 0; i < to; i++ {
			if (p.H[i] == nil) != (p.H[from] == nil) || bytes >= histogramBytes {
				return i
			}
			bytes += len(p.H[i])
		}
	}
	return to
}

// toIntegers fills e.ints, and e.corrections if it needs them.
func (e *Encoder) toIntegers(vs []float64) (kind, decimal.Scale) {
	e.ints = slices.Grow(e.ints[:0], len(vs))[:len(vs)]
	var scale decimal.Scale
	misses := 0
	k := decimals
	for i := 0; i < len(vs); i++ {
		var exact bool
		e.ints[i], exact = scale.Round(vs[i])
		if exact {
			continue
		}
		fit, ok := decimal.Fit(vs[i])
		if ok && fit > scale {
			scale = fit
			i = -1
			k = decimals
			continue
		}
		k = correctedDecimals
		if !ok {
			misses++
		}
		if misses > 2+i/4 {
			for i, v := range vs {
				e.ints[i] = int64(math.Float64bits(v))
			}
			return floatBits, 0
		}
	}
	if k == correctedDecimals {
		e.corrections = e.corrections[:0]
		for i, v := range vs {
			e.corrections = append(e.corrections, int64(math.Float64bits(v)-math.Float64bits(scale.Value(e.ints[i]))))
		}
	}
	return k, scale
}

// appendHistograms stores each histogram XORed with the one before, which leaves mostly zeros.
func (e *Encoder) appendHistograms(dst []byte, hs [][]byte) []byte {
	e.plain = e.plain[:0]
	var previous []byte
	for _, h := range hs {
		e.plain = codec.AppendBytes(e.plain, h)
		added := e.plain[len(e.plain)-len(h):]
		subtle.XORBytes(added, added, previous)
		previous = h
	}
	e.packed = s2.EncodeBetter(e.packed[:cap(e.packed)], e.plain)
	if len(e.packed) >= len(e.plain) || len(e.packed)*maxRatio < len(e.plain) {
		return append(codec.AppendBool(dst, false), e.plain...)
	}
	return append(codec.AppendBool(dst, true), e.packed...)
}

// A Summary is what a chunk tells without being decoded.
type Summary struct {
	Points     int
	MinT, MaxT int64
	// Borrows says that its times are stored elsewhere, and Lender is then what AppendLender was given.
	Borrows bool
	Lender  int64
}

// Summarize reads a chunk's header.
func Summarize(data []byte, baseTime int64) Summary {
	c := cursor{data: data}
	header := c.uvarint()
	minT := baseTime + c.varint()
	s := Summary{Points: int(header>>2) + 1, MinT: minT, MaxT: minT + int64(c.uvarint())}
	s.Lender, s.Borrows = c.lender(s.Points)
	return s
}

// Rebase appends a copy of a chunk whose times are relative to another base time.
func Rebase(dst, data []byte, from, to int64) []byte {
	r := codec.NewReader(data)
	dst = binary.AppendVarint(binary.AppendUvarint(dst, r.Uvarint()), r.Varint()+from-to)
	return append(dst, r.Rest()...)
}

// Decode appends a chunk's points to p. After an error p must be Reset.
func Decode(p *Points, data []byte, baseTime int64) error { return DecodeWith(p, data, baseTime, nil) }

// DecodeWith is Decode for a chunk that may borrow the given column of times.
func DecodeWith(p *Points, data []byte, baseTime int64, times []byte) error {
	r := &cursor{data: data}
	header := r.uvarint()
	first := baseTime + r.varint()
	span := int64(r.uvarint())
	if header>>2 >= MaxPoints {
		return fmt.Errorf("%w: chunk of %d points", codec.ErrMalformed, header>>2+1)
	}
	n := int(header>>2) + 1
	k := kind(header & 3)
	at := p.Len()
	if k == histograms {
		p.pad()
	}
	// The room past the timestamps serves for the values while they are integers.
	p.T, p.V = slices.Grow(p.T, 2*n)[:at+n], slices.Grow(p.V, n)[:at+n]
	readTimes(r, p.T[at:], first, times)
	if last := p.T[at+n-1]; last != first+span || last < first {
		r.fail()
	}
	if k == histograms && r.at <= len(data) {
		rest := codec.NewReader(data[r.at:])
		readHistograms(rest, p, n)
		p.pad()
		return rest.Finish()
	}
	readFloats(r, k, p.V[at:], p.T[at+n:at+2*n])
	if len(p.H) > 0 {
		p.pad()
	}
	return r.finish()
}

func readFloats(r *cursor, k kind, vs []float64, ints []int64) {
	var scale decimal.Scale
	if k != floatBits {
		scale = decimal.Scale(r.byte())
		if scale > decimal.MaxScale {
			r.fail()
			return
		}
	}
	vs = vs[:len(ints)]
	if k == floatBits {
		readColumn(r, ints, r.varint())
		for i, m := range ints {
			vs[i] = math.Float64frombits(uint64(m))
		}
	} else {
		readDecimals(r, vs, ints, r.varint(), scale.Unit())
	}
	if k == correctedDecimals {
		readColumn(r, ints, r.varint())
		for i, c := range ints {
			vs[i] = math.Float64frombits(math.Float64bits(vs[i]) + uint64(c))
		}
	}
}

func readHistograms(r *codec.Reader, p *Points, n int) {
	compressed := r.Bool()
	stored := r.Rest()
	var plain []byte
	if !compressed {
		plain = slices.Clone(stored)
	} else if size, err := s2.DecodedLen(stored); err != nil || size > len(stored)*maxRatio {
		r.Fail("bad length of histograms")
	} else {
		plain, err = s2.Decode(nil, stored)
		if err != nil {
			r.Fail("histograms: %v", err)
		}
	}
	inner := codec.NewReader(plain)
	var previous []byte
	for range n {
		h := inner.Bytes()
		subtle.XORBytes(h, h, previous)
		p.H = append(p.H, h)
		previous = h
	}
	if err := inner.Finish(); err != nil {
		r.Fail("histograms: %v", err)
	}
}
