// Package serieslimit tells a tenant that one of its senders is stuck on max_series, and how to free it.
//
// A sender retries a refused request for ever, and all its other data waits behind that request. The tenant's own
// rules cannot report this, because they wait for the same data, so Tidemark raises TidemarkSeriesLimit itself.
//
// The alert has no state of its own. Every refusal is already in the logs of the tenant's partitions, as a trouble of
// the watermark. The leader of the tenant's first partition repeats the alert while such a trouble is open, and
// resolves it afterwards. If nobody does either, the alert lapses.
package serieslimit

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler/link"
	"github.com/harborlight/tidemark/internal/ruler/notify"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	checkEvery  = 5 * time.Second
	repeatEvery = 30 * time.Second
	lifetime    = 5 * time.Minute
	maxPosts    = 64
)

// Config is what an Announcer needs.
type Config struct {
	Replicas *partition.Set
	Tenant   func(id string) (*tenant.Tenant, bool)
	Notifier *notify.Client
	// Link is the address of the UI.
	Link  string
	Clock clock.Clock
}

// An Announcer raises and resolves the alert. Followers keep track of it too, so that a new leader can resolve it.
type Announcer struct {
	cfg     Config
	notices map[string]*notice
}

type notice struct {
	partition model.Partition
	alert     notify.Alert
	stuck     bool
	// due is the monotonic time at which the alert is to be sent next.
	due time.Duration
}

// NewAnnouncer returns an Announcer, which does nothing until it is run.
func NewAnnouncer(cfg Config) *Announcer {
	return &Announcer{cfg: cfg, notices: map[string]*notice{}}
}

// Run works until ctx ends.
func (a *Announcer) Run(ctx context.Context) error {
	for clock.Sleep(ctx, checkEvery) {
		a.observe()
		a.announce(ctx)
	}
	return nil
}

func (a *Announcer) observe() {
	for _, n := range a.notices {
		n.stuck = false
	}
	now := a.cfg.Clock.Now()
	for _, replica := range a.cfg.Replicas.All() {
		for id, cause := range replica.Watermark().RefusedBy(limits.MaxSeries) {
			t, ok := a.cfg.Tenant(id)
			if !ok || t.Layout.First() != replica.ID() {
				continue
			}
			n := a.notices[id]
			if n == nil {
				n = &notice{partition: replica.ID(), alert: notify.Alert{StartsAt: cause.Since}}
				a.notices[id] = n
			}
			n.stuck = true
			n.alert.EndsAt = now.Add(lifetime).UnixMilli()
			n.alert.Labels = model.FromStrings("alertname", "TidemarkSeriesLimit", "severity", "critical")
			n.alert.Annotations = a.annotations(t, cause)
		}
	}
}

func (a *Announcer) annotations(t *tenant.Tenant, c watermark.Cause) model.Labels {
	return model.FromStrings(
		"summary", fmt.Sprintf("Sender %s is stuck: tenant %s has no room for new series like %s. All its newer data waits, and so do the alerts that read it.",
			c.Sender, t.ID, c.NewSeries),
		"sender", c.Sender,
		"series", c.NewSeries.String(),
		"cause", rpc.Anonymize(c.Detail),
		"remedy", Remedy(t, c),
		"link", link.Site{URL: a.cfg.Link, Tenant: t.ID}.Alerts(),
	)
}

func (a *Announcer) announce(ctx context.Context) {
	now := a.cfg.Clock.Now().UnixMilli()
	mono := a.cfg.Clock.Mono()
	var posts errgroup.Group
	posts.SetLimit(maxPosts)
	for id, n := range a.notices {
		alert := n.alert
		if !n.stuck {
			delete(a.notices, id)
			alert = alert.Resolved(max(now-checkEvery.Milliseconds(), alert.StartsAt+1), now)
		}
		replica, ok := a.cfg.Replicas.Get(n.partition)
		if !ok || !replica.Status().Leading || (n.stuck && mono < n.due) {
			continue
		}
		posts.Go(func() error {
			if a.post(ctx, id, alert) {
				n.due = mono + repeatEvery
			}
			return nil
		})
	}
	_ = posts.Wait() // None fails.
}

// post reports whether every Alertmanager took the alert.
func (a *Announcer) post(ctx context.Context, id string, alert notify.Alert) bool {
	var posts errgroup.Group
	for _, destination := range a.cfg.Notifier.Destinations(id) {
		posts.Go(func() error { return a.cfg.Notifier.Post(ctx, destination, id, []notify.Alert{alert}) })
	}
	return posts.Wait() == nil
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
	return "Have max_series raised, or give up those series: " + command
}

var plainWord = regexp.MustCompile(`^\w[\w.:-]*$`)

// Quote makes a name safe to paste into a shell. Whoever can write a point can choose a metric's name.
func Quote(name string) string {
	if plainWord.MatchString(name) {
		return name
	}
	return "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
}
