package reads

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
)

// Spans of time, in milliseconds.
const (
	second = int64(1000)
	minute = 60 * second
	hour   = 60 * minute
	day    = 24 * hour

	// All series have points for recentSpan, which is a panel's hour and its longest range. A few have them for historySpan.
	recentSpan  = 80 * minute
	historySpan = 3*day + 2*hour
)

// A dataSet is a size of cluster, and a way of writing it.
type dataSet struct {
	name string
	size float64 // 1 is about 530,000 series
	// pair has two servers write it. It has no churn, since a pair's answer for a new series need not be either half's.
	pair bool
	// only, if set, is the one metric that it has.
	only string
}

var dataSets = []dataSet{
	{name: "small", size: 0.025},
	{name: "large", size: 1},
	{name: "pair", size: 0.1, pair: true},
	{name: "million", size: 69, only: "container_cpu_usage_seconds_total"},
}

// A cluster is a Kubernetes cluster that never was. All of it follows from a seed, and the time at which queries end.
type cluster struct {
	dataSet
	end       int64
	random    *rand.Rand
	nodes     []*node
	workloads []*workload
	pods      []*pod
	// series are made when they are first needed, which on a kept folder may be never.
	series func() []*series
}

type node struct {
	seed           uint64
	name, ip, zone string
}

type workload struct {
	seed                  uint64
	name, namespace, team string
	instrumented          bool
}

type pod struct {
	*workload
	seed                      uint64
	name, replicaSet, uid, ip string
	node                      *node
	born, restart, died       int64
}

var (
	teams  = strings.Fields("checkout payments search identity catalog shipping billing messaging analytics platform")
	trades = strings.Fields("api-gateway order-processor session-store recommendation-engine event-consumer image-resizer ledger-writer")
)

func newCluster(set dataSet, seed uint64, scale float64, end int64) *cluster {
	c := &cluster{dataSet: set, end: end, random: rand.New(rand.NewPCG(seed, 0))}
	c.series = sync.OnceValue(c.makeSeries)
	scaled := func(n float64, least int) int { return max(least, int(math.Round(n*set.size*scale))) }
	for i := range scaled(150, 2) {
		ip := fmt.Sprintf("10.%d.%d.%d", 16+i/250, c.random.IntN(256), 2+i%250)
		name := "ip-" + strings.ReplaceAll(ip, ".", "-") + ".eu-west-1.compute.internal"
		c.nodes = append(c.nodes, &node{c.random.Uint64(), name, ip, "eu-west-1" + string(rune('a'+i%3))})
	}
	workloads, namespaces := scaled(400, 6), scaled(40, 2)
	var namespace, team []string
	for i := range namespaces {
		team = append(team, teams[c.random.IntN(len(teams))])
		namespace = append(namespace, fmt.Sprintf("%s-production-%d", team[i], i))
	}
	for i := range workloads {
		// Each namespace gets a run of workloads, so each has instrumented ones.
		in := i * namespaces / workloads
		w := &workload{c.random.Uint64(), fmt.Sprintf("%s-%d", trades[c.random.IntN(len(trades))], i), namespace[in], team[in], i%3 == 0}
		c.workloads = append(c.workloads, w)
		c.addPods(w, scaled(4400/float64(workloads), 2), i%10 == 3)
	}
	return c
}

// addPods gives a workload its replicas, the pods that a rollout within the hour has replaced, and some of the days before.
func (c *cluster) addPods(w *workload, replicas int, rolledOut bool) {
	rollout := c.end - 10*minute - c.random.Int64N(40*minute)
	for i := range replicas {
		born := c.end - 2*hour - c.random.Int64N(day)
		if c.pair {
			c.addPod(w, 0, born, math.MaxInt64)
			continue
		}
		if c.only == "" {
			c.addPod(w, -1, born-day, born)
		}
		if rolledOut {
			replaced := rollout + int64(i)*20*second
			c.addPod(w, 0, born, replaced+30*second)
			c.addPod(w, 1, replaced, math.MaxInt64)
		} else {
			c.addPod(w, 0, born, math.MaxInt64)
		}
	}
}

func (c *cluster) addPod(w *workload, revision, born, died int64) {
	n, seed := len(c.pods), c.random.Uint64()
	p := &pod{workload: w, seed: seed, node: c.nodes[c.random.IntN(len(c.nodes))], born: born, restart: math.MaxInt64, died: died}
	p.replicaSet = w.name + "-" + hex(mix(w.seed, revision), 10)
	p.name = p.replicaSet + "-" + hex(seed, 7)
	id := hex(^seed, 32)
	p.uid = id[:8] + "-" + id[8:12] + "-" + id[12:16] + "-" + id[16:20] + "-" + id[20:]
	p.ip = fmt.Sprintf("100.%d.%d.%d", 64+n>>16, n>>8&255, n&255)
	if n%25 == 1 && born < c.end-hour {
		p.restart = c.end - c.random.Int64N(hour)
	}
	c.pods = append(c.pods, p)
}

func hex(seed uint64, digits int) string {
	return fmt.Sprintf("%016x%016x%016x%016x", mix(seed, 1), mix(seed, 2), mix(seed, 3), mix(seed, 4))[:digits]
}

// variables picks what a dashboard's user would: an instrumented pod that has run for the whole hour, and what surrounds it.
func (c *cluster) variables() *strings.Replacer {
	pick := func() *pod {
		for {
			if p := c.pods[c.random.IntN(len(c.pods))]; p.instrumented && p.born < c.end-recentSpan && p.died > c.end {
				return p
			}
		}
	}
	p := pick()
	return strings.NewReplacer(
		"$namespaces", p.namespace+"|"+pick().namespace+"|"+pick().namespace, "$namespace", p.namespace,
		"$service", p.workload.name, "$pod", p.name, "$node", p.node.name, "$instance", p.node.ip+":9100",
	)
}
