package heartbeat

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file finds the sites among the senders that do not name their source.
//
// A site is a sender of several machines' points: a scraper, a gateway, or the router of a network of agents. Its machines
// are cut off together, so it must be a source of its own, or the other senders that write to the same address would
// vouch for its silence. It is known by its origin: the address that it writes from, or else its site labels.
//
// Invariant: a sender stays in the common source unless it plainly has several machines. Its death pages there, and as a
// site's it would not.

// maxSites bounds those of one entrance, and leaves room for the tenant's other sources.
const maxSites = watermark.MaxSources / 2

// An entrance is a tenant, and the source that its senders have by the address that they write to.
type entrance struct{ tenant, source string }

func (e entrance) hash(origin string) uint64 {
	return xxh3.HashStringSeed(origin, xxh3.HashStringSeed(e.source, xxh3.HashString(e.tenant)))
}

type site struct {
	// name is its source's.
	name    string
	heardAt int64
	// byLabels says that only the body of a request can show that it is the site's.
	byLabels bool
	// pooled says that its address is one of several that a sender takes in turn, so that its silence means nothing.
	pooled bool
}

// sites is safe for concurrent use, and its zero value is ready. Its times are monotonic.
type sites struct {
	// hints has what is remembered of every sender. There may be millions, and to lose a hint costs one request's time.
	hints lookalikes

	mu       sync.Mutex
	known    map[entrance]map[string]*site // by origin
	forgotAt int64
}

// at returns the source of a request that has yet to be read.
func (s *sites) at(e entrance, address string, now int64) string {
	if known, ok := s.hear(e, address, now); ok && !known.pooled {
		return known.name
	}
	return e.source
}

// candidates returns the sources that a request could belong to, if it is never read.
func (s *sites) candidates(e entrance, address string, now int64) []string {
	names := []string{s.at(e, address, now)}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, known := range s.known[e] {
		if known.byLabels && address == "" {
			names = append(names, known.name)
		}
	}
	return names
}

// of returns the source of a request with these series. address is empty if the sender's is not known.
func (s *sites) of(e entrance, address string, batch []model.Series, now int64) string {
	var room [sampledSeries]model.Labels
	sample, origin, isPlace := sampleOf(batch, &room), address, true
	if len(sample) == 0 {
		return s.at(e, address, now)
	}
	if origin == "" {
		if origin, isPlace = s.siteLabelsOf(e, sample); origin == "" {
			return e.source
		}
	}
	known, ok := s.hear(e, origin, now)
	if !ok {
		key := e.hash(origin)
		if !s.showsMachines(key, sample, batch, now) && !(isPlace && s.followsAnotherMachine(key, sample[0], now)) {
			return e.source
		}
		known = site{name: clip(watermark.SiteName(e.source, origin)), heardAt: now, byLabels: address == ""}
		if !s.put(e, origin, known) {
			return e.source
		}
	}
	if address != "" && s.returnsTo(e, address, sample[0]) && !known.pooled {
		known.pooled = true
		s.put(e, origin, known)
	}
	if known.pooled {
		return e.source
	}
	return known.name
}

func (s *sites) hear(e entrance, origin string, now int64) (site, bool) {
	if origin == "" {
		return site{}, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if now > s.forgotAt+minute {
		s.forgotAt = now
		maps.DeleteFunc(s.known, func(_ entrance, all map[string]*site) bool {
			maps.DeleteFunc(all, func(_ string, old *site) bool { return old.heardAt < now-writerMemory })
			return len(all) == 0
		})
	}
	known := s.known[e][origin]
	if known == nil {
		return site{}, false
	}
	known.heardAt = now
	return *known, true
}

// put reports whether there was room.
func (s *sites) put(e entrance, origin string, found site) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.known == nil {
		s.known = map[entrance]map[string]*site{}
	}
	if s.known[e] == nil {
		s.known[e] = map[string]*site{}
	}
	if s.known[e][origin] == nil && len(s.known[e]) >= maxSites {
		return false
	}
	s.known[e][origin] = &found
	return true
}

// judgeLabel reports whether senders commonly put a label on all that they send, to say where they are. If it also names
// a place, hosts that share it share a link. Those of a zone or an environment need not.
func judgeLabel(name []byte) (isSiteLabel, namesPlace bool) {
	switch string(name) {
	case "site", "datacenter", "dc", "location", "cluster", "k8s_cluster_name", "k8s.cluster.name",
		"prometheus", "origin_prometheus", "monitor":
		return true, true
	case "region", "cloud_region", "cloud.region", "zone", "origin",
		"env", "environment", "deployment_environment", "deployment.environment":
		return true, false
	}
	return false, false
}

// siteLabelsOf returns the site labels of a request, as in "region=eu,site=a". It leaves out any that has been on only
// a part of a request, since that is a target's, and its sender has others.
func (s *sites) siteLabelsOf(e entrance, sample []model.Labels) (origin string, isPlace bool) {
	var found []string
	for i, labels := range sample {
		for name, value := range labels.All() {
			isSiteLabel, namesPlace := judgeLabel(name)
			if !isSiteLabel {
				continue
			}
			key := xxh3.HashSeed(value, xxh3.HashSeed(name, e.hash("a target's label")))
			if slices.ContainsFunc(sample, func(other model.Labels) bool { return !bytes.Equal(other.Get(string(name)), value) }) {
				s.hints.mark(key)
			} else if i == 0 && !s.hints.isMarked(key) {
				found, isPlace = append(found, string(name)+"="+string(value)), isPlace || namesPlace
			}
		}
	}
	return strings.Join(found, ","), isPlace
}

// showsMachines reports whether one request plainly has several. It reads all of an origin's series once a minute,
// since a scraper may have a few of its hosts' among many of its own.
func (s *sites) showsMachines(origin uint64, sample []model.Labels, batch []model.Series, now int64) bool {
	firstOfJob := map[uint64]machineNames{}
	isAnother := func(labels model.Labels) bool {
		job, names := xxh3.Hash(labels.Get("job")), plainNamesOf(labels)
		first, ok := firstOfJob[job]
		if !ok && names.surest() != nil {
			firstOfJob[job] = names
		}
		return first.isPlainlyNot(&names)
	}
	if s.hints.replace(origin, uint32(now/minute)+1) == uint32(now/minute)+1 {
		return slices.ContainsFunc(sample, isAnother)
	}
	return slices.ContainsFunc(batch, func(series model.Series) bool { return isAnother(series.Labels) })
}

// followsAnotherMachine reports whether the address has sent the same job of another machine, in this minute or the last.
// After longer, the address may have been given away.
func (s *sites) followsAnotherMachine(origin uint64, labels model.Labels, now int64) bool {
	names := plainNamesOf(labels)
	name := names.surest()
	if name == nil {
		return false
	}
	key := xxh3.HashSeed(labels.Get("job"), origin)
	for way := range names { // Only names of one kind can be compared.
		if names[way] != nil {
			key += 1 << way
		}
	}
	machine, thisMinute := uint32(xxh3.Hash(name))>>8, uint8(now/minute)
	last := s.hints.replace(key, machine<<8|uint32(thisMinute))
	return last != 0 && last>>8 != machine && thisMinute-uint8(last) <= 1
}

// returnsTo reports whether a series came from this address before its last. A sender that has merely moved never returns.
func (s *sites) returnsTo(e entrance, address string, series model.Labels) bool {
	key, here := xxh3.HashSeed(series, e.hash("last address")), uint32(xxh3.HashString(address))
	last := s.hints.replace(key, here)
	return last != 0 && last != here && s.hints.replace(xxh3.HashStringSeed("and before", key), last) == here
}

// plainNamesOf leaves out an instance that is a probed URL, or the random ID of a process.
func plainNamesOf(labels model.Labels) machineNames {
	const uuidLength, uuidDashes = 36, 4
	names := machineNamesOf(labels)
	instance := names[byInstance]
	if bytes.ContainsRune(instance, '/') || (len(instance) == uuidLength && bytes.Count(instance, []byte("-")) == uuidDashes) {
		names[byInstance] = nil
	}
	return names
}

// surest returns the name that is least likely to be a pod's or a virtual host's, or nil.
func (n *machineNames) surest() []byte {
	for _, way := range [...]int{byNodeAttribute, byNode, byHostAttribute, byHostname, byInstance, byHost} {
		if n[way] != nil {
			return n[way]
		}
	}
	return nil
}

// isPlainlyNot reports whether two series differ in some name of their machines, and agree in none.
func (n *machineNames) isPlainlyNot(other *machineNames) (differ bool) {
	for way, name := range n {
		if name != nil && other[way] != nil {
			if bytes.Equal(name, other[way]) {
				return false
			}
			differ = true
		}
	}
	return differ
}
