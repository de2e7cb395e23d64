// Package replog hosts a node's replicated logs.
package replog

import (
	"context"

	"github.com/harborlight/tidemark/internal/disk"
	"github.com/harborlight/tidemark/internal/peer"
	"github.com/harborlight/tidemark/internal/quorum"
)

// Host runs all of a node's replicas.
type Host struct{}

// Open reads the disk and registers with the network. Machines are opened by Run.
func Open(cfg Config) (*Host, error) { return &Host{}, nil }

// Run works until ctx ends (nil) or the disk fails.
func (h *Host) Run(ctx context.Context) error { <-ctx.Done(); return nil }

// Found makes a founding member's replica, unless it has ever existed.
func (h *Host) Found(g Group, voters []peer.ID) error { return nil }

// FoundFrom is Found from a checkpoint whose files are in src.
func (h *Host) FoundFrom(g Group, voters []peer.ID, from Checkpoint, src disk.FS) error { return nil }

// Export takes a checkpoint now and keeps its files in dir until read returns.
func (h *Host) Export(ctx context.Context, g Group, read func(cp Checkpoint, dir disk.FS) error) error {
	return ErrNoReplica
}

// Steer names the wanted members, the preferred leader first.
func (h *Host) Steer(g Group, voters []peer.ID) {}

// Drop deletes this node's replica.
func (h *Host) Drop(g Group) {}

// Propose takes over entry, and calls done exactly once, perhaps before it returns.
func (h *Host) Propose(g Group, entry []byte, done func(result any, err error)) { done(nil, ErrBusy) }

// Status describes this node's replica.
func (h *Host) Status(g Group) (Status, bool) { return Status{}, false }

// Groups lists this node's replicas.
func (h *Host) Groups() []Group { return nil }

// Positions answers a probe.
func (h *Host) Positions(groups []Group) []quorum.Position { return nil }

// WaitApplied returns once this node's replica can serve the read.
func (h *Host) WaitApplied(ctx context.Context, g Group, need quorum.Need) error { return ErrNoReplica }

// Barrier returns once all that was committed before the call is applied here.
func (h *Host) Barrier(ctx context.Context, g Group) (uint64, error) { return 0, ErrNoReplica }

// Repair fetches the replica's state afresh.
func (h *Host) Repair(g Group) {}

// Suspend stops or resumes a replica.
func (h *Host) Suspend(g Group, suspended bool) {}

// Resign hands over all leaderships.
func (h *Host) Resign(ctx context.Context) error { return nil }
