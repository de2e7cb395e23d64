package tenant

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
)

// MaxTagKeys bounds each list of TagKeys.
const MaxTagKeys = 512

// ErrTooManyTagKeys says that a tenant has MaxTagKeys already.
var ErrTooManyTagKeys = errors.New("the tenant has too many different keys of tags")

// TagKeys are the keys of Datadog's tags on which a matcher means more than a comparison with the stored label. A key
// is noted before anything that needs it is acknowledged, and stays for good. The lists are sorted, and never changed in place.
type TagKeys struct {
	// OfHosts are those that hosts have announced.
	OfHosts []string `json:"of_hosts,omitempty"`
	// Repeated are those for which a series or a host has had several values.
	Repeated []string `json:"repeated,omitempty"`

	// These are from cluster version 12.

	// Overflows says that hosts have announced keys which OfHosts had no room for. Any label may then be a host's tag.
	Overflows bool `json:"overflows,omitempty"`
	// Checks are the names of the tenant's service checks, and SharedChecks those that a metric has too.
	Checks       []string `json:"checks,omitempty"`
	SharedChecks []string `json:"shared_checks,omitempty"`
}

// Len counts what a query must know of. It only grows.
func (k TagKeys) Len() int {
	if k.Overflows {
		return len(k.OfHosts) + len(k.Repeated) + 1
	}
	return len(k.OfHosts) + len(k.Repeated)
}

// IsZero reports whether nothing has been noted.
func (k TagKeys) IsZero() bool { return k.Len()+len(k.Checks)+len(k.SharedChecks) == 0 }

// Covers reports whether With would add nothing that matters.
func (k TagKeys) Covers(other TagKeys) bool {
	hasAll := func(sorted, some []string) bool {
		return !slices.ContainsFunc(some, func(key string) bool { return !isAmong(sorted, key) })
	}
	return (k.Overflows || (!other.Overflows && hasAll(k.OfHosts, other.OfHosts))) &&
		hasAll(k.Repeated, other.Repeated) && hasAll(k.Checks, other.Checks) && hasAll(k.SharedChecks, other.SharedChecks)
}

func isAmong(sorted []string, key string) bool {
	_, found := slices.BinarySearch(sorted, key)
	return found
}

// Bytes is about the size of their JSON. It decides what applying a change of the catalog does, so it must not change.
func (k TagKeys) Bytes() (bytes int) {
	for _, key := range slices.Concat(k.OfHosts, k.Repeated, k.Checks, k.SharedChecks) {
		bytes += jsonBytes(key) + len(`"",`)
	}
	return bytes
}

// IsOfHosts reports whether a label may be a host's tag.
func (k TagKeys) IsOfHosts(key string) bool {
	return isAmong(k.OfHosts, key) || (k.Overflows && key != "" && key != model.HostLabel && !strings.HasPrefix(key, "__"))
}

// HasHosts reports whether any label may be a host's tag.
func (k TagKeys) HasHosts() bool { return len(k.OfHosts) > 0 || k.Overflows }

// IsRepeated reports whether a key is among Repeated.
func (k TagKeys) IsRepeated(key string) bool { return isAmong(k.Repeated, key) }

// Has reports whether a matcher on a label may mean more than a comparison with the stored one.
func (k TagKeys) Has(key string) bool { return k.IsOfHosts(key) || k.IsRepeated(key) }

// IsCheck reports whether a name is among Checks.
func (k TagKeys) IsCheck(name string) bool { return isAmong(k.Checks, name) }

// IsSharedCheck reports whether a name is among SharedChecks.
func (k TagKeys) IsSharedCheck(name string) bool { return isAmong(k.SharedChecks, name) }

// With returns the keys of both, or ErrTooManyTagKeys. The other's lists may be in any order.
func (k TagKeys) With(other TagKeys) (TagKeys, error) {
	union := func(a, b []string) []string {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
	}
	both := TagKeys{
		OfHosts: union(k.OfHosts, other.OfHosts), Repeated: union(k.Repeated, other.Repeated), Overflows: k.Overflows || other.Overflows,
		Checks: union(k.Checks, other.Checks), SharedChecks: union(k.SharedChecks, other.SharedChecks),
	}
	if max(len(both.OfHosts), len(both.Repeated), len(both.Checks), len(both.SharedChecks)) > MaxTagKeys {
		return k, ErrTooManyTagKeys
	}
	return both, nil
}

// A TagKeyError refuses a selector that goes by stored labels alone, and so would pick other series than it does in a query.
type TagKeyError struct {
	Key     string
	OfHosts bool
}

func (e *TagKeyError) Error() string {
	if e.OfHosts {
		return fmt.Sprintf("%q is a tag of this tenant's Datadog hosts, which their series are stored without; select them by host or by metric", e.Key)
	}
	return fmt.Sprintf("the Datadog tag %q has several values in some of this tenant's series, which only a query tells apart; select them by other labels", e.Key)
}

// Check returns a *TagKeyError if a label has the name of a listed key. It allows the host's, which is what is left to select by.
func (k TagKeys) Check(names []string) error {
	isListed := func(name string) bool {
		return name != model.HostLabel && (isAmong(k.OfHosts, name) || k.IsRepeated(name))
	}
	if i := slices.IndexFunc(names, isListed); i >= 0 {
		return &TagKeyError{names[i], isAmong(k.OfHosts, names[i])}
	}
	return nil
}

// NamesIn lists the labels that some selectors have matchers for.
func NamesIn(selectors ...[]*labels.Matcher) (names []string) {
	for _, m := range slices.Concat(selectors...) {
		names = append(names, m.Name)
	}
	return names
}

// LabelsInRules lists the labels by which the tenant's retention rules and drop rules pick series.
func (s *Settings) LabelsInRules() []string {
	names := s.MetricRelabelConfigs.Labels()
	for _, rule := range s.RetentionRules {
		selector, _ := rule.Selector() // It parsed when it was set.
		names = append(names, NamesIn(selector)...)
	}
	return names
}

// SparingHosts returns selectors for the series of another that cannot have a tag from their host which the selector
// rules out. They are for a retention rule that is older than the tag: {env!="prod"} must not take a host's series for
// being stored without env. Unless it names them, it also spares the announcements, which the series that stay need.
func (k TagKeys) SparingHosts(selector []*labels.Matcher) [][]*labels.Matcher {
	namesMetric := func(m *labels.Matcher) bool { return m.Name == model.MetricName && m.Type == labels.MatchEqual }
	if k.HasHosts() && !slices.ContainsFunc(selector, namesMetric) {
		selector = append(slices.Clip(selector), labels.MustNewMatcher(labels.MatchNotEqual, model.MetricName, model.HostInfoMetric))
	}
	tagged := slices.Clone(selector)
	for _, m := range selector {
		if k.IsOfHosts(m.Name) && m.Matches("") {
			tagged = append(tagged, labels.MustNewMatcher(labels.MatchNotEqual, m.Name, ""))
		}
	}
	if len(tagged) == len(selector) {
		return [][]*labels.Matcher{selector}
	}
	return [][]*labels.Matcher{tagged, append(slices.Clone(selector), labels.MustNewMatcher(labels.MatchEqual, model.HostLabel, ""))}
}
