package reads

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"
)

// A result is what came of one query.
type result struct {
	Name string `json:"name"`
	Expr string `json:"expr"`
	// Series is how many the query selects, and Rows how many its answer has.
	Series int    `json:"series"`
	Rows   int    `json:"rows"`
	Path   string `json:"path,omitempty"`
	// A query that is Wrong or Refused is not timed.
	Wrong   string `json:"wrong,omitempty"`
	Refused string `json:"refused,omitempty"`
	// Unlike says why the peer was not timed: it refused, or answered some other question.
	Unlike string `json:"peer_unlike,omitempty"`
	Ours   timing `json:"tidemark"`
	Peer   timing `json:"peer"`
}

// A timing has medians, in milliseconds.
type timing struct {
	Wall      float64 `json:"wall_ms"`
	Processor float64 `json:"processor_ms"`
}

// A stopwatch times one query on one server.
type stopwatch struct {
	server          *server
	url             string
	wall, processor []time.Duration
}

// round repeats a quick query, so that reading the processor time costs little beside it.
func (w *stopwatch) round(ctx context.Context) error {
	const enough, most = 30 * time.Millisecond, 20
	var n, spent time.Duration
	before := w.server.processorTime()
	for ; spent < enough && n < most; n++ {
		_, took, err := w.server.call(ctx, http.MethodGet, w.url, "")
		if err != nil {
			return err
		}
		w.wall, spent = append(w.wall, took), spent+took
	}
	w.processor = append(w.processor, (w.server.processorTime()-before)/n)
	return nil
}

func (w *stopwatch) timing() timing {
	median := func(all []time.Duration) float64 {
		if len(all) == 0 {
			return 0
		}
		slices.Sort(all)
		return (all[(len(all)-1)/2] + all[len(all)/2]).Seconds() * 1000 / 2
	}
	return timing{median(w.wall), median(w.processor)}
}

// ourURL asks for a refusal in place of an incomplete answer.
func ourURL(q query) string {
	path, params := q.request(q.Expr)
	params.Set("partial_response", "false")
	return path + "?" + params.Encode()
}

// measure checks the first answer, which also warms each server up, and then times the two in turn.
func (r *run) measure(ctx context.Context, q query) (result, error) {
	res, err := r.check(ctx, q)
	if err != nil || res.Wrong != "" {
		return res, err
	}
	ours, theirs := stopwatch{server: r.ours, url: ourURL(q)}, stopwatch{server: r.peer}
	if r.peer != nil {
		theirs.url, res.Unlike = r.tryPeer(ctx, q, res.Rows)
	}
	for range r.rounds {
		if res.Refused == "" {
			res.Refused = text(ours.round(ctx))
		}
		if r.peer != nil && res.Unlike == "" {
			res.Unlike = text(theirs.round(ctx))
		}
	}
	if res.Refused == "" {
		res.Ours = ours.timing()
	}
	if res.Unlike == "" {
		res.Peer = theirs.timing()
	}
	return res, nil
}

func text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// check accepts the answer of either half of a pair.
func (r *run) check(ctx context.Context, q query) (result, error) {
	res := result{Name: q.name, Expr: q.Expr}
	var (
		body    []byte
		refusal error
	)
	// On a crowded machine a node may ask for another try, which is no refusal of the query.
	_ = await(ctx, func() error {
		body, _, refusal = r.ours.call(ctx, http.MethodGet, ourURL(q)+"&stats=all", "")
		if strings.HasPrefix(text(refusal), "503") {
			return refusal
		}
		return nil
	})
	got, path, malformed := parseAnswer(q, body)
	for i, ref := range r.references {
		want, err := ref.prepared(q)
		if err != nil {
			return res, err
		}
		res.Series, res.Rows, res.Path, res.Refused = want.Selected, len(want.Rows), path, text(refusal)
		if refusal != nil {
			break
		}
		wrong := cmp.Or(text(malformed), difference(q, got, want))
		if wrong == "" {
			res.Wrong = ""
			break
		}
		if i > 0 {
			wrong = "; by the other half, " + wrong
		}
		res.Wrong += wrong
	}
	return res, nil
}

// tryPeer takes the peer to have answered the same question if it has from half to twice as many rows. Its language may differ.
func (r *run) tryPeer(ctx context.Context, q query, rows int) (url, unlike string) {
	expr := q.Expr
	if r.victoriaMetrics != "" {
		expr = cmp.Or(q.MetricsQL, expr)
	}
	path, params := q.request(expr)
	url = path + "?" + params.Encode()
	body, _, err := r.peer.call(ctx, http.MethodGet, url, "")
	if err != nil {
		return url, err.Error()
	}
	got := bytes.Count(body, []byte(`"metric":`))
	if q.List != "" || got == 0 {
		a, _, _ := parseAnswer(q, body)
		got = len(a.Rows)
	}
	if 2*got < rows || got > 2*rows {
		return url, "its answer has another size"
	}
	return url, ""
}
