package cli

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/access"
	"github.com/harborlight/tidemark/internal/api/starter"
)

const dashboardsPath = "/api/v1/dashboards"

func starterCommand(c *invocation) *cobra.Command {
	cmd := &cobra.Command{Use: "starter", Short: "Set up an agent, and install alerts and a dashboard for hosts"}
	cmd.Example = "  tidemark starter agent prometheus > agent.sh\n  tidemark starter install"
	var replace bool
	install := action("install", "Install the hosts' alerts and dashboard", 0, 0, func([]string) error { return c.installStarter(replace) })
	install.Flags().BoolVar(&replace, "replace", false, "also replace those that are there already, with any edits")
	cmd.AddCommand(install,
		action("files DIR", "Write the alerts and the dashboard into a folder, for tidemark apply", 1, 1, func(args []string) error {
			return os.CopyFS(args[0], starter.Folder())
		}),
		action("agent prometheus|vmagent|collector", "Make a token, and print a script that starts an agent on a host", 1, 1, c.printAgent))
	return cmd
}

func (c *invocation) starterPack() (starter.Pack, error) {
	address, err := url.Parse(c.cluster.URL)
	if err != nil {
		return starter.Pack{}, misuse("--url is not like https://tidemark.example")
	}
	address.User = nil // Its password is the caller's own token, which must not go to every host.
	answer, err := get[struct{ Data starter.Pack }](c, starter.PackPath+"?url="+url.QueryEscape(address.String()))
	return answer.Data, err
}

func (c *invocation) printAgent(args []string) error {
	pack, err := c.starterPack()
	if err != nil {
		return err
	}
	script, ok := pack.Agents[args[0]]
	if !ok {
		return misuse("there is no agent %q; name one of %s", args[0], strings.Join(slices.Sorted(maps.Keys(pack.Agents)), ", "))
	}
	if pack.NeedsToken {
		grant := access.Grant{Name: "agents", Scopes: []string{"write"}}
		made, err := call[access.Issued](c, http.MethodPost, "/api/v1/tokens", grant)
		if hasStatus(err, http.StatusForbidden) { // A node of the last release refuses this field, so only those who need it send it.
			grant.AtMostAsMaker = true
			made, err = call[access.Issued](c, http.MethodPost, "/api/v1/tokens", grant)
		}
		if err != nil {
			return fmt.Errorf("making the agents' token: %w", err)
		}
		script = strings.ReplaceAll(script, starter.TokenMark, made.Secret)
		fmt.Fprintf(c.log, "The script holds the new token %s, which may only write. All your hosts can share it.\n", made.ID)
		if made.ExpiresAt != 0 {
			fmt.Fprintf(c.log, "It expires with yours, at %s. Give the hosts another before then.\n", time.UnixMilli(made.ExpiresAt).Format(time.DateTime))
		}
	}
	if c.json {
		return c.show(map[string]string{"script": script}, nil)
	}
	_, err = fmt.Fprint(c.out, script)
	return err
}

func (c *invocation) installStarter(replace bool) error {
	pack, err := c.starterPack()
	if err != nil {
		return err
	}
	var condition []string
	if !replace {
		condition = []string{"If-None-Match", "*"}
	}
	outcomes := map[string]string{}
	put := func(what, method, path, body string) error {
		_, err := c.send(method, path, []byte(body), condition...)
		if outcomes[what] = "installed"; hasStatus(err, http.StatusPreconditionFailed) {
			outcomes[what] = "kept"
		} else if err != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
		return nil
	}
	for name, text := range pack.Groups {
		if err := put("rules "+pack.Namespace+"/"+name, http.MethodPost, rulesPath+"/"+pack.Namespace, text); err != nil {
			return err
		}
	}
	for id, text := range pack.Dashboards {
		if err := put("dashboard "+id, http.MethodPut, dashboardsPath+"/"+id, text); err != nil {
			return err
		}
	}
	return c.show(outcomes, func(t table) {
		for _, what := range slices.Sorted(maps.Keys(outcomes)) {
			t.row(outcomes[what], what)
		}
	})
}

func hostsCommand(c *invocation) *cobra.Command {
	var state string
	var top int
	cmd := action("hosts [TEXT]", "List hosts as alive, awaited, dead or retired; exits with 3 if any is dead or awaited", 0, 1, func(args []string) error {
		return c.listHosts(url.Values{"search": args, "state": {state}, "limit": {strconv.Itoa(top)}})
	})
	cmd.Flags().StringVar(&state, "state", "", "list only those that are "+strings.Join(starter.States(), ", or "))
	cmd.Flags().IntVar(&top, "top", 100, "how many to list, the most urgent first")
	cmd.AddCommand(action("retire HOST...", "Stop paging for hosts that are gone, or about to be", 1, many, func(names []string) error {
		if err := c.postJSON(starter.RetirePath, starter.Retirement{Hosts: names}); err != nil {
			return err
		}
		return c.show(starter.Retirement{Hosts: names}, func(t table) {
			t.printf("Retired %s. A host that comes back is watched again.", plural(len(names), "host"))
		})
	}))
	return cmd
}

func (c *invocation) listHosts(query url.Values) error {
	answer, err := get[struct{ Data starter.Hosts }](c, starter.HostsPath+"?"+query.Encode())
	if err != nil {
		return err
	}
	found := answer.Data
	err = c.show(found, func(t table) {
		t.row("HOST", "STATE", "LAST SEEN")
		for _, h := range found.Hosts {
			t.row(h.Name, h.State, ago(h.LastSeen))
		}
		var counts []string
		for _, state := range starter.States() {
			counts = append(counts, fmt.Sprint(found.Counts[state], " ", state))
		}
		t.printf("%s.", strings.Join(counts, ", "))
	})
	switch silent := found.Counts[starter.Dead] + found.Counts[starter.Awaited]; {
	case err != nil:
		return err
	case len(found.Warnings) > 0:
		return attention("%s", strings.Join(found.Warnings, "; "))
	case silent > 0:
		return attention("%s silent", plural(silent, "host"))
	}
	return nil
}
