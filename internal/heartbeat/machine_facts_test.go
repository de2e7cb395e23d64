package heartbeat

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
)

func TestPortsAreOneMachineOnlyIfTheirNameIsKnownAsOnes(t *testing.T) {
	for requests, several := range map[string]bool{
		"up instance=x:9101 job=a | up instance=x:9102 job=b":                                               true,
		"node_load1 instance=x:9100 job=a | node_boot_time_seconds instance=x:9101 job=b":                   true,
		"node_load1 host=relay instance=x:9100 job=a | node_load1 host=relay instance=x:9101 job=b":         true,
		"up instance=x | node_load1 instance=x pod=a | node_load1 instance=x pod=b":                         true,
		"up instance=x:9187 job=pg | up instance=x:9100 job=node":                                           false,
		"up instance=x:9102 job=b | node_load1 instance=x:9101 job=a":                                       false,
		"node_load1 instance=x:9100 job=a | machine_cpu_cores instance=x:8080 job=b":                        false,
		"node_load1 instance=x:9100 job=a | node_load1 instance=x:9100 job=b":                               false,
		"cpu host=x | up instance=x:9101 job=a | up instance=x:9102 job=b":                                  false,
		"up instance=x:9101 job=a hostname=h | up instance=x:9102 job=b hostname=h":                         false,
		"up instance=x:9101 job=a node=n | up instance=x:9102 job=b node=n":                                 false,
		"up instance=x | node_memory_numa_free instance=x node=0 | node_memory_numa_free instance=x node=1": false,
		"up instance=x:9100 | system_cpu_usage instance=x:81 job=a | system_cpu_usage instance=x:82 job=b":  false,
		"container_last_seen instance=x:8080 name=a | docker_container_cpu host=x container_name=a":         false,
	} {
		assert.Equal(t, several, seemsSeveral(requests), requests)
		assert.Equal(t, several, seemsSeveral(strings.ReplaceAll(requests, "|", ";")), "in one request: %s", requests)
	}
}

func TestASenderThatListsTheContainersOfSeveralMachinesIsASite(t *testing.T) {
	hearListedContainers(t, true)
}

func TestAHostThatListsItsContainersIsNoSite(t *testing.T) {
	if knownbug.Open(t, "T1141", "expected: false") {
		return
	}
	hearListedContainers(t, false)
}

// The oracle is the number of machines that a sender's series were made from, however they are cut into requests.
func hearListedContainers(t *testing.T, ofSeveralMachines bool) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		machines, containers := 1+random.IntN(3), 3+random.IntN(5)
		if (machines > 1) != ofSeveralMachines {
			continue
		}
		target := []string{"up job=app instance=app-%d-%d:80", "up job=app instance=172.18.%[1]d.%[2]d:80 container=app-%[1]d-%[2]d"}[random.IntN(2)]
		var systems, listed, scraped []string
		for m := range machines {
			systems = append(systems, fmt.Sprintf("node_load1 job=node instance=m%d:9100", m))
			for c := range containers {
				listed = append(listed, fmt.Sprintf("container_last_seen job=cadvisor instance=m%[1]d:8080 name=app-%[1]d-%[2]d", m, c))
				scraped = append(scraped, fmt.Sprintf(target, m, c))
			}
		}
		jobs := []string{strings.Join(systems, ";"), strings.Join(listed, ";"), strings.Join(scraped, ";")}
		random.Shuffle(len(jobs), func(i, j int) { jobs[i], jobs[j] = jobs[j], jobs[i] })
		round := "A>" + strings.Join(jobs, []string{";", "|A>"}[random.IntN(2)])
		if random.IntN(3) == 0 {
			round = strings.ReplaceAll(round, ";", "|A>")
		}
		s := newIntake()
		hearAll(s, round+"|"+round)
		for request := range strings.SplitSeq(round, "|") {
			assert.Equal(t, machines > 1, hearAll(s, request) != "lb", "seed %d: %s", seed, round)
		}
	}
}

func TestASendersOwnSystemAndContainersHideNoOtherMachines(t *testing.T) {
	own := "A> node_load1 instance=gateway:9100 job=node;" + each("container_last_seen instance=gateway:8080 job=c name=%", "a grafana")
	for _, others := range []string{
		each("up instance=%:80", "x y z"),
		each("up instance=%:80", "a y z"),
		each("up instance=172.31.%.20:80 container_name=a", "1 2 3"),
		each("container_last_seen instance=gateway:8080 job=c name=%; pg_up instance=%", "db1 db2 db3"),
		each("up instance=%:80 container=a pod=p%", "x y z"),
		each("up instance=a:80 container=a", "x") + ";" + each("up host=% container=a", "x y z"),
	} {
		assert.Equal(t, "lb from A", hearAll(newIntake(), own+"| A>"+others), others)
	}
}

func TestTwoSystemsInOneRequestAreASite(t *testing.T) {
	two := each("node_load1 job=node instance=%:9100 site=eu", "a b")
	for requests, source := range map[string]string{
		"A>" + two: "lb from A",
		"A>" + two + "| A> go instance=localhost:9090": "lb from A",
		two:                    "lb from site=eu",
		inTurn("A B A B", two): "lb",
		"A>" + each("node_load1 job=% instance=%:9100", "a 10.0.0.1"):                         "lb",
		"A> node_load1 instance=node-exporter:9100; machine_cpu_cores instance=cadvisor:8080": "lb",
		"A> node_load1 instance=node-exporter:9100; up instance=app:8080":                     "lb",
	} {
		assert.Equal(t, source, hearAll(newIntake(), requests), requests)
	}
}

func TestTwoHostsOfOneSenderAreASite(t *testing.T) {
	for name, requests := range map[string]string{
		"scraped":            "A> " + each("up instance=%:9100", "a b"),
		"with labels":        "A> " + each("up instance=localhost:9100 host=%", "a b"),
		"without an address": each("up instance=% site=eu", "a b"),
		"behind a router":    "A> system_uptime host=a | B> system_uptime host=d | A> system_uptime host=b",
		"in one place":       "cpu host=a site=eu | cpu host=d site=us | cpu host=b site=eu",
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Open(t, "A20", "two hosts are no site") {
				return
			}
			assert.NotEqual(t, "lb", hearAll(newIntake(), requests), "two hosts are no site")
		})
	}
}

func TestANameOnOneMetricMakesNoSecondSystem(t *testing.T) {
	for _, target := range []string{"instance=10.0.0.5:9182", "instance=10.0.0.5:9182 pod=exporter", "host=a"} {
		others := each("windows_cpu_time_total core=% "+target, "0 1 2 3 4 5 6 7")
		assert.False(t, seemsSeveral(others+"; windows_os_hostname hostname=WIN1 "+target+";"+others+"; up "+target), target)
	}
}

func TestANameInOneOfAHostsRequestsMakesNoSecondHost(t *testing.T) {
	if knownbug.Open(t, "T1440", "taken for several") {
		return
	}
	assert.False(t, seemsSeveral("windows_os_hostname instance=x:9182 hostname=WIN1 | up instance=x:9182"), "taken for several")
}

func TestALoneHostsTwoExportersAreOneMachine(t *testing.T) {
	for name, requests := range map[string]string{
		"of no system":  "pg_up instance=db1:9187 job=pg | redis_up instance=db1:9121 job=redis",
		"of one system": "node_load1 instance=db1:9100 job=node | node_filesystem_size_bytes instance=db1:9101 job=slow",
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Open(t, "T1446", "taken for several") {
				return
			}
			assert.False(t, seemsSeveral(requests), "taken for several")
		})
	}
}

// sourceOfARename returns that of a request with a last value under an exporter's old name, and a first under its new one.
func sourceOfARename(names string, last float64) string {
	batch := parseRequest(each("node_load1 job=node instance=%:9100", names))
	for i, name := range strings.Fields(names) {
		batch[i].Points = []model.Point{{V: map[string]float64{"old": last, "new": 1}[name]}}
	}
	source, _ := newIntake().sites.of(entrance{source: "lb"}, "A", &readRequest{batch: batch}, 0)
	return source
}

func TestStaleMarkersOfAnOldNameMakeNoSite(t *testing.T) {
	for _, names := range []string{"old new", "new old", "old old old old new new new new"} {
		assert.Equal(t, "lb", sourceOfARename(names, math.Float64frombits(value.StaleNaN)), names)
	}
}

func TestABacklogWithAHostsOldAndNewNameMakesNoSite(t *testing.T) {
	if knownbug.Open(t, "T1445", "taken for a site") {
		return
	}
	assert.Equal(t, "lb", sourceOfARename("old new", 1), "taken for a site")
}
