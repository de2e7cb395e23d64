// Package cli holds the everyday commands: status, query, tenant, rules, node, token, backup and restore.
//
// They are clients of the HTTP API like any other. Each prints a table for
// people, or with --json what a script needs, and ends with one of the exit codes below.
package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
)

// The exit codes of the program, beside 0.
const (
	Failed = 1
	Misuse = 2
	// Attention says that the command worked, and what it found is not well: a
	// node is down, an answer is incomplete, rules differ.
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

// Commands returns the commands.
func Commands() []*cobra.Command {
	var commands []*cobra.Command
	for _, build := range []func(*client) *cobra.Command{statusCommand, queryCommand, tenantCommand, rulesCommand, nodeCommand, tokenCommand, backupCommand, restoreCommand} {
		c := &client{}
		cmd := build(c)
		c.bind(cmd)
		commands = append(commands, cmd)
	}
	return commands
}

// A client is one run of a command.
type client struct {
	url, tenant, token string
	json               bool

	ctx      context.Context
	out, log io.Writer
}

func (c *client) bind(cmd *cobra.Command) {
	f := cmd.PersistentFlags()
	f.StringVar(&c.url, "url", cmp.Or(os.Getenv("TIDEMARK_URL"), "http://127.0.0.1:9400"), "any node (TIDEMARK_URL)")
	f.StringVar(&c.tenant, "tenant", os.Getenv("TIDEMARK_TENANT"), "the tenant, unless the token names one (TIDEMARK_TENANT)")
	f.StringVar(&c.token, "token", "", "the credential (TIDEMARK_TOKEN)")
	f.BoolVar(&c.json, "json", false, "print JSON")
	cmd.PersistentPreRun = func(cmd *cobra.Command, _ []string) {
		c.ctx, c.out, c.log = cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr()
		c.token = cmp.Or(c.token, os.Getenv("TIDEMARK_TOKEN"))
		if c.url = strings.TrimSuffix(c.url, "/"); !strings.Contains(c.url, "://") {
			c.url = "http://" + c.url
		}
	}
}

// action makes a command that takes between so many arguments; a negative most means any number.
func action(use, short string, least, most int, run func(args []string) error) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) < least || most >= 0 && len(args) > most {
				return misuse("usage: %s; --help says more", cmd.UseLine())
			}
			return run(args)
		},
	}
}

// A refusal is an answer other than 2xx.
type refusal struct {
	status  int
	message string
}

func (r *refusal) Error() string { return fmt.Sprintf("%s (HTTP %d)", r.message, r.status) }

func refusedWith(err error, status int) bool {
	r, ok := errors.AsType[*refusal](err)
	return ok && r.status == status
}

func (c *client) send(method, path string, body []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(c.ctx, method, c.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, misuse("--url: %v", err)
	}
	if c.tenant != "" {
		req.Header.Set("X-Scope-OrgID", c.tenant)
	}
	if c.token != "" {
		req.Header.Set("Authorization", "Bearer "+c.token)
	}
	resp, err := (&http.Client{Timeout: 5 * time.Minute}).Do(req)
	if err != nil {
		return nil, fmt.Errorf("cannot reach Tidemark; is --url right? %w", err)
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode/100 == 2 {
		return answer, err
	}
	var envelope struct{ Error string }
	_ = json.Unmarshal(answer, &envelope) // A proxy may answer in plain text.
	return nil, &refusal{resp.StatusCode, cmp.Or(envelope.Error, strings.TrimSpace(string(answer)))}
}

// call sends a body, if any, as JSON and decodes the answer.
func call[Answer any](c *client, method, path string, body any) (answer Answer, err error) {
	var data []byte
	if body != nil {
		if data, err = json.Marshal(body); err != nil {
			return answer, err
		}
	}
	if data, err = c.send(method, path, data); err != nil {
		return answer, err
	}
	if err := json.Unmarshal(data, &answer); err != nil {
		return answer, fmt.Errorf("%s does not answer as Tidemark does: %w", c.url, err)
	}
	return answer, nil
}

func get[Answer any](c *client, path string) (Answer, error) {
	return call[Answer](c, http.MethodGet, path, nil)
}

// show prints v with --json, and otherwise what forPeople writes.
func (c *client) show(v any, forPeople func(t table)) error {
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
		texts[i] = strings.Map(func(r rune) rune {
			if r < ' ' || 0x7f <= r && r < 0xa0 {
				return ' '
			}
			return r
		}, fmt.Sprint(cell))
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

func unixTime(seconds float64) time.Time { return time.UnixMilli(int64(seconds*1000 + 0.5)) }

// ago says how long before now a time in Unix seconds is.
func ago(seconds float64) string {
	if seconds == 0 {
		return "unknown"
	}
	return time.Since(unixTime(seconds)).Round(time.Second).String() + " ago"
}
