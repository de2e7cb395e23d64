// Package pagerapi serves a tenant's pager over HTTP: its configuration, as Mimir does, and its alerts and silences, in
// version 2 of Alertmanager's API. Any node answers.
//
// Every answer is current, or is a 503. No answer holds a secret of the configuration.
package pagerapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model/link"
	"github.com/harborlight/tidemark/internal/notify/pager"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/notify/pager/receiver"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/scheduler"
)

const (
	root = "/alertmanager"
	v2   = root + "/api/v2"

	maxBodyBytes = 1 << 20
	// bodyExpansion is how many times its size a body may take once it is decoded.
	bodyExpansion  = 16
	requestTimeout = 30 * time.Second
	// syncTimeout is how long a request waits for the catalog before it makes do with this node's copy of the configuration.
	syncTimeout = time.Second
)

// Catalog keeps the configurations.
type Catalog interface {
	Sync(ctx context.Context) error
	Versions() catalog.Versions
	Pager(tenant string) *catalog.Pager
	PutPager(ctx context.Context, p catalog.Pager, ifMatch *string) error
	Apply(ctx context.Context, change catalog.Change) error
}

// Config is what the routes need.
type Config struct {
	Catalog   Catalog
	Pagers    *pager.Service
	Sandbox   *receiver.Sandbox
	Scheduler *scheduler.Scheduler
	// Memory is where requests take theirs from.
	Memory *budget.Pool
	// ExternalURL is the address by which people reach the cluster.
	ExternalURL string
	// SteppedTo reports whether the machine's clock has been stepped forwards to a time, and the pagers have not followed.
	SteppedTo func(ms int64) bool
	// IsWithinStep reports whether a time lies between the pagers' and the machine's, where those differ.
	IsWithinStep func(ms int64) bool
}

// requestsPerTenant is how many of a tenant's requests a node serves at once. Each may fetch the pager's whole state.
const requestsPerTenant = 4

type api struct {
	Config
	requests *scheduler.Queue
}

// Routes returns the endpoints of the pagers.
func Routes(cfg Config) []rest.Route {
	a := api{cfg, cfg.Scheduler.NewQueue(scheduler.QueueConfig{})}
	route := func(pattern string, scope rest.Scope, h func(*request) error) rest.Route {
		return rest.Route{Pattern: pattern, Scope: scope, Serve: a.serve(h)}
	}
	return []rest.Route{
		route("GET "+root+"/config", rest.Rules, a.getConfig),
		route("POST "+root+"/config", rest.Rules, a.postConfig),
		route("POST "+ComparePath, rest.Rules, a.compareConfig),
		route("POST /api/v1/alerts", rest.Rules, a.postConfig),
		route("DELETE "+root+"/config", rest.Rules, a.deleteConfig),
		route("DELETE /api/v1/alerts", rest.Rules, a.deleteConfig),
		route("GET "+v2+"/status", rest.Rules, a.status),
		route("GET "+v2+"/receivers", rest.Read, a.receivers),
		route("POST "+TrialPath, rest.Rules, a.tryReceiver),
		route("GET "+v2+"/alerts", rest.Read, a.listAlerts),
		route("GET "+v2+"/alerts/groups", rest.Read, a.listGroups),
		route("POST "+v2+"/alerts", rest.Rules, a.postAlerts),
		route("GET "+v2+"/silences", rest.Read, a.listSilences),
		route("POST "+v2+"/silences", rest.Rules, a.postSilence),
		route("GET "+v2+"/silence/{id}", rest.Read, a.getSilence),
		route("DELETE "+v2+"/silence/{id}", rest.Rules, a.expireSilence),
		{Pattern: "GET " + root + "/tenants/{tenant}/", Scope: rest.Public, Serve: a.openUI},
	}
}

// TemplateURL is what a tenant's notification templates know as .ExternalURL. They add a fragment to it, such as
// /#/alerts, so it cannot end in the parameter by which the UI takes the tenant. It redirects to the UI instead.
func TemplateURL(externalURL, tenant string) string {
	return strings.TrimSuffix(externalURL, "/") + root + "/tenants/" + url.PathEscape(tenant)
}

func (a api) openUI(w http.ResponseWriter, r *http.Request, _ string) {
	http.Redirect(w, r, link.Site{URL: a.ExternalURL, Tenant: r.PathValue("tenant")}.Alerts(), http.StatusFound)
}

// A request is one call that has been admitted.
type request struct {
	*http.Request
	w      http.ResponseWriter
	ctx    context.Context
	tenant string
	memory *budget.Pool
	held   int64
	// arrived is when the node began to serve it, before any wait.
	arrived time.Time
}

// A refusal is an error with the status that reports it.
type refusal struct {
	status int
	reason string
}

func (e *refusal) Error() string { return e.reason }

func refuse(status int, format string, args ...any) error {
	return &refusal{status, fmt.Sprintf(format, args...)}
}

func (a api) serve(h func(*request) error) func(http.ResponseWriter, *http.Request, string) {
	return func(w http.ResponseWriter, r *http.Request, tenant string) {
		ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
		defer cancel()
		call := &request{Request: r, w: w, ctx: ctx, tenant: tenant, memory: a.Memory, arrived: time.Now()}
		defer func() { a.Memory.Give(call.holder(), call.held) }()
		permit, err := a.requests.Acquire(ctx, scheduler.Claim{Flow: scheduler.Flow{Tenant: tenant}, Limit: requestsPerTenant, MaxWait: requestTimeout})
		if err != nil {
			call.fail(fmt.Errorf("tenant %s has too many requests to its pager under way; send %d at a time, or try again", tenant, requestsPerTenant))
			return
		}
		defer permit.Release()
		// Only reading and deleting the configuration need no time.
		if r.Method == http.MethodPost || strings.HasPrefix(r.URL.Path, v2) {
			if err := a.Pagers.AwaitTime(ctx); err != nil {
				call.fail(err)
				return
			}
		}
		if err := h(call); err != nil {
			call.fail(err)
		}
	}
}

// fail answers with a bare JSON string under /api/v2, where Alertmanager's clients expect one.
func (r *request) fail(err error) {
	status := http.StatusServiceUnavailable
	if refused, ok := errors.AsType[*refusal](err); ok {
		status = refused.status
	}
	switch {
	case errors.As(err, new(*receiver.Invalid)), errors.As(err, new(*catalog.Invalid)):
		status = http.StatusBadRequest
	case errors.Is(err, pager.ErrNotConfigured), errors.Is(err, catalog.ErrConflict):
		status = http.StatusPreconditionFailed
	case status == http.StatusServiceUnavailable:
		r.w.Header().Set("Retry-After", "1")
	}
	switch {
	case !strings.HasPrefix(r.URL.Path, v2):
		rest.Fail(r.w, status, "%v", err)
	case status == http.StatusServiceUnavailable:
		rest.JSON(r.w, status, rpc.Anonymize(err.Error()))
	default:
		rest.JSON(r.w, status, err.Error())
	}
}

// holder is not the tenant itself, whose queries would otherwise be able to keep it from making a silence.
func (r *request) holder() budget.Holder { return budget.Holder{Tenant: r.tenant + "/pager"} }

// take charges memory to the tenant until the request is over.
func (r *request) take(bytes int64) error {
	if !r.memory.Take(r.holder(), bytes) {
		return errors.New("this node has no memory for the request just now; try again, or ask for less with a filter")
	}
	r.held += bytes
	return nil
}

// bodyBytes is the most that will be read of the body.
func (r *request) bodyBytes() int64 {
	if r.ContentLength < 0 {
		return maxBodyBytes
	}
	return min(r.ContentLength, maxBodyBytes)
}

func (r *request) body() ([]byte, error) {
	if err := r.take(bodyExpansion * r.bodyBytes()); err != nil {
		return nil, err
	}
	body, err := io.ReadAll(http.MaxBytesReader(r.w, r.Body, maxBodyBytes))
	if errors.As(err, new(*http.MaxBytesError)) {
		return nil, refuse(http.StatusRequestEntityTooLarge, "the body may have %d bytes at most", maxBodyBytes)
	}
	return body, err
}

func (r *request) decode(v any) error {
	body, err := r.body()
	if err != nil {
		return err
	}
	if err := json.Unmarshal(body, v); err != nil {
		return notAlertmanagerJSON(err)
	}
	return nil
}

func notAlertmanagerJSON(err error) error {
	return refuse(http.StatusBadRequest, "the body is not the JSON that Alertmanager's API takes: %v", err)
}

func (r *request) answer(v any) error {
	rest.JSON(r.w, http.StatusOK, v)
	return nil
}

// source returns the tenant's stored configuration. Alerts and silences go on working while the catalog is down,
// but a tenant is said to have no pager only by a node whose catalog is current.
func (a api) source(r *request) (*catalog.Pager, error) {
	ctx, cancel := context.WithTimeout(r.ctx, syncTimeout)
	defer cancel()
	err := a.Catalog.Sync(ctx)
	switch source := a.Catalog.Pager(r.tenant); {
	case source != nil:
		return source, nil
	case err != nil:
		return nil, err
	}
	return nil, pager.ErrNotConfigured
}

func (r *request) document(source *catalog.Pager) (amconfig.Document, error) {
	// Parsing YAML takes many times the size of its text.
	const expansion = 64
	d, err := amconfig.Decode(source.Config)
	if err != nil {
		return d, err
	}
	return d, r.take(min(int64(expansion*len(d.Config)+source.ParsedBytes), r.memory.Most()/2))
}

func (a api) config(r *request) (*catalog.Pager, *amconfig.Config, error) {
	source, err := a.source(r)
	if err != nil {
		return nil, nil, err
	}
	d, err := r.document(source)
	if err != nil {
		return nil, nil, err
	}
	var c *amconfig.Config
	err = a.Pagers.Parsing(r.ctx, r.tenant, false, func() (err error) {
		c, err = amconfig.Parse(d)
		return err
	})
	return source, c, err
}

// orEmpty answers with an empty list for a tenant without a pager, and returns any other error.
func (r *request) orEmpty(err error) error {
	if errors.Is(err, pager.ErrNotConfigured) {
		return r.answer([]struct{}{})
	}
	return err
}
