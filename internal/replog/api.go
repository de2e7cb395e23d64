package replog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/disk"
	"github.com/harborlight/tidemark/internal/peer"
)

// Group names one replicated log.
type Group uint32

// Checkpoint is a machine's state as of some entry.
type Checkpoint struct {
	State []byte
	// Files are immutable, synced files directly in the machine's folder.
	Files []string
}

// Machine is what a group's log feeds.
type Machine interface {
	// Apply takes the entries in order, on one goroutine at a time. It must
	// neither keep nor change entry. Its result goes to the proposer.
	Apply(index uint64, entry []byte) any
	// Capture runs between Applies and must be quick. The write that it returns
	// runs in the background, one at a time, and is the only place where the
	// machine may create files. If it fails, a later Capture tries again. Files
	// that the latest checkpoint does not name are deleted.
	Capture() (write func() (Checkpoint, error))
	// Close is the last call, and comes when no write is running: the replica is
	// going, or is about to be opened afresh.
	Close()
}

// Network is the part of peer.Network that the host uses.
type Network interface {
	Send(to peer.ID, lane peer.Lane, m peer.Method, body []byte) bool
	Receive(m peer.Method, f func(from peer.ID, body []byte))
	Call(ctx context.Context, to peer.ID, lane peer.Lane, m peer.Method, body []byte) ([]byte, error)
	Handle(m peer.Method, h func(ctx context.Context, from peer.ID, body []byte) ([]byte, error))
}

// Config is what a Host is made from. Clock, Logger and Metrics may be nil.
type Config struct {
	Self    peer.ID
	FS      disk.FS // a folder of the host's own
	Clock   clock.Clock
	Network Network
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// Open makes a group's machine from a checkpoint, which is zero for an empty
	// one. It is called for many groups at once. An error counts as damage, and
	// the replica is fetched again from another node.
	Open func(g Group, dir disk.FS, from Checkpoint) (Machine, error)
}

// Status is one replica's view of its group.
type Status struct {
	Leader peer.ID // 0 if none is known
	// Leading says that this node leads, and has applied an entry of its own
	// term and so everything that earlier leaders committed.
	Leading               bool
	Term, Commit, Applied uint64
	Voters, Learners      []peer.ID // shared; not to be modified
	ConfigIndex           uint64    // where the membership last changed
	Bytes                 int64     // of the latest checkpoint
}

// MaxEntry is the size of the largest entry that can be proposed.
const MaxEntry = 64 << 20

// NotLeader refuses a proposal, which has not been logged.
type NotLeader struct {
	Leader peer.ID // the node to try; 0 if unknown
}

func (e *NotLeader) Error() string {
	if e.Leader == 0 {
		return "this node does not lead the log, and knows of no leader"
	}
	return fmt.Sprintf("this node does not lead the log; node %v does", e.Leader)
}

// Why a proposal fails. Only after ErrUnknownOutcome may it still be applied.
var (
	ErrBusy           = errors.New("the log is taking more than it can store; try again shortly")
	ErrDiskFull       = errors.New("the disk is full; free some space or add a node")
	ErrEntrySize      = errors.New("a log entry must be neither empty nor over 64 MiB")
	ErrUnknownOutcome = errors.New("no majority confirmed the entry, which may or may not be stored; try again")
)

// ErrNoReplica says that this node has no working replica of the group.
var ErrNoReplica = errors.New("this node has no working replica of the log")

// Why a disk can't be trusted. The node must rejoin empty, under a new ID.
var (
	ErrStaleDisk = errors.New("this disk is older than the node's peers remember it")
	ErrDamaged   = errors.New("the write-ahead log is damaged")
)
