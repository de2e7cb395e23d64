// Package serieslimit tells a tenant that one of its senders is stuck on max_series, and how to free it.
//
// A sender retries a refused request for ever, and all its other data waits behind that request. The tenant's own
// rules cannot report this, because they wait for the same data, so Tidemark raises TidemarkSeriesLimit itself.
//
// Every refusal is already in the logs of the tenant's partitions, as a trouble of the watermark. The alert fires while
// such a trouble is open in the tenant's first partition, whose leader sends it.
//
// A tenant that frees its sender by rejecting series loses them, so TidemarkSeriesRejected fires for as long as it
// does.
package serieslimit

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/link"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler/announce"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const alertName = "TidemarkSeriesLimit"

// Config is what Watch needs.
type Config struct {
	Replicas *partition.Set
	Tenant   func(id string) (*tenant.Tenant, bool)
	Notifier *notify.Client
	// RejectingTenants lists those that have a rejection at a time.
	RejectingTenants func(at int64) []*tenant.Tenant
	// Link is the address of the UI.
	Link  string
	Clock clock.Clock
}

// Watch raises and resolves both alerts until ctx ends.
func Watch(ctx context.Context, cfg Config) error {
	role := func(n announce.Notice) announce.Role {
		if replica, ok := cfg.Replicas.Get(n.Partition); ok {
			return announce.RoleOfReplica(replica.Status().Leading)
		}
		return announce.Blind
	}
	stuck, rejecting := announce.New(cfg.Notifier, cfg.Clock, role), announce.New(cfg.Notifier, cfg.Clock, role)
	announce.KeepInLogs(stuck, alertName, cfg.Replicas.All)
	announce.KeepInLogs(rejecting, rejectedName, cfg.Replicas.All)
	for clock.Sleep(ctx, announce.Every) {
		stuck.Announce(ctx, cfg.Clock.Now().UnixMilli(), cfg.stuck())
		rejecting.Announce(ctx, cfg.Clock.Now().UnixMilli(), cfg.rejecting())
	}
	return nil
}

func (cfg Config) stuck() (notices []announce.Notice) {
	for _, replica := range cfg.Replicas.All() {
		for id, cause := range replica.Watermark().RefusedBy(limits.MaxSeries) {
			if t, ok := cfg.Tenant(id); ok && t.Layout.First() == replica.ID() {
				notices = append(notices, announce.Notice{Tenant: id, Partition: replica.ID(), Alert: notify.Alert{
					Labels:      model.FromStrings("alertname", alertName, "severity", "critical"),
					Annotations: cfg.annotations(t, cause), StartsAt: cause.Since,
				}})
			}
		}
	}
	return notices
}

func (cfg Config) annotations(t *tenant.Tenant, c watermark.Cause) model.Labels {
	return model.FromStrings(
		"summary", fmt.Sprintf("Sender %s is stuck: tenant %s has no room for new series like %s. All its newer data waits, and so do the alerts that read it.",
			c.Sender, t.ID, c.NewSeries),
		"sender", c.Sender,
		"series", c.NewSeries.String(),
		"cause", rpc.Anonymize(c.Detail),
		"remedy", Remedy(t, c),
		"link", link.Site{URL: cfg.Link, Tenant: t.ID}.Alerts(),
	)
}

// Remedy says how a tenant can end what holds its watermark. It is empty unless that is max_series, and the tenant has
// yet to act.
func Remedy(t *tenant.Tenant, c watermark.Cause) string {
	metrics := c.NewSeries.Metrics()
	one := len(metrics) == 1
	if c.Limit != limits.MaxSeries || t.Settings.OverSeriesLimit == tenant.Reject || (one && t.Settings.Rejects([]byte(metrics[0]))) {
		return ""
	}
	command := "tidemark tenant reject --tenant " + Quote(t.ID)
	if one {
		command += " " + Quote(metrics[0])
	}
	return "Have max_series raised. Or set max_series_per_metric, or drop series and get their room back with " +
		"metric_relabel_configs, both by tidemark settings. Or give up those series: " + command
}

var plainWord = regexp.MustCompile(`^\w[\w.:-]*$`)

// Quote makes a name safe to paste into a shell. Whoever can write a point can choose a metric's name.
func Quote(name string) string {
	if plainWord.MatchString(name) {
		return name
	}
	return "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
}
