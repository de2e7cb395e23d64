package promapi

import (
	"bytes"
	"context"
	"slices"
	"strconv"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/metadata"
	"github.com/harborlight/tidemark/internal/query"
)

// MetadataStore knows what metrics mean. *metadata.Service is one.
type MetadataStore interface {
	Lookup(ctx context.Context, tenant, metric string) metadata.Answer
}

// metadata takes a negative limit for none, as Prometheus does here and nowhere else.
func (a api) metadata(q *request) (*response, error) {
	limit := -1
	if text := q.Form.Get("limit"); text != "" {
		var err error
		limit, err = strconv.Atoi(text)
		if err != nil {
			q.fail("limit", "%q is not a whole number", text)
		}
	}
	if q.err != nil {
		return nil, q.err
	}
	found := a.Metadata.Lookup(q.ctx, q.tenant, q.Form.Get("metric"))
	r := &response{coverage: &query.Coverage{
		Complete: found.Complete, Missing: found.Missing, Watermark: a.Watermark(q.ctx, q.tenant),
	}}
	all := found.Descriptions
	if limit > 0 && len(all) > limit {
		slices.SortFunc(all, func(a, b model.Metadata) int { return bytes.Compare(a.Metric, b.Metric) })
		all = all[:limit]
		r.warnings = []string{truncated}
	}
	byMetric := object{}
	for _, d := range all {
		byMetric[string(d.Metric)] = []object{{"type": d.Type.String(), "help": string(d.Help), "unit": string(d.Unit)}}
	}
	r.data = value(byMetric)
	return r, nil
}
