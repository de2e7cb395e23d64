// Package world is the ground truth of a fault test: which hosts exist, what
// they measure, when they really die or breach, and so which alerts are due.
//
// Everything follows from a Spec. Nothing here depends on what the cluster
// did, so the clients that act the world out and the checker that judges the
// answers agree without sharing any state. Timestamps are Unix milliseconds.
package world

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

const (
	minHosts = 12 // in a tenant, so that one death doesn't empty a rack
	rackSize = 20
	skew     = 3 * time.Minute

	floodScrapes = 20_000 // the backlog of each flooding host
)

// Spec describes a world.
type Spec struct {
	Seed   uint64
	Prefix string // of every tenant's name

	Start    int64         // the first scrape
	Warmup   time.Duration // from Start until the rules are armed
	Duration time.Duration // from then until the last incident and fault

	Tenants, Hosts, SeriesPerHost int
	Groups                        int // racks with alert rules; each tenant has one at least

	// Speed divides every interval that a user can set: 1 is real life.
	Speed int

	PinnedEvery int  // the hosts of every n-th tenant know one node only
	Skewed      bool // each tenant gets hosts whose clocks are minutes off
	SlowReplay  bool // a backlog drains at twice real time

	Surges []Surge // all by the last tenant
}

// A Surge is a tenant's bad day: extra hosts that send for a while and then
// give up whatever was not accepted.
type Surge struct {
	Role    Role
	At, For time.Duration // from when the rules are armed
	Hosts   int
}

// Role says how a host behaves.
type Role string

const (
	Steady Role = "steady" // sends on time, retries for ever
	Slow   Role = "slow"   // its clock is further behind than any tenant's lateness
	Burst  Role = "burst"  // mints new series
	Flood  Role = "flood"  // replays a huge backlog as fast as it can
)

// World is a Spec worked out. It is read-only.
type World struct {
	Spec

	Scrape, Interval  time.Duration // between a host's points; between a rule's windows
	Lateness, Horizon time.Duration // the tenants' settings
	Armed             int64         // no rule fires for an earlier window

	Tenants []Tenant
	Racks   []Rack
	Hosts   []Host
}

// Tenant is a customer.
type Tenant struct {
	Name   string
	Racks  []int
	Series int // of its steady hosts
	Pinned bool
	Noisy  bool // it has surges, so it may be refused at any time
}

// A Rack is the hosts [From, To), and the scope of one group of rules.
type Rack struct {
	Tenant, From, To int
	Ruled            bool
}

// Host is one agent. Its scrapes are numbered from 0.
type Host struct {
	Tenant, Rack int
	Role         Role
	First        int64 // timestamp of scrape 0
	Skew         int64 // how far its clock is ahead
	From, Until  int64 // when it runs; an Until of 0 is never

	deaths, breaches []span
}

type span struct{ from, to int }

// New works a Spec out.
func New(s Spec) *World {
	speed := time.Duration(s.Speed)
	w := &World{
		Spec:     s,
		Scrape:   (15 * time.Second / speed).Truncate(time.Millisecond),
		Lateness: max(15*time.Second/speed, 4*time.Second).Round(time.Second),
		Horizon:  (90 * time.Second / speed).Round(time.Second),
		Armed:    s.Start + s.Warmup.Milliseconds(),
	}
	w.Interval = 2 * w.Scrape
	rnd := rand.New(rand.NewPCG(s.Seed, 1))
	for t, hosts := range tenantSizes(s.Tenants, s.Hosts) {
		w.Tenants = append(w.Tenants, Tenant{
			Name:   fmt.Sprintf("%s-%d", s.Prefix, t),
			Series: hosts * s.SeriesPerHost,
			Pinned: s.PinnedEvery > 0 && (t+1)%s.PinnedEvery == 0,
		})
		w.addHosts(rnd, hosts, Host{Tenant: t, Role: Steady, First: s.Start, From: s.Start})
	}
	w.giveRules(rnd)
	if s.Skewed {
		w.skewClocks(rnd)
	}
	for _, surge := range s.Surges {
		w.addSurge(rnd, surge)
	}
	return w
}

// tenantSizes shares hosts out so that the largest of many tenants has about a fifth.
func tenantSizes(tenants, hosts int) []int {
	weight := func(t int) float64 { return math.Pow(float64(t+1), -1.15) }
	var total float64
	for t := range tenants {
		total += weight(t)
	}
	spare := float64(max(hosts-tenants*minHosts, 0))
	sizes := make([]int, tenants)
	for t := range sizes {
		sizes[t] = minHosts + int(math.Round(spare*weight(t)/total))
	}
	return sizes
}

// addHosts adds n hosts like the given one, each on its own phase, in new racks.
func (w *World) addHosts(rnd *rand.Rand, n int, like Host) {
	racks := (n + rackSize - 1) / rackSize
	for r := range racks {
		like.Rack = len(w.Racks)
		from := len(w.Hosts)
		for range (n + r) / racks {
			h := like
			h.First += rnd.Int64N(w.Scrape.Milliseconds())
			w.Hosts = append(w.Hosts, h)
		}
		w.Racks = append(w.Racks, Rack{Tenant: like.Tenant, From: from, To: len(w.Hosts)})
		w.Tenants[like.Tenant].Racks = append(w.Tenants[like.Tenant].Racks, like.Rack)
	}
}

// giveRules deals rule groups to the tenants in turn.
func (w *World) giveRules(rnd *rand.Rand) {
	left := min(max(w.Groups, len(w.Tenants)), len(w.Racks))
	for round := 0; left > 0; round++ {
		for _, t := range w.Tenants {
			if round < len(t.Racks) && left > 0 {
				rack := &w.Racks[t.Racks[round]]
				rack.Ruled = true
				w.planIncidents(rnd, *rack)
				left--
			}
		}
	}
}

// planIncidents makes the rack's hosts die or breach, one at a time. Its first host is spared.
func (w *World) planIncidents(rnd *rand.Rand, r Rack) {
	last := int((w.Warmup + w.Duration) / w.Scrape)
	for at := int(w.Warmup/w.Scrape) + rnd.IntN(8); at < last; {
		h := &w.Hosts[r.From+1+rnd.IntN(r.To-r.From-1)]
		s := span{at, at + 3 + rnd.IntN(9)}
		if rnd.IntN(2) == 0 {
			h.deaths = append(h.deaths, s)
		} else {
			h.breaches = append(h.breaches, s)
		}
		at = s.to + 2 + rnd.IntN(12)
	}
}

// skewClocks makes every fifth host fast, and adds slow hosts that no rule watches:
// to a rule, a host that is later than its tenant's lateness is rightly absent.
func (w *World) skewClocks(rnd *rand.Rand) {
	ms := skew.Milliseconds()
	for h := 2; h < len(w.Hosts); h += 5 {
		w.Hosts[h].Skew = ms
	}
	for t := range w.Tenants {
		w.addHosts(rnd, 3, Host{Tenant: t, Role: Slow, First: w.Armed - ms, Skew: -ms, From: w.Armed})
	}
}

func (w *World) addSurge(rnd *rand.Rand, s Surge) {
	t := len(w.Tenants) - 1
	w.Tenants[t].Noisy = true
	from := w.Armed + s.At.Milliseconds()
	like := Host{Tenant: t, Role: s.Role, First: from, From: from, Until: from + s.For.Milliseconds()}
	if s.Role == Flood {
		like.First -= floodScrapes * w.Scrape.Milliseconds()
	}
	w.addHosts(rnd, s.Hosts, like)
}

// Timestamp is the time that a host writes on a scrape.
func (w *World) Timestamp(host, scrape int) int64 {
	return w.Hosts[host].First + int64(scrape)*w.Scrape.Milliseconds()
}

// Due is when a host takes a scrape, by a true clock.
func (w *World) Due(host, scrape int) int64 {
	h := &w.Hosts[host]
	return max(w.Timestamp(host, scrape)-h.Skew, h.From)
}

// Scrapes returns the host's scrapes [from, to) whose timestamps are in (after, upTo].
func (w *World) Scrapes(host int, after, upTo int64) (from, to int) {
	upToAndIncluding := func(t int64) int {
		t -= w.Hosts[host].First
		if t >= 0 {
			return int(t/w.Scrape.Milliseconds()) + 1
		}
		return 0
	}
	return upToAndIncluding(after), upToAndIncluding(upTo)
}

// Alive reports whether the host takes that scrape at all.
func (w *World) Alive(host, scrape int) bool { return !covers(w.Hosts[host].deaths, scrape) }

func covers(spans []span, scrape int) bool {
	for _, s := range spans {
		if s.from <= scrape && scrape < s.to {
			return true
		}
	}
	return false
}
