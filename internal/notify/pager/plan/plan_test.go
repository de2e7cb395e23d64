package plan

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/notify/pager/match"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// epoch is a Monday's midnight.
var epoch = time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC).UnixMilli()

// A world is one tenant's pager. Every plan is made by a new leader, from a snapshot, so nothing can be kept outside the state.
type world struct {
	limited
	t            *testing.T
	state        *pagerstate.State
	config       *amconfig.Config
	configuredAt int64
	now          int64
	failing      map[string]bool
	refused      string
	// ids has the notifications that a receiver has been sent.
	ids      map[string]bool
	silences int
	logBytes int64
}

func newWorld(t *testing.T) *world {
	return &world{t: t, state: &pagerstate.State{}, now: epoch, failing: map[string]bool{}, ids: map[string]bool{}, logBytes: 1 << 30}
}

func (w *world) configure(text string) {
	var err error
	w.config, err = amconfig.Parse(amconfig.Document{Config: text})
	require.NoError(w.t, err)
	w.configuredAt = w.now
}

func (w *world) commit(c *pagerstate.Change) {
	c.Tenant = "t"
	c.At = w.now
	c.MaxBytes = 1 << 30
	_, err := w.state.Apply(codec.AppendProto(nil, c))
	require.NoError(w.t, err)
	snapshot := w.state.Snapshot()
	w.state = &pagerstate.State{}
	require.NoError(w.t, w.state.Restore(snapshot))
}

// post takes alerts like "Down host=a".
func (w *world) post(lines []string, endsAt int64) {
	var alerts []*pagerstate.Alert
	for _, line := range lines {
		pairs := append([]string{"alertname"}, strings.Fields(strings.ReplaceAll(line, "=", " "))...)
		alerts = append(alerts, &pagerstate.Alert{
			Labels: model.FromStrings(pairs...), Annotations: model.FromStrings("summary", "wordy"), StartsAt: w.now, EndsAt: endsAt,
		})
	}
	w.commit(&pagerstate.Change{Alerts: alerts})
}

// run carries out plans until a time, and returns the notifications that were taken.
func (w *world) run(until int64) (lines []string) {
	for state := w.state.Tenant("t"); state != nil; state = w.state.Tenant("t") {
		p, err := New(w.config, w.configuredAt).Plan(w.t.Context(), state, w.now, w.logBytes, func(uint64) bool { return false })
		require.NoError(w.t, err)
		if p.Change != nil {
			w.commit(p.Change)
		}
		var sent []string
		var records []*pagerstate.Record
		for _, n := range p.Notifications {
			send := func(n *Notification) error { return w.send(n, &sent) }
			if err := send(n); err == nil || n.SendShorter(err, send, w.pause) {
				records = append(records, n.Sent(nil, ""))
			} else {
				records = append(records, n.Failed(w.now, err.Error()))
			}
		}
		w.commit(&pagerstate.Change{Records: records})
		slices.Sort(sent)
		lines = append(lines, sent...)
		if p.Change == nil && len(p.Notifications) == 0 {
			require.Greater(w.t, p.Next, w.now)
			if p.Next > until {
				break
			}
			w.now = p.Next
		}
	}
	w.now = until
	return lines
}

// send adds a line to sent if the receiver takes the notification.
func (w *world) send(n *Notification, sent *[]string) error {
	to := n.Group.Route.Receiver.Name + "/" + n.Integration.Name
	require.False(w.t, w.ids[n.ID("t")], "a receiver would drop this notification as a repeat")
	w.ids[n.ID("t")] = true
	if w.failing[to] {
		return errors.New("down")
	}
	for _, a := range slices.Concat(n.Firing, n.Resolved) {
		if w.refused != "" && strings.Contains(string(a.Labels)+string(a.Annotations), w.refused) {
			return ErrRefused
		}
	}
	if err := w.admit(n, w.now); err != nil {
		return err
	}
	*sent = append(*sent, fmt.Sprintf("%v %s %s%s%s (%v)", time.Duration(w.now-epoch)*time.Millisecond, to, LabelSet(n.Group.Labels()),
		list(" firing", n.Firing), list(" resolved", n.Resolved), n.Reason))
	return nil
}

func list(title string, alerts []*Alert) string {
	var names []string
	for _, a := range alerts {
		names = append(names, string(model.Labels(a.Labels).Get("alertname"))+string(model.Labels(a.Labels).Get("host")))
	}
	if len(names) == 0 {
		return ""
	}
	slices.Sort(names)
	return title + " " + strings.Join(names, ",")
}

// TestScenarios runs the files in testdata. An alert is printed as its name and its host. The commands are:
//
//	config            the configuration follows
//	fire [for=1m]     one alert to a line, like "Down host=a"
//	resolve           the same
//	silence for=1m    one matcher to a line
//	fail R/I, mend    an integration of a receiver stops or starts to take notifications
//	refuse            receivers refuse any message with the word that follows; each alert's annotation is "wordy"
//	run to=1m         prints the notifications until then
//	skip to=1m        lets time pass with the cluster down
//	state             counts what is stored
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		w := newWorld(t)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			length := 1000 * time.Hour
			var to time.Duration
			d.MaybeScanArgs(t, "for", &length)
			d.MaybeScanArgs(t, "to", &to)
			switch lines := strings.Split(d.Input, "\n"); d.Cmd {
			case "config":
				w.configure(d.Input)
			case "fire":
				w.post(lines, w.now+length.Milliseconds())
			case "resolve":
				w.post(lines, w.now)
			case "silence":
				w.silences++
				s := &pagerstate.Silence{Id: fmt.Sprint(w.silences), StartsAt: w.now, EndsAt: w.now + length.Milliseconds(), UpdatedAt: w.now}
				for _, line := range lines {
					m, err := match.Parse(line)
					require.NoError(t, err)
					s.Matchers = append(s.Matchers, m)
				}
				w.commit(&pagerstate.Change{Silences: []*pagerstate.Silence{s}})
			case "fail":
				w.failing[d.Input] = true
			case "refuse":
				w.refused = d.Input
			case "mend":
				w.refused = ""
				clear(w.failing)
			case "run":
				return strings.Join(w.run(epoch+to.Milliseconds()), "\n")
			case "skip":
				w.now = epoch + to.Milliseconds()
			case "state":
				state := w.state.Tenant("t")
				return fmt.Sprintf("%d alerts, %d silences, %d records", len(state.GetAlerts()), len(state.GetSilences()), len(state.GetRecords()))
			default:
				d.Fatalf(t, "unknown command")
			}
			return ""
		})
	})
}

func TestANewLeaderGivesANotificationTheSameID(t *testing.T) {
	w := newWorld(t)
	w.configure(`{route: {receiver: a}, receivers: [{name: a, webhook_configs: [{url: "http://a"}]}]}`)
	w.post([]string{"Down host=1", "Down host=2"}, epoch+time.Hour.Milliseconds())
	idAt := func(at time.Duration) string {
		p, err := New(w.config, w.configuredAt).Plan(t.Context(), w.state.Tenant("t"), epoch+at.Milliseconds(), w.logBytes, func(uint64) bool { return false })
		require.NoError(t, err)
		return p.Notifications[0].ID("t")
	}
	first := idAt(time.Minute)
	require.Equal(t, first, idAt(2*time.Minute))
	w.post([]string{"Down host=3"}, epoch+time.Hour.Milliseconds())
	require.NotEqual(t, first, idAt(2*time.Minute))
}

func TestAlertsBeyondTheLastGroupStillPage(t *testing.T) {
	w := newWorld(t)
	w.configure(`{route: {receiver: a, group_by: ["..."]}, receivers: [{name: a, webhook_configs: [{url: "http://a"}]}]}`)
	var alerts []string
	for i := range MaxGroups + 10 {
		alerts = append(alerts, fmt.Sprint("Down host=", i))
	}
	w.post(alerts, epoch+time.Hour.Milliseconds())
	notifications := w.run(epoch + time.Minute.Milliseconds())
	require.Len(t, notifications, MaxGroups+1)
	require.Equal(t, MaxGroups+10, len(strings.Split(strings.ReplaceAll(strings.Join(notifications, ""), `"Down"`, ""), "Down"))-1)
}

func TestAlertsBeyondTheRoomOfTheLogShareAGroupAndEarlierOnesKeepTheirs(t *testing.T) {
	w := newWorld(t)
	w.configure(`{route: {receiver: a, group_by: [host]}, receivers: [{name: a, webhook_configs: [{url: "http://a"}]}]}`)
	w.logBytes = amconfig.RecordBytes
	alerts := []string{"Down host=1", "Down host=2", "Down host=3"}
	for i := range alerts {
		w.post(alerts[i:i+1], epoch+time.Hour.Milliseconds())
		w.now += time.Second.Milliseconds()
	}
	require.Equal(t, []string{
		`30s a/webhook[0] {host="1"} firing Down1 (first notification)`,
		`31s a/webhook[0] {} firing Down2,Down3 (first notification)`,
	}, w.run(epoch+time.Minute.Milliseconds()))

	w.logBytes = 0
	w.post(alerts, w.now)
	require.Equal(t, []string{
		`5m30s a/webhook[0] {host="1"} resolved Down1 (all alerts resolved)`,
		`5m31s a/webhook[0] {} resolved Down2,Down3 (all alerts resolved)`,
	}, w.run(epoch+10*time.Minute.Milliseconds()))
}

func TestAPlanStaysSmallWhateverTheConfiguration(t *testing.T) {
	w := newWorld(t)
	w.configure(`{route: {receiver: a, group_by: ["..."]}, receivers: [{name: a, webhook_configs: [{url: "http://a"}, {url: "http://b"}]}],
		inhibit_rules: [` + strings.Repeat("{equal: [host]},", amconfig.MaxInhibits) + `]}`)
	var alerts []string
	for i := range 200 {
		alerts = append(alerts, fmt.Sprint("Down host=", i))
	}
	w.post(alerts, epoch+time.Hour.Milliseconds())
	var expired []*pagerstate.Silence
	for i := range 10 {
		expired = append(expired, &pagerstate.Silence{Id: fmt.Sprint(i), EndsAt: epoch, UpdatedAt: epoch, Comment: strings.Repeat("x", 16_000)})
	}
	w.commit(&pagerstate.Change{Silences: expired})

	planner := New(w.config, w.configuredAt)
	p, err := planner.Plan(t.Context(), w.state.Tenant("t"), epoch+time.Minute.Milliseconds(), w.logBytes, func(uint64) bool { return false })
	require.NoError(t, err)
	require.Len(t, p.Notifications, 2*MaxAttemptsAtOnce)
	require.Len(t, p.Change.ForgetSilences, 7)
	view, err := planner.View(t.Context(), w.state.Tenant("t"), epoch)
	require.NoError(t, err)
	require.LessOrEqual(t, len(view.sources), spareSources+sourcesPerAlert*len(alerts))
	require.Len(t, w.run(epoch+time.Minute.Milliseconds()), 2*len(alerts))
}

// A countingContext counts the calls of Err.
type countingContext struct {
	context.Context
	calls int
}

func (c *countingContext) Err() error {
	c.calls++
	return nil
}

// Each of these looks through all of an alert's labels, of which there may be thousands.
func TestLongListsOfPlainMatchersCanBeInterrupted(t *testing.T) {
	const length = 2000
	for _, c := range []struct {
		config  string
		silence []*pagerstate.Matcher
	}{
		{config: "inhibit_rules: [{equal: [" + strings.Repeat("a,", length) + "]}]"},
		{config: "inhibit_rules: [{source_matchers: [" + strings.Repeat("a!=b,", length) + "]}]"},
		{silence: slices.Repeat([]*pagerstate.Matcher{{Name: "a", Value: "b", Negated: true}}, length)},
	} {
		w := newWorld(t)
		w.configure(`{route: {receiver: a}, receivers: [{name: a, webhook_configs: [{url: "http://a"}]}], ` + c.config + `}`)
		w.post([]string{"Down"}, epoch+time.Hour.Milliseconds())
		w.commit(&pagerstate.Change{Silences: []*pagerstate.Silence{{Id: "1", EndsAt: math.MaxInt64, UpdatedAt: 1, Matchers: c.silence}}})
		ctx := &countingContext{Context: t.Context()}
		_, err := New(w.config, 0).Plan(ctx, w.state.Tenant("t"), epoch+time.Minute.Milliseconds(), w.logBytes, func(uint64) bool { return false })
		require.NoError(t, err)
		require.GreaterOrEqual(t, ctx.calls, length)
	}
}

func TestATimeIntervalThatIsNamedOftenCountsOnce(t *testing.T) {
	w := newWorld(t)
	w.configure(`{route: {receiver: a, routes: [{mute_time_intervals: [x, x, x]}]}, receivers: [{name: a}], time_intervals: [{name: x, time_intervals: [{}]}]}`)
	require.Equal(t, []string{"x"}, w.config.MutedBy(w.config.Root.Match(t.Context(), nil)[0], epoch))
}

// manyRoutes returns a configuration in which each alert takes so many routes.
func manyRoutes(n int, groupBy, integrations string) string {
	return fmt.Sprintf("{route: {receiver: a, group_by: [%s], routes: [%s]}, receivers: [{name: a, webhook_configs: [%s]}]}",
		groupBy, strings.Repeat("{continue: true},", n), integrations)
}

func TestGroupsKeepNoCopyOfTheirLabels(t *testing.T) {
	w := newWorld(t)
	w.configure(manyRoutes(250, "host", ""))
	for i := range 8 {
		w.post([]string{fmt.Sprint("Down host=", i, strings.Repeat("x", 60_000))}, epoch+time.Hour.Milliseconds())
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	view, err := New(w.config, 0).View(t.Context(), w.state.Tenant("t"), epoch)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Len(t, view.Groups, 2000)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(8<<20))
}

func TestTheListsInRecordsTakeNoMoreThanTheAlertsAndEachAlertPages(t *testing.T) {
	w := newWorld(t)
	w.configure(manyRoutes(16, "", strings.Repeat(`{url: "http://a"},`, 16)))
	var alerts []string
	for i := range 1000 {
		alerts = append(alerts, fmt.Sprint("Down host=", i))
	}
	w.post(alerts, epoch+time.Hour.Milliseconds())
	alertBytes, _ := w.state.Bytes("t")
	w.run(epoch + time.Minute.Milliseconds())
	listed := 0
	told := map[uint64]bool{}
	for _, r := range w.state.Tenant("t").Records {
		listed += len(r.Firing)
		maps.Copy(told, toldOf(r))
	}
	require.Len(t, told, len(alerts))
	require.Less(t, int64(8*listed), alertBytes*11/10)
}
