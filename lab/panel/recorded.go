package panel

import (
	"fmt"
	"strings"

	"github.com/harborlight/tidemark/lab/fleet"
)

// OfServices returns the matcher that selects some services of one tenant.
func OfServices(services []*fleet.Service) string {
	if len(services) == 1 {
		return fmt.Sprintf("service=%q", services[0].Name)
	}
	var names []string
	for _, s := range services {
		names = append(names, s.Name)
	}
	return fmt.Sprintf("service=~%q", strings.Join(names, "|"))
}

func scopeOf(services []*fleet.Service) scope {
	sc := scope{tenant: services[0].Hosts[0].Tenant, matchers: OfServices(services)}
	for _, s := range services {
		sc.hosts = append(sc.hosts, s.Hosts...)
	}
	return sc
}

// ErrorRatios returns a panel with each service's share of failed requests over window milliseconds.
func ErrorRatios(services []*fleet.Service, window int64) Panel {
	sc := scopeOf(services)
	requests := sc.over("rate", "http_requests_total", window)
	failed := requests.where(`code=~"5.."`, "code", "500")
	return Panel{Tenant: sc.tenant, hosts: len(sc.hosts), expr: ratio{aggregate{"sum", "service", failed}, aggregate{"sum", "service", requests}}}
}

// BusyCores returns a panel with the processor time that each host of some services uses.
func BusyCores(services []*fleet.Service) Panel {
	sc := scopeOf(services)
	busy := sc.rate("node_cpu_seconds_total").where(`mode!="idle"`, "mode", "iowait", "system", "user")
	return Panel{Tenant: sc.tenant, hosts: len(sc.hosts), expr: aggregate{"sum", "host", busy}}
}
