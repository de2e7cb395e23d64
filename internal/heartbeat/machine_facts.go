package heartbeat

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
)

// This file keeps what a sender's metrics state about its machines. A name in a label may be that of a machine, a container
// or a gateway, but a machine has one operating system.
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
	switch kind := kindOf(labels.Get("__name__")); {
	case kind >= systemMetric:
		return systemExporters[kind-systemMetric].kind
	case kind != containerMetric || !namesAContainer(labels):
		return ""
	case len(labels.Get("name")) > 0:
		return "cAdvisor"
	}
	return "an agent"
}

// namesAContainer reports whether a runtime's series is about a container that is in no pod.
func namesAContainer(labels model.Labels) bool {
	has := func(label string) bool { return len(labels.Get(label)) > 0 }
	return !has("pod") && (has("name") || has("container_name") || has("container_label_com_docker_compose_service"))
}

// machineFacts are those of one source.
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
	// Each name is compared with the last that was given, since an exporter may put one on a single metric.
	compare := func(way int, name []byte) {
		if len(name) > 0 && f.hints.swap(f.key(kind, []byte{byte(way)}), uint32(xxh3.Hash(name))) {
			otherSystem = true
		}
	}
	for way, name := range names {
		if way == byInstance {
			name = instance // Its port counts too.
		}
		compare(way, name)
	}
	if !names.hasLabel() {
		compare(namings, labels.Get("pod"))
	}
	return otherSystem
}

// isMachine reports whether a name in `instance` is known to be a machine's, so that its ports are that one's exporters.
func (f machineFacts) isMachine(name []byte) bool {
	return f.hints.isMarked(f.key("is a machine", name))
}
