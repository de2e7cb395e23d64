package query_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
)

// A server has the true times of its scrapes, and a clock.
type server struct {
	name    string
	scrapes []float64
	skew    float64
}

func (s server) without(from, n int) server {
	s.scrapes = slices.Delete(slices.Clone(s.scrapes), from, min(from+n, len(s.scrapes)))
	return s
}

// story returns what is sent. Its first change is at scrape 90, which is 1,350 s, and last is the scrape of its last.
func story(r *rand.Rand, name string, a, b, third server) (sent []server, last int) {
	if name != "dies" && name != "restarts" && r.IntN(2) == 0 {
		a, b = b, a
	}
	n, m := 1+r.IntN(8), 1+r.IntN(8)
	switch name {
	case "dies":
		return []server{a.without(90, 999), b}, 90
	case "restarts":
		return []server{a.without(90, n), b}, 90 + n
	case "rolling":
		next := 90 + n + 2 + r.IntN(20)
		return []server{a.without(90, n), b.without(next, m)}, next + m
	case "abrupt":
		next := 90 + n + 1
		return []server{a.without(90, n), b.without(next, m)}, next + m
	case "flaky":
		miss := func(float64) bool { return r.IntN(30) == 0 }
		a.scrapes, b.scrapes = slices.DeleteFunc(slices.Clone(a.scrapes), miss), slices.DeleteFunc(slices.Clone(b.scrapes), miss)
	case "renamed":
		next := 90 + n + 2 + r.IntN(20)
		return []server{a.without(90, 999), b.without(next, 999), third.without(0, 90+n)}, next
	}
	return []server{a, b}, 90
}

type answers map[string]map[int64]float64

func byHost(m promql.Matrix) answers {
	out := answers{}
	for _, s := range m {
		values := map[int64]float64{}
		for _, p := range s.Floats {
			values[p.T] = p.F
		}
		out[s.Metric.Get("host")] = values
	}
	return out
}

// TestComparePairDesigns prints a table. A page is false if neither half would have sent it as a healthy server, and lost if both would.
func TestComparePairDesigns(t *testing.T) {
	hosts, _ := strconv.Atoi(os.Getenv("PAIR_HISTORIES"))
	if hosts == 0 {
		t.Skip("set PAIR_HISTORIES")
	}
	seed, _ := strconv.Atoi(os.Getenv("PAIR_SEED"))
	for i, name := range []string{"healthy", "dies", "restarts", "rolling", "abrupt", "flaky", "renamed"} {
		for j, skew := range []float64{0, 1.5, 7} {
			t.Run(fmt.Sprint(name, skew), func(t *testing.T) {
				comparePairDesigns(t, rand.New(rand.NewPCG(uint64(seed), uint64(3*i+j))), name, skew, hosts)
			})
		}
	}
}

func comparePairDesigns(t *testing.T, r *rand.Rand, name string, skew float64, hosts int) {
	p := newPairedNode(t)
	told := map[string]string{}
	models := map[string]pairedNode{}
	for _, plain := range []string{"third", "A", "B"} {
		models[plain] = newPairedNode(t)
	}
	for host := range hosts {
		healthy := func(name string, skew float64) server {
			return server{name, scrapeTimes(15, 10+float64(r.IntN(15000))/1000, 2700), math.Round((2*r.Float64()-1)*skew*1000) / 1000}
		}
		a, b, c := healthy(p.preferred, 0), healthy(p.other, skew), healthy("c", 0)
		sent, last := story(r, name, a, b, c)
		moment := 10 + 15*(88+r.Float64()*float64(last-86))
		// Ten requests come in each second, and a hundredth are slow. Then there is a burst, a surge, a stall, or nothing.
		all, fast := make([]float64, 2800), make([]float64, 2800)
		event, length := r.IntN(4), 10+r.Float64()*200
		for s := 1; s < len(all); s++ {
			n, share, since := max(0, math.Round(10+3*r.NormFloat64())), 0.99, float64(s)-moment
			switch {
			case event == 0 && since >= 0 && since < 1:
				n, share = 25*length, 0.5
			case event == 1 && since >= 0 && since < length:
				n, share = 4*n, 0.8
			case event == 2 && since >= 0 && since < length:
				n = 0
			}
			all[s], fast[s] = all[s-1]+n, fast[s-1]+n*share
		}
		metrics := map[string]func(float64) float64{
			"even": risingCounter, "own": risingCounter, "all": func(at float64) float64 { return 1e6 + all[int(at)] }, "fast": func(at float64) float64 { return 1e6 + fast[int(at)] },
			"step":  func(at float64) float64 { return 1e6 + map[bool]float64{true: 100}[at >= moment] },
			"spike": func(at float64) float64 { return map[bool]float64{true: 1}[at >= moment && at < moment+30] },
		}
		series := func(servers ...server) (out []model.Series) {
			for _, s := range servers {
				for metric, valueAt := range metrics {
					one := model.Series{Labels: model.FromStrings("__name__", metric, "host", fmt.Sprint(host), model.HalfLabel, s.name)}
					for _, at := range s.scrapes {
						one.Points = append(one.Points, model.Point{T: afterEpoch(at + s.skew), V: valueAt(at) + map[string]float64{"own": 1e4 * float64(s.name[0])}[metric]})
					}
					out = append(out, one)
				}
			}
			return out
		}
		p.Write("t", series(sent...)...)
		told[fmt.Sprint(host)] = fmt.Sprint("burst ", moment)
		for _, s := range sent {
			told[fmt.Sprint(host)] += fmt.Sprintf(" | %s %v %.1f", s.name, s.skew, slices.DeleteFunc(slices.Clone(s.scrapes), func(at float64) bool { return math.Abs(at-moment) > 50 }))
		}
		for design, servers := range map[string][]server{"third": {c}, "A": {a}, "B": {b}} {
			models[design].Write("t", series(servers...)...)
		}
	}
	p.Advance(afterEpoch(9000))
	for _, m := range models {
		m.Advance(afterEpoch(9000))
	}
	const from, to = 1260, 2400
	cache := map[string]answers{}
	ask := func(design, expr string, step float64) answers {
		key := fmt.Sprint(design, expr, step)
		if cache[key] == nil && design == "today" {
			cache[key] = byHost(p.ruleValues(expr, from, to, step))
		} else if cache[key] == nil {
			cache[key] = byHost(models[design].ruleValues(expr, from, to, step))
		}
		return cache[key]
	}
	fires := func(values map[int64]float64, breach func(float64) bool, wait int) bool {
		run := 0
		for at := float64(from); at <= to; at += 15 {
			if v, ok := values[afterEpoch(at)]; !ok || !breach(v) {
				run = 0
			} else if run++; run > wait/15 {
				return true
			}
		}
		return false
	}
	for _, design := range strings.Split(cmp.Or(os.Getenv("PAIR_DESIGNS"), "today,third"), ",") {
		line := fmt.Sprint("ROW ", name, " ", skew, " ", design)
		note := func(key string, v any) { line += fmt.Sprintf(" %s=%v", key, v) }
		// off counts the histories with a step that is missing or further from the truth than allowed.
		off := func(key, expr string, step, want, allowed float64) {
			n, worst := 0, 0.0
			for _, values := range ask(design, expr, step) {
				bad := len(values) != int((to-from)/step)+1
				for _, v := range values {
					worst, bad = max(worst, math.Abs(v-want)), bad || math.Abs(v-want) > allowed
				}
				n += map[bool]int{true: 1}[bad]
			}
			note(key, n)
			note("max_"+key, math.Round(worst*1000)/1000)
		}
		off("even30s", `rate(even[30s])`, 3, 1, 0.01)
		off("even1m", `rate(even[1m])`, 3, 1, 0.01)
		off("even5m", `rate(even[5m])`, 5, 1, 0.01)
		off("even20m", `rate(even[20m])`, 20, 1, 0.01)
		off("count20m", `count_over_time(even[20m])`, 20, 80, 0.5)
		off("own30s", `clamp_max(rate(own[30s]), 9)`, 3, 1, 1)
		off("own1m", `clamp_max(rate(own[1m]), 9)`, 3, 1, 1)
		off("own5m", `clamp_max(rate(own[5m]), 9)`, 15, 1, 1)
		off("ratio", `clamp_min(rate(fast[1m]) / (rate(all[1m]) + 1e-9), 1)`, 15, 1, 1e-9)
		missed := 0
		for _, values := range ask(design, `max_over_time(spike[20m])`, 1140) {
			missed += 1 - int(values[afterEpoch(to)])
		}
		note("spikes", missed)
		for _, w := range []int{30, 45, 60, 120} {
			gone, over, worst := 0, 0, 0.0
			for _, values := range ask(design, fmt.Sprintf(`increase(step[%ds])`, w), 15) {
				most := 0.0
				for _, v := range values {
					most = max(most, v)
				}
				if most == 0 {
					gone++
				}
				if most > 102.1*float64(w)/float64(w-15) {
					over++
				}
				worst = max(worst, most)
			}
			note(fmt.Sprint("gone", w), gone)
			brief := 0
			for host, values := range ask(design, fmt.Sprintf(`increase(step[%ds])`, w), 3) {
				shown := 0
				for _, v := range values {
					shown += map[bool]int{true: 3}[v > 0]
				}
				brief += map[bool]int{true: 1}[shown < w-15]
				if shown < w-15 && w <= 60 {
					fmt.Println("BRIEF", name, w, shown, p.preferred, told[host])
				}
			}
			note(fmt.Sprint("brief", w), brief)
			note(fmt.Sprint("over", w), over)
			note(fmt.Sprint("max_step", w), math.Round(worst))
		}
		foreign := 0
		for _, window := range []int{30, 60, 300} {
			var due, wrong, lost int
			var fw, lw [6]int
			rate, ratio := fmt.Sprintf(`rate(all[%ds])`, window), fmt.Sprintf(`1 - rate(fast[%ds]) / rate(all[%[1]ds])`, window)
			for host := range hosts {
				of := func(design, expr string) map[int64]float64 { return ask(design, expr, 15)[fmt.Sprint(host)] }
				a, b := of("A", ratio), of("B", ratio)
				for at, v := range of(design, ratio) {
					foreign += map[bool]int{true: 1}[v != a[at] && v != b[at] && !math.IsNaN(v)]
				}
				for i, limit := range []float64{13, 15, 20, 30, 8.5, 7, 5, 0.05, 0.15} {
					expr := map[bool]string{false: rate, true: ratio}[i > 6]
					breach := func(v float64) bool { return (i >= 4 && i <= 6 && v < limit) || ((i < 4 || i > 6) && v > limit) }
					va, vb, v := of("A", expr), of("B", expr), of(design, expr)
					for wi, wait := range []int{0, window - 15, 60, 120, 300, window - 30} {
						a, b, got := fires(va, breach, wait), fires(vb, breach, wait), fires(v, breach, wait)
						due += map[bool]int{true: 1}[a && b]
						lost += map[bool]int{true: 1}[a && b && !got]
						fw[wi] += map[bool]int{true: 1}[!a && !b && got]
						lw[wi] += map[bool]int{true: 1}[a && b && !got]
						wrong += map[bool]int{true: 1}[!a && !b && got]
					}
				}
			}
			for wi, n := range []string{"0", "w-15", "60", "120", "300", "w-30"} {
				note(fmt.Sprint("false", window, "/", n), fw[wi])
				note(fmt.Sprint("lost", window, "/", n), lw[wi])
			}
			note(fmt.Sprint("due", window), due)
			note(fmt.Sprint("false", window), wrong)
			note(fmt.Sprint("lost", window), lost)
		}
		note("foreign", foreign)
		fmt.Println(line)
	}
}
