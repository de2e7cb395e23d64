package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/aymanbagabas/go-udiff"
	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/dashboardapi"
	"github.com/harborlight/tidemark/internal/api/pagerapi"
	"github.com/harborlight/tidemark/internal/client"
)

// busyTimeout is how long a request that gets 503 is sent again.
const busyTimeout = time.Minute

// A change is one step that makes a tenant like a folder.
type change struct {
	Action string `json:"action"`
	Kind   string `json:"kind"`
	Name   string `json:"name,omitempty"`
	Before string `json:"before,omitempty"`
	After  string `json:"after,omitempty"`
	// Prunes says that the folder has no file for it, so that only --prune deletes it.
	Prunes bool `json:"prunes,omitempty"`

	do func() error
	// onlyPins says that it sets what is in force already, so that the tenant does not differ yet.
	onlyPins bool
	// doubt is a reason to make none of the changes.
	doubt error
}

func (ch change) what() string { return strings.TrimSpace(ch.Kind + " " + ch.Name) }

func actionFor(before, after string) string {
	switch {
	case before == "":
		return "create"
	case after == "":
		return "delete"
	}
	return "update"
}

func applyCommand(c *invocation) *cobra.Command {
	var p pruning
	var external externalLabelsFlag
	cmd := action("apply DIR", "Make a tenant's rules, dashboards, pager and settings like a folder", 1, 1, func(args []string) error {
		return c.applyFolder(args[0], external, p)
	})
	cmd.Long, cmd.Example = cmd.Short+".\n\n"+folderLayout, "  tidemark diff monitoring\n  tidemark apply monitoring --prune"
	cmd.Flags().BoolVar(&p.prune, "prune", false, "also delete the rules and dashboards that the folder has no file for")
	cmd.Flags().BoolVar(&p.force, "force", false, "let --prune delete most or all of the tenant's rules or dashboards")
	return external.addTo(cmd)
}

func diffCommand(c *invocation) *cobra.Command {
	var p pruning
	var external externalLabelsFlag
	cmd := action("diff DIR", "Show what apply --prune would change; exits with 3 if anything", 1, 1, func(args []string) error {
		return c.diffFolder(args[0], external, p)
	})
	cmd.Long = cmd.Short + ".\n\n" + folderLayout
	cmd.Flags().BoolVar(&p.prune, "prune", true, "with =false, leave out the rules and dashboards that the folder has no file for")
	cmd.Flags().BoolVar(&p.force, "force", false, "show what apply --prune --force would change")
	return external.addTo(cmd)
}

func (c *invocation) diffFolder(root string, external externalLabelsFlag, p pruning) error {
	changes, err := c.plan(root, external, p, false)
	if err != nil {
		return err
	}
	changes = slices.DeleteFunc(changes, func(ch change) bool { return ch.onlyPins || (ch.Prunes && !p.prune) })
	for _, ch := range changes {
		if ch.doubt != nil {
			fmt.Fprintln(c.log, "warning:", ch.doubt)
		}
	}
	err = c.show(changes, func(t table) {
		for _, ch := range changes {
			switch {
			case ch.Prunes:
				t.printf("only in the cluster, until apply --prune: %s", ch.what())
			case ch.Before == ch.After:
				t.printf("%s: a secret differs", ch.what())
			default:
				for line := range strings.Lines(udiff.Unified("running "+ch.what(), "file "+ch.what(), ch.Before, ch.After)) {
					t.row(strings.TrimSuffix(line, "\n"))
				}
			}
		}
	})
	if err == nil && len(changes) > 0 {
		return attention("the tenant differs from %s in %s", root, plural(len(changes), "place"))
	}
	return err
}

func (c *invocation) applyFolder(root string, external externalLabelsFlag, p pruning) error {
	changes, err := c.plan(root, external, p, !p.prune)
	if err != nil {
		return err
	}
	for _, ch := range changes {
		if ch.doubt != nil {
			return fmt.Errorf("nothing was changed: %w", ch.doubt)
		}
	}
	done := []change{}
	for _, ch := range changes {
		if ch.Prunes && !p.prune {
			fmt.Fprintf(c.log, "kept %s, which the folder has no file for; --prune deletes it\n", oneLine(ch.what()))
			continue
		}
		if err = ch.do(); err != nil {
			err = fmt.Errorf("%s: %w; the changes that are listed were made, and apply can be run again", ch.what(), err)
			break
		}
		done = append(done, ch)
	}
	return cmp.Or(c.show(done, func(t table) {
		for _, ch := range done {
			t.row(ch.Action+"d", ch.what())
		}
		if len(done) == 0 && err == nil {
			t.row("Nothing to change.")
		}
	}), err)
}

// plan returns the changes in the order in which they are safe: settings and receivers before the rules that need them.
// If the plan is wary, it refuses to delete all the groups of a namespace.
func (c *invocation) plan(root string, external externalLabelsFlag, p pruning, wary bool) (changes []change, _ error) {
	if p.force && !p.prune {
		return nil, misuse("--force goes with --prune")
	}
	f, err := readFolder(root, external)
	if err != nil {
		return nil, err
	}
	if f.isEmpty() && !p.force {
		return nil, fmt.Errorf("%s has nothing to apply. %s", root, folderLayout)
	}
	changes = []change{}
	for _, part := range []func(*folder) ([]change, error){
		c.planSettings, c.planPager,
		func(f *folder) ([]change, error) { return c.planRules(f, p, wary) },
		func(f *folder) ([]change, error) { return c.planDashboards(f, p) },
	} {
		more, err := part(f)
		if err != nil {
			return nil, err
		}
		changes = append(changes, more...)
	}
	return changes, nil
}

// sendPatiently is for requests that can be repeated.
func (c *invocation) sendPatiently(method, path string, body []byte) (answer []byte, err error) {
	err = client.Retry(c.ctx, busyTimeout, nil, func() error {
		if answer, err = c.send(method, path, body); err != nil && !hasStatus(err, http.StatusServiceUnavailable) {
			return client.Permanent{Err: err}
		}
		return err
	})
	return answer, err
}

func (c *invocation) sending(method, path string, body []byte) func() error {
	return func() error {
		_, err := c.sendPatiently(method, path, body)
		return err
	}
}

// planPager never deletes the pager, since that would end the tenant's pages and its silences.
func (c *invocation) planPager(f *folder) ([]change, error) {
	if f.pager == nil {
		return nil, nil
	}
	var compared pagerapi.Comparison
	answer, err := c.sendPatiently(http.MethodPost, pagerapi.ComparePath, f.pager)
	if err == nil {
		err = json.Unmarshal(answer, &compared)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.origins["the pager"], err)
	}
	if !compared.Differs {
		return nil, nil
	}
	return []change{{
		Action: actionFor(compared.Stored, compared.Posted), Kind: "pager", Before: compared.Stored, After: compared.Posted,
		do: c.sending(http.MethodPost, pagerConfigPath, f.pager),
	}}, nil
}

func (c *invocation) planRules(f *folder, p pruning, wary bool) (changes []change, _ error) {
	running, err := c.runningRules()
	if hasStatus(err, http.StatusForbidden) && !p.force && len(f.rules.ruleSet) == 0 {
		return nil, nil // Nothing is to be done to rules, so their scope is not needed.
	} else if err != nil {
		return nil, fmt.Errorf("reading the running rules: %w", err)
	}
	declarable := c.declarableLabels
	if f.external != nil {
		declarable = func() (map[string]string, error) { return f.external, nil }
	}
	if err := c.checkStated(f.rules, running, declarable); err != nil {
		return nil, err
	}
	if wary {
		if err := f.rules.checkRelated(running, "--prune"); err != nil {
			return nil, err
		}
	}
	wanted := maps.Clone(f.rules.ruleSet)
	for namespace := range running {
		if wanted[namespace] == nil {
			wanted[namespace] = map[string]string{}
		}
	}
	differences := wanted.changesFrom(running)
	if err := c.reportMove(wanted, differences); err != nil {
		return nil, err
	}
	for _, d := range inSafeOrder(differences) {
		changes = append(changes, change{
			Action: d.Action, Kind: "rules", Name: d.Namespace + "/" + d.Group, Before: d.Before, After: d.After,
			Prunes: f.rules.ruleSet[d.Namespace] == nil, do: func() error { return c.applyChange(d) },
		})
	}
	return c.guard(changes, stockOfRules(f.rules.ruleSet, running), p), nil
}

// tidyJSON lays out JSON with its keys in order, so that only its meaning is compared.
func tidyJSON(text []byte) string {
	var value any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if decoder.Decode(&value) != nil {
		return string(text)
	}
	var tidy strings.Builder
	encoder := json.NewEncoder(&tidy)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	_ = encoder.Encode(value) // It came from JSON.
	return tidy.String()
}

func (c *invocation) planDashboards(f *folder, p pruning) (changes []change, _ error) {
	var list struct{ Data []dashboardapi.Summary }
	answer, err := c.sendPatiently(http.MethodGet, dashboardsPath+"?"+dashboardapi.OnlyCurrent, nil)
	if err == nil {
		err = json.Unmarshal(answer, &list)
	}
	if err != nil {
		return nil, fmt.Errorf("listing the dashboards: %w", err)
	}
	etags := map[string]string{}
	for _, d := range list.Data {
		etags[d.ID] = d.ETag
	}
	for _, id := range slices.Sorted(maps.Keys(f.dashboards)) {
		text, path, before := f.dashboards[id], dashboardsPath+"/"+id, ""
		if etags[id] == dashboardapi.ETagOf(text) {
			continue
		}
		if etags[id] != "" {
			stored, err := c.sendPatiently(http.MethodGet, path+"?"+dashboardapi.OnlyCurrent, nil)
			if err != nil {
				return nil, fmt.Errorf("dashboard %s: %w", id, err)
			}
			before = tidyJSON(stored)
		}
		if after := tidyJSON(text); after != before {
			changes = append(changes, change{
				Action: actionFor(before, after), Kind: "dashboard", Name: id, Before: before, After: after, do: c.sending(http.MethodPut, path, text),
			})
		}
	}
	s := stock{noun: "dashboard", inFolder: len(f.dashboards), inTenant: len(etags)}
	for _, id := range slices.Sorted(maps.Keys(etags)) {
		if f.dashboards[id] == nil {
			s.lost++
			do := c.sending(http.MethodDelete, dashboardsPath+"/"+id, nil)
			changes = append(changes, change{Action: "delete", Kind: "dashboard", Name: id, Prunes: true, do: do})
		}
	}
	return c.guard(changes, s, p), nil
}
