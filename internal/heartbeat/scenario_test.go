package heartbeat_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/tenant"
)

// TestScenarios runs testdata/. Each block starts a cluster, lets it settle, and
// plays one line after another from time zero:
//
//	wait 5s                        let time pass
//	send N AGE [NEWEST]            node N accepts points of that age
//	open N [AGE [NEWEST]]          a request stays in flight, until "accept" or "refuse"
//	throttle                       the open request has had to wait, in an overload
//	host NAME                      whose series the next requests carry
//	every 1s for 20s LINE          repeat a line
//	refuse [N], unidentified N         a 503; one before the tenant is known
//	miss N                         node N turns away it knows not whom
//	pipelined N                    a request has lain behind another at node N since time zero
//	starve N, read N               requests lie unread at node N, and no longer do
//	lag N 8s                       node N takes so long to read each request
//	kill N, start N, pause N, resume N, isolate N, notice N, stall, recover, clock N +10m
//	cut N M..., mend N M...        node N loses its links to those, and has them again
//	set lateness=2 horizon=4, release N
//	mark N                         print the watermark that node N gives, and its causes
//	ready N                        print whether node N takes writes
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata/scenarios", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) (out string) {
			nodes := 3
			d.MaybeScanArgs(t, "nodes", &nodes)
			bubble.Test(t, func(t *testing.T) {
				s := &scenario{cluster: newCluster(t, nodes, 8), t: t}
				s.acme = s.tenant("acme", nil)
				s.run(10*sec + 2*step)
				s.zero = time.Now()
				for line := range strings.Lines(d.Input) {
					s.play(strings.Fields(line))
				}
				out = s.out.String()
			})
			return out
		})
	})
}

type scenario struct {
	*cluster
	t    *testing.T
	acme *tenant.Tenant
	zero time.Time
	host string
	open heartbeat.Request
	out  strings.Builder
}

func (s *scenario) duration(word string) time.Duration {
	d, err := time.ParseDuration(word)
	require.NoError(s.t, err)
	return d
}

func (s *scenario) play(words []string) {
	switch verb := words[0]; {
	case verb == "wait":
		s.run(s.duration(words[1]))
	case verb == "every":
		for range s.duration(words[3]) / s.duration(words[1]) {
			s.play(words[4:])
			s.run(s.duration(words[1]))
		}
	case verb == "set":
		s.acme = s.tenant("acme", func(to *tenant.Settings) {
			_, err := fmt.Sscanf(words[1]+" "+words[2], "lateness=%g horizon=%g", &to.LatenessSeconds, &to.RetryHorizonSeconds)
			require.NoError(s.t, err)
		})
	case verb == "stall", verb == "recover":
		s.partitions[s.acme.Layout.Partitions()[0]].stalled = verb == "stall"
	case verb == "host":
		s.host = words[1]
	case verb == "throttle":
		s.open.HeldBack(true)
	case verb == "accept":
		s.open.Accepted()
	case verb == "refuse" && len(words) == 1:
		s.open.Refused("unavailable", "no majority")
	default:
		s.playOn(s.nodes[words[1][0]-'0'], verb, words[2:])
	}
}

func (s *scenario) playOn(n *node, verb string, args []string) {
	switch verb {
	case "send":
		s.begin(n, args).Accepted()
	case "open":
		s.open = s.begin(n, args)
	case "refuse":
		s.begin(n, nil).Refused("max_series", "2000000 of 2000000 series")
	case "unidentified":
		n.sender.BeginUnidentified(s.acme.ID, "10.0.0.7").Refused("unavailable", "the catalog is down")
	case "pipelined":
		n.sender.Pipelined(s.acme, "10.0.0.7", time.Since(s.zero))
	case "miss":
		n.sender.Missed("it closed a connection")
	case "starve", "read":
		n.unread.Store(verb == "starve")
	case "lag":
		n.lag.Store(int64(s.duration(args[0])))
	case "cut", "mend":
		for _, other := range args {
			s.cut(n, s.nodes[other[0]-'0'], verb == "cut")
		}
	case "isolate":
		n.isolate(true)
	case "notice":
		n.sender.MarkLeaving()
	case "kill":
		n.kill()
	case "start":
		n.start()
	case "pause":
		n.pause()
		n.buffered = []func(){}
	case "resume":
		n.resume()
	case "clock":
		n.skew.Store(int64(s.duration(args[0])))
	case "release":
		var err error
		s.yield(func() { err = n.marks.Release(context.Background(), s.acme) })
		s.printf("release: %v", err)
	case "ready":
		r := s.begin(n, nil)
		s.printf("ready: %t; a write: %v", n.sender.Ready(), r.Await(expired()))
		r.Rejected()
	case "mark":
		s.mark(n)
	default:
		s.t.Fatalf("unknown verb %q", verb)
	}
}

func (s *scenario) begin(n *node, ages []string) heartbeat.Request {
	r := n.sender.Begin(s.acme, "10.0.0.7")
	if len(ages) > 0 {
		oldest, newest := time.Now().Add(-s.duration(ages[0])).UnixMilli(), time.Now().Add(-s.duration(ages[len(ages)-1])).UnixMilli()
		r.Covers(batchOf(s.host, oldest, newest), oldest, newest)
	}
	return r
}

func (s *scenario) mark(n *node) {
	var mark int64
	var causes []heartbeat.Cause
	s.yield(func() { mark, causes = n.marks.Explain(context.Background(), s.acme) })
	s.printf("watermark %.1f, %.1f s ago", time.UnixMilli(mark).Sub(s.zero).Seconds(), time.Since(time.UnixMilli(mark)).Seconds())
	for _, c := range causes {
		fmt.Fprintf(&s.out, "        %s: %s\n", c.Reason, strings.ReplaceAll(c.Detail, "000000000000000", ""))
	}
}

func (s *scenario) printf(format string, args ...any) {
	fmt.Fprintf(&s.out, "%5.1f %s\n", time.Since(s.zero).Seconds(), fmt.Sprintf(format, args...))
}
