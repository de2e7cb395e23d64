package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/tenant"
)

// documents are what people have written into one partition, by tenant, as they are stored in the bucket.
type documents struct {
	Format     int                                   `json:"format"`
	Dashboards map[string]map[string]json.RawMessage `json:"dashboards"`
	Silences   map[string][]Silence                  `json:"silences"`
}

func documentsName(cluster uint64, p model.Partition) string {
	return path.Join(blockstore.ClusterFolder(cluster), "documents", fmt.Sprintf("%04d", p))
}

// A DocumentSaver keeps a copy in the cluster's bucket of the dashboards and silences in the partitions that this node leads.
type DocumentSaver struct {
	Catalog  *catalog.Catalog
	Replicas *partition.Set
	Host     *multiraft.Host
	Bucket   bucket.Bucket
	Logger   *slog.Logger
}

// Run works until ctx ends.
func (s DocumentSaver) Run(ctx context.Context) error {
	// saved has only the partitions that this node led at the last round, since another leader may have saved the others.
	var saved map[*partition.Replica]holdings
	var failing bool
	for clock.Sleep(ctx, saveInterval) {
		current := map[*partition.Replica]holdings{}
		var failure error
		for _, r := range s.Replicas.All() {
			if !r.Status().Leading {
				continue
			}
			h, known := saved[r]
			if !known || !h.equal(s.holdingsOf(r)) {
				var err error
				if h, err = s.save(ctx, r); err != nil {
					failure = err
					continue
				}
			}
			current[r] = h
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

func (s DocumentSaver) save(ctx context.Context, r *partition.Replica) (holdings, error) {
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	// A node that only believes that it leads must not replace a newer copy.
	if _, err := s.Host.Barrier(ctx, multiraft.Group(r.ID())); err != nil {
		return holdings{}, err
	}
	h := s.holdingsOf(r)
	data, err := h.encode()
	if err != nil {
		return holdings{}, err
	}
	return h, bucket.WriteRecord(ctx, s.Bucket, documentsName(s.Catalog.Cluster().ID, r.ID()), data)
}

func (h holdings) encode() ([]byte, error) {
	docs := documents{Format: formatVersion, Dashboards: map[string]map[string]json.RawMessage{}, Silences: map[string][]Silence{}}
	for d, id := range h.dashboards {
		text, err := dashboard.JSON(d)
		if err != nil {
			return nil, err
		}
		if docs.Dashboards[id] == nil {
			docs.Dashboards[id] = map[string]json.RawMessage{}
		}
		docs.Dashboards[id][d.Id] = text
	}
	for stored, id := range h.silences {
		docs.Silences[id] = append(docs.Silences[id], silenceOf(stored))
	}
	return json.Marshal(docs)
}

// replayDocuments restores some tenants' dashboards and silences from a partition's copy, if one was saved.
func (r *restore) replayDocuments(ctx context.Context, from bucket.Bucket, name string, users []*tenant.Tenant) error {
	data, err := bucket.ReadRecord(ctx, from, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	var docs documents
	if err := json.Unmarshal(data, &docs); err != nil || docs.Format != formatVersion {
		return fmt.Errorf("%s has format %d, and this build reads %d", name, docs.Format, formatVersion)
	}
	for _, t := range users {
		if err := r.saveDashboards(ctx, t, docs.Dashboards[t.ID]); err != nil {
			return err
		}
		r.addSilences(t.ID, docs.Silences[t.ID])
	}
	return nil
}
