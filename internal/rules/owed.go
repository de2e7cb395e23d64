package rules

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// A recording rule's window is either owed or final, and no window of a reader commits before all that it can see is
// final. So a fault changes only when a page is sent.
//
// A rule owes a window that has an answer which Tidemark cannot work out or store for now. It is tried again until that
// succeeds, or a person skips it. Meanwhile it stays behind in a lane, with the rules that depend on it, and the others
// go on. A window that is skipped, or fails by the rule's own fault, is final: a plain hole, which nothing remembers.

var (
	// ErrLost says that a query needs points of which no replica has a good copy.
	ErrLost = errors.New("it needs a block that is lost; put that back or give it up, " +
		"or take the rule out or shorten its range")
	// ErrUnreadable says that a query needs a block that is only out of reach. Such a window is never skipped.
	ErrUnreadable = errors.New("it needs a block that no replica can read for now")
	// ErrOwed marks the cause of a wait that skipping would end.
	ErrOwed = errors.New("owes this window")
)

// A Policy says what becomes of a window that a rule cannot finish.
type Policy int

// The policies.
const (
	// Owe has the rule try again.
	Owe Policy = iota
	// Skip gives the window up.
	Skip
)

// owes reports whether an error leaves a window owed. An alerting rule that is set aside or over a limit only fails: its alerts and its
// ALERTS stay as they were, so it leaves no hole. But it waits for a replica that may yet answer.
func (p Policy) owes(err error, recording bool) bool {
	if errors.Is(err, ErrUnreadable) {
		return true
	}
	return p == Owe && (errors.Is(err, ErrLost) || errors.Is(err, query.ErrNotOnAll) || (recording && (errors.Is(err, ErrSetAside) || isOverLimit(err))))
}

// giveUp makes a lost block the rule's own fault in a window that is skipped. Being set aside is that already.
func (p Policy) giveUp(err error) error {
	if p == Skip && errors.Is(err, ErrLost) {
		return fault{err}
	}
	return err
}

// judge turns a rule's error into its own fault, if nobody is to wait for it.
func (w *Window) judge(r *Rule, err error) error {
	if _, replaced := w.Succession.Replaced[r.Key]; replaced && !r.Recording && (errors.Is(err, ErrLost) || errors.Is(err, query.ErrNotOnAll)) {
		return fault{err} // Whoever has taken the alert out or changed it no longer wants its pages.
	}
	return w.policy.giveUp(err)
}

// owedBy names the rule in the cause of its debt.
func owedBy(name string, cause error) error {
	name = clipTo(name, maxErrorBytes/2)
	if errors.Is(cause, ErrUnreadable) {
		return fmt.Errorf("rule %s waits: %w", name, cause)
	}
	return fmt.Errorf("rule %s %w: %s", name, ErrOwed, clip(cause))
}

// arrears are the rules that a window leaves behind.
type arrears struct {
	outputs Outputs
	// reads are theirs, and those of the earlier rules that lag in other lanes.
	reads readSet
	// texts has the errors of the rules that owe the window themselves.
	texts map[rulestate.RuleKey]string
	// owed is why the first of those does, and held why the first waits that reads another lane.
	owed, held error
	// unconfirmed is the first wait for a gap to end, among the rules that have one.
	unconfirmed *Unconfirmed
}

func (a *arrears) add(r *Rule) {
	if a.outputs.add(r.Name, r.Recording); r.Recording {
		a.outputs.addLabels(r.Name, r.recordedLabels)
	}
	a.reads.add(r.reads)
}

func (a *arrears) owe(r *Rule, cause error) {
	a.add(r)
	if !errors.Is(a.owed, ErrOwed) {
		a.owed = owedBy(r.Name, cause)
	}
	if a.texts == nil {
		a.texts = map[rulestate.RuleKey]string{}
	}
	a.texts[r.Key] = clip(cause)
}

func (a *arrears) await(r *Rule, wait *Unconfirmed) {
	if a.add(r); a.unconfirmed == nil || wait.Due < a.unconfirmed.Due {
		a.unconfirmed = wait
	}
}

func (a *arrears) onlyUnconfirmed() *Unconfirmed {
	if a.owed != nil || a.held != nil {
		return nil
	}
	return a.unconfirmed
}

// oweLeftOut has each rule owe the window that has found no room for a recorded series, or for ALERTS that are read.
func (w *Window) oweLeftOut() {
	for _, r := range w.group.Rules {
		needed := r.Recording || (w.out.missed[r] && w.out.graph.isRead(r))
		if n := w.out.leftOut[r]; n > 0 && needed {
			delete(w.out.leftOut, r)
			w.arrears.owe(r, fmt.Errorf("max_series: the tenant is far over its limit, or a node is short of memory, "+
				"so %d new series of this rule wait for room", n))
		}
	}
}

// noteIfLagging keeps what a rule of another lane has yet to read from being overwritten.
func (w *Window) noteIfLagging(r *Rule) {
	if slices.ContainsFunc(w.Lags, func(l Lag) bool { return l.Outputs.has(r) }) {
		w.arrears.reads.add(r.reads)
	}
}

// holds reports whether a rule must stay behind without being evaluated, and then adds it to the arrears. It may read a
// rule that is behind, or share its name. Or one that is behind comes first, and must still see its previous value.
func (w *Window) holds(r *Rule) bool {
	a := &w.arrears
	if i := slices.IndexFunc(w.Lags, func(l Lag) bool { return l.Outputs.ReadBy(r) }); i >= 0 {
		a.held = cmp.Or(a.held, w.Lags[i].Cause)
	} else if !a.outputs.ReadBy(r) && !a.outputs.has(r) && !a.reads.sees(r) {
		return false
	}
	a.add(r)
	return true
}

// An Outcome is what a window has for the log.
type Outcome struct {
	// Ops belong in one entry.
	Ops []rulestate.Op
	// Stalled is why no rule could finish the window, if that is so. The lane then stays where it is.
	Stalled error
	// Unconfirmed is why some rules have stayed behind, if they wait only for confirmation.
	Unconfirmed *Unconfirmed
	// WithNewSeries are the recording rules that have a series which they lacked in the window before.
	WithNewSeries []*Rule
}

// outcome commits the window for the rules that have finished it. A main lane goes on even if that is none of them,
// since every reader of the group waits for that lane.
func (w *Window) outcome() Outcome {
	state, a := w.state, &w.arrears
	advance := rulestate.Advance{
		Group: state.ID, Revision: state.Revision, Members: state.Members.Sum(), Changes: w.changes,
		Window: state.Next, Next: state.Next + w.group.Interval.Milliseconds(),
	}
	if a.outputs.isEmpty() {
		return Outcome{Ops: []rulestate.Op{advance}}
	}
	owe := w.group.leaveBehind(state, a.outputs, a.texts)
	finished := func(r *Rule) bool { return r.In(state.Members) && !a.outputs.has(r) }
	if state.IsMain() || slices.ContainsFunc(w.group.Rules, finished) {
		leaves := make(map[rulestate.RuleKey]bool, len(owe.Debts))
		for _, d := range owe.Debts {
			leaves[d.Rule] = true
		}
		advance.Members = state.Members.Without(owe.Leaving).Sum()
		advance.Changes = slices.DeleteFunc(slices.Clone(w.changes), func(c rulestate.Change) bool {
			return leaves[c.Rule]
		})
		return Outcome{Ops: []rulestate.Op{owe, advance}, Unconfirmed: a.onlyUnconfirmed()}
	}
	stalled := Outcome{Stalled: cmp.Or(a.owed, a.held, ErrOtherLane)}
	if a.onlyUnconfirmed() != nil {
		stalled.Stalled = a.unconfirmed
	}
	if slices.ContainsFunc(owe.Debts, func(d rulestate.Debt) bool { return d.Error != state.Rule(d.Rule).Error }) {
		owe.Leaving = nil
		stalled.Ops = []rulestate.Op{owe}
	}
	return stalled
}

// An OwedHandover says that the series of a metric that has moved to another group cannot be ended yet, because it is
// not known which of them the successor goes on with.
type OwedHandover struct {
	metric string
	cause  error
}

func (h *OwedHandover) Error() string { return h.cause.Error() }
func (h *OwedHandover) Unwrap() error { return h.cause }

// LeaveBehind returns the operation that gives the handover a lane of its own.
func (h *OwedHandover) LeaveBehind(g *Group, state *rulestate.Group) rulestate.Owe {
	return g.LeaveMetricsBehind(state, []string{h.metric})
}
