package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/tenant"
)

// documents are what people have written into one partition, by tenant, as they are stored in the bucket.
type documents struct {
	Format     int                                   `json:"format"`
	Dashboards map[string]map[string]json.RawMessage `json:"dashboards"`
	Silences   map[string][]Silence                  `json:"silences"`
	// HasBlocks says that the partition has sealed points, so that a restore lacks them unless the bucket has a list of its blocks.
	HasBlocks bool `json:"has_blocks,omitempty"`
	// HasHead says that this list must be the partition's head.
	HasHead bool `json:"has_head,omitempty"`
	// RecoveredAt is the time of the partition's latest recovery.
	RecoveredAt int64 `json:"recovered_at,omitempty"`
	// Sites is as in tenant.SourceState, for the tenants whose first partition this is.
	Sites map[string]int `json:"sites,omitempty"`
	// Origin is stored from cluster version 2.
	Origin *origin `json:"origin,omitempty"`
}

// An origin says where a copy's documents came from. Those that the partition did not have are orphans.
type origin struct {
	// Life is that of the partition's log.
	Life uint64 `json:"life"`
	// Index is how far that log was committed. A later leader's term begins after it, unless the cluster goes on from an old copy of its disks.
	Index uint64 `json:"index,omitempty"`
	// Saver is a random number for the process that saved them.
	Saver uint64 `json:"saver,omitempty"`
	// termStart is where that leader's term began in the log.
	termStart uint64
	// Mark is a random number that the log recorded after the documents had been read. It is stored from cluster version 4,
	// and then stands in for Index and Saver, by which an old copy goes unnoticed once its log has grown and it has changed leaders.
	Mark uint64 `json:"mark,omitempty"`
	// hasSave reports whether that log has a mark.
	hasSave func(mark uint64) bool
	// Generations has those of the tenants, unless they are 0.
	Generations map[string]uint64 `json:"generations,omitempty"`
	// Versions has each dashboard's, by dashboardKey.
	Versions map[string]version `json:"versions,omitempty"`
	// OwnSilences says how many of each tenant's silences were the partition's. The orphans come after those.
	OwnSilences map[string]int `json:"own_silences,omitempty"`
}

// follows reports whether o's log has all that was saved from an earlier origin.
func (o *origin) follows(earlier *origin) bool {
	switch {
	case earlier == nil || earlier.Life != o.Life:
		return false
	case earlier.Mark != 0:
		return o.hasSave(earlier.Mark)
	}
	return earlier.Saver == o.Saver || earlier.Index < o.termStart
}

type version struct {
	SavedAt int64 `json:"saved_at"`
	Orphan  bool  `json:"orphan,omitempty"`
	// Over is the SavedAt of the partition's older version, if an orphan has taken the place of one.
	Over int64 `json:"over,omitempty"`
}

func newDocuments(life uint64) documents {
	return documents{
		Format: formatVersion, Dashboards: map[string]map[string]json.RawMessage{}, Silences: map[string][]Silence{},
		Origin: &origin{Life: life, Generations: map[string]uint64{}, Versions: map[string]version{}, OwnSilences: map[string]int{}},
	}
}

// readDocuments fails with fs.ErrNotExist if none were saved.
func readDocuments(ctx context.Context, from bucket.Bucket, record changingRecord) (documents, error) {
	data, err := record.read(ctx, from)
	if err != nil {
		return documents{}, err
	}
	var docs documents
	if err := json.Unmarshal(data, &docs); err != nil || docs.Format != formatVersion {
		return documents{}, fmt.Errorf("%s has format %d, and this build reads %d", record.name, docs.Format, formatVersion)
	}
	return docs, nil
}

func dashboardKey(tenant, id string) string { return tenant + "/" + id }

func (d documents) setDashboard(tenant, id string, text json.RawMessage, v version) {
	if d.Dashboards[tenant] == nil {
		d.Dashboards[tenant] = map[string]json.RawMessage{}
	}
	d.Dashboards[tenant][id] = text
	d.Origin.Versions[dashboardKey(tenant, id)] = v
}

// areOf reports whether the documents under a tenant's name are that tenant's, as far as the copy says.
func (d documents) areOf(t *tenant.Tenant) bool {
	return d.Origin == nil || d.Origin.Generations[t.ID] == t.Generation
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

// orphans returns those of the stored documents that must outlast a save of the partition's own.
//
// While a partition lives, all that it lacks or has changed is out of date. After a reset, a recovery or a start from an old disk, the copy may be
// the only one of what the partition lacks or has in an older version. That stays until the partition changes it.
func (d documents) orphans(own documents) documents {
	from := cmp.Or(d.Origin, new(origin))
	sameLife := own.Origin.follows(d.Origin)
	orphans := newDocuments(own.Origin.Life)
	orphans.Origin.Generations = from.Generations
	for tenant, texts := range d.Dashboards {
		for id, text := range texts {
			stored := from.Versions[dashboardKey(tenant, id)]
			current, exists := own.Origin.Versions[dashboardKey(tenant, id)]
			if sameLife && stored.Orphan && stored.Over == current.SavedAt || !sameLife && (!exists || stored.SavedAt > current.SavedAt) {
				orphans.setDashboard(tenant, id, text, version{SavedAt: stored.SavedAt, Orphan: true, Over: current.SavedAt})
			}
		}
	}
	// Silences are stored without their IDs, so their matchers stand for those.
	key := func(s Silence) string { return fmt.Sprintf("%#v", s.Matchers) }
	for tenant, silences := range d.Silences {
		if sameLife {
			silences = silences[min(from.OwnSilences[tenant], len(silences)):]
		}
		present := map[string]bool{}
		for _, s := range own.Silences[tenant] {
			present[key(s)] = true
		}
		orphans.Silences[tenant] = slices.DeleteFunc(slices.Clone(silences), func(s Silence) bool { return present[key(s)] })
	}
	return orphans
}

// add puts orphans beside a partition's own documents, or in their place.
func (d documents) add(orphans documents) {
	for tenant, texts := range orphans.Dashboards {
		for id, text := range texts {
			d.setDashboard(tenant, id, text, orphans.Origin.Versions[dashboardKey(tenant, id)])
		}
	}
	for tenant, silences := range orphans.Silences {
		d.Silences[tenant] = append(d.Silences[tenant], silences...)
	}
	maps.Copy(d.Origin.Generations, orphans.Origin.Generations)
}

// replayDocuments restores some tenants' dashboards and silences from a partition's copy, and notes their sites.
func (r *bucketRestore) replayDocuments(ctx context.Context, docs documents, users []*tenant.Tenant) error {
	for _, t := range users {
		if docs.areOf(t) {
			r.noteSource(t.ID, tenant.SourceState{Sites: docs.Sites[t.ID]})
		}
		if !docs.areOf(t) || len(docs.Dashboards[t.ID])+len(docs.Silences[t.ID]) == 0 {
			continue
		}
		if docs.Origin == nil && t.Generation != 0 && !r.TrustReusedNames {
			r.leaveOut("the dashboards and silences of tenant %s: %v", t.ID, errUnknownOwner)
			continue
		}
		savedAt := func(id string) int64 {
			return cmp.Or(cmp.Or(docs.Origin, new(origin)).Versions[dashboardKey(t.ID, id)].SavedAt, r.Began.UnixMilli())
		}
		if err := r.saveDashboards(ctx, t, docs.Dashboards[t.ID], savedAt); err != nil {
			return err
		}
		r.addSilences(t.ID, docs.Silences[t.ID])
	}
	return nil
}
