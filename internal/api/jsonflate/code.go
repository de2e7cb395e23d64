package jsonflate

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
)

// DEFLATE's first alphabet has the bytes, the end of a block and the lengths of matches. The second has their distances.
const (
	endOfBlock, firstLength = 256, 257
	symbols, distances      = 286, 30

	longestLiteral = 12
	headerBytes    = 10 + (symbols+distances)/2
)

// A word is some bits, of which the lowest is written first.
type word struct {
	bits, size uint16
}

// code is the Huffman code of every block.
type code struct {
	symbols   [symbols]word
	distances [distances]word
}

var fixedCode = sync.OnceValue(func() *code {
	// Each alphabet's sizes use up its code space exactly, as inflaters demand.
	c := &code{}
	for i := range c.symbols {
		c.symbols[i].size = longestLiteral
		if i >= firstLength {
			c.symbols[i].size = 8
		}
	}
	for size, characters := range map[uint16]string{4: "0123456789", 5: `".`, 8: "abcdefghijklmnopqrstuvwxyz-,[]", 11: "_:{}/+NI"} {
		for _, character := range characters {
			c.symbols[character].size = size
		}
	}
	c.symbols[endOfBlock].size = 11
	timestamp, _ := lengthSymbol(len(`],[1700000000,"`))
	c.symbols[timestamp].size = 5
	for i := range c.distances {
		c.distances[i].size = 5
	}
	// These are the distances to the same step of the series before, in a graph of an hour.
	c.distances[24].size, c.distances[25].size = 4, 4
	assign(c.symbols[:])
	assign(c.distances[:])
	return c
})

// assign gives words of known sizes their canonical bits.
func assign(words []word) {
	next := uint16(0)
	for size := uint16(1); size <= longestLiteral; size++ {
		for i := range words {
			if words[i].size == size {
				words[i].bits = bits.Reverse16(next) >> (16 - size)
				next++
			}
		}
		next <<= 1
	}
}

// bucket splits a number as DEFLATE does, into a symbol that has its leading bits and a word with the others.
func bucket(n, leading int) (symbol int, extra word) {
	size := max(0, bits.Len(uint(n))-leading)
	return size<<(leading-1) + n>>size, word{uint16(n & (1<<size - 1)), uint16(size)}
}

func lengthSymbol(length int) (symbol int, extra word) {
	if length == maxMatch {
		return symbols - 1, word{}
	}
	symbol, extra = bucket(length-3, 3)
	return firstLength + symbol, extra
}

// writer writes bits into a buffer that has room for them all, and for eight bytes more.
type writer struct {
	*code
	out []byte
	at  int
	// pending has the count bits that do not fill the byte at at.
	pending uint64
	count   uint
}

func (w *writer) add(x word) {
	w.pending |= uint64(x.bits) << (w.count & 63)
	w.count += uint(x.size)
}

// flush must follow each 56 bits that are added.
func (w *writer) flush() {
	binary.LittleEndian.PutUint64(w.out[w.at:], w.pending)
	w.at += int(w.count >> 3)
	w.pending >>= w.count & 56
	w.count &= 7
}

// header begins a block with the sizes of the code's words. Those are written in a code of four bits for each size.
func (w *writer) header() {
	const dynamicBlock, sizeSymbols, repeatSymbols = 2 << 1, 19, 3
	fields := []word{{dynamicBlock, 3}, {symbols - firstLength, 5}, {distances - 1, 5}, {sizeSymbols - 4, 4}, {0, 3 * repeatSymbols}}
	for _, x := range slices.Concat(fields, slices.Repeat([]word{{4, 3}}, sizeSymbols-repeatSymbols)) {
		w.add(x)
		w.flush()
	}
	for _, alphabet := range [][]word{w.symbols[:], w.distances[:]} {
		for _, x := range alphabet {
			w.add(word{bits.Reverse16(x.size) >> 12, 4})
			w.flush()
		}
	}
}

func (w *writer) literals(text []byte) {
	for ; len(text) >= 4; text = text[4:] {
		a, b, c, d := w.symbols[text[0]], w.symbols[text[1]], w.symbols[text[2]], w.symbols[text[3]]
		four := ((uint64(d.bits)<<(c.size&63)|uint64(c.bits))<<(b.size&63)|uint64(b.bits))<<(a.size&63) | uint64(a.bits)
		w.pending |= four << (w.count & 63)
		w.count += uint(a.size + b.size + c.size + d.size)
		w.flush()
	}
	for _, character := range text {
		w.add(w.symbols[character])
	}
	w.flush()
}

func (w *writer) match(length, distance int) {
	far, farther := bucket(distance-1, 2)
	for length > 0 {
		n := length
		if n > maxMatch {
			n = min(maxMatch, length-minMatch)
		}
		symbol, extra := lengthSymbol(n)
		w.add(w.symbols[symbol])
		w.add(extra)
		w.add(w.distances[far])
		w.add(farther)
		w.flush()
		length -= n
	}
}

// finish ends the block, and adds an empty stored one to reach a whole byte.
func (w *writer) finish() []byte {
	w.add(w.symbols[endOfBlock])
	w.add(word{0, 3 + 7})
	w.flush()
	return append(w.out[:w.at], 0, 0, 0xff, 0xff)
}
