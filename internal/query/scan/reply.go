package scan

import (
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/budget"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// Reply is a node's answer for the partitions that it did not refuse.
type Reply struct {
	Refused []model.Partition
	// Damaged are those of them that were refused for a damaged file.
	Damaged []model.Partition
	// Watermark is the least of those partitions', taken before reading.
	Watermark int64
	// Resharded says that the tenant may have more partitions than the request assumed.
	Resharded bool
	// Err is what ended the work, and would at any node: a *budget.Excess, or
	// kernel.ErrNeedsEngine. There are no results then.
	Err  error
	Work Work
	// Results has one for each task.
	Results [][]byte
}

// How the work ended.
const (
	succeeded byte = iota
	overLimit
	irregular
)

// Work is what a request cost.
type Work struct {
	Series, Points int64
	// Behind is the wait for replicas to apply their logs.
	Behind time.Duration
	// Queued and Busy are the times spent waiting for cores and on them, summed over all workers.
	Queued, Busy time.Duration
}

// encode takes each result in pieces, to copy them only once.
func (p *Reply) encode(results []pieces) []byte {
	size := 128 + 3*(len(p.Refused)+len(p.Damaged))
	for _, result := range results {
		size += binary.MaxVarintLen64 + result.size()
	}
	b := model.AppendPartitions(append(make([]byte, 0, size), wireVersion), p.Refused)
	b = model.AppendPartitions(b, p.Damaged)
	b = codec.AppendBool(binary.AppendVarint(b, p.Watermark), p.Resharded)
	switch excess, ok := errors.AsType[*budget.Excess](p.Err); {
	case ok:
		b = codec.AppendString(codec.AppendString(append(b, overLimit), excess.Limit), excess.Detail)
	case p.Err != nil:
		b = append(b, irregular)
	default:
		b = append(b, succeeded)
	}
	w := p.Work
	for _, n := range [...]int64{w.Series, w.Points, int64(w.Behind), int64(w.Queued), int64(w.Busy)} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	b = codec.AppendCount(b, len(results))
	for _, result := range results {
		b = codec.AppendCount(b, result.size())
		for _, piece := range result {
			b = append(b, piece...)
		}
	}
	return b
}

// DecodeReply reads the answer to a call. The results are parts of body.
func DecodeReply(body []byte) (*Reply, error) {
	r := codec.NewReader(body)
	r.Version(wireVersion)
	p := &Reply{Refused: model.ReadPartitions(r), Damaged: model.ReadPartitions(r), Watermark: r.Varint(), Resharded: r.Bool()}
	switch outcome := r.Byte(); outcome {
	case succeeded:
	case overLimit:
		p.Err = &budget.Excess{Limit: r.Text(), Detail: r.Text()}
	case irregular:
		p.Err = kernel.ErrNeedsEngine
	default:
		r.Fail("outcome %d", outcome)
	}
	p.Work = Work{natural(r), natural(r), time.Duration(natural(r)), time.Duration(natural(r)), time.Duration(natural(r))}
	p.Results = make([][]byte, r.Count(1))
	for i := range p.Results {
		p.Results[i] = r.Bytes()
	}
	return p, r.Finish()
}

// pieces is a result that has yet to be put together.
type pieces [][]byte

func (p pieces) size() (n int) {
	for _, piece := range p {
		n += len(piece)
	}
	return n
}

// DecodeLists calls each for the items of some results that are lists, until it fails. The items are parts of the results.
func DecodeLists(results [][]byte, each func(item []byte) error) error {
	for _, result := range results {
		r := codec.NewReader(result)
		for r.Len() > 0 {
			if err := cmp.Or(each(r.Bytes()), r.Err()); err != nil {
				return err
			}
		}
	}
	return nil
}
