package verify

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/lab/verify/client"
)

// haproxyConfig checks the nodes as docs/on-call.md asks. It never sends a failed request to another node, so the senders see every failure.
const haproxyConfig = `
global
  fd-hard-limit 40000
  nbthread 2
defaults
  mode http
  timeout connect 2s
  timeout check 5s
  timeout client 90s
  timeout server 90s
listen tidemark
  bind %s
  option httpchk GET /-/ready
  http-response set-header %s %%[srv_id]
`

// haproxy is a real load balancer in front of the founding nodes.
type haproxy struct {
	dir, address string
	argv         []string
	stop         func()
}

// newHAProxy picks the address, which the nodes must be told before they start.
func newHAProxy(dir string) (*haproxy, error) {
	for _, name := range []string{"haproxy", "/usr/sbin/haproxy"} {
		if path, err := exec.LookPath(name); err == nil {
			argv := []string{path, "-db", "-f", filepath.Join(dir, "haproxy.cfg")}
			return &haproxy{dir: dir, address: localcluster.FreeAddress(), argv: argv}, nil
		}
	}
	return nil, errors.New("this scenario needs HAProxy 2.6 or later; install it")
}

func (h *haproxy) url() string { return "http://" + h.address }

func (h *haproxy) configure(urls []string) error {
	config := fmt.Sprintf(haproxyConfig, h.address, client.NodeHeader)
	for i, url := range urls {
		config += fmt.Sprintf("  server node-%d %s id %d check inter 1s fall 2\n", i, strings.TrimPrefix(url, "http://"), i+1)
	}
	return os.WriteFile(filepath.Join(h.dir, "haproxy.cfg"), []byte(config), 0o644)
}

func (h *haproxy) Start(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, startWithin)
	defer cancel()
	h.stop, err = localcluster.StartProgram(ctx, filepath.Join(h.dir, "haproxy.log"), h.url()+"/-/ready", h.argv...)
	return err
}

func (h *haproxy) Kill() {
	if h.stop != nil {
		h.stop()
	}
}

// A relay is a real sender that carries one tenant's points. It takes remote write at its address, and writes to the tap.
type relay struct {
	name    string
	command func(dir, address, tap string, speed time.Duration) ([]string, error)
}

func (c Config) relays() (relays []relay) {
	if c.Prometheus != "" {
		relays = append(relays, relay{"prometheus", c.prometheusCommand})
	}
	if c.VMAgent != "" {
		relays = append(relays, relay{"vmagent", c.vmagentCommand})
	}
	return relays
}

// prometheusCommand keeps the default timers, divided by the speed. Four shards let a host's series drift apart.
// Their number is fixed, because Prometheus drops what it can't send within a minute of changing it, and the checker needs every point.
func (c Config) prometheusCommand(dir, address, tap string, speed time.Duration) ([]string, error) {
	config := fmt.Sprintf(`
remote_write:
- url: %s
  remote_timeout: %dms
  metadata_config: {send: false}
  queue_config: {min_shards: 4, max_shards: 4, batch_send_deadline: %dms, max_backoff: %[3]dms}
`, tap, (30 * time.Second / speed).Milliseconds(), (5 * time.Second / speed).Milliseconds())
	argv := []string{c.Prometheus, "--config.file", dir + ".yml", "--storage.tsdb.path", dir, "--web.listen-address", address, "--web.enable-remote-write-receiver"}
	return argv, os.WriteFile(dir+".yml", []byte(config), 0o644)
}

// vmagentCommand keeps the default timers, divided by the speed. Its eight workers deliver a backlog out of order.
func (c Config) vmagentCommand(dir, address, tap string, speed time.Duration) ([]string, error) {
	return []string{
		c.VMAgent, "-httpListenAddr=" + address, "-remoteWrite.url=" + tap, "-remoteWrite.tmpDataPath=" + dir,
		"-remoteWrite.forcePromProto", "-remoteWrite.queues=8",
		fmt.Sprint("-remoteWrite.flushInterval=", time.Second/speed), fmt.Sprint("-remoteWrite.sendTimeout=", time.Minute/speed),
		fmt.Sprint("-remoteWrite.retryMinInterval=", time.Second/speed), fmt.Sprint("-remoteWrite.retryMaxInterval=", time.Minute/speed),
	}, nil
}

// startPrograms starts the load balancer and the relays that the run is to have. stop is to be called even after an error.
func (r *run) startPrograms(ctx context.Context, tap string) (stop func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, startWithin)
	defer cancel()
	var stops []func()
	stop = func() {
		for _, stop := range stops {
			stop()
		}
	}
	if r.balancer != nil {
		stops = append(stops, r.balancer.Kill)
		if err := errors.Join(r.balancer.configure(r.machines.cluster.URLs()), r.balancer.Start(ctx)); err != nil {
			return stop, err
		}
		r.nodes.UseBalancer(r.balancer.url())
	}
	r.tap.Relays = map[string]string{}
	for _, relay := range r.relays() {
		dir := filepath.Join(r.Dir, relay.name)
		address := localcluster.FreeAddress()
		argv, err := relay.command(dir, address, tap, time.Duration(r.Speed))
		if err != nil {
			return stop, err
		}
		stopRelay, err := localcluster.StartProgram(ctx, dir+".log", "http://"+address+"/-/ready", argv...)
		if err != nil {
			return stop, err
		}
		stops = append(stops, stopRelay)
		r.tap.Relays[relay.name] = "http://" + address + "/api/v1/write"
	}
	return stop, nil
}
