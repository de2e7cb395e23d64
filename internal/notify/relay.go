package notify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
)

const (
	methodRelay rpc.Method = "notify.relay"

	// After a failure, this node and relayCandidates others try the destination with an empty list of alerts, at most once in
	// checkEvery. This node has a head start, so that alerts go directly whenever they can.
	relayCandidates = 4
	checkEvery      = 5 * time.Second
	checkTimeout    = 3 * time.Second
	headStart       = time.Second
	// forgetAfter is how long a failure is remembered when nothing more is sent to its destination.
	forgetAfter = 5 * time.Minute
	// clockTolerance is how far apart the clocks of two nodes in service may be.
	clockTolerance = 5 * time.Second
)

// errUnknownOutcome marks a request that may still arrive.
var errUnknownOutcome = errors.New("the request may still arrive")

// A failure records that this node could not post to a destination, and the way round it.
type failure struct {
	cause error
	// relay is the node through which to post, or zero if no other can either.
	relay rpc.NodeID
	// checks counts the searches for a relay, the last of which began at checkedAt and closes checked when it ends.
	checks            int
	checkedAt, usedAt time.Duration
	checked           chan struct{}
}

// A Detour says that this node's alerts reach an Alertmanager only through another node.
type Detour struct {
	// Alertmanager is the scheme and host of its URL, without any credentials.
	Alertmanager string
	Relay        rpc.NodeID
	Error        string
}

// Detours returns the Alertmanagers that this node has lately been unable to reach though another could.
func (c *Client) Detours() (detours []Detour) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, destination := range slices.Sorted(maps.Keys(c.failures)) {
		if f := c.failures[destination]; f.relay != 0 && c.cfg.Clock.Mono()-f.usedAt < forgetAfter {
			detours = append(detours, Detour{redact(destination), f.relay, f.cause.Error()})
		}
	}
	return detours
}

// redact leaves out the user, path and query of a URL, which may all be credentials.
func redact(destination string) string {
	u, err := url.Parse(destination)
	if err != nil {
		return "an invalid URL"
	}
	return u.Scheme + "://" + u.Host
}

// noteDirectPost takes the outcome of a post that this node made itself.
func (c *Client) noteDirectPost(destination string, err error) {
	if c.cfg.Network == nil || errors.Is(err, context.Canceled) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.cfg.Clock.Mono()
	switch f := c.failures[destination]; {
	case err == nil:
		delete(c.failures, destination)
	case f != nil:
		f.cause = err
	default:
		maps.DeleteFunc(c.failures, func(_ string, f *failure) bool { return now-f.usedAt > forgetAfter })
		c.failures[destination] = &failure{cause: err, checkedAt: now - checkEvery, usedAt: now}
	}
}

// presentRelay returns the node through which alerts now go to a destination, or zero. It looks for none.
func (c *Client) presentRelay(destination string) rpc.NodeID {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := c.failures[destination]; f != nil {
		return f.relay
	}
	return 0
}

// relayFor returns the node through which to post to a destination, or zero to post directly.
func (c *Client) relayFor(ctx context.Context, destination, tenant string) rpc.NodeID {
	c.mu.Lock()
	f := c.failures[destination]
	if f == nil {
		c.mu.Unlock()
		return 0
	}
	f.usedAt = c.cfg.Clock.Mono()
	if f.usedAt-f.checkedAt >= checkEvery {
		f.checkedAt = f.usedAt
		f.checked = make(chan struct{})
		// The search serves every caller, so it does not end with this one.
		go c.check(context.WithoutCancel(ctx), f, f.checked, c.candidates(f), destination, tenant)
		f.checks++
	}
	relay := f.relay
	checked := f.checked
	c.mu.Unlock()
	if relay != 0 {
		return relay
	}

	// Another direct attempt might take a whole timeout to fail, so it waits for the search.
	select {
	case <-checked:
	case <-ctx.Done():
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return f.relay
}

func (c *Client) check(ctx context.Context, f *failure, done chan<- struct{}, candidates []rpc.NodeID, destination, tenant string) {
	defer close(done)
	relay := c.findRelay(ctx, candidates, destination, tenant)
	c.mu.Lock()
	defer c.mu.Unlock()
	if relay != 0 && f.relay == 0 {
		c.cfg.Logger.Warn("this node cannot reach an Alertmanager, so another node posts its alerts; check this node's network and --alertmanager",
			"alertmanager", redact(destination), "relay", relay, "error", f.cause)
	}
	f.relay = relay
}

// candidates returns this node, then the present relay, then the next few of the others in turn.
func (c *Client) candidates(f *failure) []rpc.NodeID {
	nodes := []rpc.NodeID{c.cfg.Network.Self()}
	if f.relay != 0 {
		nodes = append(nodes, f.relay)
	}
	all := c.cfg.Nodes()
	for i := 0; i < len(all) && len(nodes) <= relayCandidates; i++ {
		if id := all[(f.checks*relayCandidates+i)%len(all)]; !slices.Contains(nodes, id) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

// findRelay posts no alerts, so asking several nodes at once cannot page anyone twice.
func (c *Client) findRelay(ctx context.Context, candidates []rpc.NodeID, destination, tenant string) rpc.NodeID {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	self := c.cfg.Network.Self()
	first, _ := scatter.First(ctx, candidates, headStart, func(ctx context.Context, node rpc.NodeID) (rpc.NodeID, error) {
		if node == self {
			return 0, c.postDirectly(ctx, destination, tenant, []postable{})
		}
		return node, c.postThrough(ctx, node, destination, tenant, []postable{})
	})
	return first
}

// A relayRequest asks a node to post alerts. It carries no URL, so a node calls only the addresses that it was given itself.
type relayRequest struct {
	Tenant string `json:"tenant"`
	// Destination is a destinationID.
	Destination uint64     `json:"destination"`
	Alerts      []postable `json:"alerts"`
	// Deadline is when the caller gives up. After that the alerts may have been resolved, and must not be posted.
	Deadline time.Time `json:"deadline"`
}

func (c *Client) postThrough(ctx context.Context, relay rpc.NodeID, destination, tenant string, alerts []postable) error {
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	r := relayRequest{
		Tenant: tenant, Destination: c.destinationID(destination),
		Alerts: alerts, Deadline: c.cfg.Clock.Now().Add(time.Until(deadline)),
	}
	_, err := rpc.CallJSON[struct{}](ctx, c.cfg.Network, relay, rpc.Control, methodRelay, r)
	// Only the text of an error passes between nodes.
	if remote, ok := errors.AsType[*rpc.RemoteError](err); ok {
		if cause, refused := strings.CutPrefix(remote.Message, errRefused.Error()); refused {
			return fmt.Errorf("posting through node %s: %w%s", relay, errRefused, cause)
		}
	}
	if err != nil {
		return fmt.Errorf("posting through node %s: %w; %w", relay, err, errUnknownOutcome)
	}
	return nil
}

func (c *Client) serveRelay(ctx context.Context, _ rpc.NodeID, r relayRequest) (struct{}, error) {
	left := r.Deadline.Sub(c.cfg.Clock.Now()) + clockTolerance
	if left <= 0 {
		return struct{}{}, errors.New("the request came too late, or the two nodes' clocks disagree")
	}
	ctx, cancel := context.WithTimeout(ctx, left)
	defer cancel()
	destination, err := c.outsideByID(r.Tenant, r.Destination)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, c.postDirectly(ctx, destination, r.Tenant, r.Alerts)
}

// outsideByID returns the URL by which this node knows one of a tenant's Alertmanagers.
func (c *Client) outsideByID(tenant string, id uint64) (string, error) {
	for _, destination := range c.outside(tenant) {
		if c.destinationID(destination) == id {
			return destination, nil
		}
	}
	return "", errors.New("it does not know that Alertmanager; give all nodes the same --alertmanager")
}
