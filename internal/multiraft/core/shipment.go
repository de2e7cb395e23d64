package core

import (
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/rpc"
)

const shipmentVersion = 1

// The steps of fetching a checkpoint. The fetching side drives them, and
// repeats any that goes unanswered.
const (
	shipAsk     byte = iota // for a checkpoint at or past the index in offset
	shipAskNew              // likewise, by a replica without a log
	shipOffer               // data is the manifest
	shipRead                // a file from an offset
	shipChunk               // data is part of that file
	shipRefuse              // the lender can't, or no longer can
	shipRelease             // the fetch is over
	shipSuspect             // it is over because a file had a bad checksum
)

// shipment is a message on the Bulk lane; see docs/formats/log-messages.md.
type shipment struct {
	kind         byte
	group        Group
	fetch        uint64
	file, offset uint64
	data         []byte
}

func (s shipment) encode() []byte {
	b := append(make([]byte, 0, 48+len(s.data)), shipmentVersion, s.kind)
	return append(codec.AppendUvarints(b, uint64(s.group), s.fetch, s.file, s.offset), s.data...)
}

func decodeShipment(body []byte) (shipment, error) {
	r := codec.NewReader(body)
	r.Version(shipmentVersion)
	s := shipment{
		kind: r.Byte(), group: Group(r.Uvarint()), fetch: r.Uvarint(), file: r.Uvarint(), offset: r.Uvarint(),
		data: r.Rest(),
	}
	if s.kind > shipSuspect {
		r.Fail("a shipment of kind %d", s.kind)
	}
	return s, r.Finish()
}

func (n *Node) ship(to rpc.NodeID, s shipment) {
	if n.err == nil {
		n.cfg.Env.Send(to, rpc.Bulk, s.encode())
	}
}

// ReceiveBulk takes a message from the Bulk lane. The node keeps parts of it.
func (n *Node) ReceiveBulk(from rpc.NodeID, body []byte) {
	s, err := decodeShipment(body)
	if err != nil {
		n.cfg.Logger.Warn("ignoring a message that makes no sense", "from", from, "error", err)
		return
	}
	r := n.replicas[s.group]
	switch {
	case n.stopped:
	case s.kind != shipOffer && s.kind != shipChunk && s.kind != shipRefuse:
		n.lend(from, r, s)
	case r != nil && r.fetch != nil && r.fetch.id == s.fetch:
		r.fetch.receive(s)
	}
}
