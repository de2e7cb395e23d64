package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// queryTimeout is longer than any promise allows, so that a timeout means something.
const queryTimeout = 12 * time.Second

// reply is the body of a Prometheus query's answer.
type reply struct {
	Data     data
	Warnings []string
	Tidemark struct {
		Complete  bool
		Watermark float64
	}
}

type data struct{ Result []result }

type result struct {
	Metric map[string]string
	Value  *sample
	Values []sample
}

// UnmarshalJSON reads a listing as a result without points.
func (d *data) UnmarshalJSON(b []byte) error {
	type plain data
	if b[0] != '[' {
		return json.Unmarshal(b, (*plain)(d))
	}
	var listed []map[string]string
	err := json.Unmarshal(b, &listed)
	for _, ls := range listed {
		d.Result = append(d.Result, result{Metric: ls})
	}
	return err
}

type sample struct {
	t int64
	v float64
}

func (s *sample) UnmarshalJSON(b []byte) error {
	at, value, _ := strings.Cut(strings.Trim(string(b), "[]"), ",")
	t, errT := strconv.ParseFloat(strings.TrimSpace(at), 64)
	v, errV := strconv.ParseFloat(strings.Trim(value, " \t\r\n\""), 64)
	if math.IsNaN(v) || math.IsInf(v, 0) {
		v = -1 // as wrong as they are, and JSON can hold it
	}
	*s = sample{millis(t), v}
	return errors.Join(errT, errV)
}

func millis(seconds float64) int64 { return int64(math.Round(seconds * 1000)) }

func unix(ms int64) string { return strconv.FormatFloat(float64(ms)/1000, 'f', 3, 64) }

// status is the HTTP status behind an error of Call, or 0 if no reply came.
func status(err error) int {
	if refusal, ok := errors.AsType[*StatusError](err); ok {
		return refusal.Status
	}
	return 0
}

func (n *Nodes) query(ctx context.Context, node int, tenant, path string, params url.Values) (*reply, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var r reply
	if _, err := n.getJSON(ctx, node, path+"?"+params.Encode(), tenant, &r); err != nil {
		return nil, err
	}
	return &r, nil
}

// request is the API call that asks a question.
func request(q world.Question, strict bool) (path string, params url.Values) {
	params = url.Values{}
	if strict {
		params.Set("partial_response", "false")
	}
	if q.Shape == world.List {
		params.Set("match[]", q.PromQL())
		params.Set("start", unix(q.Begin()+1))
		params.Set("end", unix(q.End))
		return "/api/v1/series", params
	}
	params.Set("query", q.PromQL())
	if q.Steps == 1 {
		params.Set("time", unix(q.End))
		return "/api/v1/query", params
	}
	params.Set("start", unix(q.Begin()+q.Window))
	params.Set("end", unix(q.End))
	params.Set("step", fmt.Sprintf("%dms", q.Window))
	return "/api/v1/query_range", params
}

// answer puts a reply in the record's terms, keeping its order and its repeats.
func answer(w *world.World, q world.Question, r *reply) record.Answer {
	a := record.Answer{
		Complete:  r.Tidemark.Complete,
		Watermark: millis(r.Tidemark.Watermark),
		Warned:    warned(r.Warnings),
		OutOfDate: slices.ContainsFunc(r.Warnings, func(s string) bool { return strings.Contains(s, "out of date") }),
	}
	for _, result := range r.Data.Result {
		s, known := identify(w, q, result.Metric)
		if !known {
			s.Strange = fmt.Sprint(result.Metric)
		}
		if result.Value != nil {
			result.Values = append(result.Values, *result.Value)
		}
		for _, p := range result.Values {
			s.Times = append(s.Times, p.t)
			s.Values = append(s.Values, p.v)
		}
		a.Series = append(a.Series, s)
	}
	return a
}

func warned(warnings []string) bool {
	return slices.ContainsFunc(warnings, func(s string) bool { return strings.HasPrefix(s, "incomplete:") })
}

func identify(w *world.World, q world.Question, ls map[string]string) (record.Series, bool) {
	if q.Shape != world.Raw && q.Shape != world.List {
		key, ok := number(ls["host"]+ls["rack"], len(w.Hosts))
		return record.Series{Key: key}, ok && len(ls) == 1
	}
	host, hostOK := number(ls["host"], len(w.Hosts))
	slot, slotOK := number(ls["slot"], w.SeriesPerHost)
	if !hostOK || !slotOK {
		return record.Series{}, false
	}
	want := w.Labels(host, slot)
	differs := slices.ContainsFunc(want[:], func(l world.Label) bool { return ls[l.Name] != l.Value })
	return record.Series{Key: host, Slot: slot}, !differs && len(ls) == len(want)
}

func number(s string, below int) (int, bool) {
	n, err := strconv.Atoi(s)
	return n, err == nil && 0 <= n && n < below
}
