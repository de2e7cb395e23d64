package buckets

// A part is one of the floats that histograms of some layout have. It has no padding, so a map hashes it in one piece.
type part struct{ layout, kind, index int32 }

func (p part) follows(other part) bool {
	if p.layout != other.layout {
		return p.layout > other.layout
	}
	return p.kind > other.kind || (p.kind == other.kind && p.index > other.index)
}

// A numbering numbers the parts of a series in the order in which they are met. They nearly always come in order and only
// once, and until one does not, that needs no map.
type numbering struct {
	parts   []part
	numbers map[part]int
}

func (n *numbering) reset() {
	n.parts = n.parts[:0]
	clear(n.numbers)
}

func (n *numbering) number(p part) (number int, isNew bool) {
	if len(n.numbers) == 0 && (len(n.parts) == 0 || p.follows(n.parts[len(n.parts)-1])) {
		n.parts = append(n.parts, p)
		return len(n.parts) - 1, true
	}
	if n.numbers == nil {
		n.numbers = map[part]int{}
	}
	for i := len(n.numbers); i < len(n.parts); i++ {
		n.numbers[n.parts[i]] = i
	}
	number, isKnown := n.numbers[p]
	if !isKnown {
		number = len(n.parts)
		n.numbers[p], n.parts = number, append(n.parts, p)
	}
	return number, !isKnown
}
