// Package demo is "tidemark-lab demo": a small cluster with simulated agents and a
// few rules, on which to look around and break things.
package demo

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/lab/agents"
)

//go:embed rules.yaml
var rules string

//go:embed dashboard.json
var dashboard string

const (
	// shownTenant is the largest of the simulated ones.
	shownTenant = "team-0000"
	shownQuery  = "avg by (region) (cpu_utilization)"
	reviveAfter = 90 * time.Second
)

// Command returns "tidemark-lab demo".
func Command() *cobra.Command {
	cfg := localcluster.Config{Nodes: 3}
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run a small cluster with simulated agents and a few rules",
		Long: `Run three nodes with simulated agents and a few rules, and print the pages that they send.

Every five minutes the disks of db-1 and db-2 fill together, while db-1's uploads
break off: db-2 pages on time, and db-1 once its points have come. Every two
minutes some other host really dies or fills its disk. A node that you kill is started
again after 90 seconds. Ctrl-C stops it all, and deletes the data.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := run(cmd.Context(), cfg, cmd.OutOrStdout()); cmd.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
	cmd.Flags().IntVar(&cfg.Port, "port", 9400, "the first node's HTTP port; the others follow")
	return cmd
}

func run(ctx context.Context, cfg localcluster.Config, out io.Writer) (err error) {
	cfg.Dir, err = os.MkdirTemp("", "tidemark-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(cfg.Dir)
	pages := httptest.NewServer(&pager{out: out, firing: map[string]bool{}})
	defer pages.Close()
	balancer := new(balancer)
	front := httptest.NewServer(balancer)
	defer front.Close()

	cfg.Alertmanagers, cfg.ExternalURL = []string{pages.URL}, front.URL
	cluster, err := localcluster.Start(ctx, cfg)
	if err != nil {
		return err
	}
	defer cluster.Kill()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { balancer.check(ctx, cluster.URLs()) })

	if err := load(ctx, http.MethodPost, cluster.Nodes[0].URL+"/prometheus/config/v1/rules/demo", rules); err != nil {
		return err
	}
	if err := load(ctx, http.MethodPut, cluster.Nodes[0].URL+"/api/v1/dashboards/fleet", dashboard); err != nil {
		return err
	}
	fmt.Fprintf(out, "Tidemark is running at %s/?tenant=%s&query=%s\n\n", cluster.Nodes[0].URL, shownTenant, url.QueryEscape(shownQuery))
	fmt.Fprintf(out, "To see one host's alert wait while another's pages, watch %s/alerts?tenant=%s\n\n", cluster.Nodes[0].URL, shownTenant)
	fmt.Fprintf(out, "To take away its majority, and see all alerts wait instead of firing:  kill -9 %d %d\n\n", cluster.Nodes[1].PID(), cluster.Nodes[2].PID())
	for _, n := range cluster.Nodes {
		background.Go(func() { revive(ctx, n, out) })
	}
	began := time.Now()
	for _, db := range []database{{host: "db-1", badLink: true}, {host: "db-2"}} {
		background.Go(func() { db.send(ctx, front.URL, began) })
	}
	background.Go(func() { narrate(ctx, began, out) })
	senders := agents.Command()
	senders.SetArgs([]string{"--url", front.URL, "--fill", "1h", "--incidents", "2m"})
	senders.SetOut(io.Discard)
	senders.SilenceUsage = true
	senders.SilenceErrors = true
	return senders.ExecuteContext(ctx)
}

// load gives the shown tenant a rule group or a dashboard.
func load(ctx context.Context, method, address, body string) error {
	req, err := http.NewRequestWithContext(ctx, method, address, strings.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("X-Scope-OrgID", shownTenant)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if why, _ := io.ReadAll(resp.Body); resp.StatusCode/100 != 2 {
		return fmt.Errorf("%s %s: %s", method, address, why)
	}
	return nil
}

func revive(ctx context.Context, n *localcluster.Node, out io.Writer) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.Exited():
		}
		if !agents.Sleep(ctx, time.Second) {
			return
		}
		say(out, "%s is down, and will be started again in %v", n.Name, reviveAfter)
		if !agents.Sleep(ctx, reviveAfter) {
			return
		}
		if err := n.Start(); err != nil {
			say(out, "%v", err)
			return
		}
		say(out, "%s is back, as process %d", n.Name, n.PID())
	}
}

func say(out io.Writer, format string, args ...any) {
	fmt.Fprintln(out, time.Now().Format(time.TimeOnly), "", fmt.Sprintf(format, args...))
}

// A pager stands in for Alertmanager, and prints each alert when it fires and when it resolves.
type pager struct {
	out    io.Writer
	mu     sync.Mutex
	firing map[string]bool
}

func (p *pager) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var alerts []struct {
		Labels, Annotations map[string]string
		EndsAt              time.Time
	}
	if err := json.NewDecoder(r.Body).Decode(&alerts); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, a := range alerts {
		key := fmt.Sprint(a.Labels)
		firing := a.EndsAt.After(time.Now())
		switch {
		case firing == p.firing[key]:
		case firing:
			p.firing[key] = true
			say(p.out, "PAGE      %s: %s", a.Labels["alertname"], a.Annotations["summary"])
		default:
			delete(p.firing, key)
			say(p.out, "resolved  %s %s", a.Labels["alertname"], a.Labels["host"])
		}
	}
}
