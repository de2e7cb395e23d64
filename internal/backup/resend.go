package backup

import (
	"context"
	"math"
	"net/http"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// requestBytes is the size at which a request is sent, before compression.
const requestBytes = 2 << 20

// The field numbers of remote write 1.0.
const (
	requestSeries                                 = 1
	seriesLabels, seriesSamples, seriesHistograms = 1, 2, 4
	labelName, labelValue                         = 1, 2
	sampleValue, sampleTime                       = 1, 2
)

// A sender builds remote write requests. It encodes samples itself, because the generated code turns -0 into 0.
type sender struct {
	to     client.Cluster
	tenant *tenant.Tenant
	// oldest leaves out points that would expire on their way, and be refused.
	oldest int64
	sent   int64

	request, labels, samples, message []byte
}

// resend sends a tenant's points as backfill, and returns how many.
func resend(ctx context.Context, each eachSeries, to client.Cluster, t *tenant.Tenant) (int64, error) {
	s := sender{to: to, tenant: t}
	err := s.flush(ctx)
	if err == nil {
		err = each(func(ls model.Labels, samples *shard.Samples) error { return s.add(ctx, ls, samples) })
	}
	if err == nil {
		err = s.flush(ctx)
	}
	return s.sent, err
}

func (s *sender) add(ctx context.Context, l model.Labels, samples *shard.Samples) (err error) {
	s.labels = s.labels[:0]
	for name, value := range l.All() {
		s.message = appendField(appendField(s.message[:0], labelName, name), labelValue, value)
		s.labels = appendField(s.labels, seriesLabels, s.message)
	}
	for i := 0; i < len(samples.T) && err == nil; i++ {
		s.message = protowire.AppendTag(s.message[:0], sampleValue, protowire.Fixed64Type)
		s.message = protowire.AppendFixed64(s.message, math.Float64bits(samples.V[i]))
		s.message = protowire.AppendVarint(protowire.AppendTag(s.message, sampleTime, protowire.VarintType), uint64(samples.T[i]))
		err = s.put(ctx, samples.T[i], seriesSamples, s.message)
	}
	for i := 0; i < len(samples.Histograms) && err == nil; i++ {
		var message []byte
		message, err = encodeHistogram(samples.Histograms[i])
		if err == nil {
			err = s.put(ctx, samples.Histograms[i].T, seriesHistograms, message)
		}
	}
	s.endSeries()
	return err
}

func encodeHistogram(stored model.Histogram) ([]byte, error) {
	var h histogram.FloatHistogram
	if err := model.DecodeHistogram(stored.Data, &h); err != nil {
		return nil, err
	}
	message := prompb.FromFloatHistogram(stored.T, &h)
	return message.Marshal()
}

func (s *sender) put(ctx context.Context, t int64, field protowire.Number, message []byte) error {
	if t < s.oldest {
		return nil
	}
	s.sent++
	s.samples = appendField(s.samples, field, message)
	if len(s.request)+len(s.samples) < requestBytes {
		return nil
	}
	s.endSeries()
	return s.flush(ctx)
}

func (s *sender) endSeries() {
	if len(s.samples) > 0 {
		s.request = protowire.AppendTag(s.request, requestSeries, protowire.BytesType)
		s.request = protowire.AppendVarint(s.request, uint64(len(s.labels)+len(s.samples)))
		s.request = append(append(s.request, s.labels...), s.samples...)
		s.samples = s.samples[:0]
	}
}

func (s *sender) flush(ctx context.Context) (err error) {
	if len(s.request) > 0 {
		err = send(ctx, s.to.As(s.tenant.ID), http.MethodPost, "/api/v1/write", snappy.Encode(nil, s.request),
			"Content-Type", "application/x-protobuf", "Content-Encoding", "snappy", "X-Tidemark-Backfill", "true")
	}
	retention := s.tenant.Settings.Retention()
	s.request = s.request[:0]
	s.oldest = time.Now().Add(min(retryTimeout, retention/10) - retention).UnixMilli()
	return err
}

func appendField(dst []byte, field protowire.Number, message []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, field, protowire.BytesType), message)
}
