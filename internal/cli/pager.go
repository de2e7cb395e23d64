package cli

import (
	"cmp"
	"encoding/json"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/pagerapi"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
)

const (
	pagerConfigPath = "/alertmanager/config"
	pagerAPI        = "/alertmanager/api/v2"
)

func pagerCommand(c *invocation) *cobra.Command {
	apply := action("apply FILE [TEMPLATE...]", "Set the routes and receivers, from an Alertmanager configuration", 1, many, c.applyPager)
	apply.Example = "  tidemark pager apply alertmanager.yml templates/*.tmpl"
	var receiver string
	test := action("test [LABEL=VALUE...]", "Fire an alert with these labels, which resolves by itself", 0, many, func(args []string) error {
		if receiver != "" {
			return c.tryReceiver(receiver, args)
		}
		return c.testPager(args)
	})
	test.Flags().StringVar(&receiver, "receiver", "", "instead notify this receiver at once, past all routes, and say whether it took that")
	test.Example = "  tidemark pager test team=db severity=page\n  tidemark pager test --receiver on-call"

	cmd := action("pager", "Set up a tenant's own routes and receivers, and see whether they work", 0, 0, c.pagerStatus)
	cmd.AddCommand(
		apply, test,
		action("status", "Show each receiver, and why it fails if it does", 0, 0, c.pagerStatus),
		action("alerts", "List the firing alerts, and where they go", 0, 0, c.pagerAlerts),
		action("get", "Print the configuration without its secrets; apply takes it back", 0, 0, c.getPager),
		action("delete", "Delete the configuration and the silences", 0, 0, c.deletePager),
	)
	return cmd
}

// wholeDocument tells what "pager get" prints from a bare Alertmanager configuration.
var wholeDocument = regexp.MustCompile(`(?m)^alertmanager_config:`)

func (c *invocation) applyPager(args []string) error {
	body, err := os.ReadFile(args[0])
	if err != nil {
		return err
	}
	if !wholeDocument.Match(body) {
		folder := filepath.Dir(args[0])
		body, err = documentOf(body, folder, withNamedTemplates(args[1:], body, folder))
	} else if len(args) > 1 {
		err = misuse("%s has its templates in template_files; name no others", args[0])
	}
	if err != nil {
		return err
	}
	if _, err := c.send(http.MethodPost, pagerConfigPath, body); err != nil {
		return err
	}
	return c.show(struct{}{}, func(t table) { t.printf("Applied. \"tidemark pager test\" sends a page.") })
}

// withNamedTemplates adds to some files those that a configuration names in its own folder or below. A file that
// was given takes the place of one that would be sent under the same name.
func withNamedTemplates(given []string, config []byte, folder string) []string {
	all, nameOf := slices.Clone(given), templateNamer(config, folder)
	for _, pattern := range amconfig.TemplatePatterns(config) {
		if filepath.IsAbs(pattern) {
			pattern = pathFrom(folder, pattern)
		}
		named, _ := fs.Glob(os.DirFS(folder), path.Clean(pattern)) // A pattern that is malformed, or leaves the folder, matches nothing.
		for _, name := range named {
			file := filepath.Join(folder, name)
			isGiven := slices.ContainsFunc(given, func(other string) bool { return nameOf(other) == nameOf(file) })
			if info, err := os.Stat(file); err == nil && !info.IsDir() && !isGiven && !slices.Contains(all, file) {
				all = append(all, file)
			}
		}
	}
	return all
}

// pathFrom returns the way from a folder to a file, with slashes.
func pathFrom(folder, file string) string {
	folder, _ = filepath.Abs(folder) // These fail only without a working directory, and nothing could then be read.
	file, _ = filepath.Abs(file)
	relative, _ := filepath.Rel(folder, file)
	return filepath.ToSlash(relative)
}

// templateNamer returns the function that names a configuration's files. They keep their folders if the order of loading depends on those.
func templateNamer(config []byte, folder string) func(file string) string {
	if !amconfig.HaveSeveralFolders(amconfig.TemplatePatterns(config)) {
		return filepath.Base
	}
	return func(file string) string { return path.Clean("/" + pathFrom(folder, file))[1:] } // This drops the steps upwards.
}

// documentOf joins a configuration in some folder and its templates.
func documentOf(config []byte, folder string, templates []string) ([]byte, error) {
	d := amconfig.Document{Config: string(config), Templates: map[string]string{}}
	nameOf := templateNamer(config, folder)
	for _, file := range templates {
		text, err := readText(file)
		if err != nil {
			return nil, err
		}
		name := nameOf(file)
		if _, twice := d.Templates[name]; twice {
			return nil, misuse("two templates are called %s; rename one", name)
		}
		d.Templates[name] = string(text)
	}
	return d.YAML()
}

func (c *invocation) getPager([]string) error {
	text, err := c.send(http.MethodGet, pagerConfigPath, nil)
	if err == nil {
		_, err = c.out.Write(text)
	}
	return err
}

func (c *invocation) deletePager([]string) error {
	_, err := c.send(http.MethodDelete, pagerConfigPath, nil)
	return err
}

func (c *invocation) pagerStatus([]string) error {
	receivers, err := get[[]pagerapi.Receiver](c, pagerAPI+"/receivers")
	if err != nil {
		return err
	}
	failing := 0
	for _, r := range receivers {
		for _, in := range r.Integrations {
			failing += min(in.FailingGroups, 1)
		}
	}
	err = c.show(receivers, func(t table) {
		if len(receivers) == 0 {
			t.printf("This tenant has no pager of its own. \"tidemark pager apply\" gives it one.")
			return
		}
		t.row("RECEIVER", "INTEGRATION", "STATE")
		for _, r := range receivers {
			for _, in := range r.Integrations {
				t.row(r.Name, in.Name, describeIntegration(in))
			}
		}
	})
	if err == nil && failing > 0 {
		return attention("%s failing", plural(failing, "integration"))
	}
	return err
}

func describeIntegration(in pagerapi.Integration) string {
	since := func(t pagerapi.Time) string { return time.Since(t.Time).Round(time.Second).String() }
	switch {
	case in.FailingGroups > 0:
		return "failing for " + since(in.FailingSince) + ": " + in.Error
	case in.TemplateError != "":
		return "notified " + since(in.LastNotified) + " ago, but not in full: " + in.TemplateError
	case !in.LastNotified.IsZero():
		return "notified " + since(in.LastNotified) + " ago"
	}
	return "nothing to send lately"
}

func (c *invocation) pagerAlerts([]string) error {
	alerts, err := get[[]pagerapi.Alert](c, pagerAPI+"/alerts")
	if err != nil {
		return err
	}
	return c.show(alerts, func(t table) {
		t.row("ALERT", "STATE", "SINCE", "RECEIVERS", "LABELS")
		for _, a := range alerts {
			var receivers, labels []string
			for _, r := range a.Receivers {
				receivers = append(receivers, r.Name)
			}
			for _, name := range slices.Sorted(maps.Keys(a.Labels)) {
				if name != "alertname" {
					labels = append(labels, name+"="+a.Labels[name])
				}
			}
			t.row(a.Labels["alertname"], a.Status.State, a.StartsAt.Local().Format(time.DateTime), strings.Join(receivers, ","), strings.Join(labels, " "))
		}
	})
}

func (c *invocation) testPager(args []string) error {
	alert := pagerapi.PostableAlert{
		Labels:      map[string]string{"alertname": "TidemarkTest"},
		Annotations: map[string]string{"summary": "This is a test, from \"tidemark pager test\"."},
	}
	for _, arg := range args {
		name, value, ok := strings.Cut(arg, "=")
		if !ok {
			return misuse("%q is not like team=db", arg)
		}
		alert.Labels[name] = value
	}
	if err := c.postJSON(pagerAPI+"/alerts", []pagerapi.PostableAlert{alert}); err != nil {
		return err
	}
	return c.show(alert, func(t table) {
		t.printf("It fires, and pages after its route's group_wait. \"tidemark pager\" then shows whether the receiver took it.")
	})
}

func (c *invocation) tryReceiver(name string, labels []string) error {
	if len(labels) > 0 {
		return misuse("labels choose a route, and --receiver passes all routes; give one or the other")
	}
	trials, err := call[[]pagerapi.Trial](c, http.MethodPost, pagerapi.TrialPath+"?receiver="+url.QueryEscape(name), nil)
	if err != nil {
		return err
	}
	err = c.show(trials, func(t table) {
		for _, trial := range trials {
			t.row(trial.Integration, cmp.Or(trial.Error, "took the test"))
		}
	})
	if err == nil && (len(trials) == 0 || slices.ContainsFunc(trials, func(t pagerapi.Trial) bool { return t.Error != "" })) {
		return attention("%s has an integration that fails, or has none", name)
	}
	return err
}

// postJSON is call for a route that answers with no body.
func (c *invocation) postJSON(path string, request any) error {
	body, err := json.Marshal(request)
	if err == nil {
		_, err = c.send(http.MethodPost, path, body)
	}
	return err
}
