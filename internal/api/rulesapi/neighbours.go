package rulesapi

import (
	"fmt"
	"net/http"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rules"
)

// checkBesideOthers judges a group against the rest of its tenant, and sets its Anchor.
func (a api) checkBesideOthers(group *catalog.RuleGroup, g *rules.Group, wasStored bool) error {
	if wasStored {
		return nil
	}
	if t, ok := a.catalog.Tenant(group.Tenant); ok && g.ExternalLabels.Has(t.Settings.HAReplicaLabel) {
		return fmt.Errorf("external_labels: %s tells the halves of a pair apart, and rules read whole pairs, so leave it out", t.Settings.HAReplicaLabel)
	}
	var neighbours []rules.Neighbour
	for _, other := range a.catalog.RuleGroups(group.Tenant) {
		if other.Namespace == group.Namespace && other.Name == group.Name {
			continue
		}
		flow, _ := rules.FlowOf(other.Flow.Bytes(), other.YAML.Bytes()) // A group that is not valid reads and writes nothing.
		neighbours = append(neighbours, rules.Neighbour{Name: other.Namespace + "/" + other.Name, Flow: flow, Text: other.YAML.Bytes()})
	}
	group.Anchor = g.AnchorBeside(neighbours, group.UpdatedAt)
	return g.CheckReadsAhead(neighbours)
}

// externalLabels answers with those of the tenant's that a group could declare. It is for tokens that may not read the settings.
func (a api) externalLabels(w http.ResponseWriter, r *http.Request, tenant string) {
	if err := a.catalog.Sync(r.Context()); err != nil {
		fail(w, err)
		return
	}
	external := map[string]string{}
	if t, ok := a.catalog.Tenant(tenant); ok {
		external = t.Settings.DeclarableLabels()
	}
	rest.JSON(w, http.StatusOK, external)
}
