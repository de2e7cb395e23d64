// Package rpc carries calls and one-way messages between the nodes of a cluster.
//
// A node dials one connection for each peer and connection class that it uses, so a large
// answer or a file never stands in front of a vote. Frames queued while a write is
// under way leave together in the next one.
//
// If the link between two nodes is cut, their connections move to a third node, which relays
// the bytes. Callers see only a connection that failed and was made again.
//
// Invariants:
//   - A frame reaches only the node it was meant for, in the same cluster: both
//     identities are checked when a connection opens.
//   - Messages sent to one peer on one connection class arrive in order, or not at all. The exception is
//     that the last of a connection which has failed may arrive after the first of the next.
//   - A call may arrive after its caller has given up, and after later ones. An [Order] keeps it from taking effect then.
//   - Send never blocks, and Call blocks no longer than its context.
//   - A body is never changed once it has been handed over, by either side.
//
// docs/formats/rpc.md describes the bytes.
package rpc

import (
	"context"
	"errors"
	"fmt"
	"strconv"
)

// NodeID names a node. It belongs to the node's disk: an empty disk has a new one. Zero is no node.
type NodeID uint64

func (id NodeID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ParseID is the inverse of String.
func ParseID(s string) (NodeID, error) {
	n, err := strconv.ParseUint(s, 16, 64)
	if err != nil {
		return 0, fmt.Errorf("%q is not a node's id, which is 16 hexadecimal digits", s)
	}
	return NodeID(n), nil
}

// MarshalText writes zero as the empty string, and any other NodeID as String does.
func (id NodeID) MarshalText() ([]byte, error) {
	if id == 0 {
		return nil, nil
	}
	return []byte(id.String()), nil
}

// UnmarshalText is the inverse of MarshalText.
func (id *NodeID) UnmarshalText(text []byte) (err error) {
	*id = 0
	if len(text) > 0 {
		*id, err = ParseID(string(text))
	}
	return err
}

// Class is a connection class. Each has its own connection to a peer, so that one kind of traffic never
// queues behind another.
type Class uint8

// The connection classes.
const (
	Log     Class = iota // replication
	Control              // small and urgent: probes, heartbeats, the catalog
	Write                // points on their way to a leader
	Read                 // queries and their answers
	Bulk                 // files
)

// Method names a kind of call or message, in at most 255 bytes.
type Method string

// A Handler answers a call. Its context ends when the caller gives up.
type Handler = func(ctx context.Context, from NodeID, body []byte) ([]byte, error)

// MaxBody is the size of the largest message or call, and before cluster version 11 of the largest answer.
const MaxBody = 256 << 20

// MaxAnswer is the size of the largest answer. Only the catalog comes near it.
const MaxAnswer = 1 << 30

var (
	// ErrUnreachable means that there is no connection. The call may have been carried out.
	ErrUnreachable = errors.New("unreachable")
	// ErrConnectionRefused comes with ErrUnreachable if the other machine refused the connection, which shows
	// that the node is not running, or that a firewall rejects connections to it.
	ErrConnectionRefused = errors.New("nothing listens at its address")
	// ErrMayBeRunning comes with ErrConnectionRefused if the node was running before, and has not been seen to end.
	ErrMayBeRunning = errors.New("or a firewall rejects connections to it")
	// ErrNeverSeen comes with ErrConnectionRefused if this process has never had a lifeline to the node, and so cannot tell which it is.
	ErrNeverSeen = errors.New("and this node has not seen it run")
	// ErrRejected, from CallAddress, means that the other node is of another cluster or release.
	ErrRejected = errors.New("turned this node away")
	// ErrBacklog means that too much is waiting to be sent to the peer. The call was not sent.
	ErrBacklog = errors.New("too much is queued for it")
)

// RemoteError is an error that the peer answered with.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return e.Message }
