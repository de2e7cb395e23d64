package cluster

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A datadogTeam is a tenant's Agents and its readers.
type datadogTeam struct {
	t       *testing.T
	url     string
	headers []string
}

// settled repeats a request until it is not answered with 503.
func (d datadogTeam) settled(method, path, body string) (a answer) {
	eventually(d.t, func(t *assert.CollectT) {
		a = call(method, d.url+path, body, append([]string{"Content-Type", "application/json"}, d.headers...)...)
		require.NotContains(t, []int{0, http.StatusServiceUnavailable}, a.status, a.body)
	})
	return a
}

func (d datadogTeam) send(path, body string) string {
	a := d.settled("POST", "/datadog"+path, body)
	assert.Equal(d.t, http.StatusAccepted, a.status, a.body)
	return a.body
}

func (d datadogTeam) announce(host string, tags ...string) {
	d.send("/intake/", fmt.Sprintf(`{"internalHostname": %q, "host-tags": {"system": ["%s"]}}`, host, strings.Join(tags, `", "`)))
}

// flush sends the gauge queue, of 50, and the count orders, of 7.
func (d datadogTeam) flush(host string, at int64, tags ...string) string {
	series := fmt.Sprintf(`"host": %q, "tags": ["%s"], "points": [[%d,`, host, strings.Join(tags, `", "`), at)
	return d.send("/api/v1/series", fmt.Sprintf(`{"series": [{"metric": "queue", %s 50]]}, {"metric": "orders", "type": "count", %[1]s 7]]}]}`, series))
}

// ask returns the value of each series of a complete answer, by its labels.
func (d datadogTeam) ask(expr string, at int64) map[string]string {
	a := d.settled("GET", fmt.Sprintf("/api/v1/query?partial_response=false&time=%d&query=%s", at, url.QueryEscape(expr)), "")
	values := map[string]string{}
	for _, s := range decode[struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}](d.t, a).Data.Result {
		values[strings.TrimPrefix(fmt.Sprint(s.Metric), "map")] = s.Value[1].(string)
	}
	return values
}

// Each seed has a tenant, whose flushes and announcements come in an order of their own, twice, and on both sides of a restore.
func TestPointsAreStoredAlikeInEveryOrderOfFlushesAnnouncementsAndRestores(t *testing.T) {
	t.Parallel()
	const seeds, flushes = 8, 5
	from, to, folder, began := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir(), time.Now().Unix()
	play := func(base string, round uint64) {
		var tenants sync.WaitGroup
		for seed := range uint64(seeds) {
			d, r := datadogTeam{t, base, []string{"X-Scope-OrgID", fmt.Sprint("t", seed)}}, rand.New(rand.NewPCG(seed, round))
			version := fmt.Sprint("version:", r.IntN(2))
			steps := []func(){func() { d.announce("a", "env:prod", version) }, func() { d.announce("b", "env:test", version) }}
			for i := range 2 * flushes {
				at := began + int64(3*(i/2))
				steps = append(steps, func() { d.flush("a", at) }, func() { d.flush("a", at, "env:prod") }, func() { d.flush("b", at) })
			}
			r.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
			if round == 1 {
				steps = steps[:r.IntN(len(steps))]
			}
			tenants.Go(func() {
				for _, step := range steps {
					step()
				}
			})
		}
		tenants.Wait()
	}
	var both sync.WaitGroup
	both.Go(func() { play(to.URL, 1) })
	play(from.URL, 0)
	both.Wait()
	shell{node: from}.run(t, "backup "+folder, 0)
	shell{node: to}.run(t, "restore --no-gap "+folder, 0)
	play(to.URL, 2)

	for seed := range seeds {
		d, last := datadogTeam{t, to.URL, []string{"X-Scope-OrgID", fmt.Sprint("t", seed)}}, began+3*flushes
		require.Equal(t, map[string]string{"[env:prod host:a]": "5", "[host:a]": "5", "[host:b]": "5"}, d.ask("count_over_time(queue[1h])", last), seed)
		require.Equal(t, map[string]string{"[env:prod]": "70", "[env:test]": "35"}, d.ask("sum by (env) (increase(orders[1h]))", last), seed)
		require.Equal(t, map[string]string{"[]": "105"}, d.ask(`sum(sum by (version) (increase(orders{version!=""}[1h])))`, last), seed)
		for at := began; at <= last; at++ {
			require.Equal(t, map[string]string{"[]": "150"}, d.ask(`sum(sum by (version) (queue{version!=""}))`, at), seed)
		}
	}
}

func TestWhatGoesByStoredLabelsMayNotNameAHostsTag(t *testing.T) {
	t.Parallel()
	d := datadogTeam{t, startGuarded(t, 1).Nodes[0].URL, bearer(adminToken, "X-Scope-OrgID", "a")}
	d.announce("a", "env:prod")
	now := time.Now().Unix()
	d.flush("a", now)
	for _, c := range [][3]string{
		{"POST", "/admin/tokens", `{"tenant": "a", "scopes": ["read"], "selector": "{KEY!=\"a\"}"}`},
		{"PUT", "/admin/tenants/a", `{"retention_rules": [{"match": "queue{KEY!=\"a\"}", "hours": 1}]}`},
		{"PUT", "/admin/tenants/a", `{"metric_relabel_configs": [{"action": "keep", "source_labels": ["KEY"], "regex": "a"}]}`},
		{"POST", "/api/v1/admin/tsdb/delete_series?match[]=" + url.QueryEscape(`queue{KEY!="a"}`), ""},
	} {
		by := func(key string) answer {
			return d.settled(c[0], strings.Replace(c[1], "KEY", key, 1), strings.Replace(c[2], "KEY", key, 1))
		}
		refused := by("env")
		require.Equal(t, http.StatusBadRequest, refused.status, c)
		require.Contains(t, refused.body, "select them by host")
		require.Equal(t, 2, by("host").status/100, c)
	}
	require.Equal(t, map[string]string{"[env:prod]": "50"}, d.ask("sum by (env) (queue)", now))
}

const keepRule = `{"metric_relabel_configs": [{"action": "keep", "source_labels": ["env"], "regex": "prod"}]}`

// withKeepRule returns a tenant whose drop rule names a key before any host has announced it.
func withKeepRule(t *testing.T, base string) datadogTeam {
	d := datadogTeam{t: t, url: base}
	team{t, d.url, "default"}.must("PUT", "/admin/tenants/default", keepRule)
	d.announce("a", "env:prod")
	return d
}

func TestADropRuleThatIsOlderThanAHostsTagSeesIt(t *testing.T) {
	t.Parallel()
	d, now := withKeepRule(t, start(t, 1).Nodes[0].URL), time.Now().Unix()
	d.flush("a", now)
	require.Equal(t, map[string]string{"[__name__:queue env:prod host:a]": "50"}, d.ask("queue", now))
}

func TestARestoreIntoAnExistingTenantKeepsTheTagsThatAHostsSeriesWereStoredWith(t *testing.T) {
	t.Parallel()
	from, to, folder := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	source, now := withKeepRule(t, from.URL), time.Now().Unix()
	source.flush("a", now)
	shell{node: from}.run(t, "backup "+folder, 0)
	team{t, to.URL, "default"}.must("PUT", "/admin/tenants/default", keepRule)
	shell{node: to}.run(t, "restore --no-gap "+folder, 0)
	team{t, to.URL, "default"}.must("PUT", "/admin/tenants/default", `{"metric_relabel_configs": []}`)
	d := datadogTeam{t: t, url: to.URL}
	d.flush("a", now)
	require.Equal(t, map[string]string{"[env:prod host:a]": "7"}, d.ask("sum by (env, host) (increase(orders[1h]))", now), "the retry counts too")
}

func TestAMatcherTriesEachValueOfADatadogTag(t *testing.T) {
	t.Parallel()
	nodes, now := start(t, 3).Nodes, time.Now().Unix()
	datadogTeam{t: t, url: nodes[0].URL}.flush("a", now, "Role:DB", "role:web")
	d := datadogTeam{t: t, url: nodes[1].URL}
	for matcher, found := range map[string]int{`="db"`: 1, `="db,web"`: 1, `=~"w.*"`: 1, `!="db"`: 0, `!~"web"`: 0, `="d"`: 0, `!="d"`: 1} {
		require.Len(t, d.ask("queue{role"+matcher+"}", now), found, matcher)
	}
}

func TestTwoSpellingsOfATagDoNotTakeTurnsInOneGauge(t *testing.T) {
	t.Parallel()
	d, began, said := datadogTeam{t: t, url: start(t, 1).Nodes[0].URL}, time.Now().Unix()-20, ""
	for i := range int64(12) {
		const gauge = `{"series": [{"metric": "queue", "tags": [%q], "points": [[%d, %d]]}]}`
		said += d.settled("POST", "/datadog/api/v1/series", fmt.Sprintf(gauge, []string{"env:prod", "Env:Prod"}[i%2], began+i, 100*(i%2))).body
	}
	require.Contains(t, said, "conflicting_senders")
	require.NotContains(t, said, "errors")
}

func TestAPathOfDatadogsThatIsNotServedSaysWhatToDo(t *testing.T) {
	t.Parallel()
	d := datadogTeam{t: t, url: start(t, 1).Nodes[0].URL}
	for path, advice := range map[string]string{"/api/intake/metrics/v3/series": "use_v3_api", "/api/v2/logs": "other products"} {
		a := d.settled("POST", "/datadog"+path, "")
		require.Equal(t, http.StatusNotFound, a.status)
		require.Contains(t, a.body, advice)
	}
}

func TestHostsKeepTheirTagsAfterTheRestoreOfAnOldBackup(t *testing.T) {
	t.Parallel()
	from, to, folder := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	source, d := datadogTeam{t: t, url: from.URL, headers: []string{"X-Tidemark-Backfill", "true"}}, datadogTeam{t: t, url: to.URL}
	// These run out in four minutes, or have done so.
	now := time.Now().Unix()
	lines := fmt.Sprintf("datadog_host,hostname=a,tag_env=prod info=1 %d\ndatadog_host,hostname=moved,tag_env=prod info=1 %[1]d\n"+
		"datadog_host,hostname=gone,tag_env=prod info=1 %d", now-24*3600+240, now-25*3600)
	require.Equal(t, http.StatusNoContent, source.settled("POST", "/write?precision=s", lines).status)
	shell{node: from}.run(t, "backup "+folder, 0)
	d.announce("moved", "env:test")
	shell{node: to}.run(t, "restore --no-gap "+folder, 0)
	for _, host := range []string{"a", "moved", "gone"} {
		d.flush(host, now+300)
	}
	require.Equal(t, map[string]string{"[env:prod host:a]": "50", "[env:test host:moved]": "50", "[host:gone]": "50"}, d.ask("sum by (env, host) (queue)", now+300))
}

func TestAnExportAndItsImportKeepTheHostsTags(t *testing.T) {
	t.Parallel()
	n, folder := start(t, 1).Nodes[0], t.TempDir()
	source, now := datadogTeam{t: t, url: n.URL}, time.Now().Unix()
	source.announce("a", "env:prod", "role:db", "role:web")
	source.flush("a", now)
	shell{node: n}.run(t, fmt.Sprintf("export --start %d %s", now-60, folder), 0)
	shell{node: n}.run(t, "import --tenant copy "+folder, 0)
	d := datadogTeam{t, n.URL, []string{"X-Scope-OrgID", "copy"}}
	require.Equal(t, map[string]string{"[env:prod]": "50"}, d.ask(`sum by (env) (queue{role="db"})`, now))
}

func TestAGaugeThatHasASecondWriterKeepsItsHostsTags(t *testing.T) {
	t.Parallel()
	n, began := start(t, 1).Nodes[0], time.Now().Unix()-20
	d := datadogTeam{t: t, url: n.URL}
	d.announce("a", "region:eu")
	for i := range int64(12) {
		const gauge = `{"series": [{"metric": "queue", "host": "a", "tags": [%q], "points": [[%d, 5]]}]}`
		a := d.settled("POST", "/datadog/api/v1/series", fmt.Sprintf(gauge, []string{"env:prod", "Env:Prod"}[i%2], began+i))
		require.Equal(t, http.StatusAccepted, a.status, a.body)
	}
	require.Equal(t, 5.0, markedValue(t, n, `sum(queue{region="eu"})`, began+12))
	require.Equal(t, 5, pointsIn(t, n, "default", `queue{region="eu", __replica__!=""}[1h]`))
}
