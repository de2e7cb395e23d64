package conntrack

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each client has come and gone before the node runs, as in a pause.
func TestAClientThatLeftBeforeItsFirstRequestIsReportedBeforeCatchUpEnds(t *testing.T) {
	for name, c := range map[string]struct {
		sent    string
		reports int64
	}{
		"in its headers":            {request[:20], 1},
		"a health check by TCP":     {"", 0},
		"after a request, as usual": {request, 0},
	} {
		in := listen(t)
		var reports atomic.Int64
		in.HungUp = func() { reports.Add(1) }
		require.NoError(t, send(t, in, c.sent).Close())
		serve(t, in, &http.Server{Handler: http.NotFoundHandler()})
		require.True(t, catchesUp(t, in, time.Minute))
		require.Equal(t, c.reports, reports.Load(), name)
	}
}
