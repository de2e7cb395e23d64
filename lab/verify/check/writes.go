package check

import (
	"net/http"
	"strings"
	"time"

	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// state is how far a scrape has got: unsent, sent, or the positive time at which it was first acknowledged.
type state time.Duration

const (
	unsent state = 0
	sent   state = -1
)

func (s state) ackedBefore(t time.Duration) bool { return s > 0 && time.Duration(s) < t }

func (c *Checker) state(host, scrape int) state {
	if scrape < len(c.hosts[host]) {
		return c.hosts[host][scrape]
	}
	return unsent
}

// awaited reports whether a watermark must wait for the scrape. What a host has not sent when it is stopped never comes.
func (c *Checker) awaited(host, scrape int) bool {
	if !c.judgingAlerts() && c.state(host, scrape) == unsent {
		return false
	}
	return c.w.Hosts[host].Role == world.Steady && c.w.Alive(host, scrape) &&
		!c.tardy[record.Batch{Host: host, From: scrape, To: scrape + 1}]
}

func (c *Checker) sent(b record.Batch) {
	if grow := b.To - len(c.hosts[b.Host]); grow > 0 {
		c.hosts[b.Host] = append(c.hosts[b.Host], make([]state, grow)...)
	}
	c.noteDelivery(b, func(d *delivery) { d.sent = c.now })
	watermark := max(c.marks[b.Host], c.tenants[c.w.Hosts[b.Host].Tenant].watermark)
	for s := b.From; s < b.To; s++ {
		c.hosts[b.Host][s] = sent
		if c.w.Timestamp(b.Host, s) < watermark && c.awaited(b.Host, s) {
			c.broke(EarlyWatermark, "%s was still in its agent when the watermark reached %s", c.point(b.Host, 0, s), c.stamp(watermark))
		}
	}
}

func (c *Checker) write(w *record.Write) {
	c.report.Writes++
	if w.Rewrite && w.Status == http.StatusBadRequest && strings.Contains(w.Error, "conflicting_") {
		return
	}
	if w.Rewrite && w.OK() && !c.w.FromVersion8 {
		c.broke(WrongValue, "node %d acknowledged a second value for %s", w.Node, c.point(w.Host, 0, w.From))
	}
	if !w.OK() {
		c.noteDelivery(w.Batch, func(d *delivery) { d.failed = true })
		c.refused(w)
		return
	}
	if w.Rewrite || w.Stale {
		return
	}
	if c.faults.noQuorumSince < w.Since && c.now < c.faults.noQuorumUntil {
		c.broke(AckWithoutQuorum, "node %d acknowledged %s, first sent at %s, when no majority could have had it on disk",
			w.Node, c.point(w.Host, 0, w.From), seconds(w.Since))
	}
	for s := w.From; s < w.To; s++ {
		c.hosts[w.Host][s] = state(max(c.now, 1))
	}
	c.report.Points += int64(w.To-w.From) * int64(c.w.SeriesPerHost)
	if tenant := c.w.Hosts[w.Host].Tenant; !c.w.Tenants[tenant].Noisy && c.faults.owed(w.Node, tenant) {
		c.report.SlowestWrite = max(c.report.SlowestWrite, c.now-max(w.Start, c.faults.changed))
		if c.faults.dragged(w.Attempt, tenant, c.now) {
			c.suspect(WritesStalled, w.Node, tenant, "node %d took %s over %s, with a live majority", w.Node, seconds(c.now-w.Start), c.point(w.Host, 0, w.From))
		}
	}
}

func (c *Checker) refused(w *record.Write) {
	tenant := c.w.Hosts[w.Host].Tenant
	if w.Status == 0 {
		c.report.Unanswered++
	} else {
		c.report.Refused++
	}
	if !w.Rewrite {
		c.alerts.lastRefusal = c.now
	}
	switch maxRetryAfter := min(30, int(c.w.Horizon/time.Second)/3); {
	case w.Status != 0 && w.Status != http.StatusServiceUnavailable:
		c.broke(WrongRefusal, "node %d answered %d, on which senders drop data, for %s: %s", w.Node, w.Status, c.point(w.Host, 0, w.From), w.Error)
	case w.RetryAfter < 0 || w.RetryAfter > maxRetryAfter:
		c.broke(WrongRefusal, "node %d answered 503 without a Retry-After of at most %d s: %s", w.Node, maxRetryAfter, w.Error)
	}
	ownFault := w.Abandoned || (c.w.Hosts[w.Host].Faulty && c.w.Mishap.Kind == world.SeriesLimit && c.faults.recent(c.now))
	if c.w.Tenants[tenant].Noisy || w.Rewrite || ownFault || !c.faults.owed(w.Node, tenant) {
		return
	}
	if w.Status != 0 {
		c.report.RefusedWithMajority++
	}
	if c.unnoticed() {
		c.broke(Disturbed, "%s failed at node %d: %d %s", c.point(w.Host, 0, w.From), w.Node, w.Status, w.Error)
	}
	if c.faults.overdue(w.Attempt, tenant, c.now) && !c.bucketExcusesRefusal(w) {
		c.suspect(WritesStalled, w.Node, tenant, "%s, first sent at %s, still failed at node %d with a live majority: %d %s",
			c.point(w.Host, 0, w.From), seconds(w.Since), w.Node, w.Status, w.Error)
	}
}

// judgeBacklog requires that every steady host got rid of all it sent.
func (c *Checker) judgeBacklog() {
	for host, scrapes := range c.hosts {
		for s, state := range scrapes {
			if state == sent && c.w.Hosts[host].Role == world.Steady {
				c.broke(WritesStalled, "%s was never acknowledged", c.point(host, 0, s))
				break
			}
		}
	}
}
