package fleet

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

// Forever ends an incident that never ends.
const Forever = math.MaxInt64

// A Host is a machine or a container slot with SeriesPerHost series, all scraped at once.
type Host struct {
	Tenant   *Tenant
	Service  *Service
	Index    int    // in Fleet.Hosts
	Name     string // the label "host": unique in the fleet, and kept when a container is replaced
	Region   string
	Zone     string
	Interval int64 // between scrapes
	Churns   bool  // it is a container

	seed      uint64
	phase     int64 // of its scrapes within the interval
	jitter    int64 // a scrape is less than this much late
	lifespan  int64 // scrapes between two restarts
	head      int64 // how far into a life it was at scrape 0
	quirks    quirks
	incidents atomic.Pointer[[]incident]
}

type incident struct {
	silent   bool // or else a breach
	from, to int64
}

func newHost(cfg Config, t *Tenant, s *Service, index int, rng *rand.Rand) *Host {
	regions := [...]string{"us-east-1", "us-east-1", "us-east-1", "us-west-2", "us-west-2",
		"eu-west-1", "eu-west-1", "eu-central-1", "ap-south-1", "ap-northeast-1"}
	h := &Host{
		Tenant: t, Service: s, Index: index,
		Name:     fmt.Sprintf("%s-%05d", s.Name, index),
		Region:   regions[rng.IntN(len(regions))],
		Interval: max(cfg.Interval.Milliseconds(), 1),
		Churns:   rng.IntN(10) == 0,
		seed:     rng.Uint64(),
		jitter:   1,
	}
	h.Zone = h.Region + string(rune('a'+rng.IntN(3)))
	if index%5 == 4 {
		h.Interval *= 2
	}
	h.phase = rng.Int64N(h.Interval)
	if rng.IntN(3) > 0 { // the others align their timestamps, as Prometheus does
		h.jitter = min(2+rng.Int64N(40), h.Interval)
	}
	if cfg.WholeSeconds {
		h.phase, h.jitter = h.phase-h.phase%1000, 1
	}
	if cfg.Irregular {
		h.drawQuirks(cfg, rng)
	}
	life := 60 * 24 * time.Hour
	if h.Churns || rng.IntN(9) == 0 {
		life = cfg.Lifetime
	}
	h.lifespan = max(2, int64(float64(life.Milliseconds()/h.Interval)*(0.5+rng.Float64())))
	h.head = rng.Int64N(h.lifespan)
	return h
}

// Silence kills the host for [from, to): it has no scrapes in that time, and never will.
func (h *Host) Silence(from, to int64) { h.cue(incident{silent: true, from: from, to: to}) }

// Breach lifts the host's BreachMetric above BreachLevel for [from, to).
func (h *Host) Breach(from, to int64) { h.cue(incident{from: from, to: to}) }

func (h *Host) cue(in incident) {
	for {
		old := h.incidents.Load()
		all := []incident{in}
		if old != nil {
			all = slices.Concat(*old, all)
		}
		if h.incidents.CompareAndSwap(old, &all) {
			return
		}
	}
}

func (h *Host) suffers(silent bool, t int64) bool {
	all := h.incidents.Load()
	return all != nil && slices.ContainsFunc(*all, func(in incident) bool {
		return in.silent == silent && in.from <= t && t < in.to
	})
}

// A Scrape is one point of each of a host's series.
type Scrape struct {
	Host *Host
	T    int64

	n         int64 // intervals since the epoch
	life, age int64 // restarts before it, and scrapes since the last
	// stale counts its last slots that have a stale marker: all once a container has ended, and all but "up", which is
	// the agent's own, if the scrape has failed.
	stale Slot
}

func (h *Host) timeOf(n int64) int64 {
	return n*h.Interval + h.phase + int64(unit(h.seed, n)*float64(h.jitter))
}

// firstFrom returns the number of the first scrape at or after t.
func (h *Host) firstFrom(t int64) int64 {
	n := (t - h.phase) / h.Interval
	if h.timeOf(n) < t {
		n++
	}
	return n
}

// Next returns the time of the first scrape at or after t, whether or not a silence prevents it.
func (h *Host) Next(t int64) int64 { return h.timeOf(h.firstFrom(t)) }

// Scrapes yields the host's scrapes of [from, to), oldest first.
func (h *Host) Scrapes(from, to int64) iter.Seq[Scrape] {
	return func(yield func(Scrape) bool) {
		for n := h.firstFrom(from); ; n++ {
			t := h.timeOf(n)
			if t >= to {
				return
			}
			if h.suffers(true, t) {
				continue
			}
			s := Scrape{Host: h, T: t, n: n, life: (n + h.head) / h.lifespan, age: (n + h.head) % h.lifespan}
			if s.age == 0 && h.quirks.marksEnd && !yield(Scrape{Host: h, T: t, life: s.life - 1, stale: SeriesPerHost}) {
				return
			}
			if h.fails(n, t) {
				s.stale = SeriesPerHost - 1
			}
			if !yield(s) {
				return
			}
		}
	}
}

// Life changes when the host restarts or is replaced. Counters fall only then.
func (s Scrape) Life() int64 { return s.life }

// Generation tells a container from its successors. Two scrapes of a host belong to the
// same series if, and only if, their generations are equal.
func (s Scrape) Generation() int64 {
	if s.Host.Churns {
		return s.life
	}
	return 0
}

// Labels returns those that all the series of the scrape share, sorted by name.
func (s Scrape) Labels() []labels.Label {
	h := s.Host
	address := mix(h.seed + uint64(s.Generation()/256))
	all := append(make([]labels.Label, 0, 16),
		labels.Label{Name: "env", Value: "production"},
		labels.Label{Name: "host", Value: h.Name})
	all = append(s.appendContainerLabels(all),
		labels.Label{Name: "instance", Value: fmt.Sprintf("10.%d.%d.%d:9100",
			byte(address), byte(address>>8), byte(h.seed+uint64(s.Generation())))},
		labels.Label{Name: "job", Value: "agent"})
	all = append(s.appendPodLabels(all),
		labels.Label{Name: "region", Value: h.Region},
		labels.Label{Name: "service", Value: h.Service.Name})
	if h.Tenant.labelled {
		all = append(all, labels.Label{Name: "team", Value: h.Tenant.ID})
	}
	return append(all, labels.Label{Name: "zone", Value: h.Zone})
}

// Series returns all the labels of one of the scrape's series.
func (s Scrape) Series(slot Slot) labels.Labels {
	return labels.New(append(s.Labels(), slot.Labels()...)...)
}
