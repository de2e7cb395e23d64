package cli

import (
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/access"
	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

func tokenCommand(c *invocation) *cobra.Command {
	var grant access.Grant
	create := action("create", "Create a token, and print it this once", 0, 0, func([]string) error {
		return c.createToken(grant)
	})
	create.Example = "  tidemark token create --tenant team-a --scopes write --name agents"
	create.Flags().StringSliceVar(&grant.Scopes, "scopes", nil, "some of write, read, rules, dashboards, delete and manage, with --tenant; or metrics, usage, standby or admin")
	create.Flags().Var(&grant.ExpiresIn, "expires-in", "how long it is valid, such as 90d (default: for ever)")
	create.Flags().StringVar(&grant.Name, "name", "", "what it is for")
	create.Flags().StringVar(&grant.Selector, "selector", "", `the only series that it may read, such as '{job="shop"}'`)

	cmd := action("token", "Create, list and revoke tokens", 0, 0, c.listTokens)
	cmd.AddCommand(
		create,
		action("list", "List the tokens; with --tenant, only that tenant's", 0, 0, c.listTokens),
		action("revoke ID", "Revoke a token, and suspend those that it has made", 1, 1, c.revokeToken),
		action("revoke-person NAME", "Revoke the sign-ins of a subject or an email address, and suspend the tokens that they have made",
			1, 1, c.revokePerson),
		action("adopt ID...", "Become the maker of tokens, so that they outlast the one that made them", 1, math.MaxInt, c.adoptTokens),
		action("confirm [ID...]", "Give restored tokens all their scopes back: those named, or all, or with --tenant that tenant's",
			0, math.MaxInt, c.confirmTokens),
		action("import FOLDER", "Import the tokens from a data folder of Tidemark b60e70b", 1, 1, c.importTokens),
	)
	return cmd
}

// atTokens calls the administrator's endpoint or, if the caller is no administrator, that of its own tenant.
func atTokens[Answer any](call func(path string) (Answer, error)) (Answer, error) {
	answer, err := call("/admin/tokens")
	if client.StatusOf(err) == http.StatusForbidden {
		return call("/api/v1/tokens")
	}
	return answer, err
}

func (c *invocation) createToken(grant access.Grant) error {
	grant.Tenant = c.cluster.Tenant
	issued, err := atTokens(func(path string) (access.Issued, error) {
		return call[access.Issued](c, http.MethodPost, path, grant)
	})
	if err != nil {
		return err
	}
	return c.show(issued, func(t table) { t.row(issued.Secret) })
}

// tokens returns all tokens, or with --tenant those of that tenant.
func (c *invocation) tokens() ([]catalog.Token, error) {
	return atTokens(func(path string) ([]catalog.Token, error) {
		if c.tenantFlag {
			path += "?tenant=" + url.QueryEscape(c.cluster.Tenant)
		}
		return getAll[catalog.Token](c, path)
	})
}

func (c *invocation) listTokens([]string) error {
	tokens, err := c.tokens()
	if err != nil {
		return err
	}
	return c.show(tokens, func(t table) {
		t.row("ID", "NAME", "TENANT", "SCOPES", "CREATED", "EXPIRES", "MADE BY")
		for _, x := range tokens {
			expires := "never"
			if x.ExpiresAt != 0 {
				expires = time.UnixMilli(x.ExpiresAt).Format(time.DateTime)
			}
			scopes := strings.TrimSpace(strings.Join(x.Scopes, ",") + " " + x.Selector)
			if x.Suspended {
				scopes += " (suspended)"
			}
			if x.Unconfirmed {
				scopes += " (unconfirmed)"
			}
			t.row(x.ID, x.Name, x.Tenant, scopes, time.UnixMilli(x.CreatedAt).Format(time.DateTime), expires, x.MadeBy)
		}
	})
}

func (c *invocation) revokeToken(args []string) error {
	id := args[0]
	if c.tenantFlag {
		tokens, err := c.tokens()
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(tokens, func(t catalog.Token) bool { return t.ID == id }) {
			return fmt.Errorf("tenant %s has no token %s", c.cluster.Tenant, id)
		}
	}
	revoke := func(path string) ([]byte, error) { return c.send(http.MethodDelete, path+"/"+url.PathEscape(id), nil) }
	if _, err := atTokens(revoke); err != nil {
		return err
	}
	return c.showRevoked("Token", id)
}

func (c *invocation) revokePerson(args []string) error {
	if _, err := c.send(http.MethodDelete, "/admin/people/"+pathSegment(args[0]), nil); err != nil {
		return err
	}
	return c.showRevoked("Every sign-in so far of", args[0])
}

func (c *invocation) showRevoked(what, name string) error {
	tokens, _ := c.tokens() // The caller may have revoked its own.
	var suspended []string
	for _, token := range tokens {
		if token.Suspended {
			suspended = append(suspended, token.ID)
		}
	}
	return c.show(map[string]string{"revoked": name}, func(t table) {
		t.printf("%s %s is revoked.", what, name)
		if len(suspended) > 0 {
			t.printf("These are suspended, and get 503 until you revoke them or run tidemark token adopt: %s", strings.Join(suspended, " "))
		}
	})
}

func (c *invocation) adoptTokens(ids []string) error {
	done, err := atTokens(func(path string) (access.Named, error) {
		return call[access.Named](c, http.MethodPost, path+"/adopt", access.Named{IDs: ids})
	})
	if err != nil {
		return err
	}
	return c.show(done, func(t table) { t.printf("Adopted %s.", plural(len(done.IDs), "token")) })
}

func (c *invocation) confirmTokens(ids []string) error {
	tokens, err := c.tokens()
	if err != nil {
		return err
	}
	for _, id := range ids {
		if c.tenantFlag && !slices.ContainsFunc(tokens, func(t catalog.Token) bool { return t.ID == id }) {
			return fmt.Errorf("tenant %s has no token %s", c.cluster.Tenant, id)
		}
	}
	asked := access.Named{IDs: append([]string{}, ids...)}
	for _, t := range tokens {
		if len(ids) == 0 && t.Unconfirmed {
			asked.IDs = append(asked.IDs, t.ID)
		}
	}
	done, err := call[access.Named](c, http.MethodPost, "/admin/tokens/confirm", asked)
	if err != nil {
		return err
	}
	return c.show(done, func(t table) { t.printf("Confirmed %s.", plural(len(done.IDs), "token")) })
}

// importTokens may be run again after a failure, since the cluster takes the same token twice.
func (c *invocation) importTokens(args []string) error {
	tokens, err := c.readTokens(args[0])
	if err != nil {
		return fmt.Errorf("cannot read %s as a data folder of Tidemark b60e70b: %w", args[0], err)
	}
	if c.tenantFlag {
		tokens = slices.DeleteFunc(tokens, func(t catalog.Token) bool { return t.Tenant != c.cluster.Tenant })
	}
	named := map[string]bool{"": true}
	var revoked []string
	for _, token := range tokens {
		if !named[token.Tenant] && slices.Contains(token.Scopes, string(rest.Write)) {
			if err := c.keepOldestNames(token.Tenant); err != nil {
				return fmt.Errorf("the settings of tenant %s: %w", token.Tenant, err)
			}
			named[token.Tenant] = true
		}
		if _, err := call[catalog.Token](c, http.MethodPost, "/admin/tokens/import", token); hasStatus(err, http.StatusGone) {
			revoked = append(revoked, token.ID)
		} else if err != nil {
			return fmt.Errorf("token %s: %w", token.ID, err)
		}
	}
	imported := len(tokens) - len(revoked)
	err = c.show(map[string]int{"imported": imported}, func(t table) { t.printf("Tokens imported: %d.", imported) })
	if err == nil && len(revoked) > 0 {
		return attention("these tokens have been revoked here, and stay so: %s", strings.Join(revoked, ", "))
	}
	return err
}

// keepOldestNames must precede the import of a tenant's tokens, since its senders may come before the restore.
func (c *invocation) keepOldestNames(id string) error {
	path := "/admin/tenants/" + pathSegment(id)
	t, err := get[adminapi.Tenant](c, path)
	if hasStatus(err, http.StatusNotFound) {
		t.Settings, err = get[tenant.Settings](c, "/admin/tenants/"+tenant.Template)
	}
	if changes := t.OldestNames(t.Overridden); err == nil && len(changes) > 0 {
		_, err = call[adminapi.Tenant](c, http.MethodPut, path, changes)
	}
	return err
}
