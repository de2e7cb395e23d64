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
// are cut off together, so it must be followed by itself too, or the other senders that write to the same address would
// vouch for its silence. It is known by its origin: the address that it writes from, or else its site labels.
//
// Invariant: a sender is no site unless it plainly has several machines of its own: see site_machines.go. Its death
// pages, and a site's would not.

// maxSites bounds those of one entrance, and leaves room for the tenant's other sources.
const maxSites = watermark.MaxSources / 2

// An entrance is a tenant, and the source that its senders have by the address that they write to.
type entrance struct{ tenant, source string }

func (e entrance) hash(origin string) uint64 {
	return xxh3.HashStringSeed(origin, xxh3.HashStringSeed(e.source, xxh3.HashString(e.tenant)))
}

type site struct {
	// name is its source's.
	name             string
	foundAt, heardAt int64
	// byLabels says that only the body of a request can show that it is the site's.
	byLabels bool
	// witnesses are the machines that made it a site. One that has come from another site is enough for a minute, since
	// the agents behind a router show its new address one by one.
	witnesses []machineID
	// lost counts its machines that have come from elsewhere since it was last heard.
	lost int
	// address is the tag of its origin.
	address uint16
}

// sites is safe for concurrent use, and its zero value is ready. Its times are monotonic.
type sites struct {
	// hints has what is remembered of every sender. There may be millions, and to lose a hint costs one request's time.
	hints lookalikes
	// requests has empty readRequests.
	requests sync.Pool

	mu       sync.Mutex
	known    map[entrance]map[string]*site // by origin
	forgotAt int64
}

// at returns the source of a request that has yet to be read.
func (s *sites) at(e entrance, address string, now int64) string {
	if known, ok := s.hear(e, address, now); ok {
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

// of returns the source of a request with these series, and the sites that it shows to have ended. address is empty if
// the sender's is not known.
func (s *sites) of(e entrance, address string, r *readRequest, now int64) (source string, left []string) {
	var room [sampledSeries]model.Labels
	sample, origin, isPlace := sampleOf(r.batch, &room), address, true
	if len(sample) == 0 {
		return s.at(e, address, now), nil
	}
	if origin == "" {
		if origin, isPlace = s.siteLabelsOf(e, sample); origin == "" {
			return e.source, nil
		}
	}
	v := survey{hints: &s.hints, entrance: e.hash(""), origin: e.hash(origin), hasAddress: address != "", minute: uint8(now / minute)}
	v.jobs, v.namesRoom = r.jobRoom[:0], r.namesRoom[:0]
	v.read(r)
	if !isPlace && v.showsLoneHost(sample, r) {
		return e.source, nil
	}
	left, fromSite := s.takeMachines(e, v.takenFrom)
	known, ok := s.hear(e, origin, now)
	stands := ok && !slices.ContainsFunc(known.witnesses, v.isShared)
	if stands && len(known.witnesses) > 1 {
		return known.name, left
	}
	found := site{heardAt: now, foundAt: now, byLabels: address == "", witnesses: v.witnesses(isPlace), address: v.address()}
	switch {
	case found.witnesses != nil:
	case stands && now < known.foundAt+watermark.Recent:
		return known.name, left
	case fromSite && !v.isShared(v.lastTaken):
		found.witnesses = []machineID{v.lastTaken}
	}
	if found.witnesses != nil {
		if found.name = clip(model.SiteName(e.source, origin)); s.put(e, origin, found) {
			return found.name, left
		}
	}
	if ok {
		s.remove(e, origin)
		left = append(left, known.name)
	}
	return e.source, left
}

// takeMachines takes one from the site at each address, and returns those that have thereby moved. One machine shows
// nothing, since it may have a second link, or a name that many sites use.
func (s *sites) takeMachines(e entrance, addresses []uint16) (left []string, fromSite bool) {
	const showsMove = 2
	if len(addresses) == 0 {
		return nil, false
	}
	taken := map[uint16]int{}
	for _, address := range addresses {
		taken[address]++
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, known := range s.known[e] {
		fromSite = fromSite || (!known.byLabels && taken[known.address] > 0)
		if known.byLabels || known.lost >= showsMove {
			continue
		}
		if known.lost += taken[known.address]; known.lost >= showsMove {
			left = append(left, known.name)
		}
	}
	return left, fromSite
}

func (s *sites) remove(e entrance, origin string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.known[e], origin)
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
	known.heardAt, known.lost = now, 0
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
