package server

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/api/writeapi"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/remote"
	"github.com/harborlight/tidemark/internal/partition/usage"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

func (n *node) assembleUsage() {
	n.meter = usage.NewMeter(usage.Config{
		Partitions: n.catalog.Cluster().Partitions, Client: n.remoteClient(),
		Local: remote.Local[usage.Replica]{CatchUp: n.catchUpWith, Get: func(p model.Partition) (usage.Replica, bool) { return n.replicas.Get(p) }},
		Nodes: func() (ids []rpc.NodeID) {
			for _, m := range n.catalog.Members() {
				if m.State != catalog.Dead {
					ids = append(ids, m.ID)
				}
			}
			return ids
		},
		Time: n.time,
	})
	n.tasks = append(n.tasks, n.meter.Run, n.sampleSeries)
}

// sampleSeries has one node poll all tenants' active series every five minutes. The partitions' leaders take turns, so
// one that is missing costs only its own sample.
func (n *node) sampleSeries(ctx context.Context) error {
	const every, lookEvery = 5 * time.Minute, 20 * time.Second
	var sampled int64
	for clock.Sleep(ctx, lookEvery) {
		now := n.time.Now()
		turn := now.UnixMilli() / every.Milliseconds()
		r, ok := n.replicas.Get(model.Partition(turn % int64(n.catalog.Cluster().Partitions)))
		if ok && turn != sampled && r.Status().Leading {
			sampled = turn
			found := statuspoll.Poll(ctx, n.network, n.catalog.Members(), statuspoll.Request{AllTenants: true})
			adminapi.NoteSeries(n.meter, n.catalog.Tenants(), found.Groups())
		}
	}
	return nil
}

// A meteredIntake counts each write towards its tenant's usage, but for a restore's.
type meteredIntake struct {
	writeapi.Intake
	meter *usage.Meter
}

func (in meteredIntake) Accept(ctx context.Context, r intake.Request) (intake.Written, error) {
	written, err := in.Intake.Accept(ctx, r)
	if err == intake.ErrPaused {
		return written, err
	}
	if r.Verbatim {
		return written, err // The cluster that was backed up has counted these points.
	}
	counts := usage.Counts{Writes: 1, Points: uint64(written.Points + written.Histograms)}
	if err != nil {
		counts.RefusedWrites = 1
	}
	counts.SkippedStrings = uint64(written.SkippedStrings)
	if dropped := written.Dropped.Points + written.Dropped.Histograms; dropped+written.Rejected > 0 {
		counts.DroppedPoints, counts.RejectedPoints = uint64(dropped), uint64(written.Rejected)
	}
	in.meter.Add(r.Tenant, counts)
	return written, err
}

// meterQueries counts the calls of those routes that read a tenant's data, but for a restore's.
func (n *node) meterQueries(routes []rest.Route) []rest.Route {
	for i, route := range routes {
		if route.Scope != rest.Read || strings.HasSuffix(route.Pattern, "_query") || strings.HasSuffix(route.Pattern, "/buildinfo") {
			continue
		}
		routes[i].Serve = func(w http.ResponseWriter, r *http.Request, id string) {
			if !rest.IsVerbatim(r) {
				for _, one := range tenant.Split(id) {
					n.meter.Add(one, usage.Counts{Queries: 1})
				}
			}
			route.Serve(w, r, id)
		}
	}
	return routes
}
