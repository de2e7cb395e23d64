package heartbeat

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file says which machine a request is about. The silence of a source of one machine is that machine's own page,
// and a source of several is awaited. So a mistake pages falsely, or two hours late.
//
// A target is no machine: one machine has several exporters and pods, and each of many may call its exporter
// localhost:9100. Where the labels leave a doubt, the answer is "several", since that wait comes with a notice.

// sampledSeries is how many series of every request are read. The rest are only if the source still seems one machine.
const sampledSeries = 6

// The ways in which a series can name its machine.
const (
	byHost = iota
	byHostname
	byHostAttribute
	byNodeAttribute
	byInstance
	// byNode is on only some of a machine's series, so it tells machines apart only within a request.
	byNode
	namings
)

// machineNames has a name for each way of naming, or nil.
type machineNames [namings][]byte

func (n *machineNames) hasHost() bool {
	return slices.ContainsFunc(n[:byInstance], func(name []byte) bool { return name != nil })
}

func machineNamesOf(labels model.Labels) (names machineNames, hasPod bool) {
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
	return names, hasPod
}

func withoutPort(address []byte) []byte {
	host, hasPort := bytes.CutSuffix(bytes.TrimRight(address, "0123456789"), []byte(":"))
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

// lookalikes tells machines apart by labels that it does not know, such as an agent's external labels. Their requests
// begin with the same metric and differ in the labels that all their series share. It is safe for concurrent use.
//
// A slot has 32 bits of a hash of each. A slot that is overwritten costs one comparison, and one a minute is enough.
type lookalikes [1 << 14]atomic.Uint64

// differs notes a request, and reports whether the last one like it had other common labels.
func (l *lookalikes) differs(sample []model.Labels, seed uint64) bool {
	kind, common := seed, uint64(0)
	for rest := sample[0]; len(rest) > 0; {
		name, _, next, ok := rest.Next()
		if !ok {
			break
		}
		label := rest[:len(rest)-len(next)]
		rest = next
		switch string(name) {
		case "__name__", "job", "instance":
			kind = xxh3.HashSeed(label, kind)
		default:
			if !slices.ContainsFunc(sample[1:], func(other model.Labels) bool { return !bytes.Contains(other, label) }) {
				common = xxh3.HashSeed(label, common)
			}
		}
	}
	return l.swap(kind, uint32(common))
}

// swap remembers a value for a kind of request, and reports whether it is known to have had another.
func (l *lookalikes) swap(kind uint64, value uint32) (changed bool) {
	slot := kind>>32<<32 | uint64(value)
	last := l[kind%uint64(len(l))].Swap(slot)
	return last>>32 == slot>>32 && last != slot
}

// machineOf returns what a watermark.Heard says of a request's machine. id is the request's, and seed stands for its
// tenant and source.
func (l *lookalikes) machineOf(batch []model.Series, id watermark.Identity, seed uint64) uint32 {
	if len(batch) == 0 {
		return watermark.NoHost
	}
	machine := l.judgeSample(batch, id, seed)
	if machine == watermark.SeveralHosts || l.swap(seed, machine) || hasSeveralMachines(batch) {
		return watermark.SeveralHosts
	}
	return machine
}

// hasSeveralMachines reads all series, since a gateway may have a few of its hosts' among many of its own.
func hasSeveralMachines(batch []model.Series) bool {
	var all machineNames
	for i := range batch {
		if names, _ := machineNamesOf(batch[i].Labels); !all.add(&names) {
			return true
		}
	}
	isNamed := all.hasHost() || all[byInstance] != nil
	return !isNamed && (hasSeveralValues(batch, "instance") || hasSeveralValues(batch, "pod"))
}

func hasSeveralValues(batch []model.Series, label string) bool {
	var known []byte
	for i := range batch {
		if value := batch[i].Labels.Get(label); len(known) == 0 {
			known = value
		} else if len(value) > 0 && !bytes.Equal(value, known) {
			return true
		}
	}
	return false
}

// judgeSample is machineOf by a few of the series.
func (l *lookalikes) judgeSample(batch []model.Series, id watermark.Identity, seed uint64) uint32 {
	var room [sampledSeries]model.Labels
	sample := room[:min(len(batch), sampledSeries)]
	var all machineNames
	hasPods := false
	for i := range sample {
		sample[i] = batch[i*(len(batch)-1)/max(len(sample)-1, 1)].Labels
		names, hasPod := machineNamesOf(sample[i])
		if hasPods = hasPods || hasPod; !all.add(&names) {
			return watermark.SeveralHosts
		}
	}
	hasInstance := all[byInstance] != nil
	// Machines may share an instance. But the requests of one machine's pods differ just as theirs do.
	if mayBeShared := !all.hasHost() && !(hasInstance && hasPods); mayBeShared && l.differs(sample, seed) {
		return watermark.SeveralHosts
	}
	if !all.hasHost() && !hasInstance {
		return id.Host()
	}
	return all.number()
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
