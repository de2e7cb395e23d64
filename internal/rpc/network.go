package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
)

// Config describes one node's end of the network.
type Config struct {
	Self NodeID
	// Address is where other nodes reach Listener.
	Address  string
	Listener net.Listener
	// Resolve gives a peer's address.
	Resolve func(NodeID) (address string, ok bool)
	// Alone, if set, reports whether this node is its cluster's only member. It then turns away callers that Resolve does not know.
	Alone func() bool
	// RunsAt, if set, reports whether a member still runs at an address. A caller that claims to be that member
	// at another address is then turned away.
	RunsAt func(ctx context.Context, n *Network, id NodeID, address string) bool
	// RefusesOlder, if set, reports whether no connection may be made with a node of an older release, either way.
	RefusesOlder func() bool
	// Keyring, if set, authenticates and encrypts every connection.
	Keyring *Keyring
	Logger  *slog.Logger

	// Dial replaces TCP, if set.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Wrap, if set, stands between the node and each of its connections.
	Wrap func(conn net.Conn, to NodeID) net.Conn
}

// Network is one node's connections to the others. It is safe for concurrent use.
type Network struct {
	cfg         Config
	cluster     atomic.Uint64
	unknown     chan string
	lastUnknown atomic.Pointer[unknownCall]
	duplicate   chan Refusal
	onEnded     atomic.Pointer[func(NodeID)]
	ctx         context.Context
	stop        context.CancelFunc
	running     sync.WaitGroup

	handshakes handshakes

	mu          sync.RWMutex
	handlers    map[Method]Handler
	receivers   map[Method]func(from NodeID, body []byte)
	clientConns map[connKey]*clientConn
	paths       map[NodeID]*path
	// overrides holds the addresses that members have reported for themselves, where those differ from what
	// Resolve gives.
	overrides map[NodeID]addressOverride
}

// An addressOverride is a peer's actual address. It applies only while Resolve still gives the address
// that it replaced, which may be empty.
type addressOverride struct{ resolved, actual string }

// Start accepts connections until Close. Until Join, it takes only calls made with CallAddress.
func Start(cfg Config) (*Network, error) {
	if cfg.Dial == nil {
		cfg.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	if cfg.Wrap == nil {
		cfg.Wrap = func(conn net.Conn, _ NodeID) net.Conn { return conn }
	}
	n := &Network{
		cfg:         cfg,
		unknown:     make(chan string, 1),
		duplicate:   make(chan Refusal, 1),
		handlers:    map[Method]Handler{},
		receivers:   map[Method]func(NodeID, []byte){},
		clientConns: map[connKey]*clientConn{},
		paths:       map[NodeID]*path{},
		overrides:   map[NodeID]addressOverride{},
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.Handle(methodPing, func(context.Context, NodeID, []byte) ([]byte, error) { return nil, nil })
	n.running.Go(n.accept)
	n.running.Go(n.watchPaths)
	return n, nil
}

// Join says which cluster the node belongs to.
func (n *Network) Join(cluster uint64) { n.cluster.Store(cluster) }

// Close ends every connection and waits for the handlers of other nodes' calls to return.
func (n *Network) Close() {
	n.mu.Lock()
	n.stop()
	n.mu.Unlock()
	_ = n.cfg.Listener.Close()
	n.running.Wait()
}

// Self returns this node's NodeID.
func (n *Network) Self() NodeID { return n.cfg.Self }

// Handle answers calls of m, each in its own goroutine.
func (n *Network) Handle(m Method, h Handler) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.handlers[m] = h
}

// Receive takes the one-way messages of m. f runs on the connection's reader, and must not block.
func (n *Network) Receive(m Method, f func(from NodeID, body []byte)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.receivers[m] = f
}

// Send queues a one-way message and reports whether it did. A queued message may still be lost.
func (n *Network) Send(to NodeID, connClass Class, m Method, body []byte) bool {
	if to == n.cfg.Self {
		n.deliver(to, m, body)
		return true
	}
	l, err := n.clientConn(connKey{to, connClass})
	return err == nil && len(body) <= MaxBody && l.out.offer(frame{kind: kindMessage, method: m, body: body})
}

// Call runs a peer's handler for m. It fails at once if the last attempt to reach the peer has just failed.
func (n *Network) Call(ctx context.Context, to NodeID, connClass Class, m Method, body []byte) ([]byte, error) {
	if to == n.cfg.Self {
		answer, err := n.runHandler(ctx, to, m, body)
		if err != nil && ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return answer, err
	}
	l, err := n.clientConn(connKey{to, connClass})
	if err != nil {
		return nil, err
	}
	return l.call(ctx, m, body)
}

// CallAddress calls whichever node is at address, over a connection of its own. It is
// how a node finds its cluster, and works only for methods that start with Open.
func (n *Network) CallAddress(ctx context.Context, address string, m Method, body []byte) ([]byte, error) {
	return n.callAddress(ctx, n.cluster.Load(), address, m, body)
}

func (n *Network) callAddress(ctx context.Context, cluster uint64, address string, m Method, body []byte) ([]byte, error) {
	l := n.newClientConn(0)
	var running sync.WaitGroup
	defer running.Wait()
	defer l.stop(nil)
	running.Go(func() { l.run(n, cluster, address) })
	return l.call(ctx, m, body)
}

// Open is the prefix of the methods that a node may call before it has joined the cluster.
const Open = "open."

// A Caller is the part of a Network that makes and serves calls.
type Caller interface {
	Self() NodeID
	Handle(Method, Handler)
	Call(ctx context.Context, to NodeID, connClass Class, m Method, body []byte) ([]byte, error)
}

// HandleJSON is Handle for calls that are rare enough to travel as JSON.
func HandleJSON[Request, Answer any](n Caller, m Method, h func(ctx context.Context, from NodeID, r Request) (Answer, error)) {
	n.Handle(m, func(ctx context.Context, from NodeID, body []byte) ([]byte, error) {
		var request Request
		if err := json.Unmarshal(body, &request); err != nil {
			return nil, fmt.Errorf("%s: %w", m, err)
		}
		answer, err := h(ctx, from, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(answer)
	})
}

// CallJSON calls a method that the peer serves with HandleJSON.
func CallJSON[Answer any](ctx context.Context, n Caller, to NodeID, connClass Class, m Method, request any) (Answer, error) {
	return exchangeJSON[Answer](request, func(body []byte) ([]byte, error) { return n.Call(ctx, to, connClass, m, body) })
}

// CallAddressJSON is to CallAddress as CallJSON is to Call.
func CallAddressJSON[Answer any](ctx context.Context, n *Network, address string, m Method, request any) (Answer, error) {
	return exchangeJSON[Answer](request, func(body []byte) ([]byte, error) { return n.CallAddress(ctx, address, m, body) })
}

// CallAnyClusterJSON is CallAddressJSON without naming this node's cluster, so that a node of another cluster answers too.
func CallAnyClusterJSON[Answer any](ctx context.Context, n *Network, address string, m Method, request any) (Answer, error) {
	return exchangeJSON[Answer](request, func(body []byte) ([]byte, error) { return n.callAddress(ctx, 0, address, m, body) })
}

func exchangeJSON[Answer any](request any, exchange func([]byte) ([]byte, error)) (answer Answer, err error) {
	body, err := json.Marshal(request)
	if err == nil {
		body, err = exchange(body)
	}
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	return answer, err
}
