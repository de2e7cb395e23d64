package bench

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/fleet"
	"github.com/harborlight/tidemark/lab/pager"
	"github.com/harborlight/tidemark/lab/panel"
)

func TestTheAuditOfARecordKeepsBehindItsGroupUnlessThatHasStopped(t *testing.T) {
	const finished = 1_800_000_000
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/api/v1/rules":
			fmt.Fprintf(w, `{"data": {"groups": [{"tidemark": {"evaluated_through": %d}}]}}`, finished)
		case strings.HasPrefix(r.FormValue("query"), "max(timestamp("):
			fmt.Fprintf(w, `{"status": "success", "data": {"result": [{"metric": {}, "values": [[%s, "%[1]s"]]}]}}`, r.FormValue("end"))
		default:
			http.Error(w, "the audit has reached "+r.FormValue("end"), http.StatusTeapot)
		}
	}))
	defer node.Close()
	r := &run{system: newSystem(options{}, []string{node.URL})}
	auditAfter := func(d time.Duration) error {
		_, err := r.auditRecord(t.Context(), pager.Record{Panel: panel.Panel{Tenant: &fleet.Tenant{ID: "a"}}}, finished*1000+d.Milliseconds())
		return err
	}
	require.ErrorContains(t, auditAfter(-time.Minute), fmt.Sprint("has reached ", finished-60))
	require.ErrorContains(t, auditAfter(4*time.Minute), fmt.Sprint("has reached ", finished))
	require.ErrorIs(t, auditAfter(6*time.Minute), errNotRecorded)
}
