package shard

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	snapshotSeconds     prometheus.Histogram
	writtenBytes        *prometheus.CounterVec
	damage, unavailable prometheus.Counter
}

func newMetrics(reg prometheus.Registerer, s *Store) *metrics {
	if reg != nil {
		reg.MustRegister(statsCollector{
			store:  s,
			series: prometheus.NewDesc("tidemark_shard_series", "Series in memory.", nil, nil),
			memory: prometheus.NewDesc("tidemark_shard_memory_bytes", "Memory that the shards use outside the Go heap.",
				[]string{"part"}, nil),
			files:      prometheus.NewDesc("tidemark_shard_files", "Open files.", nil, nil),
			disk:       prometheus.NewDesc("tidemark_shard_disk_bytes", "Size of the shards' files.", []string{"part"}, nil),
			points:     prometheus.NewDesc("tidemark_shard_disk_points", "Points in the shards' files and blocks.", nil, nil),
			blocks:     prometheus.NewDesc("tidemark_shard_blocks", "Blocks that the shards read from.", nil, nil),
			blockBytes: prometheus.NewDesc("tidemark_shard_block_bytes", "Size of those blocks, on this disk or not.", nil, nil),
			unsealed: prometheus.NewDesc("tidemark_shard_unsealed_periods",
				"The most periods that have ended in any shard and that it does not yet read from blocks.", nil, nil),
			tombstones: prometheus.NewDesc("tidemark_shard_tombstones", "Deletions whose points may still be in this node's files or in blocks.", nil, nil),
		})
	}
	auto := promauto.With(reg)
	return &metrics{
		snapshotSeconds: auto.NewHistogram(prometheus.HistogramOpts{
			Name: "tidemark_shard_snapshot_seconds", Help: "Time to write one shard's snapshot, merges included.",
			Buckets: prometheus.ExponentialBuckets(0.004, 4, 8),
		}),
		writtenBytes: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_shard_written_bytes_total", Help: "Bytes of files written, by kind of file.",
		}, []string{"kind"}),
		unavailable: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_shard_unavailable_total", Help: "Reads that failed because a block was out of reach.",
		}),
		damage: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_shard_damage_total", Help: "Reads that met a damaged file.",
		}),
	}
}

// statsCollector takes one Stats for each scrape.
type statsCollector struct {
	store                               *Store
	series, memory, files, disk, points *prometheus.Desc
	blocks, blockBytes, unsealed        *prometheus.Desc
	tombstones                          *prometheus.Desc
}

func (c statsCollector) Describe(ch chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, ch) }

func (c statsCollector) Collect(ch chan<- prometheus.Metric) {
	gauge := func(desc *prometheus.Desc, v int64, part ...string) {
		ch <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(v), part...)
	}
	st := c.store.Stats()
	gauge(c.series, int64(st.Series))
	gauge(c.memory, st.SeriesTableBytes, "series_table")
	gauge(c.memory, st.HeadBytes, "head")
	gauge(c.memory, st.IndexBytes, "index")
	gauge(c.files, int64(st.Files))
	gauge(c.disk, st.PointBytes, "points")
	gauge(c.disk, st.LabelBytes, "labels")
	gauge(c.disk, st.LocalBlockBytes, "blocks")
	gauge(c.blocks, int64(st.Blocks))
	gauge(c.blockBytes, st.BlockBytes)
	gauge(c.unsealed, int64(st.UnsealedPeriods))
	gauge(c.tombstones, int64(st.Tombstones))
	gauge(c.points, int64(st.DiskPoints))
}
