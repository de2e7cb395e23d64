package heartbeat

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
)

// This file tells whether the series that a node's address has been left with are one host's. No label that names a machine
// may have two values. That is enough if each series has a host label. Otherwise they need a name in `instance`, no job
// with two series of `up`, and exactly one system exporter if there are several ports. Anything else is several hosts.

// maxJobs is the most that one host is taken to have.
const maxJobs = 64

// A sole is the one value that some series have in common, as a hash. It is zero before the first.
type sole uint32

// mixed says that they differ, or that one has none.
const mixed sole = 1

func soleOf(value []byte) sole {
	if len(value) == 0 {
		return mixed
	}
	return max(sole(xxh3.Hash(value)), mixed+1)
}

func (s sole) with(other sole) sole {
	if s != 0 && other != 0 && s != other {
		return mixed
	}
	return max(s, other)
}

// hosts sums up the labels of some series. Those of several partitions can be merged.
type hosts struct {
	// Host is their host label, and Name their instance without its port. Named is the host label of those that have one.
	Host     sole `json:"host,omitempty"`
	Named    sole `json:"named,omitempty"`
	Name     sole `json:"name,omitempty"`
	Instance sole `json:"instance,omitempty"`
	// Names has, for each way of naming a machine, the name in those that have one.
	Names [namings]sole `json:"names"`
	// System is the instance of those that are a system exporter's.
	System sole `json:"system,omitempty"`
	// Jobs has each job that has `up`, with all the labels of that, which are its target's.
	Jobs [][2]sole `json:"jobs,omitempty"`
}

func (h *hosts) add(labels model.Labels) {
	names, instance := machineNamesOf(labels), labels.Get("instance")
	own := hosts{Host: soleOf(names.host()), Name: soleOf(names[byInstance]), Instance: soleOf(instance)}
	if names.hasLabel() {
		own.Named = own.Host
	}
	for way, name := range names {
		if name != nil {
			own.Names[way] = soleOf(name)
		}
	}
	if systemExporterOf(labels) != "" {
		own.System = own.Instance
	}
	if string(labels.Get(model.MetricName)) == "up" {
		own.Jobs = [][2]sole{{soleOf(labels.Get("job")), soleOf(labels)}}
	}
	h.merge(own)
}

func (h *hosts) merge(other hosts) {
	h.Host, h.Named, h.Name = h.Host.with(other.Host), h.Named.with(other.Named), h.Name.with(other.Name)
	for way, name := range other.Names {
		h.Names[way] = h.Names[way].with(name)
	}
	h.Instance, h.System = h.Instance.with(other.Instance), h.System.with(other.System)
	for _, job := range other.Jobs {
		switch i := slices.IndexFunc(h.Jobs, func(known [2]sole) bool { return known[0] == job[0] }); {
		case i >= 0:
			h.Jobs[i][1] = h.Jobs[i][1].with(job[1])
		case len(h.Jobs) < maxJobs:
			h.Jobs = append(h.Jobs, job)
		default:
			h.Name = mixed
		}
	}
}

// areSeveral is false for no series at all.
func (h *hosts) areSeveral() bool {
	switch {
	case h.isFinal():
		return true
	case h.Host != mixed:
		return false
	case h.Instance == mixed && (h.System == 0 || h.System == mixed):
		return true
	}
	return slices.ContainsFunc(h.Jobs, func(job [2]sole) bool { return job[1] == mixed })
}

// isFinal reports whether no further series could make them one host's.
func (h *hosts) isFinal() bool {
	return slices.Contains(h.Names[:], mixed) || (h.Host == mixed && (h.Named == mixed || h.Name == mixed))
}

// couldBeLookalikes reports whether machines of one name might differ in a label that has not been compared.
func (h *hosts) couldBeLookalikes() bool { return h.Host <= mixed && len(h.Jobs) == 0 }
