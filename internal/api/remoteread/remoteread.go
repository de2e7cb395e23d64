// Package remoteread decodes the requests of Prometheus's remote read protocol, and encodes its responses.
//
// The protocol has no way to warn, nor to report an error once a streamed response has begun. So a response is
// encoded whole before any of it is sent, and is either all that was asked for or an error status.
package remoteread

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/promchunks"
	"github.com/harborlight/tidemark/internal/model/timeseries"
)

const (
	maxRequestBytes = 256 << 10
	maxQueries      = 100
	// pieceBytes is about the size of the pieces in which a response is kept.
	pieceBytes = 64 << 10
	// frameBytes is the size at which a streamed series goes on in another frame, as it does in Prometheus.
	frameBytes = 1 << 20
)

// A Request is a decoded ReadRequest.
type Request struct {
	Queries []Query
	// Streamed says that the client prefers chunks to samples.
	Streamed bool
}

// A Query asks for the points of some series in a range.
type Query struct {
	// Selector is in PromQL, so that it is parsed under the same limits as any other.
	Selector   string
	MinT, MaxT int64 // inclusive
}

// DecodingBytes returns the most memory that Decode takes for a body, or an error if that is no request.
func DecodingBytes(body []byte) (int64, error) {
	const growth = 64
	size, err := snappy.DecodedLen(body)
	switch {
	case err != nil:
		return 0, errors.New("the body is not valid snappy")
	case size > maxRequestBytes:
		return 0, fmt.Errorf("the request has over %d KiB; send fewer or shorter matchers", maxRequestBytes>>10)
	}
	return int64(growth * size), nil
}

// Decode reads a body that DecodingBytes has accepted.
func Decode(body []byte) (Request, error) {
	var message prompb.ReadRequest
	plain, err := snappy.Decode(nil, body)
	if err := cmp.Or(err, message.Unmarshal(plain)); err != nil {
		return Request{}, fmt.Errorf("the body is not a ReadRequest in snappy: %w", err)
	}
	if len(message.Queries) > maxQueries {
		return Request{}, fmt.Errorf("there are %d queries, and the most is %d", len(message.Queries), maxQueries)
	}
	types := message.AcceptedResponseTypes
	known := slices.IndexFunc(types, func(t prompb.ReadRequest_ResponseType) bool {
		return t == prompb.ReadRequest_SAMPLES || t == prompb.ReadRequest_STREAMED_XOR_CHUNKS
	})
	if known < 0 && len(types) > 0 {
		return Request{}, errors.New("the request accepts neither SAMPLES nor STREAMED_XOR_CHUNKS")
	}
	r := Request{Streamed: known >= 0 && types[known] == prompb.ReadRequest_STREAMED_XOR_CHUNKS}
	for _, q := range message.Queries {
		var matchers []string
		for _, m := range q.Matchers {
			// Both number the kinds of matcher alike.
			kind := labels.MatchType(m.Type)
			if kind < labels.MatchEqual || kind > labels.MatchNotRegexp {
				return Request{}, fmt.Errorf("there is no matcher of type %d", m.Type)
			}
			matchers = append(matchers, fmt.Sprintf("%q%s%q", m.Name, kind, m.Value))
		}
		r.Queries = append(r.Queries, Query{Selector: "{" + strings.Join(matchers, ",") + "}", MinT: q.StartTimestampMs, MaxT: q.EndTimestampMs})
	}
	return r, nil
}

// A Response is an encoded answer.
type Response struct {
	ContentType, ContentEncoding string
	// Pieces, one after the other, are the body.
	Pieces [][]byte
}

// Encode returns the response that gives the series of each query. It tells grow of the response's size as it goes.
func (r Request) Encode(ctx context.Context, selected [][]storage.Series, grow func(bytes int64) error) (*Response, error) {
	e := &encoder{ctx: ctx, grow: grow}
	if r.Streamed {
		err := e.frames(r.Queries, selected)
		return &Response{ContentType: "application/x-streamed-protobuf; proto=prometheus.ChunkedReadResponse", Pieces: e.pieces}, err
	}
	err := e.readResponse(r.Queries, selected)
	return &Response{ContentType: "application/x-protobuf", ContentEncoding: "snappy", Pieces: e.pieces}, err
}

type encoder struct {
	ctx    context.Context
	grow   func(bytes int64) error
	pieces [][]byte
	// buffer has what is not yet in a piece.
	buffer   []byte
	iterator chunkenc.Iterator
}

// keep adds a copy of a piece to the response.
func (e *encoder) keep(piece []byte) error {
	e.pieces = append(e.pieces, slices.Clone(piece))
	return cmp.Or(e.grow(int64(len(piece))), e.ctx.Err())
}

// points returns those of a series from minT on. The iterator is valid until the next call.
func (e *encoder) points(s storage.Series, minT int64) chunkenc.Iterator {
	e.iterator = s.Iterator(e.iterator)
	return &laterPoints{Iterator: e.iterator, ctx: e.ctx, minT: minT}
}

// laterPoints also ends if its context does. Asking the context lets other queries have the processor.
type laterPoints struct {
	chunkenc.Iterator
	ctx   context.Context
	minT  int64
	count int
	// stopped is the error of the context.
	stopped error
}

func (it *laterPoints) Err() error { return cmp.Or(it.stopped, it.Iterator.Err()) }

func (it *laterPoints) Next() chunkenc.ValueType {
	// A histogram may cost as much as thousands of floats, so the context is asked for each.
	const floatsPerCheck = 4096
	kind := it.Iterator.Next()
	if kind != chunkenc.ValNone && it.AtT() < it.minT {
		kind = it.Seek(it.minT)
	}
	it.count++
	isHistogram := kind != chunkenc.ValNone && kind != chunkenc.ValFloat
	if isHistogram || it.count%floatsPerCheck == 0 {
		if it.stopped = it.ctx.Err(); it.stopped != nil {
			return chunkenc.ValNone
		}
	}
	return kind
}

// readResponse encodes a ReadResponse. A snappy block is its length followed by elements that refer only backwards. So
// the pieces are compressed one by one, and the uncompressed response is never in memory.
func (e *encoder) readResponse(queries []Query, selected [][]storage.Series) error {
	const resultsField = 1
	total := 0
	e.pieces = append(e.pieces, nil)
	for i, q := range queries {
		header := len(e.pieces)
		e.pieces = append(e.pieces, nil)
		size, err := e.queryResult(selected[i], q.MinT)
		if err != nil {
			return err
		}
		plain := protowire.AppendVarint(protowire.AppendTag(nil, resultsField, protowire.BytesType), uint64(size))
		e.pieces[header] = slices.Clone(e.compress(plain))
		total += len(plain) + size
	}
	e.pieces[0] = binary.AppendUvarint(nil, uint64(total))
	return nil
}

// compress returns the elements of a snappy block, without its length. They are valid until the next call.
func (e *encoder) compress(plain []byte) []byte {
	e.buffer = snappy.Encode(e.buffer[:cap(e.buffer)], plain)
	return e.buffer[protowire.SizeVarint(uint64(len(plain))):]
}

// queryResult returns the size of the QueryResult before compression.
func (e *encoder) queryResult(all []storage.Series, minT int64) (size int, _ error) {
	var list timeseries.List
	for i, s := range all {
		list.Begin(model.FromPrometheus(s.Labels()))
		it := e.points(s, minT)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			if kind == chunkenc.ValFloat {
				list.AddFloat(it.At())
			} else {
				list.AddHistogram(it.AtFloatHistogram(nil))
			}
		}
		err := it.Err()
		if err == nil && (list.Size() >= pieceBytes || i+1 == len(all)) {
			plain := list.Take()
			size += len(plain)
			err = e.keep(e.compress(plain))
		}
		if err != nil {
			return 0, err
		}
	}
	return size, nil
}

// frames encodes a stream of ChunkedReadResponses.
func (e *encoder) frames(queries []Query, selected [][]storage.Series) error {
	for i, q := range queries {
		for _, s := range selected[i] {
			if err := e.seriesFrames(i, s, q.MinT); err != nil {
				return err
			}
		}
	}
	return e.keep(e.buffer)
}

func (e *encoder) seriesFrames(query int, s storage.Series, minT int64) error {
	frame := &prompb.ChunkedSeries{Labels: prompb.FromLabels(s.Labels(), nil)}
	size := 0
	flush := func() error {
		err := e.frame(&prompb.ChunkedReadResponse{ChunkedSeries: []*prompb.ChunkedSeries{frame}, QueryIndex: int64(query)})
		frame.Chunks, size = frame.Chunks[:0], 0
		return err
	}
	err := promchunks.Encode(e.points(s, minT), func(c chunks.Meta) error {
		frame.Chunks = append(frame.Chunks, prompb.Chunk{
			MinTimeMs: c.MinTime, MaxTimeMs: c.MaxTime, Type: prompb.Chunk_Encoding(c.Chunk.Encoding()), Data: c.Chunk.Bytes(),
		})
		if size += len(c.Chunk.Bytes()); size >= frameBytes {
			return flush()
		}
		return nil
	})
	if err != nil || size == 0 {
		return err
	}
	return flush()
}

// frame writes a message behind its size and its CRC-32C.
func (e *encoder) frame(message *prompb.ChunkedReadResponse) error {
	encoded, err := message.Marshal()
	e.buffer = binary.BigEndian.AppendUint32(binary.AppendUvarint(e.buffer, uint64(len(encoded))), codec.Checksum(0, encoded))
	e.buffer = append(e.buffer, encoded...)
	if err == nil && len(e.buffer) >= pieceBytes {
		err = e.keep(e.buffer)
		e.buffer = e.buffer[:0]
	}
	return err
}
