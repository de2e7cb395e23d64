package core

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/multiraft/core/corepb"
	"github.com/harborlight/tidemark/internal/rpc"
)

func decodeTransfer(body []byte) (*corepb.Transfer, error) {
	msg := new(corepb.Transfer)
	if err := proto.Unmarshal(body, msg); err != nil {
		return nil, err
	}
	if msg.Kind < corepb.Transfer_REQUEST || msg.Kind > corepb.Transfer_PENDING {
		return nil, fmt.Errorf("a snapshot transfer message of unknown kind %d", msg.Kind)
	}
	return msg, nil
}

func (n *Node) sendTransfer(to rpc.NodeID, msg *corepb.Transfer) {
	if n.err == nil {
		body, _ := proto.Marshal(msg) // Only a message with strings can fail to encode.
		n.cfg.Env.Send(to, rpc.Bulk, body)
	}
}

// ReceiveBulk handles a snapshot transfer message, which arrives on a connection of class Bulk.
func (n *Node) ReceiveBulk(from rpc.NodeID, body []byte) {
	msg, err := decodeTransfer(body)
	if err != nil {
		n.cfg.Logger.Warn("ignoring a malformed message", "from", from, "error", err)
		return
	}
	if n.stopped {
		return
	}
	r := n.replicas[Group(msg.Group)]
	switch msg.Kind {
	case corepb.Transfer_OFFER, corepb.Transfer_PENDING, corepb.Transfer_CHUNK, corepb.Transfer_REFUSE:
		if r != nil && r.receiver != nil && r.receiver.id == msg.Id {
			r.receiver.receive(msg)
		}
	default:
		n.serveSnapshot(from, r, msg)
	}
}
