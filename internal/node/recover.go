package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/disk"
	"github.com/harborlight/tidemark/internal/node/datadir"
	"github.com/harborlight/tidemark/internal/peer"
	"github.com/harborlight/tidemark/internal/replog"
	"github.com/harborlight/tidemark/internal/series"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Recovery says what is at stake when a cluster goes on without some nodes.
type Recovery struct {
	// Partitions go on from one replica, and lose whatever was acknowledged without it.
	Partitions []series.Partition `json:"partitions"`
	// Catalog says the same of the catalog.
	Catalog bool `json:"catalog"`
	// Beyond had all their replicas on the lost nodes.
	Beyond []series.Partition `json:"beyond_recovery"`
	// Tenants use any of Partitions or Beyond.
	Tenants []string `json:"tenants"`
}

// Recover revives the groups on a stopped node that have no majority without the lost nodes. A rehearsal changes nothing.
func Recover(data string, lost []peer.ID, rehearse bool) (r Recovery, err error) {
	dir := datadir.Dir{FS: disk.OS(data)}
	if !dir.HasLogs() {
		return r, fmt.Errorf("%s is not the data folder of a node", data)
	}
	unlock, err := datadir.Lock(data)
	if err != nil {
		return r, fmt.Errorf("stop the node first: %w", err)
	}
	defer unlock()
	self, err := dir.Identity()
	if err != nil {
		return r, err
	}
	saved, err := dir.Catalog()
	if err != nil {
		return r, err
	}
	for _, id := range lost {
		if _, member := saved.Members[id]; !member || id == self {
			return r, fmt.Errorf("%s is not another node of this cluster; this one is %s", id, self)
		}
	}
	logs, err := dir.Logs()
	if err == nil && !rehearse {
		err = dir.SaveLost(lost)
	}
	if err != nil {
		return r, err
	}
	survivors, err := replog.Force(self, logs, lost, rehearse)
	return assess(*saved, lost, survivors), err
}

func assess(s catalog.Snapshot, lost []peer.ID, survivors []replog.Survivor) (r Recovery) {
	cluster, hit := s.Charter.Cluster, map[series.Partition]bool{}
	for p := range series.Partition(cluster.Partitions) {
		switch g := replog.Group(p); {
		case slices.ContainsFunc(survivors, func(x replog.Survivor) bool { return x.Group == g }):
			r.Partitions, hit[p] = append(r.Partitions, p), true
		case !slices.ContainsFunc(s.Placements[g].Holders(), func(id peer.ID) bool { return !slices.Contains(lost, id) }):
			r.Beyond, hit[p] = append(r.Beyond, p), true
		}
	}
	r.Catalog = slices.ContainsFunc(survivors, func(x replog.Survivor) bool { return x.Group == catalog.Group })
	for id, t := range s.Tenants {
		used := tenant.NewLayout(id, cluster.Seed, cluster.Partitions, t.Spans...).Partitions()
		if slices.ContainsFunc(used, func(p series.Partition) bool { return hit[p] }) {
			r.Tenants = append(r.Tenants, id)
		}
	}
	slices.Sort(r.Tenants)
	return r
}

// announceLost tells the catalog of a recovery, so that the lost nodes' replicas are rebuilt.
func (l *life) announceLost(ctx context.Context) error {
	if len(l.lost) == 0 {
		return nil
	}
	for l.catalog.Apply(ctx, catalog.Change{Lost: l.lost}) != nil {
		if !clock.Sleep(ctx, time.Second) {
			return nil
		}
	}
	return l.dir.SaveLost(nil)
}
