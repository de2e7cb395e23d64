package chunk

import (
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
)

// Of two points for one time the first stays, even if it is a stale marker. A value that has lost to a marker is therefore
// written once more, as a replacement, which outranks all other points of its time. It takes the place of a histogram's
// bytes, and keeps that form through every merge, since the marker may be in a file that the merge does not see.

// replacementByte is a replacement's first. No histogram or tally begins with it.
const replacementByte = 129

// The kinds of replacement.
const (
	byNumber = iota
	byHistogram
)

// Replacement encodes a histogram, or a number if that is nil. It needs cluster version 10.
func Replacement(v float64, h []byte) []byte {
	if h != nil {
		return append([]byte{replacementByte, byHistogram}, h...)
	}
	return codec.AppendFloat([]byte{replacementByte, byNumber}, v)
}

// IsReplacement reports whether an element of Points.H is one.
func IsReplacement(h []byte) bool { return len(h) > 2 && h[0] == replacementByte }

// Unwrap returns the point that a replacement stands for, and any other as it is.
func Unwrap(v float64, h []byte) (float64, []byte) {
	switch {
	case !IsReplacement(h):
		return v, h
	case h[1] == byHistogram:
		return 0, h[2:]
	}
	return codec.NewReader(h[2:]).Float(), nil
}

// UnwrapReplacements is for points that are normalized, and will not be stored again.
func (p *Points) UnwrapReplacements() {
	for i, h := range p.H {
		if IsReplacement(h) {
			p.V[i], p.H[i] = Unwrap(0, h)
		}
	}
}

// settle takes the H of the points of one timestamp, and returns the position of the one that stays.
func settle(points [][]byte) int {
	if i := slices.IndexFunc(points, IsReplacement); i >= 0 {
		return i
	}
	joinTallies(points)
	return 0
}
