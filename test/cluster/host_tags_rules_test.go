package cluster

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// E172
func TestADropRuleSeesTheTagsOfPointsFromBeforeTheirAnnouncement(t *testing.T) {
	t.Parallel()
	base, now := start(t, 1).Nodes[0].URL, time.Now().Unix()
	team{t, base, "default"}.must("PUT", "/admin/tenants/default", keepRule)
	d := datadogAgentAt(t, base)
	early := fmt.Sprintf(`{"series": [{"metric": "queue", "host": "a", "points": [[%d, 50]]}]}`, now-60)
	eventually(t, func(t *assert.CollectT) {
		a := call("POST", base+"/datadog/api/v1/series", early, d.headers...)
		require.Equal(t, http.StatusServiceUnavailable, a.status)
		require.Contains(t, a.body, "has yet to announce")
	})
	for host, tags := range map[string][]string{"a": {"env:prod", "team:shop"}, "b": {"env:dev"}, "c": {}} {
		d.announce(host, tags...)
		for _, at := range []int64{now - 60, now - 30, now + 30} {
			d.flush(host, at)
		}
	}
	datadogTeam{t: t, url: base}.flush("of-a-script", now)
	require.Equal(t, map[string]string{"[host:a]": "21"}, d.ask("sum by (host) (increase(orders[1h]))", now+30))
	require.Equal(t, "21", d.sum(`increase(orders{env="prod", team="shop"}[1h])`, now+30))
	require.Equal(t, "50", d.sum("queue", now+30))
}

// G347
func TestAFlushDoesNotWaitForTheHostsThatItsAgentReportsOn(t *testing.T) {
	t.Parallel()
	now := time.Now().Unix()
	series := func(metric, host string) string {
		return fmt.Sprintf(`{"metric": %q, "host": %q, "points": [[%d, 1]]}`, metric, host, now)
	}
	const dropRule = `{"metric_relabel_configs": [{"source_labels": ["env"], "regex": "dev", "action": "drop"}]}`
	for rule, flush := range map[string][]string{
		keepRule: {series("datadog.agent.running", "a"), series("vm.cpu", "vm-1")},
		dropRule: {series("vm.cpu", "vm-2"), series("vm.cpu", "vm-3")},
	} {
		base := start(t, 1).Nodes[0].URL
		team{t, base, "default"}.must("PUT", "/admin/tenants/default", rule)
		d := datadogAgentAt(t, base)
		d.announce("a", "env:prod")
		a := call("POST", base+"/datadog/api/v1/series", `{"series": [`+strings.Join(flush, ", ")+`]}`, d.headers...)
		require.NotContains(t, a.body, "has yet to announce", rule)
		require.NotEmpty(t, d.ask(`{__name__="vm.cpu"}`, now), "its host may yet announce the tag that keeps it")
	}
}

// E315
func TestNoTenantInheritsADropRuleThatNamesItsHostsTag(t *testing.T) {
	t.Parallel()
	base := start(t, 1).Nodes[0].URL
	d, admin := datadogTeam{t: t, url: base}, team{t, base, "default"}
	d.announce("a", "env:prod")
	requireRefused := func(id, settings string) {
		a := d.settled("PUT", "/admin/tenants/"+id, settings)
		require.Equal(t, http.StatusBadRequest, a.status)
		require.Contains(t, a.body, "Datadog hosts")
	}
	requireRefused("_default", keepRule)
	admin.must("PUT", "/admin/tenants/default", `{"metric_relabel_configs": []}`)
	admin.must("PUT", "/admin/tenants/_default", keepRule)
	requireRefused("default", `{"metric_relabel_configs": null}`)
}

// inParallel makes some announcements, each of which takes two seconds.
func inParallel(count int, announce func(i int)) {
	var all sync.WaitGroup
	for i := range count {
		all.Go(func() { announce(i) })
	}
	all.Wait()
}

// E165
func TestAFullTableOfStampsRefusesNoSample(t *testing.T) {
	t.Parallel()
	const hosts = 44
	base, tags := start(t, 1).Nodes[0].URL, []string{"env:prod"}
	team{t, base, "default"}.must("PUT", "/admin/tenants/default", keepRule)
	for key := range 100 {
		tags = append(tags, fmt.Sprintf("key%d:%s", key, strings.Repeat("v", 480)))
	}
	d := datadogAgentAt(t, base)
	inParallel(hosts, func(i int) { d.announce(fmt.Sprint("h", i), tags...) })
	require.Contains(t, d.send("/intake/", fmt.Sprintf(`{"internalHostname": "a", "host-tags": {"system": ["%s"]}}`, strings.Join(tags, `", "`))), "no room")
	now := time.Now().Unix()
	d.flush("a", now-1)
	d.agentFlush(now, tags)
	require.Equal(t, "14", d.sum(`increase(orders{env="prod"}[1h])`, now))
}

// E170
func TestAHostKeepsItsTagsThoughItsTenantHasHadTooManyKeys(t *testing.T) {
	t.Parallel()
	d := datadogTeam{t: t, url: start(t, 1).Nodes[0].URL}
	inParallel(2, func(i int) {
		var tags []string
		for n := range 256 {
			tags = append(tags, fmt.Sprintf("build-%d-%d", i, n))
		}
		d.announce(fmt.Sprint("h", i), tags...)
	})
	d.announce("a", "env:prod")
	now := time.Now().Unix()
	d.flush("a", now)
	require.Equal(t, "50", d.sum(`queue{env="prod"}`, now))
	require.Contains(t, d.settled("GET", "/api/v1/labels?match[]=queue", "").body, `"env"`)
}

// E166. A load balancer may keep its connection to the node after the Agent has given up.
func TestAnAnnouncementThatLayInAPausedNodeBringsBackNoTags(t *testing.T) {
	t.Parallel()
	nodes := start(t, 3).Nodes
	d := datadogTeam{t: t, url: nodes[0].URL}
	d.announce("a", "team:old")
	held, err := net.Dial("tcp", strings.TrimPrefix(nodes[2].URL, "http://"))
	require.NoError(t, err)
	defer held.Close()
	nodes[2].Pause()
	const old = `{"internalHostname": "a", "host-tags": {"system": ["team:old"]}}`
	_, err = fmt.Fprintf(held, "POST /datadog/intake/ HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(old), old)
	require.NoError(t, err)
	time.Sleep(2 * time.Second) // Announcements are dated in whole seconds.
	d.announce("a", "team:new")
	nodes[2].Resume()
	_, err = held.Read(make([]byte, 1))
	require.NoError(t, err)
	at := time.Now().Unix() + 5
	d.flush("a", at)
	require.Equal(t, map[string]string{"[team:new]": "50"}, d.ask("sum by (team) (queue)", at))
}

// E171
func TestAnAgentsChangeOfTagsEndsNoSeriesOfAnotherSender(t *testing.T) {
	t.Parallel()
	base, began := start(t, 1).Nodes[0].URL, time.Now().Unix()-200
	d := datadogTeam{t: t, url: base}
	for second := int64(0); second < 185; second += 5 {
		if second%30 == 0 {
			line := fmt.Sprintf("workers,host=a,color=%s n=5 %d", []string{"blue", "green"}[second/30%2], began+second)
			require.Equal(t, http.StatusNoContent, postUntilFinal(t, base+"/api/v2/write?precision=s", line).status)
		}
		if second%15 == 10 {
			d.agentFlush(began+second, []string{[]string{"color:blue", "color:green"}[second/125]})
		}
	}
	for at := began + 35; at < began+185; at += 5 {
		require.Equal(t, []string{"10", "50"}, []string{d.sum("workers_n", at), d.sum("queue", at)}, at-began)
	}
}

// E160
func TestAServiceCheckGivesWayToAMetricOfItsName(t *testing.T) {
	t.Parallel()
	nodes, began := start(t, 1).Nodes, time.Now().Unix()-100
	d := datadogTeam{t: t, url: nodes[0].URL}
	for at := began; at < began+90; at += 15 {
		const check = `{"check": %q, "host_name": "a", "timestamp": %d, "status": 0}`
		d.send("/api/v1/check_run", "["+fmt.Sprintf(check, "queue", at)+","+fmt.Sprintf(check, "can_connect", at)+"]")
		d.flush("a", max(at, began+1))
	}
	require.Equal(t, "50", d.sum("min_over_time(queue[80s])", began+80))
	require.Equal(t, "5", d.sum(`count_over_time({"service_check.queue"}[1h])`, began+90))
	require.Equal(t, "6", d.sum("count_over_time(can_connect[1h])", began+90))
	require.Contains(t, warningsOf(t, nodes[0], "queue[1h]"), "mixed up", "the first check is in the metric's series")
}
