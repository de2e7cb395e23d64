package shard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// No deletion reaches a list that is set aside, and nothing can order the two, since they are of different logs. So a tenant
// deletes nothing while such a list has its points. When its recovery ends it is released from the list, and the list goes
// with its last tenant.

// released is the generation of a name whose points in a list are nobody's any more.
const released = math.MaxUint64

// An Aside describes a list that is set aside.
type Aside struct {
	Name string `json:"name"`
	// Clock is the partition's when the list was written.
	Clock int64 `json:"clock"`
	// Tenants has the generation of each that has points in it.
	Tenants map[string]uint64 `json:"tenants,omitempty"`
}

// CompareHead returns nil once the bucket has no head but this log's, so that any other log's has been set aside.
// It is for the leader.
func (sh *Shard) CompareHead(ctx context.Context, propose Proposer) error {
	return untilListStays(func() error {
		logged, _ := sh.lists()
		if !logged.HasHead() {
			if loaded, err := sh.loadHead(ctx); err != nil || loaded.head == nil {
				return err
			}
			if logged.Version > 0 {
				return errors.New("the partition has yet to move its blocks to the bucket")
			}
		}
		c := &commit{Shard: sh, ctx: ctx, propose: propose, base: logged}
		return c.do(func() error { return nil })
	})
}

// Asides returns the lists that are set aside. One that is missing has no tenants.
func (sh *Shard) Asides(ctx context.Context) (all []Aside, _ error) {
	logged, _ := sh.lists()
	for _, name := range logged.Line.SetAside {
		list, _, err := sh.loadAside(ctx, name)
		if err != nil {
			return nil, err
		}
		aside := Aside{Name: name, Clock: list.Clock, Tenants: map[string]uint64{}}
		for _, id := range list.Tenants {
			aside.Tenants[id] = list.Generations[id]
		}
		all = append(all, aside)
	}
	return all, nil
}

// loadAside returns a list without Blocks if an operator has deleted the object.
func (sh *Shard) loadAside(ctx context.Context, name string) (SavedList, bucket.Tag, error) {
	data, tag, err := sh.blocks.LoadRecord(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return SavedList{}, tag, nil
	} else if errors.Is(err, bucket.ErrDamaged) {
		err = fmt.Errorf("%w; if that lasts, put %s back or delete it, which gives up its points", err, name)
	}
	if err != nil {
		return SavedList{}, tag, err
	}
	list, err := DecodeSavedList(data)
	return list, tag, err
}

// Release takes some tenants, by the name of the list, out of those that are set aside. No restore then gives their points in
// it. Once no list has a tenant, the log takes them all as its predecessors, which makes garbage of them and of the blocks
// that only they name. It is for the leader.
func (sh *Shard) Release(ctx context.Context, tenants map[string][]string, propose Proposer) error {
	return untilListStays(func() error {
		logged, _ := sh.lists()
		if len(logged.Line.SetAside) == 0 {
			return nil
		}
		c := &commit{Shard: sh, ctx: ctx, propose: propose, base: logged}
		return c.do(func() error { return c.release(tenants) })
	})
}

func (c *commit) release(tenants map[string][]string) error {
	if err := c.mayWrite(); err != nil {
		return err
	}
	if err := c.blocks.ConfirmSameBucket(c.ctx); err != nil {
		return err
	}
	emptied, isNeeded := map[string]*block.List{}, false
	for _, name := range c.base.Line.SetAside {
		list, tag, err := c.loadAside(c.ctx, name)
		if err != nil {
			return err
		}
		isLeaving := func(id string) bool { return slices.Contains(tenants[name], id) }
		if slices.ContainsFunc(list.Tenants, isLeaving) {
			for _, t := range list.header.Tenants {
				if isLeaving(string(t.Name)) {
					t.Generation = new(uint64(released))
				}
			}
			if err := c.blocks.SwapRecord(c.ctx, name, encodeSaved(list.header), tag); err != nil {
				return err
			}
		}
		isNeeded = isNeeded || len(slices.DeleteFunc(list.Tenants, isLeaving)) > 0
		if list.Blocks != nil {
			emptied[name] = list.Blocks
		}
	}
	if isNeeded {
		return nil
	}
	if err := c.writeHead(c.base.Absorb(emptied)); err != nil {
		return err
	}
	return c.logHead()
}

// LastPeriodWithPoints returns the latest period that may have points.
func (sh *Shard) LastPeriodWithPoints() (period uint64) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if sh.period.points == 0 {
		return sh.period.number - 1
	}
	return sh.period.number
}

// HasSealed reports whether the log has the blocks of a period.
func (sh *Shard) HasSealed(period uint64) bool {
	logged, _ := sh.lists()
	return logged.Sealed >= period
}
