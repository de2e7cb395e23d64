// Package cli holds the everyday commands: status, query, tenant, rules, node, upgrade, token, backup, restore, import and export.
//
// They are clients of the HTTP API like any other. Each prints a table for
// people, or with --json what a script needs, and ends with one of the exit codes below.
package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

// The exit codes of the program, beside 0.
const (
	Failed = 1
	Misuse = 2
	// Attention says that the command worked and found a problem: a node is down, an answer is incomplete, or rules
	// differ.
	Attention = 3
)

// Exit is an error with an exit code other than Failed.
type Exit struct {
	Code int
	Err  error
}

func (e *Exit) Error() string { return e.Err.Error() }

func attention(format string, args ...any) error {
	return &Exit{Attention, fmt.Errorf(format, args...)}
}

func misuse(format string, args ...any) error { return &Exit{Misuse, fmt.Errorf(format, args...)} }

// A TokenReader returns the tokens in a data folder, for "tidemark token import".
type TokenReader func(folder string) ([]catalog.Token, error)

// Commands returns the commands.
func Commands(readTokens TokenReader) []*cobra.Command {
	var commands []*cobra.Command
	for _, build := range []func(*invocation) *cobra.Command{
		statusCommand, queryCommand, deleteCommand, tenantCommand, rulesCommand, pagerCommand, silenceCommand,
		nodeCommand, releaseCommand, upgradeCommand, tokenCommand, settingsCommand, queriesCommand, metricsCommand, budgetsCommand,
		starterCommand, hostsCommand, applyCommand, diffCommand,
		backupCommand, restoreCommand, importCommand, exportCommand, followCommand, promoteCommand,
	} {
		c := &invocation{readTokens: readTokens}
		cmd := build(c)
		c.bind(cmd)
		commands = append(commands, cmd)
	}
	return commands
}

// requestTimeout is how long a node may take over one request.
const requestTimeout = 5 * time.Minute

// An invocation is one run of a command.
type invocation struct {
	cluster    client.Cluster
	json       bool
	secretsKey string
	// tenantFlag is true if --tenant was given. TIDEMARK_TENANT is only a default, which a command may have no use for.
	tenantFlag bool
	readTokens TokenReader

	ctx      context.Context
	out, log io.Writer
}

func (c *invocation) bind(cmd *cobra.Command) {
	f := cmd.PersistentFlags()
	f.StringVar(&c.cluster.URL, "url", cmp.Or(os.Getenv("TIDEMARK_URL"), "http://127.0.0.1:9400"), "any node (TIDEMARK_URL)")
	f.StringVar(&c.cluster.Tenant, "tenant", os.Getenv("TIDEMARK_TENANT"),
		"the tenant, unless the token names one (TIDEMARK_TENANT)")
	f.StringVar(&c.cluster.Token, "token", "", "the credential (TIDEMARK_TOKEN)")
	f.BoolVar(&c.json, "json", false, "print JSON")
	cmd.PersistentPreRun = func(cmd *cobra.Command, _ []string) {
		c.ctx = cmd.Context()
		c.out = cmd.OutOrStdout()
		c.log = plainText{cmd.ErrOrStderr()}
		c.tenantFlag = cmd.Flags().Changed("tenant") && c.cluster.Tenant != ""
		c.cluster.Token = cmp.Or(c.cluster.Token, os.Getenv("TIDEMARK_TOKEN"))
		c.cluster.URL = strings.TrimSuffix(c.cluster.URL, "/")
		if !strings.Contains(c.cluster.URL, "://") {
			c.cluster.URL = "http://" + c.cluster.URL
		}
	}
}

// refuseTenantFlag returns an error if --tenant was given to a command that acts on more than that tenant.
func (c *invocation) refuseTenantFlag(why string) error {
	if c.tenantFlag {
		return misuse("%s; leave out --tenant", why)
	}
	return nil
}

// checkTenantFlag returns an error if --tenant contradicts the tenant that an argument names.
func (c *invocation) checkTenantFlag(id string) error {
	if c.tenantFlag && c.cluster.Tenant != id {
		return misuse("--tenant names %s, but the command is for %s; name one tenant", c.cluster.Tenant, id)
	}
	return nil
}

// many is the most arguments of a command that takes any number.
const many = math.MaxInt

// action makes a command that takes from least to most arguments.
func action(use, short string, least, most int, run func(args []string) error) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) < least || len(args) > most {
				return misuse("usage: %s; --help says more", cmd.UseLine())
			}
			return run(args)
		},
	}
}

func (c *invocation) send(method, path string, body []byte, headers ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	return c.cluster.Send(ctx, method, path, body, headers...)
}

func call[Answer any](c *invocation, method, path string, request any) (answer Answer, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	err = c.cluster.Call(ctx, method, path, request, &answer)
	return answer, err
}

func get[Answer any](c *invocation, path string) (Answer, error) {
	return call[Answer](c, http.MethodGet, path, nil)
}

func getAll[Item any](c *invocation, path string) ([]Item, error) {
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	return client.GetAll[Item](ctx, c.cluster, path)
}

// show prints v with --json, and otherwise what forPeople writes.
func (c *invocation) show(v any, forPeople func(t table)) error {
	if c.json {
		encoder := json.NewEncoder(c.out)
		encoder.SetIndent("", "  ")
		return encoder.Encode(v)
	}
	t := table{tabwriter.NewWriter(c.out, 0, 0, 2, ' ', 0)}
	forPeople(t)
	return t.Flush()
}

// A table lines up the cells of consecutive rows.
type table struct{ *tabwriter.Writer }

// row writes one line. Labels and rules come from tenants, so control characters never reach the terminal.
func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = oneLine(fmt.Sprint(cell))
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

// printf writes a row of one cell.
func (t table) printf(format string, args ...any) { t.row(fmt.Sprintf(format, args...)) }

// plural gives "1 point" or "2,000 points".
func plural(n int, thing string) string {
	return humanize.Comma(int64(n)) + " " + english.PluralWord(n, thing, "")
}

func byteSize(n int64) string { return humanize.IBytes(uint64(n)) }

func unixTime(seconds float64) time.Time { return time.UnixMilli(int64(seconds*1000 + 0.5)) }

// ago says how long before now a time in Unix seconds is.
func ago(seconds float64) string {
	if seconds == 0 {
		return "unknown"
	}
	return time.Since(unixTime(seconds)).Round(time.Second).String() + " ago"
}
