package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aymanbagabas/go-udiff"
	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/ruler"
	"github.com/harborlight/tidemark/internal/rules"
)

const (
	rulesPath = "/prometheus/config/v1/rules"
	// roomTimeout is how long one group waits for room. Unless its tenant is held, that comes within the lateness and a few minutes.
	roomTimeout = 15 * time.Minute
)

func rulesCommand(c *invocation) *cobra.Command {
	list := func([]string) error { return c.listRules() }
	cmd := action("rules", "Check, compare and load Prometheus rule files, and show the rules' state", 0, 0, list)
	cmd.Long = cmd.Short + `.

Each file is a namespace, named after its path from the working directory:
team/alerts.yml is team/alerts. A file may name its own with "namespace: NAME".
Applying a file makes that namespace like it, deleting the groups that it lacks,
and leaves other namespaces alone.`
	cmd.Example = "  tidemark rules diff --tenant team-a rules/*.yaml\n  tidemark rules apply --tenant team-a rules/*.yaml"
	var replace, skipOwed bool
	var external externalLabelsFlag
	apply := action("apply FILE...", "Make the running rules like the files", 1, many, func(paths []string) error {
		return c.applyRules(paths, external, replace, skipOwed)
	})
	apply.Flags().BoolVar(&replace, "replace", false, "go ahead even if every running group of a namespace is deleted")
	apply.Flags().BoolVar(&skipOwed, "skip-owed", false,
		"then skip the deferred evaluations of the rules in these namespaces")
	cmd.AddCommand(
		action("list", "Show each rule's state, and how far it has been evaluated", 0, 0, list),
		external.addTo(action("check FILE...", "Check rule files, without a cluster", 1, many,
			func(paths []string) error { return c.checkRules(paths, external) })),
		external.addTo(action("diff FILE...", "Show what apply would change; exits with 3 if anything", 1, many,
			func(paths []string) error { return c.diffRules(paths, external) })),
		external.addTo(apply),
		testCommand(c),
		replayCommand(c),
		historyCommand(c),
		action("delete NAMESPACE [GROUP]", "Delete a running group, or all the groups of a namespace", 1, 2, c.deleteRules),
		action("skip NAMESPACE [GROUP]", "Skip deferred evaluations, so that the rules that read their output go on",
			1, 2, c.skipRules),
	)
	return cmd
}

func (c *invocation) checkRules(paths []string, external externalLabelsFlag) error {
	files, err := readRuleFiles(paths, external)
	if err != nil {
		return err
	}
	groups := 0
	for _, namespace := range slices.Sorted(maps.Keys(files.ruleSet)) {
		for _, group := range slices.Sorted(maps.Keys(files.ruleSet[namespace])) {
			c.warnOfVmalert(namespace, group, files.ruleSet[namespace][group])
			groups++
		}
	}
	return c.show(map[string]int{"groups": groups}, func(t table) { t.row("Valid: " + plural(groups, "group") + ".") })
}

// runningRules fails if the node cannot tell that its list is current.
func (c *invocation) runningRules() (ruleSet, error) {
	text, err := c.send(http.MethodGet, rulesPath, nil)
	if err != nil {
		return nil, err
	}
	var namespaces map[string][]rules.Definition
	if err := yaml.Unmarshal(text, &namespaces); err != nil {
		return nil, fmt.Errorf("reading the running rules: %w", err)
	}
	running := ruleSet{}
	for namespace, groups := range namespaces {
		for _, g := range groups {
			if err := running.add(namespace, g); err != nil {
				return nil, err
			}
		}
	}
	return running, nil
}

// wantedAndRunning reads rule files, and the rules that they are to replace.
func (c *invocation) wantedAndRunning(paths []string, external externalLabelsFlag) (wanted, running ruleSet, _ error) {
	files, err := readRuleFiles(paths, external)
	if err != nil {
		return nil, nil, err
	}
	if running, err = c.runningRules(); err != nil {
		return nil, nil, err
	}
	return files.ruleSet, running, c.checkStated(files, running, c.declarableLabels)
}

func (c *invocation) diffRules(paths []string, external externalLabelsFlag) error {
	wanted, running, err := c.wantedAndRunning(paths, external)
	if err != nil {
		return err
	}
	changes := wanted.changesFrom(running)
	if err := c.reportMove(wanted, changes); err != nil {
		return err
	}
	err = c.show(changes, func(t table) {
		for _, change := range changes {
			name := change.Namespace + "/" + change.Group
			for line := range strings.Lines(udiff.Unified("running "+name, "file "+name, change.Before, change.After)) {
				t.row(strings.TrimSuffix(line, "\n"))
			}
		}
	})
	if err == nil && len(changes) > 0 {
		return attention("the cluster differs in %s", plural(len(changes), "group"))
	}
	return err
}

func (c *invocation) applyRules(paths []string, external externalLabelsFlag, replace, skipOwed bool) error {
	wanted, running, err := c.wantedAndRunning(paths, external)
	if err != nil {
		return err
	}
	if err := wanted.checkRelated(running, "--replace"); err != nil && !replace {
		return err
	}
	changes := wanted.changesFrom(running)
	if err := c.reportMove(wanted, changes); err != nil {
		return err
	}
	for _, change := range inSafeOrder(changes) {
		if err := c.applyChange(change); err != nil {
			return fmt.Errorf("%s/%s: %w; other groups may have changed, and apply can be run again",
				change.Namespace, change.Group, err)
		}
	}
	for _, namespace := range slices.Sorted(maps.Keys(wanted)) {
		if !skipOwed || len(running[namespace]) == 0 {
			continue
		}
		if err := c.skipOwed(url.Values{"namespace": {namespace}}); err != nil {
			return fmt.Errorf("the rules are applied, but the windows of %s are not skipped: %w", namespace, err)
		}
	}
	return c.show(changes, func(t table) {
		for _, change := range changes {
			t.row(change.Action+"d", change.Namespace+"/"+change.Group)
		}
		if len(changes) == 0 {
			t.row("The running rules are already like the files.")
		}
	})
}

// pathSegment also escapes the names "." and "..", which would otherwise lead to another path, such as the namespace's.
func pathSegment(name string) string {
	if name == "." || name == ".." {
		return strings.Repeat("%2E", len(name))
	}
	return url.PathEscape(name)
}

// applyChange waits for room if the tenant's is full of earlier definitions, since a large apply fills it by itself.
func (c *invocation) applyChange(change ruleChange) error {
	path := rulesPath + "/" + pathSegment(change.Namespace)
	if change.After == "" {
		_, err := c.send(http.MethodDelete, path+"/"+pathSegment(change.Group), nil)
		return err
	}
	waiting := func(error) {
		fmt.Fprintf(c.log, "%s/%s waits for room, until the groups that were edited before it are on time\n", change.Namespace, change.Group)
	}
	return client.Retry(c.ctx, roomTimeout, waiting, func() error {
		_, err := c.send(http.MethodPost, path, []byte(change.After), "Content-Type", "application/yaml")
		if err != nil && !strings.Contains(err.Error(), catalog.ErrRevisionsKept.Error()) {
			return client.Permanent{Err: err}
		}
		return err
	})
}

func (c *invocation) deleteRules(names []string) error {
	path := rulesPath
	for _, name := range names {
		if name == "" {
			return misuse("a namespace or a group cannot have an empty name")
		}
		path += "/" + pathSegment(name)
	}
	if _, err := c.send(http.MethodDelete, path, nil); err != nil {
		return err
	}
	name := strings.Join(names, "/")
	return c.show(map[string]string{"deleted": name}, func(t table) { t.row("deleted", name) })
}

func (c *invocation) skipRules(names []string) error {
	if slices.Contains(names, "") {
		return misuse("a namespace or a group cannot have an empty name")
	}
	if err := c.skipOwed(url.Values{"namespace": names[:1], "group": names[1:]}); err != nil {
		return err
	}
	name := strings.Join(names, "/")
	return c.show(map[string]string{"skipped": name}, func(t table) {
		t.row("The rules of " + name + " give up the windows until now that they cannot finish.")
	})
}

func (c *invocation) skipOwed(groups url.Values) error {
	_, err := c.send(http.MethodPost, "/api/v1/rules/skip?"+groups.Encode(), nil)
	return err
}

// A waitState says what a group or a rule waits for.
type waitState struct{ Reason, Detail string }

type groupState struct {
	File, Name string
	Rules      []struct {
		Name, Type, State, LastError string
		Warning, Query               string
		Labels                       map[string]string
		Alerts                       []struct{}
		LastEvaluation               time.Time
		WaitingFor                   waitState `json:"waiting_for"`
	}
	Tidemark struct {
		EvaluatedThrough float64   `json:"evaluated_through"`
		WaitingFor       waitState `json:"waiting_for"`
		Split            bool
	}
}

func (c *invocation) listRules() error {
	answer, err := get[struct {
		Data     json.RawMessage
		Warnings []string
	}](c, "/api/v1/rules")
	if err != nil {
		return err
	}
	var data struct{ Groups []groupState }
	if err := json.Unmarshal(answer.Data, &data); err != nil {
		return err
	}
	err = c.show(answer.Data, func(t table) {
		t.row("GROUP", "RULE", "STATE", "ALERTS", "EVALUATED TO", "NOTE")
		for _, g := range data.Groups {
			for _, r := range g.Rules {
				through, wait := g.Tidemark.EvaluatedThrough, g.Tidemark.WaitingFor
				if g.Tidemark.Split {
					through, wait = float64(max(0, r.LastEvaluation.Unix())), r.WaitingFor
				}
				t.row(g.File+"/"+g.Name, r.Name, cmp.Or(r.State, r.Type), len(r.Alerts),
					ago(through), cmp.Or(r.LastError, wait.Detail, r.Warning))
			}
		}
	})
	for _, g := range data.Groups {
		if g.Tidemark.WaitingFor.Reason == ruler.WaitOwed {
			fmt.Fprintf(c.log, "%s/%s owes windows. To give them up, run `tidemark rules skip`.\n",
				g.File, g.Name)
		}
	}
	if err == nil && len(answer.Warnings) > 0 {
		return attention("%s", strings.Join(answer.Warnings, "; "))
	}
	return err
}
