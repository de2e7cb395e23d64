package backup

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/tenant"
)

// namesSeries reports whether a setting decides under which labels a sender's series are stored.
func namesSeries(name string) bool {
	return strings.HasPrefix(name, "otlp_") || name == "ha_replica_label" || name == "influx_bucket_label" || strings.HasPrefix(name, "datadog_")
}

// noteNaming takes the settings that the restore has left a tenant, and tells if its series were named by others (bug T231).
// Those series stay as they are, since their labels do not prove that they are misnamed.
func (r *restore) noteNaming(ctx context.Context, id string, now tenant.Settings) {
	before, existed := r.here.SettingsOf(id)
	changed := slices.DeleteFunc(tenant.SettingNames(), func(name string) bool { return !namesSeries(name) || !before.Copy(name, &now) })
	if !existed || len(changed) == 0 || r.lineages[id].follows || r.hasNo(ctx, id, `{__name__!=""}`) {
		return
	}
	changed = slices.DeleteFunc(changed, func(name string) bool {
		if strings.HasPrefix(name, "datadog_") {
			// An Agent's series have a host, and most lack the label that Prometheus gives to all.
			return r.hasNo(ctx, id, `{host!=""}`, `{__name__!="",instance=""}`)
		}
		return name == "otlp_scope_version_label" && before.OTLPScopeLabels && r.hasNo(ctx, id, `{otel_scope_name!=""}`, `{otel_scope_version!=""}`)
	})
	if len(changed) == 0 {
		return
	}
	r.leaveOut("the renaming of the series that tenant %s had before the restore changed its %s; their points keep their labels, "+
		"so a selector may miss them, or a pair may count twice in that time (see \"Senders that came too early\" in docs/backup.md)",
		id, strings.Join(changed, ", "))
	if slices.Contains(changed, "ha_replica_label") && now.HAReplicaLabel != "" {
		r.awaitPairs(ctx, id, now.HAReplicaLabel)
	}
}

// awaitPairs waits until each half of a pair has sent once more, which ends the series that it had begun by itself. Until
// then the pair counts twice, and the restored rules would page. A half that is down is not waited for beyond a slow scrape.
func (r *restore) awaitPairs(ctx context.Context, id, replicaLabel string) {
	const slowScrape = 75 * time.Second
	ctx, cancel := context.WithTimeout(ctx, slowScrape)
	defer cancel()
	// A selector on the replica label would show the halves of a merged pair apart too.
	path := "/api/v1/query?query=" + url.QueryEscape(fmt.Sprintf(`group by (%q) ({__name__!=""})`, replicaLabel))
	type result struct{ Metric map[string]string }
	for {
		var answer struct{ Data struct{ Result []result } }
		err := get(ctx, r.to.As(id), path, &answer)
		countsTwice := slices.ContainsFunc(answer.Data.Result, func(s result) bool { return s.Metric[replicaLabel] != "" })
		if err != nil || !countsTwice || !clock.Sleep(ctx, time.Second) {
			return
		}
	}
}

// hasNo reports whether a tenant is known to have no series that some selectors match.
func (r *restore) hasNo(ctx context.Context, id string, selectors ...string) bool {
	var names struct {
		Data     []string
		Tidemark struct{ Complete bool }
	}
	path := "/api/v1/labels?" + url.Values{"match[]": selectors}.Encode()
	return get(ctx, r.to.As(id), path, &names) == nil && names.Tidemark.Complete && len(names.Data) == 0
}
