package server

import (
	"context"

	"github.com/harborlight/tidemark/internal/api/promapi"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/maintenance/deletion"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/metadata"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/regions"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/shard"
)

func (n *node) assembleQueries(store *shard.Store, watermarks *heartbeat.Watermarks, metadataService *metadata.Service) *query.Engine {
	n.records = regions.NewRecords(n.catalog, n.time)
	engine := query.New(query.Config{
		Clock: n.time, Logger: n.cfg.Logger, Metrics: n.metrics, Network: n.network,
		Catalog: n.catalog, Log: n.host, Store: store, Scheduler: n.scheduler, Memory: n.budget,
		Replica:         func(p model.Partition) (query.Replica, bool) { return n.replicas.Get(p) },
		AccountChildren: n.memory.AccountChildren,
		Recorded:        n.records.Reaches,
		Copies:          n.catalog,
		Exemplars:       n.exemplars,
		SureTime:        n.sureTime,
		Ago:             n.time.Ago,
		Selected:        n.watchSelectors(),
		Spent:           n.meter.AddWork,
		Guard:           n.guard,
		Weights:         n.host.Weights,
		ClusterVersion:  n.clusterVersion,
	})
	n.tasks = append(n.tasks, engine.Run)
	deleter := deletion.New(deletion.Config{
		Self: deletion.Writer{Node: n.self.ID, Peer: n.self.Peer}, MayDelete: n.compactor.MayDelete, ClusterVersion: n.clusterVersion,
		Catalog: n.catalog, Network: n.network, Replicas: n.replicas, Bucket: n.bucket, Leading: n.leadsCatalog, Admit: n.losses.AdmitDeletion, Logger: n.cfg.Logger,
		CheckUnshared: n.losses.CheckUnshared, Now: n.time.Latest,
		EvaluatedThrough: func(ctx context.Context, id string) int64 {
			return min(n.time.Latest().UnixMilli(), n.watermarkBy(watermarks)(ctx, id))
		},
		Resolve: func(ctx context.Context, id string, pages []*rulestate.Page) error {
			return n.notifier.ResolveAll(ctx, id, pages)
		},
	})
	n.deleter = deleter
	n.tasks = append(n.tasks, deleter.Run, deleter.ForgetRecent, deleter.MirrorRecent)
	n.serveAs(catalog.Query, n.meterQueries(promapi.Routes(promapi.Config{
		Deleter: deleter, Scheduler: n.scheduler, Doubt: n.doubtOfPresent(watermarks), IsStandby: n.catalog.IsStandby, HasNotes: n.catalog.HasNotes,
		Engine: n.trackQueries(engine), Metadata: metadataService, Clock: n.time.Checked(), Version: release.Name(), Watermark: n.shownWatermarkBy(watermarks),
	})))
	return engine
}
