package datadir

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/vfs"
)

// catalogWith has so many groups of about 20 rules, among a hundred tenants.
func catalogWith(groups int) catalog.Snapshot {
	s := catalog.InitialSnapshot(catalog.InitialCluster{})
	for i := range groups {
		tenant := fmt.Sprintf("team-%d", i%100)
		s.RuleGroups[tenant] = append(s.RuleGroups[tenant], &catalog.RuleGroup{
			Tenant: tenant, Name: fmt.Sprintf("%q", fmt.Sprint(i)), YAML: catalog.TextOf([]byte(strings.Repeat("- alert: A\n", 350))), Created: uint64(i),
		})
	}
	return s
}

func TestACatalogOfSeveralPiecesIsReadAsItWasSaved(t *testing.T) {
	d := Dir{FS: vfs.OS(t.TempDir())}
	for _, groups := range []int{0, 1, 2000} {
		saved := catalogWith(groups)
		require.NoError(t, d.SaveCatalog(saved))
		var loaded catalog.Snapshot
		require.NoError(t, d.load(catalogFile, &loaded))
		require.Equal(t, saved.RuleGroups, loaded.RuleGroups)
		require.Equal(t, saved.Format, loaded.Format)
	}
}

// BenchmarkSaveCatalog has Harborlight's 400,000 rules.
func BenchmarkSaveCatalog(b *testing.B) {
	d := Dir{FS: vfs.OS(b.TempDir())}
	s := catalogWith(20_000)
	b.ReportAllocs()
	for b.Loop() {
		require.NoError(b, d.SaveCatalog(s))
	}
}
