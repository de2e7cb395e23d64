package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/block"
)

// A LostBlock is one that a shard's list names, and whose bytes it has not got.
type LostBlock struct {
	Name       string
	MinT, MaxT int64
	// Tenants are those that had points in it, and have not been deleted since.
	Tenants []string
}

// SkipRemoteBlocks has reads do without the blocks that are not in the shard's folder or only record a loss, and returns those.
// It is for a shard that has been opened from a copy to be read once, and never for a replica, whose answers would be short.
func (sh *Shard) SkipRemoteBlocks() (lost []LostBlock) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	served := sh.served
	rest := *served.List
	rest.Blocks = nil
	for _, b := range served.blocks {
		if b.bytes.IsLocal() && !b.LossRecord {
			rest.Blocks = append(rest.Blocks, b.Meta)
			continue
		}
		lost = append(lost, sh.describeLost(b.Meta))
	}
	sh.served = sh.acquire(&rest)
	served.release()
	return lost
}

// describeLost needs the lock.
func (sh *Shard) describeLost(m *block.Meta) LostBlock {
	l := LostBlock{Name: m.Name, MinT: m.MinT, MaxT: m.MaxT}
	for _, share := range m.Tenants {
		if !sh.tombstones().haveDeletedTenant(m, share.Tenant) {
			l.Tenants = append(l.Tenants, sh.tenantsByNumber[share.Tenant].name)
		}
	}
	return l
}

// haveDeletedTenant reports whether all that a block has of a tenant is deleted.
func (ts tombstones) haveDeletedTenant(m *block.Meta, tenant uint32) bool {
	return slices.ContainsFunc(ts.after(m.Purged), func(t *tombstone) bool { return t.tenant == tenant && t.isOfWholeTenant() })
}

// haveEmptied reports whether all of a block's tenants are deleted, so that it can be dropped without being read.
func (ts tombstones) haveEmptied(m *block.Meta) bool {
	return !slices.ContainsFunc(m.Tenants, func(s block.Share) bool { return !ts.haveDeletedTenant(m, s.Tenant) })
}

// unpurged counts the tombstones that a list has yet to carry out. List.Purged alone does not
// say, since it stays behind the first that cannot be, as for a lost block, whoever's that is.
func (ts tombstones) unpurged(list *block.List) (n int) {
	for _, t := range ts.after(list.Purged) {
		concerns := func(m *block.Meta) bool { return m.Purged < t.period && m.Overlaps(t.tenant, t.MinT, t.MaxT) }
		if t.period > list.Sealed || slices.ContainsFunc(list.Blocks, concerns) {
			n++
		}
	}
	return n
}

// The reasons for which GiveUp refuses.
var (
	ErrNoSuchBlock = errors.New("the partition has no such block")
	ErrNotLost     = errors.New("the block is not lost: there is a good copy")
)

// GiveUp drops a block from the list, unless this replica, another or the bucket has a good copy of its points. What the other
// replicas have kept of them takes its place. The rest is then gone, so only an operator may ask for it.
// Like Compact, it is for the leader.
func (sh *Shard) GiveUp(ctx context.Context, name string, propose Proposer) error {
	ctx, end := sh.beginCompaction(ctx)
	defer end()
	if logged, _ := sh.lists(); logged.InBucket && logged.Names(name) {
		// The operator's word also says that this is the right bucket, if it has lost everything.
		commit := &commit{Shard: sh, ctx: ctx, propose: propose, base: logged, anyBucket: true}
		if err := commit.do(commit.mayWrite); err != nil {
			return err
		}
	}
	c, logged := sh.newCompaction(ctx, sh.clock.Load(), propose)
	if logged.Version != c.served.Version {
		return errors.New("this replica has yet to adopt the latest list of blocks")
	}
	i := slices.IndexFunc(c.served.Blocks, func(m *block.Meta) bool { return m.Name == name })
	if i < 0 {
		return ErrNoSuchBlock
	}
	b := c.served.blocks[i]
	switch good, err := b.bytes.HasGoodCopy(ctx, c.served.InBucket); {
	case err != nil:
		return fmt.Errorf("looking for a good copy: %w", err)
	case good && !b.LossRecord:
		return ErrNotLost
	}
	rescued, err := c.rescuedByOthers(name)
	if err != nil {
		// An answer of 503 names no node.
		sh.store.cfg.Logger.Warn("a lost block cannot be given up yet", "partition", sh.partition, "block", name, "error", err)
		return err
	}
	lost := c.next.Blocks[i]
	if note := sh.store.cfg.NoteGivenUp; note != nil {
		sh.mu.RLock()
		described := sh.describeLost(lost)
		sh.mu.RUnlock()
		if err := note(ctx, sh.partition, described); err != nil {
			return fmt.Errorf("marking the answers that need the block: %w", err)
		}
	}
	for _, m := range rescued {
		c.next.Blocks = block.Insert(c.next.Blocks, slices.Index(c.next.Blocks, lost), m)
	}
	c.next.Blocks = slices.DeleteFunc(slices.Clone(c.next.Blocks), func(m *block.Meta) bool { return m == lost })
	if err := c.publish(nil); err != nil {
		return err
	}
	if _, served := sh.lists(); slices.ContainsFunc(served.Blocks, func(m *block.Meta) bool { return m.Name == name }) {
		return errListChanged
	}
	sh.store.cfg.Logger.Warn("a lost block has been given up; restore a backup to fill in its points, and then set loss_accepted_until",
		"partition", sh.partition, "block", name, "rescued_blocks", len(rescued))
	return nil
}
