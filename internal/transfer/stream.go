package transfer

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/transfer/promdir"
)

// maxFrameBytes is well over what any server sends. Prometheus's client allows about as much.
const maxFrameBytes = 64 << 20

var errBroken = errors.New("the source's stream broke off; its log may say why")

// A stream has no end marker, and a proxy can make one that broke off between two frames look whole. But a server answers a
// request's queries in order. So each query is followed by one for a point that is known to exist, and is whole once the
// answer to that begins.

// An endMarker is shared by the reads of one selection, which follow one another.
type endMarker struct {
	// query is for the newest point that is known, which is the last to expire. It is nil until the server has streamed one.
	query *prompb.Query
	// recent is where a point is most likely. It is nil once it has been tried.
	recent *prompb.Query
}

func newEndMarker(sel Selection) *endMarker {
	return &endMarker{recent: &prompb.Query{StartTimestampMs: max(sel.MinT, sel.MaxT-partMillis), EndTimestampMs: sel.MaxT, Matchers: wireMatchers(sel)}}
}

// note takes a series of a query's answer, and returns what stopAtAPoint does.
func (m *endMarker) note(q *prompb.Query, s *promql.Series) error {
	found := stopAtAPoint(s)
	if found != nil {
		if point := queryForAPoint(q, s); m.query == nil || m.query.EndTimestampMs < point.EndTimestampMs {
			m.query = point
		}
	}
	return found
}

// findEndMarker reads an answer up to its first point, and closes it. If there is none, it tries the recent points.
func (r Remote) findEndMarker(ctx context.Context, begun io.ReadCloser, q *prompb.Query) error {
	_, err := readFrames(begun, spanOf(q), func(s *promql.Series) error { return r.end.note(q, s) })
	if _ = begun.Close(); errors.Is(err, errFound) {
		return nil
	}
	if recent := r.end.recent; err == nil && recent != nil {
		r.end.recent = nil
		// This only saves requests, so its failure is none of the read's.
		if response, err := r.ask(ctx, asStream, recent); err == nil {
			_ = r.findEndMarker(ctx, response.Body, recent)
		}
	}
	return err
}

func (r Remote) readToEndMarker(ctx context.Context, q *prompb.Query, yield func(*promql.Series) error) error {
	response, err := r.ask(ctx, asStream, q, r.end.query)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	noted := false
	marked, err := readFrames(response.Body, spanOf(q), func(s *promql.Series) error {
		noted = noted || r.end.note(q, s) != nil
		return yield(s)
	})
	if marked || err != nil {
		return err
	}
	return errBroken
}

func spanOf(q *prompb.Query) Span { return Span{q.StartTimestampMs, q.EndTimestampMs} }

// confirmEmpty reads a query whose stream had no point, while no end marker is known. It asks for samples,
// which come in one block that knows its length.
func (r Remote) confirmEmpty(ctx context.Context, q *prompb.Query, yield func(*promql.Series) error) error {
	response, err := r.ask(ctx, asSamples, q)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	span := spanOf(q)
	if !isStream(response) {
		return readSamples(response.Body, span, yield)
	}
	// A server that can only stream must at least be empty twice.
	if _, err = readFrames(response.Body, span, stopAtAPoint); errors.Is(err, errFound) {
		return errBroken
	}
	return err
}

// queryForAPoint narrows a query to the metric and the time of one of its series' points.
func queryForAPoint(q *prompb.Query, s *promql.Series) *prompb.Query {
	var at int64
	if len(s.Floats) > 0 {
		at = s.Floats[len(s.Floats)-1].T
	} else {
		at = s.Histograms[len(s.Histograms)-1].T
	}
	metric := &prompb.LabelMatcher{Type: prompb.LabelMatcher_EQ, Name: model.MetricName, Value: s.Metric.Get(model.MetricName)}
	return &prompb.Query{StartTimestampMs: at, EndTimestampMs: at, Matchers: append(slices.Clone(q.Matchers), metric)}
}

// readFrames yields the series of a request's first query, and reports whether the answer to another query followed.
func readFrames(stream io.Reader, s Span, yield func(*promql.Series) error) (followed bool, _ error) {
	var scratch labels.ScratchBuilder
	body := bufio.NewReader(stream)
	inSpan := func(t int64) bool { return s.MinT <= t && t <= s.MaxT }
	for {
		frame, err := readFrame(body)
		if frame == nil || frame.QueryIndex > 0 {
			return frame != nil, err
		}
		for _, sent := range frame.ChunkedSeries {
			series := promql.Series{Metric: sent.ToLabels(&scratch, nil)}
			for _, c := range sent.Chunks {
				chunk, err := chunkenc.FromData(chunkenc.Encoding(c.Type), c.Data)
				if err != nil {
					return false, err
				}
				if err := promdir.AppendChunk(&series, chunk, inSpan); err != nil {
					return false, err
				}
			}
			if err := yield(&series); err != nil {
				return false, err
			}
		}
	}
}

// readFrame returns nil at the end of the stream.
func readFrame(body *bufio.Reader) (*prompb.ChunkedReadResponse, error) {
	const checksumBytes = 4
	// Prometheus reports an error in the middle of a stream by writing its text there.
	size, err := binary.ReadUvarint(body)
	if err == io.EOF {
		return nil, nil
	}
	if err != nil || size > maxFrameBytes {
		return nil, errors.Join(errBroken, err)
	}
	data := make([]byte, checksumBytes+size)
	if _, err := io.ReadFull(body, data); err != nil || binary.BigEndian.Uint32(data) != codec.Checksum(0, data[checksumBytes:]) {
		return nil, errors.Join(errBroken, err)
	}
	var frame prompb.ChunkedReadResponse
	if err := frame.Unmarshal(data[checksumBytes:]); err != nil {
		return nil, err
	}
	return &frame, nil
}
