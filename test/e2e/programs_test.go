//go:build e2e

// Package e2e tests Tidemark together with the real programs around it:
// Prometheus and promtool from "make tools", Alertmanager, HAProxy and Chromium from the system.
package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// waitLimit bounds every wait for something that must happen. It is no measure of speed.
const waitLimit = 5 * time.Minute

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitLimit); !done(); time.Sleep(200 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "waited in vain for %s", what)
	}
}

// program finds the first of the names in bin/ or on the system.
func program(t *testing.T, names ...string) string {
	for _, name := range names {
		for _, candidate := range []string{filepath.Join("..", "..", "bin", name), name, filepath.Join("/usr/sbin", name)} {
			if path, err := exec.LookPath(candidate); err == nil {
				return path
			}
		}
	}
	t.Fatalf("%s is missing: run \"make tools\", and install prometheus-alertmanager, haproxy and chromium", names[0])
	return ""
}

// launch starts a program whose last argument is followed by the path of its
// configuration, and waits until readyURL answers 200.
func launch(t *testing.T, config, readyURL string, argv ...string) (stop func()) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "config"), []byte(config), 0o644))
	log, err := os.Create(filepath.Join(dir, "log"))
	require.NoError(t, err)
	cmd := exec.Command(argv[0], append(argv[1:], filepath.Join(dir, "config"))...)
	cmd.Stdout, cmd.Stderr = log, log
	require.NoError(t, cmd.Start())
	stop = sync.OnceFunc(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
		_ = log.Close()
	})
	t.Cleanup(func() {
		stop()
		if t.Failed() {
			text, _ := os.ReadFile(log.Name())
			t.Logf("the log of %s ends with:\n%s", argv[0], text[max(0, len(text)-2000):])
		}
	})
	await(t, argv[0], func() bool { status, _ := call("GET", readyURL, ""); return status == http.StatusOK })
	return stop
}

// call gives the status 0 if there is no answer.
func call(method, url, body string) (status int, answer string) {
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	response, err := (&http.Client{Timeout: 30 * time.Second}).Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

const hosts = 40

// An exporter gives each of its hosts a load of 1, except that host h0's can be raised.
type exporter struct {
	address string
	extra   atomic.Int64
}

func startExporter(t *testing.T) *exporter {
	e := &exporter{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintf(w, "load{host=\"h0\"} %d\n", 1+e.extra.Load())
		for i := 1; i < hosts; i++ {
			fmt.Fprintf(w, "load{host=\"h%d\"} 1\n", i)
		}
	}))
	t.Cleanup(server.Close)
	e.address = server.Listener.Addr().String()
	return e
}

// startPrometheus scrapes every second, and remote-writes with every setting at its default.
func startPrometheus(t *testing.T, job string, e *exporter, to string) (stop func()) {
	address := localcluster.FreeAddress()
	config := fmt.Sprintf(`
global: {scrape_interval: 1s}
scrape_configs: [{job_name: %s, static_configs: [{targets: [%q]}]}]
remote_write: [{url: "%s/api/v1/write"}]
`, job, e.address, to)
	return launch(t, config, "http://"+address+"/-/ready", program(t, "prometheus"),
		"--web.listen-address", address, "--storage.tsdb.path", t.TempDir(), "--config.file")
}

func startHAProxy(t *testing.T, c *localcluster.Cluster) (url string) {
	address := localcluster.FreeAddress()
	startHAProxyAt(t, c, address)
	return "http://" + address
}

func startHAProxyAt(t *testing.T, c *localcluster.Cluster, address string) (stop func()) {
	config := `
global
  maxconn 256
  nbthread 1
defaults
  mode http
  timeout connect 2s
  timeout client 60s
  timeout server 60s
listen tidemark
  bind ` + address + `
  option httpchk GET /-/ready
`
	for _, n := range c.Nodes {
		config += fmt.Sprintf("  server %s %s check inter 1s\n", n.Name, strings.TrimPrefix(n.URL, "http://"))
	}
	return launch(t, config, "http://"+address+"/-/ready", program(t, "haproxy"), "-db", "-f")
}

// A pager is a real Alertmanager, and the person whom it notifies.
type pager struct {
	url string

	mu sync.Mutex
	// changes holds each change of an alert that the person has been told of.
	changes []page
}

type page struct {
	Status              string
	Labels, Annotations map[string]string
	StartsAt, EndsAt    time.Time
	Fingerprint         string
}

// startPager puts all of a tenant's alerts into one group, which is looked at only every so often.
func startPager(t *testing.T, groupInterval time.Duration) *pager {
	p := &pager{url: "http://" + localcluster.FreeAddress()}
	person := httptest.NewServer(p)
	t.Cleanup(person.Close)
	config := fmt.Sprintf(`
route: {receiver: person, group_by: [tenant], group_wait: 1s, group_interval: %v, routes: [{matchers: ['tenant=~"verify-.*"'], receiver: crowd}]}
receivers: [{name: crowd}, {name: person, webhook_configs: [{url: %q}]}]
`, groupInterval, person.URL)
	launch(t, config, p.url+"/-/ready", program(t, "prometheus-alertmanager", "alertmanager"),
		"--web.listen-address", strings.TrimPrefix(p.url, "http://"), "--cluster.listen-address=", "--storage.path", t.TempDir(), "--config.file")
	return p
}

func (p *pager) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	var message struct{ Alerts []page }
	_ = json.NewDecoder(r.Body).Decode(&message)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, a := range message.Alerts {
		var last page
		for _, earlier := range p.changes {
			if earlier.Fingerprint == a.Fingerprint {
				last = earlier
			}
		}
		if last.Status != a.Status || !last.StartsAt.Equal(a.StartsAt) {
			p.changes = append(p.changes, a)
		}
	}
}

// history lists the changes as "NAME STATUS".
func (p *pager) history() (lines []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, a := range p.changes {
		lines = append(lines, a.Labels["alertname"]+" "+a.Status)
	}
	return lines
}

func (p *pager) await(t *testing.T, line string) page {
	t.Helper()
	await(t, line, func() bool { return slices.Contains(p.history(), line) })
	i := slices.Index(p.history(), line)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.changes[i]
}
