package world

import (
	"math/rand/v2"
	"time"
)

const (
	// meanPodLife replaces 5% of the pods every ten minutes.
	meanPodLife = 200 * time.Minute
	// The first hosts of a rack are never replaced, since some rules and faults name them.
	lastingHosts = 5
	// One rack in so many has hosts with other intervals than the usual one, and with irregular ones.
	oddRackEvery = 8
	// faultyHost is the sender that a mishap of one sender befalls. It belongs to the first tenant.
	faultyHost = lastingHosts - 1
)

// A Mishap is a fault in which hosts take part. All but HostsLost befall the first tenant only.
type Mishap struct {
	Kind    MishapKind
	At, For time.Duration // from when the rules are armed
}

// MishapKind says what the hosts do.
type MishapKind string

const (
	AbandonSome MishapKind = "abandon-some" // one upload in 10,000 is broken off, and retried
	AbandonAll  MishapKind = "abandon-all"  // one host breaks off every upload
	Lag         MishapKind = "lag"          // one host sends at half the rate at which it scrapes
	SeriesLimit MishapKind = "series-limit" // a new host, and every later one, is over the tenant's limit
	HostsLost   MishapKind = "hosts-lost"   // a third of all hosts are dead
)

// Confined reports whether the mishap touches no tenant but the first.
func (m Mishap) Confined() bool { return m.Kind != "" && m.Kind != HostsLost }

// MishapSpan returns the timestamps at which the mishap begins and ends.
func (w *World) MishapSpan() (from, to int64) {
	from = w.Armed + w.Mishap.At.Milliseconds()
	return from, from + w.Mishap.For.Milliseconds()
}

// vary gives the hosts of the newest rack their intervals, and adds the pods that will replace some of them.
func (w *World) vary(rnd *rand.Rand, from int) {
	scrape := w.Scrape.Milliseconds()
	odd := len(w.Racks)%oddRackEvery == oddRackEvery-1
	for i := from; i < len(w.Hosts); i++ {
		h := &w.Hosts[i]
		switch {
		case odd && i%3 == 0:
			h.Jitter = scrape * 4 / 5
		case odd && i%3 == 1:
			h.Every = scrape * 2 / 3
		case i%5 < 2:
			h.Jitter = scrape / 500
		}
	}
	if from == 0 {
		w.castMishap()
	}
	// A new pod is promised nothing if it knows only a node that is down, or if a surge has used up its tenant's series.
	tenant := w.Hosts[from].Tenant
	if w.Tenants[tenant].Pinned || (len(w.Surges) > 0 && tenant == w.Spec.Tenants-1) {
		return
	}
	end := w.Armed + w.Duration.Milliseconds()
	for i := from + lastingHosts; i < len(w.Hosts); i++ {
		life := rnd.ExpFloat64() * float64(meanPodLife.Milliseconds()) / float64(w.Speed)
		dies := max(w.Armed, w.Hosts[i].First) + scrape + int64(life)
		if dies >= end || w.Hosts[i].Faulty {
			continue
		}
		_, w.Hosts[i].Ends = w.Scrapes(i, dies, dies)
		w.addPod(w.Hosts[i], dies+rnd.Int64N(2*scrape))
	}
}

// addPod adds a host with the same place and interval as another.
func (w *World) addPod(like Host, born int64) {
	pod := Host{Tenant: like.Tenant, Rack: like.Rack, Role: Steady, First: born, From: born, Every: like.Every, Jitter: like.Jitter}
	from, to := w.MishapSpan()
	pod.Faulty = w.Mishap.Kind == SeriesLimit && pod.Tenant == 0 && from-pod.Every < born && born < to+pod.Every
	w.Hosts = append(w.Hosts, pod)
}

// castMishap picks the sender that is to be the fault.
func (w *World) castMishap() {
	h := &w.Hosts[faultyHost]
	switch w.Mishap.Kind {
	case AbandonAll:
		h.Faulty = true
	case Lag:
		// It must write often, or it would look like a host that is merely later than the lateness allows.
		h.Faulty = true
		h.Every = h.Every / 15
		h.Jitter = 0
	case SeriesLimit:
		from, _ := w.MishapSpan()
		w.addPod(*h, from+h.Every)
	}
}

// loseHosts has every third host dead for as long as the mishap lasts.
func (w *World) loseHosts() {
	from, to := w.MishapSpan()
	for i := 2; i < len(w.Hosts); i += 3 {
		w.Hosts[i].deaths = append(w.Hosts[i].deaths, w.scrapesBetween(i, from, to))
	}
}

// scrapesBetween leaves out a host's first scrape, so that it is born when its First says.
func (w *World) scrapesBetween(host int, after, upTo int64) span {
	from, to := w.Scrapes(host, after, upTo)
	return span{max(from, 1), to}
}

// lagged is when a lagging host sends a scrape that it took at the given time.
func (w *World) lagged(taken int64) int64 {
	from, to := w.MishapSpan()
	if taken < from || taken > to {
		return taken
	}
	return min(from+2*(taken-from), to)
}

// MarksStale reports whether the host ends with stale markers. About half do, as only remote write has them.
func (w *World) MarksStale(host int) bool { return host%Formats <= int(RemoteWrite1) }

// Regular reports whether the host's points come at one interval, give or take a few milliseconds.
func (h Host) Regular() bool { return h.Jitter < h.Every/100 }
