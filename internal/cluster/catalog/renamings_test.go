package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/release"
)

// G103: a retry from before the first change may come after the second.
func TestAFormerNamingOutlastsTheNextChange(t *testing.T) {
	for version, kept := range map[release.Version]int{release.V12 - 1: 1, release.V12: 2} {
		only := release.Range{Oldest: version, Newest: version}
		s := foundedBy(t, only, only, only)
		for hour, settings := range []string{`{}`, `{"influx_bucket_label": false}`, `{"otlp_scope_labels": false}`} {
			c := configure("a", settings)
			c.Configure.At = int64(1+hour) * 3_600_000
			applyAll(t, s, c)
		}
		require.Len(t, s.tenants["a"].Renamings, kept)
	}
}
