package cluster

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestAnExportIsToldOfTheExemplarsThatAreLeftOut(t *testing.T) {
	t.Parallel()
	n, now := start(t, 1).Nodes[0], time.Now()
	export := func(at time.Time, note string) string {
		a := postUntilFinal(t, n.URL+"/v1/metrics", exportOf(fmt.Sprintf(`{"name": "x", "gauge": {"dataPoints": [{"timeUnixNano": "%d", "asInt": 1,
			"exemplars": [{"timeUnixNano": "%d", "asInt": 1, "filteredAttributes": [{"key": "note", "value": {"stringValue": %q}}]}]}]}}`,
			now.UnixNano(), at.UnixNano(), note)), "Content-Type", "application/json")
		require.Equal(t, http.StatusOK, a.status, a.body)
		return a.body
	}
	require.NotContains(t, export(now, "short"), "exemplars")
	require.Contains(t, export(now, strings.Repeat("x", 2000)), "not 1 of the exemplars")
	require.Contains(t, export(now.AddDate(-20, 0, 0), "expired"), "not 1 of the exemplars")
}

func TestAServiceCheckThatIsAcknowledgedIsStored(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	a := postUntilFinal(t, n.URL+"/datadog/api/v1/check_run",
		fmt.Sprintf(`[{"check": "db.up", "host_name": "a", "status": 2, "timestamp": %d}]`, time.Now().Unix()), "Content-Type", "application/json")
	require.Equal(t, http.StatusAccepted, a.status, a.body)
	require.Equal(t, 1, pointsIn(t, n, "default", `{host="a"}[1h]`), "the service check is not stored")
	require.Equal(t, 2.0, instantValue(t, n.URL, `db.up{host="a"}`))
}

func TestAStringThatIsAcknowledgedIsStored(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "A5", "the string is not stored") {
		return
	}
	n := start(t, 1).Nodes[0]
	a := postUntilFinal(t, n.URL+"/api/v2/write", `system,host=a load=1,uptime="3 days"`)
	require.Equal(t, http.StatusNoContent, a.status, a.body)
	require.Equal(t, 2, pointsIn(t, n, "default", `{host="a"}[1h]`), "the string is not stored")
}

// The sender's operator has forgotten to replace its token, and will do so within the hour.
func TestASenderWithAnExpiredTokenIsToldToKeepItsPoints(t *testing.T) {
	t.Parallel()
	n := startGuarded(t, 1).Nodes[0]
	const token = "tm_aaaaaaaaaaaa_secret"
	sum, ended := sha256.Sum256([]byte(token)), time.Now().Add(-time.Hour)
	record := fmt.Sprintf(`{"id": "aaaaaaaaaaaa", "hash": %q, "tenant": "a", "scopes": ["write"], "created_at": %d, "expires_at": %d}`,
		base64.StdEncoding.EncodeToString(sum[:]), ended.AddDate(0, 0, -90).UnixMilli(), ended.UnixMilli())
	require.Equal(t, http.StatusCreated, call("POST", n.URL+"/admin/tokens/import", record, bearer(adminToken)...).status)
	a := post(n.URL, pointOfEachHost("up", 1, time.Now()), bearer(token)...)
	require.Equal(t, http.StatusServiceUnavailable, a.status, "senders drop what gets this status")
	require.Contains(t, a.body, "the token expired at")
}
