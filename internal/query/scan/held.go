package scan

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// If some failed write holds a tenant's watermark back, the series that a panel selects may well be complete for
// longer. A partition's outlook lists the spans of time in which its points may still be on their way, and a series
// lags only if it has a gap within one. The replica that has the series has that outlook too, so the node that reads
// a panel checks it on the way. That takes no message, which matters because a failed node holds every tenant at once.

const (
	// maxCheckedSeries is the most that a request may select to be checked.
	maxCheckedSeries = 2000
	// heldBy is how far beyond its lateness a watermark must be behind for the tenant to be looked into.
	heldBy = 4 * time.Second
	// A check counts against the node's allowance by the time of its turns, but at least so much for each series. The request
	// counts for some more.
	timePerChecked, timePerRequest = 8 * time.Microsecond, 400 * time.Microsecond
)

// Check says when a node checks the selected series by its own replicas' outlook.
type Check uint32

// The choices, from the least work to the most.
const (
	CheckNever     Check = iota
	CheckIfRefused       // if the tenant is held, and a sender has been turned away
	CheckIfHeld
)

// A Hold is how the tenant's late data bears on what some requests selected.
type Hold struct {
	// Found is the watermark of the series that were selected, and of refused ones that could have been.
	// Unseen is that of the series which may yet appear.
	Found, Unseen int64
	// Refusal is as in watermark.Outlook.
	Refusal string
	// Waiting says that selected series stopped in a trouble, or were refused.
	Waiting bool
	// Overdue says that the series were too many to check, for the request or the node, and that the tenant has been held for over its horizon.
	Overdue bool
}

// NoHold is the Hold of no request at all.
func NoHold() Hold { return Hold{Found: math.MaxInt64, Unseen: math.MaxInt64} }

// Merge returns the Hold of both requests.
func (h Hold) Merge(other Hold) Hold {
	if other.Found < h.Found {
		h, other = other, h
	}
	return Hold{
		Found: h.Found, Unseen: min(h.Unseen, other.Unseen), Refusal: cmp.Or(h.Refusal, other.Refusal),
		Waiting: h.Waiting || other.Waiting, Overdue: h.Overdue || other.Overdue,
	}
}

// outlookToCheck returns the replicas' outlook, or nil if a check could make no difference to the request.
// If the node cannot afford one, it also returns nil, and sets the reply's Hold.
func (s *Server) outlookToCheck(q *Request, t *tenant.Tenant, replicas []Replica, reply *Reply) *watermark.Outlook {
	mark := reply.Watermark
	if q.Check == CheckNever || mark == 0 || s.cfg.Clock.Now().Sub(time.UnixMilli(mark)) < t.Settings.Lateness()+heldBy {
		return nil
	}
	if !slices.ContainsFunc(q.Tasks, func(t Task) bool { return t.MaxT > mark }) {
		return nil
	}
	mayCheck := s.cfg.Scheduler.MayCheckPanel()
	var o watermark.Outlook
	for i, r := range replicas {
		own := r.Outlook(t)
		own.Waits, own.GivenUp = nil, nil // They are dear to merge, and no check reads them.
		if !mayCheck {
			own.Troubles, own.Refused = nil, nil
		}
		if i == 0 {
			o = own
		} else {
			o = o.Merge(own)
		}
	}
	if !o.Held() || (q.Check == CheckIfRefused && o.Refusal == "") {
		return nil
	}
	if !mayCheck {
		reply.Hold = uncheckedHold(&o)
		return nil
	}
	return &o
}

func uncheckedHold(o *watermark.Outlook) Hold {
	return Hold{Refusal: o.Refusal, Overdue: o.Tenant < o.Limit-o.Horizon}
}

// errUnchecked says that a request must be carried out again without the check, which may be all that it failed of.
var errUnchecked = errors.New("the series could not be checked")

// executeChecked is execute, and also sets the reply's Hold.
func (s *Server) executeChecked(
	ctx context.Context, q Request, o *watermark.Outlook, partitions []model.Partition, lease *budget.Lease, reply *Reply,
) ([]pieces, error) {
	q.Outlook, q.MaxSeries = o, min(maxCheckedSeries, cmp.Or(q.MaxSeries, maxCheckedSeries))
	results, err := s.execute(ctx, &q, partitions, lease, reply)
	least := time.Duration(min(reply.Work.Series, maxCheckedSeries)) * timePerChecked
	s.cfg.Scheduler.ChargePanelCheck(timePerRequest + max(reply.Work.charged, least))
	if errors.Is(err, kernel.ErrNeedsEngine) {
		return nil, err
	}
	if err != nil {
		reply.Hold = uncheckedHold(o)
		return nil, errUnchecked
	}
	lagging, err := AppendLagging(nil, slices.Concat(results[len(q.Tasks)]...))
	reply.Hold = holdOf(o, q.Tasks, lagging)
	return results[:len(q.Tasks)], err
}

func holdOf(o *watermark.Outlook, tasks []Task, lagging []LaggingSeries) Hold {
	h := Hold{Found: o.Limit, Unseen: min(o.Unseen, o.Strangers()), Refusal: o.Refusal}
	for _, series := range lagging {
		h.Found = min(h.Found, series.Watermark)
		h.Waiting = h.Waiting || series.Awaited
	}
	for _, refused := range o.Refused {
		if slices.ContainsFunc(tasks, func(t Task) bool { return couldSelect(t.Matchers, refused.Pattern) }) {
			h.Found = min(h.Found, refused.Watermark)
			h.Waiting = true
		}
	}
	return h
}

// couldSelect reports whether a selector could match a series that has the labels of a pattern, and any others.
func couldSelect(selector []*labels.Matcher, pattern model.Labels) bool {
	return !slices.ContainsFunc(selector, func(m *labels.Matcher) bool {
		value := pattern.Get(m.Name)
		return m.Type == labels.MatchEqual && len(value) > 0 && string(value) != m.Value
	})
}
