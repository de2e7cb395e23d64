package notify

import (
	"maps"

	"github.com/harborlight/tidemark/internal/model"
)

// keepsTenantLabel is a mark among the external labels that a page is stamped with, and is never sent. A page without
// it was first sent at cluster version 8, which renamed a label "tenant" for a pager too. It must resolve as it fired.
const keepsTenantLabel = "__keeps_tenant_label__"

// nameTenant gives an alert the label "tenant". The routes of an outside Alertmanager trust that label, so the alert's
// own must make way there. A pager has only one tenant, whose routes go by the team's own labels.
func nameTenant(ls map[string]string, tenant string, toPager bool) {
	keep := toPager && ls[keepsTenantLabel] != ""
	delete(ls, keepsTenantLabel)
	if own, ok := ls["tenant"]; ok && keep {
		return
	} else if ok && own != tenant {
		ls["exported_tenant"] = own
	}
	if tenant != Operator {
		ls["tenant"] = tenant
	}
}

// sentAlike reports whether two stamps make the same alert of a page's labels.
func sentAlike(labels, stamp, other model.Labels) bool {
	a, b := toMap(stamp), toMap(other)
	if len(labels.Get("tenant")) == 0 && a["tenant"] == "" {
		delete(a, keepsTenantLabel)
		delete(b, keepsTenantLabel)
	}
	return maps.Equal(a, b)
}
