package promapi

import (
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rpc"
)

// maxAnnotations bounds the warnings of one answer, and its infos.
const maxAnnotations = 10

func (a api) query(q *request) (*response, error) {
	q.require("query")
	var doubt error
	if a.Doubt != nil && q.Form.Get("time") == "" {
		doubt = a.Doubt(q.ctx, q.tenant)
	}
	at := q.millis("time", a.Clock.Now().UnixMilli())
	limit := q.limit()
	o := q.options()
	if q.err != nil {
		return nil, q.err
	}
	answer, err := a.Engine.Instant(q.ctx, q.tenant, q.Form.Get("query"), time.UnixMilli(at), o)
	if err != nil {
		return nil, err
	}
	r := q.result(answer, limit)
	if r.coverage.Complete && concerns(doubt, q.Form.Get("query"), o) {
		r.coverage.Complete, r.doubt = false, doubt
	}
	return r, nil
}

func (a api) queryRange(q *request) (*response, error) {
	q.require("query", "start", "end", "step")
	start := q.millis("start", 0)
	end := q.millis("end", 0)
	step := q.duration("step")
	limit := q.limit()
	o := q.options()
	if q.err != nil {
		return nil, q.err
	}
	answer, err := a.Engine.Range(q.ctx, q.tenant, q.Form.Get("query"), time.UnixMilli(start), time.UnixMilli(end), step, o)
	if err != nil {
		return nil, err
	}
	return q.result(answer, limit), nil
}

func (q *request) result(a *query.Answer, limit int) *response {
	r := &response{coverage: &a.Coverage}
	r.warnings, r.infos = a.Warnings.AsStrings(q.Form.Get("query"), maxAnnotations, maxAnnotations)
	if a.Late != "" {
		r.warnings = append(r.warnings, rpc.Anonymize(a.Late))
	}
	switch v := a.Value.(type) {
	case promql.Vector:
		a.Value = cut(v, limit, r)
	case promql.Matrix:
		a.Value = cut(v, limit, r)
	}
	r.data = func(e *encoder) {
		e.raw(`{"resultType":"` + string(a.Value.Type()) + `","result":`)
		e.value(a.Value)
		if q.Form.Get("stats") != "" {
			e.raw(`,"stats":`)
			e.any(describe(a.Stats))
		}
		e.raw("}")
	}
	return r
}

func cut[S ~[]E, E any](items S, limit int, r *response) S {
	if limit == 0 || len(items) <= limit {
		return items
	}
	r.warnings = append(r.warnings, truncated)
	return items[:limit]
}

type object = map[string]any

// describe gives Prometheus's own fields where they apply, for tools that read
// them, and then the calls to the nodes. Times are in seconds.
func describe(s query.Stats) object {
	calls := make([]object, len(s.Calls))
	for i, c := range s.Calls {
		calls[i] = object{
			"node": c.Node, "partitions": c.Partitions, "why": c.Why, "outcome": c.Outcome,
			"start": c.Start.Seconds(), "took": c.Took.Seconds(),
			"behind": c.Behind.Seconds(), "queued": c.Queued.Seconds(), "busy": c.Busy.Seconds(),
			"series": c.Series, "points": c.Points, "bytes": c.Bytes,
		}
	}
	evaluation := s.Total - s.Probe - s.Queue - s.Fetch
	return object{
		"timings": object{
			"execTotalTime": s.Total.Seconds(), "execQueueTime": s.Queue.Seconds(),
			"evalTotalTime": (s.Total - s.Queue).Seconds(), "queryPreparationTime": (s.Probe + s.Fetch).Seconds(),
			"innerEvalTime": evaluation.Seconds(), "probeTime": s.Probe.Seconds(), "fetchTime": s.Fetch.Seconds(),
		},
		"samples": object{"totalQueryableSamples": s.Points, "totalSeries": s.Series, "reusedSteps": s.ReusedSteps},
		"path":    s.Path,
		"calls":   calls,
	}
}
