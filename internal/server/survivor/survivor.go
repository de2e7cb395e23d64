// Package survivor does the work of "tidemark recover" on the data folder of a stopped node. Package recovery
// decides what is to be done.
package survivor

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/recovery"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs"
)

// A RecoveryRequest is what the operator gives each surviving node alike.
type RecoveryRequest struct {
	Lost []rpc.NodeID
	// Reset are partitions to start again empty.
	Reset []model.Partition
	// Reports are those of the survivors, with this node's own. A sole survivor needs none.
	Reports []recovery.Report
	// At is the present time, by which the lost nodes have acknowledged their last point.
	At time.Time
	// Accept is false for a dry run, which changes nothing.
	Accept bool
	// WithoutBucket goes on without the deletions that the node's bucket remembers.
	WithoutBucket bool
	// RepeatDeletions says which of Recovery.BucketDeletions are this cluster's own: "all", "none", or their IDs.
	// If there are any, nothing is changed without it.
	RepeatDeletions []string
}

// Recovery says what is at stake when a cluster goes on without some nodes.
type Recovery struct {
	// Partitions go on from one replica, and lose whatever was acknowledged without it. Kept has them by that replica's node.
	Partitions []model.Partition                `json:"partitions"`
	Kept       map[rpc.NodeID][]model.Partition `json:"kept"`
	// Outdated are those among them that had already been moved off that node.
	Outdated []model.Partition `json:"outdated"`
	// Catalog says that the catalog goes on from one node too, which is CatalogFrom.
	Catalog     bool       `json:"catalog"`
	CatalogFrom rpc.NodeID `json:"catalog_from,omitempty"`
	// Reset start again, empty.
	Reset []model.Partition `json:"reset"`
	// Beyond had all their replicas on the lost nodes, and stay down.
	Beyond []model.Partition `json:"beyond_recovery"`
	// Marked says that answers are marked for what those partitions and the ones that go on may lack.
	Marked bool `json:"marked"`
	// Tenants use any of those partitions. If the catalog goes on from one node, they are all.
	Tenants []string `json:"tenants"`
	// BucketDeletions are those that only the bucket knows of.
	BucketDeletions []BucketDeletion `json:"bucket_deletions"`
	// Replaced are nodes whose addresses empty nodes have taken, but that were not named as lost. They are reported
	// because no other command lists them any more. They are not treated as lost automatically, since their disks may be intact.
	Replaced []rpc.NodeID `json:"replaced"`
	// Unreported are the survivors whose reports are needed before anything can be done.
	Unreported []rpc.NodeID `json:"unreported"`
}

// A survivor is the data folder of a stopped node.
type survivor struct {
	dir    datadir.Dir
	logs   vfs.FS
	report recovery.Report
	// saved is its copy of the catalog, and logged what its replica of the catalog's log comes to, if it has one.
	saved, logged catalog.Snapshot
	// blocks has the list of each replica that can be read, and histories what each has committed.
	blocks    map[multiraft.Group]*block.List
	histories map[multiraft.Group]multiraft.History
	epochs    map[multiraft.Group]shard.Epochs
	// laterCatalog is the bucket's, if that is the newer, and is otherwise empty.
	laterCatalog catalog.Snapshot
	// missedLayouts has the tenants for which the bucket knows spans that this node does not.
	missedLayouts map[string]catalog.TenantRecord
}

// withSurvivor locks a data folder, and reads it.
func withSurvivor(data string, use func(*survivor) error) error {
	s := &survivor{dir: datadir.Dir{FS: vfs.OS(data)}}
	if !s.dir.HasLogs() {
		return fmt.Errorf("%s is not the data folder of a node; one that is still waiting to join is no survivor, so name its former id in --lost", data)
	}
	if err := datadir.CheckFormats(data); err != nil {
		return err
	}
	unlock, err := datadir.Lock(data)
	if err != nil {
		return fmt.Errorf("stop the node first: %w", err)
	}
	defer unlock()
	if err := s.read(); err != nil {
		return err
	}
	return use(s)
}

func (s *survivor) read() error {
	self, err := s.dir.Identity()
	if err != nil {
		return err
	}
	saved, err := s.dir.Catalog() // It is never nil beside logs.
	if err != nil {
		return err
	}
	s.saved = *saved
	if s.logs, err = s.dir.Logs(); err != nil {
		return err
	}
	replicas, err := multiraft.Survey(self, s.logs)
	if err != nil {
		return err
	}
	origins, err := s.dir.Origins()
	if err != nil {
		return err
	}
	// Without a replica that can be read, the copy is all that this node has to offer.
	replica := catalog.NewReplica(saved.InitialCluster)
	if replayed, _ := multiraft.ReplayEach(self, s.logs, []multiraft.Group{catalog.Group}, replica.Open); len(replayed) > 0 {
		if s.logged, err = replica.Snapshot(); err != nil {
			return err
		}
	}
	s.report = recovery.Report{
		Cluster: saved.InitialCluster.Cluster.ID, Node: self, CopyVersion: saved.Version, LogVersion: s.logged.Version,
		Members: saved.Members, Placements: saved.Placements, Replicas: replicas, Deletions: recovery.Deletions(s.saved, s.logged),
		RecentDeletions: slices.Concat(s.saved.RecentDeletions, s.logged.RecentDeletions), Origins: origins,
	}
	origins.DropChanged(s.report)
	return s.readTraces()
}

// readTraces adds to the report the deletions of tenants that the replicas have logged.
func (s *survivor) readTraces() error {
	partitions := slices.DeleteFunc(slices.Sorted(maps.Keys(s.report.Replicas)), func(g multiraft.Group) bool { return g == catalog.Group })
	machines, err := multiraft.ReplayEach(s.report.Node, s.logs, partitions, partition.OpenTraces)
	s.report.Traces = map[multiraft.Group]map[string]recovery.Trace{}
	s.blocks, s.epochs = map[multiraft.Group]*block.List{}, map[multiraft.Group]shard.Epochs{}
	for g, m := range machines {
		logged := m.(*partition.Traces)
		s.blocks[g], s.epochs[g] = logged.Blocks, logged.Epochs
		s.report.Traces[g] = map[string]recovery.Trace{}
		for id, version := range logged.DeletedAt {
			s.report.Traces[g][id] = recovery.Trace{DeletedAt: version, FirstFence: logged.FirstFence[id], FencedAtDeletion: logged.FencedAtDeletion[id]}
		}
		m.Close()
	}
	return err
}

// ReportForRecovery describes the disk of a stopped node, for Recover on the other survivors.
func ReportForRecovery(data string) (report recovery.Report, err error) {
	err = withSurvivor(data, func(s *survivor) error {
		report = s.report
		return nil
	})
	return report, err
}

// Recover does a stopped node's part in reviving the groups that have no majority without the lost nodes.
func Recover(data string, q RecoveryRequest) (r Recovery, err error) {
	err = withSurvivor(data, func(s *survivor) error {
		plan, offered, err := s.planWithBucket(q)
		if err != nil {
			return err
		}
		r = assess(s.saved, plan)
		r.BucketDeletions = offered
		switch {
		case !q.Accept:
			return nil
		case !plan.Settled():
			return fmt.Errorf("nothing has been changed, as the nodes %v survive too and may have newer replicas, or a newer catalog; "+
				"run tidemark recover --report on each survivor and give all the files to --reports, or name those that are gone in --lost", plan.Unreported)
		case len(offered) > 0 && len(q.RepeatDeletions) == 0:
			return errors.New("nothing has been changed, as the bucket has deletions that no survivor knows of, and a copy of this cluster may have made them; " +
				"list them by running this without --accept-loss, and then add --repeat-deletions with all, none, or the ids of this cluster's own")
		}
		var heads map[multiraft.Group]*shard.SavedList
		if !q.WithoutBucket && (len(r.Kept[s.report.Node]) > 0 || r.CatalogFrom == s.report.Node) {
			if s.histories, err = multiraft.Histories(s.report.Node, s.logs); err != nil {
				return err
			}
			if heads, err = s.readHeads(plan, offered); err == nil {
				err = s.readLayouts(heads)
			}
			if err != nil {
				return fmt.Errorf("nothing has been changed, as this node's bucket cannot be read: %w; "+
					"try again, or add --without-bucket", err)
			}
			s.report.RecentDeletions = append(s.report.RecentDeletions, s.replacedTenants(heads)...)
			if plan, err = s.plan(q); err != nil {
				return err
			}
		}
		return s.carryOut(plan, heads, q)
	})
	return r, err
}

func (s *survivor) plan(q RecoveryRequest) (recovery.Plan, error) {
	var reset []multiraft.Group
	for _, p := range q.Reset {
		if partitions := s.saved.InitialCluster.Cluster.Partitions; int(p) >= partitions {
			return recovery.Plan{}, fmt.Errorf("there is no partition %d; the cluster has %d", p, partitions)
		}
		reset = append(reset, multiraft.Group(p))
	}
	reports := []recovery.Report{s.report}
	for _, r := range q.Reports {
		if r.Node != s.report.Node {
			reports = append(reports, r)
		} else if r.CopyVersion != s.report.CopyVersion || !reflect.DeepEqual(r.Replicas, s.report.Replicas) {
			return recovery.Plan{}, errors.New("this folder has changed since its report was made; unless that is because it has been recovered, " +
				"stop all survivors, make all reports again, and run this on each")
		}
	}
	// Only this node can tell that the report by which the others decide is out of date.
	if len(reports) > len(q.Reports) && len(q.Reports) > 0 {
		return recovery.Plan{}, fmt.Errorf("--reports lacks this node's own, that of %s; give every survivor the same files", s.report.Node)
	}
	return recovery.Decide(reports, q.Lost, reset)
}

func (s *survivor) carryOut(plan recovery.Plan, heads map[multiraft.Group]*shard.SavedList, q RecoveryRequest) error {
	self, lost := s.report.Node, q.Lost
	if s.saved.Versions.NeedsFullStop() {
		if err := s.beginFullStop(q); err != nil {
			return err
		}
	}
	if len(lost) > 0 {
		if err := s.dir.SaveLost(lost); err != nil {
			return err
		}
	}
	missed := plan.Missed(s.saved)
	revival := multiraft.Revival{Keep: map[multiraft.Group][][]byte{}, Restart: map[multiraft.Group][]byte{}, LastLife: plan.LastLife}
	for _, g := range slices.Sorted(maps.Keys(plan.Choices)) {
		switch c := plan.Choices[g]; {
		case c.Node != self:
			revival.Discard = append(revival.Discard, g)
		case c.Reset:
			revival.Restart[g] = nil
		case g == catalog.Group:
			state, err := s.restartCatalog(c, plan, q.At)
			if err != nil {
				return err
			}
			revival.Restart[g] = state
		}
	}
	for g, c := range plan.Choices {
		if p := model.Partition(g); c.Node == self && g != catalog.Group {
			if c.Reset {
				missed[p] = nil
			}
			entries, err := s.revivalEntries(p, heads[g], q.At, c.Missed, missed[p])
			if err != nil {
				return err
			}
			if revival.Keep[g], err = s.withMissedFences(p, entries); err != nil {
				return err
			}
		}
	}
	if err := multiraft.Revive(self, s.logs, revival); err != nil {
		return err
	}
	replicas, err := multiraft.Survey(self, s.logs)
	if err != nil {
		return err
	}
	saved, err := s.dir.Catalog()
	if err != nil {
		return err
	}
	return s.dir.SaveOrigins(plan.Origins(s.report, recovery.Report{Replicas: replicas, CopyVersion: saved.Version}))
}

// deletionEntries may repeat a tenant's deletion twice, which does no harm.
func deletionEntries(recent []catalog.RecentDeletion, tenants []recovery.Deletion) (entries [][]byte, _ error) {
	for _, d := range recent {
		if d.Series != nil {
			entries = append(entries, partition.RepeatedDeletionEntry(d.Series))
		} else {
			tenants = append(tenants, recovery.Deletion{Tenant: d.Tenant, Version: d.Version})
		}
	}
	for _, d := range tenants {
		entry, err := partition.DeleteTenantEntry(d.Tenant, d.Version)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// restartCatalog returns the state with which the catalog's log begins again. That becomes this node's copy first, from which
// the other nodes learn where the log now is.
func (s *survivor) restartCatalog(c recovery.Choice, plan recovery.Plan, at time.Time) ([]byte, error) {
	from := s.logged
	if c.FromCopy {
		from = s.saved
	}
	from, err := from.WithDeletions(plan.Forgotten(from))
	if err != nil {
		return nil, err
	}
	from = from.WithLayouts(s.missedLayouts).WithRevocations(s.laterCatalog).WithRejections(s.laterCatalog.Tenants)
	from = from.WithDeletionLogs(s.laterCatalog, plan.Recent)
	restarted := from.WithRecovery(at.UnixMilli()).Restarted(s.report.Node)
	if err := s.dir.SaveCatalog(restarted); err != nil {
		return nil, err
	}
	return json.Marshal(restarted)
}

func assess(s catalog.Snapshot, plan recovery.Plan) Recovery {
	r := Recovery{Kept: map[rpc.NodeID][]model.Partition{}, Replaced: plan.Replaced, CatalogFrom: plan.Choices[catalog.Group].Node}
	r.Catalog = r.CatalogFrom != 0
	if !plan.Settled() {
		r.Unreported = plan.Unreported
	}
	cluster := s.InitialCluster.Cluster
	hit := map[model.Partition]bool{}
	for p := range model.Partition(cluster.Partitions) {
		c, chosen := plan.Choices[multiraft.Group(p)]
		switch {
		case c.Reset:
			r.Reset = append(r.Reset, p)
		case chosen:
			r.Partitions, r.Kept[c.Node] = append(r.Partitions, p), append(r.Kept[c.Node], p)
		case slices.Contains(plan.Beyond, multiraft.Group(p)):
			r.Beyond = append(r.Beyond, p)
		default:
			continue
		}
		hit[p] = true
		if c.Outdated {
			r.Outdated = append(r.Outdated, p)
		}
	}
	r.Marked = r.Catalog || len(r.Partitions)+len(r.Reset) > 0
	for _, id := range slices.Sorted(maps.Keys(s.Tenants)) {
		used := tenant.NewLayout(id, cluster.Seed, cluster.Partitions, s.Tenants[id].Spans...).Partitions()
		if r.Catalog || slices.ContainsFunc(used, func(p model.Partition) bool { return hit[p] }) {
			r.Tenants = append(r.Tenants, id)
		}
	}
	return r
}
