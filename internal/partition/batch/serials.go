package batch

import (
	"encoding/binary"

	"github.com/harborlight/tidemark/internal/codec"
)

// AppendBySerial appends to dst the batch that p has just decoded, with serial numbers in place of the IDs. None of its
// series may have labels.
//
// An ID is four fifths of what an agent's point takes. The series of one target were created together, so their serial
// numbers are consecutive, and a few bytes name them all.
func (p *Batch) AppendBySerial(dst []byte, serials []uint64) []byte {
	if p.Stamped {
		dst = Stamp{Generation: p.Stamp.Generation, Source: p.Stamp.Source, Epoch: p.Stamp.Epoch, Gap: p.Stamp.Gap}.Append(dst) // The rest is only for the leader.
	}
	dst = appendHeader(dst, bySerial, p.Tenant, p.ShardSize, p.Sender, len(serials))
	var next uint64
	for len(serials) > 0 {
		n := 1
		for n < len(serials) && serials[n] == serials[0]+uint64(n) {
			n++
		}
		dst = codec.AppendCount(binary.AppendVarint(dst, int64(serials[0]-next)), n)
		next = serials[0] + uint64(n)
		serials = serials[n:]
	}
	return append(dst, p.encodedPoints...)
}

func (p *Batch) readSerials(r *codec.Reader) {
	count := r.Count(1)
	var next uint64
	for len(p.Serials) < count {
		next += uint64(r.Varint())
		n := r.Uvarint()
		if n == 0 || n > uint64(count-len(p.Serials)) {
			r.Fail("a run of %d serial numbers, with %d series to go", n, count-len(p.Serials))
			break
		}
		for range n {
			p.Serials = append(p.Serials, next)
			next++
		}
	}
	p.makeSeries(len(p.Serials))
}
