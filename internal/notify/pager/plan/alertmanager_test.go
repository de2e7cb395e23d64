package plan

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/alertmanager/alert"
	"github.com/prometheus/alertmanager/notify"
	"github.com/prometheus/alertmanager/silence/silencepb"
	prommodel "github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/notify/pager/plan/amtest"
)

var histories = flag.Uint64("histories", 40, "how many random histories to compare with Alertmanager")

// A change is an alert's start or end, or the start of a silence for its name.
type change struct {
	at, silenceFor time.Duration
	name, host     string
	fires          bool
}

const historyLength = 30 * time.Minute

// randomHistory gives each change a millisecond of its own, so that none is at the same moment as a flush.
func randomHistory(r *rand.Rand) (configuration string, changes []change) {
	timing := func() string {
		return fmt.Sprintf("group_by: [%s], group_wait: %ds, group_interval: %ds, repeat_interval: %d500ms",
			[]string{"alertname", "host", "'...'", "none"}[r.IntN(4)], 1+r.IntN(60), 5+r.IntN(120), 30+r.IntN(600))
	}
	configuration = fmt.Sprintf(`{route: {receiver: a, %s, routes: [{matchers: [host="1"], receiver: b, continue: %t, %s}, {matchers: [alertname="Slow"], mute_time_intervals: [quiet], %s}]},
		time_intervals: [{name: quiet, time_intervals: [{times: [{start_time: "00:10", end_time: "00:14"}]}]}],
		receivers: [{name: a, webhook_configs: [{url: "http://a"}]}, {name: b, webhook_configs: [{url: "http://b", send_resolved: %t}]}],
		inhibit_rules: [{source_matchers: [alertname="Down"], target_matchers: [alertname="%s"], equal: [host]}]}`,
		timing(), r.IntN(2) == 0, timing(), timing(), r.IntN(2) == 0, []string{"Slow", "None"}[r.IntN(2)])
	firing := map[string]bool{}
	for at := time.Second; at < historyLength; at += time.Duration(r.IntN(40))*time.Second + time.Millisecond {
		c := change{at: at, name: []string{"Down", "Slow", "Full"}[r.IntN(3)], host: fmt.Sprint(r.IntN(3))}
		if r.IntN(20) == 0 {
			c.silenceFor = time.Duration(1+r.IntN(200))*time.Second + 700*time.Millisecond
		} else {
			c.fires = !firing[c.name+c.host]
			firing[c.name+c.host] = c.fires
		}
		changes = append(changes, c)
	}
	return configuration, changes
}

// A listener is the receivers of a real Alertmanager. It writes what they are sent as world.send does.
type listener struct {
	began time.Time
	mu    sync.Mutex
	lines []string
	// told has the alerts that each group's receiver believes to fire, and spells counts the flushes that found each ended.
	told   map[groupAlert]bool
	spells map[groupAlert]int
	// starts has the start of each alert that was sent.
	starts []time.Duration
}

type groupAlert struct{ group, alert string }

func nameOf(ctx context.Context, a *alert.Alert) groupAlert {
	group, _ := notify.GroupKey(ctx)
	return groupAlert{group, string(a.Labels["alertname"] + a.Labels["host"])}
}

// withDifferences comes before Alertmanager's pipeline, and gives it two of the differences that docs/pager.md names. An alert that
// the receiver was not told of is not resolved to it, and one that fires again after a flush has found it ended is a new one.
func (l *listener) withDifferences(ctx context.Context, _ *slog.Logger, alerts ...*alert.Alert) (context.Context, []*alert.Alert, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var kept []*alert.Alert
	for _, a := range alerts {
		name := nameOf(ctx, a)
		if !a.Resolved() || l.told[name] {
			spell := a.Alert
			spell.Labels = a.Labels.Merge(prommodel.LabelSet{"spell": prommodel.LabelValue(fmt.Sprint(l.spells[name]))})
			kept = append(kept, alert.New(spell, a.UpdatedAt, false))
		}
		if a.Resolved() {
			l.spells[name]++
			delete(l.told, name)
		}
	}
	return ctx, kept, nil
}

func (l *listener) Notify(ctx context.Context, alerts ...*alert.Alert) notify.NotifyVerdict {
	l.mu.Lock()
	defer l.mu.Unlock()
	group := nameOf(ctx, alerts[0]).group
	maps.DeleteFunc(l.told, func(name groupAlert, _ bool) bool { return name.group == group })
	names := map[bool][]string{}
	for _, a := range alerts {
		names[a.Resolved()] = append(names[a.Resolved()], nameOf(ctx, a).alert)
		l.told[nameOf(ctx, a)] = !a.Resolved()
		l.starts = append(l.starts, a.StartsAt.Sub(l.began))
	}
	receiver, _ := notify.ReceiverName(ctx)
	labels, _ := notify.GroupLabels(ctx)
	line := fmt.Sprintf("%v %s/webhook[0] %s", time.Since(l.began), receiver, labels)
	for i, title := range []string{" firing ", " resolved "} {
		if some := names[i == 1]; len(some) > 0 {
			line += title + strings.Join(slices.Sorted(slices.Values(some)), ",")
		}
	}
	l.lines = append(l.lines, line)
	return notify.Success()
}

func playOnAlertmanager(t *testing.T, configuration string, changes []change) *listener {
	l := &listener{told: map[groupAlert]bool{}, spells: map[groupAlert]int{}}
	bubble.Test(t, func(t *testing.T) {
		l.began = time.Now()
		alerts, silences := amtest.Start(t, configuration, l, notify.StageFunc(l.withDifferences))
		starts := map[string]time.Time{}
		for _, c := range changes {
			time.Sleep(time.Until(l.began.Add(c.at)))
			now := time.Now()
			if c.silenceFor > 0 {
				require.NoError(t, silences.Set(t.Context(), &silencepb.Silence{
					MatcherSets: []*silencepb.MatcherSet{{Matchers: []*silencepb.Matcher{{Name: "alertname", Pattern: c.name}}}},
					StartsAt:    timestamppb.New(now), EndsAt: timestamppb.New(now.Add(c.silenceFor)),
				}))
				continue
			}
			a := prommodel.Alert{Labels: prommodel.LabelSet{"alertname": prommodel.LabelValue(c.name), "host": prommodel.LabelValue(c.host)}, EndsAt: now}
			if c.fires {
				starts[c.name+c.host], a.EndsAt = now, now.Add(forLong)
			}
			a.StartsAt = starts[c.name+c.host]
			require.NoError(t, alerts.Put(t.Context(), alert.New(a, now, false)))
		}
		time.Sleep(time.Until(l.began.Add(historyLength + 5*time.Minute)))
	})
	return l
}

func playOnPager(t *testing.T, configuration string, changes []change) (lines []string) {
	w := newWorld(t)
	w.configure(configuration)
	for _, c := range changes {
		lines = append(lines, w.runQuickly(atTime(c.at))...)
		switch labels := []string{c.name + " host=" + c.host}; {
		case c.silenceFor > 0:
			w.addSilence(`alertname="`+c.name+`"`, c.silenceFor)
		case c.fires:
			w.post(labels, atTime(forLong))
		default:
			w.post(labels, w.now)
		}
	}
	return append(lines, w.runQuickly(atTime(historyLength+5*time.Minute))...)
}

// transcript puts notifications in order, and leaves out their reasons.
func transcript(lines []string) string {
	for i, line := range lines {
		lines[i], _, _ = strings.Cut(line, " (")
	}
	at := func(line string) time.Duration { d, _ := time.ParseDuration(strings.Fields(line)[0]); return d }
	slices.SortFunc(lines, func(a, b string) int { return cmp.Or(cmp.Compare(at(a), at(b)), cmp.Compare(a, b)) })
	return strings.Join(lines, "\n")
}

func TestReceiversAreToldWhatAlertmanagerWouldTellThem(t *testing.T) {
	for seed := range *histories {
		configuration, changes := randomHistory(rand.New(rand.NewPCG(seed, 0)))
		assert.Equal(t, transcript(playOnAlertmanager(t, configuration, changes).lines), transcript(playOnPager(t, configuration, changes)), "seed %d: %s", seed, configuration)
	}
}

// An alert fires for 8 s, and again from 12 s on. Alertmanager's group is still waiting then, and the pager's has had no leader.
func TestTwoSpellsBeforeAFlushPageOnceWithTheLaterStartAsInAlertmanager(t *testing.T) {
	const configuration = `{route: {receiver: a, group_wait: 13s}, receivers: [{name: a, webhook_configs: [{url: "http://a"}]}], time_intervals: [{name: quiet}]}`
	l := playOnAlertmanager(t, configuration, []change{
		{name: "Down", fires: true}, {at: 8 * time.Second, name: "Down"}, {at: 12 * time.Second, name: "Down", fires: true},
	})
	require.Equal(t, []time.Duration{12 * time.Second}, l.starts)

	w := newWorld(t)
	w.configure(oneRoute("group_wait: 1s"))
	w.post([]string{"Down"}, atTime(forLong))
	require.Empty(t, w.run(w.now))
	w.now = atTime(8 * time.Second)
	w.post([]string{"Down"}, w.now)
	w.now = atTime(12 * time.Second)
	w.post([]string{"Down"}, atTime(forLong))
	// The page is sent at once, since it has been owed since the first spell.
	p, err := New(w.config, w.configuredAt).Plan(t.Context(), w.state.Tenant("t"), w.now, w.logBytes, func(uint64) bool { return false })
	require.NoError(t, err)
	require.Len(t, p.Notifications, 1)
	require.Len(t, p.Notifications[0].Firing, 1)
	require.Equal(t, atTime(12*time.Second), p.Notifications[0].Firing[0].StartsAt)
	require.Len(t, w.run(atTime(time.Hour)), 1)
}
