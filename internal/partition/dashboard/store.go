// Package dashboard keeps the dashboards that tenants save in the UI.
//
// A tenant's dashboards are in a [Store], which is part of the state machine of the tenant's first partition. So
// three nodes hold them, and not every node as with the catalog. Each node runs a [Service], which calls those three.
//
// Invariants:
//   - A Store depends only on its entries. It decides conflicts and limits as it applies them, so of two changes
//     that were made from the same version, exactly one succeeds.
//   - Making the same change twice is not a conflict, so a call whose answer was lost can be repeated. That holds
//     even if another has been made in between.
//   - A read reflects every change that was acknowledged before it began, or says that it may not.
//
// docs/formats/dashboards.md describes the encoding.
package dashboard

import (
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/dashboard/dashboardpb"
)

// overhead is what a dashboard is taken to cost besides its document. It also bounds how many a tenant can have.
const overhead = 1 << 10

func size(d *Dashboard) int64 {
	if len(d.GetDocument()) == 0 {
		return 0
	}
	return overhead + int64(len(d.Document))
}

// A Store is one partition's dashboards. It may be read while it is applied to. The zero value is empty.
type Store struct {
	mu      sync.RWMutex
	tenants map[string]map[string]*Dashboard
	total   int64
	// recent has the latest conditional saves that were made. It changes no dashboard, only what a repeat is answered.
	recent []save
}

// A save tells one request from another. Two that are alike to the millisecond may as well be one.
type save struct {
	tenant, id, etag, ifMatch string
	at                        int64
}

// keptSaves covers the seconds for which a node repeats a call.
const keptSaves = 64

// CheckEntry returns the error that Store.Apply would return for an entry.
func CheckEntry(entry []byte) error { return codec.UnmarshalStrict(entry, new(dashboardpb.Change)) }

// Apply makes the change in a log entry, if its conditions hold. deletedTenants has the catalog version of each
// name's latest deletion.
func (s *Store) Apply(entry []byte, deletedTenants map[string]uint64) (dashboardpb.Outcome, error) {
	var c dashboardpb.Change
	if err := codec.UnmarshalStrict(entry, &c); err != nil {
		return 0, err
	}
	if c.Generation < deletedTenants[c.Tenant] {
		return dashboardpb.Outcome_OUTCOME_TENANT_DELETED, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.tenants[c.Tenant][c.Dashboard.GetId()]
	growth := size(c.Dashboard) - size(old)
	switch {
	case old.GetEtag() == c.Dashboard.GetEtag():
	case c.IfMatch != nil && *c.IfMatch != old.GetEtag() && slices.Contains(s.recent, saveOf(&c)):
	case c.IfMatch != nil && *c.IfMatch != old.GetEtag():
		return dashboardpb.Outcome_OUTCOME_CONFLICT, nil
	case c.MaxBytes > 0 && growth > 0 && s.bytes(c.Tenant)+growth > c.MaxBytes:
		return dashboardpb.Outcome_OUTCOME_OVER_LIMIT, nil
	default:
		s.set(c.Tenant, c.Dashboard)
		if c.IfMatch != nil && c.Dashboard.GetSavedAt() != 0 {
			s.recent = append(s.recent[max(0, len(s.recent)+1-keptSaves):], saveOf(&c))
		}
	}
	return dashboardpb.Outcome_OUTCOME_DONE, nil
}

func saveOf(c *dashboardpb.Change) save {
	return save{c.Tenant, c.Dashboard.GetId(), c.Dashboard.GetEtag(), c.GetIfMatch(), c.Dashboard.GetSavedAt()}
}

func (s *Store) bytes(tenant string) (sum int64) {
	for _, d := range s.tenants[tenant] {
		sum += size(d)
	}
	return sum
}

// set stores a dashboard, or removes it if it has no document.
func (s *Store) set(tenant string, d *Dashboard) {
	s.total += size(d) - size(s.tenants[tenant][d.GetId()])
	if size(d) == 0 {
		delete(s.tenants[tenant], d.GetId())
		if len(s.tenants[tenant]) == 0 {
			delete(s.tenants, tenant)
		}
		return
	}
	if s.tenants == nil {
		s.tenants = map[string]map[string]*Dashboard{}
	}
	if s.tenants[tenant] == nil {
		s.tenants[tenant] = map[string]*Dashboard{}
	}
	s.tenants[tenant][d.Id] = d
}

// DeleteTenant forgets a tenant's dashboards. Like Apply, it follows the log.
func (s *Store) DeleteTenant(tenant string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.total -= s.bytes(tenant)
	delete(s.tenants, tenant)
	s.recent = slices.DeleteFunc(s.recent, func(made save) bool { return made.tenant == tenant })
}

// Tenants returns the tenants that have a dashboard, in no order.
func (s *Store) Tenants() []string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Collect(maps.Keys(s.tenants))
}

// Bytes estimates the memory of one tenant's dashboards, and that of all tenants'.
func (s *Store) Bytes(tenant string) (own, all int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.bytes(tenant), s.total
}

// All returns a tenant's dashboards, in order of id.
func (s *Store) All(tenant string) []*Dashboard {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.sorted(tenant)
}

func (s *Store) sorted(tenant string) (all []*Dashboard) {
	for _, id := range slices.Sorted(maps.Keys(s.tenants[tenant])) {
		all = append(all, s.tenants[tenant][id])
	}
	return all
}

// Capture notes what the store holds now, without copying any document. The function that it returns encodes that,
// and may be called while later entries are applied. Equal stores give equal bytes.
func (s *Store) Capture() (encode func() ([]byte, error)) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	snapshot := new(dashboardpb.Snapshot)
	// These come first. To an earlier release each is the removal of a dashboard that it does not have yet.
	for _, made := range s.recent {
		snapshot.Dashboards = append(snapshot.Dashboards, &dashboardpb.Change{
			Tenant: made.tenant, Dashboard: &Dashboard{Id: made.id, Etag: made.etag, SavedAt: made.at}, IfMatch: &made.ifMatch,
		})
	}
	for _, tenant := range slices.Sorted(maps.Keys(s.tenants)) {
		for _, d := range s.sorted(tenant) {
			snapshot.Dashboards = append(snapshot.Dashboards, &dashboardpb.Change{Tenant: tenant, Dashboard: d})
		}
	}
	return func() ([]byte, error) { return proto.Marshal(snapshot) }
}

// Restore fills an empty store from a snapshot.
func (s *Store) Restore(data []byte) error {
	var snapshot dashboardpb.Snapshot
	if err := codec.UnmarshalStrict(data, &snapshot); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range snapshot.Dashboards {
		if c.IfMatch != nil {
			s.recent = append(s.recent, saveOf(c))
		} else {
			s.set(c.Tenant, c.Dashboard)
		}
	}
	return nil
}
