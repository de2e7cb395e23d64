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

	PinnedEvery  int  // the hosts of every n-th tenant know one node only
	Skewed       bool // each tenant gets hosts whose clocks are minutes off
	SlowReplay   bool // a backlog drains at twice real time
	Unconfirmed  bool `json:",omitempty"` // every tenant has a confirm_seconds of 0
	Deleting     bool `json:",omitempty"` // some hosts' points are deleted meanwhile
	Pairs        bool `json:",omitempty"` // some tenants' hosts are scraped by two servers, of which one is often dead or late
	FromVersion8 bool `json:",omitempty"` // the run begins with a release that acknowledges a second value

	Surges []Surge // all by the last tenant

	// Varied hosts have other intervals and jitter, are replaced by new pods, and have two more rules. A Mishap needs them.
	Varied bool   `json:",omitempty"`
	Mishap Mishap `json:",omitzero"`
	// Largest is the least number of hosts that the first tenant has.
	Largest int `json:",omitempty"`
	// Relays names the real senders that carry the points of the second tenant, the third and so on.
	Relays []string `json:",omitempty"`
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
	Relay  string // the real sender through which its hosts write, if any
	Noisy  bool   // it has surges, so it may be refused at any time
}

// A Rack is the hosts [From, To), and the scope of one group of rules.
type Rack struct {
	Tenant, From, To int
	Size             int // how many hosts it has at a time
	Ruled            bool
}

// Host is one agent. Its scrapes are numbered from 0.
type Host struct {
	Tenant, Rack int
	Role         Role
	First        int64 // timestamp of scrape 0
	Skew         int64 // how far its clock is ahead
	From, Until  int64 // when it runs; an Until of 0 is never

	// Its timestamps are Every apart, and each is up to Jitter later than that.
	Every, Jitter int64
	// Ends is the first scrape that it does not take, because it has been replaced, or 0.
	Ends int
	// Faulty says that the Mishap keeps its points from arriving.
	Faulty bool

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
		if t == 0 {
			hosts = max(hosts, s.Largest)
		}
		w.Tenants = append(w.Tenants, Tenant{
			Name:   fmt.Sprintf("%s-%d", s.Prefix, t),
			Series: hosts * s.SeriesPerHost,
			Pinned: s.PinnedEvery > 0 && (t+1)%s.PinnedEvery == 0,
		})
		w.addHosts(rnd, hosts, Host{Tenant: t, Role: Steady, First: s.Start, From: s.Start})
	}
	for i, relay := range s.Relays {
		w.Tenants[i+1].Relay = relay
	}
	w.giveRules(rnd)
	if s.Mishap.Kind == HostsLost {
		w.loseHosts()
	}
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
	like.Every = w.Scrape.Milliseconds()
	racks := (n + rackSize - 1) / rackSize
	for r := range racks {
		like.Rack = len(w.Racks)
		from := len(w.Hosts)
		for range (n + r) / racks {
			h := like
			h.First += rnd.Int64N(w.Scrape.Milliseconds())
			w.Hosts = append(w.Hosts, h)
		}
		size := len(w.Hosts) - from
		if w.Varied && like.Role == Steady {
			w.vary(rnd, from)
		}
		w.Racks = append(w.Racks, Rack{Tenant: like.Tenant, From: from, To: len(w.Hosts), Size: size})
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
		host := r.From + 1 + rnd.IntN(r.To-r.From-1)
		h := &w.Hosts[host]
		end := at + 3 + rnd.IntN(9)
		s := w.scrapesBetween(host, w.Clock(time.Duration(at)*w.Scrape)-1, w.Clock(time.Duration(end)*w.Scrape)-1)
		if rnd.IntN(2) == 0 && !h.Faulty {
			h.deaths = append(h.deaths, s)
		} else {
			h.breaches = append(h.breaches, s)
		}
		at = end + 2 + rnd.IntN(12)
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
	h := &w.Hosts[host]
	t := h.First + int64(scrape)*h.Every
	if h.Jitter > 0 {
		t += int64(mix(w.Seed^uint64(host)<<32^uint64(scrape)) % uint64(h.Jitter))
	}
	return t
}

// Due is when a host is to send a scrape, by a true clock.
func (w *World) Due(host, scrape int) int64 {
	h := &w.Hosts[host]
	taken := max(w.Timestamp(host, scrape)-h.Skew, h.From)
	if h.Faulty && w.Mishap.Kind == Lag {
		return w.lagged(taken)
	}
	return taken
}

// Scrapes returns the host's scrapes [from, to) whose timestamps are in (after, upTo].
func (w *World) Scrapes(host int, after, upTo int64) (from, to int) {
	h := &w.Hosts[host]
	upToAndIncluding := func(t int64) int {
		if t < h.First {
			return 0
		}
		last := int((t - h.First) / h.Every)
		if w.Timestamp(host, last) > t {
			return last
		}
		return last + 1
	}
	return upToAndIncluding(after), upToAndIncluding(upTo)
}

// Alive reports whether the host takes that scrape at all.
func (w *World) Alive(host, scrape int) bool {
	h := &w.Hosts[host]
	return (h.Ends == 0 || scrape < h.Ends) && !covers(h.deaths, scrape)
}

// SilentSince returns when a host took its last scrape, by a true clock, if it has missed one by some time and has sent no stale markers.
func (w *World) SilentSince(host int, at int64) (last int64, silent bool) {
	h := &w.Hosts[host]
	_, next := w.Scrapes(host, 0, at+h.Skew)
	if h.Ends != 0 && next > h.Ends && w.MarksStale(host) {
		return 0, false
	}
	for scrape := next - 1; scrape >= 0; scrape-- {
		if w.Alive(host, scrape) {
			return w.Due(host, scrape), scrape < next-1
		}
	}
	return 0, false
}

func covers(spans []span, scrape int) bool {
	for _, s := range spans {
		if s.from <= scrape && scrape < s.to {
			return true
		}
	}
	return false
}
