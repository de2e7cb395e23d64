package cli

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/cli/moving"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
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
	move, err := c.surroundingsOf(set)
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
			own, err := rulesToMove(set[namespace][name])
			if err != nil {
				return nil, nil, err
			}
			moved.byGroup[[2]string{namespace, name}], move.Files = own, append(move.Files, own...)
		}
	}
	move.Compare()
	return set, moved, nil
}

// surroundingsOf returns a Move without its files. With an error, it has what was learned until then.
func (c *invocation) surroundingsOf(set ruleSet) (move moving.Move, _ error) {
	t, err := get[adminapi.Tenant](c, "/api/v1/status/tenant")
	// No rule sees the label that tells the halves of a pair apart.
	maps.DeleteFunc(t.ExternalLabels, func(name, value string) bool {
		return value == "" || name == t.HAReplicaLabel || strings.HasPrefix(name, "__")
	})
	if err != nil || len(t.ExternalLabels) == 0 {
		return move, err
	}
	running, err := get[struct{ Data struct{ Groups []groupState } }](c, "/api/v1/rules?exclude_alerts=true")
	if err != nil {
		return move, err
	}
	for _, g := range running.Data.Groups {
		for _, r := range g.Rules {
			expr, err := query.Parse(r.Query)
			if err != nil {
				return move, err
			}
			list := &move.Others
			if set[g.File] != nil {
				list = &move.Replaced
			}
			*list = append(*list, &moving.Rule{Name: r.Name, Recording: r.Type == "recording", Expr: expr, Labels: r.Labels})
		}
	}
	move.ExternalLabels, move.MetricsWith = t.ExternalLabels, map[string][]string{}
	for name, value := range t.ExternalLabels {
		form := url.Values{"match[]": {fmt.Sprintf("{%q=%q}", name, value)}, "partial_response": {"false"}}
		metrics, err := get[struct{ Data []string }](c, "/api/v1/label/__name__/values?"+form.Encode())
		if err != nil {
			return move, err
		}
		move.MetricsWith[name] = metrics.Data
	}
	return move, nil
}

func rulesToMove(text string) (all []*moving.Rule, _ error) {
	var written rules.Definition
	g, err := rules.Parse([]byte(text))
	if err == nil {
		err = yaml.Unmarshal([]byte(text), &written)
	}
	if err != nil {
		return nil, err
	}
	for _, r := range g.Rules {
		expr, _ := query.Parse(r.Expr.String()) // It was parsed with its group.
		all = append(all, &moving.Rule{Name: r.Name, Recording: r.Recording, Expr: expr, Labels: r.Labels.Map(), LacksInterval: written.Interval == 0})
	}
	return all, nil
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
