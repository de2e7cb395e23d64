package shard

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/block"
)

// A rescue is a list to which this replica has added all that it would drop by adopting it. So it may
// adopt that list, and no other, without having seen the blocks that the bucket had lost by then.
type rescue struct {
	list *block.List
	lost []*block.Meta
}

// excuses reports whether a block of a list need not be in the bucket.
func (r rescue) excuses(list *block.List, name string) bool {
	return slices.ContainsFunc(r.lost, func(m *block.Meta) bool { return m.Name == name }) && bytes.Equal(list.Encode(), r.list.Encode())
}

// rescue is for a leader that can neither adopt the logged list, of which the bucket has lost a block, nor go back to
// its own, of which a block has since been replaced. It may have the only copy of the lost points. So it adds to the logged
// list what it can still read of its own list and its own files. Points that are then there twice are read once, as after any retry.
func (c *compaction) rescue(logged *block.List) error {
	lost := slices.DeleteFunc(slices.Clone(logged.Blocks), c.isListed)
	if len(lost) == len(logged.Blocks) && !slices.ContainsFunc(c.served.Blocks, c.isListed) {
		return errWrongBucket
	}
	c.next = new(*logged)
	c.next.Version++
	if c.next.IsOvertaken(c.objects) || !c.next.MayReplace(c.served.List) {
		return fmt.Errorf("%w: it lacks blocks of both the latest list and this replica's", errBucketUnusable)
	}
	c.checked = true
	var sources []source
	for _, b := range c.served.blocks {
		if !b.LossRecord && !logged.Names(b.Name) && (c.isListed(b.Meta) || b.bytes.IsLocal()) {
			sources = append(sources, c.blockSource([]*block.Meta{b.Meta}))
		}
	}
	for period := c.served.Sealed + 1; period <= logged.Sealed; period++ {
		sources = append(sources, &periodSource{Shard: c.Shard, period: period})
	}
	added := &history{}
	defer added.release()
	for _, from := range sources {
		built, err := c.build("rescue", from)
		if err != nil {
			return err
		}
		added.blocks = append(added.blocks, built.blocks...)
		c.next.Blocks = slices.Concat(c.next.Blocks, built.Blocks)
	}
	c.rescued = rescue{c.next, lost}
	return c.publish(added)
}
