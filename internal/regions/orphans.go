package regions

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A tenant that has yielded notifies nobody, so its open pages are orphans. The cluster that has taken over ends them as it does its own.
// It alone can, since only it knows which of those alerts it has open too, or is about to.

// endOrphans takes the orphans of some promoted tenants, given their partitions in the old cluster, and returns the tenants for which
// it could. Doing so again repeats resolutions.
func (p *peer) endOrphans(
	ctx context.Context, promoted []*tenant.Tenant, partitions map[string][]model.Partition, states oldStates,
) (ended []*tenant.Tenant, _ error) {
	pages, err := rulestate.Orphans(states.exports, p.cfg.Clock.Now().UnixMilli())
	if err != nil {
		return nil, err
	}
	requests, failure := map[model.Partition]adoptRequest{}, error(nil)
	for _, t := range promoted {
		told, err := uncopiedOfPager(states.homes[t.ID].Pager, t)
		for _, from := range partitions[t.ID] {
			err = cmp.Or(err, states.failed[from])
		}
		if failure = cmp.Or(failure, err); err != nil {
			continue
		}
		hasPager := p.run != nil && p.cfg.Catalog.Pager(t.ID) != nil
		if ended = append(ended, t); told == nil && pages[t.ID] == nil && !hasPager {
			continue
		}
		first := t.Layout.First()
		if _, ok := requests[first]; !ok {
			requests[first] = adoptRequest{
				Partition: first, OfOrphans: true, Rules: map[string][]byte{}, Pagers: map[string][]byte{}, OldPagers: map[string][]byte{},
			}
		}
		requests[first].Rules[t.ID], requests[first].Pagers[t.ID] = pages[t.ID], told
		if hasPager {
			requests[first].OldPagers[t.ID] = states.homes[t.ID].Pager
		}
	}
	var mu sync.Mutex
	var all sync.WaitGroup
	for first, request := range requests {
		all.Go(func() {
			if err := p.adopt(ctx, request); err != nil {
				mu.Lock()
				defer mu.Unlock()
				failure, ended = err, slices.DeleteFunc(ended, func(t *tenant.Tenant) bool { return t.Layout.First() == first })
			}
		})
	}
	all.Wait()
	return ended, failure
}

// oldStates are those of some tenants' rules and pagers, and why some partitions have not given theirs.
type oldStates struct {
	exports     [][]byte
	homes       map[string]home
	failed      map[model.Partition]error
	recoveredAt map[model.Partition]int64
}

func (p *peer) readStates(ctx context.Context, of []*tenant.Tenant, withDashboards []string) (oldStates, error) {
	states, request := oldStates{homes: map[string]home{}, failed: map[model.Partition]error{}}, roundRequest{Cluster: p.id}
	request.Standby, request.States, request.Dashboards = uint64(p.cfg.Catalog.Cluster().ID), true, withDashboards
	states.recoveredAt = map[model.Partition]int64{}
	request.Tenants = slices.Sorted(slices.Values(codec.Convert(of, func(t *tenant.Tenant) string { return t.ID })))
	messages, err := p.ask(ctx, RoundPath, answerPatience, request, new(roundAnswer))
	for i := 0; i < len(messages) && err == nil; i++ {
		var answer tapAnswer
		_, err = unpack(messages[i], &answer)
		for _, a := range answer.Tapped {
			if a.Error != "" {
				states.failed[a.Partition] = fmt.Errorf("the pages in partition %d of the other cluster: %s", a.Partition, a.Error)
			}
			states.exports, states.recoveredAt[a.Partition] = append(states.exports, a.Rules), a.RecoveredAt
			maps.Copy(states.homes, a.Homes)
		}
	}
	return states, err
}

// uncopiedOfPager returns the part of a pager's export that a promoted tenant may lack, or nil: what its notifications since the copy
// have left firing, and the silences that were edited between the copy and the promotion. Later ones may be meant to quiet the old cluster.
func uncopiedOfPager(export []byte, t *tenant.Tenant) ([]byte, error) {
	since := t.Region.Copied.AsOf - (statesEvery + roundEvery).Milliseconds()
	var state pagerstate.Tenant
	if err := codec.UnmarshalStrict(export, &state); err != nil {
		return nil, err
	}
	records := slices.DeleteFunc(state.Records, func(r *pagerstate.Record) bool { return len(r.Firing) == 0 || r.NotifiedAt < since })
	silences := slices.DeleteFunc(state.Silences, func(s *pagerstate.Silence) bool {
		return s.UpdatedAt < since || s.UpdatedAt >= t.Region.PromotedAt || !t.HasGap()
	})
	if len(records)+len(silences) == 0 {
		return nil, nil
	}
	return codec.AppendProto(nil, &pagerstate.Tenant{Alerts: state.Alerts, Records: records, Silences: silences}), nil
}

// inherit is what a partition's leader does with an adoptRequest that is OfOrphans.
func (f *Follower) inherit(ctx context.Context, replica *partition.Replica, r adoptRequest) error {
	var all errgroup.Group
	op := rulestate.Adopt{Adds: true}
	for id, pages := range r.Rules {
		t, exists := f.cfg.Catalog.Tenant(id)
		if !exists || t.Region.PromotedAt == 0 {
			continue
		}
		op.Tenants, op.States = append(op.Tenants, id), append(op.States, pages)
		here := f.cfg.Catalog.Pager(id)
		if here != nil && r.Pagers[id] != nil {
			all.Go(func() error { return f.inheritPager(ctx, replica, t, here, r.Pagers[id]) })
		}
		if export, ok := r.OldPagers[id]; ok && here != nil {
			all.Go(func() error { return f.pageAgain(ctx, replica, t, here, export) })
		}
	}
	return errors.Join(proposeRules(replica, op), all.Wait())
}

// inheritPager takes a result of uncopiedOfPager. Of two versions of a silence, the pager keeps the later.
func (f *Follower) inheritPager(ctx context.Context, replica *partition.Replica, t *tenant.Tenant, here *catalog.Pager, export []byte) error {
	var theirs pagerstate.Tenant
	if err := codec.UnmarshalStrict(export, &theirs); err != nil {
		return err
	}
	for _, change := range []*pagerstate.Change{{Silences: theirs.Silences}, {Inherits: true, Alerts: theirs.Alerts, Records: theirs.Records}} {
		change.Tenant, change.Epoch, change.At, change.MaxBytes = t.ID, here.Created, f.cfg.Clock.Now().UnixMilli(), t.Settings.MaxPagerBytes()
		if _, err := replica.ProposePager(ctx, change); err != nil {
			return err
		}
	}
	return nil
}

// pageAgain is for the alerts that fire here, and that the old cluster has resolved, as it does once their senders have left it.
func (f *Follower) pageAgain(ctx context.Context, replica *partition.Replica, t *tenant.Tenant, here *catalog.Pager, export []byte) error {
	var theirs pagerstate.Tenant
	if err := codec.UnmarshalStrict(export, &theirs); err != nil {
		return err
	}
	// A record is not stored if the pager has revised it meanwhile.
	for range mostTries {
		var own pagerstate.Tenant
		if err := codec.UnmarshalStrict(replica.Pagers().Export(t.ID), &own); err != nil {
			return err
		}
		now := f.cfg.Clock.Now().UnixMilli()
		records := pagerstate.Contradicted(&own, &theirs, t.Region.Copied.Through, now)
		if len(records) == 0 {
			break
		}
		change := &pagerstate.Change{Tenant: t.ID, Epoch: here.Created, Records: records, At: now, MaxBytes: t.Settings.MaxPagerBytes()}
		if _, err := replica.ProposePager(ctx, change); err != nil {
			return err
		}
	}
	return nil
}
