package heartbeat

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file says which machine a request is about, if its source has not named itself. The silence of a source of one
// machine is that machine's own page, and a source of several is awaited. So a mistake pages falsely, or two hours late.
//
// A target is no machine: one machine has several exporters and pods, and each of many may call its exporter
// localhost:9100. Where the labels and machine_facts.go leave a doubt, the answer is "several", since that wait comes with a notice.

// sampledSeries is how many series of every request are read. The rest are only if the source still seems one machine.
const sampledSeries = 6

// The ways in which a series can name its machine.
const (
	byHost = iota
	byHostname
	byHostAttribute
	byNodeAttribute
	byInstance
	// byNode is on only some of a machine's series, so it is no part of the machine's number.
	byNode
	namings
)

// machineNames has a name for each way of naming, or nil.
type machineNames [namings][]byte

func (n *machineNames) hasHost() bool {
	return slices.ContainsFunc(n[:byInstance], func(name []byte) bool { return name != nil })
}

// hasLabel reports whether a label other than `instance` names the machine.
func (n *machineNames) hasLabel() bool { return n.hasHost() || n[byNode] != nil }

func machineNamesOf(labels model.Labels) (names machineNames) {
	hasPod := false
	for label, value := range labels.All() {
		switch string(label) {
		case "host":
			names[byHost] = unlessLoopback(value)
		case "hostname":
			names[byHostname] = unlessLoopback(value)
		case "host_name", "host.name":
			names[byHostAttribute] = unlessLoopback(value)
		case "k8s_node_name", "k8s.node.name":
			names[byNodeAttribute] = value
		case "instance":
			names[byInstance] = unlessLoopback(withoutPort(value))
		case "node":
			names[byNode] = value
		case "pod":
			hasPod = true
		}
	}
	if names[byHost] != nil && isScrapedFromWebServer(labels) {
		names[byHost] = nil
	}
	if !hasPod && len(withoutNumber(names[byNode])) == 0 {
		names[byNode] = nil // Exporters number a machine's NUMA nodes so.
	}
	return names
}

// host returns the name that any label but `instance` gives the machine, or nil.
func (n *machineNames) host() []byte {
	if i := slices.IndexFunc(n[:byInstance], func(name []byte) bool { return name != nil }); i >= 0 {
		return n[i]
	}
	return n[byNode]
}

// isScrapedFromWebServer reports whether a series' label "host" is the Host header of the requests that it counts.
// An agent that puts its machine's name there pushes without an instance, or has other metrics that show it.
func isScrapedFromWebServer(labels model.Labels) bool {
	return kindOf(labels.Get("__name__")) == webServerMetric && len(labels.Get("instance")) > 0
}

func withoutNumber(text []byte) []byte {
	for len(text) > 0 && '0' <= text[len(text)-1] && text[len(text)-1] <= '9' {
		text = text[:len(text)-1]
	}
	return text
}

func withoutPort(address []byte) []byte {
	host, hasPort := bytes.CutSuffix(withoutNumber(address), []byte(":"))
	if isBareIPv6 := bytes.IndexByte(host, ':') >= 0 && host[0] != '['; !hasPort || isBareIPv6 {
		return address
	}
	return host
}

// unlessLoopback returns nil for a name that every machine has.
func unlessLoopback(name []byte) []byte {
	switch string(name) {
	case "", "localhost", "localhost.localdomain", "0.0.0.0", "::1", "[::1]", "[::]":
		return nil
	}
	if bytes.HasPrefix(name, []byte("127.")) {
		return nil
	}
	return name
}

// machineOf returns what a watermark.Heard says of a request's machine. id is the request's, and seed stands for its
// tenant and source.
func (l *lookalikes) machineOf(r *readRequest, id watermark.Identity, seed uint64) uint32 {
	if len(r.batch) == 0 {
		return watermark.NoHost
	}
	var room [sampledSeries]model.Labels
	sample := sampleOf(r.batch, &room)
	var all machineNames
	for _, labels := range r.sampleSpecimens() {
		if names := machineNamesOf(labels); !all.add(&names) {
			return watermark.SeveralHosts
		}
	}
	machine := id.Host()
	if all.hasHost() || all[byInstance] != nil {
		machine = all.number()
	}
	// Most requests end at the first of these tests, since their source's last was another machine's.
	if machine == watermark.SeveralHosts || l.swap(seed, machine) || l.differs(sample, &all, id, seed) || hasSeveralMachines(r) ||
		mayShareAName(r.specimens(), machineFacts{l, seed}) {
		return watermark.SeveralHosts
	}
	return machine
}

// mayShareAName reports whether a source that names one machine has shown a second system, or a second port of a name
// that could be a gateway's.
func mayShareAName(specimens []model.Labels, facts machineFacts) bool {
	var otherSystem bool
	var withOtherPort []byte
	for _, labels := range specimens {
		names := machineNamesOf(labels)
		otherSystem = facts.note(labels, &names) || otherSystem
		if name := names[byInstance]; name != nil && !names.hasLabel() &&
			facts.hints.swap(facts.key("last port", name), uint32(xxh3.Hash(labels.Get("instance")))) {
			withOtherPort = name
		}
	}
	return otherSystem || (withOtherPort != nil && !facts.isMachine(withOtherPort))
}

// hasSeveralMachines reads all series, since a gateway may have a few of its hosts' among many of its own.
func hasSeveralMachines(r *readRequest) bool {
	var all machineNames
	specimens := r.specimens()
	for _, labels := range specimens {
		if names := machineNamesOf(labels); !all.add(&names) {
			return true
		}
	}
	switch {
	case all.hasHost() || !(hasSeveralValues(specimens, "instance") || hasSeveralValues(specimens, "pod")):
		return false
	case all[byInstance] == nil:
		return true
	}
	return repeatsAJob(r.batch)
}

// repeatsAJob reports whether one job has a metric from two ports, or scrapes two pods. A machine's exporters have a
// job each, so those may be machines behind one name.
func repeatsAJob(batch []model.Series) bool {
	targets := map[uint64]uint64{}
	for i := range batch {
		labels := batch[i].Labels
		metric, target := labels.Get("__name__"), xxh3.Hash(labels.Get("instance"))
		if string(metric) == "up" {
			target = xxh3.HashSeed(labels.Get("pod"), target)
		}
		kind := xxh3.HashSeed(labels.Get("job"), xxh3.Hash(metric))
		if known, ok := targets[kind]; ok && known != target {
			return true
		}
		targets[kind] = target
	}
	return false
}

func hasSeveralValues(specimens []model.Labels, label string) bool {
	var known []byte
	for _, labels := range specimens {
		if value := labels.Get(label); len(known) == 0 {
			known = value
		} else if len(value) > 0 && !bytes.Equal(value, known) {
			return true
		}
	}
	return false
}

// sampleOf returns the labels of a few series, from the first to the last.
func sampleOf(batch []model.Series, room *[sampledSeries]model.Labels) []model.Labels {
	sample := room[:min(len(batch), sampledSeries)]
	for i := range sample {
		sample[i] = sampled(batch, i).Labels
	}
	return sample
}

// sampled returns the ith series of sampleOf.
func sampled(batch []model.Series, i int) *model.Series {
	return &batch[i*(len(batch)-1)/max(min(len(batch), sampledSeries)-1, 1)]
}

// comesFromElsewhere reports whether a source's last request had another target, and came from another address. Labels
// cannot tell machines that share a name from one machine's exporters, but those would share an address too.
func (l *lookalikes) comesFromElsewhere(batch []model.Series, target uint16, address string, seed uint64) bool {
	if address == "" || len(batch) == 0 {
		return false
	}
	if names := machineNamesOf(batch[0].Labels); names.hasLabel() {
		return false // Each of a machine's pods has an address of its own.
	}
	otherTarget := l.swap(xxh3.HashStringSeed("last target", seed), uint32(target))
	return l.swap(xxh3.HashStringSeed("last address", seed), uint32(xxh3.HashString(address))) && otherTarget
}

// add takes the names of another series, and reports whether they could be the same machine's.
func (n *machineNames) add(other *machineNames) bool {
	for way, name := range other {
		if n[way] == nil {
			n[way] = name
		} else if name != nil && !bytes.Equal(n[way], name) {
			return false
		}
	}
	return true
}

// number is the same for host="a" and for instance="a:9100".
func (n *machineNames) number() uint32 {
	var sum uint64
	for way, name := range n[:byNode] {
		if name != nil && !slices.ContainsFunc(n[:way], func(earlier []byte) bool { return bytes.Equal(earlier, name) }) {
			sum += xxh3.Hash(name)
		}
	}
	return watermark.SeveralHosts + 1 + uint32(uint16(sum))
}
