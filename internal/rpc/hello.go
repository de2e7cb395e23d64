package rpc

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/rpc/rpcpb"
)

// protocolVersion covers the frames and the hello. Nodes that differ in it cannot talk at all, so it stays as it is
// when a message changes: the cluster version says which messages may be sent.
const protocolVersion = 9

// exclusiveVersion is the same protocol under a number that older releases turn away. See Config.RefusesOlder.
const exclusiveVersion = 13

// callerSpeaksAnother begins every release's refusal of an unknown protocol version.
const callerSpeaksAnother = "the caller speaks peer protocol"

const (
	handshakeTimeout = 3 * time.Second
	maxHello         = 4 << 10
)

// hello is the caller's half of the handshake; see rpcpb.Hello. to is zero for CallAddress, and cluster is
// zero while the caller has none.
type hello struct {
	cluster  uint64
	from, to NodeID
	address  string
	// via is the node that relays this connection, if any. relayTo asks the node that is called to be that relay.
	via, relayTo NodeID
	// confirms says that the caller answers kindAsk.
	confirms bool
	// exclusive has the caller speak exclusiveVersion. older says that the caller's release does not know that version.
	exclusive, older bool
}

// encode puts the protocol version in front of the protobuf message, so that any two releases can tell that they differ.
func (h hello) encode() []byte {
	msg := &rpcpb.Hello{
		Cluster:  h.cluster,
		From:     uint64(h.from),
		To:       uint64(h.to),
		Address:  []byte(h.address),
		Via:      uint64(h.via),
		RelayTo:  uint64(h.relayTo),
		Confirms: h.confirms,

		KnowsExclusive: !h.older,
	}
	version := byte(protocolVersion)
	if h.exclusive {
		version = exclusiveVersion
	}
	b, _ := proto.MarshalOptions{}.MarshalAppend([]byte{version}, msg) // Only a message with strings can fail to encode.
	return b
}

func decodeHello(b []byte) (hello, error) {
	if len(b) == 0 {
		return hello{}, errors.New("the caller's hello is empty")
	}
	if b[0] != protocolVersion && b[0] != exclusiveVersion {
		return hello{}, fmt.Errorf("%s %d and this node speaks %d; run the same release on both",
			callerSpeaksAnother, b[0], protocolVersion)
	}
	var msg rpcpb.Hello
	if err := proto.Unmarshal(b[1:], &msg); err != nil {
		return hello{}, fmt.Errorf("the caller's hello is malformed: %w", err)
	}
	return hello{
		cluster:  msg.Cluster,
		from:     NodeID(msg.From),
		to:       NodeID(msg.To),
		address:  string(msg.Address),
		via:      NodeID(msg.Via),
		relayTo:  NodeID(msg.RelayTo),
		confirms: msg.Confirms,
		older:    !msg.KnowsExclusive,
	}, nil
}

// dial connects to address and performs the handshake.
func (n *Network) dial(ctx context.Context, address string, h hello) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := n.connect(ctx, address, h)
	if err != nil {
		return nil, err
	}
	if n.cfg.Keyring != nil {
		conn = n.cfg.Keyring.client(conn)
	}
	if h.via == 0 {
		conn = n.cfg.Wrap(conn, h.to)
	}
	interrupt := context.AfterFunc(ctx, func() { _ = conn.Close() })
	h.exclusive = n.refusesOlder()
	var answer frame
	err = writeHandshakeFrame(conn, frame{kind: kindHello, body: h.encode()})
	if err == nil {
		answer, err = readHandshakeFrame(conn)
	}
	switch {
	case !interrupt():
		err = fmt.Errorf("%s did not answer", address)
	case err != nil:
		err = fmt.Errorf("%s hung up; check that both nodes have the same --cluster-secret: %w", address, err)
	case h.exclusive && bytes.HasPrefix(answer.body, []byte(callerSpeaksAnother)):
		// This is not ErrRejected, since the other node is probably a member that has yet to be upgraded.
		err = fmt.Errorf("%s runs another release; upgrade all nodes at once", address)
	case answer.kind != kindHello:
		err = fmt.Errorf("%s %w: %s", address, ErrRejected, answer.body)
		if bytes.HasSuffix(answer.body, []byte(callerIsDuplicate)) {
			select {
			case n.duplicate <- Refusal{By: address, Err: err}:
			default: // One such refusal is enough.
			}
		}
	default:
		return conn, nil
	}
	_ = conn.Close()
	return nil, err
}

// acceptHello reads a caller's hello and answers it.
func (n *Network) acceptHello(conn net.Conn) (hello, error) {
	defer time.AfterFunc(handshakeTimeout, func() { _ = conn.Close() }).Stop()
	f, err := readHandshakeFrame(conn)
	if err != nil {
		return hello{}, err
	}
	h, err := decodeHello(f.body)
	if err == nil {
		err = n.checkHello(h)
	}
	if err != nil {
		_ = writeHandshakeFrame(conn, frame{kind: kindError, body: []byte(err.Error())})
		return h, err
	}
	return h, writeHandshakeFrame(conn, frame{kind: kindHello})
}

func (n *Network) refusesOlder() bool { return n.cfg.RefusesOlder != nil && n.cfg.RefusesOlder() }

// checkHello returns an error unless the caller belongs to this cluster and wants this node, or is looking
// for a cluster.
func (n *Network) checkHello(h hello) error {
	if h.older && n.refusesOlder() {
		return errors.New("the caller runs an older release, from which this upgrade cannot roll; upgrade all nodes at once")
	}
	listed, known := n.cfg.Resolve(h.from)
	if h.to != 0 && (!known || h.cluster != n.cluster.Load()) {
		n.lastUnknown.Store(&unknownCall{h.address, time.Now()})
		select {
		case n.unknown <- h.address:
		default: // A caller that matters calls again.
		}
	}
	switch cluster := n.cluster.Load(); {
	case h.to == 0 && (h.cluster == 0 || cluster == 0):
		return nil
	case cluster == 0:
		return fmt.Errorf("node %s has not joined a cluster yet", n.cfg.Self)
	case h.cluster != cluster:
		return fmt.Errorf("the caller belongs to cluster %016x and this node to %016x; "+
			"check --join, and that --data is this cluster's", h.cluster, cluster)
	case h.to != 0 && h.to != n.cfg.Self:
		return fmt.Errorf("the caller wants node %s, but this address is now node %s", h.to, n.cfg.Self)
	case h.to != 0 && !known && n.cfg.Alone != nil && n.cfg.Alone():
		return fmt.Errorf("node %s is alone in its catalog, so its disk may be old", n.cfg.Self)
	}
	switch was, found := n.addressOf(h.from); {
	case !found || was == h.address || n.cfg.RunsAt == nil || !n.cfg.RunsAt(n.ctx, n, h.from, was):
		return nil
	case was == listed:
		return fmt.Errorf("node %s runs at %s, %s", h.from, was, callerIsDuplicate)
	default:
		// The other process has only its own word for its address so far, and may be the one that has to stop.
		return fmt.Errorf("another process at %s says that it is node %s", was, h.from)
	}
}

// callerIsDuplicate ends the refusal of a caller whose ID runs at the address that the catalog lists for it.
const callerIsDuplicate = "so the caller's --data is a copy of its folder"

// A Refusal is the answer of the node at the address By to this node's hello.
type Refusal struct {
	By  string
	Err error
}

// Duplicate yields the refusals of members that know another process as this node. Unless such a member is out of date, this node
// must stop. Otherwise it would be taken for that node at its next restart, or form a second majority with others of its kind.
func (n *Network) Duplicate() <-chan Refusal { return n.duplicate }

// UnknownCallers yields the addresses of nodes that expected a member of their cluster here, and that this
// node does not know as members of its own. The callers report these addresses themselves, so they are
// only hints.
func (n *Network) UnknownCallers() <-chan string { return n.unknown }

type unknownCall struct {
	address string
	at      time.Time
}

// UnknownCaller returns the latest of the UnknownCallers if it has called within some time, and otherwise "".
func (n *Network) UnknownCaller(within time.Duration) string {
	if last := n.lastUnknown.Load(); last != nil && time.Since(last.at) <= within {
		return last.address
	}
	return ""
}

func writeHandshakeFrame(conn net.Conn, f frame) error {
	w := bufio.NewWriterSize(conn, 512)
	f.writeTo(w)
	return w.Flush()
}

// readHandshakeFrame reads one frame. Its buffer swallows nothing, because neither side sends more until
// the hello is answered.
func readHandshakeFrame(conn net.Conn) (frame, error) {
	return readFrame(bufio.NewReaderSize(conn, 512), maxHello)
}
