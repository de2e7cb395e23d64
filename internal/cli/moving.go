package cli

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/cli/moving"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
)

// externalLabelsFlag is --external-labels, which speaks for the groups whose files do not. It is nil unless it is given.
type externalLabelsFlag map[string]string

func (f *externalLabelsFlag) addTo(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().Func("external-labels", "the external_labels of the Prometheus that the files come from, as `NAME=VALUE,...`, or none", f.set)
	return cmd
}

func (f *externalLabelsFlag) set(text string) error {
	if *f == nil {
		*f = externalLabelsFlag{}
	}
	if text == "none" {
		return nil
	}
	for pair := range strings.SplitSeq(text, ",") {
		name, value, ok := strings.Cut(pair, "=")
		if !ok {
			return fmt.Errorf("%q is neither NAME=VALUE nor none", pair)
		}
		(*f)[strings.TrimSpace(name)] = strings.TrimSpace(value)
	}
	return nil
}

// checkStated refuses a group that does not say whether it comes from a Prometheus with external labels, if the answer
// matters and has not been given before. The two meanings differ, and nothing stored tells them apart.
func (c *invocation) checkStated(files ruleFiles, running ruleSet, declarable func() (map[string]string, error)) error {
	ofTenant := sync.OnceValues(declarable)
	for _, namespace := range slices.Sorted(maps.Keys(files.unstated)) {
		likely, whose := externalLabelsIn(running[namespace], files.unstated[namespace]), "its running groups have"
		if len(running[namespace]) == 0 {
			var err error
			if likely, err = ofTenant(); err != nil {
				return err
			}
			whose = "the tenant has"
		}
		if len(likely) == 0 {
			continue
		}
		var pairs []string
		for _, name := range slices.Sorted(maps.Keys(likely)) {
			pairs = append(pairs, name+"="+likely[name])
		}
		return fmt.Errorf("namespace %s does not say whether it comes from a Prometheus with external labels, and %s some, so nothing was changed. "+
			"If it does, add --external-labels %s: its rules then mean what they did there. If it is written for the stored series, add "+
			"--external-labels none. Or give the file or its groups the field external_labels", namespace, whose, strings.Join(pairs, ","))
	}
	return nil
}

// declarableLabels returns the tenant's external labels, with a token that has the scope rules or the scope read.
func (c *invocation) declarableLabels() (map[string]string, error) {
	t, err := c.currentTenant()
	external := t.DeclarableLabels()
	if hasStatus(err, http.StatusForbidden) {
		external, err = get[map[string]string](c, "/api/v1/rules/external_labels")
	}
	if hasStatus(err, http.StatusNotFound) {
		return nil, nil // The tenant is new.
	}
	return external, err
}

// checkStatedForReplay is checkStated with a token that may not list the groups. Each namespace then counts as new.
func (c *invocation) checkStatedForReplay(files ruleFiles) error {
	running, err := c.runningRules()
	if err != nil && !hasStatus(err, http.StatusForbidden) {
		return err
	}
	return c.checkStated(files, running, c.declarableLabels)
}

// externalLabelsIn returns the external labels that one of some groups would lose, or that a new one may be meant to share.
func externalLabelsIn(running map[string]string, names []string) map[string]string {
	if slices.ContainsFunc(names, func(name string) bool { return running[name] == "" }) {
		names = slices.Sorted(maps.Keys(running))
	}
	for _, name := range names {
		var g rules.Definition
		if yaml.Unmarshal([]byte(running[name]), &g) == nil && len(g.ExternalLabels) > 0 {
			return g.ExternalLabels
		}
	}
	return nil
}

// reportMove names the rules of the changed groups that may not do what they did in Prometheus.
func (c *invocation) reportMove(set ruleSet, changes []ruleChange) error {
	byGroup, hidden := map[[2]string][]*moving.Rule{}, map[string]map[string]bool{}
	var all []*moving.Rule
	for namespace, groups := range set {
		for name, text := range groups {
			var written rules.Definition
			g, err := rules.Parse([]byte(text))
			if err == nil {
				err = yaml.Unmarshal([]byte(text), &written)
			}
			if err != nil {
				return err
			}
			key := g.ExternalLabels.String()
			if hidden[key] == nil && !g.ExternalLabels.IsEmpty() && len(changes) > 0 {
				hidden[key] = c.metricsWithout(g.ExternalLabels)
			}
			for _, r := range g.Rules {
				expr, _ := query.Parse(r.Written) // It was parsed with its group.
				all = append(all, &moving.Rule{Name: r.Name, Recording: r.Recording, Expr: expr, LacksInterval: written.Interval == 0, Hidden: hidden[key]})
			}
			byGroup[[2]string{namespace, name}] = slices.Clip(all[len(all)-len(g.Rules):])
		}
	}
	moving.Compare(all)
	for _, change := range changes {
		c.warnOfVmalert(change.Namespace, change.Group, change.After)
		for _, r := range byGroup[[2]string{change.Namespace, change.Group}] {
			for _, difference := range r.Differences {
				fmt.Fprintf(c.log, "warning: %q in %q may differ from Prometheus: %s\n", r.Name, change.Namespace+"/"+change.Group, difference)
			}
		}
	}
	return nil
}

// warnOfVmalert takes the text of a group that has been parsed, or none.
func (c *invocation) warnOfVmalert(namespace, group, text string) {
	var written rules.Definition
	_ = yaml.Unmarshal([]byte(text), &written)
	for _, difference := range moving.FromVmalert(text, written) {
		fmt.Fprintf(c.log, "warning: %q may differ from vmalert: %s\n", namespace+"/"+group, difference)
	}
}

// metricsWithout returns the stored metrics of which no series has some labels. It only warns if it cannot tell, since
// rules must be editable with a token that may not read the data, and while that cannot be read.
func (c *invocation) metricsWithout(external labels.Labels) map[string]bool {
	without := map[string]bool{}
	for _, match := range [][]string{nil, {external.String()}} {
		form := url.Values{"match[]": match, "partial_response": {"false"}}
		metrics, err := get[struct{ Data []string }](c, "/api/v1/label/__name__/values?"+form.Encode())
		if err != nil {
			fmt.Fprintf(c.log, "warning: the external labels %s are not compared with the stored series: %v\n", external, err)
			return map[string]bool{}
		}
		for _, metric := range metrics.Data {
			without[metric] = match == nil
		}
	}
	return without
}
