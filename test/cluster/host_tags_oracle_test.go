package cluster

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var agentsSeed = flag.Uint64("agents.seed", 0, "the first seed of the Agents that change their tags")

// A restartingAgent is the only one of its tenant. Its gauges are all 1, and its programs' own tags never change.
type restartingAgent struct {
	datadogTeam
	*rand.Rand
	urls     []string
	programs [][]string
	flushes  []int64
	// switches counts how often it has begun or ceased to add its tags.
	switches int
	adds     bool
}

// flush cuts a flush into requests at random, and sends each to any node.
// A third switch within minutes would be taken for two writers, so the flush is then left out.
func (a *restartingAgent) flush(added []string) {
	if adds := added != nil; adds != a.adds && len(a.flushes) > 0 {
		if a.switches == 2 {
			return
		}
		a.switches++
	}
	a.adds = added != nil
	at := time.Now().Unix()
	if n := len(a.flushes); n > 0 {
		at = max(at, a.flushes[n-1]+1)
	}
	a.flushes = append(a.flushes, at)
	a.t.Log("flush at", at, "adds", added)
	requests := make([][]string, 1+a.IntN(3))
	add := func(metric, kind string, own ...string) {
		tags, _ := json.Marshal(slices.Concat(own, added, []string{""}))
		i := a.IntN(len(requests))
		requests[i] = append(requests[i], fmt.Sprintf(`{"metric": %q, "type": %q, "host": "a", "tags": %s, "points": [[%d, 1]]}`, metric, kind, tags, at))
	}
	add("datadog.agent.running", "gauge", "version:7.60.0")
	for i, own := range a.programs {
		add(fmt.Sprint("queue", i%2), "gauge", append(own, fmt.Sprint("program:", i))...)
		add("orders", "count", append(own, fmt.Sprint("program:", i))...)
	}
	for _, series := range requests {
		for range 1 + a.IntN(2) {
			a.url = a.urls[a.IntN(len(a.urls))]
			a.send("/api/v1/series", `{"series": [`+strings.Join(series, ", ")+`]}`)
		}
	}
	a.requireEachCountsOnce(at)
}

func (a *restartingAgent) requireEachCountsOnce(at int64) {
	const gauges = `{__name__=~"queue."}`
	if sum := a.sum(gauges, at); sum != fmt.Sprint(len(a.programs)) {
		a.t.Fatalf("%d gauges count as %s at %d: %v", len(a.programs), sum, at, a.ask("timestamp("+gauges+")", at))
	}
}

func TestEachSeriesCountsOnceHoweverAnAgentChangesAndAddsItsTags(t *testing.T) {
	t.Parallel()
	restartAgents(t, false)
}

func TestEachSeriesCountsOnceThoughAnAgentFlushesBeforeItAnnounces(t *testing.T) {
	t.Parallel()
	restartAgents(t, true)
}

func restartAgents(t *testing.T, announceLate bool) {
	const seeds, runs = 8, 3
	var urls []string
	for _, node := range start(t, 3).Nodes {
		urls = append(urls, node.URL)
	}
	tagSets := [][]string{{"env:prod"}, {"env:prod", "release:1"}, {"env:prod", "release:2"}, {"env:test", "role:a", "role:b"}}
	done := make(chan bool)
	play := func(t *testing.T, seed uint64) {
		id := fmt.Sprint("t", seed)
		a := &restartingAgent{
			datadogTeam: datadogTeam{t, urls[0], []string{"X-Scope-OrgID", id}}, Rand: rand.New(rand.NewPCG(953, seed)), urls: urls,
			programs: [][]string{nil, {"env:prod"}, {"env:test"}, {"env:prod", "env:dev"}, {"release:2"}, {"role:b", "release:1"}},
		}
		if seed%2 == 1 { // A rule that names a key has the host stamped from the start.
			team{t, urls[0], id}.must("PUT", "/admin/tenants/"+id, keepRule)
			a.programs = slices.DeleteFunc(a.programs, func(own []string) bool { return slices.Contains(own, "env:test") || len(own) > 1 })
		}
		for run := range runs {
			tags := tagSets[a.IntN(len(tagSets)-int(seed%2))]
			isLate := announceLate && run > 0
			if isLate {
				for range 1 + a.IntN(2) {
					a.flush(tags)
				}
			}
			t.Log("announces", tags)
			a.announce("a", tags...)
			if isLate {
				a.flush(tags)
			}
			for range a.IntN(3) {
				a.flush(tags)
			}
			// The stamps apply within two seconds, and an Agent adds its tags for minutes.
			time.Sleep(time.Until(time.Unix(slices.Max(append(a.flushes, time.Now().Unix()))+2, 0)))
			for range a.IntN(2) {
				a.flush(nil)
			}
		}
		a.flush(nil)
		last := a.flushes[len(a.flushes)-1]
		for at := a.flushes[0]; at <= last; at++ {
			a.requireEachCountsOnce(at)
		}
		require.Equal(t, fmt.Sprint(len(a.programs)*len(a.flushes)), a.sum("increase(orders[1h])", last))
	}
	for seed := range uint64(seeds) {
		go func() { done <- t.Run(fmt.Sprint(*agentsSeed+seed), func(t *testing.T) { play(t, *agentsSeed+seed) }) }()
	}
	for range seeds {
		<-done
	}
}

func TestAFlushThatOvertakesTheAnnouncementOfItsTagsDoublesNoSum(t *testing.T) {
	t.Parallel()
	d := datadogTeam{t: t, url: start(t, 1).Nodes[0].URL}
	d.announce("a", "release:1")
	d.agentFlush(time.Now().Unix(), []string{"release:1"})
	at := time.Now().Unix() + 5
	d.agentFlush(at, []string{"release:2"})
	require.Equal(t, "50", d.sum("queue", at), "both series count")
}

func TestTheNextFlushMendsOneThatHasOvertakenTheAnnouncementOfItsTags(t *testing.T) {
	t.Parallel()
	d := datadogTeam{t: t, url: start(t, 1).Nodes[0].URL}
	d.announce("a", "release:1")
	d.agentFlush(time.Now().Unix(), []string{"release:1"})
	at := time.Now().Unix() + 5
	d.agentFlush(at, []string{"release:2"})
	d.announce("a", "release:2")
	next := max(at, time.Now().Unix()) + 15
	d.agentFlush(next, []string{"release:2"})
	require.Equal(t, []string{"50", "50"}, []string{d.sum("queue", at), d.sum("queue", next)})
}

// Each is the first tag that its tenant hears of, or is no tag of the host.
func TestOnlyTagsThatAnAgentGainsItselfEndASeriesBeforeTheirAnnouncement(t *testing.T) {
	t.Parallel()
	base, now := start(t, 1).Nodes[0].URL, time.Now().Unix()
	first, program := datadogTeam{t, base, []string{"X-Scope-OrgID", "first"}}, datadogTeam{t, base, []string{"X-Scope-OrgID", "program"}}
	first.agentFlush(now-15, nil)
	first.agentFlush(now, []string{"env:prod"})
	require.Equal(t, "50", first.sum("queue", now), "both series count")

	program.announce("a", "release:1")
	program.agentFlush(now-15, []string{"release:1"})
	program.flush("a", now+5, "release:2")
	program.agentFlush(now+6, []string{"release:1"}, "release:3")
	require.Equal(t, "150", program.sum("queue", now+6), "a program's own tag has ended a series")
}
