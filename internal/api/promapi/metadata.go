package promapi

import (
	"bytes"
	"context"
	"slices"
	"strconv"

	"github.com/harborlight/tidemark/internal/partition/glossary"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/series"
)

// Glossary knows what metrics mean. *glossary.Clerk is one.
type Glossary interface {
	Lookup(ctx context.Context, tenant, metric string) glossary.Answer
}

// metadata takes a negative limit for none, as Prometheus does here and nowhere else.
func (a api) metadata(q *request) (*response, error) {
	limit := -1
	if text := q.Form.Get("limit"); text != "" {
		var err error
		if limit, err = strconv.Atoi(text); err != nil {
			q.fail("limit", "%q is not a whole number", text)
		}
	}
	if q.err != nil {
		return nil, q.err
	}
	found := a.Glossary.Lookup(q.ctx, q.tenant, q.Form.Get("metric"))
	r := &response{coverage: &query.Coverage{
		Complete: found.Complete, Missing: found.Missing, Watermark: a.Watermark(q.ctx, q.tenant),
	}}
	all := found.Descriptions
	if limit > 0 && len(all) > limit {
		slices.SortFunc(all, func(a, b series.Description) int { return bytes.Compare(a.Metric, b.Metric) })
		all, r.warnings = all[:limit], []string{truncated}
	}
	byMetric := object{}
	for _, d := range all {
		byMetric[string(d.Metric)] = []object{{"type": d.Type.String(), "help": string(d.Help), "unit": string(d.Unit)}}
	}
	r.data = value(byMetric)
	return r, nil
}
