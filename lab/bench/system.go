package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
	"github.com/harborlight/tidemark/lab/pager"
	"github.com/harborlight/tidemark/lab/panel"
)

// A system is what is measured, as its clients see it.
type system struct {
	// tidemark is set if it has Tidemark's admin API and makes its promises.
	tidemark             bool
	writeURLs, queryURLs []string
	token                string
	http                 *http.Client
	noCache              bool

	turn atomic.Uint64
	// avoided counts, for each of queryURLs, the reasons for readers not to ask it.
	avoided []atomic.Int32
	lost    atomic.Bool // a node has been killed for good
	// wants, unless nil, is the balancer's verdict on a node.
	wants func(node int) bool
}

func newSystem(o options, nodeURLs []string) *system {
	s := &system{
		writeURLs: o.writeURLs, queryURLs: o.queryURLs, token: o.token, noCache: o.noCache,
		http: &http.Client{Transport: &http.Transport{TLSClientConfig: o.trust, MaxIdleConnsPerHost: 256, IdleConnTimeout: 30 * time.Second}},
	}
	if len(nodeURLs) > 0 {
		s.tidemark = true
		s.writeURLs = agents.WriteURLs(nodeURLs)
		s.queryURLs = nodeURLs
	}
	s.avoided = make([]atomic.Int32, len(s.queryURLs))
	return s
}

func (s *system) nextURL() string {
	var i uint64
	for range s.queryURLs {
		i = s.turn.Add(1) % uint64(len(s.queryURLs))
		if s.avoided[i].Load() == 0 && (s.wants == nil || s.wants(int(i))) {
			break
		}
	}
	return strings.TrimSuffix(s.queryURLs[i], "/")
}

// avoid keeps readers from a node until undo is called.
func (s *system) avoid(node int) (undo func()) {
	if node < 0 || node >= len(s.avoided) {
		return func() {}
	}
	s.avoided[node].Add(1)
	return func() { s.avoided[node].Add(-1) }
}

// call returns the body of a 2xx reply.
func (s *system) call(ctx context.Context, method, url, tenant, body string) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	if tenant != "" {
		req.Header.Set("X-Scope-OrgID", tenant)
	}
	if s.token != "" {
		req.Header.Set("Authorization", "Bearer "+s.token)
	}
	if s.noCache {
		req.Header.Set("Cache-Control", "no-store")
	}
	resp, err := s.http.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode/100 != 2 {
		err = statusError{resp.StatusCode, fmt.Errorf("%s %s: %s: %s", method, req.URL.Path, resp.Status, bytes.TrimSpace(reply))}
	}
	return reply, err
}

type statusError struct {
	status int
	error
}

func isRetryable(status int) bool {
	return status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
}

// query also returns when the answer's last byte came.
func (s *system) query(ctx context.Context, t *fleet.Tenant, expr string, r panel.Range, timeout time.Duration) (panel.Answer, time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	seconds := func(ms int64) []string { return []string{strconv.FormatFloat(float64(ms)/1000, 'f', -1, 64)} }
	params := url.Values{"query": {expr}, "start": seconds(r.Start), "end": seconds(r.End), "step": seconds(r.Step)}
	if s.tidemark {
		params.Set("stats", "all")
	}
	body, err := s.call(ctx, http.MethodGet, agents.Expand(s.nextURL(), t)+"/api/v1/query_range?"+params.Encode(), t.ID, "")
	arrived := time.Now()
	if err != nil {
		return panel.Answer{}, arrived, err
	}
	answer, err := panel.ParseAnswer(body)
	return answer, arrived, err
}

// operate makes a call that changes something, and is patient with a cluster in trouble.
func (s *system) operate(ctx context.Context, method, path, tenant, body string) (reply []byte, err error) {
	for range 10 {
		attempt, cancel := context.WithTimeout(ctx, 30*time.Second)
		reply, err = s.call(attempt, method, s.nextURL()+path, tenant, body)
		cancel()
		if err == nil || !agents.Sleep(ctx, time.Second) {
			break
		}
	}
	return reply, err
}

// settings are some of a tenant's. A nil value returns one to its default.
type settings map[string]any

// ingestLimits sets all the limits on writing to one value.
func ingestLimits(value any) settings {
	return settings{"max_series": value, "max_new_series_per_second": value, "max_points_per_second": value}
}

func (s *system) configure(ctx context.Context, tenant string, changes settings) error {
	if !s.tidemark {
		return nil
	}
	body, err := json.Marshal(changes)
	if err == nil {
		_, err = s.operate(ctx, http.MethodPut, "/admin/tenants/"+tenant, "", string(body))
	}
	return err
}

func (s *system) partitionsOf(ctx context.Context, tenant string) ([]int, error) {
	body, err := s.operate(ctx, http.MethodGet, "/admin/tenants/"+tenant, "", "")
	if err != nil {
		return nil, err
	}
	var reply struct {
		IDs []int `json:"partition_ids"`
	}
	err = json.Unmarshal(body, &reply)
	return reply.IDs, err
}

// forEach calls f for the items, many at a time, and returns the first error.
func forEach[T any](ctx context.Context, items []T, f func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for _, item := range items {
		group.Go(func() error { return f(ctx, item) })
	}
	return group.Wait()
}

const rulesPath = "/prometheus/config/v1/rules/bench"

func (s *system) postRules(ctx context.Context, tenant, yaml string) error {
	_, err := s.operate(ctx, http.MethodPost, rulesPath, tenant, yaml)
	return err
}

// writeRuleFiles writes a Prometheus rule file for each tenant, and runs the command.
func writeRuleFiles(ctx context.Context, dir, command string, groups []pager.Group) error {
	files := map[string][]byte{}
	for _, g := range groups {
		if files[g.Tenant.ID] == nil {
			files[g.Tenant.ID] = []byte("groups:\n")
		}
		files[g.Tenant.ID] = fmt.Appendf(files[g.Tenant.ID], "- %s\n", strings.ReplaceAll(strings.TrimSpace(g.YAML()), "\n", "\n  "))
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for tenant, text := range files {
		if err := os.WriteFile(filepath.Join(dir, tenant+".yaml"), text, 0o644); err != nil {
			return err
		}
	}
	return runShell(ctx, command)
}
