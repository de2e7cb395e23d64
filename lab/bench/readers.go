package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
	"github.com/harborlight/tidemark/lab/panel"
)

const (
	queryTimeout = 10 * time.Second
	openQueries  = 2000 // any more that fall due are timeouts at once
)

// deck lists each class as often as the mix says. Dealing from it shuffled, and not drawing
// at random, gives every run its share of the rare, heavy queries.
func deck(mix map[string]int) (classes []uint8, err error) {
	for name, weight := range mix {
		class := slices.Index(panel.Classes(), panel.Class(name))
		if class < 0 || weight < 0 {
			return nil, fmt.Errorf("--mix takes weights for %v, not %s=%d", panel.Classes(), name, weight)
		}
		classes = append(classes, slices.Repeat([]uint8{uint8(class)}, weight)...)
	}
	if len(classes) == 0 {
		return nil, fmt.Errorf("--mix needs a weight above 0")
	}
	slices.Sort(classes)
	return classes, nil
}

// read asks for dashboards at random moments, qps a second on average, until ctx ends.
// It then waits for the queries under way.
func (r *run) read(ctx context.Context, qps float64, deck []uint8) {
	var wg sync.WaitGroup
	defer wg.Wait()
	rng := rand.New(rand.NewPCG(r.fleet.Config.Seed, r.readers.Add(1)))
	classes := slices.Clone(deck)
	open := make(chan struct{}, openQueries)
	for i, due := 0, time.Now(); qps > 0; i++ {
		if i%len(classes) == 0 {
			rng.Shuffle(len(classes), func(i, j int) { classes[i], classes[j] = classes[j], classes[i] })
		}
		class := classes[i%len(classes)]
		p := r.panels.Draw(panel.Classes()[class], rng)
		due = due.Add(time.Duration(rng.ExpFloat64() / qps * float64(time.Second)))
		if !agents.Sleep(ctx, time.Until(due)) {
			return
		}
		e := event{at: due.UnixNano(), tenant: int32(p.Tenant.Index), class: class}
		since := due
		select {
		case open <- struct{}{}:
			wg.Go(func() {
				r.queries.add(r.dashboard(context.WithoutCancel(ctx), p, e, since))
				<-open
			})
		default:
			e.outcome = failed
			e.took = queryTimeout
			r.queries.add(e, "too many queries are under way")
		}
	}
}

// dashboard asks for a panel as Grafana would, on whole steps up to now, and checks the answer. It is timed from due,
// which unlike e.at has a monotonic reading, so that a correction of the machine's clock is not taken for latency.
func (r *run) dashboard(ctx context.Context, p panel.Panel, e event, due time.Time) (event, string) {
	step := r.span.Milliseconds() / 240
	end := time.Now().UnixMilli() / step * step
	steps := panel.Range{Start: end - 240*step, End: end, Step: step}
	known := r.expectation(p.Tenant)
	if r.dialect {
		known.Settled = 0
	}

	answer, arrived, err := r.system.query(ctx, p.Tenant, p.Query(), steps, queryTimeout)
	e.outcome, err = judge(answer, err, func() error { return p.Check(answer, steps, known) })
	if err != nil {
		e.took = queryTimeout
		return e, fmt.Sprintf("%s: %s: %v", p.Tenant.ID, p.Query(), err)
	}
	e.took = arrived.Sub(due)
	r.slowest.consider(e, p, answer.Stats)
	if r.part.of > 0 {
		r.waits.note(e, answer.Stats)
	}
	return e, ""
}

func judge(answer panel.Answer, err error, check func() error) (outcome, error) {
	if refusal, ok := errors.AsType[statusError](err); ok && isRetryable(refusal.status) {
		return refused, err
	}
	if err != nil {
		return failed, err
	}
	if answer.Incomplete {
		return refused, fmt.Errorf("marked incomplete: %q", answer.Warnings)
	}
	if err := check(); err != nil {
		return wrong, fmt.Errorf("WRONG ANSWER: %w", err)
	}
	return good, nil
}

func (r *run) expectation(t *fleet.Tenant) panel.Expectation {
	return panel.Expectation{Origin: r.origin, Settled: r.agents.Settled(t) - r.visibleLag.Milliseconds()}
}

// audit counts one metric's points in a tenant from k.Origin up to the settled time.
func (r *run) audit(ctx context.Context, t *fleet.Tenant, k panel.Expectation) {
	at := min(k.Settled-1, time.Now().UnixMilli())
	if at <= k.Origin {
		return
	}
	steps := panel.Range{Start: at, End: at, Step: 1000}
	for _, p := range panel.CountSeriesInPieces(t, "node_cpu_seconds_total", at-k.Origin+1) {
		began := time.Now()
		answer, _, err := r.system.query(ctx, t, p.Query(), steps, time.Minute)
		result, err := judge(answer, err, func() error { return p.Check(answer, steps, k) })
		r.audits.add(event{at: began.UnixNano(), took: time.Since(began), outcome: result}, fmt.Sprintf("audit of %s: %s: %v", t.ID, p.Query(), err))
	}
}

// probe measures the time to visibility: from a point's acknowledgement by one node to an
// answer from another that holds it.
func (r *run) probe(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for n := 0; agents.Sleep(ctx, 500*time.Millisecond); n++ {
		wg.Go(func() { r.probeOnce(ctx, r.fleet.Tenants[n%len(r.fleet.Tenants)], n) })
	}
}

func (r *run) probeOnce(ctx context.Context, t *fleet.Tenant, n int) {
	name := fmt.Sprint(n)
	at := time.Now().UnixMilli()
	encoder := agents.NewEncoder()
	encoder.AddPoint([]labels.Label{{Name: "__name__", Value: "bench_probe"}, {Name: "n", Value: name}}, at, float64(n))
	request := agents.Request{Tenant: t, Body: encoder.Finish(), Agent: "probe", Backfill: true, Timeout: queryTimeout}
	reply := r.client.Post(ctx, agents.Balanced, request)
	if !reply.Acknowledged() {
		return
	}
	e := event{at: reply.Ended.UnixNano()}
	problem := ""
	for pause := 50 * time.Millisecond; ; pause += pause / 2 {
		answer, _, err := r.system.query(ctx, t, `bench_probe{n="`+name+`"}`, panel.Range{Start: at, End: at, Step: 1000}, queryTimeout)
		e.took = time.Since(reply.Ended)
		if v, ok := answer.Last(); ok && v == float64(n) {
			break
		}
		if err == nil && !answer.Incomplete && r.system.tidemark {
			e.outcome = wrong
			problem = "WRONG ANSWER: a complete answer lacks a point that " + t.ID + " had had acknowledged"
			break
		}
		if e.took > time.Minute {
			e.outcome = failed
			problem = "an acknowledged point was still invisible after a minute"
			break
		}
		if !agents.Sleep(ctx, min(pause, time.Second)) {
			return
		}
	}
	r.probes.add(e, problem)
}
