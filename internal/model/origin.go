package model

// originLabels are the names that say where a series is from: all that Hasher.ID looks at, and all by which package
// heartbeat knows a machine or a site. A target's series have them in common, so they need be read once for all of those.
var originLabels = [...]string{
	hostLabel, instanceLabel, podLabel, TemporalityLabel, HalfLabel,
	"job", "hostname", "host_name", "host.name", "node", "k8s_node_name", "k8s.node.name",
	"site", "datacenter", "dc", "location", "cluster", "k8s_cluster_name", "k8s.cluster.name", "prometheus", "origin_prometheus", "monitor",
	"region", "cloud_region", "cloud.region", "zone", "origin", "env", "environment", "deployment_environment", "deployment.environment",
}

// A NamePrefix is the first eight bytes of a label's name, big-endian and padded with zeros. Names whose prefixes differ
// are in the order of those.
type NamePrefix uint64

// PrefixOfName returns the prefix of a name.
func PrefixOfName(name string) (p NamePrefix) {
	for i := range min(len(name), 8) {
		p |= NamePrefix(name[i]) << (56 - 8*i)
	}
	return p
}

// A PrefixSet has a bit for each hash of a NamePrefix. So it may seem to have one that was not added, but rarely does.
type PrefixSet [1 << PrefixHashBits / 64]uint64

// A prefix's hash is the top PrefixHashBits of its product with PrefixHashFactor.
const (
	PrefixHashBits   = 14
	PrefixHashFactor = 0x9e3779b97f4a7c15
)

func (p NamePrefix) hash() uint64 { return uint64(p) * PrefixHashFactor >> (64 - PrefixHashBits) }

// MayHave is true for every prefix in the set.
func (s *PrefixSet) MayHave(p NamePrefix) bool { return s[p.hash()/64]>>(p.hash()%64)&1 != 0 }

// OriginPrefixes has the labels that say where a series is from. See Series.Origin. It must not be changed.
var OriginPrefixes = func() (set PrefixSet) {
	for _, name := range originLabels {
		hash := PrefixOfName(name).hash()
		set[hash/64] |= 1 << (hash % 64)
	}
	return set
}()
