package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// A DocumentSaver keeps a copy in the cluster's bucket of the dashboards and silences in the partitions that this node leads.
//
// What a partition has lost in a reset or a recovery stays in the copy, since there may be no other. See documents.orphans.
type DocumentSaver struct {
	Catalog  *catalog.Catalog
	Replicas *partition.Set
	Host     *multiraft.Host
	Bucket   bucket.Bucket
	Logger   *slog.Logger
}

// A savedCopy is what this node last put into the bucket for one partition.
type savedCopy struct {
	holdings holdings
	orphans  documents
	// origin stands in for the copy's own, while the cluster version forbids storing that.
	origin *origin
}

// Run works until ctx ends.
func (s DocumentSaver) Run(ctx context.Context) error {
	// saved has only the partitions that this node led at the last round, since another leader may have saved the others.
	var saved map[*partition.Replica]savedCopy
	var failing bool
	process := rand.Uint64()
	for clock.Sleep(ctx, saveInterval) {
		current := map[*partition.Replica]savedCopy{}
		generations := s.Catalog.Generations()
		var failure error
		for _, r := range s.Replicas.All() {
			if !r.Status().Leading {
				continue
			}
			last, known := saved[r]
			if known {
				current[r] = last
			}
			if known && last.holdings.equal(s.holdingsOf(r, generations)) && s.stillWanted(last.orphans).count() == last.orphans.count() {
				continue
			}
			if next, err := s.save(ctx, r, process, generations, last.origin); err != nil {
				failure = err
			} else {
				current[r] = next
			}
		}
		if failure != nil && !failing && ctx.Err() == nil {
			s.Logger.Warn("cannot save dashboards and silences in the bucket, and will try again", "error", failure)
		}
		saved = current
		failing = failure != nil
	}
	return nil
}

// holdings maps each of a replica's dashboards and silences to its tenant. They never change, but
// are replaced, so comparing their addresses shows whether there is anything new to save.
type holdings struct {
	dashboards map[*dashboard.Dashboard]string
	silences   map[*pagerstate.Silence]string
	// generations has those of these tenants, unless they are 0.
	generations        map[string]uint64
	hasBlocks, hasHead bool
	recoveredAt        int64
	sites              map[string]int
}

func (h holdings) equal(other holdings) bool {
	return maps.Equal(h.dashboards, other.dashboards) && maps.Equal(h.silences, other.silences) &&
		maps.Equal(h.generations, other.generations) && h.hasBlocks == other.hasBlocks &&
		h.hasHead == other.hasHead && h.recoveredAt == other.recoveredAt && maps.Equal(h.sites, other.sites)
}

func (s DocumentSaver) holdingsOf(r *partition.Replica, generations map[string]uint64) holdings {
	h := holdings{
		dashboards: map[*dashboard.Dashboard]string{}, silences: map[*pagerstate.Silence]string{}, generations: map[string]uint64{},
		hasBlocks: r.Shard().HasBlocks(), hasHead: r.Shard().HasHead(), recoveredAt: r.RecoveredAt(), sites: r.Watermark().SeveralSites(),
	}
	maps.DeleteFunc(h.sites, func(id string, _ int) bool {
		t, exists := s.Catalog.Tenant(id)
		return !exists || t.Layout.First() != r.ID()
	})
	for _, id := range slices.Concat(r.Dashboards().Tenants(), r.Pagers().Tenants(), slices.Collect(maps.Keys(h.sites))) {
		if generations[id] != 0 {
			h.generations[id] = generations[id]
		}
	}
	for _, id := range r.Dashboards().Tenants() {
		for _, d := range r.Dashboards().All(id) {
			h.dashboards[d] = id
		}
	}
	for _, id := range r.Pagers().Tenants() {
		state := r.Pagers().Tenant(id)
		// The silences of a pager that has been deleted must not mute a later one.
		if pager := s.Catalog.Pager(id); pager == nil || pager.Created > state.GetEpoch() {
			continue
		}
		for _, silence := range state.GetSilences() {
			h.silences[silence] = id
		}
	}
	return h
}

// save replaces a partition's copy. last is the origin of the one that this node last saved, if it has.
func (s DocumentSaver) save(ctx context.Context, r *partition.Replica, process uint64, generations map[string]uint64, last *origin) (savedCopy, error) {
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	record := documentsRecord(s.Catalog.Cluster().ID, r.ID())
	next, err := record.prepare(ctx, s.Bucket)
	if err != nil {
		return savedCopy{}, err
	}
	stored, err := readDocuments(ctx, s.Bucket, record)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, bucket.ErrDamaged) {
		return savedCopy{}, err
	}
	stored.Origin = cmp.Or(stored.Origin, last)
	// A node that only believes that it leads must not replace a newer copy, nor give a deleted tenant's documents a later generation.
	index, err := s.Host.Barrier(ctx, multiraft.Group(r.ID()))
	if err != nil {
		return savedCopy{}, err
	}
	status := r.Status()
	if !status.Leading {
		return savedCopy{}, errors.New("this node no longer leads the partition")
	}
	h := s.holdingsOf(r, generations)
	docs, err := h.documents(status.Life())
	if err != nil {
		return savedCopy{}, err
	}
	docs.Origin.Index, docs.Origin.Saver, docs.Origin.termStart = index, process, status.TermStart
	docs.Origin.hasSave = r.HasSave
	orphans := stored.orphans(docs)
	if stored.Origin == nil {
		orphans.Origin.Generations = generations
	}
	if orphans.count() > 0 {
		// A tenant that this node has yet to hear of must not pass for a deleted one.
		if err := s.Catalog.Sync(ctx); err != nil {
			return savedCopy{}, err
		}
	}
	orphans = s.stillWanted(orphans)
	docs.add(orphans)
	docs.Origin.Mark = 1 + rand.Uint64N(math.MaxUint64)
	if err := r.ProposeSave(ctx, docs.Origin.Mark, cmp.Or(stored.Origin, new(origin)).Mark); err != nil {
		return savedCopy{}, err
	}
	saved := savedCopy{h, orphans, docs.Origin}
	data, err := json.Marshal(docs)
	if err != nil {
		return savedCopy{}, err
	}
	return saved, next.write(ctx, data, status.Life(), index)
}

// stillWanted leaves out the documents of tenants and pagers that have been deleted, and silences that have ended.
func (s DocumentSaver) stillWanted(orphans documents) documents {
	kept := newDocuments(orphans.Origin.Life)
	wanted := func(id string) bool {
		t, exists := s.Catalog.Tenant(id)
		if !exists || !orphans.areOf(t) {
			return false
		}
		if t.Generation != 0 {
			kept.Origin.Generations[id] = t.Generation
		}
		return true
	}
	for tenant, texts := range orphans.Dashboards {
		for id, text := range texts {
			if wanted(tenant) {
				kept.setDashboard(tenant, id, text, orphans.Origin.Versions[dashboardKey(tenant, id)])
			}
		}
	}
	for tenant, silences := range orphans.Silences {
		for _, silence := range silences {
			if s.Catalog.Pager(tenant) != nil && !silence.endsSoon() && wanted(tenant) {
				kept.Silences[tenant] = append(kept.Silences[tenant], silence)
			}
		}
	}
	return kept
}

func (h holdings) documents(life uint64) (documents, error) {
	docs := newDocuments(life)
	docs.HasBlocks, docs.HasHead, docs.RecoveredAt = h.hasBlocks, h.hasBlocks && h.hasHead, h.recoveredAt
	docs.Sites = h.sites
	maps.Copy(docs.Origin.Generations, h.generations)
	for d, id := range h.dashboards {
		text, err := dashboard.JSON(d)
		if err != nil {
			return documents{}, err
		}
		docs.setDashboard(id, d.Id, text, version{SavedAt: d.SavedAt})
	}
	for stored, id := range h.silences {
		docs.Silences[id] = append(docs.Silences[id], silenceOf(stored))
		docs.Origin.OwnSilences[id]++
	}
	return docs, nil
}
