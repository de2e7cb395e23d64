// Package rulesapi serves a tenant's rule groups over HTTP: their definitions, as
// Mimir's ruler does, and their state, as Prometheus does. Any node answers.
//
// A group is stored as it was sent, and only if it parses. Lists are sent one group at a time,
// so no request holds all of a tenant's rules in memory.
package rulesapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/klauspost/compress/gzhttp"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/ruler"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
)

const maxNamespaceBytes = 1024

// Catalog keeps the definitions.
type Catalog interface {
	Sync(ctx context.Context) error
	ConfirmForAnswer(ctx context.Context) bool
	Bind(ctx context.Context, partitions []model.Partition) error
	BindTenant(ctx context.Context, tenant string) error
	Tenant(id string) (*tenant.Tenant, bool)
	Versions() catalog.Versions
	RuleGroups(tenant string) []*catalog.RuleGroup
	RuleRevisions(tenant string) []*catalog.RuleGroup
	PutRuleGroup(ctx context.Context, g catalog.RuleGroup, ifMatch *string) error
	Apply(context.Context, catalog.Change) error
	DeleteRuleGroups(ctx context.Context, tenant, namespace, name string, at int64, ifMatch *string) error
	SkipRuleWindows(ctx context.Context, skip catalog.SkipWindows) error
}

// Reporter tells the state of groups.
type Reporter interface {
	Status(ctx context.Context, groups []*catalog.RuleGroup) []ruler.GroupStatus
	// Confirm waits out a stall for the statuses that no majority has answered for, and replaces them.
	Confirm(ctx context.Context, statuses []ruler.GroupStatus, began time.Time)
	// Hurry bounds a question about a tenant if one of its partitions is silent.
	Hurry(ctx context.Context, tenant string, soFar ...ruler.GroupStatus) (context.Context, context.CancelFunc)
	// Now is the time from which a group made at this moment is to judge.
	Now() int64
}

type api struct {
	catalog   Catalog
	reporter  Reporter
	watermark func(ctx context.Context, tenant string) int64
	admission *admission
}

// Routes returns the endpoints for rules and alerts. watermark gives a tenant's, or 0. memory is the node's, in bytes.
func Routes(c Catalog, r Reporter, watermark func(ctx context.Context, tenant string) int64, s *scheduler.Scheduler, memory int64) []rest.Route {
	a := api{c, r, watermark, newAdmission(s, memory)}
	limit := a.admission.limit
	const root = "/prometheus/config/v1/rules"
	return []rest.Route{
		{Pattern: "GET " + root, Scope: rest.Rules, Serve: limit(a.list)},
		{Pattern: "GET " + root + "/{namespace}", Scope: rest.Rules, Serve: limit(a.list)},
		{Pattern: "GET " + root + "/{namespace}/{group}", Scope: rest.Rules, Serve: a.get},
		{Pattern: "POST " + root + "/{namespace}", Scope: rest.Rules, Serve: limit(a.put)},
		{Pattern: "DELETE " + root + "/{namespace}", Scope: rest.Rules, Serve: a.delete},
		{Pattern: "DELETE " + root + "/{namespace}/{group}", Scope: rest.Rules, Serve: a.delete},
		{Pattern: "POST /api/v1/rules/skip", Scope: rest.Rules, Serve: a.skip},
		{Pattern: "GET /api/v1/rules/external_labels", Scope: rest.Rules, Serve: a.externalLabels},
		{Pattern: "GET /api/v1/rules", Scope: rest.Read, Serve: limit(a.rules), TakesMatch: true},
		{Pattern: "GET /api/v1/alerts", Scope: rest.Read, Serve: limit(a.alerts)},
	}
}

// named returns the tenant's groups that the path names, from this node's copy of the catalog.
func (a api) named(r *http.Request, tenant string) []*catalog.RuleGroup {
	namespace := r.PathValue("namespace")
	name := r.PathValue("group")
	return slices.DeleteFunc(slices.Clone(a.catalog.RuleGroups(tenant)), func(g *catalog.RuleGroup) bool {
		return (namespace != "" && g.Namespace != namespace) || (name != "" && g.Name != name)
	})
}

// configured is named for the configuration endpoints. Their YAML has no place for a warning, and tools
// decide from it what to delete. So it answers 503 and returns false unless the list is sure to be current.
func (a api) configured(w http.ResponseWriter, r *http.Request, tenant string) ([]*catalog.RuleGroup, bool) {
	if err := a.catalog.Sync(r.Context()); err != nil {
		fail(w, err)
		return nil, false
	}
	groups := a.named(r, tenant)
	if len(groups) == 0 && r.PathValue("namespace") != "" {
		rest.Fail(w, http.StatusNotFound, "no rule groups found")
		return nil, false
	}
	return groups, true
}

func (a api) list(w http.ResponseWriter, r *http.Request, tenant string) {
	groups, ok := a.configured(w, r, tenant)
	if !ok {
		return
	}
	if len(groups) == 0 {
		writeYAML(w, []byte("{}\n"))
		return
	}
	eachEntry := func(use func(text []byte)) {
		for i, g := range groups {
			var text []byte
			var err error
			first := i == 0 || groups[i-1].Namespace != g.Namespace
			a.admission.withParser(r, tenant, func() { text, err = listEntry(g, first) })
			if err != nil {
				panic(http.ErrAbortHandler) // It is too late for a status, and the client must not take this for the end.
			}
			use(text)
		}
	}
	// A list that breaks off is valid YAML. Under HTTP/1.0, which nginx speaks to its upstreams, only the length shows it.
	if !r.ProtoAtLeast(1, 1) {
		length := 0
		eachEntry(func(text []byte) { length += len(text) })
		w.Header().Set("Content-Length", strconv.Itoa(length))
		w.Header().Set(gzhttp.HeaderNoCompression, "true")
	}
	eachEntry(func(text []byte) { writeYAML(w, text) })
}

// listEntry returns a group's part of the list. The first group of a namespace brings its heading.
func listEntry(g *catalog.RuleGroup, first bool) ([]byte, error) {
	var written rules.Definition
	if err := yaml.Unmarshal(g.YAML.Bytes(), &written); err != nil {
		return nil, err
	}
	// Groups are encoded under a heading that is then cut off, so that they are indented to fit under any other.
	const placeholder = "x:\n"
	text, err := rules.EncodeYAML(map[string][]rules.Definition{"x": {written}})
	if err != nil {
		return nil, err
	}
	text = bytes.TrimPrefix(text, []byte(placeholder))
	if !first {
		return text, nil
	}
	// The heading is what comes before the empty list. It has several lines if the namespace is long.
	heading, err := yaml.Marshal(map[string][]rules.Definition{g.Namespace: {}})
	return slices.Concat(bytes.TrimSuffix(heading, []byte(" []\n")), []byte("\n"), text), err
}

func (a api) get(w http.ResponseWriter, r *http.Request, tenant string) {
	if groups, ok := a.configured(w, r, tenant); ok {
		w.Header().Set("ETag", strconv.Quote(groups[0].ETag()))
		writeYAML(w, groups[0].YAML.Bytes())
	}
}

func writeYAML(w http.ResponseWriter, text []byte) {
	w.Header().Set("Content-Type", "application/yaml")
	_, _ = w.Write(text) // the client has gone
}

func (a api) put(w http.ResponseWriter, r *http.Request, tenant string) {
	namespace := r.PathValue("namespace")
	if len(namespace) > maxNamespaceBytes || !utf8.ValidString(namespace) {
		rest.Fail(w, http.StatusBadRequest, "a namespace is at most %d bytes of UTF-8", maxNamespaceBytes)
		return
	}
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, rules.MaxBytes))
	if errors.As(err, new(*http.MaxBytesError)) {
		rest.Fail(w, http.StatusRequestEntityTooLarge, "a rule group may have %d bytes at most: split it", rules.MaxBytes)
		return
	}
	if err != nil {
		rest.Fail(w, http.StatusBadRequest, "reading the rule group: %v", err)
		return
	}
	group := catalog.RuleGroup{Tenant: tenant, Namespace: namespace, YAML: catalog.TextOf(text), Exempt: rest.IsVerbatim(r)}
	isRestored := group.Exempt || a.isMigrated(r, tenant)
	a.admission.withParser(r, tenant, func() { err = a.check(&group, isRestored) })
	if err != nil {
		rest.Fail(w, http.StatusBadRequest, "invalid rule group: %v", err)
		return
	}
	if at, err := strconv.ParseInt(r.Header.Get(client.EditedAtHeader), 10, 64); err == nil && group.Exempt {
		group.UpdatedAt = min(group.UpdatedAt, at)
	}
	rest.Describe(r, "group", group.Name, "rules", group.Rules)
	if group.Exempt && r.Header.Get(client.SupersededHeader) != "" {
		err = a.catalog.Apply(r.Context(), catalog.Change{InsertLostEdit: &group})
	} else {
		err = a.catalog.PutRuleGroup(r.Context(), group, rest.IfMatch(r))
	}
	if err != nil {
		fail(w, err)
		return
	}
	// A new group has no old definition that could page, unless one of its name was deleted just before.
	edited := slices.DeleteFunc(a.named(r, tenant), func(g *catalog.RuleGroup) bool { return g.Name != group.Name || g.Revision == g.Created })
	accepted(w, a.bind(r, append(edited, a.unfinished(tenant, namespace, group.Name)...)))
}

// unfinished returns the superseded revisions of a group, or of a whole namespace if name is empty. Their leaders may not
// have heard that they have ended, since the request that ended them may have got 503.
func (a api) unfinished(tenant, namespace, name string) (revisions []*catalog.RuleGroup) {
	for _, g := range a.catalog.RuleRevisions(tenant) {
		if g.Superseded() && g.Namespace == namespace && (name == "" || g.Name == name) {
			revisions = append(revisions, g)
		}
	}
	return revisions
}

// bind waits until none of some groups can be evaluated by an old definition, as it would be at a leader that is split from the catalog.
func (a api) bind(r *http.Request, groups []*catalog.RuleGroup) error {
	var owners []model.Partition
	for _, g := range groups {
		owners = append(owners, g.Owner)
	}
	slices.Sort(owners)
	return a.catalog.Bind(r.Context(), slices.Compact(owners))
}

// isMigrated reports whether a group comes from b60e70b's restore, which gives up on all tenants at the first refusal.
func (a api) isMigrated(r *http.Request, tenant string) bool {
	if !rest.MayBeOfB60e70b(r) {
		return false
	}
	t, ok := a.catalog.Tenant(tenant)
	return ok && t.Overrides.AreOfAMigration()
}

// check parses a group's YAML, and fills in what the catalog must know of it.
func (a api) check(group *catalog.RuleGroup, wasStored bool) error {
	text := group.YAML.Bytes()
	if rules.ParsingBytes(text) > a.admission.maxParsingBytes {
		return errors.New("its YAML has too many keys and values for a node with this --memory: split it")
	}
	g, err := rules.Parse(text)
	if err != nil {
		return err
	}
	if !wasStored { // A restore brings back whatever was stored.
		if err := checkResultTypes(g); err != nil {
			return err
		}
	}
	group.Name = g.Name
	group.Rules = max(len(g.Rules), 1) // An empty group is scheduled too, so max_rules must bound those.
	group.Bytes = g.Bytes
	// YAML's aliases can make the flow far longer than the text, and every node would have to keep it.
	if flow := g.Flow().Encode(); len(flow) <= len(text) {
		group.Flow = catalog.TextOf(flow)
	}
	group.UpdatedAt = a.reporter.Now()
	if err := g.CheckPinned(group.UpdatedAt); err != nil {
		return err
	}
	return a.checkBesideOthers(group, g, wasStored)
}

func (a api) delete(w http.ResponseWriter, r *http.Request, tenant string) {
	ifMatch := rest.IfMatch(r)
	if ifMatch != nil && *ifMatch != "*" && r.PathValue("group") == "" {
		rest.Fail(w, http.StatusPreconditionFailed, "a namespace has no ETag; delete its groups one by one, or leave out the condition")
		return
	}
	if err := a.catalog.Sync(r.Context()); err != nil {
		fail(w, err)
		return
	}
	groups := a.named(r, tenant)
	if len(groups) == 0 {
		// This may repeat a deletion that got 503, and its client will take a 404 to mean that the groups are gone.
		if err := a.catalog.BindTenant(r.Context(), tenant); err != nil {
			fail(w, err)
		} else {
			rest.Fail(w, http.StatusNotFound, "no rule groups found")
		}
		return
	}
	if err := a.catalog.DeleteRuleGroups(r.Context(), tenant, r.PathValue("namespace"), r.PathValue("group"), a.reporter.Now(), ifMatch); err != nil {
		fail(w, err)
		return
	}
	accepted(w, a.bind(r, append(groups, a.unfinished(tenant, r.PathValue("namespace"), r.PathValue("group"))...)))
}

// skip gives up the windows that the rules of a group, or of a whole namespace, owe by now. The group may have been
// deleted.
func (a api) skip(w http.ResponseWriter, r *http.Request, tenant string) {
	query := r.URL.Query()
	skip := catalog.SkipWindows{
		Tenant: tenant, Namespace: query.Get("namespace"), Name: query.Get("group"), Until: a.reporter.Now(),
	}
	if skip.Namespace == "" {
		rest.Fail(w, http.StatusBadRequest,
			"say whose owed windows to give up, with ?namespace=NAME and optionally &group=NAME")
		return
	}
	if err := a.catalog.Sync(r.Context()); err != nil {
		fail(w, err)
		return
	}
	if !slices.ContainsFunc(a.catalog.RuleRevisions(tenant), skip.Matches) {
		rest.Fail(w, http.StatusNotFound, "no rule groups found")
		return
	}
	if until, err := strconv.ParseInt(r.Header.Get(client.RestoredUntilHeader), 10, 64); err == nil {
		if !rest.IsVerbatim(r) {
			rest.Fail(w, http.StatusBadRequest, "only a restore may say that it has brought a group's records")
			return
		}
		skip.Until, skip.Restored = min(until, skip.Until), true
	}
	rest.Describe(r, "namespace", skip.Namespace, "group", skip.Name)
	accepted(w, a.catalog.SkipRuleWindows(r.Context(), skip))
}

func accepted(w http.ResponseWriter, err error) {
	if err != nil {
		fail(w, err)
		return
	}
	rest.JSON(w, http.StatusAccepted, map[string]string{"status": "success"})
}

func fail(w http.ResponseWriter, err error) {
	status := http.StatusServiceUnavailable
	if errors.As(err, new(*catalog.Invalid)) {
		status = http.StatusBadRequest
	} else if errors.Is(err, catalog.ErrConflict) {
		status = http.StatusPreconditionFailed
	}
	rest.Fail(w, status, "%v", err)
}
