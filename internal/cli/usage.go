package cli

import (
	"net/url"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/harborlight/tidemark/internal/api/adminapi"
)

func (c *invocation) listUsage() error {
	path := "/admin/usage"
	if c.tenantFlag {
		path += "?prefix=" + url.QueryEscape(c.cluster.Tenant)
	}
	all, err := getAll[adminapi.TenantUsage](c, path)
	if err != nil {
		return err
	}
	all = slices.DeleteFunc(all, func(u adminapi.TenantUsage) bool { return c.tenantFlag && u.Tenant != c.cluster.Tenant })
	count := func(n uint64) string { return humanize.Comma(int64(n)) }
	err = c.show(all, func(t table) {
		t.row("TENANT", "SERIES", "STORED", "POINTS", "WRITES", "REFUSED", "QUERIES")
		for _, u := range all {
			t.row(u.Tenant, count(uint64(u.ActiveSeries)), byteSize(u.StoredBytes),
				count(u.Points), count(u.Writes), count(u.RefusedWrites), count(u.Queries))
		}
	})
	if err == nil && slices.ContainsFunc(all, func(u adminapi.TenantUsage) bool { return !u.Complete }) {
		return attention(shortUsage)
	}
	return err
}
