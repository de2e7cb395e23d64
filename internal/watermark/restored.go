package watermark

import "github.com/harborlight/tidemark/internal/tenant"

// ReasonRestored says that a tenant has been restored, and none of its senders has written since. No partition knows of
// this wait. Whoever reads an outlook for rules adds it, from the catalog.
const ReasonRestored = "restored"

// RestoredWait returns the wait for a restored tenant's senders, if that lasts at a time. Its reason is ReasonSourceBack
// once the first of them has written.
func RestoredWait(t *tenant.Tenant, now int64) (_ Wait, lasts bool) {
	until, areBack := t.AwaitedUntil()
	if now >= until {
		return Wait{}, false
	}
	since := t.Awaiting.Since
	// Every series lacks the time since the backup, so only those that are still silent are awaited.
	silent := Trouble{Span: Span{From: since, To: until}, NoHoles: true, Stuck: true, Strangers: true}
	if t.Awaiting.Promoted {
		// Its rules have the windows since the copy ended before them, whose points the senders may still bring.
		silent.From, silent.NoHoles = max(t.Awaiting.MissingFrom, 1), false
	}
	w := Wait{Reason: ReasonRestored, Since: since, Until: until, Trouble: silent}
	if areBack {
		w.Reason = ReasonSourceBack
	}
	return w, true
}

// AwaitingRestored returns the outlook with that wait.
func (o Outlook) AwaitingRestored(t *tenant.Tenant) Outlook {
	// A release takes effect at once, though the partition's clock is a little behind.
	w, lasts := RestoredWait(t, max(o.Limit+o.Lateness, t.Awaiting.Released))
	if !lasts || o.Limit < w.Trouble.From {
		return o
	}
	awaited := Outlook{Tenant: w.Trouble.From - 1, Unseen: o.Limit, Limit: o.Limit, Troubles: []Trouble{w.Trouble}}
	if w.Reason == ReasonRestored {
		awaited.Unseen, awaited.Waits = awaited.Tenant, []Wait{w}
	}
	merged := o.Merge(awaited)
	merged.Written = o.Written
	return merged
}
