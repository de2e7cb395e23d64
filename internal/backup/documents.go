package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/model"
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

func newDocuments() documents {
	return documents{Format: formatVersion, Dashboards: map[string]map[string]json.RawMessage{}, Silences: map[string][]Silence{}}
}

// readDocuments returns none if none were saved.
func readDocuments(ctx context.Context, from bucket.Bucket, name string) (documents, error) {
	data, err := bucket.ReadRecord(ctx, from, name)
	if errors.Is(err, fs.ErrNotExist) {
		return documents{}, nil
	}
	if err != nil {
		return documents{}, err
	}
	var docs documents
	if err := json.Unmarshal(data, &docs); err != nil || docs.Format != formatVersion {
		return documents{}, fmt.Errorf("%s has format %d, and this build reads %d", name, docs.Format, formatVersion)
	}
	return docs, nil
}

func (d documents) setDashboard(tenant, id string, text json.RawMessage) {
	if d.Dashboards[tenant] == nil {
		d.Dashboards[tenant] = map[string]json.RawMessage{}
	}
	d.Dashboards[tenant][id] = text
}

func (d documents) add(other documents) {
	for tenant, texts := range other.Dashboards {
		for id, text := range texts {
			d.setDashboard(tenant, id, text)
		}
	}
	for tenant, silences := range other.Silences {
		d.Silences[tenant] = append(d.Silences[tenant], silences...)
	}
}

func (d documents) count() (n int) {
	for _, texts := range d.Dashboards {
		n += len(texts)
	}
	for _, silences := range d.Silences {
		n += len(silences)
	}
	return n
}

func (d documents) filter(keepDashboard func(tenant, id string) bool, keepSilence func(tenant string, s Silence) bool) documents {
	kept := newDocuments()
	for tenant, texts := range d.Dashboards {
		for id, text := range texts {
			if keepDashboard(tenant, id) {
				kept.setDashboard(tenant, id, text)
			}
		}
	}
	for tenant, silences := range d.Silences {
		for _, s := range silences {
			if keepSilence(tenant, s) {
				kept.Silences[tenant] = append(kept.Silences[tenant], s)
			}
		}
	}
	return kept
}

// without leaves out the documents of which other has any version. Silences are stored without their IDs, so their
// matchers stand for those.
func (d documents) without(other documents) documents {
	key := func(tenant string, s Silence) string { return fmt.Sprintf("%q %#v", tenant, s.Matchers) }
	present := map[string]bool{}
	for tenant, silences := range other.Silences {
		for _, s := range silences {
			present[key(tenant, s)] = true
		}
	}
	return d.filter(
		func(tenant, id string) bool { return other.Dashboards[tenant][id] == nil },
		func(tenant string, s Silence) bool { return !present[key(tenant, s)] },
	)
}

// replayDocuments restores some tenants' dashboards and silences from a partition's copy, if one was saved.
func (r *restore) replayDocuments(ctx context.Context, from bucket.Bucket, name string, users []*tenant.Tenant) error {
	docs, err := readDocuments(ctx, from, name)
	if err != nil {
		return err
	}
	for _, t := range users {
		if err := r.saveDashboards(ctx, t, docs.Dashboards[t.ID]); err != nil {
			return err
		}
		r.addSilences(t.ID, docs.Silences[t.ID])
	}
	return nil
}
