package replay

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rules"
)

// A Member is a rule and its group.
type Member struct {
	Group Group
	Rule  *rules.Rule
	reads []rules.Read
}

func membersOf(groups []Group) (all []Member) {
	for _, g := range groups {
		for _, rule := range g.Rules {
			all = append(all, Member{g, rule, rule.Reads()})
		}
	}
	return all
}

func (m Member) mayRead(writer *rules.Rule) bool {
	return slices.ContainsFunc(m.reads, writer.MayBeSeenBy)
}

// readsByName is mayRead for the selectors that say something of the metric.
func (m Member) readsByName(writer *rules.Rule) bool {
	return slices.ContainsFunc(m.reads, func(read rules.Read) bool { return asksForName(read) && writer.MayBeSeenBy(read) })
}

func asksForName(read rules.Read) bool {
	return slices.ContainsFunc(read.Matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricName })
}

// InOrder returns the recording rules of some groups, each after all those whose output it may read.
//
// A selector without a name may seem to read its own rule, or a reader of that, although no series of theirs will match
// it. Such rules are ordered by their other selectors, and checkOrder sees whether that was right.
func InOrder(groups []Group) ([]Member, error) {
	ordered, waiting := order(groups)
	if len(waiting) > 0 {
		return nil, fmt.Errorf("rule %s depends on a rule that reads its own output, so it cannot be filled in; leave those out of the file",
			waiting[0].Rule.Name)
	}
	return ordered, nil
}

// order is InOrder, but returns apart the rules that depend on one which reads its own output.
func order(groups []Group) (ordered, waiting []Member) {
	waiting = slices.DeleteFunc(membersOf(groups), func(m Member) bool { return !m.Rule.Recording })
	isReady := func(reader Member) bool {
		return !slices.ContainsFunc(waiting, func(writer Member) bool { return reader.mayRead(writer.Rule) })
	}
	mayBeReady := func(reader Member) bool {
		return !slices.ContainsFunc(waiting, func(writer Member) bool { return reader.readsByName(writer.Rule) })
	}
	for len(waiting) > 0 {
		i := slices.IndexFunc(waiting, isReady)
		if i < 0 {
			i = slices.IndexFunc(waiting, mayBeReady)
		}
		if i < 0 {
			break
		}
		ordered = append(ordered, waiting[i])
		waiting = slices.Delete(waiting, i, i+1)
	}
	return ordered, waiting
}

// checkOrder fails if a rule that has had its turn would have read some of the series that are about to be written.
func checkOrder(done []Member, values []model.Series) error {
	for _, reader := range done {
		for _, read := range reader.reads {
			isRead := func(s model.Series) bool {
				return !slices.ContainsFunc(read.Matchers, func(m *labels.Matcher) bool { return !m.Matches(string(s.Labels.Get(m.Name))) })
			}
			if !asksForName(read) && slices.ContainsFunc(values, isRead) {
				return fmt.Errorf("by a selector without a metric's name, %s reads what is made from its own output, so it cannot be filled in; "+
					"name the metrics that it reads, and delete what was filled in for it", reader.Rule.Name)
			}
		}
	}
	return nil
}
