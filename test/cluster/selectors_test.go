package cluster

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const replicaLabel = "__replica__"

// sentSeries are the series of the metric n_v as their senders label them. Each one's value is its place in the list.
// The first is written before the tenant has a replica label, and so keeps that label as its own.
var sentSeries = []map[string]string{
	{"host": "early", replicaLabel: "b"},
	{"host": "pair", replicaLabel: "a"}, {"host": "pair", replicaLabel: "b"},
	{"host": "lone", replicaLabel: "a"}, {"host": "plain"},
	{"host": "imported"}, {"host": "imported", replicaLabel: "b"},
}

// A selectorCase is one selector, with tenants of its own for the paths that change what is stored.
type selectorCase struct {
	base, id string
	matchers []*labels.Matcher
}

func randomMatchers(r *rand.Rand) (matchers []*labels.Matcher) {
	add := func(name string, values ...string) {
		kind := labels.MatchType(r.IntN(4))
		if kind >= labels.MatchRegexp {
			values = append(values, ".*", ".+", values[0]+"|"+values[1], values[0]+"|")
		}
		matchers = append(matchers, labels.MustNewMatcher(kind, name, values[r.IntN(len(values))]))
	}
	for range 1 + r.IntN(4)/3 {
		add(replicaLabel, "a", "b", "")
	}
	if r.IntN(3) == 0 {
		add("host", "pair", "imported")
	}
	return matchers
}

func (c selectorCase) String() string {
	var texts []string
	for _, m := range c.matchers {
		texts = append(texts, m.String())
	}
	return "n_v{" + strings.Join(texts, ",") + "}"
}

// places is the oracle. It lists the sent series that the selector matches, or else those that it does not.
func (c selectorCase) places(matched bool) (places []int) {
	for i, sent := range sentSeries {
		if matched != slices.ContainsFunc(c.matchers, func(m *labels.Matcher) bool { return !m.Matches(sent[m.Name]) }) {
			places = append(places, i)
		}
	}
	return places
}

func hostAndReplica(l map[string]string) string { return l["host"] + "/" + l[replicaLabel] }

// shown returns the labels of the selected series as a read gives them, by hostAndReplica.
func (c selectorCase) shown() map[string]map[string]string {
	apart := slices.ContainsFunc(c.matchers, func(m *labels.Matcher) bool { return m.Name == replicaLabel && !m.Matches("") })
	all := map[string]map[string]string{}
	for _, i := range c.places(true) {
		l := maps.Clone(sentSeries[i])
		if l["__name__"] = "n_v"; !apart && i > 0 {
			delete(l, replicaLabel)
		}
		all[hostAndReplica(l)] = l
	}
	return all
}

func (c selectorCase) as(purpose string) []string {
	return bearer(adminToken, "X-Scope-OrgID", purpose+c.id)
}

func (c selectorCase) must(t *testing.T, purpose, method, path, body string) (a answer) {
	eventually(t, func(t *assert.CollectT) {
		a = call(method, c.base+path, body, c.as(purpose)...)
		require.Equal(t, 2, a.status/100, a.body)
	})
	return a
}

func (c selectorCase) configure(t *testing.T, purpose string, settings map[string]any) {
	body, err := json.Marshal(settings)
	require.NoError(t, err)
	c.must(t, purpose, "PUT", "/admin/tenants/"+purpose+c.id, string(body))
}

// send gives each series one point, three hours ago.
func (c selectorCase) send(t *testing.T, purpose string, dropRules []map[string]any) {
	var lines []string
	for i, sent := range sentSeries {
		tags := strings.TrimSuffix("host="+sent["host"]+","+replicaLabel+"="+sent[replicaLabel], ","+replicaLabel+"=")
		lines = append(lines, fmt.Sprintf("n,%s v=%d %d", tags, i, time.Now().Add(-3*time.Hour).Unix()))
	}
	c.configure(t, purpose, map[string]any{"partitions": 1, "lateness_seconds": 1, "ha_replica_label": "", "metric_relabel_configs": dropRules})
	c.must(t, purpose, "POST", "/api/v2/write?precision=s", lines[0])
	c.configure(t, purpose, map[string]any{"ha_replica_label": replicaLabel})
	c.must(t, purpose, "POST", "/api/v2/write?precision=s", strings.Join(lines[1:], "\n"))
}

// values returns an instant query's values by hostAndReplica.
func (c selectorCase) values(t require.TestingT, params url.Values, headers []string) map[string]int {
	type sample struct {
		Metric map[string]string
		Value  [2]any
	}
	a := call("GET", c.base+"/api/v1/query?partial_response=false&"+params.Encode(), "", headers...)
	found := map[string]int{}
	for _, s := range decode[struct{ Data struct{ Result []sample } }](t, a).Data.Result {
		found[hostAndReplica(s.Metric)], _ = strconv.Atoi(s.Value[1].(string))
	}
	return found
}

func lastOfADay(selector string) url.Values {
	return url.Values{"query": {"last_over_time(" + selector + "[1d])"}}
}

// requireSelected checks that a read shows the selected series, and the points of no others.
func (c selectorCase) requireSelected(t require.TestingT, path string, params url.Values, headers []string) {
	found := c.values(t, params, headers)
	require.Equal(t, slices.Sorted(maps.Keys(c.shown())), slices.Sorted(maps.Keys(found)), "%s of %s", path, c)
	require.Subset(t, c.places(true), slices.Collect(maps.Values(found)), "%s of %s", path, c)
}

// requireStored checks the halves, and the pairs that they make up.
func (c selectorCase) requireStored(t require.TestingT, purpose string, want []int) {
	found := c.values(t, lastOfADay(`n_v{__replica__=~".+"}`), c.as(purpose))
	maps.Copy(found, c.values(t, lastOfADay(`n_v{__replica__=""}`), c.as(purpose)))
	require.Equal(t, want, slices.Sorted(maps.Values(found)), "%s of %s", purpose, c)
	joined := c.values(t, lastOfADay("n_v"), c.as(purpose))
	require.Subset(t, want, slices.Collect(maps.Values(joined)), "%s of %s", purpose, c)
	hosts := map[string]bool{}
	for _, i := range want {
		hosts[sentSeries[i]["host"]] = true
	}
	require.Len(t, joined, len(hosts), "%s of %s", purpose, c)
}

func (c selectorCase) checkReads(t *testing.T) {
	c.requireSelected(t, "a query", lastOfADay(c.String()), c.as("read"))
	filtered := lastOfADay("n_v")
	filtered.Set("extra_filters[]", c.String())
	c.requireSelected(t, "a filter", filtered, c.as("read"))
	token := decode[issued](t, c.must(t, "read", "POST", "/api/v1/tokens", fmt.Sprintf(`{"scopes": ["read"], "selector": %q}`, c))).Token
	c.requireSelected(t, "a token", lastOfADay("n_v"), bearer(token))

	list := func(path string) answer {
		return c.must(t, "read", "GET", "/api/v1/"+path+"?match[]="+url.QueryEscape(c.String()), "")
	}
	require.ElementsMatch(t, slices.Collect(maps.Values(c.shown())), decode[struct{ Data []map[string]string }](t, list("series")).Data, c)
	want := map[string][]string{"labels": nil, "label/host/values": nil, "label/__replica__/values": nil}
	for _, l := range c.shown() {
		for name, value := range l {
			want["labels"], want["label/"+name+"/values"] = append(want["labels"], name), append(want["label/"+name+"/values"], value)
		}
	}
	for path, items := range want {
		slices.Sort(items)
		require.ElementsMatch(t, slices.Compact(items), decode[struct{ Data []string }](t, list(path)).Data, "%s of %s", path, c)
	}
}

// begin sends the series, and hands the selector to each path that keeps it.
func (c selectorCase) begin(t *testing.T) {
	var keepSelected []map[string]any
	for _, m := range c.matchers {
		action := map[bool]string{true: "keep", false: "drop"}[m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp]
		keepSelected = append(keepSelected, map[string]any{"action": action, "source_labels": []string{m.Name}, "regex": m.Value})
	}
	c.send(t, "dropping", keepSelected)
	for _, purpose := range []string{"read", "deletion", "retention"} {
		c.send(t, purpose, nil)
	}
	c.checkReads(t)
	c.must(t, "read", "POST", "/prometheus/config/v1/rules/n",
		fmt.Sprintf(`{name: g, interval: 2s, rules: [{record: recorded, expr: %q}]}`, lastOfADay(c.String()).Get("query")))
	c.configure(t, "retention", map[string]any{"retention_rules": []any{map[string]any{"match": c.String(), "hours": 1}}})
	c.must(t, "deletion", "POST", "/api/v1/admin/tsdb/delete_series?match[]="+url.QueryEscape(c.String()), "")
	c.requireStored(t, "deletion", c.places(false))
}

// Each deletion seals its partition, so the first checks meet points in memory, and the retention rules and the last
// checks meet blocks.
func TestASelectorMeansOneThingOnEveryPath(t *testing.T) {
	t.Parallel()
	cluster, r := startGuarded(t, 1), rand.New(rand.NewPCG(200, 163))
	var cases []selectorCase
	for len(cases) < 24 {
		// Many random selectors match nothing, and a few of those are enough.
		if c := (selectorCase{cluster.Nodes[0].URL, fmt.Sprint(len(cases)), randomMatchers(r)}); len(c.places(true)) > 0 || len(cases) < 4 {
			c.begin(t)
			cases = append(cases, c)
		}
	}
	check := func() {
		for _, c := range cases {
			eventually(t, func(t *assert.CollectT) {
				c.requireSelected(t, "a rule", url.Values{"query": {"recorded"}}, c.as("read"))
				c.requireStored(t, "retention", c.places(false))
				c.requireStored(t, "dropping", c.places(true))
				c.requireStored(t, "deletion", c.places(false))
			})
			c.checkReads(t)
		}
	}
	check()
	killAndRestart(t, cluster)
	check()
}

func TestTheReplicaLabelCannotChangeUnderARetentionRuleThatSparesAHalf(t *testing.T) {
	t.Parallel()
	m := team{t, start(t, 1).Nodes[0].URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"retention_rules": [{"match": "n{__replica__!='a'}", "hours": 1}]}`)
	for _, id := range []string{"a", "_default"} {
		a := m.settled("PUT", "/admin/tenants/"+id, `{"ha_replica_label": "side"}`)
		require.Equal(t, http.StatusBadRequest, a.status)
		require.Contains(t, a.body, "would delete that half too")
	}
	m.must("PUT", "/admin/tenants/b", `{"ha_replica_label": "side"}`)
	m.must("PUT", "/admin/tenants/a", `{"ha_replica_label": "side", "retention_rules": [{"match": "n{side!='a'}", "hours": 1}]}`)
}
