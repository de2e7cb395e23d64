package promapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/prometheus/prometheus/storage"

	"github.com/harborlight/tidemark/internal/api/remoteread"
	"github.com/harborlight/tidemark/internal/query"
)

// remoteRead refuses to give an incomplete answer, since the protocol has no place for a warning.
func (a api) remoteRead(q *request) (*response, error) {
	o := q.options()
	request, err := a.decodeRead(q, o)
	if err != nil {
		return nil, err
	}
	selections, err := a.parseRead(q, &o, request.Queries)
	if err != nil {
		return nil, err
	}
	r := &response{}
	coverage, err := a.Engine.Points(q.ctx, q.tenant, selections, o,
		func(ctx context.Context, selected [][]storage.Series, grow func(int64) error) (err error) {
			r.remoteRead, err = request.Encode(ctx, selected, grow)
			return err
		})
	r.coverage = &coverage
	if err == nil && coverage.LacksOnlySecondWriters() {
		err = fmt.Errorf("%w: %s", query.ErrExecution, coverage.SecondWriters) // Asking again would not help.
	} else if err == nil && !coverage.Complete {
		err = errors.New(incomplete(&coverage))
	} else if err == nil && coverage.Behind != "" {
		err = errors.New(coverage.Behind)
	}
	return r, err
}

func (a api) decodeRead(q *request, o query.Options) (request remoteread.Request, _ error) {
	body, err := io.ReadAll(q.Body)
	memory, malformed := remoteread.DecodingBytes(body)
	q.err = cmp.Or(q.err, err, malformed)
	if q.err != nil {
		return request, q.err
	}
	err = a.Engine.Admit(q.ctx, q.tenant, o, memory, func(context.Context) { request, q.err = remoteread.Decode(body) })
	return request, cmp.Or(q.err, err)
}

func (a api) parseRead(q *request, o *query.Options, queries []remoteread.Query) (selections []query.Selection, _ error) {
	texts := make([]string, len(queries))
	for i := range queries {
		texts[i] = queries[i].Selector
	}
	err := a.Engine.Parsing(q.ctx, q.tenant, o, texts, func() error {
		selectors, err := query.ParseSelectors(texts)
		selections = selections[:0]
		for i, matchers := range selectors {
			selections = append(selections, query.Selection{
				Matchers: matchers, MinT: queries[i].MinT, MaxT: queries[i].MaxT, Adjoins: q.Header.Get("X-Tidemark-Adjoins") == "true",
			})
		}
		return err
	})
	return selections, err
}

// warnInHeaders gives the warnings of a complete remote read. To refuse it would keep the tenant from exporting what it has.
func warnInHeaders(h http.Header, c *query.Coverage) {
	const name = "X-Tidemark-Warning"
	if c.ExpiredUntil != 0 {
		h.Add(name, expired(c.ExpiredUntil))
	}
	for _, text := range appendWarnings(nil, query.TenantWarnings{Notice: c.Notice, Rejection: c.Rejection}, "") {
		// A metric's name may have bytes that a header may not.
		quoted := strconv.QuoteToASCII(text)
		h.Add(name, quoted[1:len(quoted)-1])
	}
}

func writeRemoteRead(w http.ResponseWriter, r *remoteread.Response) {
	size := 0
	for _, piece := range r.Pieces {
		size += len(piece)
	}
	w.Header().Set("Content-Length", strconv.Itoa(size))
	w.Header().Set("Content-Type", r.ContentType)
	if r.ContentEncoding != "" {
		w.Header().Set("Content-Encoding", r.ContentEncoding)
	}
	out := &stream{w: w}
	for _, piece := range r.Pieces {
		out.write(piece)
	}
}
