package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"time"

	"github.com/harborlight/tidemark/internal/codec"
)

// protocolVersion covers the frames and everything that they carry.
const protocolVersion = 3

const (
	handshakeTimeout = 3 * time.Second
	maxHello         = 4 << 10
)

// hello opens a connection. to is zero for Ask, and so is cluster while the caller has none.
type hello struct {
	cluster  uint64
	from, to NodeID
	address  string
	// via is the node that relays this connection, if any. relayTo asks the node that is called to be that relay.
	via, relayTo NodeID
}

func (h hello) encode() []byte {
	b := binary.LittleEndian.AppendUint64([]byte{protocolVersion}, h.cluster)
	b = binary.LittleEndian.AppendUint64(b, uint64(h.from))
	b = binary.LittleEndian.AppendUint64(b, uint64(h.to))
	b = binary.LittleEndian.AppendUint64(b, uint64(h.via))
	b = binary.LittleEndian.AppendUint64(b, uint64(h.relayTo))
	return codec.AppendString(b, h.address)
}

func decodeHello(b []byte) (hello, error) {
	r := codec.NewReader(b)
	if v := r.Byte(); v != protocolVersion {
		return hello{}, fmt.Errorf("the caller speaks peer protocol %d and this node speaks %d; run the same release on both",
			v, protocolVersion)
	}
	h := hello{cluster: r.Uint64(), from: NodeID(r.Uint64()), to: NodeID(r.Uint64()), via: NodeID(r.Uint64()), relayTo: NodeID(r.Uint64()), address: r.Text()}
	return h, r.Finish()
}

// dial connects to address and says hello.
func (n *Network) dial(ctx context.Context, address string, h hello) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := n.connect(ctx, address, h)
	if err != nil {
		return nil, err
	}
	if n.tls != nil {
		conn = tls.Client(conn, n.tls)
	}
	if h.via == 0 {
		conn = n.cfg.Wrap(conn, h.to)
	}
	interrupt := context.AfterFunc(ctx, func() { _ = conn.Close() })
	var answer frame
	err = writeAlone(conn, frame{kind: kindHello, body: h.encode()})
	if err == nil {
		answer, err = readAlone(conn)
	}
	switch {
	case !interrupt():
		err = fmt.Errorf("%s did not answer", address)
	case err != nil:
		err = fmt.Errorf("%s hung up; check that both nodes have the same --cluster-secret: %w", address, err)
	case answer.kind != kindHello:
		err = fmt.Errorf("%s %w: %s", address, ErrRejected, answer.body)
	default:
		return conn, nil
	}
	_ = conn.Close()
	return nil, err
}

// admit reads a caller's hello and answers it.
func (n *Network) admit(conn net.Conn) (hello, error) {
	defer time.AfterFunc(handshakeTimeout, func() { _ = conn.Close() }).Stop()
	f, err := readAlone(conn)
	if err != nil {
		return hello{}, err
	}
	h, err := decodeHello(f.body)
	if err == nil {
		err = n.check(h)
	}
	if err != nil {
		_ = writeAlone(conn, frame{kind: kindError, body: []byte(err.Error())})
		return h, err
	}
	return h, writeAlone(conn, frame{kind: kindHello})
}

func (n *Network) check(h hello) error {
	_, known := n.cfg.Resolve(h.from)
	if h.to != 0 && (!known || h.cluster != n.cluster.Load()) {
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
	return nil
}

// UnknownCallers gives the addresses of nodes that have looked for a member of their cluster here,
// and that this node does not know as members of its own. The addresses are the callers' own word.
func (n *Network) UnknownCallers() <-chan string { return n.unknown }

func writeAlone(conn net.Conn, f frame) error {
	w := bufio.NewWriterSize(conn, 512)
	f.writeTo(w)
	return w.Flush()
}

// readAlone loses nothing to its buffer, because neither side sends more until the hello is answered.
func readAlone(conn net.Conn) (frame, error) {
	return readFrame(bufio.NewReaderSize(conn, 512), maxHello)
}
