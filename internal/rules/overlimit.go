package rules

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// No limit of Tidemark's silences a rule unnoticed. An alerting rule keeps the alerts that fit, and a recording rule owes
// its window. Either gets an error that begins with the text of errOverLimit, from which the ruler raises a notice.

const overLimit = "over a limit"

var errOverLimit = errors.New(overLimit)

// OverLimit returns the cause in a rule's error, if that is a limit of Tidemark's.
func OverLimit(ruleError string) (cause string, ok bool) {
	return strings.CutPrefix(ruleError, overLimit+": ")
}

func overLimitf(format string, args ...any) error {
	return fmt.Errorf("%w: %w", errOverLimit, fmt.Errorf(format, args...))
}

func isOverLimit(err error) bool {
	return errors.Is(err, errOverLimit) || errors.Is(err, query.ErrLimit)
}

// markQueryLimit marks the error of a query that is over a limit. A rule that is set aside has a notice of its own.
func markQueryLimit(err error) error {
	if errors.Is(err, query.ErrLimit) && !errors.Is(err, ErrSetAside) {
		return overLimitf("%w", err)
	}
	return err
}

func tooLarge() error {
	return overLimitf("the rule's result has more than %d bytes of labels and annotations: aggregate it", maxResultBytes)
}

// An overflow is the new alerts for which a rule's result has no room.
type overflow struct {
	count   int
	example model.Labels
}

func (o *overflow) add(alert model.Labels) {
	if o.count++; o.count == 1 {
		o.example = alert
	}
}

func (o overflow) text() string {
	if o.count == 0 {
		return ""
	}
	return clip(overLimitf("the rule's alerts have more than %d bytes of labels and annotations, so %d new ones were not started; "+
		"its others go on. Aggregate it, or shorten its annotations. One of them is %s", maxResultBytes, o.count, o.example))
}

// roomForChange returns how much the window's next rule may add to the log. It always leaves some for the rules after it.
func (w *Window) roomForChange() int {
	left := max(maxChangeBytes-w.logged, 0)
	return left - min(left/2, maxChangeBytes/16)
}

// A ration is the bytes that are left for a change.
type ration int

// lacks reports whether there is no room for an alert or series, and otherwise takes that room.
func (r *ration) lacks(ls, annotations model.Labels) bool {
	needed := ration(itemBytes + len(ls) + len(annotations))
	if needed > *r {
		return true
	}
	*r -= needed
	return false
}

// fitChange cuts a change down to the room in its window's entry. What it leaves out is still news in the next window. It
// returns an error text if that delays the start, the page or the end of an alert, and not only a new value.
func fitChange(c *rulestate.Change, before rulestate.Rule, bytes int) string {
	if size(*c) <= bytes {
		return ""
	}
	const pagedEarly, newState, newValue = 0, 1, 2
	rank := func(a rulestate.Alert) int {
		if _, paged := before.Early[string(a.Labels)]; paged {
			return pagedEarly
		}
		if old, known := before.Alerts[string(a.Labels)]; !known || differInState(old, a) {
			return newState
		}
		return newValue
	}
	room, delayed := ration(bytes), len(c.Drop)
	for _, list := range []*[]model.Labels{&c.Drop, &c.Vanished, &c.Appeared} {
		*list = slices.DeleteFunc(*list, func(ls model.Labels) bool { return room.lacks(ls, nil) })
	}
	delayed -= len(c.Drop)
	slices.SortStableFunc(c.Put, func(a, b rulestate.Alert) int { return cmp.Compare(rank(a), rank(b)) })
	c.Put = slices.DeleteFunc(c.Put, func(a rulestate.Alert) bool {
		lacks := room.lacks(a.Labels, a.Annotations)
		if lacks && rank(a) != newValue {
			delayed++
		}
		return lacks
	})
	if delayed == 0 {
		return ""
	}
	return clip(overLimitf("the group's alerts and series change by more than %d bytes in one window, "+
		"so %d alerts of this rule must wait to start, fire or end. Split the group", maxChangeBytes, delayed))
}
