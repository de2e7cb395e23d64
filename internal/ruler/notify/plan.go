package notify

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

const (
	// maxHold is Alertmanager's default group_interval, and a little more: the
	// longest that it sits on a new alert. One that resolves meanwhile pages nobody.
	maxHold = 5*time.Minute + 10*time.Second
	// patience is how long a page that one destination has taken whole waits for
	// the others. After that it would only page a second time.
	patience = time.Hour
	// maxResolved bounds the resolved pages of a tenant in one partition. The oldest are given up.
	maxResolved = 50_000
)

// address is how the ledger knows a destination, whose URL may hold a password.
func address(destination string) uint64 { return xxh3.HashString(destination) }

// A plan is what one destination is to be told now.
type plan struct {
	// firing have not been taken yet, and repeats have.
	firing, resolved, repeats []*rulestate.Page
	// over have been taken as resolved, and their alerts have not fired since.
	over []*rulestate.Page
	// wait is the time until a held resolution is due, or 0 if none is held.
	wait time.Duration
}

// A stopwatch tells for how long, at least, a destination has had each page. It
// never reads the wall clock, as a step forwards would cut a hold short.
type stopwatch struct {
	// seen is when this leader first saw each page's receipt.
	seen map[uint64]time.Duration
}

// planFor looks through a tenant's pages, oldest first. now is the cluster's time.
//
// A page that is late is replayed: it stays firing at the destination for as long
// as it did fire, up to maxHold. So an outage doesn't lessen its chance to reach a
// person. It is passed over only if later pages of the same alert will wait maxHold
// between them, so that an alert that flapped for hours is not replayed for hours.
func (w *stopwatch) planFor(pages []*rulestate.Page, to uint64, now int64, mono time.Duration) (p plan) {
	before := w.seen
	w.seen = make(map[uint64]time.Duration, len(pages))
	newest := make(map[string]uint64, len(pages))
	ahead := make(map[string]time.Duration, len(pages)) // for how long an alert's pages after this one are held
	for _, page := range pages {
		newest[string(page.Labels)] = page.ID
		ahead[string(page.Labels)] += holdOf(page)
	}
	unfinished := map[string]bool{}
	for _, page := range pages {
		ahead[string(page.Labels)] -= holdOf(page)
		receipt, taken := page.Delivery(to)
		if receipt.Resolved && newest[string(page.Labels)] == page.ID {
			p.over = append(p.over, page)
		}
		if receipt.Resolved || unfinished[string(page.Labels)] {
			continue
		}
		if page.EndsAt != 0 {
			unfinished[string(page.Labels)] = true
		}
		if !taken {
			p.firing = append(p.firing, page)
			continue
		}
		since, ok := before[page.ID]
		if !ok {
			since = mono
		}
		w.seen[page.ID] = since
		shown := max(mono-since, time.Duration(now-receipt.At)*time.Millisecond)
		switch hold := holdOf(page) - shown; {
		case page.EndsAt == 0:
			p.repeats = append(p.repeats, page)
		case hold <= 0 || ahead[string(page.Labels)] >= maxHold:
			p.resolved = append(p.resolved, page)
		case p.wait == 0 || hold < p.wait:
			p.wait = hold
		}
	}
	return p
}

// holdOf is for how long a destination must have had a page before it is resolved. That of a page that still fires is not yet known, and zero.
func holdOf(page *rulestate.Page) time.Duration {
	return min(time.Duration(max(page.EndsAt-page.StartsAt, 0))*time.Millisecond, maxHold)
}

// spent returns the pages that can be discarded, and how many of them no destination has heard of.
func spent(pages []*rulestate.Page, destinations []string, now int64, inDoubt func(*rulestate.Page) bool) (ids []uint64, lost int) {
	waiting := 0
	for _, page := range slices.Backward(pages) {
		if page.EndsAt == 0 {
			continue
		}
		finished := 0
		unaware := 0
		old := false
		for _, destination := range destinations {
			switch receipt, taken := page.Delivery(address(destination)); {
			case receipt.Resolved:
				finished++
				old = old || now-max(receipt.At, page.EndsAt) > patience.Milliseconds()
			case !taken:
				unaware++
			}
		}
		if (finished == len(destinations) || (old && finished+unaware == len(destinations))) && !inDoubt(page) {
			ids = append(ids, page.ID)
		} else if waiting++; waiting > maxResolved {
			ids = append(ids, page.ID)
			if len(page.Deliveries) == 0 {
				lost++
			}
		}
	}
	return ids, lost
}

// Waiting counts the pages of a ledger that have a destination, and of which none has heard.
func (c *Client) Waiting(ledger *rulestate.State) (n int) {
	for _, tenant := range ledger.Paging() {
		if len(c.Destinations(tenant)) == 0 {
			continue
		}
		for _, page := range ledger.Pages(tenant) {
			if len(page.Deliveries) == 0 {
				n++
			}
		}
	}
	return n
}
