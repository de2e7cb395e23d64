package query_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// The oracle of targets: at each step, all of a target's series have Prometheus's answer on one and the same half, and that
// half has missed no scrape in the window if either has not. Times are in seconds after the epoch.

// A server is one half's scrapes of a target.
type server struct {
	scrapes []float64
	// The scrapes from awayFrom until awayUntil fail, or if isDown, are not made.
	awayFrom, awayUntil float64
	isDown              bool
	// slack is the time at a window's start in which a missed scrape cannot be told from the other half's jitter.
	slack float64
}

func (s server) isAway(at float64) bool { return s.awayFrom <= at && at < s.awayUntil }

func (s server) isWhole(from, until float64) bool {
	return !slices.ContainsFunc(s.scrapes, func(at float64) bool { return from+s.slack < at && at <= until && s.isAway(at) })
}

func (s server) hasFailedBy(at float64) bool {
	next, _ := slices.BinarySearch(s.scrapes, at+0.0001)
	return next > 0 && !s.isDown && s.isAway(s.scrapes[next-1])
}

func (s server) successesBetween(from, until float64) []float64 {
	return slices.DeleteFunc(slices.Clone(s.scrapes), func(at float64) bool { return at <= from || at > until || s.isAway(at) })
}

// hasJustComeBy reports whether one of the server's last two successful scrapes has ended a pause. It may have restarted and
// forgotten its series, so a change of label still goes by the other half.
func (s server) hasJustComeBy(at float64, other server) bool {
	made := s.successesBetween(0, at)
	for n := len(made) - 1; n >= max(len(made)-2, 0); n-- {
		if n < 2 || made[n]-made[n-1] > 1.5*(made[n-1]-made[n-2]) || len(other.successesBetween(made[n-1], made[n])) > 1 {
			return true
		}
	}
	return false
}

// seriesOf returns what the server stores of a target that has a counter, a gauge and a label that changes.
func (s server) seriesOf(instance string, roleAt func(float64) string) (all promql.Matrix) {
	places, role := map[string]int{}, ""
	add := func(metric, kind string, at, v float64) {
		if _, ok := places[kind]; !ok {
			places[kind] = len(all)
			l := labels.FromStrings("__name__", metric, "job", "j", "instance", instance, "kind", kind)
			all = append(all, promql.Series{Metric: l.WithoutEmpty()})
		}
		all[places[kind]].Floats = append(all[places[kind]].Floats, promql.FPoint{T: afterEpoch(at), F: v})
	}
	for _, at := range s.scrapes {
		switch now := "role " + roleAt(at); {
		case !s.isAway(at):
			add("up", "", at, 1)
			add("n", "counter", at, math.Round(1e6+10*at+40*math.Sin(at/5)))
			add("n", "gauge", at, math.Round(100*math.Sin(at)))
			add("n", now, at, at)
			if role != "" && role != now {
				add("n", role, at, staleMarker(at))
			}
			role = now
		case !s.isDown:
			add("up", "", at, 0)
			for _, kind := range []string{"counter", "gauge", role}[:3*min(1, len(role))] {
				add("n", kind, at, staleMarker(at))
			}
			role = ""
		}
	}
	return all
}

func steadily(r *rand.Rand) server { return server{scrapes: scrapeTimes(15, 15*r.Float64(), 1200)} }

// reloading has both halves begin anew with another interval, within some time of 600 s.
func reloading(before, after, within float64) func(*rand.Rand) [2]server {
	return func(r *rand.Rand) (halves [2]server) {
		for i := range halves {
			at := 600 + within*r.Float64()
			halves[i].scrapes = append(scrapeTimes(before, before*r.Float64(), at), scrapeTimes(after, at+after*r.Float64(), 1200)...)
		}
		return halves
	}
}

// reloadingInStep is reloading as Prometheus does it for a target whose labels stay: the slower scrapes are among the faster.
func reloadingInStep(before, after float64) func(*rand.Rand) [2]server {
	return func(r *rand.Rand) (halves [2]server) {
		for i := range halves {
			offset, at := 60*r.Float64(), 600+5*r.Float64()
			halves[i].scrapes = append(scrapeTimes(before, math.Mod(offset, before), at), scrapeTimes(after, at+math.Mod(offset+1200-at, after), 1200)...)
		}
		return halves
	}
}

// losingOne has one half miss some scrapes from about 600 s on.
func losingOne(longest float64, isDown bool) func(*rand.Rand) [2]server {
	return func(r *rand.Rand) [2]server {
		halves := [2]server{steadily(r), steadily(r)}
		s := &halves[r.IntN(4)/3]
		s.awayFrom, s.isDown = 600+15*r.Float64(), isDown
		s.awayUntil = s.awayFrom + 15 + (longest-15)*r.Float64()
		return halves
	}
}

// returningBesideABusyHalf has one half scrape up to two seconds late, and the other begin at about 600 s.
func returningBesideABusyHalf(r *rand.Rand) [2]server {
	halves, busy := [2]server{steadily(r), steadily(r)}, r.IntN(2)
	for i := range halves[busy].scrapes {
		halves[busy].scrapes[i] += 2 * r.Float64()
	}
	halves[1-busy].awayUntil, halves[1-busy].isDown, halves[1-busy].slack = 600, true, 15
	return halves
}

var targetHistories = []struct {
	name   string
	halves func(*rand.Rand) [2]server
}{
	{"healthy", func(r *rand.Rand) [2]server { return [2]server{steadily(r), steadily(r)} }},
	{"15 s to 60 s", reloading(15, 60, 5)},
	{"15 s to 60 s, reloads 30 s apart", reloading(15, 60, 30)},
	{"15 s to 30 s", reloading(15, 30, 5)},
	{"60 s to 15 s", reloading(60, 15, 5)},
	{"20 s to 5 s", reloading(20, 5, 5)},
	{"15 s to 60 s in step", reloadingInStep(15, 60)},
	{"15 s to 30 s in step", reloadingInStep(15, 30)},
	{"60 s to 15 s in step", reloadingInStep(60, 15)},
	{"a reload moves the scrapes", reloading(15, 15, 5)},
	{"a scrape is skipped", losingOne(15, true)},
	{"scrapes fail", losingOne(100, false)},
	{"a half returns beside a busy one", returningBesideABusyHalf},
}

// A targetQuestion is an expression, and the seconds of its window.
type targetQuestion struct {
	expr  string
	width float64
}

var targetQuestions = []targetQuestion{
	{`{job="j"}`, 0}, {`count_over_time({job="j"}[2m])`, 120}, {`sum_over_time({job="j"}[5m])`, 300},
	{`mad_over_time({job="j"}[2m])`, 120}, // This is left to Prometheus's engine.
}

// valuesByTarget has the values of each target's series at each step.
type valuesByTarget map[string]map[int64]map[string]float64

func byTarget(m promql.Matrix) valuesByTarget {
	v := valuesByTarget{}
	for _, s := range m {
		instance := s.Metric.Get("instance")
		if v[instance] == nil {
			v[instance] = map[int64]map[string]float64{}
		}
		for _, p := range s.Floats {
			if v[instance][p.T] == nil {
				v[instance][p.T] = map[string]float64{}
			}
			v[instance][p.T][s.Metric.Get("kind")] = p.F
		}
	}
	return v
}

// requireOneHalfForEachTarget plays a history for some targets, each of which changes its label once, soon after 600 s.
func (p pairedNode) requireOneHalfForEachTarget(r *rand.Rand, targets int, history func(*rand.Rand) [2]server) {
	servers, stored := map[string][2]server{}, [2]promql.Matrix{}
	for i := range targets {
		instance, roleAt := fmt.Sprint(i), changingAt(540+240*r.Float64())
		servers[instance] = history(r)
		for half, name := range []string{p.preferred, p.other} {
			for n, at := range servers[instance][half].scrapes {
				servers[instance][half].scrapes[n] = math.Round(at*1000) / 1000
			}
			for _, s := range servers[instance][half].seriesOf(instance, roleAt) {
				sent := model.Series{Labels: model.AppendLabel(model.FromPrometheus(s.Metric), model.HalfLabel, name)}
				for _, point := range s.Floats {
					sent.Points = append(sent.Points, model.Point{T: point.T, V: point.F})
				}
				p.Write("t", sent)
				stored[half] = append(stored[half], s)
			}
		}
	}
	for _, asked := range targetQuestions {
		q := question{asked.expr, time.UnixMilli(afterEpoch(500)), time.UnixMilli(afterEpoch(1100)), 3 * time.Second}
		var alone [2]valuesByTarget
		for half := range alone {
			selected := func([]*labels.Matcher) promql.Matrix { return stored[half] }
			result := q.askPrometheus(p.t.Context(), defaultEngine(), querytest.Queryable(selected))
			require.NoError(p.t, result.Err)
			alone[half] = byTarget(result.Value.(promql.Matrix))
		}
		a, err := p.Nodes[0].Range(p.t.Context(), "t", q.expr, q.start, q.end, q.step, query.Options{})
		require.NoError(p.t, err)
		got, wrong, first := byTarget(a.Value.(promql.Matrix)), 0, ""
		for _, instance := range slices.Sorted(maps.Keys(servers)) {
			for at := 500.0; at <= 1100; at += 3 {
				t := afterEpoch(at)
				isOneHalfs := func(compares func(kind string) bool) bool {
					return slices.ContainsFunc([]int{0, 1}, func(half int) bool {
						s, then := servers[instance][half], at
						for asked.width == 0 && s.hasFailedBy(then) {
							then -= 3 // A failed scrape gives way to the other half's next.
						}
						return s.isWhole(at-asked.width, at) && areAlike(got[instance][t], alone[half][instance][afterEpoch(then)], compares)
					})
				}
				isRight := isOneHalfs(func(string) bool { return true })
				if asked.width == 0 && servers[instance][0].hasJustComeBy(at, servers[instance][1]) {
					isRight = isOneHalfs(isRole) && isOneHalfs(func(kind string) bool { return !isRole(kind) })
				}
				if wrong += map[bool]int{false: 1}[isRight]; !isRight && wrong == 1 {
					first = fmt.Sprintf("target %s at %v s has %v, and its halves %v and %v", instance, at, got[instance][t], alone[0][instance][t], alone[1][instance][t])
					first += fmt.Sprint(". They scraped at ", servers[instance][0].successesBetween(at-150, at), servers[instance][1].successesBetween(at-150, at))
				}
			}
		}
		assert.Zero(p.t, wrong, "the steps of %s that are no whole half's, of %d: %s", q.expr, 201*targets, first)
	}
}

func isRole(kind string) bool { return strings.HasPrefix(kind, "role") }

// areAlike compares the series of some kinds.
func areAlike(a, b map[string]float64, compares func(kind string) bool) bool {
	a, b = maps.Clone(a), maps.Clone(b)
	for _, values := range []map[string]float64{a, b} {
		maps.DeleteFunc(values, func(kind string, _ float64) bool { return !compares(kind) })
	}
	return maps.EqualFunc(a, b, func(a, b float64) bool { return math.Abs(a-b) <= 1e-9*math.Abs(b) })
}

func TestAllSeriesOfATargetAnswerAsOneWholeHalf(t *testing.T) {
	for n, history := range targetHistories {
		for _, where := range []string{"one node", "six nodes", "resharded"} {
			t.Run(history.name+"/"+where, func(t *testing.T) {
				r, p := rand.New(rand.NewPCG(628, uint64(n))), newPairedNode(t)
				switch where {
				case "six nodes":
					simulate(t, func(w world) {
						p.Cluster, p.t = w.Cluster, w.T
						p.requireOneHalfForEachTarget(r, 20**pairSeeds, history.halves)
					})
					return
				case "resharded":
					p.Reshard("t", tenant.Span{From: afterEpoch(650), ShardSize: 16})
				}
				p.requireOneHalfForEachTarget(r, 20**pairSeeds, history.halves)
			})
		}
	}
}

// The preferred half's next scrape is just due after a change from 20 s to 5 s, and the other has scraped once since.
func TestATargetHasOneHalfJustAfterItSpeedsUp(t *testing.T) {
	newPairedNode(t).requireOneHalfForEachTarget(rand.New(rand.NewPCG(628, 0)), 20, func(*rand.Rand) [2]server {
		return [2]server{
			{scrapes: append(scrapeTimes(20, 1.322, 602), scrapeTimes(5, 604.05, 1200)...)},
			{scrapes: append(scrapeTimes(20, 8.162, 600), scrapeTimes(5, 609.155, 1200)...)},
		}
	})
}
