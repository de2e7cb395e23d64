package backup

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"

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
// A leader removes from the copy only what it has seen the partition lose. Whatever else the copy has and the
// partition lacks is an orphan, and stays: after a partition has been reset, there may be no other copy of it.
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
}

// Run works until ctx ends.
func (s DocumentSaver) Run(ctx context.Context) error {
	// saved has only the partitions that this node led at the last round, since another leader may have saved the others.
	var saved map[*partition.Replica]savedCopy
	var failing bool
	for clock.Sleep(ctx, saveInterval) {
		current := map[*partition.Replica]savedCopy{}
		var failure error
		for _, r := range s.Replicas.All() {
			if !r.Status().Leading {
				continue
			}
			last, known := saved[r]
			if known {
				current[r] = last
			}
			if known && last.holdings.equal(s.holdingsOf(r)) && s.stillWanted(last.orphans).count() == last.orphans.count() {
				continue
			}
			if next, err := s.save(ctx, r, last.holdings); err != nil {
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
}

func (h holdings) equal(other holdings) bool {
	return maps.Equal(h.dashboards, other.dashboards) && maps.Equal(h.silences, other.silences)
}

func (s DocumentSaver) holdingsOf(r *partition.Replica) holdings {
	h := holdings{map[*dashboard.Dashboard]string{}, map[*pagerstate.Silence]string{}}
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

// save replaces a partition's copy. previous is what the partition held when this node last did so, if it has.
func (s DocumentSaver) save(ctx context.Context, r *partition.Replica, previous holdings) (savedCopy, error) {
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	name := documentsName(s.Catalog.Cluster().ID, r.ID())
	stored, err := readDocuments(ctx, s.Bucket, name)
	if err != nil && !errors.Is(err, bucket.ErrDamaged) {
		return savedCopy{}, err
	}
	// A node that only believes that it leads must not replace a newer copy.
	if _, err := s.Host.Barrier(ctx, multiraft.Group(r.ID())); err != nil {
		return savedCopy{}, err
	}
	h := s.holdingsOf(r)
	docs, err := h.documents()
	if err != nil {
		return savedCopy{}, err
	}
	seen, err := previous.documents()
	if err != nil {
		return savedCopy{}, err
	}
	orphans := stored.without(docs).without(seen)
	if orphans.count() > 0 {
		// A tenant that this node has yet to hear of must not pass for a deleted one.
		if err := s.Catalog.Sync(ctx); err != nil {
			return savedCopy{}, err
		}
		orphans = s.stillWanted(orphans)
	}
	docs.add(orphans)
	data, err := json.Marshal(docs)
	if err != nil {
		return savedCopy{}, err
	}
	return savedCopy{h, orphans}, bucket.WriteRecord(ctx, s.Bucket, name, data)
}

// stillWanted leaves out the documents of tenants and pagers that have been deleted, and silences that have ended.
func (s DocumentSaver) stillWanted(orphans documents) documents {
	return orphans.filter(
		func(tenant, _ string) bool {
			_, exists := s.Catalog.Tenant(tenant)
			return exists
		},
		func(tenant string, silence Silence) bool {
			return s.Catalog.Pager(tenant) != nil && !silence.endsSoon()
		},
	)
}

func (h holdings) documents() (documents, error) {
	docs := newDocuments()
	for d, id := range h.dashboards {
		text, err := dashboard.JSON(d)
		if err != nil {
			return documents{}, err
		}
		docs.setDashboard(id, d.Id, text)
	}
	for stored, id := range h.silences {
		docs.Silences[id] = append(docs.Silences[id], silenceOf(stored))
	}
	return docs, nil
}
