// Package starter gives a team what it needs to begin: an agent's configuration, a pack of alerts and a dashboard for
// its hosts, and a list of those hosts.
//
// The pack is a folder as "tidemark apply" takes it. Clients install it through the ordinary routes, and it is then the
// team's to edit. So a host's state is computed here from its samples, and not from the pack's alert.
package starter

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"io/fs"
	"net/http"
	"path"
	"regexp"
	"strings"
	"sync"
	"text/template"

	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/ruler/serieslimit"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// The paths of the routes.
const (
	PackPath   = "/api/v1/starter"
	HostsPath  = "/api/v1/hosts"
	RetirePath = HostsPath + "/retire"
)

// TokenMark stands in a script where the client is to put a token.
const TokenMark = "YOUR_TOKEN"

//go:embed pack agents
var files embed.FS

// Folder returns the pack's files.
func Folder() fs.FS { return must(fs.Sub(files, "pack")) }

// must is for what the program holds itself, and its tests have read.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Config is what the routes need.
type Config struct {
	Engine   *query.Engine
	Tenant   func(id string) (*tenant.Tenant, bool)
	Sync     func(context.Context) error
	Outlooks func(context.Context, []*tenant.Tenant) []watermark.Outlook
	// Write is intake.Writer's.
	Write func(context.Context, *tenant.Tenant, []model.Series, func(model.Labels) int) ([]model.Labels, error)
	// ExternalURL is the load balancer's, or empty.
	ExternalURL string
	// NeedsToken says that authentication is on.
	NeedsToken bool
	Clock      clock.Clock
}

// Routes returns the endpoints.
func Routes(cfg Config) []rest.Route {
	return []rest.Route{
		{Pattern: "GET " + PackPath, Scope: rest.Read, Serve: cfg.servePack},
		{Pattern: "GET " + HostsPath, Scope: rest.Read, Serve: cfg.serveHosts},
		{Pattern: "POST " + RetirePath, Scope: rest.Rules, Serve: cfg.serveRetire},
	}
}

// A Pack is the answer of GET /api/v1/starter.
type Pack struct {
	Namespace string `json:"namespace"`
	// Groups has the YAML of each rule group by its name, and Dashboards the JSON of each by its ID.
	Groups     map[string]string `json:"groups"`
	Dashboards map[string]string `json:"dashboards"`
	// Agents has a shell script for each kind of agent. With NeedsToken, TokenMark is in each.
	Agents     map[string]string `json:"agents"`
	NeedsToken bool              `json:"needs_token"`
}

var contents = sync.OnceValue(func() Pack {
	var file struct {
		Namespace string
		Groups    []rules.Definition
	}
	must(0, yaml.Unmarshal(must(fs.ReadFile(Folder(), "rules/starter.yml")), &file))
	pack := Pack{Namespace: file.Namespace, Groups: map[string]string{}, Dashboards: map[string]string{}}
	for _, g := range file.Groups {
		g.ExternalLabels = map[string]string{}
		pack.Groups[g.Name] = string(must(rules.EncodeYAML(g)))
	}
	for _, name := range must(fs.Glob(Folder(), "dashboards/*.json")) {
		pack.Dashboards[strings.TrimSuffix(path.Base(name), ".json")] = string(must(fs.ReadFile(Folder(), name)))
	}
	return pack
})

var scripts = sync.OnceValue(func() *template.Template {
	return must(template.New("").Funcs(template.FuncMap{"quote": serieslimit.Quote}).ParseFS(files, "agents/*"))
})

// plainURL matches an address that means the same within a shell's double quotes as outside.
var plainURL = regexp.MustCompile(`^https?://[\w.:/@%~\[\]-]+$`)

func (cfg Config) servePack(w http.ResponseWriter, r *http.Request, id string) {
	values := struct{ URL, Tenant, Token string }{URL: strings.TrimSuffix(cmp.Or(cfg.ExternalURL, r.FormValue("url")), "/"), Tenant: id}
	if !plainURL.MatchString(values.URL) {
		rest.Fail(w, http.StatusBadRequest, "url must be the address at which agents reach the cluster, like https://tidemark.example, and not %q", values.URL)
		return
	}
	pack := contents()
	if pack.Agents, pack.NeedsToken = map[string]string{}, cfg.NeedsToken; pack.NeedsToken {
		values.Token = TokenMark
	}
	for _, agent := range []string{"prometheus", "vmagent", "collector"} {
		var script bytes.Buffer
		must(0, scripts().ExecuteTemplate(&script, agent+".sh.tmpl", values))
		pack.Agents[agent] = script.String()
	}
	rest.Success(w, pack)
}
