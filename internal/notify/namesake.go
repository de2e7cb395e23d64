package notify

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A destination knows an alert by its labels alone. Two rules can have a page for the same alert at the same time, be they
// twins or one rule that has moved to another group. The resolution of either would end the other's, so a resolution
//   - is left to a namesake that the destination has taken and that still fires, whose own resolution is sure to follow;
//   - waits for one that is about to be sent, and for one that has ended but must be shown for longer.
//
// No two pages wait for each other: a page that is about to be sent waits only for a resolution that is already on its way, as
// overtaking.go tells, and the others are in a total order.

// askAgainAfter is how soon a resolution that waits for a namesake is looked at again.
const askAgainAfter = time.Second

// A Namesake is a page that a destination has not taken as resolved, as the pages of other rules need to know it.
type Namesake struct {
	Group    uint64            `json:"group"`
	Rule     rulestate.RuleKey `json:"rule,omitempty"`
	Labels   model.Labels      `json:"labels"`
	External model.Labels      `json:"external,omitempty"`
	// Taken says that the destination has had it as firing.
	Taken bool `json:"taken,omitempty"`
	// ShownUntil is when it will have been shown for as long as it really fired. It is 0 while it fires.
	// A page that is resolved sooner has been shown for long enough to page, and so has every namesake with it.
	ShownUntil int64 `json:"shown_until,omitempty"`
}

// isOf reports whether n is a namesake of a page.
func (n Namesake) isOf(page *rulestate.Page) bool {
	return (n.Group != page.Rule.Group || n.Rule != page.Rule.Key) && bytes.Equal(n.Labels, page.Labels)
}

// Namesakes returns those of a tenant's pages in one partition that have some labels, and that a destination has or is to get next.
func Namesakes(pages []*rulestate.Page, to uint64, labels []model.Labels) (found []Namesake) {
	wanted := make(map[string]bool, len(labels))
	for _, ls := range labels {
		wanted[string(ls)] = true
	}
	line := spellLine{}
	for _, page := range pages {
		delivery, taken := page.Delivery(to)
		over := delivery.Resolved || page.Settled || page.Listed || (!page.IsToFire() && page.EndsAt != 0)
		if wanted[string(page.Labels)] && !over && line.admit(page, taken) {
			found = append(found, namesakeOf(page, to))
		}
	}
	return found
}

func labelsOf(pages []*rulestate.Page) []model.Labels {
	return codec.Convert(pages, func(page *rulestate.Page) model.Labels { return page.Labels })
}

func namesakeOf(page *rulestate.Page, to uint64) Namesake {
	delivery, taken := page.Delivery(to)
	n := Namesake{Group: page.Rule.Group, Rule: page.Rule.Key, Labels: page.Labels, External: page.External, Taken: taken}
	if taken && page.EndsAt != 0 {
		n.ShownUntil = delivery.At + max(page.EndsAt-page.StartsAt, 0)
	}
	return n
}

// A namesakeTimer knows the pages that have lately had to wait for a namesake.
type namesakeTimer struct {
	// askAgainAt has a time for each, so that pages which keep coming do not put off the earlier ones.
	askAgainAt map[uint64]time.Duration
	// nextSince is when this leader first saw that each page was to be sent next.
	nextSince map[uint64]time.Duration
}

func (t *namesakeTimer) wait(page uint64, until time.Duration) {
	if t.askAgainAt == nil {
		t.askAgainAt = map[uint64]time.Duration{}
	}
	t.askAgainAt[page] = until
}

// notWaiting leaves out the pages that it is too soon to ask about again.
func (t *namesakeTimer) notWaiting(pages []*rulestate.Page, mono time.Duration) []*rulestate.Page {
	maps.DeleteFunc(t.askAgainAt, func(_ uint64, at time.Duration) bool { return at <= mono })
	if len(t.askAgainAt) == 0 {
		return pages
	}
	return slices.DeleteFunc(slices.Clone(pages), func(page *rulestate.Page) bool { return t.askAgainAt[page.ID] != 0 })
}

// spareNamesakes takes out of a batch the resolutions that would end another rule's page, among the partition's own or
// elsewhere. It returns those that are left to such a page.
func (d *Dispatcher) spareNamesakes(
	ctx context.Context, r route, state *routeState, batch []notification, own []*rulestate.Page,
) (rest []notification, left []uint64) {
	ending := pagesSent(batch, asResolved)
	if len(ending) == 0 {
		return batch, nil
	}
	to := d.Client.destinationID(r.destination)
	namesakes := Namesakes(own, to, labelsOf(ending))
	if d.Namesakes != nil {
		namesakes = append(namesakes, d.Namesakes(ctx, r.tenant, to, ending)...)
	}
	for _, n := range batch {
		var fires, waits bool
		if n.purpose == asResolved {
			fires, waits = judge(r, n.Page, to, namesakes)
		}
		switch delivery, _ := n.Delivery(to); {
		case !fires && !waits:
			rest = append(rest, n)
		case delivery.Resolved:
			state.noteSent([]notification{n}, d.Clock.Mono()) // This repeat is left out.
		case fires:
			left = append(left, n.ID)
		default:
			state.wait(n.ID, d.Clock.Mono()+askAgainAfter)
		}
	}
	return rest, left
}

// judge reports whether a namesake of an ended page still fires at a destination, and whether there is one to wait for.
func judge(r route, page *rulestate.Page, to uint64, namesakes []Namesake) (fires, waits bool) {
	own := namesakeOf(page, to)
	for _, n := range namesakes {
		switch {
		case !n.isOf(page):
		case !n.Taken:
			waits = true
		case !sentAlike(r, n.Labels, n.External, own.External):
		case n.ShownUntil == 0:
			fires = true
		case cmp.Or(cmp.Compare(n.ShownUntil, own.ShownUntil), cmp.Compare(n.Group, own.Group), cmp.Compare(n.Rule, own.Rule)) > 0:
			waits = true
		}
	}
	return fires, waits
}
