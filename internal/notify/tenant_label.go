package notify

import (
	"maps"

	"github.com/harborlight/tidemark/internal/model"
)

// namingMark is among the external labels that a page is stamped with, and is never sent. It says how the alert is given its
// tenant's name, since a page must resolve as it fired. One without the mark was first sent at cluster version 8.
const namingMark = "__keeps_tenant_label__"

const (
	// apartNaming never gives two alerts the same labels. A page from cluster version 9 has another mark, under which the
	// alert's own label "tenant" overwrites any "exported_tenant".
	apartNaming = "2"
	// movedLabel says where an alert's own "tenant" has gone, if another of its labels would be taken for that.
	movedLabel = "tidemark_tenant_label"
)

// sentLabels returns an alert's labels as a route's destination gets them, given the external labels of its stamp.
func sentLabels(r route, own, external model.Labels) map[string]string {
	ls := toMap(own)
	for name, value := range external.All() {
		if ls[string(name)] == "" {
			ls[string(name)] = string(value)
		}
	}
	if len(own) > maxLabelBytes {
		shorten(ls)
	}
	nameTenant(ls, r)
	return ls
}

// nameTenant gives an alert the label "tenant". The routes of an outside Alertmanager trust that label, so the alert's
// own must make way there. A pager has only one tenant, whose routes go by the team's own labels.
func nameTenant(ls map[string]string, r route) {
	naming := ls[namingMark]
	delete(ls, namingMark)
	switch own, has := ls["tenant"]; {
	case IsPager(r.destination) && naming != "":
		if has {
			return
		}
	case naming != apartNaming:
		if has && own != r.tenant {
			ls["exported_tenant"] = own
		}
	case has:
		free := "exported_tenant"
		for ls[free] != "" {
			free = "exported_" + free
		}
		ls[free] = own
		if ls["exported_"+free] != "" {
			ls[movedLabel] = free
		}
	case ls["exported_tenant"] != "":
		ls[movedLabel] = "none"
	}
	if r.tenant != Operator {
		ls["tenant"] = r.tenant
	}
}

// sentAlike reports whether two stamps make the same alert of a page's labels.
func sentAlike(r route, labels, stamp, other model.Labels) bool {
	return maps.Equal(sentLabels(r, labels, stamp), sentLabels(r, labels, other))
}
