package watermark

// HoldUncompared is the Reason of a failed request whose points are all stored. It got 503 only because some are old,
// and could not be compared with the values that came before them. No intake gives it before cluster version 10.
const HoldUncompared = "uncompared"

// isUncompared is false for the unread queue that a sender of its newest points first may have behind such a request.
func (t *trouble) isUncompared() bool {
	return t.kind == Failed && t.origin.reason == HoldUncompared && !t.request.unread
}

// narrowToQueue makes an uncompared request's outlook await only what may be queued behind it in its sender: the later
// points of series that have fallen silent. The request has left no hole, and its series have all been seen.
func (o *Outlook) narrowToQueue() {
	o.Unseen = o.Limit
	t := &o.Troubles[0]
	t.NoHoles, t.Stuck, t.Retried, t.Strangers = true, true, true, false
}
