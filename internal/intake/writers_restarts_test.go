package intake_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// restartEvery has all writers report one process, whose counter begins again after each life.
func (h *writerHistory) restartEvery(life int64) {
	h.startOf = func(p written) int64 { return p.t/life*life - second }
	h.value = func(p written) float64 { return float64(p.t % life) }
}

func TestAProcessMayRestartBehindSeveralGateways(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		if h.otlp == nil {
			return // Line protocol has no start times.
		}
		h.restartEvery(pick(h.random, 10*second, 30*second, 70*second, 4*minute))
		gateways := min(h.most, 2+h.random.IntN(2))
		// After an outage, a Collector sends its queue in any order (E163).
		lag := pick(h.random, 1, 2*minute)
		for at := int64(0); at < 8*minute; at += 10 * second {
			h.stream(h.random.IntN(gateways), at, at+1, second, 1, h.random.Int64N(lag))
		}
		h.requireNoneApart(t)
	})
}

// OTLP marks a restart at an unknown time by a point that starts at its own time (E162).
func TestARestartsFirstPointMayStartAtItsOwnTime(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		if h.otlp == nil {
			return
		}
		life := pick(h.random, 40*second, 70*second, 4*minute)
		h.restartEvery(life)
		h.startOf = func(p written) int64 { return p.t / life * life }
		for i := range int64(48) {
			h.stream(int(i%2), i*10*second, i*10*second+1, second, 1, 0)
		}
		h.requireNoneApart(t)
	})
}

// A container's processes get the same few IDs again and again.
func TestAProcessThatKeepsRestartingMayReturn(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		if h.otlp == nil {
			return
		}
		life := pick(h.random, 10*second, 30*second, minute)
		h.restartEvery(life)
		if h.random.IntN(2) == 0 && h.remedy != "histogram" {
			counter := h.otlp
			h.otlp = func(writer int, ms int64, v float64) string {
				return strings.NewReplacer(`"sum"`, `"gauge"`, `"aggregationTemporality": 2, "isMonotonic": true,`, "").Replace(counter(writer, ms, v))
			}
		}
		for from := int64(0); from < 8*minute; from += life {
			h.stream(h.random.IntN(2), from, from+life, 10*second, 1, 0)
		}
		h.requireNoneApart(t)
	})
}

func TestStartTimesExcuseNoWritersThatRunAtOnce(t *testing.T) {
	const interval = 10 * second
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		h.startOf = pick(h.random,
			func(written) int64 { return -minute },
			func(p written) int64 { return p.t },
			func(p written) int64 { return p.t - interval },
			func(p written) int64 { return int64(p.writer)*(p.t/minute*minute) - second })
		for w := range 2 {
			h.stream(w, int64(w)*3*second, 6*minute, interval, 1, 0)
		}
		require.Less(t, len(h.play(t)[""]), 2*36-30)
	})
}

func TestASummaryMayPassSeveralGateways(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		l := likenesses()["unpromoted"]
		c.configure("team", l.settings)
		l.otlp = func(gateway int, ms int64, v float64) string {
			return fmt.Sprintf(`{"resource": {"attributes": [%s, %s]}, "scopeMetrics": [{"metrics": [{"name": "jobs", "summary": {"dataPoints":
				[{"timeUnixNano": "%d", "count": "%.0f", "quantileValues": [{"quantile": 0.5, "value": %d}]}]}}]}]}`,
				text("service.instance.id", "web-0"), text("gateway", gateway), ms*1e6, v, gateway)
		}
		h := &writerHistory{cluster: c, likeness: l, random: rand.New(rand.NewPCG(0, 0)), id: "team", began: time.Now().Add(-time.Hour).UnixMilli(), value: oneCounter}
		for i := range 20 {
			h.send(sending{points: []written{{i % 2, int64(i) * second}}}).is(t, http.StatusOK, "")
		}
	})
}

// G144: two copies of a service, whose SDK says nothing of its process.
func TestProcessesThatDifferOnlyInTheirStartsAreStoredApart(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		if h.otlp == nil {
			return
		}
		spell, starts := h.otlp, []int64{-90 * minute, pick(h.random, -10*minute, -second)}
		h.random.Shuffle(2, func(a, b int) { starts[a], starts[b] = starts[b], starts[a] })
		h.otlp = func(_ int, ms int64, v float64) string { return spell(0, ms, v) }
		h.startOf = func(p written) int64 { return starts[p.writer] }
		for w := range 2 {
			h.stream(w, int64(w)*3*second, 8*minute, 10*second, 1, 0)
		}
		stored := h.play(t)[""]
		for _, p := range stored[4:] {
			require.Equal(t, int(stored[4].V/1e7), int(p.V/1e7), "they are mixed at %d", p.T)
		}
		require.NotNil(t, h.rejections[h.id].Affecting("", h.began, h.began))
	})
}

func TestAProcessMayRestartUnderOneVariant(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		if h.otlp == nil {
			return
		}
		h.restartEvery(pick(h.random, 10*second, 70*second, 4*minute))
		lag := pick(h.random, 1, 2*minute)
		for at := int64(0); at < 8*minute; at += 10 * second {
			h.stream(0, at, at+1, second, 1, h.random.Int64N(lag))
		}
		h.requireNoneApart(t)
	})
}

func TestWritersStayApartThroughAResharding(t *testing.T) {
	if knownbug.Open(t, "G224", "they are mixed again") {
		return
	}
	simulate(t, func(t *testing.T, c *cluster) {
		narrow := c.configure("team", func(s *tenant.Settings) { s.Partitions = 2 })
		h := &writerHistory{cluster: c, likeness: likenesses()["field"], id: "team", began: time.Now().Add(-time.Minute).UnixMilli(), value: ownCounters}
		h.line = func(writer int, ms int64, v float64) (lines string) {
			for host := range 20 {
				lines += fmt.Sprintf([]string{"all_jobs,host=%d count=%f %d\n", "all,host=%d jobs_count=%f %d\n"}[writer], host, v, ms)
			}
			return lines
		}
		wide := *narrow
		wide.Layout = tenant.NewLayout(wide.ID, seed, partitions, tenant.FirstSpan(2), tenant.Span{From: h.began + 10*second, ShardSize: 9})
		c.change(func() { c.tenants[wide.ID] = &wide })
		for i := range 20 {
			h.send(sending{points: []written{{i % 2, int64(i) * second}}}).is(t, http.StatusNoContent, "")
		}
		set, err := c.nodes[2].store.Select(t.Context(), shard.Selection{
			Tenant: h.id, Partitions: wide.Layout.Partitions(), MinT: h.began + second, MaxT: h.began + minute, ReplicaLabel: "__replica__",
			Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__replica__", "")},
		}, budget.Unlimited{})
		require.NoError(t, err)
		defer set.Close()
		for i := range set.Len() {
			var samples shard.Samples
			require.NoError(t, set.Read(t.Context(), i, &samples))
			require.False(t, slices.ContainsFunc(samples.V, func(v float64) bool { return v < 2e7 }), "they are mixed again")
		}
	})
}
