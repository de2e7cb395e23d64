package blockstore

import (
	"context"
	"errors"
	"io/fs"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests, failures *prometheus.CounterVec
	transferredBytes   *prometheus.CounterVec
	damagedCopies      prometheus.Counter
	cacheBytes         prometheus.Gauge
}

func newMetrics(reg prometheus.Registerer, s *Store) *metrics {
	auto := promauto.With(reg)
	auto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_blocks_open_files", Help: "Blocks and cached pieces of blocks that are open.",
	}, func() float64 { return float64(s.open.Len()) })
	auto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_blocks_retained_bytes", Help: "Size of the blocks that stay on disk until a silent replica has seen them in its bucket.",
	}, func() float64 { return float64(s.retainedBytes.Load()) })
	return &metrics{
		requests: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_bucket_requests_total", Help: "Requests to the bucket.",
		}, []string{"operation"}),
		failures: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_bucket_failures_total", Help: "Requests to the bucket that failed.",
		}, []string{"operation"}),
		transferredBytes: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_blocks_transferred_bytes_total", Help: "Bytes of blocks that this node fetched or uploaded.",
		}, []string{"direction"}),
		damagedCopies: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_blocks_damaged_copies_total", Help: "Blocks that arrived from another node or the bucket with the wrong hash.",
		}),
		cacheBytes: auto.NewGauge(prometheus.GaugeOpts{
			Name: "tidemark_blocks_cache_bytes", Help: "Size of the pieces of blocks that are cached on disk.",
		}),
	}
}

// request counts a request to the bucket, and returns its error. One that its caller has called off is no failure,
// but one that has run out of time is. The context tells which, since the error may be any cause that the caller gave.
func (m *metrics) request(ctx context.Context, operation string, err error) error {
	m.requests.WithLabelValues(operation).Inc()
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		m.failures.WithLabelValues(operation).Inc()
	}
	return err
}

// lookup counts a read of a record. An answer that there is no such record is no failure of the bucket.
func (m *metrics) lookup(ctx context.Context, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		_ = m.request(ctx, "get", nil)
		return err
	}
	return m.request(ctx, "get", err)
}
