package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/api/access"
	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/tenant"
)

// secretSetting is a change by itself, whose values are not shown: any part of an address may be a credential.
const secretSetting = "alertmanager_urls"

// planSettings changes only the settings that the folder names. Each is set with the caller's rank, so a team
// cannot lift a limit that an administrator has applied.
func (c *invocation) planSettings(f *folder) (changes []change, _ error) {
	if len(f.settings) == 0 {
		return nil, nil
	}
	present, err := c.currentTenant()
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
		case isSettled(present, name, value, isAdmin):
		case isAdmin && tenant.IsOwnLimit(name):
			if operators[name] = value; present.OwnLimits[name] != nil {
				teams[name] = json.RawMessage("null") // A stricter limit of the team's would stay in force.
			}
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
	if f.external, err = externalLabelsAfter(present.Settings, f.settings); err != nil {
		return nil, fmt.Errorf("%s: %w", f.origins["the settings"], err)
	}
	for _, part := range []struct {
		path   string
		values tenant.Overrides
	}{{adminPath, secrets}, {adminPath, operators}, {settingsPath, teams}} {
		if len(part.values) > 0 {
			ch := c.changeOfSettings(part.path, present.Settings, part.values)
			ch.onlyPins = !slices.ContainsFunc(slices.Collect(maps.Keys(part.values)), func(name string) bool {
				return !isInForce(present.Settings, name, f.settings[name])
			})
			changes = append(changes, ch)
		}
	}
	return changes, nil
}

// externalLabelsAfter returns those that the tenant's groups could declare once some settings have been changed.
func externalLabelsAfter(present tenant.Settings, changed tenant.Overrides) (map[string]string, error) {
	after := tenant.Defaults()
	after.ExternalLabels, after.HAReplicaLabel = present.ExternalLabels, present.HAReplicaLabel
	changed = changed.Merge(nil)
	maps.DeleteFunc(changed, func(name string, _ json.RawMessage) bool {
		return name != "external_labels" && name != "ha_replica_label"
	})
	after, err := after.With(changed)
	return after.DeclarableLabels(), err
}

// isSettled reports whether the caller's own layer of the settings has a value already. A value that is only inherited is not
// settled, since it would change with the default.
func isSettled(t adminapi.Tenant, name string, value json.RawMessage, isAdmin bool) bool {
	own, isSet := t.OwnLimits[name], slices.Contains(t.Overridden, name)
	switch isLimit := tenant.IsOwnLimit(name); {
	case isLimit && !isAdmin:
		if own == nil { // These values leave the team without a limit of its own.
			return string(value) == "null" || string(value) == "[]" || (string(value) == "0" && t.Has(name, value))
		}
		teams, err := tenant.Defaults().With(tenant.Overrides{name: own})
		return err == nil && teams.Has(name, value)
	case isLimit && own != nil:
		return false
	case string(value) == "null":
		return !isSet
	}
	return t.Has(name, value) && (isSet || (!isAdmin && !tenant.MayChange(name)))
}

// isInForce reports whether a setting has a value, whoever has set it.
func isInForce(s tenant.Settings, name string, value json.RawMessage) bool {
	s.OwnLimits = nil // They would hide a value that raises one of them.
	return s.Has(name, value)
}

// currentTenant returns the caller's tenant, and waits for a node that knows it to be current.
func (c *invocation) currentTenant() (t adminapi.Tenant, err error) {
	err = client.Retry(c.ctx, busyTimeout, nil, func() error {
		resp, err := c.cluster.Do(c.ctx, http.MethodGet, "/api/v1/status/tenant", nil)
		if hasStatus(err, http.StatusServiceUnavailable) {
			return err
		} else if err != nil {
			return client.Permanent{Err: err}
		}
		defer resp.Body.Close()
		if resp.Header.Get("X-Tidemark-Stale") != "" {
			return errors.New("the node cannot reach the catalog, so its settings may be old")
		}
		return json.NewDecoder(resp.Body).Decode(&t)
	})
	return t, err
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
