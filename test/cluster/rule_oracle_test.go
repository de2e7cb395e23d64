package cluster

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/tenant"
)

var (
	ruleSeeds     = flag.Uint64("rules.seeds", 4, "how many random histories of rules to compare with Prometheus, side by side")
	firstRuleSeed = flag.Uint64("rules.first", 0, "the first of those seeds")
)

// Each edit of a group takes one choice from each of its rows. All that is recorded begins with r_.
// None lengthens the `for` of an alert: Prometheus then takes a firing one back to pending, and Tidemark lets it fire.
var ruleChoices = map[string][][]string{
	"make": {
		{`{record: r_each, expr: 'max by (host) (load)'}`, `{record: r_each, expr: 'max by (host) (load > 5)'}`,
			`{record: r_each, expr: 'min by (host) (load)', labels: {team: ops}}`},
		{`{record: r_each, expr: 'max by (host) (load > 50)', labels: {team: none}}`},
		{`{record: r_typed, expr: 'sum by (host) (typed)'}`, `{record: r_typed, expr: 'typed * 2'}`, ``},
		{`{record: r_jobs, expr: 'sum(sum_over_time(jobs[4s]))'}`},
		{`{record: r_pair, expr: 'sum(count_over_time(paired[5s]))'}`, `{record: r_pair, expr: sum(paired)}`},
		{`{alert: Own, expr: r_each > 5, for: 3s}`, `{alert: Renamed, expr: r_each > 5}`, ``},
	},
	"judge": {
		{`{record: r_total, expr: sum(r_each)}`},
		{`{alert: Total, expr: r_total > 15}`, `{alert: Total, expr: sum(r_each) > 25, keep_firing_for: 3s}`},
		{`{alert: High, expr: load > 5}`, `{alert: Long, expr: load > 5, for: 4s}`, `{alert: High, expr: load > 5, labels: {severity: page}}`, ``},
		{`{alert: Gone, expr: 'count(last_over_time(load[3s])) < 4'}`, `{alert: Gone, expr: 'absent_over_time(load{host="b1"}[3s])'}`},
		{`{alert: Few, expr: 'count_over_time(typed[8s]) < 7'}`},
		{`{alert: Idle, expr: 'sum_over_time(jobs[4s]) < 38'}`},
		{`{alert: Pair, expr: 'paired > 5', for: 2s}`},
		{`{alert: Slow, expr: r_slow > 50}`, ``},
	},
}

// ruleGroups has the writers before their readers. Those of fixedRules are never edited.
var ruleGroups = []string{"slow", "twins", "make", "judge"}

var fixedRules = map[string]string{
	"slow": `interval: 5m, rules: [{record: r_slow, expr: sum(load)}`,
	"twins": `interval: 1s, rules: [{alert: Twin, expr: 'max(load{host="a0"}) > 5'}, {alert: Twin, expr: 'max(load{host="b0"}) > 5'},
		{record: r_each, expr: 'max by (host) (load > 90)'}`,
}

// A ruleHistory is one tenant's. Its two sites send every second, and the second of them is cut off for a while.
type ruleHistory struct {
	team
	random *rand.Rand
	began  time.Time
	// points are by site.
	points    [2][]sentPoint
	revisions map[string][]groupRevision
}

type groupRevision struct {
	text           string
	interval       time.Duration
	sent, answered time.Time
}

// A history's rules begin, and are judged until, these seconds. Its senders go on for longer than the test may take.
const rulesBegin, rulesEnd, sendersEnd = 25, 85, 1000

func (h *ruleHistory) at(second int) time.Time {
	return h.began.Add(time.Duration(second) * time.Second)
}

// addSeries gives a series a value of 1 or 9 that changes every few seconds, and one pause unless it is steady.
func (h *ruleHistory) addSeries(site int, steady bool, pairs ...string) {
	value, pause := 1.0, rulesBegin+h.random.IntN(rulesEnd)
	for second := range sendersEnd {
		if h.random.IntN(7) == 0 {
			value = 10 - value
		}
		if steady || second < pause || second > pause+5 {
			at := h.at(second).Add(time.Duration(site) * 500 * time.Millisecond)
			h.points[site] = append(h.points[site], sentPoint{labels.FromStrings(pairs...), at, value})
		}
	}
}

// makePoints returns them as one Prometheus would have them. Each site has a half of the pair, and adds to the deltas.
func (h *ruleHistory) makePoints() (complete []sentPoint) {
	for site, name := range []string{"a", "b"} {
		for _, host := range []string{name + "0", name + "1"} {
			h.addSeries(site, false, "__name__", "load", "host", host)
			h.addSeries(site, false, "__name__", "typed", "host", host, "__type__", "gauge", "__unit__", "bytes")
		}
		h.addSeries(site, true, "__name__", "jobs", "__temporality__", "delta")
	}
	alone := len(h.points[0])
	h.addSeries(0, true, "__name__", "paired", "instance", "db")
	complete = slices.Concat(h.points[:]...)
	paired := slices.Clone(h.points[0][alone:])
	h.points[0] = h.points[0][:alone]
	for site := range h.points {
		for _, p := range paired {
			p.labels = labels.NewBuilder(p.labels).Set("__replica__", strconv.Itoa(site)).Labels()
			h.points[site] = append(h.points[site], p)
		}
		slices.SortStableFunc(h.points[site], sentPoint.compare)
	}
	return complete
}

// send keeps a site's points while it is cut off, and until they have been taken.
func (h *ruleHistory) send(site int, cutFrom, cutTo time.Time) {
	for left := h.points[site]; clock.Sleep(h.t.Context(), 200*time.Millisecond); {
		now := time.Now()
		due := slices.IndexFunc(left, func(p sentPoint) bool { return p.at.After(now) })
		if due <= 0 || (now.After(cutFrom) && now.Before(cutTo)) {
			continue
		}
		var series []prompb.TimeSeries
		for _, p := range left[:due] {
			series = append(series, prompb.TimeSeries{Labels: prompb.FromLabels(p.labels, nil), Samples: []prompb.Sample{{Timestamp: p.at.UnixMilli(), Value: p.value}}})
		}
		if post(h.url, remoteWrite(series...), "X-Scope-OrgID", h.id, "X-Tidemark-Source", fmt.Sprint("site", site)).status/100 == 2 {
			left = left[due:]
		}
	}
}

// edit gives a group new rules. Each revision also records in which windows it was evaluated, since Tidemark picks their phase.
func (h *ruleHistory) edit(group string) {
	text := fixedRules[group]
	if text == "" {
		text = fmt.Sprintf("interval: %ds, rules: [{record: r_%s, expr: count(load)}", 1+h.random.IntN(2), group)
		for _, row := range ruleChoices[group] {
			if rule := row[h.random.IntN(len(row))]; rule != "" {
				text += ", " + rule
			}
		}
	}
	interval, _ := time.ParseDuration(strings.TrimSuffix(strings.Fields(text)[1], ","))
	r := groupRevision{interval: interval, sent: time.Now()}
	r.text = fmt.Sprintf(`{name: %s, %s, {record: window_%[1]s, expr: 'vector(%[3]d)'}]}`, group, text, len(h.revisions[group]))
	h.must("POST", "/prometheus/config/v1/rules/n", r.text)
	r.answered = time.Now()
	h.revisions[group] = append(h.revisions[group], r)
	// The text gets a window, so the oracle learns of it, and no new reader has to await that.
	time.Sleep(2100 * time.Millisecond)
}

func (h *ruleHistory) play(senders *sync.WaitGroup) {
	cut := rulesBegin + 5 + h.random.IntN(15)
	senders.Go(func() { h.send(0, time.Time{}, time.Time{}) })
	senders.Go(func() { h.send(1, h.at(cut), h.at(cut+30)) })
	time.Sleep(time.Until(h.at(rulesBegin - 4)))
	for _, group := range ruleGroups {
		h.edit(group)
	}
	loaded := time.Now()
	// A new rule awaits the recorders that follow it within the lateness, as the rest of its file. Prometheus does not.
	for second := rulesBegin + 20; second < rulesEnd-5; second += 2 + h.random.IntN(7) {
		time.Sleep(max(time.Until(h.at(second)), time.Until(loaded.Add(20*time.Second))))
		h.edit([]string{"make", "judge"}[h.random.IntN(2)])
	}
}

func (h *ruleHistory) matrix(t require.TestingT, path string, form url.Values) model.Matrix {
	form.Set("partial_response", "false")
	return decode[struct{ Data struct{ Result model.Matrix } }](t, h.call("GET", path+"?"+form.Encode(), "")).Data.Result
}

// windowsOf waits for a group to pass the history's end. No window may be missing, or have the text of another time.
func (h *ruleHistory) windowsOf(t *testing.T, group string) (windows []ruleWindow) {
	var points []model.SamplePair
	eventually(t, func(t *assert.CollectT) {
		for _, s := range h.matrix(t, "/api/v1/query", url.Values{"query": {"window_" + group + "[1h]"}}) {
			points = s.Values
		}
		require.True(t, group == "slow" || (len(points) > 0 && points[len(points)-1].Timestamp.Time().After(h.at(rulesEnd+3))), group)
	})
	eventually(t, func(t *assert.CollectT) { // A rule that waits for confirmation is behind the rest of its group.
		type listed struct {
			Tidemark struct {
				Through model.Time `json:"evaluated_through"`
			}
		}
		groups := decode[struct{ Data struct{ Groups []listed } }](t, h.call("GET", "/api/v1/rules?rule_group[]="+group, "")).Data.Groups
		require.True(t, group == "slow" || (len(groups) == 1 && groups[0].Tidemark.Through.Time().After(h.at(rulesEnd+3))), group)
	})
	all := h.revisions[group]
	due := all[0].answered
	for _, p := range points {
		at, n := p.Timestamp.Time(), int(p.Value)
		if all[n].answered.After(due) {
			due = all[n].answered
		}
		require.WithinRange(t, at, all[n].sent.Truncate(time.Millisecond), due.Add(all[n].interval), "a window of %s", group)
		if n+1 < len(all) {
			require.False(t, at.After(all[n+1].answered), "%s kept a text beyond its edit", group)
		}
		windows, due = append(windows, ruleWindow{group, all[n].text, at}), at
	}
	return windows
}

// checkPoints compares graphs with a fine step, which also shows where series end. Prometheus ends the ALERTS of Twin with either rule.
func (h *ruleHistory) checkPoints(t *testing.T, oracle *ruleManager) {
	const all, step = `{__name__=~"r_.*|ALERTS", alertname!="Twin"}`, 250 * time.Millisecond
	from, to := h.at(rulesBegin), h.at(rulesEnd)
	got := map[string][]model.SamplePair{}
	eventually(t, func(t *assert.CollectT) {
		form := url.Values{"query": {all}, "start": {fmt.Sprint(from.Unix())}, "end": {fmt.Sprint(to.Unix())}, "step": {step.String()}}
		for _, s := range h.matrix(t, "/api/v1/query_range", form) {
			got[labelsOfMetric(s.Metric).String()] = s.Values
		}
	})
	want := oracle.graph(all, from, to, step)
	// Tidemark ends the ALERTS of a deleted rule at once, and Prometheus in the next window.
	for _, graph := range []map[string][]model.SamplePair{want, got} {
		for series, values := range graph {
			if graph[series] = slices.DeleteFunc(values, func(p model.SamplePair) bool {
				return strings.Contains(series, "ALERTS") && isDuring(oracle.reloads, p.Timestamp.Time())
			}); len(graph[series]) == 0 {
				delete(graph, series)
			}
		}
	}
	require.Greater(t, len(want), 10)
	assert.ElementsMatch(t, slices.Collect(maps.Keys(want)), slices.Collect(maps.Keys(got)))
	for series, values := range got {
		assert.Equal(t, changesOf(want[series], step), changesOf(values, step), series)
	}
}

func labelsOfMetric(metric model.Metric) labels.Labels {
	b := labels.NewBuilder(labels.EmptyLabels())
	for name, value := range metric {
		b.Set(string(name), string(value))
	}
	return b.Labels()
}

// changesOf leaves out the points of a graph that are like both their neighbours.
func changesOf(values []model.SamplePair, step time.Duration) (changes []string) {
	for i, p := range values {
		if i == 0 || i == len(values)-1 || values[i-1].Value != p.Value || values[i+1].Value != p.Value || values[i+1].Timestamp.Sub(values[i-1].Timestamp) > 2*step {
			changes = append(changes, p.String())
		}
	}
	return changes
}

// A postedAlert is one that an Alertmanager was sent. It has been resolved if it ends before it came.
type postedAlert struct {
	Labels           model.Metric
	StartsAt, EndsAt time.Time
	came             time.Time
}

// checkPages wants a page for each alert that Prometheus had firing, none that begins at another time, and no resolution while it fired.
func (h *ruleHistory) checkPages(t *testing.T, oracle *ruleManager, posted func() []postedAlert) {
	pages := map[string][]postedAlert{}
	eventually(t, func(t *assert.CollectT) {
		clear(pages)
		for _, a := range posted() {
			if string(a.Labels["tenant"]) == h.id && !strings.HasPrefix(string(a.Labels["alertname"]), "Tidemark") {
				alert := labels.NewBuilder(labelsOfMetric(a.Labels)).Del("tenant").Labels().String()
				pages[alert] = append(pages[alert], a)
			}
		}
		require.Subset(t, slices.Collect(maps.Keys(pages)), slices.Collect(maps.Keys(oracle.spells)), "a lost page")
	})
	for alert, all := range pages {
		var paged []timeSpan
		for _, a := range all {
			require.True(t, isDuring(oracle.spells[alert], a.StartsAt) || a.StartsAt.After(h.at(rulesEnd)), "a false page: %v", a)
			// If twins begin together, the page may be of either.
			begun := slices.DeleteFunc(slices.Clone(oracle.spells[alert]), func(s timeSpan) bool { return !s.first.Equal(a.StartsAt) })
			if len(begun) > 0 {
				paged = append(paged, slices.MinFunc(begun, func(a, b timeSpan) int { return a.last.Compare(b.last) }))
			}
			// The pages of a deleted rule are ended by the time of the deletion, and not by a window.
			if a.Labels["alertname"] == "Twin" && a.EndsAt.Before(a.came) {
				require.False(t, isDuring(paged, a.came.Add(-tenant.Defaults().Lateness())), "a false resolution: %v of %v", a, all)
			}
		}
	}
}

func TestRulesGiveWhatPrometheusDoesOnCompleteData(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var posted []postedAlert
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []postedAlert
		_ = json.NewDecoder(r.Body).Decode(&alerts) // Questions have no body.
		mu.Lock()
		defer mu.Unlock()
		for _, a := range alerts {
			a.came = time.Now()
			posted = append(posted, a)
		}
	}))
	t.Cleanup(alertmanager.Close)
	node := start(t, 1, "--alertmanager", alertmanager.URL).Nodes[0].URL
	var senders, plays sync.WaitGroup
	t.Cleanup(senders.Wait)
	oracles := map[*ruleHistory]*ruleManager{}
	for seed := *firstRuleSeed; seed < *firstRuleSeed+*ruleSeeds; seed++ {
		h := &ruleHistory{team: team{t, node, fmt.Sprint("seed", seed)}, random: rand.New(rand.NewPCG(seed, 54)), revisions: map[string][]groupRevision{}}
		h.must("PUT", "/admin/tenants/"+h.id, `{"retry_horizon_seconds": 10}`)
		h.began = time.Now().Truncate(time.Second).Add(2 * time.Second)
		complete := h.makePoints()
		plays.Go(func() { h.play(&senders) })
		oracles[h] = newRuleManager(t, complete)
	}
	plays.Wait()
	for h, oracle := range oracles {
		t.Run(h.id, func(t *testing.T) {
			oracle.t = t
			var windows []ruleWindow
			for _, group := range slices.Backward(ruleGroups) {
				windows = append(h.windowsOf(t, group), windows...)
				for _, r := range h.revisions[group] {
					t.Log(r.sent.UnixMilli(), r.text)
				}
			}
			oracle.evaluate(slices.DeleteFunc(windows, func(w ruleWindow) bool { return w.at.After(h.at(rulesEnd + 3)) }))
			h.checkPoints(t, oracle)
			h.checkPages(t, oracle, func() []postedAlert {
				mu.Lock()
				defer mu.Unlock()
				return slices.Clone(posted)
			})
		})
	}
}
