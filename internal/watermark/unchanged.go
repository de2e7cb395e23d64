package watermark

import (
	"bytes"
	"slices"
)

// This file tells a reader when it would learn nothing by looking again. If a series Stays, and a later outlook is
// NoLaxerThan the one that it was checked against, then it is still awaited, and its watermark has passed no time
// that Unseen has not.

// Stays reports whether the passing of time alone would leave an awaited series at the given watermark.
func (o *Outlook) Stays(e Evidence, watermark int64) bool {
	later := *o
	later.Limit += o.Horizon + max(e.Lag, longestInterval) + max(0, e.lastTime()-o.Limit, e.At-o.Limit) + 1
	mark, awaited := later.Series(e)
	return awaited && mark <= watermark
}

func (e Evidence) lastTime() int64 {
	if len(e.Times) == 0 {
		return 0
	}
	return e.Times[len(e.Times)-1]
}

// NoLaxerThan reports whether the tenant has not been written since an earlier outlook, and all that was awaited
// then still is.
func (o *Outlook) NoLaxerThan(earlier *Outlook) bool {
	if o.Written == 0 || o.Written != earlier.Written || o.Tenant != earlier.Tenant {
		return false
	}
	if o.Lateness != earlier.Lateness || o.Horizon != earlier.Horizon {
		return false
	}
	sameRefusal := func(a, b Refusal) bool { return a.Watermark == b.Watermark && bytes.Equal(a.Pattern, b.Pattern) }
	return slices.EqualFunc(o.Troubles, earlier.Troubles, Trouble.continues) &&
		slices.EqualFunc(o.Waits, earlier.Waits, func(a, b Wait) bool { return a.Trouble.continues(b.Trouble) }) &&
		slices.EqualFunc(o.Refused, earlier.Refused, sameRefusal)
}

// continues reports whether a trouble is an earlier one, which may have gone on for longer.
func (t Trouble) continues(earlier Trouble) bool {
	earlier.To = max(earlier.To, t.To)
	return t == earlier
}
