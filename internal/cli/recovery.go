package cli

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/client"
)

// openRecoveries finds none at a node of the last release.
func (c *invocation) openRecoveries() ([]adminapi.OpenRecovery, error) {
	open, err := get[[]adminapi.OpenRecovery](c, "/admin/recovery/open")
	if client.StatusOf(err) == http.StatusNotFound {
		return nil, nil
	}
	return open, err
}

// recoveryWarnings is for the status, since the cluster looks well while its tenants' recording rules wait.
func (c *invocation) recoveryWarnings() []string {
	open, _ := c.openRecoveries() // The rest of the status says what is down.
	if len(open) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("a recovery is open for %s; restore what you can, and then set loss_accepted_until", nameTenants(open))}
}

// checkAcceptedByAll follows a new loss_accepted_until of the template. A tenant's own value may date from an earlier loss, or
// may be meant to keep its recovery open, so the operator is told.
func (c *invocation) checkAcceptedByAll() error {
	open, err := c.openRecoveries()
	if open = slices.DeleteFunc(open, func(r adminapi.OpenRecovery) bool { return !r.HasOwnValue }); len(open) == 0 {
		return err
	}
	return attention("a recovery stays open where a tenant has a loss_accepted_until of its own: %s; "+
		"to end it, run tidemark tenant set TENANT loss_accepted_until=null", nameTenants(open))
}

func nameTenants(open []adminapi.OpenRecovery) string {
	var names []string
	for _, r := range open[:min(len(open), shownRows)] {
		names = append(names, r.Tenant)
	}
	text := strings.Join(names, ", ")
	if more := len(open) - len(names); more > 0 {
		text += fmt.Sprintf(" and %d more, which GET /admin/recovery/open lists", more)
	}
	return text
}
