package cli

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/ruler/moving"
)

// movedRules are the rules of some files, after package moving has compared them.
type movedRules struct {
	byGroup map[[2]string][]*moving.Rule
	// uncompared is why the tenant's external labels could not be taken into account.
	uncompared error
}

// readRulesFor reads rule files and finds the rules that may not do in the tenant what they did in a Prometheus.
func (c *invocation) readRulesFor(paths []string) (ruleSet, *movedRules, error) {
	set, err := readRuleFiles(paths)
	if err != nil {
		return nil, nil, err
	}
	move, adapted, err := c.surroundingsOf(set)
	moved := &movedRules{byGroup: map[[2]string][]*moving.Rule{}}
	switch {
	case err == nil, hasStatus(err, http.StatusNotFound):
	case hasStatus(err, http.StatusForbidden), move.ExternalLabels != nil:
		// Rules must be editable with a token that may not read the data, and while that cannot be read.
		moved.uncompared = err
	default:
		return nil, nil, err
	}
	for _, namespace := range slices.Sorted(maps.Keys(set)) {
		for _, name := range slices.Sorted(maps.Keys(set[namespace])) {
			_, own, err := moving.ParseGroup([]byte(adapted[namespace][name]))
			if err != nil {
				return nil, nil, err
			}
			moved.byGroup[[2]string{namespace, name}], move.Files = own, append(move.Files, own...)
		}
	}
	move.Compare()
	return set, moved, nil
}

// surroundingsOf returns a Move without its files, and the files' groups as they will run. With an error, it has what was
// learned until then.
func (c *invocation) surroundingsOf(set ruleSet) (move moving.Move, adapted ruleSet, _ error) {
	t, err := get[adminapi.Tenant](c, "/api/v1/status/tenant")
	external := moving.SeenByRules(t.ExternalLabels, t.HAReplicaLabel)
	if err != nil || len(external) == 0 {
		return move, set, err
	}
	running, err := get[struct{ Data struct{ Groups []groupState } }](c, "/api/v1/rules?exclude_alerts=true")
	if err != nil {
		return move, set, err
	}
	for _, g := range running.Data.Groups {
		for _, r := range g.Rules {
			expr, err := query.Parse(r.Query)
			if err != nil {
				return move, set, err
			}
			list := &move.Others
			if set[g.File] != nil {
				list = &move.Replaced
			}
			*list = append(*list, &moving.Rule{Name: r.Name, Recording: r.Type == "recording", Expr: expr, Labels: r.Labels})
		}
	}
	move.ExternalLabels, move.MetricsWith = external, map[string][]string{}
	for name, value := range external {
		if move.MetricsWith[name], err = c.metricsWith(labels.MustNewMatcher(labels.MatchEqual, name, value)); err != nil {
			return move, set, err
		}
	}
	adapted, err = c.asRun(set, external, running.Data.Groups)
	return move, adapted, err
}

func (c *invocation) metricsWith(m *labels.Matcher) ([]string, error) {
	form := url.Values{"match[]": {fmt.Sprintf(`{__name__!="",%s}`, m)}, "partial_response": {"false"}}
	metrics, err := get[struct{ Data []string }](c, "/api/v1/label/__name__/values?"+form.Encode())
	return metrics.Data, err
}

// asRun returns some groups as a node adapts them or, with an error, as they are.
func (c *invocation) asRun(set ruleSet, external map[string]string, running []groupState) (ruleSet, error) {
	continued, err := get[[]moving.Continued](c, "/api/v1/rules/continued")
	if hasStatus(err, http.StatusNotFound) || (err == nil && len(continued)+len(external) == 0) {
		return set, nil
	} else if err != nil {
		return set, err
	}
	recorded, stored := map[string]bool{}, map[string][]string{}
	for _, g := range running {
		for _, r := range g.Rules {
			recorded[r.Name] = recorded[r.Name] || r.Type == "recording"
		}
	}
	into := moving.Tenant{ExternalLabels: external, Continued: continued, IsRecorded: func(metric string) bool { return recorded[metric] }}
	into.Stored = func(_ []string, m *labels.Matcher) (_ []string, err error) {
		if _, known := stored[m.String()]; !known {
			stored[m.String()], err = c.metricsWith(m)
		}
		return stored[m.String()], err
	}
	groups, adapted := set.changesFrom(nil), ruleSet{}
	for namespace := range set {
		adapted[namespace] = map[string]string{}
	}
	for _, i := range loadOrder(groups) {
		text, err := into.Adapt([]byte(groups[i].After))
		if err != nil {
			return set, err
		}
		adapted[groups[i].Namespace][groups[i].Group] = string(text)
		into.Continued = append(into.Continued, moving.OriginOf(text).Continued...)
	}
	return adapted, nil
}

// reportMove names the rules of the changed groups that will not do what they did in Prometheus.
func (c *invocation) reportMove(moved *movedRules, changes []ruleChange) {
	if moved.uncompared != nil && len(changes) > 0 {
		fmt.Fprintf(c.log, "warning: the rules are not compared with the tenant's external_labels: %v\n", moved.uncompared)
	}
	for _, change := range changes {
		for _, r := range moved.byGroup[[2]string{change.Namespace, change.Group}] {
			rule := fmt.Sprintf("%q in %q", r.Name, change.Namespace+"/"+change.Group)
			for _, difference := range r.Differences {
				fmt.Fprintf(c.log, "warning: %s may differ from Prometheus: %s\n", rule, difference)
			}
		}
	}
}
