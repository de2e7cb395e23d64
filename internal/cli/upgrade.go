package cli

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/clock"
)

const upgradePath = "/admin/upgrade"

func upgradeCommand(c *invocation) *cobra.Command {
	cmd := action("upgrade", "Show how far an upgrade has come, and finalize it", 0, 0, c.showUpgrade)
	cmd.Long = cmd.Short + `.

To upgrade, restart the nodes with the new release, one at a time. They can go
back in the same way until the upgrade is finalized.`
	cmd.AddCommand(action("finalize", "Start to use the new release's formats; there is no going back after this", 0, 0, c.finalize))
	return cmd
}

func (c *invocation) showUpgrade([]string) error {
	if err := c.refuseTenantFlag(nodesAreShared); err != nil {
		return err
	}
	u, err := get[adminapi.Upgrade](c, upgradePath)
	if err != nil {
		return err
	}
	return c.show(u, func(t table) { t.row(describeUpgrade(u)) })
}

func (c *invocation) finalize([]string) error {
	if err := c.refuseTenantFlag(nodesAreShared); err != nil {
		return err
	}
	u, err := call[adminapi.Upgrade](c, http.MethodPost, upgradePath+"/finalize", nil)
	for said := ""; err == nil && u.Stage == adminapi.Finalizing; {
		if now := describeUpgrade(u); now != said {
			fmt.Fprintln(c.log, now)
			said = now
		}
		if !clock.Sleep(c.ctx, time.Second) {
			return errors.New("the upgrade is still being finalized; the cluster carries on by itself")
		}
		u, err = get[adminapi.Upgrade](c, upgradePath)
	}
	if err != nil {
		return err
	}
	return c.show(u, func(t table) { t.row(describeUpgrade(u)) })
}

func describeUpgrade(u adminapi.Upgrade) string {
	const shownNodes = 3
	nodes := strings.Join(u.WaitingFor[:min(len(u.WaitingFor), shownNodes)], ", ")
	if len(u.WaitingFor) > shownNodes {
		nodes += fmt.Sprintf(" and %d more", len(u.WaitingFor)-shownNodes)
	}
	text := fmt.Sprintf("The cluster is at version %d.", u.ClusterVersion)
	switch u.Stage {
	case adminapi.Mixed:
		text += fmt.Sprintf(" Version %d needs a newer release on %s.", u.NewestVersion, nodes)
	case adminapi.Unfinalized:
		text += fmt.Sprintf(" All nodes support version %d, and can go back until you run: tidemark upgrade finalize", u.NewestVersion)
	case adminapi.Finalizing:
		text += fmt.Sprintf(" It is being finalized, and waits for %s.", nodes)
	}
	return text
}
