package backup

import (
	"context"
	"encoding/json"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/tenant"
)

// harmlessRules returns what is left of a backup's retention_rules if they may delete nothing that the cluster's own would
// keep. It notes each rule that it drops or lengthens as left out.
func (r *restore) harmlessRules(id string, backup, here tenant.RetentionRules) (harmless tenant.RetentionRules) {
	for _, rule := range backup {
		keptHours := math.Inf(1)
		for _, own := range here {
			if own.Match == rule.Match {
				keptHours = min(keptHours, own.Hours)
			}
		}
		if keptHours > rule.Hours {
			r.leaveOut("the retention rule for %q of tenant %s, since its %v hours would delete points that this cluster keeps; "+
				"add it to retention_rules if you want it", rule.Match, id, rule.Hours)
		}
		if !math.IsInf(keptHours, 1) {
			harmless = append(harmless, tenant.RetentionRule{Match: rule.Match, Hours: max(rule.Hours, keptHours)})
		}
	}
	return harmless
}

// setRetentionRules has some changes put just these rules in force, whatever the defaults are.
func (here settingsHere) setRetentionRules(changes tenant.Overrides, rules tenant.RetentionRules) {
	if changes["retention_rules"] != nil || !slices.Equal(here.RetentionRules, rules) {
		// The list is never null, which would mean the defaults. Its numbers came as JSON.
		changes["retention_rules"], _ = json.Marshal(append(tenant.RetentionRules{}, rules...))
	}
}

// suspendRetentionRules adds to a tenant's changes. Its rules spare what its rule groups read, and those are loaded last.
func (r *restore) suspendRetentionRules(id string, changes tenant.Overrides, rules tenant.RetentionRules) {
	if len(rules) > 0 {
		changes["restoring"] = json.RawMessage("true")
		r.note(func() { r.suspended[id] = true })
	}
}

// resumeRetentionRules must follow the last call of suspendRetentionRules, for any tenant.
func (r *restore) resumeRetentionRules(ctx context.Context, id string) (err error) {
	if r.suspended[id] {
		_, err = r.configure(ctx, id, tenant.Overrides{"restoring": json.RawMessage("null")})
	}
	return err
}
