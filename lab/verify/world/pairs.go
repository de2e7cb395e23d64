package world

// spellScrapes is how long a half stays dead or late, in the usual scrape intervals.
const spellScrapes = 8

// A Half is one of the two servers that scrape a rack of a paired tenant. It is the value of their replica label.
//
// Both write the same timestamps, so the pair's points are exactly those of one healthy sender, whichever half each comes from.
type Half string

// Paired reports whether a host is scraped by a pair. In a world with pairs, the steady hosts of every other tenant are.
func (w *World) Paired(host int) bool {
	h := &w.Hosts[host]
	return w.Pairs && h.Tenant%2 == 0 && h.Role == Steady && w.Tenants[h.Tenant].Relay == "" && !w.Deletable(host)
}

// spell numbers the spans of time in which a pair's halves keep their parts, and draws those parts for the host's rack.
func (w *World) spell(host, scrape int) (number int64, draw uint64) {
	h := &w.Hosts[host]
	number = (w.Timestamp(host, scrape) - h.Skew - w.Start) / (spellScrapes * w.Scrape.Milliseconds())
	return number, mix(w.Seed ^ uint64(h.Rack)<<32 ^ uint64(number))
}

// Halves returns the half that is healthy at a scrape, and its twin, which may not be. Both are empty unless the host is Paired.
func (w *World) Halves(host, scrape int) (healthy, twin Half) {
	switch _, draw := w.spell(host, scrape); {
	case !w.Paired(host):
		return "", ""
	case draw%2 == 0:
		return "a", "b"
	}
	return "b", "a"
}

// TwinDue is when the twin sends a scrape, if it ever does. In every other spell it is dead, or sends nothing until the spell is over.
func (w *World) TwinDue(host, scrape int) (due int64, ever bool) {
	switch number, draw := w.spell(host, scrape); {
	case number%2 == 0:
		return w.Due(host, scrape), true
	case draw/2%2 == 0:
		return 0, false
	default:
		return w.Start + (number+1)*spellScrapes*w.Scrape.Milliseconds(), true
	}
}
