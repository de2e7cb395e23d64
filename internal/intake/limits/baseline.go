package limits

const (
	// What a tenant was given counts this much less with each tick, so "lately" is about two seconds.
	decay = 0.95
	// A tenant's usual rate follows its recent one in about 20 s. A noisy one takes 5 minutes to prove it lasting.
	learnRate, noisyLearnRate = 1.0 / 200, 1.0 / 3000
	// A wait, or being overloaded, is remembered for this many ticks.
	memoryTicks = 100
	// So much may be sent lately by a tenant that writes too seldom to have a usual rate.
	seldom = 128 << 10
	// Once a request this small has been heard, storing it costs little more than refusing it, after which it would come back.
	smallBytes = 64 << 10
)

// A flow is what one tenant is given, in bytes that fade.
type flow struct {
	recent, usual float64
	waited        int // ticks for which that is still remembered
}

func (f flow) excess() float64 { return f.recent - f.usual }

// baselines tell what tenants usually send from what they don't.
type baselines struct {
	overloaded int      // ticks for which that is still remembered
	noisy      shareKey // a sender, or the zero value
}

// sender is the key itself, except that all backfill counts as one.
func (owner shareKey) sender() shareKey {
	if owner.backfill {
		owner.tenant = ""
	}
	return owner
}

// rank is usual for up to twice a tenant's usual rate. The rest, and all backfill, is
// noise if its sender is noisy, and otherwise surge, unless it is a small live request.
func (h *baselines) rank(s *share, bytes int) rank {
	switch {
	case !s.backfill && s.recent+float64(bytes) <= 2*s.usual+seldom:
		return usual
	case s.sender() == h.noisy:
		return noise
	case !s.backfill && bytes <= smallBytes:
		return usual
	}
	return surge
}

// learn ends a tick. What overloads the node never becomes usual.
func (h *baselines) learn(shares map[shareKey]*share, overloaded bool) {
	h.overloaded = max(0, h.overloaded-1)
	if overloaded {
		h.overloaded = memoryTicks
	}
	for _, s := range shares {
		s.waited = max(0, s.waited-1)
		if s.waiters.Len() > 0 {
			s.waited = memoryTicks
		}
		switch {
		case s.backfill, s.waited > 0 && h.overloaded > 0:
		case s.waited > 0 && s.shareKey == h.noisy:
			s.usual += s.excess() * noisyLearnRate
		default:
			s.usual += s.excess() * learnRate
		}
	}
	h.findNoisy(shares)
}

// findNoisy looks for a sender that is twice as far beyond its usual rate as any other. It becomes noisy once it sends
// a third of everything. Its neighbours must have settled in: after a start, every tenant has time to show what is usual.
func (h *baselines) findNoisy(shares map[shareKey]*share) {
	var all, backfill, first flow
	var who shareKey
	var second float64
	consider := func(key shareKey, f flow) {
		all.recent = all.recent + f.recent
		all.usual = all.usual + f.usual
		second = max(second, min(first.excess(), f.excess()))
		if f.excess() > first.excess() {
			who, first = key, f
		}
	}
	for key, s := range shares {
		if key.backfill {
			backfill.recent += s.recent
		} else {
			consider(key, s.flow)
		}
	}
	consider(shareKey{backfill: true}, backfill)
	others := all.recent - first.recent
	settled := others >= 1 && all.usual-first.usual >= others/2
	if !settled || first.excess() <= 2*second || (who != h.noisy && first.recent <= all.recent/3) {
		who = shareKey{}
	}
	h.noisy = who
}
