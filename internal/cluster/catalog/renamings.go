package catalog

import (
	"reflect"
	"slices"

	"github.com/harborlight/tidemark/internal/tenant"
)

// mostRenamings bounds those that a tenant has under way, since each has every request decoded once more. There is room
// for each setting to be changed by a command of its own.
const mostRenamings = 6

// noteRenaming follows a change of a tenant's settings, and takes the tenant as it was before, if it existed.
func (s *state) noteRenaming(before *tenant.Tenant, c Configure) {
	if before == nil || c.At == 0 {
		return
	}
	former := before.Settings.Naming()
	if reflect.DeepEqual(former, s.tenants[before.ID].Settings.Naming()) {
		return
	}
	t, record := *s.tenants[before.ID], s.Tenants[before.ID]
	all := slices.DeleteFunc(slices.Clone(record.Renamings), func(r tenant.Renaming) bool {
		return !r.IsUnderWay(c.At) || reflect.DeepEqual(r.Former, former)
	})
	all = append(all, tenant.Renaming{At: c.At, Former: former})
	record.Renamings = all[max(0, len(all)-mostRenamings):]
	t.Renamings = record.Renamings
	s.Tenants[t.ID], s.tenants[t.ID] = record, &t
}
