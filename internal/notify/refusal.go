package notify

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

const (
	// A batch ends at batchSize alerts, or once their labels and annotations come to batchBytes. That is well under the
	// 1 MiB that proxies commonly allow, since one may hang up on a larger request without saying why.
	batchSize  = 128
	batchBytes = 256 << 10
	// failuresOfDoubt is how many failures are put down to chance although the destination took an empty request after each.
	failuresOfDoubt = 3
)

// errRefused marks a request that may have failed for what was in it, so that sending the same again is of no use.
var errRefused = errors.New("the alerts were refused")

func isRefusal(status int) bool {
	switch status {
	case http.StatusBadRequest, http.StatusForbidden, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		return true
	}
	return false
}

// A refusalFinder tells an outage from a destination that fails on some alerts without saying so, by a 5xx or by hanging up.
// The second kind takes an empty list of alerts.
type refusalFinder struct {
	// doubts counts the failures in a row after which it did.
	doubts int
}

// isRefused reports whether a request that failed with err is to be taken as refused for what was in it.
func (f *refusalFinder) isRefused(ctx context.Context, c *Client, r route, err error) bool {
	if errors.Is(err, errRefused) {
		return true
	}
	if busy, ok := errors.AsType[*busyError](err); ok && busy.retryAfter > 0 {
		return false
	}
	f.doubts++
	if c.Post(ctx, r.destination, r.tenant, nil) != nil {
		f.doubts = 0
	}
	return f.doubts > failuresOfDoubt
}

func batchesOf(notifications []notification) (batches [][]notification) {
	first, bytes := 0, 0
	for i, n := range notifications {
		bytes += len(n.Labels) + len(n.Annotations)
		if end := i + 1; end-first == batchSize || bytes >= batchBytes || end == len(notifications) {
			batches = append(batches, notifications[first:end])
			first, bytes = end, 0
		}
	}
	return batches
}

// smaller returns what to send in place of a batch that was refused: its halves, or its only alert bare. After that there is nothing.
func smaller(batch []notification) [][]notification {
	if half := len(batch) / 2; half > 0 {
		return [][]notification{batch[:half], batch[half:]}
	}
	if n := batch[0]; !n.bare {
		n.bare = true
		return [][]notification{{n}}
	}
	return nil
}

// alert returns the page's alert, which has yet to be given its end.
func (n notification) alert(expr string) Alert {
	a := Alert{Labels: n.Labels, Annotations: n.Annotations, StartsAt: n.StartsAt, Expr: expr, external: n.External, stamped: n.Stamped}
	if n.DoubtedUntil != 0 {
		a.Annotations = withRecoveryNote(a.Annotations)
	}
	if n.bare {
		a.Expr = ""
		a.Annotations = model.FromStrings("summary", "This alert was refused with its annotations, so they are left out. Tidemark's list of alerts has them.")
	}
	return a
}

// A refusalTimer knows the pages that a destination has refused even alone and bare. They are never
// given up, but they go after all others, and only once in maxBackoff.
type refusalTimer struct {
	refusedAt map[uint64]time.Duration // by page
	// pausedUntil is when they may be tried again.
	pausedUntil time.Duration
}

// noteRefused reports whether the page had been refused before.
func (t *refusalTimer) noteRefused(page uint64, mono time.Duration) (again bool) {
	_, again = t.refusedAt[page]
	t.refusedAt[page] = mono
	t.pausedUntil = mono + maxBackoff
	return again
}

// noteTaken forgets that the pages of a batch were refused.
func (t *refusalTimer) noteTaken(batch []notification) {
	for _, n := range batch {
		delete(t.refusedAt, n.ID)
	}
}

// keepRefusalsOf forgets the pages that have been discarded.
func (t *refusalTimer) keepRefusalsOf(pages []*rulestate.Page) {
	kept := map[uint64]time.Duration{}
	for _, page := range pages {
		if at, ok := t.refusedAt[page.ID]; ok {
			kept[page.ID] = at
		}
	}
	t.refusedAt = kept
}

// batchesToTry puts the notifications in batches. The refused pages have batches of their own, and the one that has waited longest is first.
func (t *refusalTimer) batchesToTry(notifications []notification, mono time.Duration) [][]notification {
	var others, refused []notification
	for _, n := range notifications {
		if _, ok := t.refusedAt[n.ID]; !ok {
			others = append(others, n)
		} else if mono >= t.pausedUntil {
			refused = append(refused, n)
		}
	}
	slices.SortStableFunc(refused, func(a, b notification) int { return cmp.Compare(t.refusedAt[a.ID], t.refusedAt[b.ID]) })
	return append(batchesOf(others), batchesOf(refused)...)
}
