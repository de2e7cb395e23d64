package heartbeat

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// allThatIsRead is what the survey and the test for several machines make of one series.
func allThatIsRead(l model.Labels) string {
	return fmt.Sprintln(machineNamesOf(l), plainNamesOf(l), systemExporterOf(l), machineIDOf(l, 0, nil),
		l.Get("job"), l.Get("instance"), l.Get("pod"), strings.HasPrefix(string(l.Get("__name__")), "probe_"))
}

func TestSpecimensSayAllThatTheirRequestDoes(t *testing.T) {
	metrics := strings.Fields("up up_ go nginx nginx_x nginx.x probe probe_x node_load1 node_x windows_os_x machine_cpu_cores system.uptime container_x docker_container_x docker_x")
	names := strings.Fields("host hostname host_name host.name k8s_node_name k8s.node.name instance node pod job name container_name site env core")
	values := []string{"", "", "a", "b:9100", "localhost:1", "0"}
	random, passedOver := rand.New(rand.NewPCG(1, 2)), 0
	for range 300 {
		labels := map[string]string{}
		var r readRequest
		for range 100 {
			labels["__name__"] = metrics[random.IntN(len(metrics))]
			if random.IntN(8) == 0 {
				labels[names[random.IntN(len(names))]] = values[random.IntN(len(values))]
			}
			var pairs []string
			for name, value := range labels {
				if value != "" {
					pairs = append(pairs, name, value)
				}
			}
			r.batch = append(r.batch, model.Series{Labels: model.FromStrings(pairs...)})
		}
		left, said := r.specimens(), []string{}
		for _, s := range r.batch {
			if len(left) > 0 && &left[0][0] == &s.Labels[0] {
				left, said = left[1:], append(said, allThatIsRead(s.Labels))
			} else {
				passedOver++
				require.True(t, slices.Contains(said, allThatIsRead(s.Labels)), "%v", s.Labels)
			}
		}
	}
	require.Greater(t, passedOver, 5000)
}

func TestNumberedOriginsChangeNoSpecimen(t *testing.T) {
	metrics := strings.Fields("up go nginx_x probe_x node_load1 node_x windows_os_x container_x")
	own := []string{"", "A=1", "le=1", "name=a", "container_name=b"}
	origins := []string{"", "host=a job=b", "host=b job=b", "host=a job=b pod=c", "instance=a site=x"}
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		var plain, numbered readRequest
		origin := 0
		for range 60 {
			if random.IntN(8) == 0 {
				origin = random.IntN(len(origins))
			}
			s := parseRequest(strings.Join([]string{metrics[random.IntN(len(metrics))], own[random.IntN(len(own))], origins[origin]}, " "))[0]
			plain.batch = append(plain.batch, s)
			if random.IntN(10) > 0 {
				s.Origin = uint32(1 + origin)
			}
			numbered.batch = append(numbered.batch, s)
		}
		require.Equal(t, plain.specimens(), numbered.specimens())
		require.Equal(t, plain.sampleSpecimens(), numbered.sampleSpecimens())
	}
}

// A switch cannot list its cases, so this tries every word that the package has in quotes.
func TestDecodersKnowEveryLabelOfAnOrigin(t *testing.T) {
	files, err := filepath.Glob("*.go")
	require.NoError(t, err)
	found := map[string]bool{}
	for _, file := range files {
		source, err := os.ReadFile(file)
		require.NoError(t, err)
		for word := range strings.SplitSeq(string(source), `"`) {
			if isOriginLabel([]byte(word)) {
				found[word] = true
				require.True(t, model.OriginPrefixes.MayHave(model.PrefixOfName(word)), "add %s to model/origin.go", word)
			}
		}
	}
	require.Greater(t, len(found), 25)
}

func TestEachSystemExportersPrefixHasItsKind(t *testing.T) {
	for i, exporter := range systemExporters {
		for _, prefix := range exporter.prefixes {
			require.Equal(t, systemMetric+metricKind(i), kindOf([]byte(prefix)), prefix)
		}
	}
}

// BenchmarkRequest has each host come from an address of its own, and seldom to this intake.
func BenchmarkRequest(b *testing.B) {
	const hosts = 8 // Their labels are in the cache, as after decoding.
	s, team := newIntake(), tenant.New("a", tenant.Defaults(), 0, 1)
	batches, addresses := make([][]model.Series, hosts), make([]string, hosts)
	for i := range batches {
		var text []string
		for j := range 60 {
			metric := []string{"node_cpu_seconds_total", "http_requests_total", "go_goroutines"}[j/20]
			own := []string{"mode", "code", "le"}[j/20] // Some come before the target's labels, and some among them.
			text = append(text, fmt.Sprintf("%s env=production host=web-%d instance=web-%[2]d:9100 job=node region=eu service=shop zone=eu-1 %s=%d", metric, i, own, j))
		}
		batches[i], addresses[i] = parseRequest(strings.Join(text, ";")), fmt.Sprintf("10.0.%d.%d", i/256, i%256)
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		s.sites.hints.replace(entrance{"a", "lb"}.hash(addresses[i%hosts]), 0)
		r := s.Begin(team, "sender")
		r.Headers(0, 1000)
		r.From(Addressing{Host: "lb", Client: addresses[i%hosts], Proxied: true})
		r.Covers(batches[i%hosts], r.began, r.began)
		r.Accepted()
	}
}
