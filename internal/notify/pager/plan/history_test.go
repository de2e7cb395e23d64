package plan

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/notify/pager/match"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

func atTime(d time.Duration) int64 { return epoch + d.Milliseconds() }

func oneRoute(route string) string {
	return `{route: {receiver: a, ` + route + `}, receivers: [{name: a, webhook_configs: [{url: "http://a"}]}]}`
}

const forLong = 1000 * time.Hour

// The alert fires for 90 s of every two minutes, for an hour. Alertmanager keeps the group's timer, and pages after 2m30s.
func TestAnAlertThatFlapsStillPages(t *testing.T) {
	w := newWorld(t)
	w.configure(oneRoute("group_wait: 150s"))
	var sent []string
	for at := time.Duration(0); at < time.Hour; at += 2 * time.Minute {
		w.post([]string{"Down"}, atTime(forLong))
		sent = append(sent, w.run(atTime(at+90*time.Second))...)
		w.post([]string{"Down"}, w.now)
		sent = append(sent, w.run(atTime(at+2*time.Minute))...)
	}
	require.NotEmpty(t, sent, "it fired for 45 minutes of an hour, and nobody was told")
}

// All settings are the defaults. The alert fires for 20 minutes while the receiver is down, and then once more for 15 s.
func TestAShortSpellDoesNotEraseAPageThatIsOwed(t *testing.T) {
	w := newWorld(t)
	w.configure(oneRoute(""))
	w.failing["a/webhook[0]"] = true
	w.post([]string{"Down"}, atTime(forLong))
	w.run(atTime(20 * time.Minute))
	w.post([]string{"Down"}, w.now)
	w.run(atTime(21 * time.Minute))
	w.post([]string{"Down"}, atTime(forLong))
	w.run(atTime(21*time.Minute + 15*time.Second))
	w.post([]string{"Down"}, w.now)
	w.run(atTime(25 * time.Minute))
	clear(w.failing)
	require.Contains(t, strings.Join(w.run(atTime(time.Hour)), "\n"), "firing Down")
}

// 2,300 hosts go down, with a group for each. The last 300 share a group, as the documents say. Then all come back.
func TestAlertsThatSharedAGroupDoNotPageOnceTheyHaveEnded(t *testing.T) {
	w := newWorld(t)
	w.configure(oneRoute("group_by: [host]"))
	var alerts []string
	for i := range MaxGroups + 300 {
		alerts = append(alerts, fmt.Sprint("Down host=", i))
	}
	w.post(alerts[:MaxGroups], atTime(forLong))
	w.now += 1000
	w.post(alerts[MaxGroups:], atTime(forLong))
	require.Len(t, w.runQuickly(atTime(4*time.Minute)), MaxGroups+1)
	w.post(alerts, w.now)
	firing, sharedResolved := 0, 0
	for _, line := range w.runQuickly(atTime(time.Hour)) {
		if strings.Contains(line, " firing ") {
			firing++
		}
		if strings.Contains(line, "{} resolved") {
			sharedResolved++
		}
	}
	t.Logf("after every alert had resolved: %d notifications said firing, and the shared group was resolved %d times", firing, sharedResolved)
	require.Zero(t, firing)
	require.Equal(t, 1, sharedResolved)
}

// runQuickly is world.run without a snapshot after each change, which takes minutes for thousands of groups.
func (w *world) runQuickly(until int64) (lines []string) {
	apply := func(c *pagerstate.Change) {
		c.Tenant, c.At, c.MaxBytes = "t", w.now, 1<<30
		_, err := w.state.Apply(codec.AppendProto(nil, c))
		require.NoError(w.t, err)
	}
	planner := New(w.config, w.configuredAt)
	for state := w.state.Tenant("t"); state != nil; state = w.state.Tenant("t") {
		p, err := planner.Plan(w.t.Context(), state, w.now, w.logBytes, func(uint64) bool { return false })
		require.NoError(w.t, err)
		if p.Change != nil {
			apply(p.Change)
		}
		for _, n := range p.Notifications {
			require.NoError(w.t, w.send(n, &lines))
			apply(&pagerstate.Change{Records: []*pagerstate.Record{n.Sent(nil, "")}})
		}
		if p.Change == nil && len(p.Notifications) == 0 {
			if p.Next > until {
				break
			}
			w.now = p.Next
		}
	}
	w.now = until
	return lines
}

func (w *world) addSilence(matcher string, lasts time.Duration) {
	m, err := match.Parse(matcher)
	require.NoError(w.t, err)
	w.silences++
	s := &pagerstate.Silence{Id: fmt.Sprint(w.silences), StartsAt: w.now, EndsAt: w.now + lasts.Milliseconds(), UpdatedAt: w.now, Matchers: []*pagerstate.Matcher{m}}
	w.commit(&pagerstate.Change{Silences: []*pagerstate.Silence{s}})
}

// The receiver is down from the start. One alert is silenced for its first two minutes, and then fires for half an hour.
func TestWhatCameAndWentIsToldIfItWasMutedOnlyAtFirst(t *testing.T) {
	w := newWorld(t)
	w.configure(oneRoute(""))
	w.failing["a/webhook[0]"] = true
	w.addSilence(`alertname="Down"`, 2*time.Minute)
	w.post([]string{"Other", "Down"}, atTime(forLong))
	w.run(atTime(32 * time.Minute))
	w.post([]string{"Other", "Down"}, w.now)
	w.run(atTime(35 * time.Minute))
	clear(w.failing)
	require.Contains(t, strings.Join(w.run(atTime(time.Hour)), "\n"), "firing Down")
}

// The pager has the least room, 16 KiB, which is what a latecomer to a full node gets. Never more than one alert fires.
func TestEndedAlertsMakeRoomForNewOnes(t *testing.T) {
	w := newWorld(t)
	w.configure(oneRoute("group_by: [host], group_wait: 1s, group_interval: 1s"))
	put := func(host int, endsAt int64) uint32 {
		alert := &pagerstate.Alert{Labels: model.FromStrings("alertname", "Down", "host", fmt.Sprint(host)), StartsAt: w.now, EndsAt: endsAt}
		result, err := w.state.Apply(codec.AppendProto(nil, &pagerstate.Change{Tenant: "t", At: w.now, MaxBytes: 16 << 10, Alerts: []*pagerstate.Alert{alert}}))
		require.NoError(t, err)
		return result.RefusedAlerts
	}
	w.logBytes = 64 << 10
	for host := range 80 {
		require.Zero(t, put(host, atTime(forLong)), "alert %d was refused, although all before it had been resolved and their receiver told", host)
		require.Len(t, w.runQuickly(w.now+3000), 1)
		put(host, w.now)
		require.Len(t, w.runQuickly(w.now+3000), 1)
	}
}

// The log has room for one group. When that has gone, the others could have their own, but the receiver knows them in the shared one.
func TestAnAlertThatStillFiresStaysInTheSharedGroup(t *testing.T) {
	w := newWorld(t)
	w.configure(oneRoute("group_by: [host]"))
	w.logBytes = amconfig.RecordBytes
	w.post([]string{"Down host=1"}, atTime(forLong))
	w.now += 1000
	w.post([]string{"Down host=2"}, atTime(forLong))
	require.Len(t, w.run(atTime(time.Minute)), 2)
	w.logBytes = 1 << 20
	require.Empty(t, w.run(atTime(10*time.Minute)))
	w.post([]string{"Down host=2"}, w.now)
	require.Equal(t, []string{"10m31s a/webhook[0] {} resolved Down2 (all alerts resolved)"}, w.run(atTime(time.Hour)))

	w.post([]string{"Down host=2"}, atTime(forLong))
	require.Equal(t, []string{`1h0m30s a/webhook[0] {host="2"} firing Down2 (first notification)`}, w.run(atTime(2*time.Hour)))
}

func TestAMutedAlertPagesAnewOnceTheRestOfItsGroupHasEnded(t *testing.T) {
	w := newWorld(t)
	w.configure(`{route: {receiver: a}, receivers: [{name: a, webhook_configs: [{url: "http://a", send_resolved: false}]}]}`)
	w.post([]string{"Down", "Other"}, atTime(forLong))
	require.Len(t, w.run(atTime(time.Minute)), 1)
	w.addSilence(`alertname="Down"`, 10*time.Minute)
	w.post([]string{"Other"}, w.now)
	require.Equal(t, []string{"15m30s a/webhook[0] {} firing Down (first notification)"}, w.run(atTime(time.Hour)))
}
