// Package shard stores the points of a node's partitions and finds them again.
package shard

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/disk"
	"github.com/harborlight/tidemark/internal/series"
)

var (
	// ErrNotOpen says that a read named a partition that this node does not hold, or no longer does.
	ErrNotOpen = errors.New("partition is not open on this node")
	// ErrDamaged says that a file failed its checksum.
	ErrDamaged = errors.New("damaged file")
	// ErrTooManySeries says that a selection matched more than its MaxSeries.
	ErrTooManySeries = errors.New("too many series")
)

// Config configures a Store. Every field is optional.
type Config struct {
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	Clock   clock.Clock
	// Retention says how long a tenant's points are kept; 0 keeps them.
	Retention func(tenant string) time.Duration
	// Damaged is told of a partition with a damaged file. It must not block.
	Damaged func(series.Partition, error)
}

// Store holds the shards of one node.
type Store struct{}

// New returns an empty Store.
func New(cfg Config) *Store { return &Store{} }

// Open loads partition p from a checkpoint's state, or starts it empty if there is none.
func (s *Store) Open(p series.Partition, dir disk.FS, state []byte) (*Shard, error) {
	return &Shard{}, nil
}

// Shard is one partition's series and points.
type Shard struct{}

// Origin says how and when a batch arrived.
type Origin struct {
	Via uint32 // low bits of the intake's id; 0 is none
	At  int64  // the partition's clock, in milliseconds
}

// Usage is what a tenant holds in a shard.
type Usage struct {
	Series int
	Points uint64
	Bytes  int64
}

// Append stores a batch, and returns the positions of the series that came without labels and are not known.
func (sh *Shard) Append(tenant string, from Origin, batch []series.Series) (unknown []int) {
	return nil
}

// Unknown appends to dst the positions of the series in batch that are not known, with labels or without.
func (sh *Shard) Unknown(tenant string, batch []series.Series, dst []int) []int { return dst }

// Forget stops knowing the series last written before the given time.
func (sh *Shard) Forget(before int64) {}

// Census counts by tenant the known series last written through via at or after since.
func (sh *Shard) Census(via uint32, since int64) map[string]int { return nil }

// Active counts a tenant's known series.
func (sh *Shard) Active(tenant string) int { return 0 }

// Usage reports on every tenant.
func (sh *Shard) Usage() map[string]Usage { return nil }

// Newest is the highest timestamp that the tenant ever wrote, or math.MinInt64.
func (sh *Shard) Newest(tenant string) int64 { return 0 }

// Capture begins a checkpoint, which write completes.
func (sh *Shard) Capture() (write func() (state []byte, files []string, err error)) {
	return func() ([]byte, []string, error) { return nil, nil, nil }
}

// Close drops the shard's memory.
func (sh *Shard) Close() {}

// Selection names series and a span of time.
type Selection struct {
	Tenant     string
	Partitions []series.Partition
	Matchers   []*labels.Matcher // none selects every series
	MinT, MaxT int64             // inclusive
	MaxSeries  int               // 0 is no limit
}

// Samples is one series' points, in order of time. No timestamp is in both T and Histograms.
// The histograms' Data is valid until the Samples is next read into.
type Samples struct {
	T          []int64
	V          []float64
	Histograms []series.Histogram
}

// Set is the series that a Selection matched. It must be closed.
type Set struct{}

// Select finds series.
func (s *Store) Select(ctx context.Context, sel Selection) (*Set, error) { return &Set{}, nil }

// Len counts the series.
func (set *Set) Len() int { return 0 }

// ID is the identity of series i.
func (set *Set) ID(i int) series.ID { return series.ID{} }

// Labels appends the labels of series i to buf[:0].
func (set *Set) Labels(i int, buf []byte) series.Labels { return buf[:0] }

// Read replaces the contents of into with the points of series i.
func (set *Set) Read(i int, into *Samples) error { return nil }

// Close releases the set.
func (set *Set) Close() {}

// LabelNames lists, sorted, the label names of the selected series.
func (s *Store) LabelNames(ctx context.Context, sel Selection) ([]string, error) { return nil, nil }

// LabelValues lists, sorted, the values that the selected series have for a label.
func (s *Store) LabelValues(ctx context.Context, sel Selection, name string) ([]string, error) {
	return nil, nil
}

// Count is one row of a Cardinality table.
type Count struct {
	Name  string
	Count int
}

// Cardinality describes a tenant's active series. Each table holds its largest rows, largest first.
type Cardinality struct {
	Series            int
	Pairs             int     // distinct name=value pairs
	SeriesByMetric    []Count // adds up across nodes
	SeriesByPair      []Count // named "name=value"; adds up across nodes
	ValuesByLabel     []Count // distinct values; across nodes the largest is a lower bound
	BytesByLabel      []Count // bytes of the distinct values
	NewSeriesByMetric []Count // series first seen in the last few minutes
	NewValuesByLabel  []Count // values that only such series have
}

// Cardinality describes a tenant's active series in the given partitions.
func (s *Store) Cardinality(ctx context.Context, tenant string, partitions []series.Partition) (Cardinality, error) {
	return Cardinality{}, nil
}
