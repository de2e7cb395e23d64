package gaps

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

const (
	// lasting is how long the two judges must differ to disagree. The watermark misses a source sooner, by a lateness and up to three sweeps.
	lasting = 45_000
	// learning is how long after its first sweep a partition is left out. Until then its series' steps are not known.
	learning = 90_000
	// forGaps is the AwaitedFor of a sender that only the sweep calls silent.
	forGaps = "gaps"
)

// A Disagreement says that only one of the two judges awaits a tenant's senders in a partition.
type Disagreement struct {
	Tenant    string
	Partition model.Partition
	// AwaitedFor is the reason of the watermark's wait, or else "gaps".
	AwaitedFor string
	// Since is on the partition's clock.
	Since int64
	// Quiet counts the tenant's overdue series there that have no witness.
	Quiet int
}

type difference struct {
	awaitedFor string
	since      int64
	counted    bool
}

// compare counts each difference once, when it has lasted.
func (s *Sweeper) compare() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, partition := range slices.Sorted(maps.Keys(s.swept)) {
		for _, d := range s.swept[partition].compare() {
			if s.disagreements.WithLabelValues(d.AwaitedFor).Inc(); s.cfg.Observe != nil {
				s.cfg.Observe(d)
			}
		}
	}
}

func (p *swept) compare() (found []Disagreement) {
	if p.now < p.began+learning {
		return nil
	}
	silent, quiet := map[string]bool{}, map[string]int{}
	for c, known := range p.unwitnessed {
		silent[c.Tenant] = silent[c.Tenant] || known.silent
		quiet[c.Tenant] += c.Quiet
	}
	differing := p.Watermark.AwaitedTenants()
	for tenant, isSilent := range silent {
		if _, isAwaited := differing[tenant]; isSilent && isAwaited {
			delete(differing, tenant)
		} else if isSilent {
			differing[tenant] = forGaps
		}
	}
	maps.DeleteFunc(p.differences, func(tenant string, d *difference) bool { return differing[tenant] != d.awaitedFor })
	for _, tenant := range slices.Sorted(maps.Keys(differing)) {
		switch d := p.differences[tenant]; {
		case d == nil:
			p.differences[tenant] = &difference{awaitedFor: differing[tenant], since: p.now}
		case !d.counted && p.now >= d.since+lasting:
			d.counted, found = true, append(found, Disagreement{tenant, p.Partition, d.awaitedFor, d.since, quiet[tenant]})
		}
	}
	return found
}
