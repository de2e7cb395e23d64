// Package panel makes the queries that a fleet's dashboards would ask, and checks the answers.
//
// An expected value is worked out from the fleet's seed by this package's own arithmetic.
// It shares no code with any server or PromQL engine, so a mistake of theirs can't hide here.
package panel

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/lab/fleet"
)

// A Class groups panels by how much they read. The last two grow with the fleet, and their sizes are those of the stand-in.
type Class string

// The classes, smallest first.
const (
	Host    Class = "host"    // up to 11 series of one host
	Service Class = "service" // up to 1,000 series of one service
	Tenant  Class = "tenant"  // 1,000 to 10,000 series, across a tenant or one of its regions
	Large   Class = "large"   // sum by region of the rate of 50,000 to 100,000 series, however large the fleet
	Largest Class = "largest" // sum by region of the rate of 100,000 series
	Million Class = "million" // every series of the largest tenant
)

// Classes returns all of them, smallest first.
func Classes() []Class { return []Class{Host, Service, Tenant, Large, Largest, Million} }

// A Panel is one query of one tenant. It must not be checked concurrently.
type Panel struct {
	Tenant *fleet.Tenant
	hosts  int
	expr   expr
}

// Query returns the panel's PromQL.
func (p Panel) Query() string { return p.expr.String() }

// A Generator draws panels for a fleet. It is safe for concurrent use.
type Generator struct {
	fleet *fleet.Fleet
	// medium and large are the scopes of the classes Tenant and Large.
	medium, large []scope
}

// NewGenerator prepares the fleet's panels.
func NewGenerator(f *fleet.Fleet) *Generator {
	const seriesOfRequests = 6 // for each host
	return &Generator{
		fleet:  f,
		medium: scopesOfSize(f, 1000/seriesOfRequests+1, 10_000/seriesOfRequests),
		large:  scopesOfSize(f, 50_000/seriesOfRequests+1, 102_000/seriesOfRequests),
	}
}

// scopesOfSize returns the tenants, regions and zones that have so many hosts. Where a zone has
// too many, it takes the services of one kind in it. If nothing fits, it returns the largest tenant.
func scopesOfSize(f *fleet.Fleet, fewest, most int) (found []scope) {
	for _, t := range f.Tenants {
		whole := scope{tenant: t, hosts: t.Hosts}
		scopes := []scope{whole}
		if len(t.Hosts) > most {
			zones := whole.split("zone=", func(h *fleet.Host) string { return h.Zone })
			scopes = append(whole.split("region=", func(h *fleet.Host) string { return h.Region }), zones...)
			if !slices.ContainsFunc(zones, func(zone scope) bool { return len(zone.hosts) <= most }) {
				for _, zone := range zones {
					scopes = append(scopes, zone.split("service=~", kindOfService)...)
				}
			}
		}
		found = append(found, slices.DeleteFunc(scopes, func(s scope) bool {
			return len(s.hosts) < fewest || len(s.hosts) > most
		})...)
	}
	if len(found) == 0 {
		return []scope{{tenant: f.Tenants[0], hosts: f.Tenants[0].Hosts}}
	}
	return found
}

func kindOfService(h *fleet.Host) string {
	kind, _, _ := strings.Cut(h.Service.Name, "-")
	return kind + "-.*"
}

// split divides a scope by one more matcher, which is a label and an operator, followed by a host's value.
func (sc scope) split(matcher string, value func(*fleet.Host) string) (scopes []scope) {
	if sc.matchers != "" {
		matcher = sc.matchers + "," + matcher
	}
	index := map[string]int{}
	for _, h := range sc.hosts {
		i, ok := index[value(h)]
		if !ok {
			i, index[value(h)] = len(scopes), len(scopes)
			scopes = append(scopes, scope{tenant: sc.tenant, matchers: fmt.Sprintf("%s%q", matcher, value(h))})
		}
		scopes[i].hosts = append(scopes[i].hosts, h)
	}
	return scopes
}

// Draw returns a random panel of a class. Those of hosts and services seldom repeat.
func (b *Generator) Draw(class Class, rng *rand.Rand) Panel {
	largest := scope{tenant: b.fleet.Tenants[0], hosts: b.fleet.Tenants[0].Hosts}
	switch class {
	case Host:
		h := b.drawHost(rng)
		return hostPanel(scope{h.Tenant, []*fleet.Host{h}, fmt.Sprintf("host=%q", h.Name)}, rng)
	case Service:
		h := b.drawHost(rng)
		matcher := fmt.Sprintf("service=%q", h.Service.Name)
		if rng.IntN(4) == 0 {
			matcher = fmt.Sprintf(`host=~"%s-.*"`, h.Service.Name)
		}
		return servicePanel(scope{h.Tenant, h.Service.Hosts, matcher}, rng)
	case Tenant:
		return tenantPanel(b.medium[rng.IntN(len(b.medium))], rng)
	case Large:
		sc := b.large[rng.IntN(len(b.large))]
		return sc.pick(rng, aggregate{"sum", "region", sc.rate("http_requests_total")})
	case Largest:
		return largest.pick(rng, aggregate{"sum", "region", largest.rate("http_requests_total")})
	}
	largest.matchers = `job="agent"`
	return largest.pick(rng, aggregate{"sum", "region", largest.latest("")})
}

// drawHost is fair to tenants half of the time, and to hosts the other half.
func (b *Generator) drawHost(rng *rand.Rand) *fleet.Host {
	hosts := b.fleet.Hosts
	if rng.IntN(2) == 0 {
		hosts = b.fleet.Tenants[rng.IntN(len(b.fleet.Tenants))].Hosts
	}
	return hosts[rng.IntN(len(hosts))]
}

func (sc scope) pick(rng *rand.Rand, exprs ...expr) Panel {
	return Panel{Tenant: sc.tenant, hosts: len(sc.hosts), expr: exprs[rng.IntN(len(exprs))]}
}

func (sc scope) errorRatio(by string) expr {
	requests := sc.rate("http_requests_total")
	return ratio{aggregate{"sum", by, requests.where(`code=~"5.."`, "code", "500")}, aggregate{"sum", by, requests}}
}

func hostPanel(sc scope, rng *rand.Rand) Panel {
	return sc.pick(rng,
		sc.latest("node_load1"),
		sc.latest("node_filesystem_avail_bytes"),
		sc.latest("cpu_utilization"),
		sc.over("max_over_time", "process_resident_memory_bytes", fiveMinutes),
		sc.rate("node_cpu_seconds_total").where(`mode!="idle"`, "mode", "iowait", "system", "user"),
		aggregate{"sum", "device", sc.rate("node_network_receive_bytes_total")},
		aggregate{"sum", "code", sc.rate("http_requests_total")},
		quantile{0.99, sc})
}

func servicePanel(sc scope, rng *rand.Rand) Panel {
	return sc.pick(rng,
		sc.latest("go_goroutines"),
		aggregate{"sum", "code", sc.rate("http_requests_total")},
		aggregate{"sum", "host", sc.rate("node_network_transmit_bytes_total")},
		aggregate{"avg", "zone", sc.latest("cpu_utilization")},
		aggregate{"max", "", sc.over("max_over_time", "queue_depth", fiveMinutes)},
		top{5, aggregate{"max", "host", sc.latest("cpu_utilization")}},
		sc.errorRatio(""),
		quantile{0.95, sc})
}

func tenantPanel(sc scope, rng *rand.Rand) Panel {
	exprs := []expr{
		aggregate{"sum", "region", sc.rate("http_requests_total")},
		aggregate{"sum", "service", sc.rate("http_requests_total")},
		aggregate{"avg", "mode", sc.rate("node_cpu_seconds_total")},
		sc.errorRatio("zone"),
	}
	if len(sc.hosts)*len(quantile{0, sc}.buckets().of.slots) <= 10000 {
		exprs = append(exprs, quantile{0.99, sc})
	}
	return sc.pick(rng, exprs...)
}

// CountSeries returns a panel that counts the points of one of a tenant's metrics in the last
// window milliseconds. One point lost or stored twice changes its answer.
func CountSeries(t *fleet.Tenant, metric string, window int64) Panel {
	sc := scope{tenant: t, hosts: t.Hosts}
	return Panel{Tenant: t, hosts: len(t.Hosts), expr: aggregate{"sum", "zone", sc.over("count_over_time", metric, window)}}
}

// CountSeriesInPieces is CountSeries, with one panel for each zone of a tenant that is too large for one query.
func CountSeriesInPieces(t *fleet.Tenant, metric string, window int64) (panels []Panel) {
	const mostHosts = 50_000
	if len(t.Hosts) <= mostHosts {
		return []Panel{CountSeries(t, metric, window)}
	}
	for _, sc := range (scope{tenant: t, hosts: t.Hosts}).split("zone=", func(h *fleet.Host) string { return h.Zone }) {
		panels = append(panels, Panel{Tenant: t, hosts: len(sc.hosts), expr: aggregate{"sum", "zone", sc.over("count_over_time", metric, window)}})
	}
	return panels
}

// RatesByRegion returns a panel that sums, by region, the rates of one of a tenant's metrics over window milliseconds.
func RatesByRegion(t *fleet.Tenant, metric string, window int64) Panel {
	sc := scope{tenant: t, hosts: t.Hosts}
	return Panel{Tenant: t, hosts: len(t.Hosts), expr: aggregate{"sum", "region", sc.over("rate", metric, window)}}
}
