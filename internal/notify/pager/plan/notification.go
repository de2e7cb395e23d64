package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/alertmanager/notify"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A Notification is one message about a group, for one integration.
type Notification struct {
	// Key is that of its record in the notification log.
	Key              uint64
	Group            *Group
	Integration      *amconfig.Integration
	Firing, Resolved []*Alert
	Reason           notify.NotifyReason
	// Thread is the Slack message about the same incident, if there is one to update or answer.
	Thread *pagerstate.Thread

	before, after *pagerstate.Record
	dueAt         int64
	// untoldEnd says that an alert has ended of which the integration would be told, if it took resolutions.
	untoldEnd bool
	// unmutesSoon says that an alert is left out only for a mute that is over, and whose end its data has yet to pass.
	unmutesSoon bool
	// leftOut is for the next record.
	leftOut []*pagerstate.LeftOut
	// untold and listedAt are for the record of a failure.
	untold   []uint64
	listedAt int64
	// tries counts the failures of this message within one attempt. See SendShorter.
	tries     int
	writesV11 bool
}

// GroupKey is the name by which services such as PagerDuty and Opsgenie know an incident. Tenants may share an account
// there, so only the default tenant has Alertmanager's own name for the group.
func (n *Notification) GroupKey(tenantID string) string {
	key := n.Group.Route.Key + ":" + LabelSet(n.Group.Labels()).String()
	if n.after.TenantInKey && tenantID != tenant.Default {
		return fmt.Sprintf("{tenant=%q}/%s", tenantID, key)
	}
	return key
}

// Unconfirmed notes that the notification goes by a revision of the configuration that may not be the latest.
func (n *Notification) Unconfirmed(revision uint64) { n.after.UnconfirmedRevision = revision }

// Attempts counts the times that the notification has failed.
func (n *Notification) Attempts() int { return int(n.before.Failure.GetAttempts()) }

// LeastTimeout is the shortest that Timeout gives.
const LeastTimeout = 15 * time.Second

// Timeout bounds an attempt, with all its requests. Alertmanager allows a whole group_interval. The first attempts here
// get less, so that one request which a receiver never answers does not keep a page back for that long.
func (n *Notification) Timeout() time.Duration {
	const first, most = time.Minute, 10 * time.Minute
	timeout := min(n.Group.Route.GroupInterval, first<<min(n.Attempts(), 4))
	for _, webhook := range n.Integration.Settings.WebhookConfigs {
		timeout = max(timeout, webhook.Timeout)
	}
	return min(max(timeout, LeastTimeout), most)
}

// ID is the same for a notification that is sent again because nobody knows whether it arrived: the last attempt got no answer,
// or a new leader has no record of it. It differs after a refusal, since a receiver may answer a repeated ID with the same error.
func (n *Notification) ID(tenant string) string {
	h := xxh3.New()
	fmt.Fprintln(h, tenant, n.Key, n.before.Revision-uint64(n.before.Failure.GetUnanswered()), n.before.FlushedAt, len(n.Firing))
	for _, a := range slices.Concat(n.Firing, n.Resolved) {
		fmt.Fprintln(h, xxh3.Hash(a.Labels), xxh3.Hash(a.Annotations), a.ReceivedAt)
	}
	if n.tries > 0 {
		fmt.Fprintln(h, n.tries)
	}
	return fmt.Sprintf("%x", h.Sum128().Bytes())
}

// Sent returns the record to store once the integration has taken the notification.
func (n *Notification) Sent(thread *pagerstate.Thread, templateError string) *pagerstate.Record {
	r := proto.CloneOf(n.after)
	r.Thread = thread
	r.TemplateError = storable(templateError)
	return r
}

// Failed returns the record to store after an attempt that failed. It leaves the flush due.
func (n *Notification) Failed(at int64, cause string) *pagerstate.Record {
	r := proto.CloneOf(n.before)
	r.Revision++
	r.TenantInKey = n.after.TenantInKey
	r.Failure = &pagerstate.Failure{Since: cmp.Or(r.Failure.GetSince(), at), AttemptedAt: at, Attempts: r.Failure.GetAttempts() + 1, Error: storable(cause)}
	r.Failure.Untold, r.Failure.ListedAt = n.untold, n.listedAt
	return r
}

// Unanswered is Failed for an attempt that the receiver has neither taken nor refused.
func (n *Notification) Unanswered(at int64, cause string) *pagerstate.Record {
	r := n.Failed(at, cause)
	if !n.writesV11 {
		r.Failure.Unanswered = n.before.Failure.GetUnanswered() + 1
	}
	return r
}

// storable makes an error's text valid UTF-8, without which a record cannot be encoded. It may quote any bytes of a tenant's.
func storable(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }
