package promapi

import (
	"strings"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// appendWarnings appends the texts of one tenant's warnings, each with a suffix.
func appendWarnings(texts []string, w query.TenantWarnings, suffix string) []string {
	if w.Late != "" {
		texts = append(texts, rpc.Anonymize(w.Late)+suffix)
	}
	if w.Notice != "" {
		texts = append(texts, w.Notice+suffix)
	}
	if w.Rejection != nil {
		texts = append(texts, w.Rejection.Warning()+suffix)
	}
	return texts
}

// nameNoOtherSeries keeps an answer's warnings, but takes out the names of metrics, which its reader may not be allowed.
func (r *response) nameNoOtherSeries() {
	if c := r.coverage; c != nil {
		c.Rejection = withoutMetrics(c.Rejection)
		for id, w := range c.ByTenant {
			c.ByTenant[id] = query.TenantWarnings{Late: withoutRefusal(w.Late), Notice: w.Notice, Rejection: withoutMetrics(w.Rejection)}
		}
	}
	for i, warning := range r.warnings {
		r.warnings[i] = withoutRefusal(warning)
	}
}

func withoutMetrics(r *tenant.Rejection) *tenant.Rejection {
	if r == nil {
		return nil
	}
	return &tenant.Rejection{Causes: r.Causes, From: r.From, Until: r.Until}
}

func withoutRefusal(warning string) string {
	if strings.HasPrefix(warning, "late: ") {
		return "late: some of the selected series may be waiting in a sender that was turned away"
	}
	return warning
}
