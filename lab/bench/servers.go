package bench

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// servers are the processes of the system: a cluster of the benchmark's own, or the ones named by flags.
type servers struct {
	options
	cluster *localcluster.Cluster // nil for a system that was running
	dir     string
	grpc    []string // the nodes' addresses, with that format
	// started is a copy of the cluster's nodes, for the meter to read while one is added.
	started atomic.Pointer[[]*localcluster.Node]
}

func startServers(ctx context.Context, o options, frontDoor string) (s *servers, err error) {
	s = &servers{options: o}
	s.dir, err = os.MkdirTemp(o.data, "tidemark-bench-")
	if err != nil {
		return nil, err
	}
	if o.running() {
		s.options.pids = slices.Concat(o.pids, pidsNamed(o.processes))
		return s, nil
	}
	args := o.serveArgs
	if slices.Contains(o.scenarios, "lose") {
		args = append([]string{"--dead-after", deadAfter.String()}, args...)
	}
	if o.probes {
		args = append([]string{"--external-url", frontDoor}, args...)
	}
	var env []string
	if o.history > 0 {
		args = slices.Concat(args, []string{"--bucket", "file://" + s.bucket()}, patientArgs())
		env = []string{"TIDEMARK_FAST_CLOCK=" + clockFile(s.dir)}
		if err := setClock(s.dir, o.history); err != nil {
			return nil, err
		}
	}
	s.cluster, err = s.startCluster(ctx, localcluster.Config{
		Binary: o.binary, Dir: s.dir, Nodes: o.nodes, Intakes: o.intakes, Zones: o.zones, Port: o.port, Partitions: o.partitions, Replicas: s.copies(),
		Args: func(int) []string { return args }, Env: env,
	})
	if err == nil {
		s.started.Store(new(slices.Clone(s.cluster.Nodes)))
	}
	return s, err
}

func (s *servers) bucket() string { return filepath.Join(s.dir, "bucket") }

func (s *servers) nodes() []*localcluster.Node { return *s.started.Load() }

// add starts one more node, which takes no clients.
func (s *servers) add(ctx context.Context) error {
	if _, err := s.cluster.Add(ctx); err != nil {
		return err
	}
	s.started.Store(new(slices.Clone(s.cluster.Nodes)))
	return s.confine()
}

// stop ends a cluster of the benchmark's own. Its data goes, and the logs and the evidence too if all was well.
func (s *servers) stop(log io.Writer, clean bool) {
	var doomed []string
	if s.cluster != nil {
		s.cluster.Kill()
		doomed = append(s.dirs(), s.bucket())
	}
	if clean {
		doomed = []string{s.dir}
	} else if os.Remove(s.dir) != nil { // It goes only if it is empty.
		fmt.Fprintln(log, "the logs and the evidence are in", s.dir)
	}
	for _, dir := range doomed {
		if err := os.RemoveAll(dir); err != nil {
			fmt.Fprintln(log, err)
		}
	}
}

// each collects something of every node of the benchmark's own, or else returns what the flags gave.
func each[T any](s *servers, given []T, of func(*localcluster.Node) T) []T {
	if s.cluster == nil {
		return given
	}
	nodes := s.nodes()
	all := make([]T, len(nodes))
	for i, n := range nodes {
		all[i] = of(n)
	}
	return all
}

// urls are those of the nodes that take clients.
func (s *servers) urls() []string {
	urls := each(s, s.options.urls, func(n *localcluster.Node) string { return n.URL })
	if s.intakes > 0 {
		return urls[:min(s.intakes, len(urls))]
	}
	return urls
}

func (s *servers) pids() []int { return each(s, s.options.pids, (*localcluster.Node).PID) }

func (s *servers) dirs() []string {
	return each(s, s.dataDirs, func(n *localcluster.Node) string { return n.Data })
}

// crashed returns the logs of the nodes that ended without being told to, and how each did.
func (s *servers) crashed() (logs []string) {
	for _, n := range each(s, nil, func(n *localcluster.Node) *localcluster.Node { return n }) {
		if n.Crashed() {
			logs = append(logs, fmt.Sprintf("%s (%s)", n.Log(), n.Ending()))
		}
	}
	return logs
}

func (s *servers) readyURLs() (ready []string) {
	if len(s.writeURLs) > 0 {
		return s.options.readyURLs
	}
	for _, url := range s.urls() {
		ready = append(ready, strings.TrimSuffix(url, "/")+"/-/ready")
	}
	return ready
}

// zoneOf returns those of the first nodes that are in one zone with a node.
func (s *servers) zoneOf(node, nodes int) (zone []int) {
	for other := range nodes {
		if other*s.zones/nodes == node*s.zones/nodes {
			zone = append(zone, other)
		}
	}
	return zone
}

func (s *servers) copies() int { return max(1, min(s.replicas, s.options.nodes)) }

// confine binds every thread of every server to --cpus. Later threads inherit that.
func (s *servers) confine() error {
	for node := range s.pids() {
		if err := s.confineNode(node); err != nil {
			return err
		}
	}
	return nil
}

func (s *servers) confineNode(node int) error {
	if s.cpus == "" || (s.cluster != nil && !s.nodes()[node].Running()) {
		return nil
	}
	lists := strings.Split(s.cpus, "/")
	command := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", lists[node%len(lists)], strconv.Itoa(s.pids()[node]))
	if out, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("taskset: %w: %s", err, out)
	}
	return nil
}

func (s *servers) signal(node int, sig syscall.Signal) error {
	// The ID of a process that has ended may be another's by now.
	if s.cluster != nil && !s.nodes()[node].Running() {
		return fmt.Errorf("node %d has ended (%s)", node, s.nodes()[node].Ending())
	}
	return syscall.Kill(s.pids()[node], sig)
}

func (s *servers) kill(node int, wipe bool) error {
	n := s.cluster.Nodes[node]
	n.Kill()
	if wipe {
		return n.Wipe()
	}
	return nil
}

func (s *servers) restart(ctx context.Context, node int) error {
	n := s.cluster.Nodes[node]
	if err := n.Start(); err != nil {
		return err
	}
	if err := s.confineNode(node); err != nil {
		return err
	}
	return n.WaitReady(ctx)
}
