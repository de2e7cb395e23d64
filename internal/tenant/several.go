package tenant

import (
	"fmt"
	"slices"
	"strings"
)

const (
	// separator joins the names of tenants that are read together. No name has it.
	separator  = "|"
	maxSeveral = 64
)

// IsSeveral reports whether an ID stands for several tenants, as "a|b" does.
func IsSeveral(id string) bool { return strings.Contains(id, separator) }

// Split returns the tenants that an ID stands for, in order and each once.
func Split(id string) []string { return slices.Compact(slices.Sorted(strings.SplitSeq(id, separator))) }

// Canonical returns the one way to write an ID that may stand for several tenants, or an error if it is not valid.
func Canonical(id string) (string, error) {
	if !IsSeveral(id) {
		return id, CheckID(id)
	}
	if strings.Count(id, separator) >= maxSeveral {
		return "", fmt.Errorf("a request may name %d tenants at most", maxSeveral)
	}
	names := Split(id)
	for _, name := range names {
		if err := CheckID(name); err != nil {
			return "", err
		}
	}
	return strings.Join(names, separator), nil
}

// SettingsAcross returns those for the work on the joined series of several tenants. It may take only as long as each allows.
func SettingsAcross(id string, lookUp func(id string) (*Tenant, bool)) Settings {
	s, isFirst := Defaults(), true
	for _, name := range Split(id) {
		if t, ok := lookUp(name); ok && (isFirst || t.Settings.isStricter("max_query_seconds", &s)) {
			s.MaxQuerySeconds, isFirst = t.Settings.MaxQuerySeconds, false
		}
	}
	return s
}

// ConcurrencyAcross returns the least max_concurrent_queries of several tenants, and the name under which their reads are
// counted together. That is no tenant's name, and adding tenants that do not exist does not change it.
func ConcurrencyAcross(id string, lookUp func(id string) (*Tenant, bool)) (countedAs string, limit int) {
	countedAs, least := separator, Defaults()
	for _, name := range Split(id) {
		if t, ok := lookUp(name); ok {
			if countedAs == separator || t.Settings.isStricter("max_concurrent_queries", &least) {
				least = t.Settings
			}
			countedAs += name + separator
		}
	}
	return countedAs, least.MaxConcurrentQueries
}
