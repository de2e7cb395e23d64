package moving

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/prometheus/prometheus/model/rulefmt"

	"github.com/harborlight/tidemark/internal/rules"
)

// groupLabel is the label in which vmalert gives each alert the name of its group.
const groupLabel = "alertgroup"

var placeholder = regexp.MustCompile(`%\{[A-Za-z_][\w.-]*\}`)

// FromVmalert says how a group with the given text will differ from what vmalert made of it, and what to do about that.
// It speaks only of a group that shows some sign of vmalert.
func FromVmalert(text string, g rules.Definition) (differences []string) {
	names := slices.Compact(slices.Sorted(slices.Values(placeholder.FindAllString(text, -1))))
	for _, name := range names {
		differences = append(differences, fmt.Sprintf("%s stays as it is, where vmalert puts in an environment variable; write the value", name))
	}
	foreign := g.ForeignFields
	foreign.PartialResponseStrategy = nil // That one is Thanos's.
	lacksLabel := func(r rulefmt.Rule) bool { return r.Alert != "" && r.Labels[groupLabel] == "" }
	if (len(names) > 0 || foreign != rules.ForeignFields{}) && g.Labels[groupLabel] == "" && slices.ContainsFunc(g.Rules, lacksLabel) {
		differences = append(differences, fmt.Sprintf("its alerts do not get the label %s; if routes or silences use that, add it to their labels", groupLabel))
	}
	return differences
}
