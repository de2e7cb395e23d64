// Package pager writes alert rules for a fleet, makes some of its hosts really die or breach,
// and stands in for Alertmanager to judge the pages that follow.
//
// Most rules would fire on any gap in the data, but none fires on a healthy fleet. So a page
// that no cued incident explains is false, and an incident without its pages was missed.
package pager

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/harborlight/tidemark/lab/fleet"
)

// Interval is the time between a rule's windows.
const Interval = 30 * time.Second

const (
	groupSize = 20
	canaries  = 150
)

// A cause is what makes a rule fire.
type cause uint8

const (
	never  cause = iota
	death        // of a host in its scope
	breach       // likewise
	always       // a canary: every window raises a new alert, labelled with the window's end
)

type rule struct {
	name, expr string
	cause      cause
	hosts      []*fleet.Host
	fleeting   bool // it rightly resolves while its cause lasts
	// A recording rule has its name in common with others, and its number in a label.
	record *Record
	number int
}

// A Group is a Prometheus rule group of one tenant.
type Group struct {
	Tenant *fleet.Tenant
	Name   string
	rules  []*rule
}

// YAML returns the group as the rules API takes it.
func (g Group) YAML() string {
	var b strings.Builder
	fmt.Fprintf(&b, "name: %s\ninterval: %s\nrules:\n", g.Name, Interval)
	for _, r := range g.rules {
		if r.record != nil {
			fmt.Fprintf(&b, "- record: %s\n  expr: '%s'\n  labels:\n    rule: '%d'\n", r.name, r.expr, r.number)
			continue
		}
		fmt.Fprintf(&b, "- alert: %s\n  expr: '%s'\n  labels:\n", r.name, r.expr)
		if r.cause == always {
			b.WriteString("    window: '{{ $value | printf \"%.3f\" }}'\n")
		} else {
			b.WriteString("    severity: page\n  annotations:\n    summary: 'The value is {{ $value }}.'\n")
		}
	}
	return b.String()
}

// Weight is what a fleet's number of rules is in proportion to: the sum of the square roots of its tenants' sizes.
func Weight(f *fleet.Fleet) (weight float64) {
	for _, t := range f.Tenants {
		weight += math.Sqrt(float64(len(t.Hosts)))
	}
	return weight
}

// writeRules shares n rules among the tenants by their weights.
func writeRules(f *fleet.Fleet, n int, mix Mix, gap time.Duration, rng *rand.Rand) (groups []Group) {
	weight := Weight(f)
	written := 0
	for _, t := range f.Tenants {
		own := math.Sqrt(float64(len(t.Hosts)))
		share := min(n-written, int(math.Round(float64(n-written)*own/weight)))
		weight -= own
		for i := 0; i < share; i += groupSize {
			w := groupWriter{tenant: t, gap: gap, rng: rng, first: written}
			rules := w.write(mix, min(groupSize, share-i))
			groups = append(groups, Group{Tenant: t, Name: fmt.Sprintf("%s-group-%d", t.ID, i/groupSize), rules: rules})
			written += len(rules)
		}
	}
	for _, i := range rng.Perm(len(groups))[:min(canaries, len(groups))] {
		g := groups[i]
		last := g.rules[len(g.rules)-1]
		up := g.Tenant.Selector("up", fmt.Sprintf("service=%q", last.hosts[0].Service.Name))
		*last = rule{name: fmt.Sprint("Window", i), cause: always, expr: "0 * count(" + up + ") + time()"}
	}
	return groups
}

// newRule watches a host or its service. A host counts as gone after gap without a point.
func newRule(h *fleet.Host, gap time.Duration, rng *rand.Rand) *rule {
	one := []*fleet.Host{h}
	all := h.Service.Hosts
	ofHost := func(metric string) string { return h.Tenant.Selector(metric, fmt.Sprintf("host=%q", h.Name)) }
	service := fmt.Sprintf("service=%q", h.Service.Name)
	ofService := func(metric string) string { return h.Tenant.Selector(metric, service) }
	window := fmt.Sprintf("%dms", gap.Milliseconds())
	// A container and its successor overlap in a window, so they are joined by host first.
	reporting := func(op, window string) string {
		return fmt.Sprintf("%s(max by (host) (last_over_time(%s[%s])))", op, ofService("up"), window)
	}

	switch n := rng.IntN(100); {
	case n < 35:
		return &rule{name: "NoData", cause: death, hosts: one, expr: fmt.Sprintf("absent_over_time(%s[%s])", ofHost("up"), window)}
	case n < 45:
		return &rule{name: "TooFewHosts", cause: death, hosts: all, expr: fmt.Sprintf("%s < %d", reporting("count", window), len(all))}
	case n < 55:
		return &rule{name: "CapacityLow", cause: death, hosts: all, expr: fmt.Sprintf("%s < %d", reporting("sum", window), len(all))}
	case n < 65:
		return &rule{name: "ReportingRatio", cause: death, hosts: all, fleeting: true,
			expr: fmt.Sprintf("%s / %s < 1", reporting("count", window), reporting("count", "5m"))}
	case n < 80:
		return &rule{name: "DiskFull", cause: breach, hosts: one,
			expr: fmt.Sprintf("max(%s) > %v", ofHost(fleet.BreachMetric), fleet.BreachLevel)}
	case n < 90:
		return &rule{name: "ServiceDiskFull", cause: breach, hosts: all,
			expr: fmt.Sprintf("max by (host) (%s) > %v", ofService(fleet.BreachMetric), fleet.BreachLevel)}
	}
	return &rule{name: "ErrorRatio", cause: never, hosts: all, expr: fmt.Sprintf("sum(rate(%s[5m])) / sum(rate(%s[5m])) > 0.25",
		h.Tenant.Selector("http_requests_total", `code="500",`+service), ofService("http_requests_total"))}
}
