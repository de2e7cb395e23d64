package intake_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/writeapi"
	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

var writerSeeds = flag.Int("writers.seeds", 12, "how many histories to draw of each kind, for each way in which writers differ")

// A likeness is a way in which writers differ that naming drops. They all write the series jobs_count.
type likeness struct {
	settings func(*tenant.Settings)
	// remedy is in the warning, and most is how many writers can differ so.
	remedy string
	most   int
	// Either line or otlp spells a point, the latter as a ResourceMetrics.
	line, otlp func(writer int, ms int64, v float64) string
	bucket     bool
}

func text(key string, value any) string {
	return fmt.Sprintf(`{"key": %q, "value": {"stringValue": "%v"}}`, key, value)
}

// exportOf spells a counter, in whose parts # stands for the writer.
func exportOf(resource, scope, metric, point string) func(int, int64, float64) string {
	return func(writer int, ms int64, v float64) string {
		return strings.ReplaceAll(fmt.Sprintf(`{"resource": {"attributes": [%s]}, "scopeMetrics": [{"scope": {%s}, "metrics": [{%s, "sum":
			{"aggregationTemporality": 2, "isMonotonic": true, "dataPoints": [{"attributes": [%s], "timeUnixNano": "%d", "asDouble": %f}]}}]}]}`,
			resource, scope, cmp.Or(metric, `"name": "jobs_count"`), point, ms*1e6, v), "#", fmt.Sprint(writer))
	}
}

func likenesses() map[string]likeness {
	promotes := func(s *tenant.Settings) { s.OTLPPromoteResourceAttributes = []string{} }
	instance := text("service.instance.id", "web-0") + ","
	return map[string]likeness{
		"pid":        {settings: promotes, remedy: "process.pid", most: 20, otlp: exportOf(instance+text("process.pid", "#"), "", "", "")},
		"unpromoted": {settings: promotes, remedy: "otlp_promote", most: 20, otlp: exportOf(instance+text("container.id", "#"), "", "", "")},
		"version":    {remedy: "otlp_scope_version_label", most: 20, otlp: exportOf("", `"name": "http", "version": "#"`, "", "")},
		"unit":       {remedy: "unit", most: 20, otlp: exportOf("", "", `"name": "jobs_count", "unit": "u#"`, "")},
		"scope": {settings: func(s *tenant.Settings) { s.OTLPScopeLabels = false }, remedy: "otlp_scope_labels", most: 20,
			otlp: exportOf("", `"name": "library-#"`, "", "")},
		"hidden": {settings: func(s *tenant.Settings) { s.OTLPExactLabels = false }, remedy: "otlp_exact_labels", most: 20,
			otlp: exportOf(text("host", "#"), "", "", text("host", "db"))},
		"spelling": {settings: func(s *tenant.Settings) { s.OTLPTranslationStrategy = "UnderscoreEscapingWithoutSuffixes" },
			remedy: "otlp_translation_strategy", most: 4, otlp: func(writer int, ms int64, v float64) string {
				return exportOf("", "", fmt.Sprintf(`"name": "jobs%ccount"`, "._-/"[writer]), "")(writer, ms, v)
			}},
		"suffix": {remedy: "histogram", most: 2, otlp: func(writer int, ms int64, v float64) string {
			if writer == 0 {
				return exportOf("", "", "", "")(writer, ms, v)
			}
			return fmt.Sprintf(`{"scopeMetrics": [{"metrics": [{"name": "jobs", "histogram": {"aggregationTemporality": 2,
				"dataPoints": [{"timeUnixNano": "%d", "count": "%.0f"}]}}]}]}`, ms*1e6, v)
		}},
		"field": {remedy: "io_time", most: 2, line: func(writer int, ms int64, v float64) string {
			return fmt.Sprintf("%s=%f %d", []string{"all_jobs count", "all jobs_count"}[writer], v, ms)
		}},
		"bucket": {settings: func(s *tenant.Settings) { s.InfluxBucketLabel = false }, remedy: "influx_bucket_label", most: 20, bucket: true,
			line: func(_ int, ms int64, v float64) string { return fmt.Sprintf("jobs count=%f %d", v, ms) }},
	}
}

// A sending is one request. Its points' times are milliseconds from the beginning of the history.
type sending struct {
	at     int64
	points []written
}

type written struct {
	writer int
	t      int64
}

// A writerHistory plays requests against a tenant of its own.
type writerHistory struct {
	*cluster
	likeness
	random   *rand.Rand
	id       string
	began    int64
	sendings []sending
	// value gives the height of a writer's counter.
	value func(written) float64
	// startOf, unless nil, gives a point's start time.
	startOf func(written) int64
	// failsOver has the leaders change once.
	failsOver bool
	// mayConflict lets a request get 400 for a second value.
	mayConflict bool
	accepted    []written
	// warnings are those of the answers to writes.
	warnings []string
}

// ownCounters makes each writer count its own thing, whose value names the writer.
func ownCounters(p written) float64 { return float64(int64(p.writer+1)*1e7 + p.t) }

func oneCounter(p written) float64 { return float64(p.t) }

// stream adds the requests of a writer that measures at an interval, sends some points at a time, and is late by lag.
func (h *writerHistory) stream(writer int, from, to, interval int64, perRequest int, lag int64) {
	var points []written
	for t := from; t < to; t += interval {
		if points = append(points, written{writer, t}); len(points) == perRequest || t+interval >= to {
			h.sendings, points = append(h.sendings, sending{t + lag, points}), nil
		}
	}
}

// batchTogether joins consecutive requests, as a relay would.
func (h *writerHistory) batchTogether() {
	if h.bucket {
		return
	}
	h.sort()
	var joined []sending
	for some := range slices.Chunk(h.sendings, 2+h.random.IntN(12)) {
		joined = append(joined, sending{at: some[len(some)-1].at})
		for _, s := range some {
			joined[len(joined)-1].points = append(joined[len(joined)-1].points, s.points...)
		}
	}
	h.sendings = joined
}

func (h *writerHistory) sort() {
	slices.SortStableFunc(h.sendings, func(a, b sending) int { return cmp.Compare(a.at, b.at) })
}

func (h *writerHistory) send(s sending) response {
	var spelled []string
	spell, pattern, query := h.otlp, "POST /v1/metrics", ""
	if spell == nil {
		spell, pattern, query = h.line, "POST /api/v2/write", "?precision=ms"
	}
	if h.bucket {
		query += fmt.Sprint("&bucket=b", s.points[0].writer)
	}
	for _, p := range s.points {
		point := spell(p.writer, h.began+p.t, h.value(p))
		if h.startOf != nil {
			point = strings.Replace(point, `"timeUnixNano"`, fmt.Sprintf(`"startTimeUnixNano": "%d", "timeUnixNano"`, (h.began+h.startOf(p))*1e6), 1)
		}
		spelled = append(spelled, point)
	}
	body := strings.Join(spelled, "\n")
	if h.otlp != nil {
		body = `{"resourceMetrics": [` + strings.Join(spelled, ",") + "]}"
	}
	r := httptest.NewRequest(http.MethodPost, strings.TrimPrefix(pattern, "POST ")+query, strings.NewReader(body))
	r.Header.Set("Content-Type", "application/json")
	w := httptest.NewRecorder()
	routes := writeapi.Routes(h.intake)
	for _, route := range routes {
		if route.Pattern == pattern {
			route.Serve(w, r, h.id)
		}
	}
	return response{ResponseRecorder: w}
}

// halves returns the stored points of jobs_count by replica label, and whether a read without that label is marked.
func (h *writerHistory) halves(t *testing.T, minT, maxT int64) (all map[string][]model.Point, isMarked bool) {
	owner, _ := h.Tenant(h.id)
	all = map[string][]model.Point{}
	selectWith := func(kind labels.MatchType, value string) *shard.Set {
		set, err := h.nodes[2].store.Select(t.Context(), shard.Selection{
			Tenant: h.id, Partitions: owner.Layout.Partitions(), MinT: h.began + minT, MaxT: h.began + maxT, ReplicaLabel: "__replica__",
			Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".*jobs_count"), labels.MustNewMatcher(kind, "__replica__", value)},
		}, budget.Unlimited{})
		require.NoError(t, err)
		return set
	}
	for _, kind := range []labels.MatchType{labels.MatchEqual, labels.MatchNotEqual} {
		set := selectWith(kind, "")
		for i := range set.Len() {
			var samples shard.Samples
			require.NoError(t, set.Read(t.Context(), i, &samples))
			half := string(set.Labels(i, nil).Get("__replica__"))
			for n, at := range samples.T {
				all[half] = append(all[half], model.Point{T: at - h.began, V: samples.V[n]})
			}
		}
		set.Close()
	}
	joined := selectWith(labels.MatchRegexp, ".*")
	defer joined.Close()
	require.LessOrEqual(t, joined.Len(), 1, "no sum doubles")
	isMarked, err := joined.HidesRivals(t.Context())
	require.NoError(t, err)
	if joined.Len() == 1 && !isMarked {
		var samples shard.Samples
		require.NoError(t, joined.Read(t.Context(), 0, &samples))
		require.Len(t, samples.T, len(slices.Concat(slices.Collect(maps.Values(all))...)), "an answer from %d to %d is short, and not marked", minT, maxT)
	}
	return all, isMarked
}

// play sends all requests, some of them twice. It checks what holds whatever the verdicts were, and returns the halves.
func (h *writerHistory) play(t *testing.T) map[string][]model.Point {
	h.sort()
	var acknowledged []sending
	failover := h.random.IntN(len(h.sendings))
	for i, s := range h.sendings {
		if h.failsOver && i == failover {
			h.leadAll(rpc.NodeID(1 + h.random.IntN(3)))
			time.Sleep(5 * time.Second) // The new leaders hear the intake's heartbeats.
		}
		answer := h.send(s)
		if said := answer.Body.String() + answer.Header().Get("X-Tidemark-Warning"); strings.Contains(said, "several writers") {
			h.warnings = append(h.warnings, said)
		}
		if h.mayConflict && answer.Code == http.StatusBadRequest {
			require.Contains(t, answer.Body.String(), "conflicting_values")
			continue
		}
		require.Equal(t, 2, answer.Code/100, answer.Body)
		h.accepted, acknowledged = append(h.accepted, s.points...), append(acknowledged, s)
		if h.random.IntN(8) == 0 {
			answer := h.send(acknowledged[h.random.IntN(len(acknowledged))])
			require.Equal(t, 2, answer.Code/100, "a retry of what was acknowledged: %s", answer.Body)
		}
	}
	halves, _ := h.halves(t, 0, 60*minute)
	stored := slices.Concat(slices.Collect(maps.Values(halves))...)
	for _, p := range h.accepted {
		require.Contains(t, stored, model.Point{T: p.t, V: h.value(p)}, "it was acknowledged")
	}
	for range 10 {
		from := h.random.Int64N(15 * minute)
		h.halves(t, from, from+pick(h.random, 20*second, minute, 5*minute))
	}
	return halves
}

func drawWriters(t *testing.T, test func(*testing.T, *writerHistory)) {
	for name, l := range likenesses() {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *cluster) {
				for seed := range uint64(*writerSeeds) {
					h := &writerHistory{
						cluster: c, likeness: l, random: rand.New(rand.NewPCG(seed, 0)), id: fmt.Sprint("seed-", seed),
						began: time.Now().Add(-time.Hour).UnixMilli(), value: ownCounters,
					}
					c.configure(h.id, func(s *tenant.Settings) {
						if l.settings != nil {
							l.settings(s)
						}
					})
					t.Log(h.id)
					test(t, h)
				}
			})
		})
	}
}

const second, minute = int64(1000), int64(60_000)

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// Wherever a half passes from one writer to another, a rate would be wrong, so answers must warn there.
func TestWritersThatRunAtOnceAreStoredApartAndAnswersWarn(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		const end = 14 * minute
		writers := min(h.most, pick(h.random, 2, 2, 2, 3, 12))
		for w := range writers {
			h.stream(w, h.random.Int64N(10)*second+int64(w), end, pick(h.random, 15*second, 15*second, 30*second, minute),
				pick(h.random, 1, 1, 2), pick(h.random, 0, 0, 300, 40*second))
		}
		if h.random.IntN(4) == 0 {
			h.batchTogether()
		}
		h.failsOver = h.random.IntN(3) == 0
		stored := h.play(t)[""]
		require.Contains(t, strings.Join(h.warnings, ""), h.remedy)
		for i := 1; i < len(stored); i++ {
			if int(stored[i].V/1e7) == int(stored[i-1].V/1e7) {
				continue
			}
			at := stored[i].T
			// The catalog's note also lasts for five minutes more.
			warning := h.rejections[h.id].Affecting("", h.began+at-5*minute, h.began+at)
			require.NotNil(t, warning, "writers are mixed at %d ms without a warning", at)
			require.Equal(t, tenant.ConflictingSenders, warning.Why())
			require.Less(t, at, 6*minute, "the series has settled on one writer, and a failover changes nothing: %v", stored)
		}
	})
}

func TestTwoWritersAtOnePaceMixOnlyAtTheFirstSwitch(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		for w := range 2 {
			h.stream(w, int64(w)*3*second, pick(h.random, 40*second, 8*minute), 15*second, 1, 0)
		}
		for _, p := range h.play(t)[""][1:] {
			require.True(t, p.V > 2e7 || p.T > 5*minute, "the first writer is back in the series at %d", p.T)
		}
	})
}

// E508: the first three switches pass for a deployment, its rollback and a second try.
func TestWritersThatTakeSlowTurnsAreStoredApart(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		between, turn := pick(h.random, 5*minute+10*second, 6*minute, 9*minute), pick(h.random, second, 40*second)
		for n := range int64(59 * minute / between) {
			h.stream(int(n%2), n*between, n*between+turn, 10*second, 1, 0)
		}
		for _, p := range h.play(t)[""] {
			require.True(t, p.V > 2e7 || p.T < 3*between, "the first writer is back in the series at %d", p.T)
		}
		require.NotEmpty(t, h.warnings)
		require.NotNil(t, h.rejections[h.id].Affecting("", h.began+between, h.began+between))
	})
}

func TestTheFirstSwitchBetweenWritersIsNotMixed(t *testing.T) {
	if knownbug.Open(t, "E508", "the series has both writers") {
		return
	}
	simulate(t, func(t *testing.T, c *cluster) {
		h := &writerHistory{cluster: c, likeness: likenesses()["field"], random: rand.New(rand.NewPCG(0, 0)), id: "team",
			began: time.Now().Add(-time.Hour).UnixMilli(), value: ownCounters}
		for w := range 2 {
			h.stream(w, int64(w)*3*second, minute, 10*second, 1, 0)
		}
		stored := h.play(t)[""]
		require.Equal(t, int(stored[0].V/1e7), int(stored[len(stored)-1].V/1e7), "the series has both writers")
	})
}

// One writer sends all its points, and only then the other. That is a single switch.
func TestAHistoryThatInterleavesWithAnothersIsStoredApartAndAnswersWarn(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		for w := range 2 {
			h.stream(w, h.random.Int64N(10)*second+int64(w), 4*minute, pick(h.random, 10*second, 30*second), pick(h.random, 1, 3, 100), int64(w)*10*minute)
		}
		ofSecond := slices.DeleteFunc(h.play(t)[""], func(p model.Point) bool { return p.V < 2e7 })
		require.Contains(t, strings.Join(h.warnings, ""), "conflicting_senders")
		require.LessOrEqual(t, len(ofSecond), 10)
		require.NotNil(t, h.rejections[h.id].Affecting("", h.began, h.began))
	})
}

// Writers, times, values and the order of arrival are all drawn at random, and so, in effect, are the verdicts.
func TestNoVerdictCostsASample(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		h.value = func(p written) float64 { return float64(p.t * 7919 % 13) }
		lag := pick(h.random, 1, 30*second, 20*minute)
		for at := int64(0); at < 15*minute; at += pick(h.random, second, 10*second, 10*second, minute) {
			h.stream(h.random.IntN(min(h.most, 3)), at, at+1, second, 1, h.random.Int64N(lag))
		}
		if h.random.IntN(2) == 0 {
			h.batchTogether()
		}
		h.failsOver = h.random.IntN(2) == 0
		h.play(t)
	})
}

func TestOfTwoValuesForOneMillisecondTheSecondIsRefusedThoughItsWriterIsApart(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		h.mayConflict = true
		for w := range 2 {
			h.stream(w, int64(w)*3*second, 4*minute, 10*second, 1, 0)
		}
		// Each also writes some of the other's times, a little or much later.
		for _, s := range slices.Clone(h.sendings) {
			if p := s.points[0]; h.random.IntN(4) == 0 {
				h.sendings = append(h.sendings, sending{s.at + pick(h.random, 1, 3*minute), []written{{1 - p.writer, p.t}}})
			}
		}
		h.play(t)
		require.Len(t, h.accepted, 2*24)
	})
}

func (h *writerHistory) requireNoneApart(t *testing.T) {
	h.failsOver = h.random.IntN(3) == 0
	require.Len(t, h.play(t), 1)
	require.Empty(t, h.warnings)
	require.Empty(t, h.rejections[h.id])
}

func TestSuccessorsAndRollbacksGoOnWithTheirSeries(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		order := pick(h.random, []int{0, 1}, []int{0, 1, 0}, []int{0, 1, 0, 1}, h.random.Perm(h.most))
		from := int64(0)
		for i, w := range order {
			// A writer that is back after one point or two cannot be told from one that has never left.
			shortest := 30 * second
			if !slices.Contains(order[i+1:], order[max(0, i-1)]) {
				shortest = 10 * second
			}
			to := from + pick(h.random, shortest, 40*second, 3*minute)
			// The first may work off a backlog while its successor runs.
			lag := int64(0)
			if i == 0 && len(order) == 2 {
				lag = pick(h.random, 0, 25*second, 2*minute)
			}
			h.stream(w, from, to, 10*second, 1, lag)
			from = to
		}
		if h.random.IntN(3) == 0 {
			h.batchTogether()
		}
		h.requireNoneApart(t)
	})
}

func TestReportersOfOneCounterShareItsSeries(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		h.value = oneCounter
		for w := range 2 {
			h.stream(w, int64(w)*3*second, 8*minute, 15*second, pick(h.random, 1, 3), pick(h.random, 0, 50*second))
		}
		h.requireNoneApart(t)
	})
}

func TestMirrorsShareTheirSeries(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		h.value = func(p written) float64 { return float64(p.t * 7919 % 1009) }
		for w := range 2 {
			h.stream(w, 0, pick(h.random, 5*minute, 8*minute), 10*second, pick(h.random, 1, 1, 4), pick(h.random, 0, 0, 50*second))
		}
		for i := range h.sendings {
			h.sendings[i].at += h.random.Int64N(second)
		}
		if h.random.IntN(3) == 0 {
			h.batchTogether()
		}
		h.requireNoneApart(t)
	})
}

func TestTheMarkEndsOnceOneWriterIsLeft(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		ends := h.random.IntN(2)
		h.stream(ends, int64(ends), 2*minute, 10*second, 1, 0)
		h.stream(1-ends, int64(1-ends), 10*minute, 10*second, 1, 0)
		h.play(t)
		halves, isMarked := h.halves(t, 7*minute+20*second, 10*minute)
		require.False(t, isMarked)
		require.Len(t, halves[""], 16)
	})
}

func TestReportersOfOneCounterShareItAgainAfterAWrongVerdict(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		h.value = func(p written) float64 { return float64((p.t + 19*minute) % (20 * minute)) } // It restarts, and does not say so.
		for w := range 2 {
			h.stream(w, int64(w)*3*second, 9*minute, 15*second, 1, 0)
		}
		require.Len(t, h.play(t), 2)
		halves, isMarked := h.halves(t, 7*minute, 9*minute)
		require.False(t, isMarked)
		require.Len(t, halves[""], 16)
	})
}

// A batch that is sent again without some series must still give each of the others its own variant.
func TestWritersAreToldApartBesideSeriesThatALimitLeavesOut(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.configure("team", func(s *tenant.Settings) { s.Partitions, s.RejectedMetrics = 1, []string{"junk_v"} })
		l := likeness{line: func(writer int, ms int64, v float64) string {
			return fmt.Sprintf("junk v=1 %[1]d\nx y=1 %[1]d\njunk,a=b v=1 %[1]d\n", ms) + likenesses()["field"].line(writer, ms, v)
		}}
		h := &writerHistory{cluster: c, likeness: l, id: "team", began: time.Now().Add(-time.Hour).UnixMilli(), value: ownCounters}
		for i := range 20 {
			h.send(sending{points: []written{{i % 2, int64(i) * second}}}).is(t, http.StatusBadRequest, "")
		}
		require.Len(t, c.stored("team")[`{__name__="x_y"}`], 20)
		halves, _ := h.halves(t, 0, minute)
		require.Len(t, halves[""], 11)
		require.Len(t, slices.Concat(slices.Collect(maps.Values(halves))...), 20)
	})
}

// A node of the last release would read a second writer's half, and not mark its answer. So writers are refused as it refuses them.
func TestNoWriterIsStoredApartUntilTheUpgradeIsFinalized(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.unfinalized.Store(true)
		h := &writerHistory{cluster: c, likeness: likenesses()["field"], id: "team", began: time.Now().Add(-time.Hour).UnixMilli(), value: ownCounters}
		const writers, refused = "0101010101" + "000000", "....x.x.x." + "xx...."
		for i, w := range writers {
			if answer := h.send(sending{points: []written{{int(w - '0'), int64(i) * second}}}); refused[i] == 'x' {
				answer.is(t, http.StatusBadRequest, "conflicting_senders")
			} else {
				answer.is(t, http.StatusNoContent, "")
			}
		}
		halves, _ := h.halves(t, 0, minute)
		require.Len(t, halves, 1)
		require.NotNil(t, h.rejections[h.id].Affecting("", h.began, h.began))
	})
}

// G221, G228: a rollback or a second try may come after a single sample, however little room there is for a half.
func TestNoSuccessorLosesASampleAtALimitOrBeforeTheUpgradeIsFinalized(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		isLimited := h.random.IntN(2) == 0 && h.remedy != "histogram"
		h.unfinalized.Store(!isLimited)
		from := int64(0)
		for i, w := range pick(h.random, []int{0, 1, 0}, []int{0, 1, 0, 1}) {
			to := from + pick(h.random, 10*second, 10*second, 40*second, 3*minute)
			h.stream(w, from, to, 10*second, 1, 0)
			if from = to; i == 0 && isLimited {
				h.play(t)
				h.sendings = nil
				h.change(func() {
					full := *h.tenants[h.id]
					full.Settings.RejectedMetrics = []string{"jobs_count", "all_jobs_count"}
					h.tenants[h.id] = &full
				})
			}
		}
		h.play(t)
	})
}

// G220: senders that keep to one clock, and of which either may come first.
func TestWritersWithTheSameTimesSettleOnOne(t *testing.T) {
	drawWriters(t, func(t *testing.T, h *writerHistory) {
		h.mayConflict = true
		first := 0
		for at := int64(0); at < 14*minute; at += 10 * second {
			if h.random.IntN(7) == 0 {
				first = 1 - first
			}
			h.sendings = append(h.sendings, sending{at, []written{{first, at}}}, sending{at + 1, []written{{1 - first, at}}})
		}
		stored := h.play(t)[""]
		require.Len(t, h.accepted, 84)
		for _, p := range stored[3:] {
			require.Equal(t, int(stored[2].V/1e7), int(p.V/1e7), "they are mixed at %d", p.T)
		}
	})
}
