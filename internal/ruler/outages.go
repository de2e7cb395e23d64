package ruler

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// maxOutages is how many a tenant's jobs remember.
	maxOutages = 16
	// outageSeam, in milliseconds, joins two spans. A node that has just started turns senders away for a few seconds
	// more.
	outageSeam = 5000
)

// knownOutages are the latest spans in which Tidemark may have failed a tenant's requests, in order. Each holds the tenant
// for a retry horizon, so whoever evaluates its windows has seen it in an outlook, unless it has only just begun to
// lead.
type knownOutages []watermark.Span

// with returns the outages with those that an outlook shows. It changes nothing in place.
func (known knownOutages) with(o *watermark.Outlook) knownOutages {
	more := o.OwnFailures()
	if len(more) == 0 {
		return known
	}
	var joined knownOutages
	byStart := func(a, b watermark.Span) int { return cmp.Compare(a.From, b.From) }
	for _, s := range slices.SortedFunc(slices.Values(append(more, known...)), byStart) {
		if last := len(joined) - 1; last >= 0 && s.From-outageSeam <= joined[last].To {
			joined[last].To = max(joined[last].To, s.To)
		} else {
			joined = append(joined, s)
		}
	}
	return joined[max(len(joined)-maxOutages, 0):]
}
