package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/panel"
)

// downsampledTolerance is how far a sum of rates may be from the true one, if the answer says that it was downsampled.
const downsampledTolerance = 0.01

// A longQuery asks for the rate of all the counters, summed by region, over the end of the history.
type longQuery struct {
	span  time.Duration
	steps int64
	// window is the rate's range. With 0 it is Grafana's $__rate_interval: a step and a scrape.
	window time.Duration
}

func unixSeconds(ms int64) string { return strconv.FormatFloat(float64(ms)/1000, 'f', -1, 64) }

// ask times a query, and checks its answer. Its steps fall on no round time, and differ from call to call.
func (p *past) ask(ctx context.Context, q longQuery) (time.Duration, error) {
	step := q.span.Milliseconds() / q.steps
	step += rand.Int64N(step / 100)
	end := p.ended - 1 - rand.Int64N(step)
	steps := panel.Range{Start: end - q.steps*step, End: end, Step: step}
	window := q.window.Milliseconds()
	if window == 0 {
		window = step + p.fleet.Config.Interval.Milliseconds()
	}
	rates := panel.RatesByRegion(p.counters, longMetric, window)
	params := url.Values{"query": {rates.Query()}, "start": {unixSeconds(steps.Start)}, "end": {unixSeconds(end)}, "step": {unixSeconds(step)}}
	params.Set("resolution", "estimate")
	began := time.Now()
	body, err := p.system.call(ctx, http.MethodGet, p.system.nextURL()+"/api/v1/query_range?"+params.Encode(), p.counters.ID, "")
	took := time.Since(began)
	if err != nil {
		return took, err
	}
	answer, err := panel.ParseAnswer(body)
	known := panel.Expectation{Origin: p.began, Settled: p.ended}
	if answer.Downsampled {
		known.Tolerance = downsampledTolerance
	}
	_, err = judge(answer, err, func() error { return rates.Check(answer, steps, known) })
	return took, err
}

func (p *past) lastDay() longQuery { return longQuery{span: day, steps: 288, window: 5 * time.Minute} }

func (p *past) everything() longQuery {
	return longQuery{span: p.history, steps: min(720, int64(p.history/time.Hour))}
}

// measureReads begins with empty caches. The bucket is 30 ms away from here to the end of the run.
func (p *past) measureReads(ctx context.Context) error {
	if err := p.faultEverywhere(ctx, `{"bucket": "distant", "seconds": 86400}`); err != nil {
		return err
	}
	whole := fmt.Sprintf("%d series over %.0f days", p.historySeries, p.history.Hours()/24)
	for _, m := range []struct {
		name  string
		query longQuery
		times int
	}{
		{whole + ", cold", p.everything(), 1},
		// Each node has a cache of its own.
		{whole + ", warming", p.everything(), 2 * p.nodes},
		{whole + ", warm", p.everything(), 11},
		{fmt.Sprintf("%d series over a day, warming", p.historySeries), p.lastDay(), 2 * p.nodes},
		{fmt.Sprintf("%d series over a day, warm", p.historySeries), p.lastDay(), 11},
	} {
		if err := p.repeat(m.name, m.times, func() (time.Duration, error) { return p.ask(ctx, m.query) }); err != nil {
			return err
		}
	}
	for _, span := range []time.Duration{time.Hour, min(30*day, p.history)} {
		for _, path := range []string{"labels", "label/__name__/values", "label/pod/values"} {
			name := fmt.Sprintf("%s for %.0f h, with %d dead series", path, span.Hours(), p.deadSeries)
			if err := p.repeat(name, 21, func() (time.Duration, error) { return p.list(ctx, path, span) }); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *past) repeat(name string, times int, call func() (time.Duration, error)) error {
	var durations []time.Duration
	for range times {
		took, err := call()
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		durations = append(durations, took)
	}
	l := spread(durations)
	if times > 1 {
		p.note(l.P50, "%s: median of %d, ms", name, times)
	}
	p.note(l.Max, "%s: slowest, ms", name)
	return nil
}

// list times a listing of the pods' labels over the end of the history, and checks it.
func (p *past) list(ctx context.Context, path string, span time.Duration) (time.Duration, error) {
	from := p.ended - span.Milliseconds()
	began := time.Now()
	got, err := p.listing(ctx, path, from)
	took := time.Since(began)
	if err != nil {
		return took, err
	}
	first := p.podsBefore(from)
	end := p.podsBefore(p.ended)
	switch {
	case path == "labels" && slices.Equal(got, []string{"__name__", "namespace", "pod"}):
	case path == "label/__name__/values" && len(got) == seriesPerPod:
	// A listing knows a series' span to the minute, so it may begin with a few earlier pods.
	case path == "label/pod/values" && int64(len(got)) >= end-first && int64(len(got)) <= end-p.podsBefore(from-2*time.Minute.Milliseconds()):
		for n := first; n < end; n++ {
			if got[int64(len(got))-(end-n)] != podName(n) {
				return took, fmt.Errorf("WRONG ANSWER: it lacks %s", podName(n))
			}
		}
	default:
		return took, fmt.Errorf("WRONG ANSWER: it has %d entries", len(got))
	}
	return took, nil
}

func (p *past) listing(ctx context.Context, path string, from int64) ([]string, error) {
	params := url.Values{"start": {unixSeconds(from)}, "end": {unixSeconds(p.ended)}, "partial_response": {"false"}}
	body, err := p.system.call(ctx, http.MethodGet, p.system.nextURL()+"/api/v1/"+path+"?"+params.Encode(), p.pods.ID, "")
	if err != nil {
		return nil, err
	}
	var reply struct{ Data []string }
	err = json.Unmarshal(body, &reply)
	return reply.Data, err
}

// upkeep deletes the pods' tenant, which makes the leaders seal at once and then build every block again, since all have
// some of its points. Meanwhile a long query is asked every two seconds.
func (a *scenarioRun) upkeep() error {
	p := a.past
	built := p.scrape(a.ctx)[blocksWritten]
	if _, err := a.system.operate(a.ctx, http.MethodDelete, "/admin/tenants/"+p.pods.ID, "", ""); err != nil {
		return err
	}
	if left, err := p.listing(a.ctx, "labels", p.began); err != nil || len(left) > 0 {
		return fmt.Errorf("the deleted tenant has the labels %v: %v", left, err)
	}
	var durations []time.Duration
	for i := 0; agents.Sleep(a.during, 2*time.Second); i++ {
		took, err := p.ask(a.ctx, []longQuery{p.lastDay(), p.everything()}[i%2])
		if err != nil {
			return err
		}
		durations = append(durations, took)
	}
	a.phase.Figures["long_queries"] = float64(len(durations))
	a.phase.Figures["slowest_long_query_ms"] = spread(durations).Max
	a.phase.Figures["blocks_built_mb"] = round((p.scrape(a.ctx)[blocksWritten] - built) / 1e6)
	return nil
}
