package cli

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/clock"
)

const nodesAreShared = "nodes serve all tenants"

func nodeCommand(c *invocation) *cobra.Command {
	list := func([]string) error {
		if err := c.refuseTenantFlag(nodesAreShared); err != nil {
			return err
		}
		nodes, err := get[[]adminapi.Node](c, "/admin/nodes")
		if err != nil {
			return err
		}
		return c.show(nodes, func(t table) { printNodes(t, nodes) })
	}
	cmd := action("node", "List, drain and remove nodes", 0, 0, list)
	cmd.Long = cmd.Short + ".\n\nA NODE is its URL, or the start of its id. To add one, start it with --join."
	cmd.AddCommand(action("list", "List the nodes", 0, 0, list), deadCommand(c))
	for _, change := range []nodeChange{
		{"drain", "Move all replicas off a node, which stays a member", http.MethodPost, "/drain", "draining"},
		{"remove", "Move all replicas off a node, dead or alive, and let it go", http.MethodDelete, "", "leaving"},
		{"resume", "Give a drained node replicas again", http.MethodPost, "/resume", ""},
	} {
		var detach bool
		sub := action(change.name+" NODE", change.short, 1, 1, func(args []string) error {
			return c.changeNode(args[0], change, detach)
		})
		if change.passing != "" {
			sub.Flags().BoolVar(&detach, "no-wait", false, "return at once; the cluster carries on by itself")
		}
		cmd.AddCommand(sub)
	}
	return cmd
}

type nodeChange struct {
	name, short    string
	method, suffix string
	// passing is the node's state while the change is under way.
	passing string
}

func printNodes(t table, nodes []adminapi.Node) {
	t.row("ID", "URL", "STATE", "ZONE", "REPLICAS", "LEADERS", "MOVING", "STORED", "FREE", "RELEASE")
	for _, n := range nodes {
		moving := ""
		if n.Arriving+n.Leaving > 0 {
			moving = fmt.Sprintf("+%d -%d", n.Arriving, n.Leaving)
		}
		t.row(n.ID, n.URL, n.State, n.Zone, n.Replicas, n.Leaders, moving, byteSize(n.DiskBytes), byteSize(n.DiskFreeBytes), n.Release)
	}
}

// findNode takes a node's URL, or the start of its ID.
func findNode(nodes []adminapi.Node, name string) (adminapi.Node, error) {
	var named []adminapi.Node
	for _, n := range nodes {
		if n.URL == name || strings.HasPrefix(n.ID.String(), name) {
			named = append(named, n)
		}
	}
	if len(named) != 1 {
		return adminapi.Node{}, misuse("%q names %d nodes; give one URL or id from tidemark node list", name, len(named))
	}
	return named[0], nil
}

func (c *invocation) changeNode(name string, change nodeChange, detach bool) error {
	if err := c.refuseTenantFlag(nodesAreShared); err != nil {
		return err
	}
	nodes, err := get[[]adminapi.Node](c, "/admin/nodes")
	if err != nil {
		return err
	}
	node, err := findNode(nodes, name)
	if err != nil {
		return err
	}
	// A node that is removed stops, so another must report on it.
	other := slices.IndexFunc(nodes, func(n adminapi.Node) bool { return n.State == "up" && n.ID != node.ID })
	if c.cluster.URL == node.URL && other >= 0 {
		c.cluster.URL = nodes[other].URL
	}
	if _, err := c.send(change.method, "/admin/nodes/"+node.ID.String()+change.suffix, nil); err != nil {
		return err
	}
	for {
		before := node.Replicas
		nodes, err = get[[]adminapi.Node](c, "/admin/nodes")
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(nodes, func(n adminapi.Node) bool { return n.ID == node.ID }); i >= 0 {
			node = nodes[i]
		} else {
			node.State = "removed"
			node.Replicas = 0
		}
		if node.Replicas != before {
			fmt.Fprintf(c.log, "it holds %s\n", plural(node.Replicas, "replica"))
		}
		if detach || node.State != change.passing {
			return c.show(node, func(t table) { t.row(node.URL + " is " + node.State + ".") })
		}
		if !clock.Sleep(c.ctx, time.Second) {
			return fmt.Errorf("%s is still %s; the cluster carries on by itself", node.URL, node.State)
		}
	}
}
