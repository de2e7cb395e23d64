package backup

import (
	"context"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/tenant"
)

// namesSeries reports whether a setting decides under which labels a sender's series are stored.
func namesSeries(name string) bool {
	return strings.HasPrefix(name, "otlp_") || name == "ha_replica_label" || name == "influx_bucket_label"
}

// noteNaming takes the settings that the restore has left a tenant, and tells if its series were named by others (bug T231).
// Those series stay as they are, since their labels do not prove that they are misnamed.
func (r *restore) noteNaming(ctx context.Context, id string, now tenant.Settings) {
	before, existed := r.here.SettingsOf(id)
	changed := slices.DeleteFunc(tenant.SettingNames(), func(name string) bool { return !namesSeries(name) || !before.Copy(name, &now) })
	if !existed || len(changed) == 0 || r.lineages[id].follows || r.isKnownEmpty(ctx, id) {
		return
	}
	r.leaveOut("the renaming of the series that tenant %s had before the restore changed its %s; they keep their labels, "+
		"so a sender that goes on may count twice for five minutes (see \"Senders that came too early\" in docs/backup.md)",
		id, strings.Join(changed, ", "))
}

func (r *restore) isKnownEmpty(ctx context.Context, id string) bool {
	var names struct {
		Data     []string
		Tidemark struct{ Complete bool }
	}
	return get(ctx, r.to.As(id), "/api/v1/labels", &names) == nil && names.Tidemark.Complete && len(names.Data) == 0
}
