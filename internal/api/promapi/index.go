package promapi

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/common/model"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/shard"
)

func (a api) series(q *request) (*response, error) {
	q.require("match[]")
	search, o, err := q.search(a.Engine)
	if err != nil {
		return nil, err
	}
	list, err := a.Engine.Series(q.ctx, q.tenant, search, o)
	return listed(list, err, (*encoder).encodedLabels)
}

func (a api) labelNames(q *request) (*response, error) {
	search, o, err := q.search(a.Engine)
	if err != nil {
		return nil, err
	}
	list, err := a.Engine.LabelNames(q.ctx, q.tenant, search, o)
	return listed(list, err, (*encoder).text)
}

func (a api) labelValues(q *request) (*response, error) {
	name := q.PathValue("name")
	if strings.HasPrefix(name, "U__") {
		name = model.UnescapeName(name, model.ValueEncodingEscaping)
	}
	if !utf8.ValidString(name) {
		q.fail("name", "%q is not valid UTF-8", name)
	}
	search, o, err := q.search(a.Engine)
	if err != nil {
		return nil, err
	}
	list, err := a.Engine.LabelValues(q.ctx, q.tenant, name, search, o)
	return listed(list, err, (*encoder).text)
}

func listed[T ~string | ~[]byte](found *query.List[T], err error, encode func(*encoder, T)) (*response, error) {
	if err != nil {
		return nil, err
	}
	size := func(item T) int { return len(item) + len(`"",`) }
	r := &response{coverage: &found.Coverage, data: func(e *encoder) { list(e, found.Items, size, encode) }}
	if found.Truncated {
		r.warnings = []string{truncated}
	}
	return r, nil
}

func (a api) cardinality(q *request) (*response, error) {
	const defaultRows = 10
	rows := cmp.Or(q.limit(), defaultRows)
	if err := q.narrow(a.Engine, rest.Match, given(q.Form, rest.Match)); err != nil {
		return nil, err
	}
	o := q.options()
	if q.err != nil {
		return nil, q.err
	}
	c, err := a.Engine.Cardinality(q.ctx, q.tenant, rows, o)
	if err != nil {
		return nil, err
	}
	tables := object{
		"headStats": object{
			"numSeries": c.Series, "numLabelPairs": c.Pairs, "chunkCount": 0, "minTime": 0, "maxTime": 0,
		},
		"seriesCountByMetricName":     table(c.SeriesByMetric),
		"seriesCountByLabelValuePair": table(c.SeriesByPair),
		"labelValueCountByLabelName":  table(c.ValuesByLabel),
		"memoryInBytesByLabelName":    table(c.BytesByLabel),
	}
	// Which series are new is known only of the tenant as a whole.
	if q.filter.IsZero() {
		tables["newSeriesCountByMetricName"] = table(c.NewSeriesByMetric)
		tables["newValueCountByLabelName"] = table(c.NewValuesByLabel)
	}
	return &response{coverage: &c.Coverage, data: value(tables)}, nil
}

func table(counts []shard.Count) []object {
	rows := make([]object, len(counts))
	for i, c := range counts {
		rows[i] = object{"name": c.Name, "value": c.Count}
	}
	return rows
}
