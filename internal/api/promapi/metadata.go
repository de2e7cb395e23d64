package promapi

import (
	"bytes"
	"context"
	"math"
	"slices"
	"strconv"

	"github.com/harborlight/tidemark/internal/api/rest"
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
	if err := q.narrow(a.Engine, rest.Match, given(q.Form, rest.Match)); err != nil {
		return nil, err
	}
	o := q.options()
	if q.err != nil {
		return nil, q.err
	}
	metric := q.Form.Get("metric")
	memory := int64(len(metric))
	if metric == "" {
		// The descriptions are held as a replica sent them, and decoded.
		memory = 2 * metadata.MaxTenantBytes
	}
	var found metadata.Answer
	err := a.Engine.Admit(q.ctx, q.tenant, o, memory, func(ctx context.Context) { found = a.Metadata.Lookup(ctx, q.tenant, metric) })
	if err != nil {
		return nil, err
	}
	r := &response{coverage: &query.Coverage{
		Complete: found.Complete, Missing: found.Missing, Watermark: a.Watermark(q.ctx, q.tenant),
	}}
	if a.IsStandby != nil && a.IsStandby(q.tenant) {
		r.coverage.Complete, r.coverage.Uncopied = false, "incomplete: this cluster is a standby, and copies no metadata"
	}
	all := found.Descriptions
	if !q.filter.IsZero() {
		ever := query.Search{MinT: math.MinInt64, MaxT: math.MaxInt64}
		metrics, err := a.Engine.LabelValues(q.ctx, q.tenant, model.MetricName, ever, o)
		if err != nil {
			return nil, err
		}
		if !metrics.Complete {
			r.coverage = &metrics.Coverage
		}
		all = slices.DeleteFunc(all, func(d model.Metadata) bool { return !describesAny(d, metrics.Items) })
	}
	slices.SortFunc(all, func(a, b model.Metadata) int { return bytes.Compare(a.Metric, b.Metric) })
	if limit > 0 && len(all) > limit {
		all = all[:limit]
		r.warnings = []string{truncated}
	}
	r.data = func(e *encoder) { sequence(e, "{", all, (*encoder).description, "}") }
	return r, nil
}

// describesAny reports whether one of some sorted metrics is of the family that d describes.
func describesAny(d model.Metadata, metrics []string) bool {
	return slices.ContainsFunc([]string{"", "_total", "_count", "_sum", "_bucket", "_info"}, func(suffix string) bool {
		_, found := slices.BinarySearch(metrics, string(d.Metric)+suffix)
		return found
	})
}

func (e *encoder) description(d model.Metadata) {
	e.text(string(d.Metric))
	e.raw(":")
	e.any([]object{{"type": d.Type.String(), "help": string(d.Help), "unit": string(d.Unit)}})
}
