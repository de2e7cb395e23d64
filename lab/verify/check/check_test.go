package check_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/verify/check"
	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

const midway = 100 * time.Second

// A forgery changes a flawless record, and must break exactly the checks that it names.
type forgery struct {
	name   string
	doctor func(s *story)
	breaks []check.Check
}

func breaks(checks ...check.Check) []check.Check { return checks }

func without(r *record.Read, i int) {
	s := &r.Series[0]
	s.Times, s.Values = slices.Delete(s.Times, i, i+1), slices.Delete(s.Values, i, i+1)
}

// scrapeOf is the scrape behind a point of a raw answer.
func (s *story) scrapeOf(r *record.Read, i int) int {
	_, next := s.w.Scrapes(0, 0, r.Series[0].Times[i])
	return next - 1
}

// askOfAnotherHost adds a right answer about host 1, which is of host 0's tenant.
func (s *story) askOfAnotherHost() *record.Read {
	r := s.ask(midway, world.Sum)
	r.Host, r.Series = 1, r.Series[1:2]
	return r
}

// latePages are told at true speed, in a scenario that allows 25 s for a host whose points have arrived and 110 s for the rest.
func latePages() []forgery {
	late := func(rule world.Rule, by time.Duration) func(*story) {
		return func(s *story) {
			*s = *flawlessAt(1)
			s.scenario = "link-cut"
			for i, e := range s.events {
				if e.Notice != nil && e.Notice.Rule == rule {
					s.events[i].At += by
				}
				if e.Phase == record.Calm {
					s.events[i].At -= time.Minute // Windows are further apart at this speed.
				}
			}
		}
	}
	return []forgery{
		{"a host's page is just in time", late(world.Breach, 9*time.Second), nil},
		{"a host's page is late", late(world.Breach, 11*time.Second), breaks(check.LatePage)},
		{"a page about a silent host may be as late", late(world.NoData, 11*time.Second), nil},
	}
}

func wrongAnswers() []forgery {
	raw := func(s *story) *record.Read { return s.ask(midway, world.Raw) }
	return []forgery{
		{"right answers", func(s *story) { raw(s); s.ask(midway, world.Sum); s.ask(auditAt, world.Count) }, nil},
		{"a point is missing", func(s *story) { without(raw(s), 2) }, breaks(check.ShortAnswer)},
		{"a series is missing", func(s *story) { raw(s).Series = nil }, breaks(check.ShortAnswer)},
		{"a point is missing at the end", func(s *story) { without(s.ask(auditAt, world.Raw), 2) }, breaks(check.LostPoint)},
		{"a count is short", func(s *story) { s.ask(midway, world.Count).Series[3].Values[1]-- }, breaks(check.ShortAnswer)},
		{"a sum is short at the end", func(s *story) { s.ask(auditAt, world.Sum).Series[3].Values[1] -= 0.01 }, breaks(check.LostPoint)},
		{"a join and histograms are right", func(s *story) { s.ask(midway, world.Joined); s.ask(midway, world.Histograms) }, nil},
		{"a join loses a host", func(s *story) { r := s.ask(midway, world.Joined); r.Series = r.Series[1:] }, breaks(check.ShortAnswer)},
		{"a histogram is missing at the end", func(s *story) { without(s.ask(auditAt, world.Histograms), 1) }, breaks(check.LostPoint)},
		{"a count is too high", func(s *story) { s.ask(midway, world.Count).Series[3].Values[1]++ }, breaks(check.Duplicate)},
		{"a point comes twice", func(s *story) {
			p := &raw(s).Series[0]
			p.Times, p.Values = slices.Insert(p.Times, 1, p.Times[1]), slices.Insert(p.Values, 1, p.Values[1])
		}, breaks(check.Duplicate)},
		{"a series comes twice", func(s *story) { r := raw(s); r.Series = append(r.Series, r.Series[0]) }, breaks(check.Duplicate)},
		{"points are out of order", func(s *story) { p := raw(s).Series[0]; slices.Reverse(p.Times); slices.Reverse(p.Values) }, breaks(check.OutOfOrder)},
		{"a rewrite won", func(s *story) { raw(s).Series[0].Values[0] += 1000 }, breaks(check.WrongValue)},
		{"a point was never sent", func(s *story) {
			p := &raw(s).Series[0]
			p.Times, p.Values = append(p.Times, p.Times[len(p.Times)-1]+1), append(p.Values, 1)
		}, breaks(check.PhantomPoint)},
		{"a series is another's", func(s *story) { r := raw(s); r.Series = append(r.Series, record.Series{Key: 20}) }, breaks(check.PhantomPoint)},
		{"a listing is whole", func(s *story) { r := raw(s); r.Shape, r.Series[0].Times = world.List, nil }, nil},
		{"a listing lacks a series", func(s *story) { r := raw(s); r.Shape, r.Series = world.List, nil }, breaks(check.ShortAnswer)},
		{"a backup lacks a point from before it", func(s *story) { without(s.restored(drainAt), 2) }, breaks(check.LostFromBackup)},
		{"a backup lacks a point from after it", func(s *story) { without(s.restored(midway), 2) }, nil},
		{"a short answer says so", func(s *story) { r := raw(s); without(r, 2); r.Complete, r.Warned = false, true }, nil},
		{"a short answer has no warning", func(s *story) { raw(s).Complete = false }, breaks(check.Unmarked)},
		{"a partial answer was not wanted", func(s *story) {
			r := raw(s)
			r.Complete = false
			r.Warned = true
			r.Strict = true
		}, breaks(check.Unmarked)},
		{"a point in flight may be missing", func(s *story) {
			r := raw(s)
			r.Watermark = 0
			s.delay(s.scrapeOf(r, 2), 0, time.Minute)
			without(r, 2)
		}, nil},
		{"a point in flight may be there", func(s *story) { s.delay(s.scrapeOf(raw(s), 2), 0, time.Minute) }, nil},
		{"the watermark passes a point in flight", func(s *story) {
			r := raw(s)
			s.delay(s.scrapeOf(r, 2), 0, time.Minute)
			without(r, 2)
		}, breaks(check.EarlyWatermark)},
		{"the watermark passes a point in its agent", func(s *story) { raw(s); s.delay(10, 2*time.Minute, 2*time.Minute) }, breaks(check.EarlyWatermark)},
		{"an answer's watermark passes a point of a series that it does not select", func(s *story) {
			s.askOfAnotherHost()
			s.delay(10, 2*time.Minute, 2*time.Minute)
		}, nil},
		{"the tenant's watermark passes that point", func(s *story) {
			r := s.askOfAnotherHost()
			r.TenantWatermark = r.Watermark
			s.delay(10, 2*time.Minute, 2*time.Minute)
		}, breaks(check.EarlyWatermark)},
		{"the tenant's watermark passes a point in flight", func(s *story) {
			r := raw(s)
			r.TenantWatermark, r.Watermark = r.Watermark, 0
			s.delay(s.scrapeOf(r, 2), 0, time.Minute)
			without(r, 2)
		}, breaks(check.EarlyWatermark)},
		{"the watermark passes the hosts' last scrapes", func(s *story) {
			r := s.ask(auditAt, world.Raw)
			r.Watermark = s.w.Clock(auditAt)
			r.End = r.End + 30_000
			r.Window = r.Window + 30_000
			if last, next := s.w.Scrapes(0, r.End-30_000, s.w.Clock(drainAt)); last < next {
				p := &r.Series[0]
				p.Times, p.Values = append(p.Times, s.w.Timestamp(0, last)), append(p.Values, s.w.Value(0, world.LoadSlot, last))
			}
		}, nil},
		{"the test itself took that point late", func(s *story) {
			raw(s)
			s.delay(10, 2*time.Minute, 2*time.Minute)
			s.add(midway, record.Event{Tardy: &record.Batch{From: 10, To: 11}})
		}, nil},
	}
}

func wrongService() []forgery {
	fault := func(s *story, at time.Duration, f record.Fault) { f.Kind = "kill"; s.add(at, record.Event{Fault: &f}) }
	unready := func(s *story, at time.Duration, node int) {
		s.add(at, record.Event{Fault: &record.Fault{Kind: record.NotReady, Nodes: []int{node}}})
		s.add(at+time.Minute, record.Event{Fault: &record.Fault{Kind: record.NotReady, Over: true}})
	}
	since := func(d time.Duration) record.Attempt { return record.Attempt{Since: midway - d, Status: 503} }
	return []forgery{
		{"a query fails briefly", func(s *story) { s.fail(midway, 9*time.Second, 0) }, nil},
		{"a query fails for long", func(s *story) { s.fail(midway, 11*time.Second, 0) }, breaks(check.NotVisible)},
		{"with a minority down", func(s *story) { fault(s, 0, record.Fault{Nodes: []int{1}}); s.fail(midway, time.Minute, 0) }, breaks(check.NotVisible)},
		{"for old points while the bucket fails", func(s *story) {
			fault(s, 0, record.Fault{Bucket: true, Recent: 30 * time.Second})
			s.fail(midway, 11*time.Second, 0)
		}, nil},
		{"for recent points while the bucket fails", func(s *story) {
			fault(s, 0, record.Fault{Bucket: true, Recent: 32 * time.Second})
			s.fail(midway, 11*time.Second, 0)
		}, breaks(check.NotVisible)},
		{"at the failed node", func(s *story) { fault(s, 0, record.Fault{Nodes: []int{1}}); s.fail(midway, time.Minute, 1) }, nil},
		{"with a majority down", func(s *story) {
			fault(s, 0, record.Fault{ID: 1, Nodes: []int{1}})
			fault(s, 0, record.Fault{ID: 2, Nodes: []int{2}})
			s.fail(midway, time.Minute, 0)
		}, nil},
		{"with a zone down", func(s *story) {
			fault(s, 0, record.Fault{Nodes: []int{1, 2}, Spares: true})
			s.fail(midway, time.Minute, 0)
		}, breaks(check.NotVisible)},
		{"with a zone and one more down", func(s *story) {
			fault(s, 0, record.Fault{ID: 1, Nodes: []int{1, 2}, Spares: true})
			fault(s, 0, record.Fault{ID: 2, Nodes: []int{3}})
			s.fail(midway, time.Minute, 0)
		}, nil},
		{"with its own tenant not spared", func(s *story) {
			fault(s, 0, record.Fault{Nodes: []int{1, 2}, Tenants: []int{0}, Spares: true})
			s.fail(midway, time.Minute, 0)
		}, nil},
		{"just after a majority is back", func(s *story) {
			fault(s, 0, record.Fault{Nodes: []int{1, 2}})
			fault(s, midway-5*time.Second, record.Fault{Over: true})
			s.fail(midway, time.Minute, 0)
		}, nil},
		{"just before its node is seen to have failed", func(s *story) {
			s.fail(midway, time.Minute, 0)
			unready(s, midway+time.Second, 0)
		}, nil},
		{"just before another is", func(s *story) {
			s.fail(midway, time.Minute, 0)
			unready(s, midway+time.Second, 1)
		}, breaks(check.NotVisible)},
		{"just before its node is killed", func(s *story) {
			s.fail(midway, time.Minute, 0)
			fault(s, midway+time.Second, record.Fault{Nodes: []int{0}})
		}, breaks(check.NotVisible)},
		{"just after a neighbour's fault began", func(s *story) {
			fault(s, midway-time.Second, record.Fault{Tenants: []int{1}})
			s.fail(midway, time.Minute, 0)
		}, breaks(check.NotVisible)},
		{"just after its own ended", func(s *story) {
			fault(s, 0, record.Fault{Tenants: []int{0}})
			fault(s, midway-time.Second, record.Fault{Over: true})
			s.fail(midway, time.Minute, 0)
		}, nil},
		{"in the audit, at a node that is unready", func(s *story) {
			fault(s, 0, record.Fault{Nodes: []int{0}})
			s.fail(auditAt+20*time.Second, 11*time.Second, 0)
		}, breaks(check.NotVisible)},
		{"a node is still unready at the end", func(s *story) { unready(s, auditAt-time.Second, 0) }, breaks(check.NoRecovery)},
		{"a query succeeds after long", func(s *story) { s.ask(midway, world.Raw).Start -= 11 * time.Second }, breaks(check.NotVisible)},
		{"a write succeeds after long", func(s *story) {
			s.refuse(midway, record.Attempt{Start: midway - 11*time.Second, Status: 204}, 0)
		}, breaks(check.WritesStalled)},
		{"a write is refused briefly", func(s *story) { s.refuse(midway, since(time.Second), 5) }, nil},
		{"a write is refused for long", func(s *story) { s.refuse(midway, since(time.Minute), 5) }, breaks(check.WritesStalled)},
		{"an old point cannot be compared while the bucket fails", refuseWithoutBucket(time.Second, cannotCompare), nil},
		{"a recent one cannot", refuseWithoutBucket(time.Hour, cannotCompare), breaks(check.WritesStalled)},
		{"an old one is refused for another reason", refuseWithoutBucket(time.Second, "no leader"), breaks(check.WritesStalled)},
		{"its tenant is over a limit", func(s *story) { fault(s, 0, record.Fault{Tenants: []int{0}}); s.refuse(midway, since(time.Minute), 5) }, nil},
		{"a neighbour is over a limit", func(s *story) {
			fault(s, 0, record.Fault{Tenants: []int{1}})
			s.refuse(midway, since(time.Minute), 5)
		}, breaks(check.WritesStalled)},
		{"a write sent before a node was back is reset", func(s *story) {
			fault(s, 0, record.Fault{Nodes: []int{0}})
			fault(s, midway-20*time.Second, record.Fault{Over: true})
			s.refuse(midway, record.Attempt{Start: midway - 21*time.Second, Error: "connection reset"}, 0)
		}, nil},
		{"a write sent after that is reset", func(s *story) {
			s.refuse(midway, record.Attempt{Start: midway - 19*time.Second, Error: "connection reset"}, 0)
		}, breaks(check.WritesStalled)},
		{"a write is never taken", func(s *story) { s.delay(10, 0, time.Hour) }, breaks(check.WritesStalled)},
		{"a second value is refused", func(s *story) { s.rewrite(400, "conflicting_values") }, nil},
		{"a second value is acknowledged", func(s *story) { s.rewrite(204, "") }, breaks(check.WrongValue)},
		{"a second value gets another error", func(s *story) { s.rewrite(400, "too old") }, breaks(check.WrongRefusal)},
		{"a refusal is a 429", func(s *story) { s.refuse(midway, record.Attempt{Since: midway, Status: 429}, 5) }, breaks(check.WrongRefusal)},
		{"a refusal lacks Retry-After", func(s *story) { s.refuse(midway, since(0), -1) }, breaks(check.WrongRefusal)},
		{"Retry-After is over a third of the horizon", func(s *story) { s.refuse(midway, since(0), 7) }, breaks(check.WrongRefusal)},
		{"a write is acknowledged with no disks", func(s *story) {
			s.add(midway, record.Event{NoQuorum: &record.NoQuorum{Until: midway + 5*time.Second}})
		}, breaks(check.AckWithoutQuorum)},
		{"a node stays away", func(s *story) { s.add(midway, record.Event{Failure: &record.Failure{What: "gone"}}) }, breaks(check.NoRecovery)},
	}
}

// wrongRestarts are at true speed, where alone a rolling restart must go unnoticed.
func wrongRestarts() []forgery {
	rolling := func(then func(*story)) func(*story) {
		return func(s *story) {
			*s = *flawlessAt(1)
			s.add(time.Second, record.Event{Fault: &record.Fault{Nodes: []int{1}, Gentle: true}})
			s.add(5*time.Minute, record.Event{Fault: &record.Fault{Over: true}})
			calm := slices.IndexFunc(s.events, func(e record.Event) bool { return e.Phase == record.Calm })
			s.events[calm].At -= time.Minute // windows are further apart at this speed
			then(s)
		}
	}
	late := func(d time.Duration) func(*story) {
		return func(s *story) {
			for _, e := range s.episode(world.Metronome) {
				e.At += d
			}
		}
	}
	return []forgery{
		{"a restarting node fails a query", rolling(func(s *story) { s.fail(midway, 0, 1) }), nil},
		{"another fails one meanwhile", rolling(func(s *story) { s.fail(midway, 0, 0) }), breaks(check.Disturbed)},
		{"another refuses a write", rolling(func(s *story) { s.refuse(midway, record.Attempt{Since: midway, Status: 503}, 5) }), breaks(check.Disturbed)},
		{"another fails a query after a crash", rolling(func(s *story) {
			s.add(time.Minute, record.Event{Fault: &record.Fault{ID: 1, Nodes: []int{1}}})
			s.add(2*time.Minute, record.Event{Fault: &record.Fault{ID: 1, Over: true}})
			s.fail(midway, 0, 0)
		}), nil},
		{"a restart costs a horizon and one evaluation", rolling(late(120 * time.Second)), nil},
		{"a restart costs more", rolling(late(125 * time.Second)), breaks(check.Disturbed)},
	}
}

// longRestarts have nodes restart for 5 s each, at some seconds after the last scrape of a host that is then silent for
// over 140 s. The first window of that host's rack to be due after the first restart in the list comes at some second too.
func longRestarts() []forgery {
	restarting := func(comes time.Duration, restarts ...time.Duration) func(*story) {
		return func(s *story) {
			*s = *flawlessAt(1)
			rack, stopped := s.longDeath(140 * time.Second)
			s.add(time.Second, record.Event{Fault: &record.Fault{Gentle: true}})
			s.add(9*time.Minute, record.Event{Fault: &record.Fault{Over: true}})
			s.events[slices.IndexFunc(s.events, func(e record.Event) bool { return e.Phase == record.Calm })].At -= time.Minute
			for i, second := range restarts {
				s.add(stopped+second*time.Second, record.Event{Fault: &record.Fault{ID: 1 + i, Nodes: []int{i % 3}, Gentle: true}})
				s.add(stopped+(second+5)*time.Second, record.Event{Fault: &record.Fault{ID: 1 + i, Over: true}})
			}
			var window int64
			var by time.Duration
			for i, e := range s.events {
				if n := e.Notice; n != nil && n.Rule == world.Metronome && n.Rack == rack {
					if window == 0 && n.EndsAt > n.Window+time.Minute.Milliseconds() && e.At > stopped+restarts[0]*time.Second {
						window, by = n.Window, stopped+comes*time.Second-e.At
					}
					if n.Window == window {
						s.events[i].At += by
					}
				}
			}
		}
	}
	return []forgery{
		{"restarts that find a host silent cost a horizon and one evaluation after the last", restarting(226, 10, 55, 100), nil},
		{"they cost more", restarting(228, 10, 55, 100), breaks(check.Disturbed)},
		{"the host is back before the last restart", restarting(228, 10, 55, 100, 180), breaks(check.Disturbed)},
		{"the host had stopped long before the first", restarting(226, 63, 100), breaks(check.Disturbed)},
		{"the host stopped after the first", restarting(226, -40, 10, 55, 100), breaks(check.Disturbed)},
		{"a horizon has passed between two", restarting(226, -5, 130), breaks(check.Disturbed)},
		{"the host stopped with an earlier run of restarts", restarting(258, 95, 135, -5), breaks(check.Disturbed)},
	}
}

func wrongAlerts() []forgery {
	again := func(s *story, at time.Duration, e *record.Event) *record.Notice {
		n := *e.Notice
		s.add(at, record.Event{Notice: &n})
		return &n
	}
	falsePage := func(s *story) {
		n := record.Notice{Alert: world.Alert{Rule: world.NoData}, Window: s.w.Clock(midway), StartsAt: s.w.Clock(midway), EndsAt: s.w.Clock(time.Hour)}
		s.add(midway+s.w.Lateness, record.Event{Notice: &n})
	}
	return []forgery{
		{"a live host is paged for", falsePage, breaks(check.FalsePage)},
		{"the test itself was late", func(s *story) { falsePage(s); s.add(0, record.Event{Tardy: &record.Batch{From: 30, To: 31}}) }, nil},
		{"a page comes before its for", func(s *story) {
			e := s.episode(world.Sustained)[0]
			again(s, e.At-s.w.Interval, e).Window -= s.w.Interval.Milliseconds()
		}, breaks(check.FalsePage)},
		{"a for starts over", func(s *story) {
			e := s.episode(world.Sustained)
			for _, later := range e[1:] {
				later.Notice.StartsAt = e[1].Notice.Window
			}
			drop(e[0])
		}, breaks(check.LostState)},
		{"a page never comes", func(s *story) { drop(s.episode(world.NoData)...) }, breaks(check.MissedPage)},
		{"only its end comes", func(s *story) { e := s.episode(world.Breach); drop(e[:len(e)-1]...) }, breaks(check.MissedPage)},
		{"its end never comes", func(s *story) { e := s.episode(world.Breach); drop(e[len(e)-1]) }, breaks(check.StuckAlert)},
		{"it comes just before its end", func(s *story) {
			e := s.episode(world.Breach)
			for _, firing := range e[:len(e)-1] {
				firing.At = e[len(e)-1].At - time.Second
			}
		}, breaks(check.MissedPage)},
		{"it comes just before its end, and the next at once", func(s *story) {
			e := s.episode(world.LowSum)
			end := e[len(e)-1]
			next := s.after(end)
			for i, late := range e {
				late.At = next.At - time.Second + time.Duration(i)
			}
		}, nil},
		{"it ends early", func(s *story) { e := s.episode(world.Breach); e[len(e)-1].Notice.EndsAt-- }, breaks(check.FalseResolution)},
		{"it runs out between sends", func(s *story) {
			e := s.episode(world.Breach)[0]
			e.Notice.EndsAt = s.w.Clock(e.At + time.Second)
		}, breaks(check.FalseResolution)},
		{"it is sent again after its end", func(s *story) {
			e := s.episode(world.Breach)
			end := e[len(e)-1]
			again(s, end.At+time.Second, e[0])
			again(s, end.At+2*time.Second, end)
		}, breaks(check.DoublePage)},
		{"it starts twice", func(s *story) { s.episode(world.Breach)[1].Notice.StartsAt++ }, breaks(check.DoublePage)},
		{"an old end overwrites a new page", func(s *story) {
			e := s.episode(world.LowSum)
			end := e[len(e)-1]
			again(s, s.after(end).At+time.Second, end)
		}, breaks(check.FalseResolution)},
		{"a window is skipped", func(s *story) { drop(s.episode(world.Metronome)...) }, breaks(check.MissedPage)},
		{"a window lacks a point", func(s *story) { s.episode(world.Metronome)[0].Notice.Points-- }, breaks(check.WrongWindow)},
		{"evaluation stops", func(s *story) {
			s.events = slices.DeleteFunc(s.events, func(e record.Event) bool { return e.Notice != nil && e.At > midway })
		}, breaks(check.AlertsStalled)},
		{"a tenant without a series limit is told that it is over it", func(s *story) {
			s.add(time.Minute, record.Event{Notice: &record.Notice{Alert: world.Alert{Rule: record.SeriesLimit}}})
		}, breaks(check.FalsePage)},
		{"a source is called silent in good health", func(s *story) {
			s.add(time.Minute, record.Event{Notice: &record.Notice{Alert: world.Alert{Rule: record.SourceSilent}}})
		}, breaks(check.FalsePage)},
		{"a source is called silent while a partition is behind", func(s *story) {
			s.add(time.Minute, record.Event{Fault: &record.Fault{ID: 99, Kind: "stall-partition"}})
			s.add(time.Minute+time.Second, record.Event{Notice: &record.Notice{Alert: world.Alert{Rule: record.SourceSilent}}})
			s.add(time.Minute+2*time.Second, record.Event{Fault: &record.Fault{ID: 99, Over: true}})
		}, breaks(check.FalsePage)},
		{"a long wait is not announced", func(s *story) { s.hold() }, breaks(check.SilentDelay)},
		{"a long wait is announced", func(s *story) {
			s.hold()
			for tenant := range s.w.Tenants {
				s.add(6*time.Minute, record.Event{Notice: &record.Notice{Tenant: tenant, Alert: world.Alert{Rule: record.Delayed}}})
			}
		}, nil},
	}
}

// hold makes the first two minutes' windows wait for seven.
func (s *story) hold() {
	for i, e := range s.events {
		if e.Notice != nil && e.Notice.Rule == world.Metronome && e.Notice.Window < s.w.Clock(2*time.Minute) {
			s.events[i].At += 7 * time.Minute
		}
	}
}

func TestEachForgeryBreaksItsCheck(t *testing.T) {
	tripped := map[check.Check]bool{}
	for _, f := range slices.Concat(wrongAnswers(), wrongDeletions(), wrongService(), wrongRestarts(), longRestarts(), wrongAlerts(), latePages(),
		wrongListings(), wrongPagers(), wrongBills()) {
		t.Run(f.name, func(t *testing.T) {
			s := flawless()
			f.doctor(s)
			report := s.judge()
			require.ElementsMatch(t, f.breaks, slices.Collect(maps.Keys(report.Broken)), "%v", report.Violations)
			require.Equal(t, f.breaks == nil, report.Passed())
		})
		for _, c := range f.breaks {
			tripped[c] = true
		}
	}
	for _, p := range check.Promises() {
		for _, c := range p.Checks {
			require.True(t, tripped[c], "no forgery trips %s", c)
		}
	}
}

func TestAViolationNamesItsPromiseAndPoint(t *testing.T) {
	s := flawless()
	s.add(time.Minute, record.Event{Fault: &record.Fault{Kind: "pause", Nodes: []int{2}}})
	without(s.ask(midway, world.Raw), 2)
	report := s.judge()
	require.Regexp(t, `^promise 2, short-answer, at 100.001s, during pause \[2\]: tenant t-0, verify_load\{host="0",slot="1"\} at \d+ \(7\d.\d+s\), acknowledged at 7\d`,
		report.Violations[0].String())
	var printed strings.Builder
	require.NoError(t, report.Print(&printed))
	require.Regexp(t, `2\. An answer.* BROKEN: 1 short-answer\n3\. Late data.* kept\n`, printed.String())
}

func TestARunCutShortDoesNotPass(t *testing.T) {
	s := flawless()
	s.events = slices.DeleteFunc(s.events, func(e record.Event) bool { return e.Phase == record.Done })
	require.False(t, s.judge().Passed())
}

func TestTheControlCountsEachFalsePageOnce(t *testing.T) {
	s := flawless()
	right := s.episode(world.NoData)[0].Notice
	wrong := world.Alert{Rule: world.NoData}
	for i, firing := range [][]world.Alert{{right.Alert, wrong}, {wrong}, nil, {wrong}} {
		window := right.Window + int64(i)*s.w.Interval.Milliseconds()
		s.add(s.w.Offset(window), record.Event{Control: &record.Control{Window: window, Complete: i == 0, Firing: firing}})
	}
	report := s.judge()
	require.Equal(t, []int{2, 1}, []int{report.ControlFalsePages, report.ControlFalsePagesComplete})
	require.True(t, report.Passed())
}

func TestARemovalExcusesOnlyItsOwnRollCall(t *testing.T) {
	for removedAt, broken := range map[time.Duration]bool{time.Second: true, 3 * time.Minute: false} {
		s := flawlessAt(1)
		s.add(removedAt, record.Event{Fault: &record.Fault{Retired: true, Nodes: []int{3}}})
		s.add(3*time.Minute, record.Event{Fault: &record.Fault{ID: 1, Kind: "pause"}})
		s.add(4*time.Minute, record.Event{Fault: &record.Fault{ID: 1, Over: true}})
		const caughtUp = 4*time.Minute + 130*time.Second
		for i, e := range s.events {
			if e.Notice != nil && e.Notice.Rule == world.Metronome && e.At > 3*time.Minute {
				s.events[i].At = max(e.At, caughtUp)
			}
		}
		slow := func(v check.Violation) bool { return v.Check == check.AlertsStalled && v.At == caughtUp }
		require.Equal(t, broken, slices.ContainsFunc(s.judge().Violations, slow), removedAt)
	}
}

func TestCatchingUpIsTimedAtTrueSpeed(t *testing.T) {
	for until, broken := range map[time.Duration]bool{110 * time.Second: false, 130 * time.Second: true} {
		s := flawlessAt(1)
		s.add(time.Minute, record.Event{Fault: &record.Fault{ID: 1, Kind: "pause"}})
		s.add(2*time.Minute, record.Event{Fault: &record.Fault{ID: 1, Over: true}})
		for i, e := range s.events {
			if e.Notice != nil && e.Notice.Rule == world.Metronome && e.At > time.Minute {
				s.events[i].At = max(e.At, 2*time.Minute+until)
			}
		}
		slow := func(v check.Violation) bool { return v.Check == check.AlertsStalled && v.At == 2*time.Minute+until }
		require.Equal(t, broken, slices.ContainsFunc(s.judge().Violations, slow), until)
	}
}

func TestTheHealthyDelayLeavesOutWhatFollowsAFault(t *testing.T) {
	s := flawless()
	s.add(midway, record.Event{Fault: &record.Fault{ID: 1, Kind: "pause"}})
	for i, e := range s.events {
		if e.Notice != nil && e.At > midway {
			s.events[i].At += time.Second
		}
	}
	report := s.judge()
	require.Equal(t, s.w.Lateness, report.HealthyDelay)
	require.Equal(t, s.w.Lateness+time.Second, report.LongestDelay)
}

const cannotCompare = "partition 0 cannot check just now whether it has other values for the same times"

// refuseWithoutBucket has a write fail for a minute in which the bucket is down, and the nodes' disks reach so far back.
func refuseWithoutBucket(recent time.Duration, why string) func(*story) {
	return func(s *story) {
		s.add(0, record.Event{Fault: &record.Fault{Bucket: true, Recent: recent}})
		s.refuse(midway, record.Attempt{Since: midway - time.Minute, Status: 503, Error: why}, 5)
	}
}
