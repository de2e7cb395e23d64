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

// readToEndMarker reads a query whose answer has begun as a stream. A stream has no end marker, and a proxy can make one that
// broke off between two frames look whole. But a server answers a request's queries in order. So the query is sent again,
// followed by one for the first point of this answer, and is whole once the answer to that begins.
func (r Remote) readToEndMarker(ctx context.Context, begun io.ReadCloser, q *prompb.Query, yield func(*promql.Series) error) error {
	span := Span{q.StartTimestampMs, q.EndTimestampMs}
	var marker *prompb.Query
	_, err := readFrames(begun, span, func(s *promql.Series) error {
		if stopAtAPoint(s) != nil {
			marker = queryForAPoint(q, s)
		}
		return stopAtAPoint(s)
	})
	if _ = begun.Close(); marker == nil {
		return err
	}
	response, err := r.ask(ctx, q, marker)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if marked, err := readFrames(response.Body, span, yield); marked || err != nil {
		return err
	}
	return errBroken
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
