package query

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// maxRecentBytes is the longest expression that is kept. With bytesPerCharacter, all together take 16 MiB at most.
const maxRecentBytes = 512

// recentPlans keeps the expressions that dashboards have asked lately, since a panel is refreshed with the same text.
// It does no harm that they evict each other. Tenants share none, so none can tell by its speed what another asks.
type recentPlans struct {
	slots [1024]atomic.Pointer[recentPlan]
}

type recentPlan struct {
	tenant uint64 // the hash of its ID
	*Prepared
}

func (c *recentPlans) slot(tenant uint64, text string) *atomic.Pointer[recentPlan] {
	return &c.slots[xxh3.HashStringSeed(text, tenant)%uint64(len(c.slots))]
}

func (c *recentPlans) get(id, text string) *Prepared {
	if len(text) > maxRecentBytes {
		return nil
	}
	tenant := xxh3.HashString(id)
	if p := c.slot(tenant, text).Load(); p != nil && p.tenant == tenant && p.text == text {
		return p.Prepared
	}
	return nil
}

func (c *recentPlans) put(id string, p *Prepared) {
	if tenant := xxh3.HashString(id); len(p.text) <= maxRecentBytes {
		c.slot(tenant, p.text).Store(&recentPlan{tenant, p})
	}
}
