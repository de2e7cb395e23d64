package heartbeat

import (
	"strings"

	"github.com/harborlight/tidemark/internal/watermark"
)

// This file finds out when an intake refuses most of its tenants. It then says so in one hold for all, and keeps no others.
//
// That hold stops every tenant's watermark until a retry horizon after the last such refusal. So it is used only when
// their own holds would stop most tenants anyway, and for reasons that are the cluster's. Tenants that are over their own
// limits never stop the others, however many they are.

const (
	// manyTenants is the least number of tenants that one hold stands for.
	manyTenants = 1000
	// refusedMemory is half of the time for which a refused tenant is remembered.
	refusedMemory = 45 * second
)

// mostRefused is pure, and not safe for concurrent use.
type mostRefused struct {
	// holds says that the next heartbeat will have the hold.
	holds bool
	// recent and earlier are the tenants that were refused since turnedAt, and in the refusedMemory before.
	recent, earlier map[string]struct{}
	turnedAt        int64
	// refusals counts those since the last heartbeat, and sample has the first tenants whose requests have ended since.
	refusals int
	sample   map[string]struct{}
}

// noteRefusal is for a request that was refused or throttled.
func (m *mostRefused) noteRefusal(tenant, reason string) {
	if strings.HasPrefix(reason, "max_") {
		return
	}
	if m.recent == nil {
		m.recent = map[string]struct{}{}
	}
	m.recent[tenant] = struct{}{}
	m.refusals++
}

// noteEnd is for every request.
func (m *mostRefused) noteEnd(tenant string) {
	if !m.areMany() || len(m.sample) >= manyTenants {
		return
	}
	if m.sample == nil {
		m.sample = map[string]struct{}{}
	}
	m.sample[tenant] = struct{}{}
}

func (m *mostRefused) areMany() bool { return max(len(m.recent), len(m.earlier)) >= manyTenants }

// review decides for the time until the next heartbeat, and reports whether this one has the hold.
func (m *mostRefused) review(now int64) bool {
	refused := 0
	for tenant := range m.sample {
		_, recently := m.recent[tenant]
		if _, earlier := m.earlier[tenant]; recently || earlier {
			refused++
		}
	}
	held := m.holds
	m.holds = m.refusals > fewRefusals && refused > fewRefusals && 2*refused > len(m.sample)
	m.refusals, m.sample = 0, nil
	if now >= m.turnedAt+refusedMemory {
		m.recent, m.earlier, m.turnedAt = nil, m.recent, now
	}
	return held || m.holds
}

// refusingAllCovers reports whether an AllRefused hold of this time stands for another.
func refusingAllCovers(h *watermark.Hold, now int64) bool {
	if h.Kind == watermark.Refused { // Its end has been rounded up.
		return h.Horizon > 0 && h.Until <= now+h.Horizon+h.Horizon/refusalSteps
	}
	isTrouble := h.Kind == watermark.InFlight || h.Kind == watermark.Backlog || h.Kind == watermark.Failed
	return isTrouble && h.Horizon > 0 && max(h.Until, h.Longest) <= now+h.Horizon
}
