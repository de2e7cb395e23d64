// Package client acts a world out against a cluster: its agents, its readers,
// its Alertmanager, and an evaluator with a fixed delay for comparison.
//
// The clients judge nothing. They use only Tidemark's public HTTP interface,
// and note all that they send and get back.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// Recorder takes events, and stamps them with its own clock.
type Recorder interface {
	Now() time.Duration
	Note(record.Event)
}

// Nodes is the cluster as its clients know it: addresses, numbered in the
// order they were added, and a load balancer over them.
type Nodes struct {
	http     *http.Client
	founders int
	list     atomic.Pointer[[]*node]
	balancer *node // a real one, if there is one
}

type node struct {
	url            string
	writers        [world.Formats]*agents.Client
	ready, retired atomic.Bool
}

// NewNodes returns nodes that are all taken to be ready.
func NewNodes(urls []string) *Nodes {
	const idle = 2500
	n := &Nodes{founders: len(urls), http: &http.Client{Transport: &http.Transport{
		DialContext:         dialTimed,
		MaxIdleConns:        idle,
		MaxIdleConnsPerHost: idle,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
	}}}
	n.list.Store(new([]*node))
	for i, url := range urls {
		n.Add(url)
		n.all()[i].ready.Store(true)
	}
	return n
}

// Close closes the idle connections.
func (n *Nodes) Close() { n.http.CloseIdleConnections() }

func (n *Nodes) all() []*node { return *n.list.Load() }

// Add puts one more node behind the balancer, once it is seen to be ready. Calls must not overlap.
func (n *Nodes) Add(url string) {
	list := append(slices.Clone(n.all()), n.newNode(url))
	n.list.Store(&list)
}

func (n *Nodes) newNode(url string) *node {
	added := &node{url: url}
	for f := range added.writers {
		added.writers[f] = n.newWriter(url + formats[f].path)
	}
	return added
}

func (n *Nodes) newWriter(url string) *agents.Client {
	return agents.NewClient(agents.ClientConfig{URLs: []string{url}, Transport: writeTransport{n.http.Transport}})
}

// UseBalancer has the senders, which must not have started, write through a real load balancer. It must set NodeHeader.
func (n *Nodes) UseBalancer(url string) { n.balancer = n.newNode(url) }

// route returns where a host's next write goes, or nil if it has nowhere to go, and what the record calls that node.
func (n *Nodes) route(host int, pinned bool) (*node, int) {
	var i int
	switch {
	case pinned:
		i = n.home(host)
	case n.balancer != nil:
		return n.balancer, record.UnknownNode
	default:
		i = n.Pick()
	}
	if i == record.NoNode {
		return nil, i
	}
	return n.all()[i], i
}

// Retire points every client away from a node for good.
func (n *Nodes) Retire(i int) { n.all()[i].retired.Store(true) }

// Founders is how many nodes there were at first.
func (n *Nodes) Founders() int { return n.founders }

// Len is how many nodes there have been.
func (n *Nodes) Len() int { return len(n.all()) }

// URL is a node's address.
func (n *Nodes) URL(i int) string { return n.all()[i].url }

// Members lists the nodes that are not retired.
func (n *Nodes) Members() []int {
	var members []int
	for i, node := range n.all() {
		if !node.retired.Load() {
			members = append(members, i)
		}
	}
	return members
}

// Pick is the load balancer. Like HAProxy, it sends nowhere if no node is ready.
func (n *Nodes) Pick() int {
	picked, seen := record.NoNode, 0
	for i, node := range n.all() {
		if node.ready.Load() && !node.retired.Load() {
			seen++
			if rand.IntN(seen) == 0 {
				picked = i
			}
		}
	}
	return picked
}

// any picks a member, ready or not.
func (n *Nodes) any() int {
	members := n.Members()
	return members[rand.IntN(len(members))]
}

// home is the one node that a pinned host knows.
func (n *Nodes) home(host int) int {
	list := n.all()
	i := host % n.founders
	for list[i].retired.Load() {
		i = (i + 1) % len(list)
	}
	return i
}

// Ready asks a node whether it can take writes and queries.
func (n *Nodes) Ready(ctx context.Context, i int) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	_, err := n.Call(ctx, i, http.MethodGet, "/-/ready", "", nil)
	return err == nil
}

// Watch is the balancer's health check. It tells changed of each change, until ctx ends.
func (n *Nodes) Watch(ctx context.Context, every time.Duration, changed func(node int, ready bool)) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for watched := 0; agents.Sleep(ctx, every); {
		for list := n.all(); watched < len(list); watched++ {
			i := watched
			wg.Go(func() {
				for agents.Sleep(ctx, every) {
					if ready := n.Ready(ctx, i); ctx.Err() == nil && list[i].ready.Swap(ready) != ready {
						changed(i, ready)
					}
				}
			})
		}
	}
}

// StatusError is a reply other than 2xx.
type StatusError struct {
	Status int
	Body   string
}

func (e *StatusError) Error() string { return fmt.Sprintf("status %d: %s", e.Status, e.Body) }

// Call makes one request of one node, and returns the body of a 2xx reply.
func (n *Nodes) Call(ctx context.Context, node int, method, path, tenant string, body []byte) ([]byte, error) {
	header := http.Header{}
	if bytes.HasPrefix(body, []byte("{")) || bytes.HasPrefix(body, []byte("[{")) {
		header.Set("Content-Type", "application/json")
	}
	_, reply, err := n.exchange(ctx, node, method, path, tenant, header, body)
	return reply, err
}

// exchange is Call with headers both ways.
func (n *Nodes) exchange(ctx context.Context, node int, method, path, tenant string, header http.Header, body []byte) (http.Header, []byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, n.URL(node)+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	maps.Copy(req.Header, header)
	if tenant != "" {
		req.Header.Set("X-Scope-OrgID", tenant)
	}
	resp, err := n.http.Do(req)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	if resp.StatusCode/100 != 2 {
		return nil, nil, &StatusError{resp.StatusCode, clip(string(bytes.TrimSpace(reply)))}
	}
	return resp.Header, reply, err
}

func (n *Nodes) getJSON(ctx context.Context, node int, path, tenant string, reply any) (http.Header, error) {
	header, body, err := n.exchange(ctx, node, http.MethodGet, path, tenant, nil, nil)
	if err != nil {
		return nil, err
	}
	return header, garbled(json.Unmarshal(body, reply))
}

// garbled turns a failure to decode a 2xx reply into a status that the checker never excuses.
func garbled(err error) error {
	if err == nil {
		return nil
	}
	return &StatusError{http.StatusBadGateway, "a 2xx that can't be read: " + err.Error()}
}

func (n *Nodes) sendJSON(ctx context.Context, node int, method, path, tenant string, request any) error {
	body, _ := json.Marshal(request) // plain values
	_, err := n.Call(ctx, node, method, path, tenant, body)
	return err
}

// delete takes a 404 for success, since an earlier attempt that seemed to fail may have done the work.
func (n *Nodes) delete(ctx context.Context, node int, path, tenant string) error {
	_, err := n.Call(ctx, node, http.MethodDelete, path, tenant, nil)
	if status(err) == http.StatusNotFound {
		return nil
	}
	return err
}

// Insist repeats a request on whichever node is ready until it succeeds, is
// refused for good with a 4xx, or ctx ends. A deletion that finds nothing when it is repeated has succeeded before.
func (n *Nodes) Insist(ctx context.Context, method, path, tenant string, body []byte) ([]byte, error) {
	for repeated := false; ; repeated = true {
		node := n.Pick()
		if node == record.NoNode {
			node = n.any()
		}
		attempt, cancel := context.WithTimeout(ctx, 15*time.Second)
		reply, err := n.Call(attempt, node, method, path, tenant, body)
		cancel()
		if err == nil || (repeated && method == http.MethodDelete && status(err) == http.StatusNotFound) {
			return reply, nil
		}
		if status(err)/100 == 4 || !agents.Sleep(ctx, 250*time.Millisecond) {
			return nil, fmt.Errorf("%s %s at node %d: %w", method, path, node, err)
		}
	}
}

func clip(s string) string { return s[:min(len(s), 300)] }
