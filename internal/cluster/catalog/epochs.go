package catalog

import (
	"context"
	"errors"

	"github.com/harborlight/tidemark/internal/tenant"
)

// A node that was paused goes on as if nothing had happened. So the logs judge its rights, and not the node:
//   - Each node that comes to copy a share begins a Run, and the catalog refuses the changes of the runs before it.
//   - A tenant gets a new tenant.Tenant.Epoch whenever a write that is on its way must no longer be stored: when it yields, when it
//     is promoted, and when it deletes series that a copy could bring back. Its partitions then refuse the earlier epochs.
//
// Both need cluster version 12. See journal/fencing-by-epochs.md.

// ErrOtherRun refuses a change by a Run that has ended.
var ErrOtherRun = errors.New("another node has taken over the copying")

// A Run is one node's turn at copying and taking over the tenants of a share.
type Run struct {
	Share int    `json:"share"`
	Epoch uint64 `json:"epoch"`
}

// BeginRun ends the run that a share has had. It returns nil before cluster version 12.
func (c *Catalog) BeginRun(ctx context.Context, peer uint64, share int) (*Run, error) {
	if err := c.Sync(ctx); err != nil || c.Versions().Current.WritesV11() {
		return nil, err
	}
	run := &Run{Share: share, Epoch: read(c, func(s *state) uint64 { return s.epochAfter(c.cfg.Clock.Now().UnixMilli()) })}
	return run, c.ChangeRegions(ctx, RegionChange{Peer: peer, Begin: run})
}

// IsRunning reports whether a result of BeginRun is its share's latest in this copy. If so, whatever was read from the copy before the
// call is from before the next run.
func (c *Catalog) IsRunning(run *Run) bool {
	return read(c, func(s *state) bool { return s.isRunning(run) })
}

func (s *state) isRunning(run *Run) bool {
	if run == nil {
		return s.Versions.Current.WritesV11()
	}
	return s.Link != nil && 0 <= run.Share && run.Share < Shares && s.Link.Runs[run.Share] == run.Epoch
}

// beginRun refuses an epoch that the share has had, since two nodes may have chosen the same.
func (s *state) beginRun(run Run) error {
	if run.Share < 0 || run.Share >= Shares || run.Epoch <= s.Link.Runs[run.Share] {
		return invalid("%v", ErrOtherRun)
	}
	link := *s.Link
	link.Runs[run.Share] = run.Epoch
	s.Link, s.Epoch = &link, max(s.Epoch, run.Epoch)
	return nil
}

func (s *state) epochAfter(now int64) uint64 {
	return max(s.Epoch+1, s.recoveryEpoch()+1, uint64(max(0, now)))
}

// nextEpoch returns 0 before cluster version 12.
func (s *state) nextEpoch() uint64 {
	if !s.Versions.Current.WritesV11() {
		s.Epoch = s.epochAfter(s.sentAt)
	}
	return s.Epoch
}

func (s *state) recoveryEpoch() uint64 {
	if s.Versions.Current.WritesV11() {
		return 0
	}
	return uint64(max(0, s.RecoveredAt))
}

func (s *state) checkDeleter(c BeginDeletion, r tenant.Region) error {
	switch {
	case s.Versions.Current.WritesV11():
	case c.Repeats == nil && r.Standby:
		return invalid("%v", tenant.StandbyError(c.Tenant))
	case c.Repeats != nil && !s.isRunning(c.Repeats):
		return invalid("%v", ErrOtherRun)
	case c.Repeats != nil && r.Standby != c.OfCopy:
		return invalid("tenant %s has been promoted or has yielded meanwhile", c.Tenant)
	}
	return nil
}

// fenceDeletion gives a tenant a new epoch if a copy of the points that are to be deleted may be on its way.
func (s *state) fenceDeletion(c BeginDeletion, r *tenant.Region) error {
	err := s.checkDeleter(c, *r)
	if err == nil && (c.Repeats != nil || r.MayBeFilled) {
		r.Epoch, r.MayBeFilled = s.nextEpoch(), r.MayBeFilled && c.Repeats != nil
	}
	return err
}
