package balancer

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

// stateCounts counts nodes and partitions by their state. A partition may be in several states at once.
type stateCounts struct{ nodes, partitions map[string]int }

func (v view) countStates() *stateCounts {
	t := &stateCounts{
		nodes:      map[string]int{"up": 0, "not_ready": 0, "down": 0},
		partitions: map[string]int{"led": 0, "leaderless": 0, "underreplicated": 0, "moving": 0},
	}
	for _, m := range v.members {
		switch report, answered := v.reports[m.ID]; {
		case !answered:
			t.nodes["down"]++
		case !report.Ready:
			t.nodes["not_ready"]++
		default:
			t.nodes["up"]++
		}
	}
	for g, want := range v.placements {
		if g == catalog.Group {
			continue
		}
		is := v.groups[g]
		answering := 0
		for _, id := range is.Voters {
			if _, answered := v.reports[id]; answered {
				answering++
			}
		}
		for state, holds := range map[string]bool{
			"led": is.Leader != 0, "leaderless": is.Leader == 0,
			"underreplicated": answering < len(want.Voters), "moving": want.Moving,
		} {
			if holds {
				t.partitions[state]++
			}
		}
	}
	return t
}

// health exports the counts of the last status poll. Only the node that leads the catalog exports them, so their
// absence from all nodes means that the catalog has no leader.
type health struct {
	last              atomic.Pointer[stateCounts]
	nodes, partitions *prometheus.Desc
}

func newHealth(registerer prometheus.Registerer) *health {
	h := &health{
		nodes: prometheus.NewDesc("tidemark_cluster_nodes", "Members, as the catalog's leader finds them.",
			[]string{"state"}, nil),
		partitions: prometheus.NewDesc("tidemark_cluster_partitions",
			"Partitions, as the catalog's leader finds them. One may be in several states.", []string{"state"}, nil),
	}
	if registerer != nil {
		registerer.MustRegister(h)
	}
	return h
}

func (h *health) Describe(out chan<- *prometheus.Desc) {
	out <- h.nodes
	out <- h.partitions
}

func (h *health) Collect(out chan<- prometheus.Metric) {
	t := h.last.Load()
	if t == nil {
		return
	}
	for desc, counts := range map[*prometheus.Desc]map[string]int{h.nodes: t.nodes, h.partitions: t.partitions} {
		for state, n := range counts {
			out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(n), state)
		}
	}
}
