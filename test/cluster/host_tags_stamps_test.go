package cluster

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// agentFlush is flush as an Agent sends it, with its own series. Each series has the tags that the Agent adds, and queue has some more.
func (d datadogTeam) agentFlush(at int64, added []string, ofQueue ...string) {
	series := func(metric, kind string, value int, tags ...string) string {
		return fmt.Sprintf(`{"metric": %q, "type": %q, "host": "a", "tags": ["%s"], "points": [[%d, %d]]}`,
			metric, kind, strings.Join(append(tags, added...), `", "`), at, value)
	}
	d.send("/api/v1/series", fmt.Sprintf(`{"series": [%s, %s, %s]}`,
		series("queue", "gauge", 50, ofQueue...), series("orders", "count", 7), series("datadog.agent.running", "gauge", 1, "version:7.60.0")))
}

func (d datadogTeam) sum(expr string, at int64) string { return d.ask("sum("+expr+")", at)["[]"] }

func TestATagIsTheSameLabelWhetherASeriesOrItsHostHasIt(t *testing.T) {
	t.Parallel()
	nodes, flushes := start(t, 3).Nodes, 0
	// Each run of the Agent has its tags, and adds them to the first of its two flushes or to none.
	for i, run := range []struct {
		tags []string
		adds bool
	}{
		{[]string{"env:prod", "role:a", "role:b"}, false},
		{[]string{"env:prod", "role:a", "role:b"}, true},
		{[]string{"env:prod", "role:a", "role:b"}, true},
		{[]string{"env:prod", "release:2"}, true},
		{[]string{"env:prod", "release:3"}, false},
	} {
		d := datadogTeam{t: t, url: nodes[i%3].URL}
		time.Sleep(time.Second)
		d.announce("a", run.tags...)
		for _, adds := range []bool{run.adds, false} {
			var added []string
			if adds {
				added = run.tags
			}
			at := time.Now().Unix()
			d.agentFlush(at, added)
			d.agentFlush(at, added)
			flushes++
			require.Equal(t, "50", d.sum(`queue{env="prod"}`, at), "both series count in run %d", i)
			require.Equal(t, "50", d.sum("queue", at), "run %d", i)
			require.Equal(t, fmt.Sprint(7*flushes), d.sum("increase(orders[1h])", at), "run %d", i)
			time.Sleep(2 * time.Second)
		}
	}
}

func TestAHostIsNotStampedForTagsThatOnlySomeOfItsSeriesHave(t *testing.T) {
	t.Parallel()
	d := datadogTeam{t: t, url: start(t, 1).Nodes[0].URL}
	d.announce("a", "env:prod", "team:shop")
	now := time.Now().Unix()
	d.agentFlush(now-2, []string{"env:prod"})
	d.agentFlush(now-1, []string{"env:prod"}, "team:shop")
	d.flush("a", now+5)
	require.Contains(t, d.ask("queue", now+5), "[__name__:queue host:a]")
}

func TestTheEndOfAnAgentsTagsRenamesNoSeriesThatHasAnotherValueForOne(t *testing.T) {
	t.Parallel()
	d := datadogTeam{t: t, url: start(t, 1).Nodes[0].URL}
	d.announce("a", "env:prod")
	now := time.Now().Unix()
	d.agentFlush(now, []string{"env:prod"}, "env:test")
	d.agentFlush(now+5, nil, "env:test")
	require.Equal(t, "50", d.sum("queue", now+5), "both series count")
}

func TestTagsThatAreStoredInAHostsSeriesMergeNoneOfThem(t *testing.T) {
	t.Parallel()
	base := start(t, 1).Nodes[0].URL
	d, now := withKeepRule(t, base), time.Now().Unix()
	send := func(metric, kind string, at int64, tag string, value int) string {
		return d.settled("POST", "/datadog/api/v1/series", fmt.Sprintf(
			`{"series": [{"metric": %q, "type": %q, "host": "a", "tags": [%q], "points": [[%d, %d]]}]}`, metric, kind, tag, at, value)).body
	}
	a := d.settled("POST", "/datadog/api/v1/series", queuesOfTwoPrograms(now, now))
	require.Equal(t, http.StatusBadRequest, a.status)
	require.Contains(t, a.body, "datadog_host_tags=false")

	said := ""
	for i := range int64(8) {
		said += send("depth", "gauge", now+i, []string{"env:prod", ""}[i%2], int(i))
	}
	require.Contains(t, said, "datadog_host_tags=false", "two gauges that take turns have become one")
	require.Contains(t, d.settled("GET", fmt.Sprint("/api/v1/query?query=depth&time=", now+1), "").body, "conflicting_senders")

	for _, tag := range []string{"env:prod", "", "env:prod", ""} {
		send("orders", "count", now, tag, 7)
	}
	require.Equal(t, "14", d.sum("increase(orders[1h])", now), "one program's count passes for the other's retry")

	team{t, base, "default"}.must("PUT", "/admin/tenants/default", `{"datadog_host_tags": false, "metric_relabel_configs": []}`)
	d.announce("a", "env:prod")
	d.send("/api/v1/series", queuesOfTwoPrograms(now+10, now+10))
	require.Equal(t, "901", d.sum(`queue{env="prod"}`, now+10))
}

func TestAChangeOfStampsCountsNoRetryOfAFastClockTwice(t *testing.T) {
	t.Parallel()
	d, ahead := withKeepRule(t, start(t, 1).Nodes[0].URL), time.Now().Add(8*time.Minute).Unix()
	d.flush("a", ahead)
	d.announce("a", "env:prod", "release:2")
	d.flush("a", ahead)
	d.flush("a", ahead+15)
	require.Equal(t, "14", d.sum("increase(orders[1h])", ahead+15), "the retry counts too")
	require.Equal(t, map[string]string{"[release:2]": "50"}, d.ask("sum by (release) (queue)", ahead+15))
}

func TestAFirstFlushThatComesAfterAChangeOfStampsDoublesNoSum(t *testing.T) {
	t.Parallel()
	d, first := withKeepRule(t, start(t, 1).Nodes[0].URL), time.Now().Unix()
	d.announce("a", "env:prod", "release:2")
	second := time.Now().Unix() + 3
	d.flush("a", second)
	d.flush("a", first)
	for at := first; at <= second+1; at++ {
		require.Equal(t, "50", d.sum("queue", at), "after %d s", at-first)
	}
}

func TestANodeWithoutTheCatalogRefusesOnlyTheHostsWhoseStampsHaveChanged(t *testing.T) {
	t.Parallel()
	nodes := start(t, 3).Nodes
	d, behind := withKeepRule(t, nodes[0].URL), datadogTeam{t: t, url: nodes[1].URL}
	d.announce("b", "env:prod")
	behind.flush("b", time.Now().Unix())
	require.Equal(t, 2, call("POST", behind.url+"/admin/faults", `{"cut_catalog": true, "seconds": 600}`).status/100)
	d.announce("a", "env:prod", "release:2")
	now := time.Now().Unix()
	d.flush("a", now)
	eventually(t, func(t *assert.CollectT) {
		retry := fmt.Sprintf(`{"series": [{"metric": "orders", "type": "count", "host": "a", "points": [[%d, 7]]}]}`, now)
		a := call("POST", behind.url+"/datadog/api/v1/series", retry, "Content-Type", "application/json")
		require.True(t, a.status == http.StatusAccepted || strings.Contains(a.body, "have changed"), a.body)
	})
	require.Equal(t, "7", d.sum(`increase(orders{host="a"}[1h])`, now), "the retry counts too")
	behind.flush("b", now)
}

// An Agent cuts a large flush into several requests, of which only one has datadog.agent.running.
func TestARequestBeforeTheAgentsOwnSeriesDoublesNoSumAtAChangeOfTags(t *testing.T) {
	t.Parallel()
	d := datadogTeam{t: t, url: start(t, 1).Nodes[0].URL}
	d.announce("a", "release:1")
	d.agentFlush(time.Now().Unix(), []string{"release:1"})
	d.announce("a", "release:2")
	at := time.Now().Unix() + 5
	d.flush("a", at, "release:2")
	d.send("/api/v1/series", fmt.Sprintf(
		`{"series": [{"metric": "datadog.agent.running", "host": "a", "tags": ["release:2"], "points": [[%d, 1]]}]}`, at))
	require.Equal(t, "50", d.sum("queue", at), "both series count")
}
