package notify

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	pagerplan "github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A realPager is a real Dispatcher, pager state and planner, with a receiver that takes everything.
type realPager struct {
	t     *testing.T
	log   *recorder
	d     *Dispatcher
	next  int64
	state pagerstate.State

	mu    sync.Mutex
	heard []string
}

func (p *realPager) Epoch(string) uint64 { return 1 }

func (p *realPager) apply(c *pagerstate.Change) (*pagerstate.Result, error) {
	c.Tenant, c.Epoch, c.At, c.MaxBytes = "t", 1, time.Now().UnixMilli(), 8<<20
	return p.state.Apply(codec.AppendProto(nil, c))
}

func (p *realPager) Put(_ context.Context, _ string, alerts []*pagerstate.Alert, silences []*pagerstate.Silence) (*pagerstate.Result, error) {
	return p.apply(&pagerstate.Change{Alerts: alerts, Silences: silences, JoinsSpells: true})
}

func (p *realPager) PutDespiteOutage(context.Context, string, *pagerstate.Alert) error { return nil }

func startPager(t *testing.T, route string) *realPager {
	config, err := amconfig.Parse(amconfig.Document{Config: `{route: {receiver: a, ` + route + `}, receivers: [{name: a, webhook_configs: [{url: "http://a"}]}]}`})
	require.NoError(t, err)
	now := func() int64 { return time.Now().UnixMilli() }
	p := &realPager{t: t, log: &recorder{state: rulestate.New()}, next: now()}
	p.d = NewDispatcher(DispatcherConfig{
		Client: NewClient(Config{TenantURLs: func(string) []string { return nil }, Pagers: p}), State: p.log.state, Log: p.log,
		Clock: clock.System(), Now: now, Logger: slog.New(slog.DiscardHandler), Expr: func(rulestate.RuleID) string { return "" },
	})
	_ = p.log.Commit(t.Context(), rulestate.Define{Group: 1, Tenant: "t", Revision: 1, At: p.next, Next: p.next, Rules: []rulestate.RuleKey{1}})
	go p.d.Run(t.Context())
	planner := pagerplan.New(config, now())
	go func() {
		for clock.Sleep(t.Context(), time.Second) {
			state := p.state.Tenant("t")
			if state == nil {
				continue
			}
			made, _ := planner.Plan(t.Context(), state, now(), 8<<20, func(uint64) bool { return false })
			if made.Change != nil {
				_, _ = p.apply(made.Change)
			}
			for _, n := range made.Notifications {
				_, _ = p.apply(&pagerstate.Change{Records: []*pagerstate.Record{n.Sent(nil, "")}})
				p.mu.Lock()
				for _, a := range n.Firing {
					p.heard = append(p.heard, model.Labels(a.Labels).Prometheus().Get("alertname"))
				}
				p.mu.Unlock()
			}
		}
	}()
	return p
}

// window commits the group's next window, which is followed by one so much later.
func (p *realPager) window(then time.Duration, fires, ends string) {
	c := rulestate.Change{Rule: 1}
	if fires != "" {
		c.Put = []rulestate.Alert{{Labels: model.FromStrings("alertname", fires), FiredAt: p.next}}
	}
	if ends != "" {
		c.Drop = []model.Labels{model.FromStrings("alertname", ends)}
	}
	_ = p.log.Commit(p.t.Context(), rulestate.Advance{Group: 1, Revision: 1, Window: p.next, Next: p.next + then.Milliseconds(), Changes: []rulestate.Change{c}})
	p.next += then.Milliseconds()
	p.d.Wake()
}

func (p *realPager) paged() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.heard
}

// Other fires throughout. Breach fires from minute 1 to minute 21, and the rules are held until minute 22.
// On time it would have paged at minute 15.
func TestALateAlertPagesWhateverTheGroupInterval(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := startPager(t, "group_interval: 15m")
		p.window(time.Minute, "Other", "")
		time.Sleep(22 * time.Minute)
		p.window(20*time.Minute, "Breach", "")
		p.window(time.Minute, "", "Breach")
		time.Sleep(2 * time.Hour)
		assert.Contains(t, p.paged(), "Breach")
	})
}

// A silence covers minutes 0 to 10. The alert fires from minute 1 to minute 8, and the rules are held until minute 11.
// On time it would have paged nobody.
func TestALateAlertThatWasSilencedAllItsLifePagesNobody(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := startPager(t, "")
		now := time.Now().UnixMilli()
		_, _ = p.Put(t.Context(), "t", nil, []*pagerstate.Silence{{
			Id: "1", StartsAt: now, EndsAt: now + 10*time.Minute.Milliseconds(), UpdatedAt: now, Matchers: []*pagerstate.Matcher{{Name: "alertname", Value: "Down"}},
		}})
		p.window(time.Minute, "", "")
		time.Sleep(11 * time.Minute)
		p.window(7*time.Minute, "Down", "")
		p.window(time.Minute, "", "Down")
		time.Sleep(time.Hour)
		assert.Empty(t, p.paged())
	})
}

// These are the same two histories without the hold.
func TestOnTimeTheSameAlertsPageAsTheyShould(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := startPager(t, "group_interval: 15m")
		p.window(time.Minute, "Other", "")
		time.Sleep(time.Minute)
		p.window(20*time.Minute, "Breach", "")
		time.Sleep(20 * time.Minute)
		p.window(time.Minute, "", "Breach")
		time.Sleep(2 * time.Hour)
		assert.Contains(t, p.paged(), "Breach")
	})
	bubble.Test(t, func(t *testing.T) {
		p := startPager(t, "")
		now := time.Now().UnixMilli()
		_, _ = p.Put(t.Context(), "t", nil, []*pagerstate.Silence{{
			Id: "1", StartsAt: now, EndsAt: now + 10*time.Minute.Milliseconds(), UpdatedAt: now, Matchers: []*pagerstate.Matcher{{Name: "alertname", Value: "Down"}},
		}})
		p.window(time.Minute, "", "")
		time.Sleep(time.Minute)
		p.window(7*time.Minute, "Down", "")
		time.Sleep(7 * time.Minute)
		p.window(time.Minute, "", "Down")
		time.Sleep(time.Hour)
		assert.Empty(t, p.paged())
	})
}

// The alert fires from minute 1 to minute 8, and the rules are held until minute 11. Its end is found a moment after its start.
func TestALateAlertPagesUnlessItWasMutedAllItsLife(t *testing.T) {
	for _, c := range []struct {
		silences [][2]time.Duration
		pages    bool
	}{
		{silences: [][2]time.Duration{{0, 5}, {5, 9}}},
		{silences: [][2]time.Duration{{0, 4}, {6, 9}}, pages: true},
		{silences: [][2]time.Duration{{0, 7}}, pages: true},
		{silences: [][2]time.Duration{{3, 9}}, pages: true},
	} {
		bubble.Test(t, func(t *testing.T) {
			p := startPager(t, "")
			now := time.Now()
			for i, s := range c.silences {
				_, _ = p.Put(t.Context(), "t", nil, []*pagerstate.Silence{{
					Id: strconv.Itoa(i), StartsAt: now.Add(s[0] * time.Minute).UnixMilli(), EndsAt: now.Add(s[1] * time.Minute).UnixMilli(),
					UpdatedAt: now.UnixMilli(), Matchers: []*pagerstate.Matcher{{Name: "alertname", Value: "Down"}},
				}})
			}
			p.window(time.Minute, "", "")
			time.Sleep(11 * time.Minute)
			p.window(7*time.Minute, "Down", "")
			time.Sleep(2 * time.Second)
			p.window(time.Minute, "", "Down")
			time.Sleep(time.Hour)
			assert.Equal(t, c.pages, len(p.paged()) > 0, "%v", c.silences)
		})
	}
}

// A renamed group's alert fires from minute 1 to minute 8 under the old name, and on to minute 14 under the new. The rules
// are held until minute 15, and a silence covers only one of the two spells. The groups are in different partitions.
func TestALateAlertOfARenamedGroupPagesUnlessBothSpellsWereMuted(t *testing.T) {
	for _, c := range []struct {
		from, to time.Duration
		// With 12m, the first flush after the hold follows both resolutions.
		interval string
		pages    bool
	}{{0, 9, "5m", true}, {0, 9, "12m", true}, {7, 15, "5m", true}, {0, 15, "5m", false}, {0, 15, "12m", false}} {
		for _, oldIsLast := range []bool{true, false} {
			bubble.Test(t, func(t *testing.T) {
				p := startPager(t, "group_interval: "+c.interval)
				p.window(time.Minute, "Other", "")
				began := time.Now()
				minute := func(m time.Duration) int64 { return began.Add(m * time.Minute).UnixMilli() }
				_, _ = p.Put(t.Context(), "t", nil, []*pagerstate.Silence{{
					Id: "1", StartsAt: minute(c.from), EndsAt: minute(c.to), UpdatedAt: minute(0), Matchers: []*pagerstate.Matcher{{Name: "alertname", Value: "Down"}},
				}})
				time.Sleep(15 * time.Minute)
				spells := [][2]int64{{minute(1), minute(8)}, {minute(8), minute(14)}}
				if oldIsLast {
					slices.Reverse(spells)
				}
				p.sendNamesakes(spells)
				time.Sleep(2 * time.Hour)
				assert.Equal(t, c.pages, slices.Contains(p.paged(), "Down"), "%v, old is last: %v", c, oldIsLast)
			})
		}
	}
}

// sendNamesakes gives each spell of the alert Down a group and a partition of its own. They reach the pager in order.
func (p *realPager) sendNamesakes(spells [][2]int64) {
	labels := model.FromStrings("alertname", "Down")
	var states []*rulestate.State
	for range spells {
		states = append(states, rulestate.New())
	}
	for i, spell := range spells {
		id, log := uint64(i+2), &recorder{state: states[i]}
		_ = log.Commit(p.t.Context(), rulestate.Define{Group: id, Tenant: "t", Revision: 1, At: spell[0], Next: spell[0], Rules: []rulestate.RuleKey{1}},
			rulestate.Advance{Group: id, Revision: 1, Window: spell[0], Next: spell[1], Changes: []rulestate.Change{{Rule: 1, Put: []rulestate.Alert{{Labels: labels, FiredAt: spell[0]}}}}},
			rulestate.Advance{Group: id, Revision: 1, Window: spell[1], Next: spell[1] + 1, Changes: []rulestate.Change{{Rule: 1, Drop: []model.Labels{labels}}}})
		cfg := p.d.DispatcherConfig
		cfg.State, cfg.Log = log.state, log
		cfg.Namesakes = func(_ context.Context, _ string, to uint64, _ []*rulestate.Page) (found []Namesake) {
			for _, state := range states {
				found = append(found, Namesakes(state.Pages("t"), to, []model.Labels{labels})...)
			}
			return found
		}
		go NewDispatcher(cfg).Run(p.t.Context())
		time.Sleep(2 * time.Second)
	}
}
