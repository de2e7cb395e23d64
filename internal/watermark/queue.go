package watermark

// This file follows the senders that try their newest request after a failure, as Datadog's Agent does. Each of their
// failures is also reported as a try of one unread request, which stands for the sender's whole queue.
//
// Invariant: the trouble of a sender's first failure lasts until a horizon after its last. So each sender needs a trouble
// of its own, and a failure prolongs every trouble that could be its sender's.

const (
	queueLength = 1 << 40 // No real request is so long.
	// anyone stands for an address or a host that is not known.
	anyone = 1
)

// QueueOf returns the upload that stands for a sender's queue, given hashes of its address and its host. The host is
// zero if the request did not show it.
func QueueOf(address, host uint64) Upload {
	return Upload{Key: address, Length: queueLength, Prefix: max(host, anyone)}
}

func (u Upload) isQueue() bool { return u.Length == queueLength }

// mayShareQueue reports whether a trouble and a hold could stand for one sender's queue.
func (s *State) mayShareQueue(t *trouble, h *Hold) bool {
	fits := func(a, b uint64) bool { return a == b || a == anyone || b == anyone }
	if s.version < versionSources || !t.request.isQueue() || !h.Upload.isQueue() {
		return false
	}
	return fits(t.request.Key, h.Upload.Key) && fits(t.request.Prefix, h.Upload.Prefix)
}

func (t *trouble) prolongQueue(h *Hold) {
	t.until = max(t.until, h.Until)
	if t.request.Upload == h.Upload { // Its requests need not all have the same targets.
		t.identity = t.identity.Common(h.Identity)
	}
}

// commonQueue returns what stands for the queues among two uploads, if there are any.
func commonQueue(a, b Upload) (_ Upload, ok bool) {
	switch {
	case !a.isQueue():
		return b, b.isQueue()
	case !b.isQueue():
		return a, true
	}
	if a.Key != b.Key {
		a.Key = anyone
	}
	if a.Prefix != b.Prefix {
		a.Prefix = anyone
	}
	return a, true
}
