package budget

import "sync/atomic"

const (
	// BytesPerTenant is what a tenant takes on a node beside its series: in the catalog, the watermarks, the limiter and the scheduler.
	BytesPerTenant = 8 << 10
	// allTenants is for all of them, and lateTenants for those that are made while a node is Tight.
	allTenants, lateTenants = whole / 3, whole / 32
)

// MostTenants returns how many tenants a node of so much memory has room for.
func MostTenants(memory int64) int { return int(allTenants.Of(memory) / BytesPerTenant) }

// tenantCount remembers how many tenants there were when the node last had room.
type tenantCount struct{ whenRoomy atomic.Int64 }

// MayMakeTenant decides whether a client's request may add a tenant to so many. A Tight node still takes some, since a
// neighbour's burst must not shut a new team out, but no flood of names.
func (b *Budget) MayMakeTenant(tenants int) error {
	count := &b.tenants.whenRoomy
	if b.Fullness() < Tight {
		count.Store(0)
		return nil
	}
	count.CompareAndSwap(0, int64(tenants)+1)
	if (int64(tenants)+1-count.Load())*BytesPerTenant >= lateTenants.Of(b.limit) {
		return b.Shortage("it has made many new tenants lately")
	}
	return nil
}
