package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// local is a cluster on this machine, as the faults see it.
type local struct {
	ctx         context.Context
	cluster     *localcluster.Cluster
	binary, dir string
	backedUp    bool

	mu    sync.Mutex
	nodes []*localcluster.Node
}

const startWithin = 3 * time.Minute

// shortDeadAfter stands in for the ten minutes after which a dead node is replaced.
const shortDeadAfter = "20s"

// startLocal starts the cluster. Each node has its own URL for Alertmanager, so that a fault can tell whose alerts are whose.
func (r *run) startLocal(ctx context.Context, self string) (err error) {
	if r.Binary == "" {
		r.Binary, err = localcluster.SiblingBinary()
		if err != nil {
			return err
		}
	}
	cfg := localcluster.Config{Binary: cmp.Or(r.OldBinary, r.Binary), Dir: r.Dir, Nodes: r.Nodes, Partitions: r.Partitions, Replicas: r.Replicas}
	cfg.Env = []string{"TIDEMARK_PLAIN_SECRETS=true"} // Its backups have pagers, and it has no token.
	if r.scenario.spread {                            // Its reshardings then take about 20 and 50 s.
		cfg.Env = append(cfg.Env, fmt.Sprint("TIDEMARK_MOVES_PER_SECOND=", max(1, r.Load.Hosts*r.Load.SeriesPerHost/300)))
	}
	if cfg.Certificate = r.Certificate; r.Swept {
		cfg.Env = append(cfg.Env, "TIDEMARK_ALWAYS_SWEEP=1")
	}
	bucket, err := filepath.Abs(filepath.Join(r.Dir, "bucket"))
	if err != nil {
		return err
	}
	cfg.Args = func(i int) []string {
		args := []string{"--alertmanager", fmt.Sprintf("%s/from/%d", self, i)}
		if r.Zones > 0 {
			args = append(args, "--zone", fmt.Sprint("zone-", i%r.Zones))
		}
		if r.BlockDuration > 0 {
			args = append(args, "--block-duration", r.BlockDuration.String())
		}
		if r.Bucket {
			args = append(args, "--bucket", "file://"+bucket)
		}
		if r.outstays() {
			args = append(args, "--dead-after", shortDeadAfter)
		}
		return args
	}
	if r.scenario.timed {
		r.balancer, err = newHAProxy(r.Dir)
		if err != nil {
			return err
		}
		if !r.scenario.noExternalURL {
			cfg.ExternalURL = r.balancer.url()
		}
	}
	starting, cancel := context.WithTimeout(ctx, startWithin)
	defer cancel()
	cluster, err := localcluster.Start(starting, cfg)
	if err != nil {
		return err
	}
	r.machines = &local{ctx: ctx, cluster: cluster, binary: r.Binary, dir: r.Dir, nodes: slices.Clone(cluster.Nodes)}
	return nil
}

// checkSwept requires that the lane has taken ten writes at some node, since that last started.
func (r *run) checkSwept(ctx context.Context) error {
	many := regexp.MustCompile(`\ntidemark_intake_lane_requests_total \d{2}`)
	for _, i := range r.nodes.Members() {
		if metrics, err := r.nodes.Call(ctx, i, http.MethodGet, "/metrics", "", nil); err == nil && many.Match(metrics) {
			return nil
		}
	}
	return errors.New("no node shows that writes took the lane, so the run proves nothing of it")
}

func (l *local) Node(i int) *localcluster.Node {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.nodes[i]
}

// Add leaves it to its caller to judge a node that does not become ready.
func (l *local) Add() *localcluster.Node {
	ctx, cancel := context.WithTimeout(l.ctx, startWithin)
	defer cancel()
	node, _ := l.cluster.Add(ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.nodes = append(l.nodes, node)
	return node
}

func (l *local) Backup(ctx context.Context, url string) error {
	last := filepath.Join(l.dir, "backup")
	next := last + ".new"
	defer os.RemoveAll(next)
	if err := l.command(ctx, "backup", next, "--url", url); err != nil {
		return err
	}
	if err := os.RemoveAll(last); err != nil {
		return err
	}
	l.backedUp = true
	return os.Rename(next, last)
}

// startSpare starts an empty cluster of one node, and a number of partitions that no run is likely to have.
func (l *local) startSpare(ctx context.Context) (*localcluster.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, startWithin)
	defer cancel()
	return localcluster.Start(ctx, localcluster.Config{Binary: l.binary, Dir: filepath.Join(l.dir, "restored"), Nodes: 1, Partitions: 11})
}

func (l *local) restore(ctx context.Context, url string) error {
	// The checker asks only for what the backup must have, and takes no marked answer.
	return l.command(ctx, "restore", "--no-gap", filepath.Join(l.dir, "backup"), "--url", url)
}

func (l *local) command(ctx context.Context, args ...string) error {
	if out, err := exec.CommandContext(ctx, l.binary, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("tidemark %s: %w: %s", args[0], err, out[max(len(out)-300, 0):])
	}
	return nil
}

// crashed names a node that has exited unbidden. Of a cluster elsewhere, which is nil, it knows nothing.
func (l *local) crashed() error {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range l.nodes {
		if n.Crashed() {
			return fmt.Errorf("%s exited unbidden (%s); see %s", n.Name, n.Ending(), n.Log())
		}
	}
	return nil
}
