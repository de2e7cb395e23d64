package watermark

import (
	"iter"
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// This file keeps the rough spans: the times in which requests may have failed without any record.
//
// It also has the one timer by which every wait ends. A sender tries again within a retry horizon, so after a
// horizon without rough time, each has had a try that was stored or recorded. If rough time keeps coming, three
// horizons must do. Time in which most requests fail is shut, and does not count towards those.

const (
	// MostHorizons is for how many retry horizons failures that nobody sees can delay a page.
	MostHorizons = 3
	// longestSpan cuts rough time that goes on into spans which end one by one, so that it delays alerts and never
	// stops them.
	longestSpan = 10 * second
	// lastRefusal is how long after its loss an intake that is cut off may still have a request waiting.
	lastRefusal = 14 * second
	// A retry horizon of ampleHorizon has that much to spare over the backoff of any common sender.
	ampleHorizon = 90 * second
	// loadBalancerDelay is how long after its loss a load balancer may still send requests to an intake.
	loadBalancerDelay = 8 * second
)

// A moment is a reading of two clocks: the partition's, and one that stands still in shut time.
type moment struct{ at, open int64 }

func (s *State) thisMoment() moment { return moment{at: s.now, open: s.open} }

func (m moment) after(d int64) moment { return moment{at: m.at + d, open: m.open + d} }

func latest(a, b moment) moment { return moment{at: max(a.at, b.at), open: max(a.open, b.open)} }

type roughCause uint8

const (
	intakeSilent roughCause = iota
	intakeRestarted
	intakeStopped
	noIntakeServed
	probesFailed
	probesHang
	maybeSplit
	mostRefused
)

// hinders reports whether requests may have failed by it. Those that hang with the probes have not, so far.
func (c roughCause) hinders() bool { return c != probesHang }

type roughSpan struct {
	cause roughCause
	// intake and name are set if the span is one intake's alone.
	intake rpc.NodeID
	name   string
	shut   bool
	// hanging says that the intake may be cut off, and keep a request waiting before it refuses it.
	hanging bool
	// paused says that the intake has only stood still for seconds, so that whatever failed has hung since the span began.
	paused bool
	// clock is the partition's when the span began, and began the time of that tick. end is its last sign.
	clock, began int64
	end          moment
	// inherited has the ceilings of the tenants whose troubles began earlier, since the span may have failed the retries
	// that those awaited. It goes by evidence.heirs, so that a tenant is looked up once for any number of spans.
	inherited []ceiling
}

// inheritedBy takes the number of an heir, or zero for any other tenant.
func (r *roughSpan) inheritedBy(heir int) ceiling {
	if heir == 0 || heir > len(r.inherited) {
		return unlimited()
	}
	return r.inherited[heir-1]
}

func (e *evidence) bequeath(r *roughSpan, tenant string, c ceiling) {
	heir := e.heirs[tenant]
	if heir == 0 {
		heir = len(e.heirs) + 1
		e.heirs[tenant] = heir
	}
	for len(r.inherited) < heir {
		r.inherited = append(r.inherited, unlimited())
	}
	r.inherited[heir-1] = c
}

func (r *roughSpan) isOutage() bool { return r.shut && r.end.at-r.clock > 2*minOutage }

// noteRough makes the time from the partition's clock until now rough. in is the intake concerned, or nil.
func (s *State) noteRough(cause roughCause, in *Intake, shut bool) {
	s.shut = s.shut || shut
	if cause.hinders() {
		s.hindered = s.thisMoment()
	}
	r := s.takeOngoingSpan(cause, shut, in == nil)
	switch {
	case r != nil:
		r.intake, r.name = 0, ""
	case in != nil:
		r = &roughSpan{intake: in.ID, name: in.Name}
	default:
		r = &roughSpan{}
	}
	if r.began == 0 {
		r.cause, r.shut, r.clock, r.began = cause, shut, s.Clock(), s.now
		s.passOnTroubles(r)
	}
	r.end, r.hanging, r.paused = s.thisMoment(), cause == intakeSilent, false
	if cause == mostRefused {
		r.end.at++ // The clock may reach this tick's time, and the next tick must still find the span going on.
	}
	s.rough = append(s.rough, r)
}

// takeOngoingSpan removes and returns the span that a sign prolongs, if any. The loss of an intake joins only those
// of its tick.
func (s *State) takeOngoingSpan(cause roughCause, shut, lastingSign bool) *roughSpan {
	for i, r := range slices.Backward(s.rough) {
		if r.end.at <= s.Clock() {
			break
		}
		hasRoom := shut || s.now-r.began < longestSpan
		if cause == mostRefused && s.lastRelease() >= r.began {
			hasRoom = false // A release lets go of no refusal that comes after it.
		}
		if r.cause == cause && r.shut == shut && (r.began == s.now || (lastingSign && hasRoom)) {
			s.rough = slices.Delete(s.rough, i, i+1)
			return r
		}
	}
	return nil
}

func (s *State) passOnTroubles(r *roughSpan) {
	for tenant, troubles := range s.troubles {
		c := unlimited()
		for _, t := range troubles {
			if r.shut { // Nobody can have got through, however long ago the trouble began.
				c = c.lower(t.from)
			}
			c = c.lower(t.passedOn(s.Clock()))
		}
		s.bequeath(r, tenant, c)
	}
}

// A timer tells which failures have had their retries. It is good until the state changes.
type timer moment

// timer returns that of senders which try again within a horizon. It looks only at the spans that still hold those.
func (s *State) timer(horizon int64) timer {
	t := timer{at: s.Clock() - horizon, open: s.open - MostHorizons*horizon}
	if horizon > 0 { // Otherwise no span holds, and the lag must not bring one to life.
		t.open -= s.openLag
	}
	for _, r := range slices.Backward(s.rough) {
		if !t.awaits(r.end.after(lastRefusal)) {
			break
		}
		if t.awaits(r.lastFailure(horizon)) {
			t.at = min(t.at, r.clock-horizon)
		}
	}
	return t
}

// lastFailure allows for a request that hangs first, unless the horizon does so already.
func (r *roughSpan) lastFailure(horizon int64) moment {
	if r.paused {
		return r.end.after(-max(min(r.end.at-r.clock-second, horizon-ampleHorizon+lastRefusal, lastRefusal), 0))
	}
	if !r.hanging || horizon == 0 {
		return r.end
	}
	return r.end.after(min(max(ampleHorizon-horizon, 0), lastRefusal))
}

// isFirstRetry reports whether a request that failed at a moment may not have been tried again even once.
func (s *State) isFirstRetry(failure moment, horizon int64) bool {
	return failure.open > s.open-s.openLag-horizon
}

// awaits reports whether a request that failed at a moment may still have to be tried again.
func (t timer) awaits(failure moment) bool { return failure.at > t.at && failure.open > t.open }

// roughHolding yields the spans that keep a tenant back, the latest first, each with the ceiling that it sets.
func (s *State) roughHolding(t Terms) iter.Seq2[*roughSpan, ceiling] {
	return func(yield func(*roughSpan, ceiling) bool) {
		timer, heir, released := s.timer(t.Horizon), s.heirs[t.Tenant], s.releases[t.Tenant]
		for _, r := range slices.Backward(s.rough) {
			if !timer.awaits(r.end.after(lastRefusal)) {
				return
			}
			if timer.awaits(r.lastFailure(t.Horizon)) && r.began > released &&
				!yield(r, r.inheritedBy(heir).lower(clockCeiling(r.clock))) {
				return
			}
		}
	}
}

// addRough lowers an outlook by the rough spans. Any sender may have failed in one. If nothing is known of it, it
// gets one retry, unless an outage has left all senders with long backoffs.
func (s *State) addRough(o Outlook, t Terms) Outlook {
	rough := Outlook{Tenant: o.Limit, Unseen: o.Limit, Limit: o.Limit}
	for r, from := range s.roughHolding(t) {
		span := Span{From: from.watermark(t) + 1, To: r.end.at + loadBalancerDelay}
		rough.Tenant = min(rough.Tenant, span.From-1)
		if r.isOutage() || s.isFirstRetry(r.lastFailure(t.Horizon), t.Horizon) {
			rough.Unseen = min(rough.Unseen, span.From-1)
		}
		if n := len(rough.Troubles); n > 0 && rough.Troubles[n-1].From <= span.To {
			rough.Troubles[n-1].From = min(rough.Troubles[n-1].From, span.From)
			rough.Troubles[n-1].Own = rough.Troubles[n-1].Own || r.shut
			rough.Troubles[n-1].Drops = rough.Troubles[n-1].Drops || s.mayCostExports(r)
		} else {
			rough.Troubles = append(rough.Troubles, Trouble{Span: span, Own: r.shut, Drops: s.mayCostExports(r)})
		}
	}
	if rough.Troubles == nil {
		return o
	}
	return o.Merge(rough)
}

// expireRough forgets the spans that hold no tenant whose horizon is at most the given one.
func (s *State) expireRough(longestHorizon int64) {
	timer := s.timer(longestHorizon)
	s.rough = slices.DeleteFunc(s.rough, func(r *roughSpan) bool { return !timer.awaits(r.end) })
	if len(s.rough) == 0 {
		clear(s.heirs)
	}
}

// A Way is what the intakes' probes of --external-url say of the senders' way to the cluster.
type Way uint8

// The verdicts on the way.
const (
	WayUnknown  Way = iota // no intake has reported
	WayUnprobed            // there is no such address, or senders get through where probes do not
	WayOpen
	WaySlow   // a few probes hang, and may yet be answered
	WayRough  // a few probes fail
	WayShut   // over a tenth fail
	WayClosed // none has been answered for a while
	WayMended // some have failed, but none since the last heartbeat
)

// noteWay takes a leader's verdict. A way that stays closed is not rough time, or it would hold the tenants that write
// straight to a node. The sources behind it are awaited instead.
func (s *State) noteWay(way Way, sinceLastTick int64) {
	knowsOfFailures := (s.way == WayRough || s.way == WayShut || s.way == WayMended) && sinceLastTick < 3*second/2
	switch {
	case way == WayUnknown:
		return
	case way == WayClosed && s.way <= WayUnprobed:
		return // An address that has never answered is most likely wrong.
	case way == WaySlow && s.way != WayClosed:
		s.noteRough(probesHang, nil, false)
	case way == WayRough || way == WayShut:
		s.noteRough(probesFailed, nil, way == WayShut)
	case way != s.way && (way == WayClosed || s.way == WayClosed):
		s.noteRough(probesFailed, nil, true)
	case way == WayMended && !knowsOfFailures:
		s.noteRough(probesFailed, nil, false)
	}
	if s.way == WaySlow && way != WaySlow {
		s.settleHangingProbes(way == WayOpen)
	}
	if way == WayClosed && s.way != WayClosed {
		s.closedAt = s.now
	}
	s.way = way
}

// settleHangingProbes takes back the time in which probes hung, if they have all been answered. It had to be rough
// meanwhile, since by the time that a probe fails, the watermark has passed the points of a request that hung with it.
func (s *State) settleHangingProbes(answered bool) {
	s.rough = slices.DeleteFunc(s.rough, func(r *roughSpan) bool { return r.cause == probesHang && answered })
	for _, r := range s.rough {
		if r.cause == probesHang {
			r.cause = probesFailed
		}
	}
}

// isProbed reports whether probes would show the requests that fail on their way through the load balancer.
func (s *State) isProbed() bool { return s.way >= WayOpen && s.way != WayClosed }
