package heartbeat

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
)

// This file keeps what a sender's metrics state about its machines. A name in a label may be that of a machine, a container
// or a gateway, but a machine has one operating system, and its container runtime lists what runs on it.
//
// Invariant: a fact overrules the names. The lack of one shows nothing, since a site need not report its machines' systems.

// A systemExporter is a kind of program that reports a whole machine. One machine may run several kinds, under several names.
type systemExporter struct {
	kind string
	// prefixes leave out what an application's own library reports of the system, since each container would repeat that.
	prefixes []string
}

var systemExporters = [...]systemExporter{
	{"node_exporter", []string{
		"node_boot_time", "node_uname_info", "node_time_seconds", "node_load", "node_cpu_", "node_memory_", "node_disk_",
		"node_filesystem_", "node_network_",
	}},
	{"windows_exporter", []string{"windows_os_", "windows_system_", "windows_cpu_", "windows_memory_", "windows_logical_disk_"}},
	{"cAdvisor", []string{"machine_cpu_cores", "machine_memory_bytes"}},
	{"an agent", []string{"system_uptime", "system.uptime", "system_cpu_load_average_", "system.cpu.load_average."}},
}

// systemExporterOf returns the kind that a series is from, or nothing.
func systemExporterOf(labels model.Labels) string {
	metric := labels.Get("__name__")
	for _, exporter := range systemExporters {
		for _, prefix := range exporter.prefixes {
			if bytes.HasPrefix(metric, []byte(prefix)) {
				return exporter.kind
			}
		}
	}
	switch {
	case containersIn(labels) == nil:
		return ""
	case len(labels.Get("name")) > 0:
		return "cAdvisor"
	}
	return "an agent"
}

// containersIn returns the names of the container that a runtime's series is about. A pod's containers have no address.
func containersIn(labels model.Labels) (names [][]byte) {
	metric := bytes.TrimPrefix(labels.Get("__name__"), []byte("docker_"))
	if !bytes.HasPrefix(metric, []byte("container_")) || len(labels.Get("pod")) > 0 {
		return nil
	}
	for _, label := range [...]string{"name", "container_name", "container_label_com_docker_compose_service"} {
		if name := labels.Get(label); len(name) > 0 {
			names = append(names, name)
		}
	}
	return names
}

// machineFacts are those of one source, or of one origin.
type machineFacts struct {
	hints  *lookalikes
	sender uint64
}

func (f machineFacts) key(fact string, name []byte) uint64 {
	return xxh3.HashSeed(name, xxh3.HashStringSeed(fact, f.sender))
}

// note takes a series, and reports whether it is of another system than the last of its kind.
func (f machineFacts) note(labels model.Labels, names *machineNames) (otherSystem bool) {
	const nodeExportersPort = ":9100" // One that is forwarded gets another.
	kind, instance := systemExporterOf(labels), labels.Get("instance")
	for way, name := range names {
		if name != nil && (way != byInstance || kind != "" || bytes.HasSuffix(instance, []byte(nodeExportersPort))) {
			f.hints.mark(f.key("is a machine", name))
		}
	}
	if kind == "" {
		return false
	}
	system := xxh3.HashSeed(instance, xxh3.HashSeed(names[byNode], uint64(names.number())))
	if !names.hasLabel() {
		system = xxh3.HashSeed(labels.Get("pod"), system)
	}
	if otherSystem = f.hints.swap(f.key(kind, nil), uint32(system)); otherSystem {
		f.hints.mark(f.key("has several systems", nil))
	}
	return otherSystem
}

// isMachine reports whether a name in `instance` is known to be a machine's, so that its ports are that one's exporters.
func (f machineFacts) isMachine(name []byte) bool {
	return f.hints.isMarked(f.key("is a machine", name))
}

// noteContainers takes a series, and reports whether it lists one that was not known.
func (f machineFacts) noteContainers(labels model.Labels) (isNews bool) {
	for _, name := range containersIn(labels) {
		isNews = !f.hints.mark(f.key("is a container", name)) || isNews
	}
	return isNews
}

// isContainer reports whether a series' target is one that the runtime of the sender's only system has listed.
func (f machineFacts) isContainer(labels model.Labels) bool {
	isListed := func(name []byte) bool { return len(name) > 0 && f.hints.isMarked(f.key("is a container", name)) }
	address := withoutPort(labels.Get("instance"))
	// Other machines may have a container of the same name, so a label counts only at an address such as Docker gives out.
	byLabel := bytes.HasPrefix(address, []byte("172.")) && (isListed(labels.Get("container")) || isListed(labels.Get("container_name")))
	return (isListed(address) || byLabel) && len(labels.Get("pod")) == 0 && !f.hasSeveralSystems()
}

func (f machineFacts) hasSeveralSystems() bool {
	return f.hints.isMarked(f.key("has several systems", nil))
}
