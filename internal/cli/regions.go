package cli

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/regions"
)

const (
	standbyPath = "/admin/standby"
	// standbyLagSeconds is how far behind a standby must be for that to be a problem.
	standbyLagSeconds = 30
)

// namedTenant refuses TIDEMARK_TENANT, with which a command that is meant for the cluster would quietly act on one tenant.
func (c *invocation) namedTenant() (string, error) {
	if c.cluster.Tenant != "" && !c.tenantFlag {
		return "", misuse("TIDEMARK_TENANT is set; give --tenant for that one tenant, or unset it for all")
	}
	id := c.cluster.Tenant
	c.cluster.Tenant = ""
	return id, nil
}

func followCommand(c *invocation) *cobra.Command {
	var request regions.FollowRequest
	var stop bool
	cmd := action("follow --from URL", "Make this cluster a standby of another, for all its tenants or for --tenant", 0, 0, func([]string) (err error) {
		if request.Tenant, err = c.namedTenant(); err != nil {
			return err
		} else if stop == (request.From != "") {
			return misuse("give either --from with the URL of the cluster to follow, or --stop")
		}
		var s regions.Status
		if stop {
			s, err = call[regions.Status](c, http.MethodDelete, standbyPath+"?tenant="+url.QueryEscape(request.Tenant), nil)
		} else {
			if request.Token = cmp.Or(request.Token, os.Getenv("TIDEMARK_FROM_TOKEN")); !strings.Contains(request.From, "://") {
				request.From = "http://" + request.From
			}
			s, err = call[regions.Status](c, http.MethodPut, standbyPath, request)
		}
		if err != nil {
			return err
		}
		return c.show(s, func(t table) {
			if what := cmp.Or(request.Tenant, "all tenants"); stop {
				t.printf("Stopped following %s. The copies stay standbys until you promote or delete them, or follow again.", what)
			} else if s.AddressOnly {
				t.printf("This cluster has taken over from the one at %s, and follows nothing new. It now asks that address to yield.", s.From)
			} else {
				t.printf("Following %s of %s. `tidemark status` shows how far the copy has come.", what, s.From)
			}
		})
	})
	cmd.Example = "  tidemark follow --url https://standby.example --from https://eu.tidemark.example --from-token TOKEN"
	cmd.Flags().StringVar(&request.From, "from", "", "the cluster to follow, as this one's nodes reach it")
	cmd.Flags().StringVar(&request.Token, "from-token", "", "an administrator's token of that cluster (TIDEMARK_FROM_TOKEN)")
	cmd.Flags().BoolVar(&stop, "stop", false, "stop following")
	return cmd
}

func promoteCommand(c *invocation) *cobra.Command {
	return action("promote", "Have this standby take over all the tenants that it follows, or --tenant", 0, 0, func([]string) error {
		id, err := c.namedTenant()
		if err != nil {
			return err
		}
		promoted, err := call[[]regions.TenantStatus](c, http.MethodPost, standbyPath+"/promote?tenant="+url.QueryEscape(id), nil)
		if err != nil {
			return err
		}
		slices.SortFunc(promoted, func(a, b regions.TenantStatus) int { return cmp.Compare(a.AsOf, b.AsOf) })
		return c.show(promoted, func(t table) {
			t.printf("Promoted %s. Point the senders at this cluster now; alerts wait for them.", plural(len(promoted), "tenant"))
			printCopies(t, promoted)
		})
	})
}

func printCopies(t table, tenants []regions.TenantStatus) {
	for _, s := range tenants[:min(len(tenants), shownRows)] {
		if s.AsOf == 0 {
			t.row("", s.Tenant, s.State, "its history has not been copied whole, and all its answers are marked")
		} else {
			t.row("", s.Tenant, s.State, fmt.Sprintf("copied as of %s, and complete up to %s", ago(s.AsOf), ago(s.Through)))
		}
	}
}

// addStandby finds nothing at a node of the last release.
func (c *invocation) addStandby(s *status) {
	standby, err := get[regions.Status](c, standbyPath)
	if err != nil || (standby.From == "" && len(standby.Tenants) == 0) {
		return
	}
	s.Standby, s.Problems = &standby, append(s.Problems, standby.Problems...)
	if standby.LagSeconds > standbyLagSeconds {
		s.Problems = append(s.Problems, fmt.Sprintf("the standby is %.0f s behind", standby.LagSeconds))
	}
}

func printStandby(t table, s *regions.Status) {
	if s == nil {
		return
	}
	count := map[string]int{}
	for _, own := range s.Tenants {
		count[own.State]++
	}
	if n := count[regions.Following]; n > 0 || s.All {
		lag := time.Duration(s.LagSeconds * float64(time.Second)).Round(100 * time.Millisecond)
		t.printf("This cluster is a standby of %s for %s, and is %s behind.", s.From, plural(n, "tenant"), lag)
	}
	if n := count[regions.Stopped]; n > 0 {
		t.printf("This cluster is a standby for %s, but is not copying. Run `tidemark follow`, or `tidemark promote`.", plural(n, "tenant"))
	}
	if n := count[regions.Promoted]; n > 0 {
		t.printf("%s may lack points since the promotion, until the old cluster is back or you set loss_accepted_until.", plural(n, "tenant"))
		if s.From != "" {
			t.printf("The old cluster is awaited at %s. If that no longer leads to it, give its address to `tidemark follow --from`.", s.From)
		}
	}
	printCopies(t, s.Tenants)
	t.row()
}
