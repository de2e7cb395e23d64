package tenant

import (
	"encoding/json"
	"errors"
	"maps"
	"reflect"
	"slices"
)

// A GET of settings shows the values in force, which mix the operator's and the team's. Whoever edits that document and
// *sends it back* means only the edits. This file takes the rest out, so that neither side's values become the other's.

// ErrOwnLimitsDiffer refuses a document of which nobody can tell whether it is old or edited.
var ErrOwnLimitsDiffer = errors.New("own_limits are not as the team has them now; read the tenant again, or send own_limits by itself to replace them")

// TeamsEdits returns what a team means by some settings, of which s are in force. That is all of them, unless they are sent back.
func (s Settings) TeamsEdits(asked Overrides) Overrides {
	isLeftOut := func(name string) bool { return MayChange(name) && asked[name] == nil }
	if asked["own_limits"] == nil && slices.ContainsFunc(settingNames(), isLeftOut) {
		return asked
	}
	operators := s.BlockedQueries.without(s.OwnLimits.blocks())
	s.OwnLimits = Overrides{} // They would hide an edit that raises one of them.
	edits := maps.Clone(asked)
	maps.DeleteFunc(edits, s.Has)
	edits.removeBlocks(operators)
	return edits
}

// OperatorsEdits returns a tenant's settings, which the operator has sent back, without the team's limits. template has
// the cluster's settings, and hadOwn says whether the team had any limits when the document was read.
func (t *Tenant) OperatorsEdits(sent Overrides, template Settings, hadOwn bool) (Overrides, error) {
	var own Overrides
	if text := sent["own_limits"]; text != nil && json.Unmarshal(text, &own) != nil {
		return sent, nil // The catalog names the mistake.
	}
	if len(own) > 0 && !maps.EqualFunc(own, t.Settings.OwnLimits, sameJSON) {
		return nil, ErrOwnLimitsDiffer
	}
	edits := maps.Clone(sent)
	switch emptied := hadOwn && len(own) == 0; {
	case !emptied:
		delete(edits, "own_limits")
	case t.Overrides["own_limits"] == nil:
		return nil, ErrOwnLimitsDiffer // They are gone, so nothing tells which of the document's values were the team's.
	case len(t.Settings.OwnLimits) > 0 && len(template.OwnLimits) == 0:
		edits["own_limits"] = json.RawMessage("null") // An empty override would make later documents look like this one.
	}
	if !hadOwn && len(own) == 0 {
		return edits, nil
	}
	operators, err := template.With(t.Overrides.Merge(Overrides{"own_limits": json.RawMessage("null")}))
	if err != nil {
		return nil, err
	}
	edits.removeBlocks(t.Settings.OwnLimits.blocks().without(operators.BlockedQueries))
	for name, value := range t.Settings.OwnLimits {
		if name != "blocked_queries" && t.Settings.isStricter(name, &operators) && sameJSON(value, sent[name]) {
			delete(edits, name)
		}
	}
	return edits, nil
}

func sameJSON(a, b json.RawMessage) bool {
	var first, second any
	return json.Unmarshal(a, &first) == nil && json.Unmarshal(b, &second) == nil && reflect.DeepEqual(first, second)
}

// blocks returns the blocked_queries, or none if they are absent or malformed.
func (o Overrides) blocks() (all BlockedQueries) {
	if json.Unmarshal(o["blocked_queries"], &all) != nil {
		return nil
	}
	return all
}

func (o Overrides) removeBlocks(others BlockedQueries) {
	if all := o.blocks(); len(all) > 0 && len(others) > 0 {
		o["blocked_queries"], _ = json.Marshal(all.without(others)) // They came as JSON.
	}
}
