package cluster

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// Nothing in these formats names a retry. Each test plays the one of two histories that gets the wrong answer.

// statsdResource is what a Collector makes of one client's count of 1.
func statsdResource(at time.Time) string {
	return fmt.Sprintf(`{"scopeMetrics": [{"metrics": [{"name": "requests",
		"sum": {"aggregationTemporality": 1, "isMonotonic": true, "dataPoints": [{"timeUnixNano": "%d", "asInt": 1}]}}]}]}`, at.UnixNano())
}

func TestTheEqualDeltasOfTwoClientsBothCountInSeparateRequests(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "Y9", "the counts of both clients") {
		return
	}
	require.Equal(t, 2.0, sendDeltasApart(t, 1, 1), "the counts of both clients")
}

// The count cannot be right in both histories, but the doubt can be told in both (Y9, U301).
func TestARepeatedDeltaWarnsItsSenderAndAnswers(t *testing.T) {
	t.Parallel()
	n, at := start(t, 1).Nodes[0], time.Now().Add(-time.Minute)
	for metric, request := range map[string][2]string{
		"requests": {"/v1/metrics", `{"resourceMetrics": [` + statsdResource(at) + `]}`},
		"sales":    {"/datadog/api/v2/series", fmt.Sprintf(`{"series": [{"metric": "sales", "type": 1, "points": [{"timestamp": %d, "value": 1}]}]}`, at.Unix())},
	} {
		send := func() string {
			return postUntilFinal(t, n.URL+request[0], request[1], "Content-Type", "application/json").body
		}
		require.NotContains(t, send(), "retry")
		require.NotContains(t, warningsOf(t, n, "increase("+metric+"[10m])"), "rejected")
		require.Contains(t, send(), "It counts once, as a retry")
		require.Contains(t, warningsOf(t, n, "increase("+metric+"[10m])"), "may be too low")
	}
}

func TestAnExportThatIsBatchedWithItsRetryCountsOnce(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "A8", "the retry has counted") {
		return
	}
	n, export := start(t, 1).Nodes[0], statsdResource(time.Now().Add(-time.Minute))
	require.True(t, exportJSON(t, n, `{"resourceMetrics": [`+export+","+export+`]}`))
	require.Equal(t, 1.0, instantValue(t, n.URL, "sum(increase(requests[10m]))"), "the retry has counted")
}

func TestALineWithoutATimestampIsStoredOnceIfItIsRetried(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "A9", "the retry is a second point") {
		return
	}
	n := start(t, 1).Nodes[0]
	for range 2 { // The sender has missed the first answer.
		team{t, n.URL, "a"}.must("POST", "/api/v2/write", "order price=5")
		time.Sleep(100 * time.Millisecond)
	}
	require.Equal(t, 1, pointsIn(t, n, "a", "order_price[1h]"), "the retry is a second point")
}

func TestTheBatchedRetryOfAProcessThatItsHostAndPidNameCountsOnce(t *testing.T) {
	t.Parallel()
	const host, pid = `{"key": "host.name", "value": {"stringValue": "a"}}`, `{"key": "process.pid", "value": {"intValue": 7}}`
	n := start(t, 1).Nodes[0]
	for metric, c := range map[string]struct {
		attributes string
		want       float64
	}{
		"of_both": {host + "," + pid, 1}, "of_host": {host, 2}, "of_pid": {pid, 2},
		"of_host_id":   {strings.Replace(host, "host.name", "host.id", 1) + "," + pid, 1},
		"of_container": {strings.Replace(host, "host.name", "container.id", 1) + "," + pid, 1},
	} {
		export := `{"resource": {"attributes": [` + c.attributes + `]},` + strings.Replace(statsdResource(time.Now().Add(-time.Minute)), "requests", metric, 1)[1:]
		require.True(t, exportJSON(t, n, `{"resourceMetrics": [`+export+","+export+`]}`))
		require.Equal(t, c.want, instantValue(t, n.URL, "sum(increase("+metric+"[10m]))"), metric)
	}
}
