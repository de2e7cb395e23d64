package cli

import (
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/api/watermarkapi"
)

func releaseCommand(c *invocation) *cobra.Command {
	const short = "Stop waiting for one source, or for all; alerts may then fire on data that is only late"
	cmd := action("release [SOURCE]", short, 0, 1, func(args []string) error {
		path := "/api/v1/watermark/release?" + url.Values{"source": args}.Encode()
		s, err := call[watermarkapi.Status](c, http.MethodPost, path, nil)
		if err != nil {
			return err
		}
		return c.show(s, func(t table) { printWatermark(t, c.cluster.Tenant, s) })
	})
	cmd.Example = "  tidemark release --tenant team-a prometheus-eu"
	return cmd
}

func deadCommand(c *invocation) *cobra.Command {
	var zone string
	const short = "Stop waiting, in all tenants, for the hosts that fell silent with some nodes or a zone"
	cmd := action("dead [NODE...]", short, 0, many, func(args []string) error { return c.declareDead(args, zone) })
	cmd.Long = short + ".\n\nThe alerts about those hosts then page. The nodes stay members, and may come back."
	cmd.Example = "  tidemark node dead --zone eu-west-1c"
	cmd.Flags().StringVar(&zone, "zone", "", "all the nodes of this zone")
	return cmd
}

func (c *invocation) declareDead(names []string, zone string) error {
	if err := c.refuseTenantFlag(nodesAreShared); err != nil {
		return err
	}
	nodes, err := get[[]adminapi.Node](c, "/admin/nodes")
	if err != nil {
		return err
	}
	dead := watermarkapi.Dead{Zone: zone}
	for _, name := range names {
		node, err := findNode(nodes, name)
		if err != nil {
			return err
		}
		dead.Nodes = append(dead.Nodes, node.ID)
	}
	if dead, err = call[watermarkapi.Dead](c, http.MethodPost, "/admin/dead", dead); err != nil {
		return err
	}
	return c.show(dead, func(t table) {
		t.printf("No tenant waits any longer for the hosts that were lost with %s.", plural(len(dead.Nodes), "node"))
	})
}
