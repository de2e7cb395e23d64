package cli

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/api/backupapi"
	"github.com/harborlight/tidemark/internal/api/watermarkapi"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/bootstrap"
	"github.com/harborlight/tidemark/internal/regions"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// lagSeconds is how far behind the foremost a partition must be to be called lagging.
	lagSeconds = 10
	shownRows  = 10
)

type status struct {
	// Nodes, Partitions and Upgrade are left out for a tenant's token.
	Nodes      []adminapi.Node      `json:"nodes,omitempty"`
	Partitions []adminapi.Partition `json:"partitions,omitempty"`
	Upgrade    adminapi.Upgrade     `json:"upgrade,omitzero"`
	Tenant     watermarkapi.Status  `json:"tenant,omitzero"`
	Standby    *regions.Status      `json:"standby,omitempty"`
	Problems   []string             `json:"problems"`
	// Warnings do not change the exit status.
	Warnings []string `json:"warnings,omitempty"`
}

func statusCommand(c *invocation) *cobra.Command {
	cmd := action("status", "Show the nodes, the partitions, and how far behind a tenant is and why", 0, 0, c.status)
	cmd.Long = cmd.Short + ".\n\nExits with 3 if a node is down or must go through another, a partition lags, the bucket has never worked, or the tenant's watermark is held."
	cmd.Example = "  tidemark status --tenant team-a"
	return cmd
}

func (c *invocation) status([]string) (err error) {
	s := status{Problems: []string{}}
	// A node without a majority may be unable to look up the tenant, just when the nodes are most worth showing.
	var unknown error
	s.Tenant, unknown = get[watermarkapi.Status](c, "/api/v1/watermark")
	if unknown != nil && client.StatusOf(unknown) != http.StatusServiceUnavailable {
		return unknown
	}
	s.Nodes, err = get[[]adminapi.Node](c, "/admin/nodes")
	if err == nil {
		s.Partitions, err = get[[]adminapi.Partition](c, "/admin/partitions")
	}
	if err == nil {
		s.Upgrade, err = get[adminapi.Upgrade](c, upgradePath)
	}
	if err != nil && client.StatusOf(err) != http.StatusForbidden {
		return err
	}
	if s.Nodes != nil && len(s.Tenant.HeldBy) > 0 {
		// An administrator is also told which nodes hold the watermark.
		path := "/admin/tenants/" + url.PathEscape(cmp.Or(c.cluster.Tenant, tenant.Default)) + "/watermark"
		if named, err := get[watermarkapi.Status](c, path); err == nil {
			s.Tenant = named
		}
	}
	for _, n := range s.Nodes {
		if n.State == "down" || n.State == "dead" {
			s.Problems = append(s.Problems, fmt.Sprintf("%s is %s", n.URL, n.State))
		}
		for _, d := range n.Detours {
			s.Problems = append(s.Problems, fmt.Sprintf("%s cannot reach %s %s, and goes through %s", n.URL, d.Kind, d.To, d.Through))
		}
		if len(n.Awaits) > 0 {
			s.Problems = append(s.Problems, fmt.Sprintf("%s cannot tell whether its disk is old until the nodes %v are started, "+
				"or given to tidemark recover --lost", n.URL, n.Awaits))
		}
		if n.Halted > 0 {
			s.Problems = append(s.Problems, fmt.Sprintf("%d of the replicas on %s cannot apply a log entry, as its log explains", n.Halted, n.URL))
		}
	}
	lacking := slices.IndexFunc(s.Nodes, func(n adminapi.Node) bool { return n.LacksExternalURL })
	if lacking >= 0 {
		s.Problems = append(s.Problems, s.Nodes[lacking].URL+" "+bootstrap.NoExternalURL)
	}
	if s.Nodes != nil {
		s.Warnings = append(zoneWarnings(s.Nodes), c.recoveryWarnings()...)
		if i := slices.IndexFunc(s.Nodes, func(n adminapi.Node) bool { return n.LacksAlertmanager }); i >= 0 {
			s.Warnings = append(s.Warnings, s.Nodes[i].URL+" "+noAlertmanager)
		}
		c.addStandby(&s)
		if bucket, err := get[backupapi.BucketCheck](c, "/admin/bucket/check"); err == nil && bucket.Error != "" {
			s.Problems = append(s.Problems, "the --bucket has not worked since this node started: "+bucket.Error)
		}
	}
	lagging := laggards(s.Partitions)
	if len(lagging) > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf("%d of %d partitions lag or have no leader", len(lagging), len(s.Partitions)))
	}
	if len(s.Tenant.HeldBy) > 0 {
		s.Problems = append(s.Problems, "the watermark is held")
	}
	if unknown != nil {
		s.Problems = append(s.Problems, "the watermark is unknown: "+unknown.Error())
	}
	if err := c.show(s, func(t table) { s.print(t, c.cluster.Tenant, lagging) }); err != nil || len(s.Problems) == 0 {
		return err
	}
	return attention("%s", strings.Join(s.Problems, "; "))
}

const noAlertmanager = "has no --alertmanager, so it tells nobody while most nodes are down; give it the operator's, or watch /-/ready from outside"

// zoneWarnings says so if the nodes' replicas could share a zone without anybody knowing.
func zoneWarnings(nodes []adminapi.Node) []string {
	named := len(slices.DeleteFunc(slices.Clone(nodes), func(n adminapi.Node) bool { return n.Zone == "" }))
	const consequence = "so the loss of one zone may take most replicas of a partition"
	switch {
	case len(nodes) == 1 || named == len(nodes):
		return nil
	case named == 0:
		return []string{"no node names a zone with --zone, " + consequence}
	}
	return []string{fmt.Sprintf("only %d of %d nodes name a zone with --zone, %s", named, len(nodes), consequence)}
}

// laggards returns the partitions in trouble, the worst first.
func laggards(partitions []adminapi.Partition) []adminapi.Partition {
	sorted := slices.SortedStableFunc(slices.Values(partitions), func(a, b adminapi.Partition) int {
		return cmp.Compare(a.Watermark, b.Watermark)
	})
	return slices.DeleteFunc(slices.Clone(sorted), func(p adminapi.Partition) bool {
		return p.Leader != 0 && p.Watermark > sorted[len(sorted)-1].Watermark-lagSeconds
	})
}

func (s status) print(t table, tenant string, lagging []adminapi.Partition) {
	if s.Nodes != nil {
		printNodes(t, s.Nodes)
		t.row()
		for _, line := range describeLoad(s.Nodes) {
			t.row(line)
		}
		for _, warning := range s.Warnings {
			t.printf("Warning: %s.", warning)
		}
		t.row(describeUpgrade(s.Upgrade))
		t.printf("%d of %d partitions are current.", len(s.Partitions)-len(lagging), len(s.Partitions))
		for _, p := range lagging[:min(len(lagging), shownRows)] {
			leader := "no leader"
			if p.Leader != 0 {
				leader = "led by " + p.Leader.String()
			}
			t.row("", fmt.Sprint("partition ", p.ID), leader, "watermark "+ago(p.Watermark))
		}
		t.row()
		printStandby(t, s.Standby)
	}
	if s.Tenant.HeldBy != nil {
		printWatermark(t, tenant, s.Tenant)
	}
}

func printWatermark(t table, tenant string, s watermarkapi.Status) {
	t.printf("%s is complete up to %s, with an allowed lateness of %gs.",
		cmp.Or(tenant, "The tenant"), ago(s.Watermark), s.LatenessSeconds)
	for _, cause := range s.HeldBy[:min(len(s.HeldBy), shownRows)] {
		t.row("", cause.Reason, fmt.Sprint("partition ", cause.Partition), "since "+ago(cause.Since), cause.Detail)
	}
	if len(s.HeldBy) > 0 && s.HeldBy[0].Sender != "" {
		t.printf("Alerts that read the awaited series wait. The others go on.")
	}
	for _, cause := range s.HeldBy {
		if cause.Remedy != "" {
			t.row()
			t.printf("Sender %s is stuck on new series like %s. %s", cause.Sender, cause.Series, cause.Remedy)
		}
	}
	for _, w := range s.Awaited {
		t.row()
		t.printf("Alerts wait because %s. %s", w.Summary, w.Remedy)
	}
	printRejected(t, adminapi.NewSeries{OverSeriesLimit: s.OverSeriesLimit, RejectedMetrics: s.RejectedMetrics})
}
