package tenant

import (
	"errors"
	"fmt"
	"slices"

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
}

// Len counts the entries of both lists.
func (k TagKeys) Len() int { return len(k.OfHosts) + len(k.Repeated) }

// Bytes is about the size of their JSON. It decides what applying a change of the catalog does, so it must not change.
func (k TagKeys) Bytes() (bytes int) {
	for _, key := range slices.Concat(k.OfHosts, k.Repeated) {
		bytes += jsonBytes(key) + len(`"",`)
	}
	return bytes
}

// IsOfHosts reports whether a key is among OfHosts.
func (k TagKeys) IsOfHosts(key string) bool {
	_, found := slices.BinarySearch(k.OfHosts, key)
	return found
}

// IsRepeated reports whether a key is among Repeated.
func (k TagKeys) IsRepeated(key string) bool {
	_, found := slices.BinarySearch(k.Repeated, key)
	return found
}

// Has reports whether a key is in either list.
func (k TagKeys) Has(key string) bool { return k.IsOfHosts(key) || k.IsRepeated(key) }

// With returns the keys of both, or ErrTooManyTagKeys. The other's lists may be in any order.
func (k TagKeys) With(other TagKeys) (TagKeys, error) {
	union := func(a, b []string) []string {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
	}
	both := TagKeys{union(k.OfHosts, other.OfHosts), union(k.Repeated, other.Repeated)}
	if max(len(both.OfHosts), len(both.Repeated)) > MaxTagKeys {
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

// Check returns a *TagKeyError if a label has the name of one of the keys.
func (k TagKeys) Check(names []string) error {
	if i := slices.IndexFunc(names, k.Has); i >= 0 {
		return &TagKeyError{names[i], k.IsOfHosts(names[i])}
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
	if len(k.OfHosts) > 0 && !slices.ContainsFunc(selector, namesMetric) {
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
