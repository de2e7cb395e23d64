//go:build slow

package cluster

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startListeningAlertmanager returns each change in what it has been told of an alert, in order.
func startListeningAlertmanager(t *testing.T) (url string, heard func() []string) {
	var mu sync.Mutex
	var changes []string
	last := map[string]string{}
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []struct {
			Labels map[string]string
			EndsAt time.Time
		}
		_ = json.NewDecoder(r.Body).Decode(&alerts) // A request for the status has none.
		mu.Lock()
		defer mu.Unlock()
		for _, a := range alerts {
			name, status := a.Labels["alertname"], "firing "
			if a.EndsAt.Before(time.Now().Add(time.Minute)) {
				status = "resolved "
			}
			if last[name] != status {
				last[name], changes = status, append(changes, status+name)
			}
		}
	}))
	t.Cleanup(server.Close)
	return server.URL, func() []string {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(changes)
	}
}

// W1202. While they are apart, the old cluster opens Orphan, and both open Shared.
func TestThePagesOfAClusterThatYieldsEndUnlessTheOtherHasThemOpen(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, r twoRegions, heard func() []string) {
		await := func(change string) {
			t.Helper()
			eventually(t, func(t *assert.CollectT) { require.Contains(t, heard(), change) })
		}
		rule := func(a account, name string) {
			a.must("POST", "/prometheus/config/v1/rules/"+name, `{name: g, interval: 1s, rules: [{alert: `+name+`, expr: "vector(1)"}]}`)
		}
		r.follow()
		r.cut()
		r.nextShell.run(t, "promote", 0)
		r.next.write(seriesAt(time.Now(), 1, "up"))
		rule(r.next, "Shared")
		await("firing Shared")
		rule(r.old, "Shared")
		rule(r.old, "Orphan")
		await("firing Orphan")
		// A pager records a notification only after it has been taken, so a later one is awaited.
		rule(r.old, "Later")
		await("firing Later")

		r.heal()
		await("resolved Orphan")
		r.next.awaitFilled()
		require.NotContains(t, heard(), "resolved Shared")
		r.next.must("DELETE", "/prometheus/config/v1/rules/Shared", "")
		await("resolved Shared")
		ofOrphan := slices.DeleteFunc(heard(), func(change string) bool { return !strings.HasSuffix(change, "Orphan") })
		require.Equal(t, []string{"firing Orphan", "resolved Orphan"}, ofOrphan)
	}
	t.Run("outside", func(t *testing.T) {
		t.Parallel()
		url, heard := startListeningAlertmanager(t)
		play(t, linkRegions(t, startRegion(t, 1, 2, "--alertmanager", url), startRegion(t, 1, 4, "--alertmanager", url)), heard)
	})
	t.Run("pager", func(t *testing.T) {
		t.Parallel()
		r, hook := startTwoRegions(t), startWebhook(t)
		equip(r.old, hook)
		play(t, r, func() []string {
			hook.mu.Lock()
			defer hook.mu.Unlock()
			return slices.Clone(hook.heard)
		})
	})
}
