package check_test

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborlight/tidemark/lab/verify/check"
	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// A story is the record of a flawless cluster, for tests to doctor.
type story struct {
	w        *world.World
	events   []record.Event
	scenario string
}

const (
	calmAt  = 10 * time.Minute
	drainAt = 11 * time.Minute
	auditAt = 12 * time.Minute
	ackTime = 50 * time.Millisecond
)

func flawless() *story { return flawlessAt(5) }

func flawlessAt(speed int) *story {
	s := &story{w: world.New(world.Spec{Seed: 1, Prefix: "t", Start: 1_800_000_000_000, Warmup: 20 * time.Second,
		Duration: 9 * time.Minute, Tenants: 2, Hosts: 24, SeriesPerHost: 4, Speed: speed})}
	for host := range s.w.Hosts {
		for scrape := 0; s.due(host, scrape) < drainAt; scrape++ {
			if b := (record.Batch{Host: host, From: scrape, To: scrape + 1}); s.w.Alive(host, scrape) {
				at := s.due(host, scrape)
				s.add(at, record.Event{Sent: &b})
				s.add(at+ackTime, record.Event{Write: &record.Write{Batch: b, Attempt: record.Attempt{Since: at, Start: at, Status: 204}}})
			}
		}
	}
	for rack := range s.w.Racks {
		s.evaluate(rack)
	}
	s.add(calmAt, record.Event{Phase: record.Calm})
	s.add(drainAt, record.Event{Phase: record.Drain})
	s.add(auditAt, record.Event{Phase: record.Audit})
	s.add(auditAt+time.Minute, record.Event{Phase: record.Done})
	return s
}

func (s *story) due(host, scrape int) time.Duration { return s.w.Offset(s.w.Due(host, scrape)) }

func (s *story) add(at time.Duration, e record.Event) {
	e.At = at
	s.events = append(s.events, e)
}

// evaluate sends every alert once for each window in which it fires, and once when it ends.
func (s *story) evaluate(rack int) {
	step := s.w.Interval.Milliseconds()
	alerts := append(s.w.Alerts(rack), world.Alert{Rule: world.Metronome, Rack: rack, Host: world.Any})
	for window := s.w.Armed + 1234; s.w.Offset(window) < drainAt; window += step {
		for _, a := range alerts {
			e, firing := s.w.EpisodeAt(a, window)
			if !firing {
				continue
			}
			n := record.Notice{Tenant: s.w.Racks[rack].Tenant, Alert: a, Window: window, Points: s.w.WindowPoints(rack, window),
				StartsAt: e.Fires, EndsAt: window + time.Hour.Milliseconds()}
			s.add(s.w.Offset(window)+s.w.Lateness, record.Event{Notice: &n})
			if end := n; e.Resolves == window+step {
				end.EndsAt = e.Resolves
				s.add(s.w.Offset(e.Resolves)+s.w.Lateness, record.Event{Notice: &end})
			}
		}
	}
}

// ask adds a right answer about the half minute before at: host 0's points, or its rack's totals.
func (s *story) ask(at time.Duration, shape world.Shape) *record.Read {
	end := min(at, drainAt) - time.Second
	r := &record.Read{
		Question: world.Question{Shape: shape, Host: world.Any, Metric: world.LoadSlot, End: s.w.Clock(end), Window: 10_000, Steps: 3},
		Attempt:  record.Attempt{Since: at, Start: at, Status: 200},
		Answer:   record.Answer{Complete: true, Watermark: s.w.Clock(end - s.w.Lateness)},
	}
	if shape == world.Raw {
		r.Host = 0
		r.Window = 30_000
		r.Steps = 1
	}
	for _, host := range s.w.Covered(r.Question) {
		series := record.Series{Key: host}
		for t := r.Begin(); t < r.End; t += r.Window {
			var total float64
			for scrape, to := s.w.Scrapes(host, t, t+r.Window); scrape < to; scrape++ {
				switch v := s.w.Value(host, world.LoadSlot, scrape); {
				case !s.w.Alive(host, scrape):
				case shape == world.Raw:
					series.Slot, series.Times, series.Values = world.LoadSlot, append(series.Times, s.w.Timestamp(host, scrape)), append(series.Values, v)
				case shape != world.Count:
					total += v
				default:
					total++
				}
			}
			if total > 0 {
				series.Times, series.Values = append(series.Times, t+r.Window), append(series.Values, total)
			}
		}
		r.Series = append(r.Series, series)
	}
	s.add(at+time.Millisecond, record.Event{Read: r})
	return r
}

// restored adds a backup, and a right answer about the run's last half minute from where that was restored.
func (s *story) restored(began time.Duration) *record.Read {
	s.add(began+time.Second, record.Event{Backup: &record.Backup{Began: began}})
	s.add(auditAt+time.Second, record.Event{Phase: record.Restored})
	return s.ask(auditAt+2*time.Second, world.Raw)
}

// fail adds a query that got no answer after trying for so long.
func (s *story) fail(at, tried time.Duration, node int) {
	r := s.ask(at, world.Raw)
	r.Attempt, r.Answer = record.Attempt{Node: node, Since: at - tried, Start: at, Status: 503}, record.Answer{}
}

// refuse adds a failed attempt at one of host 0's scrapes.
func (s *story) refuse(at time.Duration, a record.Attempt, retryAfter int) {
	s.add(at, record.Event{Write: &record.Write{Batch: record.Batch{From: 1, To: 2}, Attempt: a, RetryAfter: retryAfter}})
}

func (s *story) rewrite(status int, text string) {
	a := record.Attempt{Since: midway, Status: status, Error: text}
	s.add(midway, record.Event{Write: &record.Write{Batch: record.Batch{From: 1, To: 2}, Attempt: a, Rewrite: true}})
}

// delay moves the sending and the acknowledgement of one of host 0's scrapes.
func (s *story) delay(scrape int, send, ack time.Duration) {
	b := record.Batch{From: scrape, To: scrape + 1}
	for i, e := range s.events {
		if e.Sent != nil && *e.Sent == b {
			s.events[i].At += send
		} else if e.Write != nil && e.Write.Batch == b {
			s.events[i].At += ack
			e.Write.Start += ack
		}
	}
}

// episode returns the events of the first episode of a rule on rack 0 that was sent at least thrice before it ended.
func (s *story) episode(rule world.Rule) []*record.Event {
	var found []*record.Event
	for i, e := range s.events {
		n := e.Notice
		if n == nil || n.Rule != rule || n.Rack != 0 {
			continue
		}
		if len(found) > 0 && n.StartsAt != found[0].Notice.StartsAt {
			if len(found) > 3 || rule == world.Metronome {
				break
			}
			found = nil
		}
		found = append(found, &s.events[i])
	}
	return found
}

// longDeath returns the rack and the last scrape of the first host that stays silent for so long.
func (s *story) longDeath(silence time.Duration) (rack int, stopped time.Duration) {
	for at := silence; ; at += time.Second {
		for host, h := range s.w.Hosts {
			if last, silent := s.w.SilentSince(host, s.w.Clock(at)); silent && at-s.w.Offset(last) > silence {
				return h.Rack, s.w.Offset(last)
			}
		}
	}
}

// after returns the next event of the same alert.
func (s *story) after(e *record.Event) record.Event {
	return s.events[slices.IndexFunc(s.events, func(o record.Event) bool { return o.Notice != nil && o.Notice.Alert == e.Notice.Alert && o.At > e.At })]
}

func drop(events ...*record.Event) {
	for _, e := range events {
		*e = record.Event{At: e.At}
	}
}

func (s *story) judge() check.Report {
	slices.SortStableFunc(s.events, func(a, b record.Event) int { return cmp.Compare(a.At, b.At) })
	c := check.New(record.Begin{World: s.w.Spec, Replicas: 3, Scenario: s.scenario})
	for _, e := range s.events {
		c.Observe(e)
	}
	return c.Report()
}
