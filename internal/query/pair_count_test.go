package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sort"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// TestCountPages prints the false and lost pages of pairs in random histories, against each half as a healthy server.
func TestCountPages(t *testing.T) {
	hosts, _ := strconv.Atoi(os.Getenv("HOSTS"))
	for _, live := range []float64{-1, 5} {
		for _, skew := range []float64{0, 1.5, 7} {
			countPages(t, max(hosts, 30), live, skew)
		}
	}
}

func countPages(t *testing.T, hosts int, live float64, mostSkew float64) {
	const length, evals = 1200, 56
	p := newPairedNode(t)
	if os.Getenv("CAND") == "v6" {
		p.Cluster = querytest.New(t, querytest.Config{Nodes: 1, Partitions: 16, Version: 6})
		p.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 2 })
	}
	r := rand.New(rand.NewPCG(1, 2))
	var all []model.Series
	var delays []float64
	var kinds []string
	for host := range hosts {
		skew := (r.Float64()*2 - 1) * mostSkew
		offsets := []float64{r.Float64() * 15, r.Float64() * 15}
		missing := []map[int]bool{{}, {}}
		moment := 0.0
		switch host % 3 {
		case 0:
			for i := 26; i < 100; i++ {
				missing[0][i] = true
			}
			moment = 26 * 15
		case 1:
			from, first := 24, r.IntN(2)
			for n := range 2 {
				to := from + 1 + r.IntN(8)
				for i := from; i < to; i++ {
					missing[(first+n)%2][i] = true
				}
				if (first+n)%2 == 0 {
					moment = 15 * float64([]int{from, to}[r.IntN(2)])
				}
				from = to + 1 + r.IntN(2)*r.IntN(8)
			}
		case 2:
			for range 3 {
				i := 24 + r.IntN(12)
				missing[0][i], moment = true, float64(i)*15
				if j := 24 + r.IntN(12); !missing[0][j] {
					missing[1][j] = true
				}
			}
		}
		moment += r.Float64()*90 - 60
		noise, event, size, lasts := []float64{0, 0.1, 1}[r.IntN(3)], r.IntN(5), math.Exp(r.Float64()*4)*150, 20+r.Float64()*200
		usual := 10.0
		if event == 0 && r.IntN(2) == 0 {
			usual = 0
		}
		kinds = append(kinds, fmt.Sprint("history ", host%3, " event ", event, " usual ", usual, " noise ", noise))
		sums, slope := make([]float64, length+40), 0.0
		sums[0] = 1e6
		for i := 1; i < len(sums); i++ {
			if i%3 == 1 {
				slope = usual * (1 + noise*(r.Float64()*2-1))
			}
			rise, in := slope, float64(i) > moment && float64(i) < moment+lasts
			switch {
			case event == 1 && in:
				rise *= 3
			case event == 2 && in:
				rise = 0
			}
			sums[i] = sums[i-1] + rise
		}
		between := func(at float64) float64 { i := int(at); return sums[i] + (sums[i+1]-sums[i])*(at-float64(i)) }
		value := func(at float64) float64 {
			switch {
			case event == 0 && at > moment:
				return between(at) + size
			case event == 3 && at > moment:
				return between(at) - between(moment)
			}
			return between(at)
		}
		for n, half := range []string{p.preferred, p.other} {
			paired := model.Series{Labels: model.FromStrings("__name__", "n", "host", fmt.Sprint(3*host), model.HalfLabel, half)}
			alone := model.Series{Labels: model.FromStrings("__name__", "n", "host", fmt.Sprint(3*host+1+n))}
			for i := range length / 15 {
				at := math.Round((float64(i)*15+offsets[n])*1000) / 1000
				point := model.Point{T: afterEpoch(at + float64(n)*skew), V: value(at)}
				alone.Points = append(alone.Points, point)
				if !missing[n][i] {
					paired.Points = append(paired.Points, point)
				}
			}
			delay := r.Float64() * max(live, 0)
			all, delays = append(all, paired, alone), append(delays, delay, delay)
		}
	}
	sendUntil := func(until float64) {
		p.Advance(afterEpoch(until))
		var batch []model.Series
		for n := range all {
			s := &all[n]
			if n := sort.Search(len(s.Points), func(i int) bool { return s.Points[i].T > afterEpoch(until-delays[n]) }); n > 0 {
				batch, s.Points = append(batch, model.Series{Labels: s.Labels, Points: s.Points[:n]}), s.Points[n:]
			}
		}
		p.Write("t", batch...)
	}
	if live < 0 {
		sendUntil(length + 30)
	}
	windows := []int{30, 60, 180, 300}
	rates := make([][][evals]float64, len(windows))
	for w := range windows {
		rates[w] = make([][evals]float64, 3*hosts)
		for i := range rates[w] {
			for e := range evals {
				rates[w][i][e] = math.NaN()
			}
		}
	}
	for e := range evals {
		at := 315 + 15*float64(e)
		if live >= 0 {
			sendUntil(at + 15)
		}
		for w, window := range windows {
			a, err := p.Nodes[0].Instant(t.Context(), "t", fmt.Sprintf("rate(n[%ds])", window), time.UnixMilli(afterEpoch(at)), query.Options{})
			require.NoError(t, err)
			for _, s := range a.Value.(promql.Vector) {
				i, _ := strconv.Atoi(s.Metric.Get("host"))
				rates[w][i][e] = s.F / 10
			}
		}
	}
	line := fmt.Sprintf("delay=%-2v skew=%-3v", live, mostSkew)
	var totals [3]int
	for w, window := range windows {
		var counts [3][3]int
		for host := range hosts {
			for _, threshold := range []float64{0.1, 0.5, 0.8, 0.95, 1.05, 1.2, 1.5, 2, 3, 5, 10} {
				var runs [3]int
				for n := range runs {
					run := 0
					for _, v := range rates[w][3*host+n] {
						if run++; !(threshold > 1 && v > threshold+1e-4 || threshold < 1 && v < threshold-1e-4) {
							run = 0
						}
						runs[n] = max(runs[n], run)
					}
				}
				for _, hold := range []int{0, 15, 30, 45, 60, 120, 165, 285, 300} {
					class := map[int]int{0: 1, window - 15: 2}[hold]
					c := &counts[(class+2)%3]
					pair, a, b := runs[0] > hold/15, runs[1] > hold/15, runs[2] > hold/15
					for i, is := range []bool{a && b, pair && !a && !b, !pair && a && b} {
						if is {
							c[i]++
							totals[i]++
							if i > 0 && os.Getenv("LIST") != "" {
								fmt.Println("PAGE", []string{"", "false", "lost"}[i], "delay", live, "skew", mostSkew, "window", window, kinds[host], "host", host, "threshold", threshold, "for", hold)
							}
						}
					}
				}
			}
		}
		line += fmt.Sprintf(" | %d:", window)
		for _, c := range counts {
			line += fmt.Sprintf(" %4d/%-4d", c[1], c[2])
		}
	}
	fmt.Println(line, "| due, false, lost", totals)
}

// TestSumOfBursts prints the sum of the rates of counters that each rise once, at evenly spread moments.
func TestSumOfBursts(t *testing.T) {
	for _, offset := range []float64{4, 11} {
		p := newPairedNode(t)
		for at := 200.5; at < 400; at++ {
			burst := func(now float64) float64 { return 1e6 + min(1, math.Floor(now/at)) }
			p.send("n", fmt.Sprint(at), p.preferred, burst, scrapeTimes(15, 0, 300)...)
			p.send("n", fmt.Sprint(at), p.other, burst, scrapeTimes(15, offset, 900)...)
		}
		for _, window := range []string{"30s", "1m"} {
			fmt.Println("SUM", offset, window, p.at(`min_over_time(sum(rate(n[`+window+`]))[90s:1s])`, 380), p.at(`max_over_time(sum(rate(n[`+window+`]))[90s:1s])`, 380))
		}
	}
}

// TestBurstLengths prints the bursts that are shown for too long or too briefly with wrong clocks.
func TestBurstLengths(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	p := newPairedNode(t)
	about := map[string]string{}
	for host := range 1500 {
		h := p.newRollingRestart(r, 15, r.Float64()*14-7)
		for i, moment := range h.moments {
			name := fmt.Sprint(host, " ", i)
			about[name] = fmt.Sprintf("burst %.1f skew %.1f", moment, h.skew)
			for _, half := range []string{p.preferred, p.other} {
				skew := map[string]float64{p.other: h.skew}[half]
				var times []float64
				about[name] += " |"
				for _, at := range h.scrapes[half] {
					if times = append(times, at+skew); at > moment-35 && at < moment+80 {
						about[name] += fmt.Sprintf(" %.1f", at+skew)
					}
				}
				p.send("n", name, half, func(at float64) float64 { return 1e6 + 100*min(1, math.Floor((at-skew)/moment)) }, times...)
			}
		}
	}
	for _, window := range []int{30, 60} {
		all := p.ruleValues(fmt.Sprintf("increase(n[%ds]) > 0", window), 150, 850, 0.5)
		long, short := 0, 0
		for _, s := range all {
			from, to := float64(s.Floats[0].T-epoch)/1000, float64(s.Floats[len(s.Floats)-1].T-epoch)/1000
			if to-from > float64(window) {
				long++
				fmt.Println("LONG", window, from, to, len(s.Floats), about[s.Metric.Get("host")])
			}
			if len(s.Floats) < 2*(window-15)-1 {
				short++
				fmt.Println("SHORT", window, from, to, len(s.Floats), about[s.Metric.Get("host")])
			}
		}
		fmt.Println("BURSTS", window, len(all), "long", long, "short", short)
	}
}

// TestBothMiss compares a pair whose halves both miss scrapes with each half as it was.
func TestBothMiss(t *testing.T) {
	for _, mostSkew := range []float64{0, 3, 7} {
		r := rand.New(rand.NewPCG(5, 6))
		p := newPairedNode(t)
		about := map[string]string{}
		for host := range 3000 {
			skew, moment, name := (r.Float64()*2-1)*mostSkew, 330+r.Float64()*120, fmt.Sprint(host)
			about[name] = fmt.Sprintf("burst %.1f skew %.1f", moment, skew)
			for n, half := range []string{p.preferred, p.other} {
				offset, skew := r.Float64()*15, skew*float64(n)
				var times []float64
				about[name] += " | missed"
				missing := []int{24 + r.IntN(6), 24 + r.IntN(6)}
				for i := range 60 {
					if at := math.Round((float64(i)*15+offset+skew)*1000) / 1000; i != missing[0] && i != missing[1] {
						times = append(times, at)
					} else {
						about[name] += fmt.Sprintf(" %.1f", at)
					}
				}
				even := func(at float64) float64 { return risingCounter(at - skew) }
				burst := func(at float64) float64 { return 1e6 + 100*min(1, math.Floor((at-skew)/moment)) }
				p.send("n", name, half, even, times...)
				p.send(fmt.Sprint("n", n), name, half, even, times...)
				p.send("b", name, half, burst, times...)
				p.send(fmt.Sprint("b", n), name, half, burst, times...)
			}
		}
		for _, expr := range []string{"-min_over_time(rate(n%s[1m])[8m:1s])", "max_over_time(increase(b%s[3m])[8m:1s])"} {
			of := func(half string) map[string]float64 {
				values := map[string]float64{}
				for _, s := range p.ruleValues(fmt.Sprintf(expr, half), 750, 750, 1) {
					values[s.Metric.Get("host")] = s.Floats[0].F
				}
				return values
			}
			pair, a, b := of(""), of("0"), of("1")
			worse, worseThanOne := 0, 0
			for host, v := range pair {
				if v > min(a[host], b[host])+0.03*math.Abs(v) {
					worseThanOne++
				}
				if v > max(a[host], b[host])+0.03*math.Abs(v) {
					if worse++; worse < 4 {
						fmt.Println("  WORSE", v, a[host], b[host], about[host])
					}
				}
			}
			fmt.Println("BOTH", mostSkew, expr, len(pair), worse, worseThanOne)
		}
	}
}
