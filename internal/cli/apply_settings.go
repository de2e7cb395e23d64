package cli

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/api/access"
	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/tenant"
)

// secretSetting is a change by itself, whose values are not shown: any part of an address may be a credential.
const secretSetting = "alertmanager_urls"

// planSettings changes only the settings that the folder names. What a team may change is set as the team's, whoever
// calls, so that a folder means one thing. The others need an administrator.
func (c *invocation) planSettings(f *folder) (changes []change, _ error) {
	if len(f.settings) == 0 {
		return nil, nil
	}
	present, err := get[adminapi.Tenant](c, "/api/v1/status/tenant")
	if hasStatus(err, http.StatusNotFound) {
		present.Settings, err = get[tenant.Settings](c, settingsPath) // These are what it will be created with.
	}
	if err != nil {
		return nil, fmt.Errorf("reading the settings: %w", err)
	}
	rights, err := get[access.Rights](c, "/api/v1/status/caller")
	if err != nil {
		return nil, err
	}
	adminPath, isAdmin := "/admin/tenants/"+url.PathEscape(rights.Tenant), slices.Contains(rights.Scopes, "admin")
	if isAdmin && present.ID != "" {
		// Only this answer has every setting, and is known to be current.
		if present, err = get[adminapi.Tenant](c, adminPath); err != nil {
			return nil, fmt.Errorf("reading the settings: %w", err)
		}
	}
	teams, operators, secrets := tenant.Overrides{}, tenant.Overrides{}, tenant.Overrides{}
	for name, value := range f.settings {
		switch {
		case isSettled(present, name, value):
		case tenant.MayChange(name):
			teams[name] = value
		case isAdmin && name == secretSetting:
			secrets[name] = value
		case isAdmin:
			operators[name] = value
		default:
			return nil, fmt.Errorf("%s: only an administrator may change %s, so nothing was changed", f.origins["the settings"], name)
		}
	}
	for _, part := range []struct {
		path   string
		values tenant.Overrides
	}{{adminPath, secrets}, {adminPath, operators}, {settingsPath, teams}} {
		if len(part.values) > 0 {
			changes = append(changes, c.changeOfSettings(part.path, present.Settings, part.values))
		}
	}
	return changes, nil
}

// isSettled reports whether setting a value would change nothing that is in force.
func isSettled(t adminapi.Tenant, name string, value json.RawMessage) bool {
	own := t.OwnLimits[name]
	switch {
	case string(value) == "null" && tenant.IsOwnLimit(name):
		return own == nil
	case string(value) == "null":
		return !slices.Contains(t.Overridden, name)
	case name == "blocked_queries": // Those in force include the operator's.
		teams, err := tenant.Defaults().With(tenant.Overrides{name: own}.Merge(nil))
		return (own == nil && string(value) == "[]") || (err == nil && teams.Has(name, value))
	}
	t.OwnLimits = nil // They would hide a value that raises one of them.
	return t.Has(name, value)
}

func (c *invocation) changeOfSettings(path string, present tenant.Settings, values tenant.Overrides) change {
	var before tenant.Overrides
	text, _ := json.Marshal(present) // They came as JSON.
	_ = json.Unmarshal(text, &before)
	names := slices.Sorted(maps.Keys(values))
	body, _ := json.Marshal(values)
	ch := change{Action: "update", Kind: "settings", Name: strings.Join(names, ", "), do: c.sending(http.MethodPut, path, body)}
	if values[secretSetting] != nil {
		return ch
	}
	for _, name := range names {
		ch.Before += fmt.Sprintf("%s: %s\n", name, before[name])
		ch.After += fmt.Sprintf("%s: %s\n", name, values[name])
	}
	return ch
}
