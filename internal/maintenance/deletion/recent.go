package deletion

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
)

const forgetEvery = 5 * time.Second

// note has the catalog and the bucket keep a deletion that every partition has committed.
func (s *Service) note(ctx context.Context, d catalog.RecentDeletion) error {
	if err := s.cfg.Catalog.Apply(ctx, catalog.Change{KeepDeletion: &d}); err != nil {
		return err
	}
	if s.cfg.Bucket != nil {
		s.remember(ctx, s.cfg.Catalog.Cluster().ID, d)
	}
	return nil
}

// ForgetRecent takes the deletions that every replica has out of the catalog, while this node leads that, until ctx ends.
func (s *Service) ForgetRecent(ctx context.Context) error {
	for c := s.cfg.Catalog; clock.Sleep(ctx, forgetEvery); {
		// They are read first, so that the reports are from after each was committed.
		recent := c.RecentDeletions()
		if len(recent) == 0 || !s.cfg.Leading() {
			continue
		}
		members := c.Members()
		reports := statuspoll.Poll(ctx, s.cfg.Network, members, statuspoll.Request{})
		if ids := everywhere(recent, members, c.Placements(), reports); ids != nil {
			_ = c.Apply(ctx, catalog.Change{ForgetDeletions: ids}) // The next turn tries again.
		}
	}
	return nil
}

// everywhere returns the IDs of the deletions that no replica lacks. A leader that is short of a deletion's place has been
// recovered or reset since, so there it is enough that the replicas have caught up with the leader.
//
// A replica that has been rebuilt elsewhere counts for as long as its node may have it, since a recovery may go on from it.
func everywhere(recent []catalog.RecentDeletion, members []catalog.Member, placements map[multiraft.Group]catalog.Placement,
	reports statuspoll.Result,
) (ids []uint64) {
	for _, m := range members {
		if _, reported := reports[m.ID]; !reported && m.Has(catalog.Storage) {
			return nil
		}
	}
	type replica struct {
		node  rpc.NodeID
		group multiraft.Group
	}
	applied, groups := map[replica]uint64{}, reports.Groups()
	holders := map[multiraft.Group][]rpc.NodeID{}
	for node, report := range reports {
		for _, r := range report.Replicas {
			applied[replica{node, r.Group}] = r.Applied
			holders[r.Group] = append(holders[r.Group], node)
		}
	}
	for _, d := range recent {
		lacking := false
		for p, at := range d.Committed {
			g := multiraft.Group(p)
			if is := groups[g]; is.Leader != 0 && is.Term > at.Term {
				at.Index = min(at.Index, is.Applied)
			}
			for _, node := range slices.Concat(placements[g].Holders(), holders[g]) {
				lacking = lacking || applied[replica{node, g}] < at.Index
			}
		}
		if !lacking {
			ids = append(ids, d.ID)
		}
	}
	return ids
}
