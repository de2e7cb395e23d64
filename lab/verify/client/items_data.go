package client

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// retention is that of the stores' tenants, and the shortest that a tenant can have.
const retention = 24 * time.Hour

// itemMetric names the series that stand for items. Each has one point, whose value is the item's number.
const itemMetric = "verify_item"

func (it *Items) dashboards() store {
	const path = "/api/v1/dashboards"
	tenant := it.tenant(record.Dashboards)
	add := func(ctx context.Context, node, number int) error {
		return it.nodes.sendJSON(ctx, node, http.MethodPut, fmt.Sprint(path, "/d", number), tenant, map[string]string{"title": strconv.Itoa(number)})
	}
	remove := func(ctx context.Context, node, number int) error {
		return it.nodes.delete(ctx, node, fmt.Sprint(path, "/d", number), tenant)
	}
	list := func(ctx context.Context, node int) (numbers []int, marked bool, err error) {
		var dashboards struct{ Data []struct{ Title string } }
		header, err := it.nodes.getJSON(ctx, node, path, tenant, &dashboards)
		for _, d := range dashboards.Data {
			numbers = append(numbers, itemNumber(d.Title))
		}
		return numbers, header.Get("X-Tidemark-Stale") == "true", err
	}
	return store{name: record.Dashboards, backlog: itemsAtOnce, add: add, remove: remove, views: map[string]view{"list": list}}
}

// writeItem sends an item's point with an exemplar, and reports whether that was stored as well.
func (it *Items) writeItem(ctx context.Context, node int, tenant string, number int, at time.Time) (withExemplar bool, err error) {
	request := writev2.Request{
		Symbols: []string{"", "__name__", itemMetric, "item", strconv.Itoa(number)},
		Timeseries: []writev2.TimeSeries{{
			LabelsRefs: []uint32{1, 2, 3, 4},
			Samples:    []writev2.Sample{{Timestamp: at.UnixMilli(), Value: float64(number)}},
			Exemplars:  []writev2.Exemplar{{LabelsRefs: []uint32{3, 4}, Timestamp: at.UnixMilli(), Value: float64(number)}},
		}},
	}
	raw, _ := request.Marshal() // plain values
	format := formats[world.RemoteWrite2]
	header, _, err := it.nodes.exchange(ctx, node, http.MethodPost, format.path, tenant, format.header, s2.EncodeSnappy(nil, raw))
	return header.Get("X-Prometheus-Remote-Write-Exemplars-Written") == "1", err
}

func (it *Items) exemplars() store {
	tenant := it.tenant(record.Exemplars)
	add := func(ctx context.Context, node, number int) error {
		withExemplar, err := it.writeItem(ctx, node, tenant, number, it.now())
		if err == nil && !withExemplar {
			return errors.New("the point was stored without its exemplar")
		}
		return err
	}
	remove := func(ctx context.Context, node, number int) error {
		match := url.QueryEscape(fmt.Sprintf(`%s{item="%d"}`, itemMetric, number))
		_, err := it.nodes.Call(ctx, node, http.MethodPost, "/api/v1/admin/tsdb/delete_series?match[]="+match, tenant, nil)
		return err
	}
	return store{name: record.Exemplars, backlog: itemsAtOnce, add: add, remove: remove, views: map[string]view{
		"exemplars":     it.listExemplars,
		"label values":  it.listLabelValues,
		"sampled read":  it.remoteRead(prompb.ReadRequest_SAMPLES, sampledItems),
		"streamed read": it.remoteRead(prompb.ReadRequest_STREAMED_XOR_CHUNKS, streamedItems),
	}}
}

func (it *Items) listExemplars(ctx context.Context, node int) (numbers []int, marked bool, err error) {
	var answer struct {
		Data []struct {
			Exemplars []struct{ Labels map[string]string }
		}
		Warnings []string
	}
	_, err = it.nodes.getJSON(ctx, node, "/api/v1/query_exemplars?query="+itemMetric, it.tenant(record.Exemplars), &answer)
	for _, series := range answer.Data {
		for _, e := range series.Exemplars {
			numbers = append(numbers, itemNumber(e.Labels["item"]))
		}
	}
	return numbers, warned(answer.Warnings), err
}

func (it *Items) listLabelValues(ctx context.Context, node int) (numbers []int, marked bool, err error) {
	var answer struct{ Data, Warnings []string }
	_, err = it.nodes.getJSON(ctx, node, "/api/v1/label/item/values", it.tenant(record.Exemplars), &answer)
	for _, value := range answer.Data {
		numbers = append(numbers, itemNumber(value))
	}
	return numbers, warned(answer.Warnings), err
}

// remoteRead is never marked, since its protocol has no way to say so.
func (it *Items) remoteRead(kind prompb.ReadRequest_ResponseType, decode func([]byte) ([]int, error)) view {
	return func(ctx context.Context, node int) (numbers []int, marked bool, err error) {
		request := prompb.ReadRequest{AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{kind}, Queries: []*prompb.Query{{
			StartTimestampMs: it.w.Start - time.Minute.Milliseconds(),
			EndTimestampMs:   it.now().Add(time.Minute).UnixMilli(),
			Matchers:         []*prompb.LabelMatcher{{Name: "__name__", Value: itemMetric}},
		}}}
		raw, _ := request.Marshal() // plain values
		body, err := it.nodes.Call(ctx, node, http.MethodPost, "/api/v1/read", it.tenant(record.Exemplars), s2.EncodeSnappy(nil, raw))
		if err != nil {
			return nil, false, err
		}
		numbers, err = decode(body)
		return numbers, false, garbled(err)
	}
}

func sampledItems(body []byte) (numbers []int, err error) {
	raw, err := s2.Decode(nil, body)
	if err != nil {
		return nil, err
	}
	var response prompb.ReadResponse
	err = response.Unmarshal(raw)
	for _, result := range response.Results {
		for _, series := range result.Timeseries {
			for _, point := range series.Samples {
				numbers = append(numbers, int(point.Value))
			}
		}
	}
	return numbers, err
}

// streamedItems reads frames, each of which is a length, a checksum of four bytes and a message.
func streamedItems(body []byte) (numbers []int, err error) {
	for len(body) > 0 {
		size, n := binary.Uvarint(body)
		if n <= 0 || len(body) < n+4 || uint64(len(body)-n-4) < size {
			return nil, io.ErrUnexpectedEOF
		}
		var frame prompb.ChunkedReadResponse
		if err := frame.Unmarshal(body[n+4:][:size]); err != nil {
			return nil, err
		}
		body = body[n+4:][size:]
		for _, series := range frame.ChunkedSeries {
			for _, l := range series.Labels {
				if l.Name == "item" && len(series.Chunks) > 0 {
					numbers = append(numbers, itemNumber(l.Value))
				}
			}
		}
	}
	return numbers, nil
}

// queryItems lists the items whose points a query returns. It looks back well beyond the retention.
func (it *Items) queryItems(ctx context.Context, node int, tenant string) (numbers []int, marked bool, err error) {
	query := fmt.Sprintf("last_over_time(%s[%s])", itemMetric, 2*retention)
	answer, err := it.nodes.query(ctx, node, tenant, "/api/v1/query", url.Values{"query": {query}, "time": {unix(it.now().UnixMilli())}})
	if err != nil {
		return nil, false, err
	}
	for _, series := range answer.Data.Result {
		numbers = append(numbers, itemNumber(series.Metric["item"]))
	}
	return numbers, !answer.Tidemark.Complete, nil
}

// expiring writes points that have a few minutes left, which is long enough to be sealed if blocks are short.
func (it *Items) expiring() store {
	tenant := it.tenant(record.Expiring)
	add := func(ctx context.Context, node, number int) error {
		_, err := it.writeItem(ctx, node, tenant, number, it.now().Add(record.ExpiresAfter-retention))
		return err
	}
	list := func(ctx context.Context, node int) ([]int, bool, error) { return it.queryItems(ctx, node, tenant) }
	return store{name: record.Expiring, add: add, views: map[string]view{"query": list}}
}

// tenants deletes a tenant after each point, and uses its name again. A deletion that
// has failed may still take a later tenant with it, so the next item then gets a new name.
func (it *Items) tenants() store {
	var generation atomic.Int64
	var spoiled bool
	tenant := func() string { return fmt.Sprint(it.tenant(record.Tenants), "-", generation.Load()) }
	add := func(ctx context.Context, node, number int) error {
		if spoiled {
			generation.Add(1)
			spoiled = false
		}
		_, err := it.writeItem(ctx, node, tenant(), number, it.now())
		return err
	}
	remove := func(ctx context.Context, node, _ int) error {
		err := it.nodes.delete(ctx, node, "/admin/tenants/"+tenant(), "")
		spoiled = spoiled || err != nil
		return err
	}
	list := func(ctx context.Context, node int) ([]int, bool, error) { return it.queryItems(ctx, node, tenant()) }
	return store{name: record.Tenants, sweeping: true, add: add, remove: remove, views: map[string]view{"query": list}}
}
