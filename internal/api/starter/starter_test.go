package starter

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestThePackIsValidAndItsAlertAgreesWithTheListOfHosts(t *testing.T) {
	for name, text := range contents().Groups {
		_, err := rules.Parse([]byte(text))
		require.NoError(t, err, name)
	}
	down := contents().Groups["hosts-down"]
	require.Contains(t, down, fmt.Sprintf("time() - %s > %v < %v\n", lastSeen(anyHost, memory), silentAfter.Seconds(), forgottenAfter.Seconds()))
	require.Contains(t, down, "<= on (instance) "+retirements)

	var board struct {
		Rows []struct {
			Panels []struct{ Queries []struct{ Expr string } }
		}
	}
	require.NoError(t, json.Unmarshal([]byte(contents().Dashboards["starter-hosts"]), &board))
	require.NotEmpty(t, board.Rows)
	for _, row := range board.Rows {
		for _, panel := range row.Panels {
			for _, q := range panel.Queries {
				_, err := query.Parse(strings.ReplaceAll(q.Expr, "$__rate_interval", "1m"))
				require.NoError(t, err, q.Expr)
			}
		}
	}
}

func TestAHostIsDeadOnlyOnceItsSilenceCannotBeLateData(t *testing.T) {
	now := time.Unix(10_000, 0)
	for _, c := range []struct {
		lastSeen, retiredUntil, watermark int64
		complete                          bool
		want                              string
	}{
		{9_950, 0, 9_985, true, Alive},
		{9_900, 0, 9_999, true, Awaited}, // Its gap is yet to be confirmed.
		{9_800, 0, 9_985, true, Dead},
		{9_800, 0, 9_850, true, Awaited},
		{9_800, 0, 0, true, Awaited},
		{9_800, 0, 9_985, false, Awaited},
		{9_800, 9_900, 9_985, true, Retired},
		{9_800, 9_700, 9_985, true, Dead}, // It has been back since it was retired.
	} {
		taken := census{tenant: &tenant.Tenant{Settings: tenant.Defaults()}, now: now, result: Hosts{Complete: c.complete}}
		require.Equal(t, c.want, taken.stateOf(float64(c.lastSeen), float64(c.retiredUntil), 1000*c.watermark, c.lastSeen == 9_900), "%+v", c)
	}
}

func TestAScriptTakesNoAddressThatAShellWouldExpand(t *testing.T) {
	for address, want := range map[string]int{
		"https://[::1]:9400/": http.StatusOK, "": http.StatusBadRequest, "http://a/$HOME": http.StatusBadRequest,
	} {
		w := httptest.NewRecorder()
		Config{}.servePack(w, httptest.NewRequest(http.MethodGet, "/?url="+url.QueryEscape(address), nil), "a")
		require.Equal(t, want, w.Code, address)
	}
}
