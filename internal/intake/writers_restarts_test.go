package intake_test

import (
	"fmt"
	"maps"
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
			h.asGauge()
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

// G224: either writer may be the first to reach a series' new partition.
func TestWritersStayApartThroughAResharding(t *testing.T) { requireApartThroughAResharding(t, true) }

func TestWritersStayApartThroughAReshardingAtANodeThatHasNotHeardOfThem(t *testing.T) {
	if knownbug.Open(t, "G431", "they are mixed again") {
		return
	}
	requireApartThroughAResharding(t, false)
}

func requireApartThroughAResharding(t *testing.T, hearsNotes bool) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		h.began = time.Now().Add(-8 * time.Minute).UnixMilli()
		if spell := h.otlp; spell != nil && h.random.IntN(3) == 0 {
			h.otlp = func(_ int, ms int64, v float64) string { return spell(0, ms, v) }
			h.startOf = func(p written) int64 { return int64(p.writer-2) * 10 * minute }
		}
		narrow, _ := h.Tenant(h.id)
		wide := *narrow
		wide.Layout = tenant.NewLayout(wide.ID, seed, partitions, tenant.FirstSpan(1), tenant.Span{From: h.began + minute + h.random.Int64N(10*second), ShardSize: 9})
		for w := range 2 {
			h.stream(w, int64(w)*5*second, 8*minute, 10*second, pick(h.random, 1, 1, 2), 0)
		}
		h.sort()
		for _, s := range h.sendings {
			h.change(func() {
				noted := wide
				if hearsNotes {
					noted.Rejections = h.rejections[h.id]
				}
				h.tenants[h.id] = &noted
			})
			require.Equal(t, 2, h.send(s).Code/100)
		}
		set, err := h.nodes[2].store.Select(t.Context(), shard.Selection{
			Tenant: h.id, Partitions: wide.Layout.Partitions(), MinT: h.began + 50*second, MaxT: h.began + 8*minute, ReplicaLabel: "__replica__",
			Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".*jobs_count"), labels.MustNewMatcher(labels.MatchEqual, "__replica__", "")},
		}, budget.Unlimited{})
		require.NoError(t, err)
		defer set.Close()
		var values []float64
		for i := range set.Len() {
			var samples shard.Samples
			require.NoError(t, set.Read(t.Context(), i, &samples))
			values = append(values, samples.V...)
		}
		require.False(t, slices.ContainsFunc(values, func(v float64) bool { return int(v/1e7) != int(values[0]/1e7) }), "they are mixed again")
		require.Len(t, values, 43)
	})
}

// asGauge has the writers report a gauge.
func (h *writerHistory) asGauge() {
	counter := h.otlp
	h.otlp = func(writer int, ms int64, v float64) string {
		return strings.NewReplacer(`"sum"`, `"gauge"`, `"aggregationTemporality": 2, "isMonotonic": true,`, "").Replace(counter(writer, ms, v))
	}
}

// G340: a sender may work out its start anew for each point, as the present less an uptime.
func TestASenderWhoseStartWobblesIsOneWriter(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		if h.remedy != "unit" {
			return
		}
		for _, wobble := range []func(at int64) int64{
			func(at int64) int64 { return at % second },
			func(at int64) int64 { return at % minute },
			func(at int64) int64 { return at * 7919 % 13 % 2 * second },
			func(at int64) int64 { return at * 7919 % 31 },
			func(at int64) int64 { return -at / (15 * second) },
		} {
			one := *h
			one.id, one.startOf = fmt.Sprint(h.id, "-", h.random.Int()), func(p written) int64 { return wobble(p.t) - 600*minute }
			one.asGauge()
			jitter := pick(h.random, int64(1), 3, 800)
			for at := int64(0); at < 10*minute; at += 15 * second {
				from := at + h.random.Int64N(jitter)
				one.stream(0, from, from+1, second, 1, 0)
			}
			one.requireNoneApart(t)
		}
	})
}

func TestGaugesOfProcessesThatStartedTogetherAreStoredApart(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		if h.remedy != "unit" {
			return
		}
		h.asGauge()
		spell, between, count := h.otlp, pick(h.random, int64(130), -700, 1370), pick(h.random, 2, 2, 7, 24) // G360
		h.otlp = func(_ int, ms int64, v float64) string { return spell(0, ms, v) }
		h.startOf = func(p written) int64 { return int64(p.writer)*between - 10*minute }
		for w := range count {
			h.stream(w, int64(w)*300, 3*minute, 10*second, 1, 0)
		}
		stored := h.play(t)[""]
		require.NotEmpty(t, h.warnings)
		writers := map[int]bool{}
		for _, p := range stored {
			writers[int(p.V/1e7)] = writers[int(p.V/1e7)] || p.T > minute
		}
		maps.DeleteFunc(writers, func(_ int, isLate bool) bool { return !isLate })
		// The last to start cannot be told from those that are whole seconds before it.
		require.LessOrEqual(t, len(writers), 1+count/8, "they are mixed")
	})
}

// G363
func TestCountersOfProcessesThatHaveJustStartedAreStoredApart(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		if h.remedy != "unit" {
			return
		}
		spell, later := h.otlp, h.random.IntN(2)
		h.otlp = func(_ int, ms int64, v float64) string { return spell(0, ms, v) }
		h.startOf = func(p written) int64 { return int64(p.writer^later)*second - 5*second }
		for w := range 2 {
			h.stream(w, int64(w)*3*second, 100*second, 10*second, 1, 0)
		}
		stored := h.play(t)[""]
		for _, p := range stored[4:] {
			require.Equal(t, int(stored[4].V/1e7), int(p.V/1e7), "they are mixed at %d", p.T)
		}
	})
}

func TestGaugesOfProcessesThatHaveJustStartedAreStoredApart(t *testing.T) {
	if knownbug.Open(t, "G363", "they are mixed in silence") {
		return
	}
	simulate(t, func(t *testing.T, c *cluster) {
		h := &writerHistory{cluster: c, likeness: likenesses()["unit"], random: rand.New(rand.NewPCG(0, 0)), id: "team",
			began: time.Now().Add(-time.Hour).UnixMilli(), value: ownCounters}
		h.asGauge()
		spell := h.otlp
		h.otlp = func(_ int, ms int64, v float64) string { return spell(0, ms, v) }
		h.startOf = func(p written) int64 { return int64(p.writer)*1370 - 5*second }
		for w := range 2 {
			h.stream(w, int64(w)*3*second, 100*second, 10*second, 1, 0)
		}
		h.play(t)
		require.NotEmpty(t, h.warnings, "they are mixed in silence")
	})
}

// The old process, whose count is the higher, exports twice more after its successor has begun.
func TestACounterDoesNotGoBackToAProcessThatIsEnding(t *testing.T) {
	const symptom = "the old process has the series again"
	if knownbug.Open(t, "G346", symptom) {
		return
	}
	simulate(t, func(t *testing.T, c *cluster) {
		const successor, old = 0, 1
		h := &writerHistory{cluster: c, likeness: likenesses()["unit"], random: rand.New(rand.NewPCG(0, 0)), id: "team",
			began: time.Now().Add(-time.Hour).UnixMilli(), value: ownCounters}
		spell := h.otlp
		h.otlp = func(_ int, ms int64, v float64) string { return spell(0, ms, v) }
		h.startOf = func(p written) int64 { return []int64{successor: 3*minute - 10*second, old: -10 * minute}[p.writer] }
		h.stream(old, 7*second, 3*minute+30*second, 15*second, 1, 0)
		h.stream(successor, 3*minute, 6*minute, 15*second, 1, 0)
		stored := h.play(t)[""]
		require.NotEmpty(t, stored)
		for i := 1; i < len(stored); i++ {
			require.LessOrEqual(t, int(stored[i].V/1e7), int(stored[i-1].V/1e7), symptom)
		}
	})
}
