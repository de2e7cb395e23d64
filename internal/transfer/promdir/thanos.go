package promdir

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// Thanos is what Thanos, Cortex and Mimir add to a block's meta.json.
type Thanos struct {
	// Labels are the external labels of the server that the block is from. Its series do not have them.
	Labels     map[string]string `json:"labels"`
	Source     string            `json:"source,omitempty"`
	Downsample struct {
		Resolution int64 `json:"resolution"`
	} `json:"downsample"`
}

// tenantLabel names the tenant that a block of Cortex or Mimir belongs to.
const tenantLabel = "__org_id__"

// externalLabels leaves out the store's own notes, which say how it has laid out the blocks of one source.
func (t Thanos) externalLabels() labels.Labels {
	kept := maps.Clone(t.Labels)
	for _, note := range []string{tenantLabel, "__compactor_shard_id__", "__ingester_id__", "__shard_id__", "__out_of_order__"} {
		delete(kept, note)
	}
	return labels.FromMap(kept)
}

// isMarkedForDeletion reports whether Thanos or Mimir has retired a block. Mimir keeps a second mark beside the blocks.
func isMarkedForDeletion(dir string) bool {
	const mark = "deletion-mark.json"
	return exists(filepath.Join(dir, mark)) || exists(filepath.Join(filepath.Dir(dir), "markers", filepath.Base(dir)+"-"+mark))
}

// checkThanos returns an error if reading the folder's blocks would mix tenants, or pass over a part of the history.
func (f *Folder) checkThanos() error {
	raw := map[string]bool{}
	var tenants []string
	for _, b := range f.Blocks {
		for _, source := range b.Compaction.Sources {
			raw[source] = true
		}
		if id := b.Thanos.Labels[tenantLabel]; id != "" && !slices.Contains(tenants, id) {
			tenants = append(tenants, id)
		}
	}
	if len(tenants) > 1 {
		return fmt.Errorf("the blocks belong to several tenants (%s); put each one's in a folder of its own",
			strings.Join(tenants, ", "))
	}
	var orphans []string
	for _, m := range f.downsampled {
		if slices.ContainsFunc(m.Compaction.Sources, func(source string) bool { return !raw[source] }) {
			orphans = append(orphans, m.ULID)
		}
	}
	if len(orphans) > 0 {
		return fmt.Errorf("downsampled blocks cannot be imported, and the folder lacks the raw points of these: %s; "+
			"move them away to import the rest", strings.Join(orphans, " "))
	}
	return nil
}
