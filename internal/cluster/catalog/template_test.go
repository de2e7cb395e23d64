package catalog

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/tenant"
)

func follow(t testing.TB, c *Catalog, change Change) {
	entry, err := json.Marshal(attempt{Change: change, NoteRaises: true})
	require.NoError(t, err)
	require.NoError(t, c.applyChanges(reply{Version: c.Version() + 1, Changes: []json.RawMessage{entry}}))
}

// The oracle is a copy that is built from the snapshot, and so decodes every tenant's settings anew.
func TestAChangeOfTheTemplateLeavesWhatAFreshCopyHas(t *testing.T) {
	values := map[string][]string{
		"max_series": {"1", "2"}, "partitions": {"8"}, "retention_days": {"3", "30"}, "otlp_scope_labels": {"true", "false"},
		"external_labels": {`{"a":"b"}`, `{"c":"d"}`}, "alertmanager_urls": {`["http://a"]`, `[]`}, "unknown": {},
	}
	names := append(tenant.SettingNames(), "unknown")
	rng := rand.New(rand.NewPCG(1, 2))
	from := InitialSnapshot(testInitialCluster())
	from.Tenants["old"] = TenantRecord{Spans: []tenant.Span{tenant.FirstSpan(2)}, ShardSize: 2, KeptNames: KeptNames{KeepsSeriesNames: true}}
	c, err := New(Config{}, from)
	require.NoError(t, err)
	for range 500 {
		id := []string{tenant.Template, tenant.Template, "old", "a", "b"}[rng.IntN(5)]
		change := &Configure{Tenant: id, Overrides: tenant.Overrides{}}
		for _, name := range names {
			if choices, ok := values[name]; ok && rng.IntN(3) == 0 {
				choices = append([]string{"null"}, choices...)
				change.Overrides[name] = json.RawMessage(choices[rng.IntN(len(choices))])
			}
		}
		read, before := c.state, maps.Clone(c.state.tenants)
		follow(t, c, Change{Configure: change})
		if id == tenant.Template {
			require.Equal(t, before, read.tenants, "the state that readers had is untouched")
		}

		fresh, err := newState(c.Snapshot())
		require.NoError(t, err)
		for id, want := range fresh.tenants {
			got := c.state.tenants[id]
			if old := before[id]; old != nil {
				require.Equal(t, reflect.DeepEqual(old.Settings, got.Settings), old.Revision == got.Revision)
			}
			want.Revision = got.Revision
			require.Equal(t, want, got)
		}
	}
}

func BenchmarkChangeOfTheTemplate(b *testing.B) {
	c, err := New(Config{}, InitialSnapshot(testInitialCluster()))
	require.NoError(b, err)
	for i := range 30_000 {
		follow(b, c, configure(fmt.Sprint("team-", i), `{"alertmanager_urls": ["http://alertmanager:9093"]}`))
	}
	for i := 0; b.Loop(); i++ {
		follow(b, c, configure(tenant.Template, fmt.Sprintf(`{"max_series": %d, "max_points_per_second": %[1]d}`, i)))
	}
}
