package watermarkapi

import (
	"cmp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/tidemark/internal/heartbeat"
)

// maxNamed bounds the tenants that get a series of their own, for the day that all are delayed.
const maxNamed = 100

// A survey of all tenants is served for surveyRest times as long as it took, up to longestRest. So however many
// tenants and scrapers there are, they cost a small share of one core.
const (
	surveyRest  = 50
	longestRest = 30 * time.Second
)

// A collector reports on the partitions that its node leads, so a cluster's
// figure is the maximum over its nodes.
type collector struct {
	cfg                     Config
	longest, tenants, named *prometheus.Desc

	mu sync.Mutex
	// last is what the latest survey found. It is served until the monotonic time goodUntil.
	last      []prometheus.Metric
	goodUntil time.Duration
}

func newCollector(cfg Config) *collector {
	return &collector{
		cfg: cfg,
		longest: prometheus.NewDesc("tidemark_watermark_max_delay_seconds",
			"How far the most delayed tenant's watermark is behind, beyond its lateness. About one second when all is well.", nil, nil),
		tenants: prometheus.NewDesc("tidemark_watermark_held_tenants",
			"Tenants whose watermark is held, by the strictest cause.", []string{"reason"}, nil),
		named: prometheus.NewDesc("tidemark_watermark_delay_seconds",
			"How far a held tenant's watermark is behind, beyond its lateness. Only the 100 most delayed are listed.",
			[]string{"tenant", "reason", "partition"}, nil),
	}
}

func (c *collector) Describe(out chan<- *prometheus.Desc) {
	out <- c.longest
	out <- c.tenants
	out <- c.named
}

func (c *collector) Collect(out chan<- prometheus.Metric) {
	for _, m := range c.current() {
		out <- m
	}
}

func (c *collector) current() []prometheus.Metric {
	c.mu.Lock()
	defer c.mu.Unlock()
	if began := c.cfg.Clock.Mono(); began >= c.goodUntil {
		c.last = c.survey()
		now := c.cfg.Clock.Mono()
		c.goodUntil = now + min(surveyRest*(now-began), longestRest)
	}
	return c.last
}

func (c *collector) survey() (out []prometheus.Metric) {
	type heldTenant struct {
		id    string
		delay time.Duration
		heartbeat.Cause
	}
	var held []heldTenant
	var longest time.Duration
	byReason := map[string]int{}
	for _, t := range c.cfg.Tenants.Tenants() {
		delay, cause := c.cfg.Watermarks.Delay(t)
		longest = max(longest, delay)
		if cause.Reason != "" {
			held = append(held, heldTenant{t.ID, delay, cause})
			byReason[cause.Reason]++
		}
	}
	out = append(out, prometheus.MustNewConstMetric(c.longest, prometheus.GaugeValue, longest.Seconds()))
	for reason, n := range byReason {
		out = append(out, prometheus.MustNewConstMetric(c.tenants, prometheus.GaugeValue, float64(n), reason))
	}
	slices.SortStableFunc(held, func(a, b heldTenant) int { return cmp.Compare(b.delay, a.delay) })
	for _, t := range held[:min(len(held), maxNamed)] {
		out = append(out, prometheus.MustNewConstMetric(c.named, prometheus.GaugeValue,
			t.delay.Seconds(), t.id, t.Reason, strconv.Itoa(int(t.Partition))))
	}
	return out
}
