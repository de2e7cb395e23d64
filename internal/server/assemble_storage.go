package server

import (
	"cmp"
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/api/backupapi"
	"github.com/harborlight/tidemark/internal/backup"
	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/cluster/absentee"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/maintenance/compactor"
	"github.com/harborlight/tidemark/internal/maintenance/losses"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs"
)

func (n *node) assembleStorage() (*shard.Store, error) {
	blocks, err := n.assembleBlocks()
	if err != nil {
		return nil, err
	}
	n.blocks = blocks
	leader := leadership{node: n}
	if n.bucket != nil {
		leader.claim = blocks.NewClaim(n.self.ID, n.place())
		if err := n.dir.UpdateClaims(leader.claim.Succeed); err != nil {
			n.cfg.Logger.Warn("cannot note this process's claim on the bucket in the data folder; check the disk", "error", err)
		}
	}
	store := shard.New(shard.Config{
		Logger: n.cfg.Logger, Metrics: n.metrics, Clock: n.time, Blocks: blocks, BlockDuration: n.cfg.BlockDuration,
		Earliest: n.time.Earliest, KeptBytes: budget.Selections.Of(n.cfg.MemoryBytes),
		ReplicaLabel: func(id string) string {
			if t, ok := n.catalog.Tenant(id); ok {
				return t.Settings.HAReplicaLabel
			}
			return tenant.Defaults().HAReplicaLabel
		},
		Retention: func(id string) time.Duration {
			if t, ok := n.catalog.Tenant(id); ok {
				return t.KeptFor()
			}
			return 0
		},
		Leadership: leader, NoteGivenUp: leader.noteGivenUp,
		MayRecordLoss: func(p model.Partition) bool {
			return len(n.catalog.Replicas(p)) == 1
		},
		MayExpire:        n.catalog.MayExpire,
		ConfirmRetention: leader.unlessCopy(n.retentionConfirmer()),
		Guard:            n.guard,
		Memory:           n.budget.Limit(),
		Damaged: func(p model.Partition, _ error) {
			// A partition's only replica cannot be repaired from another, so it goes on serving what is undamaged.
			if len(n.catalog.Replicas(p)) != 1 {
				n.host.Repair(multiraft.Group(p))
			}
		},
	})
	n.replicas = partition.NewSet(partition.Config{
		Store: store, Logger: n.cfg.Logger,
		ClusterVersion: n.clusterVersion,
	})
	catalogReplica := catalog.NewReplica(n.catalog.InitialCluster())
	n.tasks = append(n.tasks, n.shelveRules(catalogReplica))
	logs, err := n.dir.Logs()
	if err != nil {
		return nil, err
	}
	absentees := absentee.New(absentee.Config{Self: n.self.ID, Catalog: n.catalog, Network: n.network, Clock: n.env.clock, Sizes: store.Sizes})
	n.host, err = multiraft.Open(multiraft.Config{
		Self: n.self.ID, FS: logs, Clock: n.env.clock, Network: n.network, Logger: n.cfg.Logger, Metrics: n.metrics,
		Gone: n.gone, MakeRoom: n.makeRoom, Reclaimable: n.reclaimable, Copied: n.copied, Reached: n.progress(), Witnesses: n.witnesses,
		Limits: n.env.logLimits(n.cfg.MemoryBytes), PaceCatchUp: n.scheduler.RunCatchUp, Fullness: n.budget.Fullness,
		Foresee: absentees.Foresee, Speed: n.machine.Speed, Evidence: n.openEvidence(),
		Critical: func(g multiraft.Group) bool { return g == catalog.Group },
		Open: func(g multiraft.Group, dir vfs.FS, from multiraft.Snapshot) (multiraft.StateMachine, error) {
			if g == catalog.Group {
				return catalogReplica.Open(g, dir, from)
			}
			return n.replicas.Open(g, dir, from)
		},
	})
	if err != nil {
		return nil, err
	}
	if err := n.refuseRollback(); err != nil {
		return nil, err
	}
	n.copied = n.copied || n.host.RolledBack()
	n.replicas.Attach(n.host)
	n.network.OnEnded(n.host.PeerEnded)
	catalogReplica.Serve(n.network, n.host)
	n.tasks = append(n.tasks, n.host.Run, n.catalog.Run, n.announce, n.finishFullStop, n.announceLost, n.noteMembers, absentees.Run)
	n.assembleCompactorAndBackups(blocks, leader)
	return store, nil
}

func (n *node) assembleCompactorAndBackups(blocks *blockstore.Store, leader leadership) {
	secrecy := sync.OnceValue(func() backup.Secrecy {
		return backup.Secrecy{Key: backup.KeyOf(cmp.Or(n.cfg.SecretsKey, n.cfg.AdminToken)), MayBePlain: n.cfg.PlainSecrets}
	})
	saver := backup.CatalogSaver{
		Secrecy: secrecy,
		Catalog: n.catalog, Bucket: n.bucket, Status: n.catalogStatus, Ago: n.time.Ago, Now: n.time.Now, Logger: n.cfg.Logger,
		MayWrite: func() error { return leader.claim.MayWriteHead(blockstore.Continuing) },
	}
	n.losses = losses.New(losses.Config{
		Catalog: n.catalog, Network: n.network, Replicas: n.replicas, Claim: leader.claim, Clock: n.time,
		LeadsCatalog: n.leadsCatalog, CompareCatalog: saver.Compare,
		RuleStatus: func(ctx context.Context, groups []*catalog.RuleGroup) []ruler.GroupStatus {
			return n.ruler.Status(ctx, groups)
		},
	})
	if n.bucket != nil {
		n.tasks = append(n.tasks,
			n.losses.Run, saver.Run,
			func(ctx context.Context) error { return leader.recordBucket(ctx, blocks) },
			backup.DocumentSaver{Catalog: n.catalog, Replicas: n.replicas, Host: n.host, Bucket: n.bucket, Logger: n.cfg.Logger}.Run,
		)
	}
	n.compactor = compactor.New(compactor.Config{
		Replicas: n.replicas, Blocks: blocks, Claim: leader.claim, Memory: n.cfg.MemoryBytes,
		Guard: n.guard, Clock: n.env.clock, Logger: n.cfg.Logger, Metrics: n.metrics,
	})
	n.tasks = append(n.tasks, n.compactor.Run)
	n.routes = append(n.routes, backupapi.Routes(n.catalog, n.host, blocks, n.replicas, n.time, secrecy)...)
}

// place is where the node runs, as far as that tells it from a copy of itself. The machine's name
// counts only where the peer address says nothing, since a container gets a new one whenever it is made.
func (n *node) place() string {
	data, _ := filepath.Abs(n.cfg.Data)
	machine := ""
	if address, err := netip.ParseAddrPort(n.self.Peer); err == nil && address.Addr().IsLoopback() {
		machine, _ = os.Hostname()
	}
	return machine + " " + n.self.Peer + " " + data
}

// presentHolders leaves out the nodes that are gone for good, which a placement lists until there are others to take their place.
func (n *node) presentHolders(p model.Partition) []rpc.NodeID {
	return slices.DeleteFunc(slices.Clone(n.catalog.Holders(multiraft.Group(p))), func(id rpc.NodeID) bool {
		m, _ := n.catalog.Member(id)
		return m.State.Gone()
	})
}

func (n *node) assembleBlocks() (*blockstore.Store, error) {
	cfg := blockstore.Config{
		FS: n.dir.Cache(), Bucket: n.bucket, Clock: n.env.clock, Cluster: uint64(n.catalog.Cluster().ID), CacheBytes: n.cfg.CacheBytes,
		Network: n.network, Metrics: n.metrics,
		Replicas: n.presentHolders,
	}
	blocks, err := blockstore.New(cfg)
	if err != nil {
		return nil, err
	}
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		<-ctx.Done()
		blocks.Close()
		return nil
	})
	return blocks, nil
}
