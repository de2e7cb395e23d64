package pipeline

import (
	"context"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// Result is what one Run produced. Its slices are parts of its encoding.
type Result struct {
	// Selected is the number of series that a node found for the pipeline.
	Selected int
	// Deferred says that the node did not read them, because they were more than it was asked to.
	Deferred bool
	Metrics  kernel.Metrics
	// Entries are pieces of the encoding of a kernel.Aggregator.
	Entries [][]byte

	matches []byte
}

// DeferredResult returns the encoding of a Result for series that were counted and not read.
func DeferredResult(selected int) []byte { return appendHeader(nil, selected, true, nil, nil) }

func appendHeader(dst []byte, selected int, deferred bool, metrics kernel.Metrics, matches []byte) []byte {
	dst = codec.AppendBool(codec.AppendCount(dst, selected), deferred)
	return codec.AppendBytes(metrics.AppendTo(dst), matches)
}

// Pieces returns what DecodeResult reads.
func (r Result) Pieces() [][]byte {
	return append([][]byte{appendHeader(nil, r.Selected, r.Deferred, r.Metrics, r.matches)}, r.Entries...)
}

// DecodeResult reads a result, either in one piece or in those that Run.Finish returned.
// A node that selected no series sends no bytes at all.
func DecodeResult(pieces ...[]byte) (Result, error) {
	if len(pieces[0]) == 0 {
		return Result{}, nil
	}
	r := codec.NewReader(pieces[0])
	result := Result{Selected: int(r.Uvarint()), Deferred: r.Bool()}
	result.Metrics.Read(r)
	result.matches = r.Bytes()
	result.Entries = append([][]byte{r.Rest()}, pieces[1:]...)
	return result, r.Err()
}

// Check looks at all the results of one pipeline together. It returns the metrics whose names
// were dropped, or kernel.ErrNeedsEngine if a join had two matches where PromQL allows one.
func Check(ctx context.Context, results []Result, grow func(bytes int64) error) (metrics kernel.Metrics, _ error) {
	for _, r := range results {
		metrics = metrics.Union(r.Metrics)
	}
	return metrics, checkMatches(ctx, results, grow)
}

// Buffer gathers a result in pieces, so that a large one is not copied as it grows. The zero value is empty.
type Buffer struct {
	full  [][]byte
	piece []byte
}

// Next returns the slice to which to append the next entry.
func (b *Buffer) Next() []byte {
	const pieceSize, usualEntry = 128 << 10, 4 << 10
	if len(b.piece) > pieceSize {
		b.full = append(b.full, b.piece)
		b.piece = make([]byte, 0, pieceSize+pieceSize/8)
	} else if len(b.piece) > usualEntry {
		b.piece = codec.Double(b.piece, usualEntry)
	}
	return b.piece
}

// Add takes that slice back, and returns by how many bytes it grew.
func (b *Buffer) Add(piece []byte) int {
	n := len(piece) - len(b.piece)
	b.piece = piece
	return n
}

// AppendTo appends the pieces.
func (b *Buffer) AppendTo(pieces [][]byte) [][]byte {
	if len(b.piece) == 0 {
		return append(pieces, b.full...)
	}
	return append(append(pieces, b.full...), b.piece)
}
