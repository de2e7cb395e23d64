package notify

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/alertmanager/alert"
	amnotify "github.com/prometheus/alertmanager/notify"
	"github.com/prometheus/alertmanager/provider/mem"
	"github.com/prometheus/alertmanager/silence/silencepb"
	prommodel "github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/notify/pager/match"
	pagerplan "github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/notify/pager/plan/amtest"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// Whom an alert notifies is whom it would have notified with punctual data. The oracle is a real Alertmanager that is
// given each alert at the very time of its data.

var (
	muteHistories = flag.Uint64("mute-histories", 24, "how many random histories of mutes to compare with Alertmanager")
	firstHistory  = flag.Uint64("first-history", 0, "the seed of the first")
)

// All edges lie on whole slots, each longer than a group_wait and a group_interval, so no outcome hangs on the beat of a flush.
const (
	slot, slots      = time.Minute, 10
	windowEvery      = 5 * time.Second
	muteHistoryLasts = 45 * time.Minute
	historyHosts     = 5
)

type timeSpan struct{ from, to time.Duration }

func (s timeSpan) has(at time.Duration) bool { return s.from <= at && at < s.to }

func (s timeSpan) String() string { return fmt.Sprint(s.from, "-", s.to) }

// A hold keeps a group's windows from some time of the data on from being evaluated until another time.
type hold struct{ ofData, until time.Duration }

func (h hold) String() string { return fmt.Sprint(h.ofData, " until ", h.until, ",") }

type historyAlert struct{ name, host string }

type historyGroup struct {
	names  []string
	offset time.Duration
	holds  []hold
}

type muteHistory struct {
	config   string
	lateness time.Duration
	// turn is the group_wait and the group_interval together.
	turn     time.Duration
	quiet    timeSpan
	spells   map[historyAlert][]timeSpan
	silences map[string]timeSpan
	groups   []historyGroup
}

func randomMuteHistory(r *rand.Rand) muteHistory {
	pick := func(seconds ...int) time.Duration { return time.Duration(seconds[r.IntN(len(seconds))]) * time.Second }
	span := func(first int) timeSpan {
		from := time.Duration(first+r.IntN(slots/2)) * slot
		return timeSpan{from, from + time.Duration(1+r.IntN(3))*slot}
	}
	quiet := span(2)
	h := muteHistory{lateness: pick(15, 15, 40), spells: map[historyAlert][]timeSpan{}, silences: map[string]timeSpan{}}
	wait, interval := pick(6, 10, 20), pick(2, 7, 20)
	h.turn, h.quiet = wait+interval, quiet
	h.config = fmt.Sprintf(`{route: {receiver: a, group_by: [%s], group_wait: %v, group_interval: %v,
			routes: [{receiver: b, mute_time_intervals: [quiet], continue: true}, {}]},
		time_intervals: [{name: quiet, time_intervals: [{times: [{start_time: "00:%02.0f", end_time: "00:%02.0f"}]}]}],
		receivers: [{name: a, webhook_configs: [{url: "http://a"}]}, {name: b, webhook_configs: [{url: "http://b"}]}],
		inhibit_rules: [{source_matchers: [alertname=Crit], target_matchers: [alertname=Warn], equal: [host]}]}`,
		[]string{"'...'", "'...'", "host", "alertname"}[r.IntN(4)], wait, interval, quiet.from.Minutes(), quiet.to.Minutes())
	for i := range historyHosts {
		host := fmt.Sprint(i)
		for _, name := range []string{"Crit", "Warn"} {
			spells := []timeSpan{span(2)}
			if r.IntN(3) == 0 {
				spells = append(spells, span(int(spells[0].to/slot)+1))
			}
			h.spells[historyAlert{name, host}] = spells
		}
		if r.IntN(3) == 0 {
			h.spells[historyAlert{"Crit", host}] = h.spells[historyAlert{"Warn", host}]
		}
		if r.IntN(4) > 0 {
			h.silences[host] = span(1)
		}
	}
	late := historyGroup{names: []string{"Crit", "Warn"}, offset: pick(0, 0, 40, 100)}
	for range r.IntN(12) {
		ofData := time.Duration(2+r.IntN(slots))*slot + pick(0, 0, 5, 10, 30)
		late.holds = append(late.holds, hold{ofData, ofData + h.lateness + late.offset + pick(2, 3, 4, 8, 20, 45, 70, 130, 400)})
	}
	if h.groups = []historyGroup{late}; r.IntN(2) == 0 {
		// An alert inhibits only once its own data has come, so its group is never the later one.
		early := historyGroup{names: []string{"Crit"}, holds: late.holds[:r.IntN(len(late.holds)+1)]}
		late.names = []string{"Warn"}
		h.groups = []historyGroup{early, late}
	}
	return h
}

// An audienceLog has who has been paged for what.
type audienceLog struct {
	mu    sync.Mutex
	paged map[string]bool
}

func (l *audienceLog) note(receiver, name, host string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.paged[receiver+": "+name+host] = true
}

func (l *audienceLog) Notify(ctx context.Context, alerts ...*alert.Alert) amnotify.NotifyVerdict {
	receiver, _ := amnotify.ReceiverName(ctx)
	for _, a := range alerts {
		if !a.Resolved() {
			l.note(receiver, string(a.Labels["alertname"]), string(a.Labels["host"]))
		}
	}
	return amnotify.Success()
}

func (h muteHistory) startAlertmanager(t *testing.T, log *audienceLog) *mem.Alerts {
	match.AllowAnyName() // It sets a variable of the library that silences read.
	alerts, silences := amtest.Start(t, h.config, log)
	for host, s := range h.silences {
		require.NoError(t, silences.Set(t.Context(), &silencepb.Silence{
			MatcherSets: []*silencepb.MatcherSet{{Matchers: []*silencepb.Matcher{{Name: "host", Pattern: host}}}},
			StartsAt:    timestamppb.New(time.Now().Add(s.from)), EndsAt: timestamppb.New(time.Now().Add(s.to)),
		}))
	}
	return alerts
}

func (h muteHistory) onAlertmanager(t *testing.T) []string {
	log := &audienceLog{paged: map[string]bool{}}
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		alerts := h.startAlertmanager(t, log)
		for a, spells := range h.spells {
			// A warning lies just within its slots, and its inhibitor around it, so that no flush falls between edges that coincide.
			inset := map[string]time.Duration{"Crit": time.Millisecond, "Warn": 100 * time.Millisecond}[a.name]
			for _, s := range spells {
				posted := prommodel.Alert{
					Labels:   prommodel.LabelSet{"alertname": prommodel.LabelValue(a.name), "host": prommodel.LabelValue(a.host)},
					StartsAt: began.Add(s.from + inset), EndsAt: began.Add(s.to - inset),
				}
				time.AfterFunc(s.from+inset, func() { assert.NoError(t, alerts.Put(t.Context(), alert.New(posted, time.Now(), false))) })
			}
		}
		time.Sleep(muteHistoryLasts)
	})
	return slices.Sorted(maps.Keys(log.paged))
}

func (h muteHistory) onPager(t *testing.T) []string {
	log := &audienceLog{paged: map[string]bool{}}
	bubble.Test(t, func(t *testing.T) {
		p, began := &realPager{t: t}, time.Now().UnixMilli()
		for host, s := range h.silences {
			_, _ = p.Put(t.Context(), "t", nil, []*pagerstate.Silence{{
				Id: host, StartsAt: began + s.from.Milliseconds(), EndsAt: began + s.to.Milliseconds(), UpdatedAt: began,
				Matchers: []*pagerstate.Matcher{{Name: "host", Value: host}},
			}})
		}
		var states []*rulestate.State
		for i, g := range h.groups {
			states = append(states, h.startGroup(t, Config{TenantURLs: func(string) []string { return nil }, Pagers: p}, model.Partition(i), g))
		}
		firesUntil := func(spells []*pagerstate.Spell) []int64 {
			return codec.Convert(spells, func(s *pagerstate.Spell) int64 {
				return cmp.Or(states[s.Partition].Page("t", s.Page).EndsAt, states[s.Partition].Group(1).Next)
			})
		}
		config, err := amconfig.Parse(amconfig.Document{Config: h.config})
		require.NoError(t, err)
		planner := pagerplan.New(config, began)
		for time.Sleep(time.Second / 2); time.Now().UnixMilli() < began+muteHistoryLasts.Milliseconds(); time.Sleep(time.Second) {
			made, _ := planner.Checked(func() (pagerplan.Plan, error) {
				return planner.Plan(t.Context(), cmp.Or(p.state.Tenant("t"), &pagerstate.Tenant{}), time.Now().UnixMilli(), 8<<20, func(uint64) bool { return false })
			}, firesUntil)
			if made.Change != nil {
				_, _ = p.apply(made.Change)
			}
			for _, n := range made.Notifications {
				_, _ = p.apply(&pagerstate.Change{Records: []*pagerstate.Record{n.Sent(nil, "")}})
				for _, a := range n.Firing {
					ls := model.Labels(a.Labels).Prometheus()
					t.Logf("%v: %s is paged for %s", time.Since(time.UnixMilli(began)), n.Group.Route.Receiver.Name, ls)
					log.note(n.Group.Route.Receiver.Name, ls.Get("alertname"), ls.Get("host"))
				}
			}
		}
	})
	return slices.Sorted(maps.Keys(log.paged))
}

// startGroup commits a group's windows as they come due, in a partition of its own with a real Dispatcher.
func (h muteHistory) startGroup(t *testing.T, destinations Config, partition model.Partition, g historyGroup) *rulestate.State {
	began, log := time.Now(), &recorder{state: rulestate.New()}
	at := func(d time.Duration) int64 { return began.Add(d).UnixMilli() }
	d := NewDispatcher(DispatcherConfig{
		Client: NewClient(destinations), State: log.state, Log: log, Partition: partition,
		Clock: clock.System(), Now: func() int64 { return time.Now().UnixMilli() }, Logger: slog.New(slog.DiscardHandler),
		Expr: func(rulestate.RuleID) string { return "" }, Lateness: func(string) time.Duration { return h.lateness },
		OtherShowings: func(context.Context, string, uint64) ([]Showing, error) { return nil, nil },
		FiresUntil:    func(page *rulestate.Page) int64 { return cmp.Or(page.EndsAt, log.state.Group(1).Next) },
	})
	_ = log.Commit(t.Context(), rulestate.Define{Group: 1, Tenant: "t", Revision: 1, At: at(0), Next: at(0), Delay: g.offset.Milliseconds(), Rules: []rulestate.RuleKey{1}})
	go d.Run(t.Context())
	go func() {
		for window := time.Duration(0); ; window += windowEvery {
			due := window + h.lateness + g.offset
			for _, held := range g.holds {
				if window >= held.ofData {
					due = max(due, held.until)
				}
			}
			if !clock.Sleep(t.Context(), max(time.Until(began.Add(due)), 10*time.Millisecond)) {
				return
			}
			c := rulestate.Change{Rule: 1}
			for a, spells := range h.spells {
				ls := model.FromStrings("alertname", a.name, "host", a.host)
				switch {
				case !slices.Contains(g.names, a.name):
				case slices.ContainsFunc(spells, func(s timeSpan) bool { return s.from == window }):
					c.Put = append(c.Put, rulestate.Alert{Labels: ls, FiredAt: at(window)})
				case slices.ContainsFunc(spells, func(s timeSpan) bool { return s.to == window }):
					c.Drop = append(c.Drop, ls)
				}
			}
			_ = log.Commit(t.Context(), rulestate.Advance{Group: 1, Revision: 1, Window: at(window), Next: at(window + windowEvery), Changes: []rulestate.Change{c}})
			d.Wake()
		}
	}()
	return log.state
}

func TestAnAlertNotifiesWhomAlertmanagerWouldWithPunctualData(t *testing.T) {
	for seed := *firstHistory; seed < *firstHistory+*muteHistories; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := randomMuteHistory(rand.New(rand.NewPCG(seed, 0)))
			want, got := h.onAlertmanager(t), h.onPager(t)
			require.NotEmpty(t, want)
			for _, page := range want {
				assert.Contains(t, got, page, "a page is lost")
			}
			for _, page := range got {
				assert.Contains(t, want, page, "a muted alert has paged")
			}
			h.describe(t)
		})
	}
}

// With edges anywhere, the beat of the flushes decides for an alert that is unmuted only briefly. All others are certain.
func TestAnAlertPagesIfItWasUnmutedForATurnAndNeverIfItWasMutedThroughout(t *testing.T) {
	for seed := *firstHistory; seed < *firstHistory+*muteHistories; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 1))
			h := randomMuteHistory(r)
			h.shiftEdges(r)
			got := h.onPager(t)
			for a := range h.spells {
				for _, receiver := range []string{"a", "b"} {
					switch page, unmuted := receiver+": "+a.name+a.host, h.longestUnmuted(a, receiver); {
					case unmuted == 0:
						assert.NotContains(t, got, page, "a muted alert has paged")
					case unmuted > h.turn+2*pagerstate.Punctuality:
						assert.Contains(t, got, page, "a page is lost")
					}
				}
			}
			h.describe(t)
		})
	}
}

func (h muteHistory) shiftEdges(r *rand.Rand) {
	shift := func(s timeSpan) timeSpan {
		return timeSpan{s.from + time.Duration(r.IntN(3))*2*windowEvery, s.to + time.Duration(r.IntN(5)-2)*2*windowEvery}
	}
	for i := range historyHosts {
		host := fmt.Sprint(i)
		for _, name := range []string{"Crit", "Warn"} {
			h.spells[historyAlert{name, host}] = codec.Convert(h.spells[historyAlert{name, host}], shift)
		}
		if s, ok := h.silences[host]; ok {
			h.silences[host] = shift(s)
		}
	}
}

func (h muteHistory) longestUnmuted(a historyAlert, receiver string) (longest time.Duration) {
	fires := func(name string, at time.Duration) bool {
		return slices.ContainsFunc(h.spells[historyAlert{name, a.host}], func(s timeSpan) bool { return s.has(at) })
	}
	for at, run := time.Duration(0), time.Duration(0); at < muteHistoryLasts; at += windowEvery {
		muted := h.silences[a.host].has(at) || (receiver == "b" && h.quiet.has(at)) || (a.name == "Warn" && fires("Crit", at))
		if run += windowEvery; muted || !fires(a.name, at) {
			run = 0
		}
		longest = max(longest, run)
	}
	return longest
}

func (h muteHistory) describe(t *testing.T) {
	t.Log(h.config, "\nlateness", h.lateness, "spells", h.spells, "silences", h.silences)
	for _, g := range h.groups {
		t.Log("group", g.names, "offset", g.offset, "holds", g.holds)
	}
}
