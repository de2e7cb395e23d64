package tenant

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// A team may change two kinds of setting itself. Its choices concern only its own data, and it shares them with the
// operator: whoever set one last decides. A limit is the operator's. The team's own value is kept apart, in OwnLimits,
// and the stricter of the two is in force. So the team can undo its own change, and never the operator's.

// maxOwnWaitSeconds bounds the waits that a team may choose, since nodes remember more while a tenant waits.
const maxOwnWaitSeconds = 3600

func isChoice(name string) bool {
	return strings.HasPrefix(name, "otlp_") || slices.Contains([]string{
		"over_series_limit", "rejected_metrics", "metric_relabel_configs", "ha_replica_label", "influx_bucket_label",
		"lateness_seconds", "retry_horizon_seconds", "patience_seconds", "skip_owed_windows", "alertmanager_wait_seconds",
		"confirm_seconds", "external_labels", "usage_series", "retention_rules", "estimate_long_queries", "series_budgets",
	}, name)
}

// IsOwnLimit reports whether a setting is a limit that a team may lower.
func IsOwnLimit(name string) bool {
	return slices.Contains([]string{
		"max_series", "max_series_per_metric", "max_new_series_per_second", "max_points_per_second",
		"max_labels_per_series", "max_label_bytes",
		"max_query_series", "max_query_points", "max_query_seconds", "max_concurrent_queries", "blocked_queries",
	}, name)
}

// MayChange reports whether a team may change a setting itself.
func MayChange(name string) bool { return isChoice(name) || IsOwnLimit(name) }

// field returns a setting, which must exist.
func (s *Settings) field(name string) reflect.Value {
	return reflect.ValueOf(s).Elem().Field(slices.Index(settingNames(), name))
}

func (s *Settings) number(name string) float64 {
	if name == "confirm_seconds" {
		return s.Confirm().Seconds()
	}
	return s.field(name).Convert(reflect.TypeFor[float64]()).Float()
}

// isStricter reports whether a limit allows less than it does in other settings.
func (s *Settings) isStricter(name string, other *Settings) bool {
	return s.number(name) > 0 && (other.number(name) == 0 || s.number(name) < other.number(name))
}

// withOwnLimits puts in force those of OwnLimits that are stricter than the operator's.
func (s Settings) withOwnLimits() (Settings, error) {
	if len(s.OwnLimits) == 0 {
		return s, nil
	}
	names := slices.Sorted(maps.Keys(s.OwnLimits))
	if i := slices.IndexFunc(names, func(name string) bool { return !IsOwnLimit(name) }); i >= 0 {
		return s, fmt.Errorf("own_limits: %q is not a limit that a team may lower", names[i])
	}
	own, err := Defaults().With(s.OwnLimits)
	if err != nil {
		return s, fmt.Errorf("own_limits: %w", err)
	}
	for _, name := range names {
		if name == "blocked_queries" {
			s.BlockedQueries = append(slices.Clip(s.BlockedQueries), own.BlockedQueries.without(s.BlockedQueries)...)
		} else if own.isStricter(name, &s) {
			s.Copy(name, &own)
		}
	}
	return s, nil
}

// OwnChanges turns the changes that a team asks for into changes of its overrides, or says which it may not make.
// present are all the overrides that apply to the tenant, the template's included. keepEqual has a limit or a block kept
// though the operator has the same, so that it outlasts theirs. Entries from before cluster version 10 lack it.
func OwnChanges(present, asked Overrides, keepEqual bool) (Overrides, error) {
	null := json.RawMessage("null")
	ceilings, err := Defaults().With(present.Merge(Overrides{"own_limits": null}))
	if err != nil {
		return nil, err
	}
	wanted, err := ceilings.With(asked.Merge(nil))
	if err != nil {
		return nil, err
	}
	changes, limits := Overrides{}, Overrides{}
	_ = json.Unmarshal(present["own_limits"], &limits) // They are absent, or have been checked.
	for _, name := range slices.Sorted(maps.Keys(asked)) {
		isWait := name == "lateness_seconds" || name == "retry_horizon_seconds" || (name == "confirm_seconds" && wanted.ConfirmSeconds != nil)
		kept := keepEqual && !bytes.Equal(asked[name], null)
		switch {
		case !MayChange(name):
			return nil, fmt.Errorf("only an administrator may change %s", name)
		case isWait && wanted.number(name) > max(maxOwnWaitSeconds, ceilings.number(name)):
			return nil, fmt.Errorf("only an administrator may raise %s above %d", name, maxOwnWaitSeconds)
		case isChoice(name):
			changes[name] = asked[name]
		case name == "blocked_queries":
			delete(limits, name)
			own := wanted.BlockedQueries
			if !kept {
				own = own.without(ceilings.BlockedQueries)
			}
			if len(own) > 0 {
				limits[name], _ = json.Marshal(own) // They came as JSON.
			}
		case ceilings.isStricter(name, &wanted):
			return nil, fmt.Errorf("%s must be above 0 and at most %v; only an administrator may raise that", name, ceilings.field(name))
		case wanted.isStricter(name, &ceilings), kept && wanted.number(name) > 0:
			limits[name] = asked[name]
		default:
			delete(limits, name)
		}
	}
	changes["own_limits"] = null
	if len(limits) > 0 {
		changes["own_limits"], err = json.Marshal(limits)
	}
	return changes, err
}

// Has reports whether a setting has the value of some JSON already.
func (s Settings) Has(name string, value json.RawMessage) bool {
	changed, err := s.With(Overrides{name: value})
	if err != nil || bytes.Equal(value, []byte("null")) {
		return false
	}
	// An empty map differs from none in Go, but not once it has been stored.
	before, _ := json.Marshal(s.field(name).Addr().Interface()) // Every setting can be encoded.
	after, _ := json.Marshal(changed.field(name).Addr().Interface())
	return bytes.Equal(before, after)
}

// LowersAny reports whether the team has a limit of its own for any of some settings.
func (s *Settings) LowersAny(changed Overrides) bool {
	for name := range s.OwnLimits {
		if changed[name] != nil {
			return true
		}
	}
	return false
}

// WithLimitsOf returns the settings with a team's own limits in force.
func (s Settings) WithLimitsOf(team *Settings) *Settings {
	s.OwnLimits = team.OwnLimits
	s, _ = s.withOwnLimits() // They were checked when they were set.
	return &s
}
