package catalog

import (
	"bytes"
	"encoding/json"
	"maps"
	"strconv"

	"github.com/harborlight/tidemark/internal/tenant"
)

// A copy has the settings that its original has, whatever this cluster's template says. Where the two templates differ, the original's
// value is pinned as one of the copy's own. overridesFor does that when a profile comes, and this file when the template changes.

const lossAcceptedUntil = "loss_accepted_until"

// pinnedConfirm spells out the default of confirm_seconds, which is the only one that is null.
func pinnedConfirm(s *tenant.Settings) json.RawMessage {
	return strconv.AppendFloat(nil, s.Confirm().Seconds(), 'f', -1, 64)
}

// pinSettingsOfCopies precedes a change of the template, from cluster version 12. The next profile takes out the pins that it has no need of.
// A promoted tenant loses that of loss_accepted_until instead, so that one command accepts the loss of all.
func (s *state) pinSettingsOfCopies(changed tenant.Overrides) {
	if s.Versions.Current.WritesV11() {
		return
	}
	defaults := map[KeptNames]tenant.Overrides{}
	for id, record := range s.Tenants {
		r := &record.Region
		switch {
		case r.Standby:
			if defaults[record.KeptNames] == nil {
				settings, _ := s.settings(TenantRecord{KeptNames: record.KeptNames}) // They were checked when they were set.
				defaults[record.KeptNames] = valuesOf(&settings)
			}
			r.PinsAcceptance = r.PinsAcceptance || (changed[lossAcceptedUntil] != nil && record.Overrides[lossAcceptedUntil] == nil)
			record.Overrides, r.Sum = pinned(s.tenants[id], changed, defaults[record.KeptNames]), 0
		case r.PinsAcceptance && changed[lossAcceptedUntil] != nil:
			record.Overrides, r.PinsAcceptance = maps.Clone(record.Overrides), false
			delete(record.Overrides, lossAcceptedUntil)
		default:
			continue
		}
		t := *s.tenants[id]
		t.Overrides, t.Region = record.Overrides, record.Region
		s.Tenants[id], s.tenants[id] = record, &t
		s.measure(id)
	}
}

// pinned returns a tenant's overrides, with the defaults that are about to change.
func pinned(t *tenant.Tenant, changed, defaults tenant.Overrides) tenant.Overrides {
	pins := tenant.Overrides{}
	for name, value := range changed {
		switch {
		case name == "partitions" || t.Overrides[name] != nil || bytes.Equal(value, defaults[name]):
		case name == "confirm_seconds":
			pins[name] = pinnedConfirm(&t.Settings)
		default:
			pins[name] = defaults[name]
		}
	}
	return t.Overrides.Merge(pins)
}

func valuesOf(s *tenant.Settings) (values tenant.Overrides) {
	encoded, _ := json.Marshal(s) // The catalog keeps them as JSON.
	_ = json.Unmarshal(encoded, &values)
	return values
}
