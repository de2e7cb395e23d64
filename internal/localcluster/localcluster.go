// Package localcluster runs a cluster on this machine, each node a process of its own,
// and lets its owner kill, pause, wipe and restart them.
//
// It knows only what an operator does: the flags of "tidemark serve" and the HTTP API.
// A node that dies stays dead until it is started again. On Linux none outlives its owner.
package localcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxSeeds is how many nodes' addresses each node is given to find the others by.
const maxSeeds = 7

// Config describes a cluster.
type Config struct {
	// Binary is the tidemark program; by default, the one in the same folder as the running program.
	Binary string
	// Dir gets a folder and a log for each node, and cluster.json.
	Dir   string
	Nodes int
	// Intakes is how many of the first nodes take writes. With 0 all do.
	Intakes int
	// Zones, unless it is 0, divides the first nodes into so many zones, in order. Later nodes go to each in turn.
	Zones int
	// Port is the first node's HTTP port; the others follow. With 0 they get free ones.
	Port int
	// Partitions and Replicas are the server's defaults if 0.
	Partitions, Replicas int
	Alertmanagers        []string
	ExternalURL          string
	// Certificate, unless empty, is a PEM file with a self-signed certificate and its key, with which the nodes serve TLS.
	Certificate string
	// Args gives further flags for node i.
	Args func(i int) []string
	// Env is added to each node's environment.
	Env []string
	// UserState has the nodes keep what is to outlive their disks in the user's folder for state, and not in Dir. That is
	// where a node looks if somebody else runs its command.
	UserState bool
	// Output, if set, also gets what the nodes log, each line behind its node's name.
	Output io.Writer
}

// Cluster is a set of node processes.
type Cluster struct {
	// ID is what "tidemark init" printed, if the cluster needed that.
	ID string `json:"cluster_id,omitempty"`
	// Nodes grows with Add.
	Nodes []*Node `json:"nodes"`

	cfg   Config
	seeds []string
	// needsInit says that Start must found the cluster.
	needsInit bool
	output    sync.Mutex
	http      *http.Client
}

// Start starts the nodes and returns once all are ready and cluster.json is written.
// If cfg.Dir has held a cluster before, the nodes resume at their old peer addresses.
func Start(ctx context.Context, cfg Config) (*Cluster, error) {
	c, err := plan(cfg)
	if err != nil {
		return nil, err
	}
	for _, n := range c.Nodes {
		err = n.Start()
		if err != nil {
			break
		}
	}
	if err == nil && c.needsInit {
		err = c.Init(ctx)
	}
	if len(c.Nodes) > maxSeeds {
		c.giveID()
	}
	if err == nil {
		err = c.WaitReady(ctx)
	}
	if err != nil {
		c.Kill()
		return nil, err
	}
	return c, nil
}

func plan(cfg Config) (_ *Cluster, err error) {
	if cfg.Nodes < 1 {
		return nil, errors.New("a cluster needs at least 1 node")
	}
	if cfg.Zones < 0 || cfg.Zones > cfg.Nodes {
		return nil, fmt.Errorf("%d nodes cannot be put into %d zones", cfg.Nodes, cfg.Zones)
	}
	if cfg.Binary == "" {
		cfg.Binary, err = SiblingBinary()
		if err != nil {
			return nil, err
		}
	}
	cfg.Dir, err = filepath.Abs(cfg.Dir)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(cfg.Dir, 0o755); err != nil {
		return nil, err
	}
	c := &Cluster{cfg: cfg, http: http.DefaultClient}
	if cfg.Certificate != "" {
		if err := c.trustCertificate(); err != nil {
			return nil, err
		}
	}
	var before Cluster
	if data, err := os.ReadFile(c.file()); err == nil {
		_ = json.Unmarshal(data, &before) // Without it the nodes get new peer addresses.
	}
	for i := range cfg.Nodes {
		n := c.newNode()
		if i < len(before.Nodes) {
			n.Peer = before.Nodes[i].Peer
		}
		if i < maxSeeds {
			c.seeds = append(c.seeds, n.Peer)
		}
	}
	if !c.isNew() {
		c.ID = before.ID
	}
	var expect []string
	if !hasInit(cfg.Binary) {
		expect = []string{"--expect", strconv.Itoa(cfg.Nodes)}
	}
	c.needsInit = expect == nil && cfg.Nodes > 1 && c.isNew()
	for i, n := range c.Nodes {
		n.Command = c.command(i, expect...)
		if err := cmp.Or(awaitFree(n.address()), awaitFree(n.Peer)); err != nil {
			return nil, fmt.Errorf("%s: %w; stop what listens there, which may be an earlier start of this cluster", n.Name, err)
		}
	}
	_ = os.Remove(c.file()) // Its presence tells others that the cluster is ready.
	return c, nil
}

// SiblingBinary finds the tidemark program in the folder of the running one.
func SiblingBinary() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	path := filepath.Join(filepath.Dir(self), "tidemark")
	if _, err := os.Stat(path); err != nil {
		return "", fmt.Errorf("starting nodes needs the tidemark program beside this one; run make build: %w", err)
	}
	return path, nil
}

// awaitFree gives a process that has just been killed time to go. One that stayed would answer in the new node's place.
func awaitFree(address string) error {
	for deadline := time.Now().Add(2 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		if err := isFree(address); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// isFree does not try to listen. A program that was being started just then would keep that socket open until it ran.
func isFree(address string) error {
	conn, err := net.DialTimeout("tcp", address, time.Second)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return nil
	}
	if err == nil {
		_ = conn.Close()
	}
	return fmt.Errorf("%s: %w", address, syscall.EADDRINUSE)
}

func (c *Cluster) newNode() *Node {
	i := len(c.Nodes)
	n := &Node{Name: fmt.Sprintf("node-%d", i), cluster: c}
	n.Data = filepath.Join(c.cfg.Dir, n.Name)
	c.Nodes = append(c.Nodes, n)
	n.Peer = c.freeAddress()
	address := loopback(c.cfg.Port + i)
	if c.cfg.Port == 0 {
		address = c.freeAddress()
	}
	if n.URL = "http://" + address; c.cfg.Certificate != "" {
		n.URL = "https://" + address
	}
	return n
}

// address is the node's URL without its scheme.
func (n *Node) address() string {
	_, address, _ := strings.Cut(n.URL, "://")
	return address
}

// trustCertificate has the nodes serve Config.Certificate, and whoever calls them trust it.
func (c *Cluster) trustCertificate() error {
	file := c.cfg.Certificate
	text, err := os.ReadFile(file)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(text)
	c.http = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	c.cfg.Env = slices.Concat(c.cfg.Env, []string{"TIDEMARK_TLS_CERT=" + file, "TIDEMARK_TLS_KEY=" + file, "SSL_CERT_FILE=" + file})
	return err
}

func (c *Cluster) command(i int, more ...string) []string {
	n := c.Nodes[i]
	argv := append([]string{
		c.cfg.Binary, "serve", "--data", n.Data, "--listen", n.address(),
		"--peer-listen", n.Peer, "--join", strings.Join(c.seeds, ","),
	}, more...)
	if c.cfg.Partitions != 0 {
		argv = append(argv, "--partitions", strconv.Itoa(c.cfg.Partitions))
	}
	if c.cfg.Replicas != 0 {
		argv = append(argv, "--replicas", strconv.Itoa(c.cfg.Replicas))
	}
	if c.cfg.Zones != 0 {
		argv = append(argv, "--zone", c.zone(i))
	}
	if c.cfg.Intakes != 0 && i >= c.cfg.Intakes {
		argv = append(argv, "--roles", "storage,query")
	}
	for _, url := range c.cfg.Alertmanagers {
		argv = append(argv, "--alertmanager", url)
	}
	if c.cfg.ExternalURL != "" {
		argv = append(argv, "--external-url", c.cfg.ExternalURL)
	}
	if c.cfg.Args != nil {
		argv = append(argv, c.cfg.Args(i)...)
	}
	return argv
}

func (c *Cluster) zone(i int) string {
	if i < c.cfg.Nodes {
		return fmt.Sprint("zone-", i*c.cfg.Zones/c.cfg.Nodes)
	}
	return fmt.Sprint("zone-", i%c.cfg.Zones)
}

func (c *Cluster) freeAddress() string {
	for {
		address := FreeAddress()
		_, port, _ := net.SplitHostPort(address)
		number, _ := strconv.Atoi(port)
		planned := c.cfg.Port <= number && number < c.cfg.Port+2*c.cfg.Nodes
		if !planned && !slices.ContainsFunc(c.Nodes, func(n *Node) bool { return n.Peer == address || n.address() == address }) {
			return address
		}
	}
}

// FreeAddress returns a loopback address that nothing listens on. Its port is
// below those that the kernel gives to outgoing connections, so that it stays
// free while its node is down. So that no other caller picks it meanwhile, in
// any process, the UDP port of the same number stays bound until this one ends.
func FreeAddress() string {
	const lowest, highest = 20000, 32700
	for {
		address := loopback(lowest + rand.IntN(highest-lowest))
		claim, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		if l, err := net.Listen("tcp", address); err == nil {
			_ = l.Close()
			time.AfterFunc(math.MaxInt64, func() { _ = claim.Close() }) // Keeps it from the garbage collector.
			return address
		}
		_ = claim.Close()
	}
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func (c *Cluster) file() string { return filepath.Join(c.cfg.Dir, "cluster.json") }

func (c *Cluster) awaitNodes(ctx context.Context) error {
	waits, ctx := errgroup.WithContext(ctx)
	waits.SetLimit(16)
	for _, n := range c.Nodes {
		if n.wanted() {
			waits.Go(func() error { return n.WaitReady(ctx) })
		}
	}
	return waits.Wait()
}

// WaitReady waits until every running node is ready, and writes cluster.json.
func (c *Cluster) WaitReady(ctx context.Context) error {
	if err := c.awaitNodes(ctx); err != nil {
		return err
	}
	data, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(c.file()+".new", append(data, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(c.file()+".new", c.file())
}

// Add starts one more node, and waits until it is ready. It is told of the founders,
// which may be down or gone, and of some later nodes that are running. A cluster of one is restarted for it.
func (c *Cluster) Add(ctx context.Context) (*Node, error) {
	founders := min(c.cfg.Nodes, maxSeeds)
	c.seeds = c.seeds[:founders]
	for _, n := range c.Nodes[founders:] {
		if n.Running() && len(c.seeds) < founders+maxSeeds {
			c.seeds = append(c.seeds, n.Peer)
		}
	}
	n := c.newNode()
	n.Command = c.command(len(c.Nodes) - 1)
	c.giveID()
	if err := n.Start(); err != nil {
		return n, err
	}
	if len(c.Nodes) == 2 {
		if err := c.Nodes[0].invite(n); err != nil {
			return n, err
		}
		return n, c.awaitNodes(ctx)
	}
	return n, n.WaitReady(ctx)
}

// URLs returns each node's HTTP address.
func (c *Cluster) URLs() []string {
	urls := make([]string, len(c.Nodes))
	for i, n := range c.Nodes {
		urls[i] = n.URL
	}
	return urls
}

// Stop stops all nodes at once, cleanly.
func (c *Cluster) Stop() { c.each((*Node).Stop) }

// Kill kills all nodes at once.
func (c *Cluster) Kill() { c.each((*Node).Kill) }

func (c *Cluster) each(do func(*Node)) {
	var all sync.WaitGroup
	for _, n := range c.Nodes {
		all.Go(func() { do(n) })
	}
	all.Wait()
}
