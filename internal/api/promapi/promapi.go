// Package promapi serves the reading half of Prometheus's HTTP API, and its delete_series.
//
// Every answer that holds data says how far it can be trusted, in a top-level
// "tidemark" field. An incomplete one also has a warning that starts with
// "incomplete:", or is refused with 503 if the client sent partial_response=false.
package promapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/api/remoteread"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/maintenance/losses"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/scheduler"
)

// Engine answers the queries. *query.Engine is one.
type Engine interface {
	Parsing(ctx context.Context, tenant string, o *query.Options, texts []string, parse func() error) error
	ParsingLarge(ctx context.Context, tenant string, o *query.Options, texts []string, parse func() error) error
	Instant(ctx context.Context, tenant, expr string, at time.Time, o query.Options) (*query.Answer, error)
	Range(ctx context.Context, tenant, expr string, start, end time.Time, step time.Duration, o query.Options) (*query.Answer, error)
	Series(ctx context.Context, tenant string, s query.Search, o query.Options) (*query.List[model.Labels], error)
	LabelNames(ctx context.Context, tenant string, s query.Search, o query.Options) (*query.List[string], error)
	LabelValues(ctx context.Context, tenant, name string, s query.Search, o query.Options) (*query.List[string], error)
	Exemplars(ctx context.Context, tenant string, s query.Search, o query.Options) (*query.List[model.Exemplar], error)
	Points(ctx context.Context, tenant string, s []query.Selection, o query.Options, consume query.PointsConsumer) (query.Coverage, error)
	Cardinality(ctx context.Context, tenant string, rows int, o query.Options) (*query.Cardinality, error)
	CheckStored(ctx context.Context, tenant string, selectors [][]*labels.Matcher) error
	Admit(ctx context.Context, tenant string, o query.Options, bytes int64, f func(context.Context)) error
}

// Config configures the routes.
type Config struct {
	Engine    Engine
	Metadata  MetadataStore
	Deleter   Deleter
	Scheduler *scheduler.Scheduler
	// Watermark gives a tenant's, or 0, for the answers that do not come from the Engine.
	Watermark func(ctx context.Context, tenant string) int64
	Clock     clock.Clock
	// Doubt, if set, returns why Clock may be wrong for a tenant. It may first wait for that to pass.
	Doubt func(ctx context.Context, tenant string) error
	// IsStandby, if set, reports whether a tenant is a copy of another cluster's.
	IsStandby func(tenant string) bool
	// HasNotes, if set, reports whether a copy of a tenant needs more than its samples.
	HasNotes func(tenant string) bool
	// Version names this build.
	Version string
}

type api struct {
	Config
	helpers  chan struct{}
	chunks   *chunks
	deleting *scheduler.Queue
}

// Routes returns the endpoints.
func Routes(cfg Config) []rest.Route {
	a := api{cfg, make(chan struct{}, runtime.GOMAXPROCS(0)/2), &chunks{}, cfg.Scheduler.NewQueue(scheduler.QueueConfig{})}
	var routes []rest.Route
	for _, e := range []struct {
		path  string
		serve func(*request) (*response, error)
	}{
		{"query", withoutMatch(a.query)},
		{"query_range", withoutMatch(a.queryRange)},
		{"query_exemplars", withoutMatch(a.exemplars)},
		{"series", a.series},
		{"labels", a.labelNames},
		{"label/{name}/values", a.labelValues},
		{"metadata", a.metadata},
		{"format_query", a.formatQuery},
		{"parse_query", a.parseQuery},
		{"status/tsdb", a.cardinality},
		{"status/buildinfo", a.buildInfo},
	} {
		for _, method := range []string{http.MethodGet, http.MethodPost} {
			routes = append(routes, rest.Route{
				Pattern: method + " /api/v1/" + e.path, Scope: rest.Read, Serve: a.handler(e.serve), TakesFilters: true,
				TakesTenants: slices.Contains([]string{"query", "query_range", "series", "labels", "label/{name}/values", "status/buildinfo"}, e.path),
			})
		}
	}
	for _, method := range []string{http.MethodPost, http.MethodPut} {
		routes = append(routes, rest.Route{
			Pattern: method + " /api/v1/admin/tsdb/delete_series", Scope: rest.Delete, Serve: a.handler(a.deleteSeries),
			TakesFilters: true,
		})
	}
	read := a.handler(withoutMatch(a.remoteRead))
	return append(routes, rest.Route{
		Pattern: "POST /api/v1/read", Scope: rest.Read, TakesFilters: true,
		Serve: func(w http.ResponseWriter, r *http.Request, tenant string) {
			w.Header().Set(client.NotesHeader, strconv.FormatBool(cfg.HasNotes != nil && cfg.HasNotes(tenant)))
			read(w, r, tenant)
		},
	})
}

// response is a successful answer.
type response struct {
	data            func(*encoder)
	warnings, infos []string
	coverage        *query.Coverage // nil if the answer holds no data
	// doubt is why the query's time may be wrong, if that is all that makes the answer incomplete.
	doubt error
	// remoteRead, if set, is the whole answer.
	remoteRead *remoteread.Response
}

func value(v any) func(*encoder) { return func(e *encoder) { e.any(v) } }

const truncated = "results truncated due to limit"

// statusClientGone is what proxies log for a request that its client gave up.
const statusClientGone = 499

func (a api) handler(serve func(*request) (*response, error)) func(http.ResponseWriter, *http.Request, string) {
	return func(w http.ResponseWriter, r *http.Request, tenant string) {
		// The answer's memory is the tenant's until it has been sent.
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		q := a.newRequest(ctx, w, r, tenant)
		partial := q.boolean("partial_response", true)
		var answer *response
		err := q.readFilter(a.Engine)
		if err == nil {
			answer, err = serve(q)
		}
		if _, isBound := rest.SelectorOf(r); isBound && answer != nil {
			answer.nameNoOtherSeries()
		}
		switch _, tooLarge := errors.AsType[*http.MaxBytesError](err); {
		case tooLarge:
			rest.Fail(w, http.StatusRequestEntityTooLarge, "the request is over %d bytes", maxForm)
		case err != nil && q.err != nil, errors.Is(err, query.ErrBadQuery):
			rest.Fail(w, http.StatusBadRequest, "%v", err)
		case errors.Is(err, query.ErrLimit), errors.Is(err, query.ErrExecution):
			rest.Fail(w, http.StatusUnprocessableEntity, "%v", err)
		case losses.IsRefusal(err):
			rest.Fail(w, http.StatusConflict, "%v", err)
		case errors.Is(err, context.Canceled):
			rest.Fail(w, statusClientGone, "the query was cancelled")
		case err != nil:
			rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
		case answer == nil:
			w.WriteHeader(http.StatusNoContent)
		case answer.remoteRead != nil:
			warnInHeaders(w.Header(), answer.coverage)
			writeRemoteRead(w, answer.remoteRead)
		case !partial && answer.coverage != nil && !answer.coverage.Complete:
			rest.Fail(w, http.StatusServiceUnavailable, "%s", answer.whyIncomplete())
		default:
			write(&stream{w: w, helpers: a.helpers, gzip: acceptsGzip(r)}, answer)
		}
	}
}

func (r *response) whyIncomplete() string {
	if r.doubt != nil {
		return "incomplete: the query names no time, and may have been evaluated at a wrong one: " + r.doubt.Error()
	}
	return incomplete(r.coverage)
}

func incomplete(c *query.Coverage) string {
	if c.LacksOnlySecondWriters() {
		return c.SecondWriters
	}
	if len(c.Missing) == 0 && c.Uncopied != "" {
		return c.Uncopied
	}
	if len(c.Missing) == 0 && c.RecoveredAt == 0 {
		return "incomplete: the catalog cannot be reached to learn which partitions this tenant has; points may be missing or out of date"
	}
	// A failure comes before a recovery, since it is news.
	failed := slices.DeleteFunc(slices.Clone(c.Missing), func(p model.Partition) bool { return slices.Contains(c.Recovered, p) })
	if len(failed) == 0 {
		what := "points of the partitions " + listOf(c.Missing)
		if len(c.Missing) == 0 {
			what = "this tenant"
		}
		return fmt.Sprintf(query.RecoveryWarning+" at %s may have lost %s; once all that can be has been restored, "+
			"an administrator ends this mark by setting loss_accepted_until=%d", time.UnixMilli(c.RecoveredAt).UTC().Format(time.RFC3339), what, c.RecoveredAt/1000)
	}
	list := listOf(failed)
	lack := "no working majority of replicas"
	const unreadable = "no replica that can be read (a file is damaged, the bucket is not answering, or all are far behind)"
	if len(c.Unreadable) == len(failed) {
		lack = unreadable
	} else if len(c.Unreadable) > 0 {
		lack += ", or " + unreadable
	}
	if len(failed) == 1 {
		return "incomplete: partition " + list + " has " + lack + "; its points may be missing or out of date"
	}
	return "incomplete: partitions " + list + " have " + lack + "; their points may be missing or out of date"
}

func listOf(partitions []model.Partition) string {
	const named = 32
	list := strings.Trim(strings.ReplaceAll(fmt.Sprint(partitions[:min(len(partitions), named)]), " ", ", "), "[]")
	if len(partitions) > named {
		list += fmt.Sprintf(" and %d more", len(partitions)-named)
	}
	return list
}

func (a api) buildInfo(q *request) (*response, error) {
	return &response{data: value(map[string]string{
		"application": "Tidemark", "version": a.Version, "goVersion": runtime.Version(),
		"revision": "", "branch": "", "buildUser": "", "buildDate": "",
	})}, q.err
}
