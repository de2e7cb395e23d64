// Package fleet describes a monitored world that follows from a seed: tenants of very
// different sizes, their services and hosts, and what every host measures at every moment.
//
// Nothing is recorded. A point's timestamp and value are pure, constant-time functions of
// the seed, the series and the time, so a sender needs no buffer to send it again, and a
// checker needs no history to know what an answer should be. The one thing that changes is
// a host's list of incidents, and an incident must be cued before its time comes.
//
// Times are Unix milliseconds, and ranges are [from, to).
package fleet

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Config sizes a fleet. Two fleets of the same Config are identical.
type Config struct {
	Seed    uint64
	Tenants int
	Hosts   int // in all; each has SeriesPerHost series, and each tenant has at least one
	// MaxHosts, unless 0, is the most that one tenant has. The smaller tenants get the rest.
	MaxHosts int

	// Interval is the time between two scrapes of a host; one host in five takes twice
	// as long. The default is 15 s.
	Interval time.Duration
	// Lifetime is how long a container lives, on average. One host in ten is a container,
	// replaced by one with another instance label, and one more in ten restarts as often,
	// which resets its counters. The default is 4 h.
	Lifetime time.Duration
	// Irregular gives the fleet the untidiness of a real one, as irregular.go describes. The default Lifetime is then 1 h.
	Irregular bool
	// WholeSeconds puts the scrapes of a regular fleet on whole seconds, if its Interval has such.
	WholeSeconds bool

	// A tenant's ID is Prefix ("team" by default) and its number. Numbers start at FirstNumber.
	Prefix      string
	FirstNumber int
	// TenantLabel repeats the tenant's ID in a label "team", for systems without tenants.
	TenantLabel bool
}

// StandIn returns the benchmark's workload times scale. At scale 1 it has 1,000 tenants,
// 5 million series and 300,000 points a second.
func StandIn(scale float64) Config {
	return Config{
		Seed:    1,
		Tenants: max(5, int(math.Round(1000*scale))),
		Hosts:   max(5, int(math.Round(5e6*scale/SeriesPerHost))),
	}
}

// A Fleet is safe for concurrent use. Its fields must not be changed.
type Fleet struct {
	Config  Config    // with the defaults filled in
	Tenants []*Tenant // largest first
	Hosts   []*Host   // of all tenants, in their order
}

// A Tenant is one customer team.
type Tenant struct {
	Index    int // in Fleet.Tenants
	Number   int
	ID       string
	Hosts    []*Host
	Services []*Service

	labelled bool
}

// A Service is a few hosts of one tenant that do the same job.
type Service struct {
	Name  string
	Hosts []*Host
}

// New builds the fleet that cfg describes.
func New(cfg Config) *Fleet {
	cfg.Tenants = max(cfg.Tenants, 1)
	cfg.Hosts = max(cfg.Hosts, cfg.Tenants)
	cfg.Interval = cmp.Or(cfg.Interval, 15*time.Second)
	if cfg.Irregular {
		cfg.Lifetime = cmp.Or(cfg.Lifetime, time.Hour)
	}
	cfg.Lifetime = cmp.Or(cfg.Lifetime, 4*time.Hour)
	cfg.Prefix = cmp.Or(cfg.Prefix, "team")

	f := &Fleet{Config: cfg, Hosts: make([]*Host, 0, cfg.Hosts)}
	rng := rand.New(rand.NewPCG(cfg.Seed, 0))
	for i, size := range tenantSizes(cfg.Tenants, cfg.Hosts, cmp.Or(cfg.MaxHosts, cfg.Hosts)) {
		t := &Tenant{Index: i, Number: cfg.FirstNumber + i, labelled: cfg.TenantLabel}
		t.ID = fmt.Sprintf("%s-%04d", cfg.Prefix, t.Number)
		for len(t.Hosts) < size {
			f.addService(t, min(serviceSize(rng), size-len(t.Hosts)), rng)
		}
		f.Tenants = append(f.Tenants, t)
	}
	return f
}

func (f *Fleet) addService(t *Tenant, size int, rng *rand.Rand) {
	words := [...]string{"api", "auth", "billing", "cart", "checkout", "feed", "gateway", "inventory",
		"mailer", "media", "orders", "payments", "profile", "search", "shipping", "worker"}
	s := &Service{Name: fmt.Sprintf("%s-%d", words[rng.IntN(len(words))], len(t.Services))}
	for range size {
		h := newHost(f.Config, t, s, len(f.Hosts), rng)
		s.Hosts = append(s.Hosts, h)
		t.Hosts = append(t.Hosts, h)
		f.Hosts = append(f.Hosts, h)
	}
	t.Services = append(t.Services, s)
}

// serviceSize draws from 3 to 60 hosts, evenly on a logarithmic scale.
func serviceSize(rng *rand.Rand) int { return int(3 * math.Pow(20, rng.Float64())) }

// tenantSizes shares hosts out by a power law, just steep enough for the largest tenant to
// have a fifth of them, but no flatter than 1/rank. None gets more than most.
func tenantSizes(tenants, hosts, most int) []int {
	total := func(exponent float64) (sum float64) {
		for rank := 1; rank <= tenants; rank++ {
			sum += math.Pow(float64(rank), -exponent)
		}
		return sum
	}
	low, high := 1.0, 2.0
	for range 30 {
		if mid := (low + high) / 2; total(mid) > 5 {
			low = mid
		} else {
			high = mid
		}
	}

	sizes := make([]int, tenants)
	weightLeft := total(low)
	for i := range sizes {
		weight := math.Pow(float64(i+1), -low)
		share := int(math.Round(float64(hosts) * weight / weightLeft))
		sizes[i] = max(1, min(share, most, hosts-(tenants-1-i)))
		hosts -= sizes[i]
		weightLeft -= weight
	}
	return sizes
}

// Share deals the tenants into n shares with about as many hosts each, and returns the fleet of share i, counted from 0.
// A tenant is never split, so that one process knows what has become of all its points. f must not be used again.
func (f *Fleet) Share(i, n int) *Fleet {
	share := &Fleet{Config: f.Config}
	hosts := make([]int, n)
	for _, t := range f.Tenants {
		smallest := slices.Index(hosts, slices.Min(hosts))
		hosts[smallest] += len(t.Hosts)
		if smallest != i {
			continue
		}
		t.Index = len(share.Tenants)
		share.Tenants = append(share.Tenants, t)
		for _, h := range t.Hosts {
			h.Index = len(share.Hosts)
			share.Hosts = append(share.Hosts, h)
		}
	}
	return share
}

// Series counts the series that are active at any one time.
func (f *Fleet) Series() int { return len(f.Hosts) * SeriesPerHost }

// PointsPerSecond is the rate at which hosts measure, incidents aside.
func PointsPerSecond(hosts []*Host) (rate float64) {
	for _, h := range hosts {
		rate += SeriesPerHost * 1000 / float64(h.Interval)
	}
	return rate
}

// Selector writes a PromQL selector for one of the tenant's metrics. matchers is what
// stands between the braces, and may be empty.
func (t *Tenant) Selector(metric, matchers string) string {
	if t.labelled {
		if matchers != "" {
			matchers += ","
		}
		matchers += `team="` + t.ID + `"`
	}
	if matchers == "" {
		return metric
	}
	return metric + "{" + matchers + "}"
}
