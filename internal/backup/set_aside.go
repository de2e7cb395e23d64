package backup

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/maintenance/losses"
	"github.com/harborlight/tidemark/internal/model"
)

// A cluster ends a recovery only once the lists that it has set aside are restored. So a restore from its own bucket tells it so.

const (
	// comparisonWait outlasts the time for which a node that has started from an old disk looks for a copy of itself.
	comparisonWait = 90 * time.Second
	tenantsPerNote = 1000
)

// A loadedList is one tenant's part of a list.
type loadedList struct {
	partition    model.Partition
	name, tenant string
}

// accountForLists calls load, which sends the points.
func (r *bucketRestore) accountForLists(ctx context.Context, load func() error) error {
	var status losses.Status
	if r.isSameCluster() {
		// The lists are then all in place before any is read.
		for began := time.Now(); ; {
			if err := get(ctx, r.to, "/admin/recovery", &status); err != nil {
				return err
			}
			if status.Pending == "" || time.Since(began) > comparisonWait || !clock.Sleep(ctx, time.Second) {
				break
			}
			status = losses.Status{}
		}
	}
	if err := load(); err != nil {
		return err
	}
	for id := range r.strangers {
		r.leaveOut("the points of tenant %s, which this catalog has forgotten; restore again with the --cluster-id of the catalog "+
			"from before the recovery", id)
	}
	return r.noteRestored(ctx, status)
}

// noteStranger takes a tenant in a list that the catalog lacks. Unless that has gone back, the tenant has been deleted.
func (r *bucketRestore) noteStranger(id string, generation uint64) {
	wasDeleted := r.isSameCluster() && max(r.here.deletedAt[id], r.here.Tenants[id].Generation) > generation
	if r.Catalog.RecoveredAt != 0 && !wasDeleted && (!r.namesTenants() || r.byID[id] != nil) {
		r.note(func() { r.strangers[id] = true })
	}
}

// noteRestored names to the cluster the tenants of which all that it has set aside has been loaded.
func (r *bucketRestore) noteRestored(ctx context.Context, status losses.Status) error {
	isWhole := map[string]bool{}
	for p, asides := range status.SetAside {
		for _, aside := range asides {
			for id, generation := range aside.Tenants {
				if generation >= r.here.Tenants[id].Generation {
					whole, isKnown := isWhole[id]
					isWhole[id] = (whole || !isKnown) && r.loaded[loadedList{p, aside.Name, id}] && !r.lacksPoints[id]
				}
			}
		}
	}
	maps.DeleteFunc(isWhole, func(_ string, whole bool) bool { return !whole || status.Pending != "" })
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(isWhole)), tenantsPerNote) {
		body, _ := json.Marshal(catalog.NoteRestored{Through: status.At, Tenants: ids}) // It has nothing that can fail.
		if err := r.goOn(send(ctx, r.to, http.MethodPost, "/admin/recovery/restored", body), "the record of this restore"); err != nil {
			return err
		}
	}
	return nil
}
