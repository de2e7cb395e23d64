package scan

import (
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
	"github.com/harborlight/tidemark/internal/query/querypb"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Reply is a node's answer for the partitions that it did not refuse.
type Reply struct {
	Refused []model.Partition
	// Damaged are those of them that were refused for a damaged file.
	Damaged []model.Partition
	// Lost are those of the damaged whose bytes are not merely out of reach.
	Lost []model.Partition
	// Recoveries are those of the partitions read that may have lost points which the tasks select.
	Recoveries []Recovery
	// Applied says, if the request asks for it, how far the replicas had applied their logs before they were read.
	Applied []Source
	// Watermark is the least of those partitions', taken before reading.
	Watermark int64
	// Hold has no time before the Watermark, once the reply has been decoded.
	Hold Hold
	// Changes is also taken before reading, if the request asks for it.
	Changes shard.Changes
	// Resharded says that the tenant may have more partitions than the request assumed.
	Resharded bool
	// Err is what ended the work, and would at any node: a *budget.Excess, tenant.ErrDeleted or
	// kernel.ErrNeedsEngine. There are no results then.
	Err  error
	Work Work
	// Results has one for each task.
	Results [][]byte

	// buffers hold the results that are yet to be encoded.
	buffers pipeline.Buffers
}

// A Recovery is a partition that has been recovered by force, and when.
type Recovery struct {
	Partition model.Partition
	At        int64
}

// FurthestAhead is how far the timestamp of a point can be beyond the time at which it is acknowledged.
const FurthestAhead = 10 * time.Minute

// Work is what a request cost.
type Work struct {
	// Downsampled says that some series were read at the resolution of an hour.
	Downsampled    bool
	Series, Points int64
	// KeptPoints did not have to be read, since a rule's kept windows stood for them.
	KeptPoints int64
	// Moved is the part of Series that may have been counted in another partition too. See ExceedsSeries.
	Moved int64
	// Pairs says that some of the series were written by a pair of senders.
	Pairs bool
	// Rivals says that some of the series have a second writer's points, which were not read apart.
	Rivals bool
	// Disputed says that the halves of some pair had different values for one time.
	Disputed bool
	// LateHalves has the ranks of the halves that are late for some series, of which a less preferred half has come further.
	LateHalves []uint64
	// LateAfter is the time until which they are whole. It is 0 from a node of an earlier release.
	LateAfter int64
	// Unwitnessed says why some pairs may have chosen their halves wrongly.
	Unwitnessed Unwitnessed
	// Behind is the wait for replicas to apply their logs.
	Behind time.Duration
	// Queued and Busy are the times spent waiting for cores and on them, summed over all workers.
	Queued, Busy time.Duration
	// charged is Busy without most of the time for which the threads were off their cores. It stays on the node.
	charged time.Duration
}

// encode writes a protobuf header and then the results. Those can be hundreds of megabytes, and protobuf would copy
// them once more at each end. It takes each result in pieces, for the same reason.
func (p *Reply) encode(results []pieces) ([]byte, error) {
	m := &querypb.ScanReply{
		Refused: convert[uint32](p.Refused), Damaged: convert[uint32](p.Damaged), Lost: convert[uint32](p.Lost), Watermark: p.Watermark, Resharded: p.Resharded,
		ChangesFrom: p.Changes.From, ChangesUntil: p.Changes.Until, Downsampled: p.Work.Downsampled, Moved: p.Work.Moved, Pairs: p.Work.Pairs, Rivals: p.Work.Rivals, Disputed: p.Work.Disputed,
		LateHalves: p.Work.LateHalves, LateAfter: p.Work.LateAfter, Series: p.Work.Series, Points: p.Work.Points, Behind: int64(p.Work.Behind), Queued: int64(p.Work.Queued), Busy: int64(p.Work.Busy),
		Unwitnessed: convert[uint32](p.Work.Unwitnessed.Partitions), TooManyWitnesses: p.Work.Unwitnessed.TooMany, KeptPoints: p.Work.KeptPoints,
		FoundWatermark: p.Hold.Found, UnseenWatermark: p.Hold.Unseen, Refusal: []byte(p.Hold.Refusal), Waiting: p.Hold.Waiting, Overdue: p.Hold.Overdue,
	}
	for _, r := range p.Recoveries {
		m.Recoveries = append(m.Recoveries, &querypb.Recovery{Partition: uint32(r.Partition), At: r.At})
	}
	for _, s := range p.Applied {
		m.Applied = append(m.Applied, uint64(s.Partition), s.ReadIndex.Index)
	}
	if excess, ok := errors.AsType[*budget.Excess](p.Err); ok {
		m.Limit = excess.Limit
		m.LimitDetail = []byte(excess.Detail)
	} else if errors.Is(p.Err, tenant.ErrDeleted) {
		m.Deleted = true
	} else {
		m.NeedsEngine = p.Err != nil
	}
	header, err := proto.Marshal(m)
	if err != nil {
		return nil, err
	}
	size := len(header) + 2*binary.MaxVarintLen32
	for _, result := range results {
		size += binary.MaxVarintLen32 + result.size()
	}
	b := codec.AppendBytes(make([]byte, 0, size), header)
	b = codec.AppendCount(b, len(results))
	for _, result := range results {
		b = codec.AppendCount(b, result.size())
		for _, piece := range result {
			b = append(b, piece...)
		}
	}
	p.buffers.Release()
	return b, nil
}

func convert[To, From uint32 | model.Partition](partitions []From) (converted []To) {
	for _, p := range partitions {
		converted = append(converted, To(p))
	}
	return converted
}

// DecodeReply reads the answer to a call. The results are parts of body.
func DecodeReply(body []byte) (*Reply, error) {
	r := codec.NewReader(body)
	var m querypb.ScanReply
	if err := proto.Unmarshal(r.Bytes(), &m); err != nil {
		return nil, err
	}
	p := &Reply{
		Refused: convert[model.Partition](m.Refused), Damaged: convert[model.Partition](m.Damaged), Watermark: m.Watermark, Resharded: m.Resharded,
		Lost: convert[model.Partition](m.Lost), Changes: shard.Changes{From: m.ChangesFrom, Until: m.ChangesUntil},
		Hold: Hold{
			Found: max(m.FoundWatermark, m.Watermark), Unseen: max(m.UnseenWatermark, m.Watermark),
			Refusal: string(m.Refusal), Waiting: m.Waiting, Overdue: m.Overdue,
		},
		Work: Work{
			Downsampled: m.Downsampled, Moved: m.Moved, Pairs: m.Pairs, Rivals: m.Rivals, Disputed: m.Disputed, LateHalves: m.LateHalves, LateAfter: m.LateAfter,
			Unwitnessed: Unwitnessed{convert[model.Partition](m.Unwitnessed), m.TooManyWitnesses},
			Series:      m.Series, Points: m.Points, KeptPoints: m.KeptPoints, Behind: time.Duration(m.Behind), Queued: time.Duration(m.Queued), Busy: time.Duration(m.Busy),
		},
	}
	for _, r := range m.Recoveries {
		p.Recoveries = append(p.Recoveries, Recovery{model.Partition(r.Partition), r.At})
	}
	for pairs := m.Applied; len(pairs) >= 2; pairs = pairs[2:] {
		p.Applied = append(p.Applied, Source{model.Partition(pairs[0]), quorum.ReadIndex{Index: pairs[1]}})
	}
	switch {
	case m.Limit != "":
		p.Err = &budget.Excess{Limit: m.Limit, Detail: string(m.LimitDetail)}
	case m.Deleted:
		p.Err = tenant.ErrDeleted
	case m.NeedsEngine:
		p.Err = kernel.ErrNeedsEngine
	}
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
