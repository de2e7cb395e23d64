package heartbeat

import (
	"cmp"
	"maps"
	"net/netip"
	"net/url"
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file finds the source of each request, and reports to a tenant's partitions which of its sources are heard.

// An Addressing is what a request's headers say of where it comes from.
type Addressing struct {
	// Name is its X-Tidemark-Source, and Host the address that its sender was given.
	Name, Host string
	// Client is the sender's IP address as a proxy has given it, and Peer the one that the connection came from.
	Client, Peer string
	// Proxied says that a proxy has added a header of its own.
	Proxied bool
	// GRPCPort is the port at which it came in, if it came by gRPC.
	GRPCPort string
}

// A route is a request's source, and its way to this intake.
type route struct {
	source string
	// relayed says that a load balancer chose the intake.
	relayed bool
}

// routeOf names a source that has not named itself by the address that it writes to. Every machine has a loopback
// address, so that stands for this node.
func (s *Sender) routeOf(a Addressing) route {
	host := canonicalHost(a.Host)
	isBalancer := host == s.externalHost || s.isBalancersGRPCPort(host, a.GRPCPort)
	isOwn := !isBalancer && (host == s.ownHost || isLoopback(host))
	if isOwn || host == "" {
		return route{source: cmp.Or(clip(a.Name), s.cfg.Name)}
	}
	return route{source: clip(cmp.Or(a.Name, host)), relayed: a.Proxied || isBalancer}
}

// addressOf returns the address that a request was sent from, or nothing if that is not known. The connection's may be a
// load balancer's, unless the sender was given this very node. And every machine has the usual loopback address.
func (s *Sender) addressOf(a Addressing) string {
	address := a.Client
	if a.Name = ""; !a.Proxied && s.routeOf(a).source == s.cfg.Name {
		address = a.Peer
	}
	if address == "127.0.0.1" || address == "::1" {
		return ""
	}
	return address
}

// senderOf returns the source and the machine of a request that has been read.
func (s *Sender) senderOf(f *activeRequest, batch []model.Series, id watermark.Identity, target uint16) (source string, machine uint32) {
	r := s.sites.beginReading(batch)
	defer s.sites.endReading(r)
	if f.entrance == "" && f.source != "" {
		return f.source, s.machineOfNamed(f, r, id)
	}
	if f.entrance != "" {
		var left []string
		source, left = s.sites.of(entrance{f.terms.Tenant, f.entrance}, f.address, r, s.mono())
		for _, name := range left {
			s.reportLeft(f, name)
		}
	}
	seed := xxh3.HashStringSeed(source, xxh3.HashString(f.terms.Tenant))
	if machine = s.lookalikes.machineOf(r, id, seed); s.lookalikes.comesFromElsewhere(batch, target, f.address, seed) {
		machine = watermark.SeveralHosts
	}
	return source, machine
}

// machineOfNamed is for a source with an X-Tidemark-Source. That is always awaited when it falls silent, since labels
// cannot tell one host from a site whose pods share a name. Sums without a target may be shared with other sources,
// whose requests this node may never see.
func (s *Sender) machineOfNamed(f *activeRequest, r *readRequest, id watermark.Identity) uint32 {
	seed := xxh3.HashStringSeed(f.source, xxh3.HashString(f.terms.Tenant))
	if namesNoTarget(r.batch) && s.lookalikes.stillAdds(seed, r.batch, s.mono()) {
		return watermark.SeveralShares
	}
	if s.cfg.ClusterVersion != nil && s.cfg.ClusterVersion().WritesV11() {
		return watermark.SeveralHosts
	}
	return watermark.Named(s.lookalikes.machineOf(r, id, seed))
}

// reportLeft tells the partitions of a request's tenant that a site is no more.
func (s *Sender) reportLeft(f *activeRequest, site string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tracker.heard.add(watermark.Source{Terms: f.terms, Name: site}, f.partitions, watermark.Heard{At: s.now(), Target: watermark.HasLeft})
}

// stillAdds reports whether a source has a delta in this request, or had one in a recent one.
func (l *lookalikes) stillAdds(source uint64, batch []model.Series, now int64) bool {
	key := xxh3.HashStringSeed("adds until", source)
	if slices.ContainsFunc(batch, func(s model.Series) bool { return !isNoDelta(s) }) {
		l.replace(key, uint32((now+watermark.Recent)/second))
		return true
	}
	return uint32(now/second) < l.get(key)
}

func isNoDelta(s model.Series) bool { return len(s.Labels.Get(model.TemporalityLabel)) == 0 }

// namesNoTarget reports whether a request has series, and none with a target.
func namesNoTarget(batch []model.Series) bool {
	return len(batch) > 0 && !slices.ContainsFunc(batch, func(s model.Series) bool { return watermark.HasTarget(s.Labels) })
}

func canonicalHost(host string) string {
	return strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(host), ":80"), ":443")
}

func hostOf(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return ""
	}
	return canonicalHost(u.Host)
}

func isLoopback(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	if !strings.HasPrefix(name, "127.") && name != "::1" {
		return name == "localhost" // Parsing a name that is no number would allocate an error for each request.
	}
	_, err := netip.ParseAddr(name)
	return err == nil
}

// From gives the request's source. It must come before the request's end.
func (r Request) From(a Addressing) {
	if r.sender == nil {
		return
	}
	route, channel, address := r.sender.routeOf(a), r.sender.channelOf(a), r.sender.addressOf(a)
	var common string
	if a.Name == "" {
		common = route.source
		route.source = r.sender.sites.at(entrance{r.active.terms.Tenant, common}, address, r.sender.mono())
	}
	r.sender.mu.Lock()
	defer r.sender.mu.Unlock()
	r.active.route, r.active.channel = route, channel
	r.active.address, r.active.entrance = address, common
	if route.relayed {
		r.sender.probes.relayedAt = r.sender.mono()
	}
}

// Source returns what the request's series are to remember of its source, or zero if it has none. Call it after Covers.
func (r Request) Source() uint32 {
	if r.sender == nil || r.active.source == "" {
		return 0
	}
	return model.SourceID(r.active.source)
}

// Expired reports that a write was turned away because its token has expired. Some senders keep such points, and try
// again.
func (s *Sender) Expired(t *tenant.Tenant, a Addressing, token string) {
	names := []string{s.routeOf(a).source}
	if a.Name == "" {
		names = s.sites.candidates(entrance{t.ID, names[0]}, s.addressOf(a), s.mono())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range names {
		source := watermark.Source{Terms: watermark.TermsOf(t), Name: name, Token: clip(token)}
		s.tracker.heard.add(source, t.Layout.Partitions(), watermark.Heard{At: s.now()})
	}
}

// hear notes that a request is with the intake. s.mu must be held.
func (s *Sender) hear(f *activeRequest, now int64) {
	if f.source == "" || f.partitions == nil {
		return
	}
	s.tracker.noteChannel(f, now)
	h := watermark.Heard{At: now, Target: f.machine}
	if f.covered {
		h.Age = max(f.began-f.oldest, 0) / second * second
	}
	if !f.relayed {
		h.Home = s.address
	}
	s.tracker.heard.add(watermark.Source{Terms: f.terms, Name: f.source}, f.partitions, h)
}

// A pendingReport is sent with every heartbeat until its partitions have committed one of those.
type pendingReport struct {
	watermark.Report
	partitions []model.Partition
	first      int64 // the time of the first such heartbeat, or zero
}

// pendingReports are by tenant, and then sorted by source.
type pendingReports map[string][]*pendingReport

func (p pendingReports) add(source watermark.Source, partitions []model.Partition, h watermark.Heard) {
	reports := p[source.Tenant]
	find := func() (int, bool) {
		return sort.Find(len(reports), func(i int) int {
			return cmp.Or(cmp.Compare(source.Name, reports[i].Name), cmp.Compare(source.Token, reports[i].Token))
		})
	}
	i, found := find()
	if !found && len(reports) >= watermark.MaxSources {
		if source.Token != "" {
			return
		}
		source.Name = ""
		i, found = find()
	}
	if !found {
		reports = slices.Insert(reports, i, &pendingReport{})
		p[source.Tenant] = reports
	}
	*reports[i] = pendingReport{
		Report:     watermark.Report{Source: source, Heard: reports[i].With(h)},
		partitions: partitions,
	}
}

func (p pendingReports) addAll(later pendingReports) {
	for _, reports := range later {
		for _, r := range reports {
			p.add(r.Source, r.partitions, r.Heard)
		}
	}
}

// due returns what a heartbeat at this time must carry, each report with the partitions that still lack it.
func (p pendingReports) due(now int64, committed []int64) (due []pendingReport) {
	due = slices.Grow(due, len(p)/2) // The others have been delivered.
	for _, tenant := range slices.Sorted(maps.Keys(p)) {
		left := p[tenant][:0]
		for _, r := range p[tenant] {
			r.first = cmp.Or(r.first, now)
			has := func(id model.Partition) bool { return committed[id] >= r.first }
			if slices.ContainsFunc(r.partitions, has) {
				r.partitions = slices.DeleteFunc(slices.Clone(r.partitions), has)
			}
			if len(r.partitions) > 0 {
				left, due = append(left, r), append(due, *r)
			}
		}
		if p[tenant] = left; len(left) == 0 {
			delete(p, tenant)
		}
	}
	return due
}

// addReports gives each node the reports for the partitions that it holds. Followers get them too, since one may be
// about to lead.
func addReports(messages map[rpc.NodeID]*message, reports []pendingReport, placement Placement) {
	var touched []*message
	const usualReplicas = 3
	copies, targets := 0, 0
	for i := range reports {
		replicas := usualReplicas * len(reports[i].partitions)
		copies, targets = copies+min(replicas, len(messages)), targets+replicas
	}
	for _, m := range messages { // Some nodes get more than their share.
		m.reports = slices.Grow(m.reports, min(len(reports), copies*3/2/len(messages)))
		m.reportTargets = slices.Grow(m.reportTargets, (copies+targets)*3/2/len(messages))
	}
	for _, r := range reports {
		touched = touched[:0]
		for _, p := range r.partitions {
			for _, id := range placement.Replicas(p) {
				m := messages[id]
				if m == nil {
					continue
				}
				if !slices.Contains(touched, m) {
					touched = append(touched, m)
					m.reports, m.reportTargets = append(m.reports, r.Report), append(m.reportTargets, 0)
					m.lastCount = len(m.reportTargets) - 1
				}
				m.reportTargets[m.lastCount]++
				m.reportTargets = append(m.reportTargets, uint32(p))
			}
		}
	}
}
