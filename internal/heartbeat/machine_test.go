package heartbeat

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// parseRequest reads series with semicolons between them, each a metric's name and then its labels.
func parseRequest(text string) (batch []model.Series) {
	for series := range strings.SplitSeq(text, ";") {
		pairs := strings.Fields("__name__ " + strings.ReplaceAll(series, "=", " "))
		batch = append(batch, model.Series{Labels: model.FromStrings(pairs...)})
	}
	return batch
}

// seemsSeveral reports what an intake tells partitions of a source without a name, given its requests with bars between them.
func seemsSeveral(requests string) bool { return seemsSeveralAs("", requests) }

func seemsSeveralAs(name, requests string) bool {
	s := NewSender(SenderConfig{Name: "node", Partitions: 1, Clock: clock.System()})
	team := tenant.New("a", tenant.Defaults(), 0, 1)
	for text := range strings.SplitSeq(requests+"|"+requests, "|") {
		r, now := s.Begin(team, "sender"), s.Now().UnixMilli()
		r.From(Addressing{Name: name})
		r.Covers(parseRequest(text), now, now)
		r.Accepted()
	}
	return slices.ContainsFunc(s.tracker.heard["a"], func(r *pendingReport) bool { return r.Target == watermark.Named(r.Target) })
}

func TestASourceOfOneMachineIsKnownAsSuch(t *testing.T) {
	for name, requests := range map[string]string{
		"with its pods":                "up host=a; memory host=a pod=web",
		"with its pods, by instance":   "up instance=a:9100; memory instance=a:9100 pod=web",
		"with a request for each pod":  "memory host=a pod=web | memory host=a pod=db",
		"the same, by instance":        "memory instance=a pod=web image=x | memory instance=a pod=db image=y | up instance=a",
		"whose pods do not name it":    "up host=a; memory pod=web; memory pod=db",
		"with a series that has none":  "build version=1; up host=a; queue name=x",
		"with two exporters":           "up instance=a:9100 job=node | up instance=a:9187 job=pg",
		"with two local exporters":     "up instance=localhost:9100 hostname=a | up instance=localhost:9187 hostname=a",
		"with two agents":              "up instance=a:9100 | cpu host=a",
		"with a request for each disk": "disk host=a device=sda | disk host=a device=sdb",
		"that has no name":             "up instance=localhost:9100 env=prod; cpu instance=localhost:9100 env=prod core=0",
	} {
		assert.False(t, seemsSeveral(requests), name)
		assert.True(t, seemsSeveralAs("eu", requests), "%s, under a name of its own", name)
	}
}

func TestASourceOfSeveralMachinesIsKnownAsSuch(t *testing.T) {
	for name, requests := range map[string]string{
		"by host":                         "up host=a | up host=b",
		"by instance":                     "up instance=10.0.0.1:9100 | up instance=10.0.0.2:9100",
		"by IPv6 addresses":               "up instance=fd00::1 | up instance=fd00::2",
		"by tunnels":                      "up instance=127.0.0.1:9001 | up instance=127.0.0.1:9002",
		"by pods alone":                   "up pod=web | up pod=db",
		"by hostname":                     "up instance=localhost:9100 hostname=a | up instance=localhost:9100 hostname=b",
		"by OpenTelemetry's attribute":    "up instance=app host.name=a | up instance=app host.name=b",
		"by a label of their own":         "up instance=localhost:9100 box=a | up instance=localhost:9100 box=b",
		"the same, in containers":         "up instance=exporter:9100 box=a | up instance=exporter:9100 box=b",
		"that are all called localhost":   "up host=localhost box=a | up host=localhost box=b",
		"the pods that a relay scrapes":   "up host=relay pod=web instance=10.0.0.1:80 | up host=relay pod=db instance=10.0.0.2:80",
		"behind one exporter":             "up instance=x; ready instance=x node=a; ready instance=x node=b; took instance=x",
		"behind an agent that adds a tag": "up host=relay instance=a:9100 | up host=relay instance=b:9100",
	} {
		assert.True(t, seemsSeveral(requests), name)
	}
}

func TestAFewHostsAreFoundAmongAGatewaysOwnSeries(t *testing.T) {
	for _, instances := range [][2]string{{"gateway:9091", "b"}, {"localhost:9091", "b"}, {"localhost:9091", "localhost:900"}} {
		own := strings.Repeat("go instance="+instances[0]+";", 50)
		hosts := "x instance=" + instances[1] + "1; x instance=" + instances[1] + "2;"
		assert.True(t, seemsSeveral(own+hosts+own+"up instance="+instances[0]), instances)
	}
}

func BenchmarkMachineOf(b *testing.B) {
	batch := parseRequest(strings.Repeat("cpu instance=web1:9100 job=node env=prod zone=a core=1 mode=idle;", 99) + "up instance=web1:9100")
	seen := new(lookalikes)
	b.ReportAllocs()
	for b.Loop() {
		seen.machineOf(&readRequest{batch: batch}, watermark.Identity{}, 1)
	}
}
