package fleet

import (
	"fmt"
	"math/rand/v2"

	"github.com/prometheus/prometheus/model/labels"
)

// quirks are how a host of an irregular fleet differs from a tidy one. journal/irregular-fleet.md compares the result
// with real traffic.
type quirks struct {
	pod       bool // it has the labels that Kubernetes' service discovery adds
	container bool // and the long ones of cAdvisor, whose timestamps are uneven too
	marksEnd  bool // a container's series end with stale markers
	noisy     bool // its gauges use every bit
	flaky     bool // one scrape in flakyScrapes fails
}

const flakyScrapes = 20

func (h *Host) drawQuirks(cfg Config, rng *rand.Rand) {
	q := &h.quirks
	q.pod = rng.IntN(10) < 7
	q.container = q.pod && rng.IntN(3) == 0
	h.Churns = q.pod && rng.IntN(7) < 3
	q.marksEnd = h.Churns && rng.IntN(3) > 0
	q.noisy = rng.IntN(3) == 0
	q.flaky = rng.IntN(10) == 0
	if q.container {
		// Two scrapes must stay less than three of the fleet's intervals apart, or a rule would take the host for dead.
		h.jitter = max(1, cfg.Interval.Milliseconds()/3)
	}
}

// fails spares a breach, whose alert would rightly resolve.
func (h *Host) fails(n, t int64) bool {
	return h.quirks.flaky && unit(^h.seed, n)*flakyScrapes < 1 && !h.suffers(false, t)
}

// The names of these labels sort between "host" and "le", as agents.Encoder needs.

func (s Scrape) appendContainerLabels(all []labels.Label) []labels.Label {
	h := s.Host
	if !h.quirks.container {
		return all
	}
	id := mix(h.seed ^ uint64(s.Generation()))
	return append(all,
		labels.Label{Name: "id", Value: fmt.Sprintf(
			"/kubepods.slice/kubepods-burstable.slice/kubepods-burstable-pod%016x%016x.slice/cri-containerd-%016x%016x%016x%016x.scope",
			id, mix(id+1), mix(id+2), mix(id+3), mix(id+4), mix(id+5))},
		labels.Label{Name: "image", Value: fmt.Sprintf("registry.example.com/%s/%s:v2.%d.0",
			h.Tenant.ID, h.Service.Name, s.Generation()%50)})
}

func (s Scrape) appendPodLabels(all []labels.Label) []labels.Label {
	h := s.Host
	if !h.quirks.pod {
		return all
	}
	id := mix(h.seed ^ uint64(s.Generation()))
	return append(all,
		labels.Label{Name: "k8s_cluster_name", Value: "prod-" + h.Region},
		labels.Label{Name: "k8s_namespace_name", Value: h.Tenant.ID},
		labels.Label{Name: "k8s_node_name", Value: fmt.Sprintf("ip-10-%d-%d-17.%s.compute.internal", id>>60, byte(id), h.Region)},
		labels.Label{Name: "k8s_pod_name", Value: fmt.Sprintf("%s-%09x-%05x", h.Service.Name, id>>28, id&0xfffff)})
}
