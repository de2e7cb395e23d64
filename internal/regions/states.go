package regions

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/maintenance/leadercall"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rpc"
)

// This file has how a standby copies what partitions keep beside points: the state of rules and pagers, and dashboards.

const (
	methodAdopt  rpc.Method = "regions.adopt"
	adoptTimeout            = 8 * time.Second
	// pagerHome stands for the partition under which followed.adopted has a pager.
	pagerHome = ^model.Partition(0)
)

// An adoptRequest replaces states in one partition, by tenant. Rules has results of rulestate.Rearrange, and Pagers exports.
type adoptRequest struct {
	Partition model.Partition   `json:"partition"`
	Rules     map[string][]byte `json:"rules,omitempty"`
	Pagers    map[string][]byte `json:"pagers,omitempty"`
	// OfOrphans says that they are a cluster's that has yielded, and replace nothing. Rules then has each tenant. See orphans.go.
	OfOrphans bool `json:"of_orphans,omitempty"`
	// OldPagers goes with that from cluster version 12, and has the whole exports.
	OldPagers map[string][]byte `json:"old_pagers,omitempty"`
	// By is nil before cluster version 12.
	By *catalog.Run `json:"by,omitempty"`
}

type adoptReply struct {
	Committed bool `json:"committed"`
}

func (r adoptReply) IsLeaders() bool { return r.Committed }

// copyStates takes a tenant's only if all its partitions have answered, and sends only those that have changed.
func (s *share) copyStates(ctx context.Context, r *round) error {
	mappings, homes := map[string]*rulestate.Mapping{}, map[string]home{}
	for id := range r.tenants {
		if f := s.tenants[id]; f != nil && r.hasWhole(f.Partitions) {
			mappings[id] = &f.mapping
		}
	}
	var exports [][]byte
	for _, p := range slices.Sorted(maps.Keys(r.whole)) {
		exports = append(exports, r.whole[p].Rules)
		maps.Copy(homes, r.whole[p].Homes)
	}
	states, err := rulestate.Rearrange(exports, mappings)
	if err != nil {
		return err
	}
	requests, sums := map[model.Partition]*adoptRequest{}, map[rulestate.Home]uint64{}
	requestIfNew := func(at rulestate.Home, p model.Partition, sum uint64) *adoptRequest {
		if last, ok := s.tenants[at.Tenant].adopted[at.Partition]; ok && last == sum {
			return nil
		}
		delete(s.tenants[at.Tenant].adopted, at.Partition)
		if sums[at] = sum; requests[p] == nil {
			requests[p] = &adoptRequest{Partition: p, Rules: map[string][]byte{}, Pagers: map[string][]byte{}}
		}
		return requests[p]
	}
	for id := range mappings {
		layout := r.tenants[id].Layout
		for _, p := range layout.Partitions() {
			at := rulestate.Home{Tenant: id, Partition: p}
			if request := requestIfNew(at, p, xxh3.Hash(states[at])); request != nil {
				request.Rules[id] = states[at]
			}
		}
		if h, ok := homes[id]; ok {
			if request := requestIfNew(rulestate.Home{Tenant: id, Partition: pagerHome}, layout.First(), xxh3.Hash(h.Pager)); request != nil {
				request.Pagers[id] = h.Pager
			}
		}
	}
	var adoptions, dashboards errgroup.Group
	dashboards.SetLimit(changesAtOnce)
	for _, request := range requests {
		adoptions.Go(func() error { return s.adopt(ctx, *request) })
	}
	for id := range mappings {
		if h, ok := homes[id]; ok {
			dashboards.Go(func() error {
				_, lostAt := r.reached(id, s.tenants[id].Partitions)
				// A partition that has been recovered may lack dashboards that nobody has deleted.
				mayHaveLost := lostAt > s.tenants[id].Mended && !r.tenants[id].Settings.AcceptsLoss(lostAt)
				return s.copyDashboards(ctx, s.tenants[id], h, slices.Contains(r.request.Dashboards, id), mayHaveLost)
			})
		}
	}
	if err = adoptions.Wait(); err == nil {
		for at, sum := range sums {
			s.tenants[at.Tenant].adopted[at.Partition] = sum
		}
	}
	return errors.Join(err, dashboards.Wait())
}

func (p *peer) adopt(ctx context.Context, r adoptRequest) error {
	ctx, cancel := context.WithTimeout(ctx, adoptTimeout)
	defer cancel()
	r.By = p.run
	if _, err := leadercall.Call[adoptReply](ctx, p.cfg.Network, p.cfg.Catalog.Replicas(r.Partition), methodAdopt, r); err != nil {
		return fmt.Errorf("storing the state of alerts in partition %d: %w", r.Partition, err)
	}
	return nil
}

// serveAdopt asks this node's catalog last, since by that the node's ruler and pagers begin to work for a promoted tenant.
func (f *Follower) serveAdopt(ctx context.Context, _ rpc.NodeID, r adoptRequest) (adoptReply, error) {
	replica, ok := f.cfg.Replicas.Get(r.Partition)
	if !ok || !replica.Status().Leading {
		return adoptReply{}, nil
	} else if err := f.cfg.Catalog.Sync(ctx); err != nil {
		return adoptReply{}, err
	} else if !f.cfg.Catalog.IsRunning(r.By) {
		return adoptReply{}, catalog.ErrOtherRun
	} else if r.OfOrphans {
		err := f.inherit(ctx, replica, r)
		return adoptReply{Committed: err == nil}, err
	}
	var all errgroup.Group
	for id, export := range r.Pagers {
		all.Go(func() error { return f.adoptPager(ctx, replica, id, export) })
	}
	var op rulestate.Adopt
	for id, state := range r.Rules {
		if f.cfg.Catalog.IsStandby(id) {
			op.Tenants, op.States = append(op.Tenants, id), append(op.States, state)
		}
	}
	err := errors.Join(proposeRules(replica, op), all.Wait())
	return adoptReply{Committed: err == nil}, err
}

func proposeRules(replica *partition.Replica, op rulestate.Op) error {
	proposed := make(chan error, 1)
	replica.ProposeRules(rulestate.Entry(op), func(_ any, err error) { proposed <- err })
	return <-proposed
}

// adoptPager leaves out the spells, which name the other cluster's pages. Rules tell of theirs again.
func (f *Follower) adoptPager(ctx context.Context, replica *partition.Replica, id string, export []byte) error {
	var state pagerstate.Tenant
	if err := codec.UnmarshalStrict(export, &state); err != nil {
		return err
	}
	for _, a := range state.Alerts {
		a.Spells = nil
	}
	here := f.cfg.Catalog.Pager(id)
	if here == nil || !f.cfg.Catalog.IsStandby(id) {
		return nil
	}
	_, err := replica.ProposePager(ctx, &pagerstate.Change{
		Tenant: id, Epoch: here.Created, Replace: true, Alerts: state.Alerts, Silences: state.Silences, Records: state.Records,
	})
	return err
}

// copyDashboards has them asked for in the next round if they differ, unless they were in this one.
func (s *share) copyDashboards(ctx context.Context, f *followed, h home, wereAsked, mayHaveLost bool) error {
	sum := h.DashboardSum
	if mayHaveLost {
		sum++ // They are compared again once the loss is accepted.
	}
	if f.lacksDashboards = false; f.dashboardSum != nil && *f.dashboardSum == sum {
		return nil
	}
	here, err := s.readDashboards(ctx, f.Tenant)
	if err != nil {
		return err
	}
	if f.dashboardSum = nil; sumOfDashboards(here) != h.DashboardSum && !wereAsked {
		f.lacksDashboards = true
		return nil
	}
	for _, d := range here {
		if wereAsked && !mayHaveLost && findDashboard(h.Dashboards, d.Id) == nil {
			err = errors.Join(err, s.cfg.Dashboards.Delete(ctx, f.Tenant, d.Id, &d.Etag))
		}
	}
	for _, d := range h.Dashboards {
		if own := findDashboard(here, d.Id); own.GetEtag() != d.Etag && !(mayHaveLost && own.GetSavedAt() > d.SavedAt) {
			err = errors.Join(err, s.cfg.Dashboards.Save(ctx, f.Tenant, d, new(own.GetEtag()), true))
		}
	}
	if err != nil {
		return fmt.Errorf("the dashboards of tenant %s: %w", f.Tenant, err)
	}
	f.dashboardSum = &sum
	return nil
}

// readDashboards returns a tenant's as they were during this run. A change that names their ETags thus undoes none of a later run's.
func (p *peer) readDashboards(ctx context.Context, id string) ([]*dashboard.Dashboard, error) {
	here, _, err := p.cfg.Dashboards.Read(ctx, id, "")
	if err = cmp.Or(err, p.cfg.Catalog.Sync(ctx)); err == nil && !p.isRunning() {
		err = catalog.ErrOtherRun
	}
	return here, err
}

func findDashboard(all []*dashboard.Dashboard, id string) *dashboard.Dashboard {
	if i := slices.IndexFunc(all, func(d *dashboard.Dashboard) bool { return d.Id == id }); i >= 0 {
		return all[i]
	}
	return nil
}
