package notify

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

const (
	// pagerScheme begins the destination that stands for a tenant's own pager.
	pagerScheme = "pager:"
	// pagerLifetime takes the place of lifetime there. The pager forgets nothing and is told of every resolution, so an
	// alert lapses there only if its rule state was lost.
	pagerLifetime = 7 * 24 * time.Hour
	// maxPagerAnnotation is where an annotation is cut, so that one alert cannot take a pager's room.
	maxPagerAnnotation = 16 << 10
)

// Pagers are the tenants' own Alertmanagers, within the cluster.
type Pagers interface {
	// Epoch is 0 for a tenant without a pager, and differs for each pager that a tenant has had.
	Epoch(tenant string) uint64
	Put(ctx context.Context, tenant string, alerts []*pagerstate.Alert, silences []*pagerstate.Silence) (*pagerstate.Result, error)
	PutDespiteOutage(ctx context.Context, tenant string, alert *pagerstate.Alert) error
}

// pagerOf returns the destination for a tenant's pager, if it has one. A new pager is a new destination, so it is told at once what fires.
func (c *Client) pagerOf(tenant string) (destination string, ok bool) {
	if c.cfg.Pagers == nil || tenant == Operator {
		return "", false
	}
	epoch := c.cfg.Pagers.Epoch(tenant)
	return fmt.Sprint(pagerScheme, epoch), epoch != 0
}

// PagerID returns the ID under which deliveries to the pager of some epoch are recorded.
func PagerID(epoch uint64) uint64 { return xxh3.HashString(fmt.Sprint(pagerScheme, epoch)) }

// IsPager reports whether a destination is a tenant's own pager.
func IsPager(destination string) bool { return strings.HasPrefix(destination, pagerScheme) }

// firingUntil returns the endsAt of an alert that fires at a time. For a pager it changes only once a
// day, so that repeating an alert adds nothing to the pager's log.
func firingUntil(destination string, now int64) int64 {
	if IsPager(destination) {
		return time.UnixMilli(now).Truncate(24 * time.Hour).Add(pagerLifetime).UnixMilli()
	}
	return now + lifetime.Milliseconds()
}

// postToPager takes a pager that has no room for some alerts to have taken them. It raises an alert of its own about that, and
// their repeats find room when there is some. An error would hold up the resolutions that make it.
func (c *Client) postToPager(ctx context.Context, tenant string, alerts []Alert) error {
	stored := make([]*pagerstate.Alert, len(alerts))
	for i, encoded := range c.encode(pagerScheme, tenant, alerts) {
		for name, text := range encoded.Annotations {
			encoded.Annotations[name] = strings.ToValidUTF8(text[:min(len(text), maxPagerAnnotation)], "")
		}
		stored[i] = &pagerstate.Alert{
			Labels:       model.FromPrometheus(labels.FromMap(encoded.Labels)),
			Annotations:  model.FromPrometheus(labels.FromMap(encoded.Annotations)),
			GeneratorUrl: []byte(encoded.GeneratorURL),
			StartsAt:     alerts[i].StartsAt, EndsAt: alerts[i].EndsAt, Final: alerts[i].final, OverAt: alerts[i].overAt,
			Spells: alerts[i].spells,
		}
	}
	if len(alerts) == 1 && alerts[0].AboutOutage {
		return c.cfg.Pagers.PutDespiteOutage(ctx, tenant, stored[0])
	}
	if _, err := c.cfg.Pagers.Put(ctx, tenant, stored, nil); err != nil {
		return fmt.Errorf("%w; %w", err, errUnknownOutcome)
	}
	return nil
}

// spellsOf returns what a pager needs to know of a notification's pages to judge them by the time of their data.
func (d *Dispatcher) spellsOf(tenant string, n notification) (spells []*pagerstate.Spell) {
	for _, page := range append([]*rulestate.Page{n.Page}, n.queued...) {
		spells = append(spells, d.spellOf(tenant, page))
	}
	return spells
}

func (d *Dispatcher) spellOf(tenant string, page *rulestate.Page) *pagerstate.Spell {
	s := &pagerstate.Spell{Partition: uint32(d.Partition), Page: page.ID, StartsAt: page.StartsAt, EndsAt: page.EndsAt}
	if d.Lateness != nil {
		s.Lateness = d.Lateness(tenant).Milliseconds()
	}
	if g := d.State.Group(page.Rule.Group); g != nil {
		s.Delay = g.Delay
	}
	if s.Delay > 0 && d.Wait != nil { // A query_offset includes the lateness, and the rule state does not say which kind of delay it has.
		if wait, known := d.Wait(page.Rule.Group, time.Duration(s.Lateness)*time.Millisecond); known {
			s.Delay = wait
		}
	}
	return s
}

// withQueued gives a notification as many of the pages behind it as a pager keeps.
func (p plan) withQueued(n notification) notification {
	queued := p.queued[string(n.Labels)]
	n.queued = queued[:min(len(queued), pagerstate.MaxSpells/2)]
	return n
}

// A lastWord is the last page that a notification tells a pager of, and its end. It changes with any news of the alert.
type lastWord struct {
	page   uint64
	endsAt int64
}

func (n notification) lastWord() lastWord {
	last := n.Page
	if len(n.queued) > 0 {
		last = n.queued[len(n.queued)-1]
	}
	return lastWord{last.ID, last.EndsAt}
}

// PagerHasHeard reports whether a tenant's pager has all that it will be told of a page as that now stands.
func (c *Client) PagerHasHeard(tenant string, page *rulestate.Page) bool {
	destination, _ := c.pagerOf(tenant)
	_, taken := page.Delivery(c.destinationID(destination))
	return taken || page.Settled
}
