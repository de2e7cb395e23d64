package model

// Each announcement of a Datadog host's tags is stored as one point of HostInfoMetric. Its labels have names of their
// own, so that a selector, a deletion or a retention rule for a host's series does not take in the host's tags.
const (
	HostInfoMetric = "datadog_host_info"
	// HostInfoLabel has the host's name, and each tag is a label whose name has HostTagPrefix.
	HostInfoLabel, HostTagPrefix = "hostname", "tag_"
	// HostLabel is the label by which a series gets its host's tags.
	HostLabel = "host"
	// InheritedLabel lists the keys that a series has from its host. An answer shows it only where the series would
	// otherwise have the labels of another.
	InheritedLabel = "__host_tags__"
)
